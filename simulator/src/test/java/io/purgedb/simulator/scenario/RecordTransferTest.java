package io.purgedb.simulator.scenario;

import static io.purgedb.replication.bulk.RecordProtocol.FETCH_RECORDS;
import static io.purgedb.replication.copy.SyncProtocol.FETCH;
import static io.purgedb.replication.copy.SyncProtocol.PULL;
import static io.purgedb.simulator.scenario.RuleSyncFixture.MATCH;
import static io.purgedb.simulator.scenario.RuleSyncFixture.OTHER;
import static io.purgedb.simulator.scenario.RuleSyncFixture.rejectCalls;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.model.Verdict;
import io.purgedb.rule.Rule;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A record moves without a merge only where the merge would store the same state. */
class RecordTransferTest {
  private static final String ID = "visit";
  private static final String MATCH_TEXT = "qzerased";

  private RuleSyncFixture fixture;
  private SimulatedNetwork network;
  private SimulatedNode first;
  private SimulatedNode second;
  private SimulatedNode third;

  @SeededTest
  void emptyDiskTakesEveryPlainDocumentAsARecordDespiteASelectorRule(long seed) {
    startCluster(seed);
    fixture.storeRule(createEnforcedRule(), first, second, third);
    saveDocuments(60);
    rebuildNode(first);
    fixture.awaitIdleCopies();
    assertThat(getAppendedCount(first)).isEqualTo(60);
  }

  @SeededTest
  void targetOfAMoveTakesEveryPlainDocumentAsARecord(long seed) {
    startCluster(seed);
    saveDocuments(60);
    NodeInfo added = new NodeInfo(fixture.spare.id, "", "target", 1, false);
    fixture.cluster.metadata.submit(
        new MetadataCommand.ChangeNodes(List.of(added), List.of(first.id), false));
    fixture.runForSeconds(1);
    fixture.awaitIdleCopies();
    assertThat(getAppendedCount(fixture.spare)).isEqualTo(60);
  }

  @SeededTest
  void previousFeatureLevelTransfersNoRecord(long seed) {
    startCluster(seed);
    fixture.cluster.metadata.submit(
        FeatureLevelCommands.createLevelChange(
            fixture.cluster.metadata.getCurrent(), FeatureLevels.LEVEL_7 - 1));
    saveDocuments(10);
    rebuildNode(first);
    fixture.awaitIdleCopies();
    assertThat(getAppendedCount(first)).isZero();
  }

  @SeededTest
  void servingCopyTakesNoRecord(long seed) {
    startCluster(seed);
    network.isolate(first.id);
    IntStream.range(0, 10).forEach(index -> fixture.saveWrite(second, ID + index, null, OTHER));
    network.heal();
    fixture.awaitIdleCopies();
    assertThat(getAppendedCount(first)).isZero();
  }

  @SeededTest
  void recordInFlightDoesNotUndoAPurge(long seed) {
    startCluster(seed);
    saveOnAllCopies(MATCH);
    network.holdMessagesContaining(MATCH_TEXT);
    network.delayMessagesUnless(rejectCalls(FETCH_RECORDS, first, second), Duration.ofSeconds(2));
    rebuildNode(first);
    fixture.scheduler.runUntil(network::hasHeldMessages);
    savePurge();
    fixture.scheduler.runUntil(() -> getStore(first).getStatistics().registryCount() == 1);

    network.releaseHeldMessages();
    fixture.runForSeconds(1);
    assertMatchWasNeverAppended();
    fixture.stopFaults();
    fixture.awaitIdleCopies();
    assertThat(fixture.readRevisions(first, ID)).isEmpty();
  }

  @SeededTest
  void recordDoesNotUndoAPurgeWhoseKeyIsCold(long seed) {
    startCluster(seed);
    saveOnAllCopies(MATCH);
    RecordBatch batch = fixture.scheduler.await(second.call(() -> readRecord(second)));
    savePurge();
    for (int index = 0; getStore(first).findOrdinal(getKey()) >= 0; index++) {
      savePurge("other" + index);
      fixture.runForSeconds(1);
    }
    assertThat(batch.entries()).hasSize(1);
    assertThat(
            fixture.scheduler.await(
                first.call(
                    () ->
                        CompletableFuture.completedFuture(
                            getStore(first).appendRecordBatch(batch)))))
        .isEmpty();
  }

  @SeededTest
  void staleSourceSendsNoBodyThatTheTargetHasPurged(long seed) {
    startCluster(seed);
    saveOnAllCopies(MATCH);
    network.isolate(third.id);
    savePurge();
    fixture.runForSeconds(10);
    List<Integer> senderIds = new ArrayList<>();
    network.setFilter(
        (sourceId, targetId, message) -> {
          if (new String(message, ISO_8859_1).contains(MATCH_TEXT)) {
            senderIds.add(sourceId);
          }
          return rejectCalls(PULL, third, null).isDelivered(sourceId, targetId, message);
        });
    connectThirdOnlyToFirst();
    rebuildNode(first);
    fixture.scheduler.runUntil(first::hasRecovered);
    assertThat(senderIds).isEmpty();
  }

