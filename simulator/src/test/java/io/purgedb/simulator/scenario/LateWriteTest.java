package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write from before a selector order does not outlast it, and a write after its release is
 * retained.
 */
class LateWriteTest {
  private static final String ID = "visit";
  private static final String SELECTOR = "{\"qzfield\":\"qzvalue\"}";
  private static final String LATE_BODY = "{\"qzfield\":\"qzvalue\",\"qzlate\":1}";
  private static final Content MATCHING = createContent(SELECTOR);
  private static final Content LATE = createContent(LATE_BODY);
  private static final Content CORRECTED = createContent("{}");
  private static final Edit LATE_CREATE = new Edit.Update(ID.getBytes(UTF_8), null, LATE);
  private static final int ORIGINAL_FILE_ID = 1;
  private static final int COPIED_FILE_ID = 2;
  private static final int PROPOSE_METHOD_ID = 1;
  private static final int MERGE_METHOD_ID = 2;

  private SuppressionFixture fixture;
  private SimulatedCluster cluster;
  private Scheduler scheduler;

  /** The nodes with a copy, by copy index. */
  private List<SimulatedNode> holders;

  /** The node without a copy. */
  private SimulatedNode coordinator;

  @SeededTest
  void messageOfADeadCoordinatorIsRefusedAfterTheOrder(long seed) {
    startCluster(seed);
    // A holder sends proposals, and the other node forwards the edit.
    SimulatedNode sender = seed % 2 == 0 ? coordinator : holders.getFirst();
    fixture.abandonWrite(sender, LATE_CREATE, LATE_BODY);
    restartNode(sender);
    fixture.waitUntilErased(fixture.saveOrder(SELECTOR));
    if (seed % 4 < 2) {
      holders.forEach(SimulatedNode::crashProcess);
      holders.getLast().eraseDisk();
      holders.forEach(SimulatedNode::start);
      scheduler.runFor(Duration.ofSeconds(10));
    }

    releaseMessages();

    assertLeaves();
  }

  @SeededTest
  void delayedProposalOnACopyThatMissedTheOrderIsPurged(long seed) {
    startCluster(seed);
    SimulatedNode lagging = holders.getLast();
    fixture.abandonWrite(holders.getFirst(), LATE_CREATE, LATE_BODY);
    cluster.network.setFilter(
        (sourceId, targetId, _) -> sourceId != lagging.id && targetId != lagging.id);
    String orderId = fixture.saveOrder(SELECTOR);
    releaseMessages();
    assertThat(lagging.disk.containsText(LATE_BODY)).isTrue();

    cluster.network.setFilter((_, _, _) -> true);
    fixture.waitUntilErased(orderId);

    assertLeaves();
  }

  @SeededTest
  void orderPurgesAnUnsavedConflictAndRetainsEverySavedWrite(long seed) {
    startCluster(seed);
    Revision old = fixture.pushRevision(ID, MATCHING);
    storeOnLastHolderOnly(new Edit.Update(ID.getBytes(UTF_8), old, LATE));
    Revision corrected = fixture.pushRevision(ID, CORRECTED, old);
    String orderId = fixture.saveOrder(SELECTOR);
    releaseOrder(orderId);
    Revision laterMatch = fixture.pushRevision("later", MATCHING);
    Revision laterConflict = fixture.pushRevision("later", CORRECTED);

    holders.getLast().start();
    fixture.waitUntilErased(orderId);

    assertLeaves(corrected);
    assertThat(fixture.readDocument("later").leaves())
        .map(Leaf::revision)
        .containsExactlyInAnyOrder(laterMatch, laterConflict);
    assertThat(fixture.pushRevision(ID, CORRECTED, corrected)).isNotNull();
  }

