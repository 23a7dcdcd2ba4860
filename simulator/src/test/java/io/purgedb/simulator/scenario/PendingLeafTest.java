package io.purgedb.simulator.scenario;

import static io.purgedb.model.RulePhase.BLOCKED;
import static io.purgedb.model.RulePhase.CANCELLED;
import static io.purgedb.model.RulePhase.ENFORCED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleTarget;
import io.purgedb.shard.SearchHits;
import io.purgedb.storage.PurgeLog;
import io.purgedb.testing.SimulatedFileSystem;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Merges and reads of a document that has a violating leaf on one copy. */
class PendingLeafTest extends CopyRuleTestBase {
  @SeededTest
  void unsavedMatchIsNeverReturnedAndItsParentRemains(long seed) {
    startCluster(seed);
    Revision parent = saveEdit(createUpdate(null, OTHER));
    storeOnThirdOnly(createUpdate(parent, MATCH));
    storeRule(createRule(BLOCKED), first, second);
    healNetwork();

    assertThat(cluster.nodes).map(node -> getStatus(startRead(node))).containsOnly(503);
    CompletableFuture<Document> read = startRead(first);
    runForMillis(500);
    applyRule(createRule(ENFORCED));

    assertThat(scheduler.await(read).leaves()).map(Leaf::revision).containsExactly(parent);
    assertConvergesTo(parent);
    assertErased(MATCH);
  }

  @SeededTest
  void repairDoesNotSaveAMatchThatItMakesPending(long seed) {
    startCluster(seed);
    storeOnThirdOnly(createUpdate(null, MATCH));
    storeRule(createRule(BLOCKED), first, second);
    network.isolate(second.id);

    assertThat(getStatus(startRead(third))).isEqualTo(503);
  }

  @SeededTest
  void cancelledRuleLetsAPendingTombstoneSupersedeItsParent(long seed) {
    startCluster(seed);
    Revision parent = saveEdit(createUpdate(null, OTHER));
    storeOnThirdOnly(
        new Edit.Update(ID, parent, new Content(true, encodeSelector(MATCH), new byte[0])));
    Revision tombstone = loadState(third).getWinner().revision();
    storeRule(createRule(BLOCKED), first, second);
    healNetwork();
    assertThat(loadState(first).leaves()).map(Leaf::isPending).containsExactly(false, true);

    applyRule(createRule(CANCELLED));

    assertConvergesTo(tombstone);
  }

  @SeededTest
  void savedMatchOfACancelledRuleSurvivesItsDroppedChild(long seed) {
    startCluster(seed);
    Rule cancelled = createRule(new RuleId(2, 2), BLOCKED, OTHER);
    Revision parent = saveEdit(createUpdate(null, OTHER));
    storeOnThirdOnly(createUpdate(parent, MATCH));
    storeRule(cancelled, first, second);
    storeRule(createRule(BLOCKED), first, second);
    healNetwork();

    applyRule(createRule(ENFORCED));
    applyRule(cancelled.withPhase(CANCELLED));

    assertConvergesTo(parent);
  }

  @SeededTest
  void unsavedCorrectionOfATargetIsNeverReturned(long seed) {
    startCluster(seed);
    Revision match = saveEdit(createUpdate(null, MATCH));
    storeOnThirdOnly(createUpdate(match, OTHER));
    storeRule(createRule(BLOCKED), first, second);
    healNetwork();

    assertThat(cluster.nodes).map(node -> getStatus(startRead(node))).containsOnly(503);

    applyRule(createRule(ENFORCED), new RuleTarget(RULE_ID, getKey(), 0, 1));
    assertConvergesTo();
  }

  @SeededTest
  void responsesFromBeforeAndAfterADropFormNoQuorum(long seed) {
    startCluster(seed);
    suspendAntiEntropy();
    network.isolate(first.id);
    Revision parent =
        scheduler.await(sendEdit(second, createUpdate(null, OTHER))).revisions().getFirst();
    droppedMethodIds.add(EDIT_METHOD_ID);
    network.blockOneWay(third.id, second.id);
    assertThat(getStatus(sendEdit(second, createUpdate(parent, MATCH)))).isEqualTo(503);
    runForMillis(3000);
    storeRule(createRule(ENFORCED), second, third);
    // The second copy's fetch makes the third drop the match. The third cannot refetch the parent.
    network.heal();
    network.isolate(first.id);
    network.holdMessagesUnless(
        (sourceId, _, message) ->
            sourceId == second.id || !isCall(message, SyncProtocol.PULL.id()));
    droppedMethodIds.remove(SyncProtocol.PULL.id());
    scheduler.runUntil(
        () -> Scenario.getCopy(third).store().getDigest(getKey()) == Document.ABSENT_DIGEST);
    network.heal();
    network.isolate(second.id);
    runForMillis(1000);

    assertThat(getStatus(startRead(first))).isEqualTo(503);

    assertConvergesTo(parent);
  }

  @SeededTest
  void repairDropsAStoredMatchWithoutAntiEntropy(long seed) {
    startCluster(seed);
    Revision parent = saveEdit(createUpdate(null, OTHER));
    storeOnThirdOnly(createUpdate(parent, MATCH));
    applyRule(createRule(ENFORCED));
    network.isolate(second.id);

    CompletableFuture<Document> read = startRead(third);

    assertThat(getStatus(read)).isEqualTo(200);
    assertThat(read.resultNow().leaves()).map(Leaf::revision).containsExactly(parent);
  }