  @SeededTest
  void sourceSendsNoRecordThatIsPurgedDuringItsRead(long seed) {
    startCluster(seed);
    saveOnAllCopies(MATCH);
    ShardStore store = getStore(second);
    CompletableFuture<RecordBatch> read =
        second.call(
            () ->
                store
                    .load(getKey(), true)
                    .thenCompose(
                        document -> {
                          CompletableFuture<RecordBatch> batch = readRecord(second);
                          Edit purge = new Edit.PurgeAll(document.id());
                          Verdict.Admitted verdict =
                              (Verdict.Admitted) EditRules.evaluate(document, purge, 1);
                          store.put(document, verdict.mutation().applyTo(document), document.id());
                          return batch;
                        }));
    assertThat(fixture.scheduler.await(read).entries()).isEmpty();
  }

  @SeededTest
  void sourceSendsNoUnsyncedRecord(long seed) {
    startCluster(seed);
    fixture.startEdit(second, fixture.createWrite(ID, null, MATCH));
    fixture.scheduler.runUntil(() -> second.disk.containsText(MATCH_TEXT));
    assertThat(getStore(second).awaitSync(getKey())).isNotDone();
    assertThat(fixture.scheduler.await(readRecord(second)).entries()).isEmpty();
  }

  @SeededTest
  void sourceTestsEachRecordAgainstItsRules(long seed) {
    storeUnsavedMatchOnThird(seed);
    fixture.storeRule(createEnforcedRule(), first, second, third);
    connectThirdOnlyToFirst();
    rebuildNode(first);
    fixture.scheduler.runUntil(first::hasRecovered);
    assertMatchWasNeverAppended();
  }

  @SeededTest
  void sourceThatLacksARuleOfTheTargetSendsNoRecord(long seed) {
    storeUnsavedMatchOnThird(seed);
    fixture.storeRule(createEnforcedRule(), first, second);
    network.setFilter(rejectCalls(PULL, third, null));
    connectThirdOnlyToFirst();
    rebuildNode(first);
    fixture.runForSeconds(15);
    assertMatchWasNeverAppended();
    fixture.stopFaults();
    fixture.awaitIdleCopies();
    assertThat(fixture.readRevisions(first, ID)).isEmpty();
  }

  /** An audit follows the rule, and so finds no byte of a record that was in flight before it. */
  @SeededTest
  void ruleThatArrivesDuringATransferVoidsItsRecords(long seed) {
    storeUnsavedMatchOnThird(seed);
    network.holdMessagesContaining(MATCH_TEXT);
    connectThirdOnlyToFirst();
    rebuildNode(first);
    fixture.scheduler.runUntil(network::hasHeldMessages);
    fixture.storeRule(createEnforcedRule(), second);
    fixture.scheduler.runUntil(() -> getCopy(first).getRules().getRuleSet().hasSelector());

    fixture.stopFaults();
    fixture.runForSeconds(1);
    assertMatchWasNeverAppended();
    fixture.awaitIdleCopies();
    fixture.scheduler.runFor(ClusterConfig.ERASURE_DEADLINE);
    assertThat(fixture.cluster.nodes).noneMatch(node -> node.disk.containsText(MATCH_TEXT));
  }

  @SeededTest
  void recordThatItsSourceHasSinceLostIsNotAppended(long seed) {
    storeUnsavedMatchOnThird(seed);
    network.holdMessagesContaining(MATCH_TEXT);
    network.heal();
    network.setFilter(rejectCalls(FETCH, second, third));
    first.cutPower();
    first.start();
    fixture.scheduler.runUntil(network::hasHeldMessages);
    for (Path path : third.disk.findFilesContaining(MATCH_TEXT)) {
      third.disk.flipBit(path, third.disk.readPlaintext(path).lastIndexOf(MATCH_TEXT));
    }
    third.call(() -> getStore(third).load(getKey(), true));
    fixture.runForSeconds(2);

    fixture.stopFaults();
    fixture.awaitIdleCopies();
    assertMatchWasNeverAppended();
  }

  @SeededTest
  void recreatedIdGetsAPurgeRecordOnTheTarget(long seed) {
    startCluster(seed);
    saveOnAllCopies(MATCH);
    network.holdMessagesUnless(rejectCalls(FETCH_RECORDS, first, null));
    rebuildNode(first);
    fixture.scheduler.runUntil(network::hasHeldMessages);
    fixture.runForSeconds(1);
    savePurge();
    Edit.Replicate write = fixture.createWrite(ID, null, OTHER);
    Revision revision =
        fixture.saveEdit(second, new Edit.Update(write.id(), null, write.content()));

    fixture.assertConvergesTo(ID, revision);
    assertThat(Scenario.getPurgeLog(first).getSequence()).isPositive();
  }