  @SeededTest
  void leavesOnlyOrderDropsAnUnsavedMatchAndErasesItsSelector(long seed) {
    startCluster(seed);
    storeOnLastHolderOnly(LATE_CREATE);

    String orderId = fixture.saveOrder("{\"qzfield\":{\"$gt\":\"qzbound\"}}", true);
    releaseOrder(orderId);
    Revision laterMatch = fixture.pushRevision("later", MATCHING);
    cluster.nodes.stream().filter(SimulatedNode::isRunning).forEach(this::restartNode);
    holders.getLast().start();
    fixture.waitUntilErased(orderId);

    assertLeaves();
    assertThat(fixture.readDocument("later").findLeaf(laterMatch)).isNotNull();
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText("qzbound"));
  }

  @SeededTest
  void unsavedMatchOfAReturningCopyIsNeverServed(long seed) {
    startCluster(seed);
    storeOnLastHolderOnly(
        seed % 4 < 2 ? LATE_CREATE : fixture.createExternalEdit(ID, LATE, new Revision(1, 1, 1)));

    String orderId = fixture.saveOrder(SELECTOR, seed % 2 == 0);
    holders.getLast().start();
    assertEveryReadReturns();
    fixture.waitUntilErased(orderId);
    assertLeaves();
  }

  @SeededTest
  void unsavedMatchIsDroppedAndItsSavedParentIsRetained(long seed) {
    startCluster(seed);
    Revision saved = fixture.pushRevision(ID, CORRECTED);
    storeOnLastHolderOnly(new Edit.Update(ID.getBytes(UTF_8), saved, LATE));

    String orderId = fixture.saveOrder(SELECTOR, seed % 2 == 0);
    holders.getLast().start();
    assertEveryReadReturns(saved);
    fixture.waitUntilErased(orderId);
    assertLeaves(saved);
  }

  @SeededTest
  void matchThatWaitsAtAPausedNodeIsRefusedAfterTheOrder(long seed) {
    // The other two nodes without a copy are a majority of the witnesses.
    startCluster(seed, 6);
    fixture.excludedNode = coordinator;
    coordinator.getProcess().pause();
    CompletableFuture<?> write = sendEdit(coordinator, LATE_CREATE);
    fixture.waitUntilErased(fixture.saveOrder(SELECTOR));

    coordinator.getProcess().resume();

    scheduler.runUntil(write::isDone);
    assertThat(write.exceptionNow()).hasMessageContaining("standing erasure order");
    assertLeaves();
  }

  @SeededTest
  void missedLeavesOnlyOrderDoesNotRefuseAnUnrelatedWrite(long seed) {
    startCluster(seed);
    SimulatedNode node = holders.getFirst();
    node.crashProcess();
    String orderId = fixture.saveOrder(SELECTOR, true);
    node.start();
    fixture.waitUntilErased(orderId);
    holders.subList(1, 3).forEach(this::restartNode);
    fixture.saveOrder(SELECTOR);

    Edit unrelated = new Edit.Update(ID.getBytes(UTF_8), null, CORRECTED);

    assertLeaves(scheduler.await(sendEdit(node, unrelated)).revisions().getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectedFailureUnsavedChangeSparesADocumentThatALaterHoldCounts(boolean isPurge) {
    startCluster(1);
    Revision held = fixture.pushRevision(ID, CORRECTED);
    byte[] id = ID.getBytes(UTF_8);
    sendToLastHolderOnly(isPurge ? new Edit.PurgeAll(id, 0) : new Edit.Update(id, held, MATCHING));
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest("case", "", "admin", false, List.of(ID), null, null);
    fixture.callAnyNode(
        node ->
            new LegalHoldService(
                    node.getWorkers().getFirst().getLoop(),
                    node.metadata,
                    fixture.getErasures(node))
                .placeHold(cluster.getDatabase(), request));
    assertThat(cluster.getDatabase().getHolds().coversDocument(fixture.readDocument(ID))).isTrue();

    holders.getLast().start();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(cluster.findDivergence()).isNull();
    Leaf leaf = fixture.readDocument(ID).findLeaf(held);
    KnownBugs.expectFailure("J6", () -> assertThat(leaf).isNotNull());
  }

  @SeededTest
  void unsavedMatchOnARemountedDirectoryStaysErased(long seed) {
    startCluster(seed);
    Revision saved = fixture.pushRevision("saved", CORRECTED);
    storeOnLastHolderOnly(LATE_CREATE);
    SimulatedNode holder = holders.getLast();
    holder.unmountDirectory();
    holder.start();
    Receipt receipt = fixture.waitForState(fixture.saveOrder(SELECTOR), Receipt.State.ERASED);
    assertThat(receipt.unerasedDisks()).anyMatch(disk -> disk.node() == holder.id);

    remountAndStart(holder);

    assertThat(cluster.findDivergence()).isNull();
    assertThat(fixture.readDocument("saved").findLeaf(saved)).isNotNull();
    List<Leaf> leaves = fixture.readDocument(ID).leaves();
    assertThat(leaves).isEmpty();
  }

  @Test
  void expectedFailureRemountedDirectoryReturnsNoMatchOfAnErasedLeavesOnlyOrder() {
    startCluster(1);
    storeOnLastHolderOnly(LATE_CREATE);
    SimulatedNode holder = holders.getLast();
    holder.unmountDirectory();
    holder.start();
    Receipt receipt = fixture.waitForState(fixture.saveOrder(SELECTOR, true), Receipt.State.ERASED);
    assertThat(receipt.unerasedDisks()).anyMatch(disk -> disk.node() == holder.id);

    holder.remountDirectory();
    holder.start();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(cluster.findDivergence()).isNull();
    List<Leaf> leaves = fixture.readDocument(ID).leaves();
    KnownBugs.expectFailure("K7", () -> assertThat(leaves).isEmpty());
  }

  @SeededTest
  void unsavedMatchOnTheRemountedSourceOfAMoveStaysErased(long seed) {
    startCluster(seed);
    Revision saved = fixture.pushRevision("saved", CORRECTED);
    storeOnLastHolderOnly(LATE_CREATE);
    SimulatedNode source = holders.getLast();
    source.unmountDirectory();
    source.start();
    releaseOrder(fixture.waitForState(fixture.saveOrder(SELECTOR), Receipt.State.ERASED).id());
    Revision laterMatch = fixture.pushRevision("later", MATCHING);

    cluster.metadata.submit(new ChangeNodes(List.of(), List.of(source.id), false)).join();
    if (seed % 2 == 0) {
      scheduler.runUntil(() -> cluster.getDatabase().moves().get(0).isCutOver());
    }
    source.remountDirectory();
    source.start();
    scheduler.runUntil(() -> cluster.getDatabase().moves().isEmpty());
    fixture.getErasures(coordinator);
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(fixture.readDocument("saved").findLeaf(saved)).isNotNull();
    assertThat(fixture.readDocument("later").findLeaf(laterMatch)).isNotNull();
    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
  }

  @SeededTest
  void remountAfterAnOrderRecoversSavedChangesThatBothPeersLack(long seed) {
    startCluster(seed);
    fixture.waitUntilErased(fixture.saveOrder(SELECTOR));
    Revision saved = saveChangesAndFailTwoMounts();

    holders.get(1).remountDirectory();
    holders.get(1).start();
    scheduler.runFor(Duration.ofSeconds(10));
    if (seed % 2 == 0) {
      holders.getLast().remountDirectory();
      holders.getLast().disk.setFileId(COPIED_FILE_ID);
      holders.getLast().start();
      scheduler.runFor(Duration.ofSeconds(10));
    }

    assertThat(fixture.readDocument("saved").findLeaf(saved)).isNotNull();
    assertLeaves();
    assertThat(cluster.findDivergence()).isNull();
  }

  @Test
  void staleOriginalOfACopiedDirectoryDoesNotServeAPurgedDocument() {
    startCluster(1);
    saveChangesAndFailTwoMounts();

    CompletableFuture<Document> read =
        coordinator.call(
            () -> coordinator.getDocuments().read(cluster.getDatabase(), ID.getBytes(UTF_8), true));
    scheduler.runUntil(read::isDone);

    List<Leaf> leaves = read.isCompletedExceptionally() ? List.of() : read.resultNow().leaves();
    assertThat(leaves).isEmpty();
  }

  @Test
  void remountAfterAnAcceptedLossReturnsOnlySavedWrites() {
    startCluster(1);
    Revision saved = fixture.pushRevision("saved", CORRECTED);
    storeOnLastHolderOnly(LATE_CREATE);
    holders.forEach(SimulatedNode::unmountDirectory);
    holders.forEach(SimulatedNode::start);
    scheduler.runFor(Duration.ofSeconds(5));
    scheduler.await(coordinator.callAdmin(admin -> admin.acceptLoss(null, false)));
    fixture.waitUntilErased(fixture.saveOrder(SELECTOR));
    for (SimulatedNode node : holders.subList(0, 2)) {
      node.crashProcess();
      node.eraseDisk();
      node.start();
      scheduler.runFor(Duration.ofSeconds(10));
    }

    remountAndStart(holders.getLast());

    assertThat(fixture.readDocument("saved").findLeaf(saved)).isNotNull();
    List<Leaf> leaves = fixture.readDocument(ID).leaves();
    assertThat(leaves).isEmpty();
  }

  @SeededTest
  void scanDoesNotPassAMatchThatOnlyItsCopyHolds(long seed) {
    startCluster(seed);
    // The node of the first copy runs the scans.
    holders = holders.reversed();
    storeOnLastHolderOnly(LATE_CREATE);
    cluster.network.setFilter((_, _, message) -> !containsLateBody(message));
    holders.getLast().start();
    scheduler.runFor(Duration.ofSeconds(1));
    scheduler.schedule(
        Duration.ofSeconds(8).toNanos(), () -> cluster.network.setFilter((_, _, _) -> true));

    fixture.waitUntilErased(fixture.saveOrder(SELECTOR));

    assertLeaves();
  }

  @SeededTest
  void readRepairFromASinceLostDiskIsRefused(long seed) {
    startCluster(seed);
    storeOnLastHolderOnly(LATE_CREATE);
    SimulatedNode holder = holders.getLast();
    cluster.network.setFilter(
        (_, _, message) ->
            !containsLateBody(message) || Scenario.getMethodId(message) == MERGE_METHOD_ID);
    cluster.network.holdMessagesContaining(LATE_BODY);
    cluster.network.isolate(holders.getFirst().id);
    holder.start();
    scheduler.runFor(Duration.ofSeconds(1));
    holder.call(() -> holder.getDocuments().read(cluster.getDatabase(), ID.getBytes(UTF_8), true));
    scheduler.runUntil(cluster.network::hasHeldMessages);
    holder.crashProcess();
    holder.eraseDisk();
    cluster.network.heal();
    holder.start();
    // An order's rule refuses the message too, so only the other seeds depend on the lost vote.
    if (seed % 2 == 0) {
      fixture.waitUntilErased(fixture.saveOrder(SELECTOR));
    } else {
      scheduler.runUntil(() -> cluster.findDivergence() == null);
    }

    releaseMessages();

    assertLeaves();
  }

  @SeededTest
  void stalledExternalRevisionIsTestedAgainAfterTheOrder(long seed) {
    startCluster(seed);
    Revision old = fixture.pushRevision(ID, MATCHING);
    // The write starts as either a branch or an edit of a leaf.
    Revision corrected = seed % 2 == 0 ? fixture.pushRevision(ID, CORRECTED, old) : null;
    Edit edit = fixture.createExternalEdit(ID, LATE, old);
    DocumentService guard = coordinator.getClientDocuments();
    cluster.network.holdMessagesContaining(LATE_BODY);
    CompletableFuture<?> push = coordinator.call(() -> guard.edit(cluster.getDatabase(), edit));
    scheduler.runUntil(cluster.network::hasHeldMessages);
    corrected = corrected != null ? corrected : fixture.pushRevision(ID, CORRECTED, old);
    fixture.saveOrder(SELECTOR);
    assertThat(push).isNotDone();

    releaseMessages();

    assertThat(push).isCompletedExceptionally();
    assertThat(push.exceptionNow()).hasMessageContaining("matches the standing erasure order");
    assertLeaves(corrected);
  }

  @SeededTest
  void liveCoordinatorDoesNotResendAMatchFromBeforeTheOrder(long seed) {
    startCluster(seed);
    DocumentService guard = coordinator.getClientDocuments();
    Edit late = seed % 2 == 0 ? LATE_CREATE : fixture.createExternalEdit(ID, LATE);
    Edit unrelated =
        new Edit.Update("other".getBytes(UTF_8), null, createContent("{\"qzlate\":1}"));
    cluster.network.holdMessagesContaining("qzlate");
    CompletableFuture<?> lateWrite =
        coordinator.call(() -> guard.edit(cluster.getDatabase(), late));
    CompletableFuture<?> unrelatedWrite =
        coordinator.call(() -> guard.edit(cluster.getDatabase(), unrelated));
    scheduler.runFor(Duration.ofSeconds(1));
    fixture.saveOrder(SELECTOR);
    assertThat(lateWrite).isNotDone();

    releaseMessages();

    assertThat(lateWrite).isCompletedExceptionally();
    assertThat(unrelatedWrite).isCompleted();
    assertLeaves();
  }

  @SeededTest
  void repeatedUnsavedMatchIsRefusedByTheCopyThatHoldsIt(long seed) {
    startCluster(seed);
    Edit.Replicate edit = fixture.createExternalEdit(ID, LATE);
    storeOnLastHolderOnly(edit);
    String orderId = fixture.saveOrder(SELECTOR);
    cluster.network.holdMessagesUnless(
        (_, _, message) -> Scenario.getMethodId(message) != SyncProtocol.PULL.id());
    holders.getLast().start();
    scheduler.runFor(Duration.ofSeconds(1));

    CompletableFuture<?> write = sendEdit(holders.getLast(), edit);
    scheduler.runUntil(write::isDone);
    cluster.network.releaseHeldMessages();
    fixture.waitUntilErased(orderId);

    assertLeaves();
    assertThat(write).isCompletedExceptionally();
  }

  @SeededTest
  void writesDuringOrdersOfOtherContentSucceed(long seed) {
    startCluster(seed);
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      SimulatedNode node = cluster.nodes.get(index % cluster.nodes.size());
      Edit edit = new Edit.Update(("other" + index).getBytes(UTF_8), null, CORRECTED);
      scheduler.schedule(
          Duration.ofMillis(10L * index).toNanos(),
          () -> writes.add(node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit))));
    }

    fixture.saveOrder(SELECTOR);
    fixture.waitUntilErased(fixture.saveOrder(SELECTOR));
    scheduler.runFor(Duration.ofSeconds(2));

    assertThat(writes).hasSize(150).allSatisfy(write -> assertThat(write).isCompleted());
    for (int index = 0; index < writes.size(); index++) {
      assertThat(fixture.readDocument("other" + index).leaves()).hasSize(1);
    }
  }

  private void startCluster(long seed) {
    startCluster(seed, 4);
  }

  private void startCluster(long seed, int nodeCount) {
    scheduler = new Scheduler(seed);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(nodeCount, 1, 1, base.revsLimit(), base.routing(), base.worker()),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
    holders =
        cluster.getDatabase().placement().getFirst().stream().map(cluster.nodes::get).toList();
    coordinator =
        cluster.nodes.stream().filter(node -> !holders.contains(node)).findAny().orElseThrow();
  }

  /**
   * Writes the document "saved" and purges {@link #ID} while the first holder is down. Then starts
   * the second holder on an empty directory, and the last on the original of its copied directory.
   *
   * @return the revision of "saved"
   */
  private Revision saveChangesAndFailTwoMounts() {
    Revision purged = fixture.pushRevision(ID, CORRECTED);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    scheduler.runFor(Duration.ofSeconds(2));
    SimulatedNode copiedNode = holders.getLast();
    holders.getFirst().crashProcess();
    copiedNode.crashProcess();
    SimulatedFileSystem.Snapshot original = copiedNode.disk.createSnapshot();
    copiedNode.disk.setFileId(COPIED_FILE_ID);
    copiedNode.start();
    scheduler.runFor(Duration.ofSeconds(5));
    Revision saved = fixture.pushRevision("saved", CORRECTED);
    Edit purge = new Edit.Purge(ID.getBytes(UTF_8), List.of(purged));
    fixture.callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), purge));
    assertLeaves();
    scheduler.runFor(Duration.ofSeconds(2));

    holders.subList(1, 3).forEach(SimulatedNode::cutPower);
    holders.get(1).unmountDirectory();
    copiedNode.mountOtherDirectory(original);
    copiedNode.disk.setFileId(ORIGINAL_FILE_ID);
    holders.forEach(SimulatedNode::start);
    scheduler.runFor(Duration.ofSeconds(10));
    return saved;
  }

  /** Leaves {@code edit} on the disk of the last holder, which is then down. */
  private void storeOnLastHolderOnly(Edit edit) {
    sendToLastHolderOnly(edit);
    assertThat(cluster.nodes)
        .filteredOn(node -> node.disk.containsText(LATE_BODY))
        .containsExactly(holders.getLast());
  }

  private void sendToLastHolderOnly(Edit edit) {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    SimulatedNode proposer = holders.getFirst();
    SimulatedNode holder = holders.getLast();
    cluster.network.setFilter(
        (sourceId, targetId, message) ->
            sourceId != holder.id
                && (targetId == holder.id || Scenario.getMethodId(message) != PROPOSE_METHOD_ID));
    proposer.call(() -> proposer.getDocuments().edit(cluster.getDatabase(), edit));
    scheduler.runFor(Duration.ofMillis(100));
    holder.crashProcess();
    restartNode(proposer);
    cluster.network.setFilter((_, _, _) -> true);
  }

  private void remountAndStart(SimulatedNode node) {
    node.remountDirectory();
    node.start();
    scheduler.runUntil(() -> node.getQueries() != null);
    fixture.getErasures(node);
    assertEveryReadReturns();
    scheduler.runFor(Duration.ofSeconds(10));
  }

  /** Reads {@link #ID} through random nodes for at least a second. */
  private void assertEveryReadReturns(Revision... expected) {
    for (int count = 0; count < 200; count++) {
      assertThat(fixture.readDocument(ID).leaves()).map(Leaf::revision).containsExactly(expected);
      scheduler.runFor(Duration.ofMillis(5));
    }
  }

  private CompletableFuture<EditResult> sendEdit(SimulatedNode node, Edit edit) {
    return node.call(() -> node.getClientDocuments().edit(cluster.getDatabase(), edit));
  }

  private void releaseOrder(String orderId) {
    fixture.callAnyNode(
        node -> fixture.getErasures(node).releaseOrder(cluster.getDatabase(), orderId, "admin"));
  }

  private void restartNode(SimulatedNode node) {
    node.crashProcess();
    node.start();
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void releaseMessages() {
    assertThat(cluster.network.hasHeldMessages()).isTrue();
    cluster.network.releaseHeldMessages();
    scheduler.runFor(Duration.ofSeconds(2));
  }

  private static boolean containsLateBody(byte[] message) {
    return new String(message, ISO_8859_1).contains(LATE_BODY);
  }

  private void assertLeaves(Revision... expected) {
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(LATE_BODY));
    assertThat(fixture.readDocument(ID).leaves()).map(Leaf::revision).containsExactly(expected);
  }
}