  @SeededTest
  void parentBelowTheStemVersionSurvivesItsDroppedChild(long seed) {
    startCluster(seed);
    Revision winner = saveEdit(createUpdate(null, OTHER));
    Revision conflict = saveEdit(createBranch(OTHER));
    for (int count = 0; count < 14; count++) {
      winner = saveEdit(createUpdate(winner, OTHER));
    }
    assertThat(loadState(first).findLeaf(conflict).version())
        .isLessThan(loadState(first).stemVersion());
    storeOnThirdOnly(createUpdate(conflict, MATCH));
    storeRule(createRule(seed % 2 == 0 ? BLOCKED : ENFORCED), first, second);
    healNetwork();

    applyRule(createRule(ENFORCED));

    assertConvergesTo(winner, conflict);
  }

  @SeededTest
  void oldDiskReturnsNoStemmedAncestorAfterEveryCopyDroppedAMatch(long seed) {
    startCluster(seed);
    Revision parent = saveEdit(createUpdate(null, OTHER));
    runForMillis(2000);
    SimulatedFileSystem.Snapshot oldDisk = second.disk.createSnapshot();
    for (int count = 0; count < 13; count++) {
      parent = saveEdit(createUpdate(parent, OTHER));
    }
    Revision leaf = saveEdit(createUpdate(parent, OTHER));
    Revision base = seed % 2 == 0 ? leaf : parent;
    storeOnThirdOnly(createBranch(MATCH, new Revision(base.generation() + 1, 1, 1), base));
    storeRule(createRule(BLOCKED), first, second);
    healNetwork();
    applyRule(createRule(ENFORCED));
    assertConvergesTo(leaf);

    second.restoreDisk(oldDisk);
    startNode(second);
    healNetwork();

    assertThat(scheduler.await(startRead(first)).leaves())
        .map(Leaf::revision)
        .containsExactly(leaf);
  }

  @SeededTest
  void dropReturnsNoRevisionThatWasPurgedMeanwhile(long seed) {
    startCluster(seed);
    Revision parent = saveEdit(createUpdate(saveEdit(createUpdate(null, "qzpurged")), "qzpurged"));
    Revision conflict = saveEdit(createBranch(OTHER));
    storeOnThirdOnly(createUpdate(parent, MATCH));
    network.isolate(third.id);
    applyRule(createRule(seed % 2 == 0 ? BLOCKED : ENFORCED));

    saveEdit(new Edit.Purge(ID, List.of(parent)));

    assertConvergesTo(conflict);
    assertErased(MATCH);
    assertErased("qzpurged");
  }

  @SeededTest
  void dropErasesTheTermsAndChunksOfAnOnlyLeaf(long seed) {
    startCluster(seed);
    byte[] design = "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}".getBytes(UTF_8);
    Edit index =
        new Edit.Update(
            "_design/search".getBytes(UTF_8), null, new Content(false, design, new byte[0]));
    scheduler.await(first.call(() -> first.getDocuments().edit(cluster.getDatabase(), index)));
    storeOnThirdOnly(
        new Edit.Update(
            ID, null, createContent(MATCH).withAttachments(List.of(uploadAttachment("qzscan")))));
    runForMillis(5000);
    applyRule(createRule(ENFORCED));

    assertConvergesTo();

    assertErased(MATCH);
    assertThat(third.disk.containsText("qzscan")).isFalse();
    SearchHits hits =
        scheduler.await(
            third.call(
                () ->
                    third
                        .getQueries()
                        .search(cluster.getDatabase(), "_design/search", "text", MATCH, 10, null)));
    assertThat(hits.totalCount()).isZero();
  }

  @SeededTest
  void parentReturnsWithItsAttachment(long seed) {
    startCluster(seed);
    Content content = createContent(OTHER).withAttachments(List.of(uploadAttachment("qzscan")));
    Revision parent = saveEdit(new Edit.Update(ID, null, content));
    storeOnThirdOnly(createUpdate(parent, MATCH));
    applyRule(createRule(ENFORCED));

    assertConvergesTo(parent);

    assertThat(ChunkTable.lacksChunk(Scenario.getCopy(third).store(), loadState(third))).isFalse();
  }

  @SeededTest
  void dropAddsNoPurgedIdToTheLog(long seed) {
    startCluster(seed);
    Revision parent = saveEdit(createUpdate(null, OTHER));
    storeOnThirdOnly(createUpdate(parent, MATCH));
    PurgeLog log = Scenario.getPurgeLog(third);
    third.execute(() -> log.registerCheckpoint("test", 0));
    applyRule(createRule(ENFORCED));

    assertConvergesTo(parent);

    assertThat(scheduler.await(third.call(() -> log.read(0, 10))))
        .hasSize(2)
        .allMatch(record -> HiddenIds.isHidden(record.id()));
  }

  private Attachment uploadAttachment(String name) {
    return scheduler.await(
        first.call(
            () -> {
              AttachmentUpload upload =
                  first
                      .getAttachments()
                      .startUpload(
                          cluster.getDatabase(),
                          Document.createAbsent(getKey()),
                          new DeferredChunks(null),
                          AttachmentTestBase.createData(name));
              return upload
                  .appendChunk(AttachmentTestBase.createBytes(name))
                  .thenCompose(_ -> upload.finishUpload());
            }));
  }
}