  @SeededTest
  void pendingLeafBlocksTheReadsOfTheTarget(long seed) {
    storeUnsavedMatchOnThird(seed);
    fixture.storeRule(fixture.createRule(MATCH), first, second, third);
    network.heal();
    fixture.awaitIdleCopies();
    rebuildNode(first);
    fixture.awaitIdleCopies();
    assertThat(getCopy(first).getRules().getPendingKeys()).containsExactly(getKey());
  }

  @SeededTest
  void documentWithPagesArrivesWhole(long seed) {
    startCluster(seed);
    List<Revision> revisions =
        IntStream.range(0, 12).mapToObj(_ -> fixture.saveWrite(second, ID, null, OTHER)).toList();
    fixture.awaitIdleCopies();
    rebuildNode(first);
    fixture.scheduler.runUntil(first::hasRecovered);
    assertThat(getAppendedCount(first)).isZero();
    assertThat(fixture.listStoredRevisions(first, ID))
        .containsExactlyInAnyOrderElementsOf(revisions);
  }

  @SeededTest
  void targetListsNoRecordBeforeItsSync(long seed) {
    startCluster(seed);
    network.isolate(first.id);
    fixture.saveWrite(second, ID, null, MATCH);
    // This document needs a merge, so the rounds stay incomplete without one.
    IntStream.range(0, 12).forEach(_ -> fixture.saveWrite(second, "paged", null, OTHER));
    network.setFilter(
        (sourceId, _, message) ->
            sourceId != first.id || Messages.getMethodId(message) != FETCH.id());
    network.holdMessagesContaining(MATCH_TEXT);
    first.cutPower();
    first.start();
    network.heal();
    fixture.scheduler.runUntil(network::hasHeldMessages);
    fixture.runForSeconds(2);

    first.getProcess().setMaxOffloadDelay(Duration.ofHours(1));
    network.releaseHeldMessages();
    fixture.runForSeconds(2);
    assertThat(getAppendedCount(first)).isOne();
    // A cursor beyond the synced records would prove that the copy lost state.
    first.cutPower();
    fixture.stopFaults();
    first.start();
    fixture.scheduler.runUntil(
        () -> {
          assertThat(first.getCopies()).noneMatch(copy -> copy.status().hasLostState());
          return first.hasRecovered();
        });
  }

  private void assertMatchWasNeverAppended() {
    assertThat(getAppendedCount(first)).isZero();
    assertThat(fixture.listStoredRevisions(first, ID)).isEmpty();
    assertThat(first.disk.containsText(MATCH_TEXT)).isFalse();
  }

  private void startCluster(long seed) {
    fixture = new RuleSyncFixture(seed);
    network = fixture.network;
    first = fixture.first;
    second = fixture.second;
    third = fixture.third;
  }

  /** Leaves the third node isolated. */
  private void storeUnsavedMatchOnThird(long seed) {
    startCluster(seed);
    fixture.storeOnOneCopy(third, List.of(fixture.createWrite(ID, null, MATCH)));
  }

  private void connectThirdOnlyToFirst() {
    network.heal();
    network.block(second.id, third.id);
  }

  private Rule createEnforcedRule() {
    return fixture.createRule(MATCH).withPhase(RulePhase.ENFORCED);
  }

  private void saveDocuments(int count) {
    IntStream.range(0, count).forEach(index -> fixture.saveWrite(second, ID + index, null, OTHER));
    fixture.awaitIdleCopies();
  }

  private void saveOnAllCopies(String body) {
    fixture.saveWrite(second, ID, null, body);
    fixture.awaitIdleCopies();
  }

  private void savePurge() {
    savePurge(ID);
  }

  private void savePurge(String id) {
    fixture.scheduler.await(fixture.startEdit(second, new Edit.PurgeAll(id.getBytes(UTF_8))));
  }

  private void rebuildNode(SimulatedNode node) {
    node.eraseDisk();
    node.start();
    fixture.scheduler.runUntil(() -> !node.getCopies().isEmpty());
  }

  private CompletableFuture<RecordBatch> readRecord(SimulatedNode node) {
    return getStore(node)
        .readRecordBatch(List.of(getKey()), 1)
        .thenApply(RecordBatch.Prefix::batch);
  }

  private DocumentKey getKey() {
    return fixture.cluster.getDatabase().computeKey(ID.getBytes(UTF_8));
  }

  private static ShardStore getStore(SimulatedNode node) {
    return getCopy(node).store();
  }

  static long getAppendedCount(SimulatedNode node) {
    return node.getWorkers().stream()
        .mapToLong(worker -> worker.getReplication().getRecordReceiver().getAppendedRecordCount())
        .sum();
  }
}
