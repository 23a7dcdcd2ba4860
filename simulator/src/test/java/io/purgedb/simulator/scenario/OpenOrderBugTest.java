package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.suppression.OrderNotices;
import io.purgedb.coordinator.suppression.SuppressionGuard;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.replication.copy.UnsearchedChanges;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.LateLeafScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are in flight during a selector order, or are repeated after it. */
class OpenOrderBugTest {
  private static final String ID = "visit";
  private static final String BODY = "{\"qzfield\":\"qzvalue\",\"qzlate\":1}";
  private static final Edit CREATE = new Edit.Update(ID.getBytes(UTF_8), null, createContent(BODY));

  private final Scheduler scheduler = new Scheduler(1);
  private SimulatedCluster cluster;
  private SuppressionFixture fixture;

  /** The nodes by copy index. The second coordinates, and forwards each edit to the first. */
  private List<SimulatedNode> holders;

  @BeforeEach
  void startCluster() {
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    ClusterConfig config =
        new ClusterConfig(3, 1, 1, base.revsLimit(), WriteRouting.FIRST_COPY, base.worker());
    cluster = new SimulatedCluster(scheduler, config, null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    scheduler.runFor(Duration.ofSeconds(3));
    fixture = new SuppressionFixture(cluster);
    holders =
        cluster.getDatabase().placement().getFirst().stream().map(cluster.nodes::get).toList();
  }

  @Test
  void stalledMatchDoesNotOutlastAnOrderWithoutAnEntry() {
    CompletableFuture<?> write = sendHeldEdit(CREATE);
    scheduler.runFor(Duration.ofSeconds(1));

    List<Leaf> leaves = readLeavesAfterErasure(write, saveOrderWithoutEntry());

    assertThat(leaves).isEmpty();
  }

  @Test
  void matchThatIsResentWithin250MillisecondsDoesNotOutlastTheOrder() {
    // With the simulator's initial wall clock, each order waits a second for its fence.
    holders.forEach(node -> node.getProcess().jumpWallClock(Duration.ofDays(60 * 365)));
    long startNanos = scheduler.getNanos();
    CompletableFuture<?> write = sendHeldEdit(CREATE);
    String orderId = saveOrderWithEntry();
    assertThat(Duration.ofNanos(scheduler.getNanos() - startNanos))
        .isLessThan(Duration.ofMillis(250));

    List<Leaf> leaves = readLeavesAfterErasure(write, orderId);

    assertThat(leaves).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void writeThatWaitsForItsBodyIsRefusedOnlyIfItMayMatch(boolean hasEntry, boolean missesNotice) {
    SimulatedNode node = holders.get(1);
    SuppressionGuard guard = fixture.createGuard(node);
    long arrivalNanos = node.getWorkers().getFirst().getLoop().getNanos();
    fixture.excludedNode = node;
    if (missesNotice) {
      cluster.network.setFilter(
          (_, targetId, message) ->
              targetId != node.id || Scenario.getMethodId(message) != OrderNotices.METHOD.id());
    }
    fixture.waitUntilErased(hasEntry ? saveOrderWithEntry() : saveOrderWithoutEntry());

    assertThat(isSaved(guard, createEdit("later", BODY))).isTrue();
    assertThat(isSaved(guard, CREATE.withArrivalNanos(arrivalNanos))).isFalse();
    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
    assertThat(isSaved(guard, createEdit("unrelated", "{}").withArrivalNanos(arrivalNanos)))
        .isEqualTo(hasEntry || !missesNotice);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchThatAPausedNodeReadsAfterItsResumeIsRefused(boolean hasEntry) {
    SimulatedNode node = holders.get(1);
    SuppressionGuard guard = fixture.createGuard(node);
    scheduler.runFor(Duration.ofSeconds(1));
    fixture.excludedNode = node;
    node.getProcess().pause();
    scheduler.runFor(Duration.ofSeconds(2));
    String orderId = hasEntry ? saveOrderWithEntry() : saveOrderWithoutEntry();
    node.getProcess().resume();
    scheduler.runFor(Duration.ofMillis(300));

    assertThat(isSaved(guard, createEdit("unrelated", "{}"))).isEqualTo(hasEntry);
    assertThat(isSaved(guard, CREATE)).isFalse();
    fixture.waitUntilErased(orderId);
    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(isSaved(guard, CREATE)).isTrue();
  }

  @Test
  void uploadIsNotTestedWithItsUnknownLength() {
    Edit edit = createScanEdit(CREATE);
    fixture.saveOrder("{\"_attachments.scan.length\":{\"$lt\":1}}", true);

    assertThat(isScanSaved(edit)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true,true,true", "true,false,true", "false,true,true", "true,true,false"})
  void chunkOfAnEarlierWriteIsRefusedOnlyIfItMayMatch(
      boolean missesNotice, boolean hasEntry, boolean isMatch) {
    SimulatedNode node = holders.get(1);
    Edit edit = createScanEdit(isMatch ? CREATE : createEdit("unrelated", "{}"));
    fixture.excludedNode = node;
    cluster.network.setFilter(
        (_, targetId, message) ->
            !missesNotice
                || targetId != node.id
                || Scenario.getMethodId(message) != OrderNotices.METHOD.id());
    fixture.waitUntilErased(hasEntry ? saveOrderWithEntry() : saveOrderWithoutEntry());

    assertThat(isScanSaved(edit)).isEqualTo(!isMatch);

    assertThat(hasScanOnAnyDisk()).isEqualTo(!isMatch);
  }

  @Test
  void refusedMatchLeavesNoChunkIfTheSelectorReadsAttachments() {
    Edit edit = createScanEdit(CREATE);
    fixture.waitUntilErased(fixture.saveOrder("{\"_attachments.scan.length\":{\"$gt\":1}}", true));

    assertThat(isScanSaved(edit)).isFalse();

    KnownBugs.expectFailure("N250", () -> assertThat(hasScanOnAnyDisk()).isFalse());
    scheduler.runFor(Duration.ofMinutes(2));
    assertThat(hasScanOnAnyDisk()).isFalse();
  }

  /** Returns {@code edit} with an attachment that needs chunks, as a request that arrives now. */
  private Edit createScanEdit(Edit edit) {
    return AttachmentService.withAttachments(edit, List.of(AttachmentTestBase.createData("scan")))
        .withArrivalNanos(holders.get(1).getWorkers().getFirst().getLoop().getNanos());
  }

  private boolean isScanSaved(Edit edit) {
    SimulatedNode node = holders.get(1);
    return isSaved(
        new AttachmentService(
            fixture.createGuard(node),
            fixture.createCoordinator(node),
            new AttachmentService.Sizes(16, 128)),
        edit);
  }

  private boolean hasScanOnAnyDisk() {
    return holders.stream().anyMatch(holder -> AttachmentTestBase.hasBytes(holder, "scan"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowCreationIsRefusedOnlyIfNoCopyAppliedThePurgeBeforeIt(boolean overlapsPurge) {
    SimulatedNode lagging = holders.getFirst();
    SimulatedNode node = holders.get(1);
    EventLoop loop = node.getWorkers().getFirst().getLoop();
    SuppressionGuard guard = fixture.createGuard(node);
    cluster.network.isolate(lagging.id);
    long beforePurgeNanos = loop.getNanos();
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(isSaved(guard, new Edit.PurgeAll(ID.getBytes(UTF_8)))).isTrue();
    long startNanos = overlapsPurge ? beforePurgeNanos : loop.getNanos();
    cluster.network.heal();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(isSaved(guard, ((Edit.Update) CREATE).withSlowBodyStartNanos(startNanos)))
        .isEqualTo(!overlapsPurge);
  }

  @Test
  void pausedCopyDoesNotDateAnOverlappingPurgeBeforeASlowCreation() {
    SimulatedNode node = holders.get(1);
    SuppressionGuard guard = fixture.createGuard(node);
    Edit edit = createSlowCreation();
    scheduler.runFor(Duration.ofMillis(400));
    assertThat(isSaved(guard, new Edit.PurgeAll(ID.getBytes(UTF_8)))).isTrue();
    scheduler.runFor(Duration.ofSeconds(1));
    holders.getLast().getProcess().pause();

    CompletableFuture<?> write = node.call(() -> guard.edit(cluster.getDatabase(), edit));
    scheduler.runFor(Duration.ofMillis(900));
    holders.getLast().getProcess().resume();
    scheduler.runUntil(write::isDone);

    assertThat(write).isCompletedExceptionally();
    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
  }

  @Test
  void slowCreationOfAPurgedIdIsSavedDuringManyOtherPurges() {
    SuppressionGuard guard = fixture.createGuard(holders.get(1));
    assertThat(isSaved(guard, new Edit.PurgeAll(ID.getBytes(UTF_8)))).isTrue();
    Edit edit = createSlowCreation();
    scheduler.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 13_000; index++) {
      assertThat(isSaved(guard, new Edit.PurgeAll(("other" + index).getBytes(UTF_8)))).isTrue();
    }

    assertThat(isSaved(guard, edit)).isTrue();
  }

  /** Returns a creation whose slow body starts now. */
  private Edit createSlowCreation() {
    return ((Edit.Update) CREATE)
        .withSlowBodyStartNanos(holders.get(1).getWorkers().getFirst().getLoop().getNanos());
  }

  @Test
  void slowMatchIsRefusedAfterItsOrderAndARestore() {
    SimulatedNode node = holders.get(1);
    int backupNumber =
        fixture.callBackups(backups -> backups.allocateBackupNumber(cluster.getDatabase()));
    long arrivalNanos = node.getWorkers().getFirst().getLoop().getNanos();
    fixture.waitUntilErased(saveOrderWithEntry());
    fixture.replaceDatabase(backupNumber, List.of());

    SuppressionGuard guard = fixture.createGuard(node);
    assertThat(isSaved(guard, CREATE.withArrivalNanos(arrivalNanos))).isFalse();
    assertThat(isSaved(guard, createEdit("unrelated", "{}").withArrivalNanos(arrivalNanos)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 70})
  void missedOrderDoesNotRefuseALaterUnrelatedWrite(int overlappingOrderCount) {
    SimulatedNode node = holders.get(1);
    node.crashProcess();
    String orderId = saveOrderWithoutEntry();
    node.start();
    fixture.waitUntilErased(orderId);
    long arrivalNanos = node.getWorkers().getFirst().getLoop().getNanos();
    scheduler.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < overlappingOrderCount; count++) {
      saveOrderWithEntry();
    }

    boolean isUnrelatedSaved =
        isSaved(
            fixture.createGuard(node),
            createEdit("unrelated", "{}").withArrivalNanos(arrivalNanos));

    assertThat(isUnrelatedSaved).isTrue();
  }

  @Test
  void missedOrderDoesNotRefuseAWriteThatPrecedesTheCatchUpOfItsCopy() {
    assertThat(scheduler.await(sendSlowWriteAfterMissedOrder(List.of())).revisions()).hasSize(1);
  }

  @Test
  void expectedFailureMissedOrderDoesNotRefuseAWriteThatPrecedesTheStartOfEveryCopy() {
    Throwable failure =
        scheduler.await(
            sendSlowWriteAfterMissedOrder(holders.subList(1, 3)).handle((_, error) -> error));

    if (failure != null) {
      assertThat(failure)
          .matches(error -> DatabaseException.hasStatus(error, 503))
          .hasMessageContaining("erasure order");
    }
    KnownBugs.expectFailure("N164", () -> assertThat(failure).isNull());
  }

  /**
   * Sends an unrelated write that overlaps the restarts of {@code restartedPeers} and a second
   * order.
   */
  private CompletableFuture<EditResult> sendSlowWriteAfterMissedOrder(
      List<SimulatedNode> restartedPeers) {
    SimulatedNode node = holders.getFirst();
    fixture.excludedNode = node;
    node.crashProcess();
    String orderId = saveOrderWithoutEntry();
    scheduler.runFor(Duration.ofSeconds(1));
    long arrivalNanos = scheduler.getNanos();
    node.start();
    fixture.waitUntilErased(orderId);
    for (SimulatedNode peer : restartedPeers) {
      peer.crashProcess();
      peer.start();
      scheduler.runFor(Duration.ofSeconds(3));
    }
    scheduler.runFor(Duration.ofSeconds(1));
    saveOrderWithEntry();
    EventLoop loop = node.getWorkers().getFirst().getLoop();
    Edit edit =
        createEdit("unrelated", "{}")
            .withArrivalNanos(loop.getNanos() - (scheduler.getNanos() - arrivalNanos));
    SuppressionGuard guard = fixture.createGuard(node);
    return node.call(() -> guard.edit(cluster.getDatabase(), edit));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchThatArrivesBetweenTheNoticeAndTheFenceIsRetained(boolean hasEntry) {
    SimulatedNode node = holders.get(1);
    SuppressionGuard guard = fixture.createGuard(node);
    EventLoop loop = node.getWorkers().getFirst().getLoop();
    long beforeOrderNanos = loop.getNanos();
    AtomicLong beforeFenceNanos = new AtomicLong();
    // The last tick before the raise follows the notice.
    scheduler.await(
        node.call(
            () -> {
              loop.scheduleRepeatedly(
                  Duration.ofMillis(1).toNanos(),
                  () -> {
                    if (holders.stream()
                        .allMatch(
                            holder ->
                                Scenario.getCopy(holder).store().getAttribute("fence") == null)) {
                      beforeFenceNanos.set(loop.getNanos());
                    }
                  });
              return CompletableFuture.completedFuture(true);
            }));
    String orderId = hasEntry ? saveOrderWithEntry() : saveOrderWithoutEntry();

    assertThat(isSaved(guard, CREATE.withArrivalNanos(beforeOrderNanos))).isFalse();
    assertThat(isSaved(guard, CREATE.withArrivalNanos(beforeFenceNanos.get()))).isTrue();
    fixture.waitUntilErased(orderId);
    assertThat(readUncheckedLeaves()).hasSize(1);
  }

  @Test
  void matchThatAPausedNodeReadsTwoSecondsAfterItsResumeIsRefused() {
    SimulatedNode node = holders.get(1);
    SuppressionGuard guard = fixture.createGuard(node);
    EventLoop loop = node.getWorkers().getFirst().getLoop();
    scheduler.runFor(Duration.ofSeconds(1));
    fixture.excludedNode = node;
    node.getProcess().pause();
    Edit queued = CREATE.withArrivalNanos(loop.getNanos());
    // The delay models the time for which the request stays in its socket after the resume.
    CompletableFuture<?> write =
        node.call(
            () ->
                loop.delay(Duration.ofSeconds(2).toNanos())
                    .thenCompose(_ -> guard.edit(cluster.getDatabase(), queued)));
    scheduler.runFor(Duration.ofSeconds(2));
    String orderId = saveOrderWithEntry();
    node.getProcess().resume();

    List<Leaf> leaves = readLeavesAfterErasure(write, orderId);

    assertThat(leaves).isEmpty();
  }

  @Test
  void slowMatchThatFollowsItsOrderIsSavedDuringAnotherOrder() {
    SimulatedNode node = holders.get(1);
    saveOrderWithEntry();
    long arrivalNanos = node.getWorkers().getFirst().getLoop().getNanos();
    scheduler.runFor(Duration.ofSeconds(1));
    fixture.saveOrder("{\"qzfield\":\"other\"}");

    assertThat(isSaved(fixture.createGuard(node), CREATE.withArrivalNanos(arrivalNanos))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchIsRefusedAfterItsNoticeWasEvicted(boolean hasEntry) {
    SimulatedNode node = holders.get(1);
    WorkerParts parts = node.getWorkers().getFirst().getParts();
    long arrivalNanos = parts.loop().getNanos();
    fixture.waitUntilErased(hasEntry ? saveOrderWithEntry() : saveOrderWithoutEntry());
    OrderNotices.Notice largeNotice =
        new OrderNotices.Notice(new OrderNotices.OrderKind("other", true), new byte[4 << 20], true);
    scheduler.await(
        node.call(
            () ->
                parts.call(
                    node.id, OrderNotices.METHOD, largeNotice, Duration.ofSeconds(1).toNanos())));

    assertThat(isSaved(fixture.createGuard(node), CREATE.withArrivalNanos(arrivalNanos))).isFalse();
    assertThat(isSaved(fixture.createGuard(node), CREATE)).isTrue();
  }

  @Test
  void orderWithoutAnEntryDoesNotPurgeAnAcknowledgedRepeat() {
    Edit unrelated = fixture.createExternalEdit("unrelated", createContent("{}"));
    assertThat(isSaved(fixture.createGuard(holders.get(1)), unrelated)).isTrue();
    Edit edit = storeMatchOnLastHolderOnly();
    String orderId = saveOrderWithoutEntry();
    replicateMatchWithoutScan();
    fixture.getErasures(holders.get(1));
    SuppressionGuard guard = fixture.createGuard(holders.get(1));

    assertThat(isSaved(guard, unrelated)).isTrue();
    assertThat(isSaved(guard, edit)).isFalse();

    cluster.network.setFilter((_, _, _) -> true);
    fixture.waitUntilErased(orderId);
    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
    assertThat(isSaved(guard, unrelated)).isTrue();
  }

  @Test
  void orderDoesNotPurgeAnAcknowledgedRepeatWhoseLeafArrivedAfterItsCheck() {
    Edit edit = storeMatchOnLastHolderOnly();
    String orderId = saveOrderWithEntry();
    CompletableFuture<?> repeat = sendHeldEdit(edit);
    replicateMatchWithoutScan();

    boolean isLost = isAcknowledgedAndPurged(repeat, orderId);

    assertThat(isLost).isFalse();
  }

  @Test
  void orderRetainsARepeatThatWasSavedBetweenItsSearchAndItsPurge() {
    Edit edit = storeMatchOnLastHolderOnly();
    String orderId = saveOrderWithEntry();
    Set<Long> searchCallIds = new HashSet<>();
    // The match leaves the last holder only in the response to the search, which is held.
    cluster.network.setFilter(
        (sourceId, _, message) -> {
          if (Scenario.getMethodId(message) == LateLeafScan.METHOD.method().id()) {
            searchCallIds.add(getCallId(message));
          }
          return !carriesUnsavedMatch(sourceId, message)
              || searchCallIds.contains(getCallId(message));
        });
    cluster.network.holdMessagesUnless(
        (sourceId, _, message) ->
            !carriesUnsavedMatch(sourceId, message) || !searchCallIds.contains(getCallId(message)));
    holders.getLast().start();
    scheduler.runUntil(cluster.network::hasHeldMessages);

    assertThat(isSaved(fixture.createGuard(holders.get(1)), edit)).isTrue();
    cluster.network.setFilter((_, _, _) -> true);
    cluster.network.releaseHeldMessages();
    fixture.waitUntilErased(orderId);

    assertThat(readUncheckedLeaves()).hasSize(1);
  }

  /** Bypasses the fixture's check that erased content does not return. */
  private List<Leaf> readUncheckedLeaves() {
    SimulatedNode node = holders.getFirst();
    return scheduler
        .await(
            node.call(
                () -> node.getDocuments().read(cluster.getDatabase(), ID.getBytes(UTF_8), true)))
        .leaves();
  }

  @Test
  void searchOfARemountedDirectoryRetainsEveryMatchFromAfterTheOrder() {
    storeMatchOnLastHolderOnly();
    SimulatedNode node = holders.getLast();
    node.unmountDirectory();
    node.start();
    fixture.waitUntilErased(saveOrderWithEntry());
    Content matching = createContent("{\"qzfield\":\"qzvalue\"}");
    Revision laterRoot = fixture.pushRevision(ID, matching);
    fixture.pushRevision("later", matching);
    node.remountDirectory();
    node.start();
    scheduler.runFor(Duration.ofSeconds(10));

    List<Leaf> leavesBeforeSearch = readUncheckedLeaves();
    KnownBugs.expectFailure("K7", () -> assertThat(leavesBeforeSearch).hasSize(1));

    // The copy has recovered, and the first search runs after another restart.
    node.crashProcess();
    node.start();
    scheduler.runUntil(() -> node.getQueries() != null);
    fixture.getErasures(node);
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(fixture.readDocument(ID).leaves()).map(Leaf::revision).containsExactly(laterRoot);
    assertThat(fixture.readDocument("later").leaves()).hasSize(1);
    assertThat(UnsearchedChanges.readAttribute(Scenario.getCopy(node).store())).isNull();
  }

  private boolean carriesUnsavedMatch(int sourceNodeId, byte[] message) {
    return sourceNodeId == holders.getLast().id && new String(message, UTF_8).contains(BODY);
  }

  private static long getCallId(byte[] message) {
    return ByteBuffer.wrap(message).getLong(1);
  }

  private static Edit createEdit(String id, String body) {
    return new Edit.Update(id.getBytes(UTF_8), null, createContent(body));
  }

  private boolean isSaved(DocumentService documents, Edit edit) {
    CompletableFuture<?> write =
        holders.get(1).call(() -> documents.edit(cluster.getDatabase(), edit));
    scheduler.runUntil(write::isDone);
    return !write.isCompletedExceptionally();
  }

  private String saveOrderWithEntry() {
    return fixture.saveOrder("{\"qzfield\":\"qzvalue\"}");
  }

  private String saveOrderWithoutEntry() {
    return fixture.saveOrder("{\"qzfield\":{\"$gt\":\"qzbound\"}}", true);
  }

  /** Returns once {@code edit} has passed its coordinator's check and its message is held. */
  private CompletableFuture<?> sendHeldEdit(Edit edit) {
    SimulatedNode node = holders.get(1);
    SuppressionGuard guard = fixture.createGuard(node);
    cluster.network.holdMessagesUnless(
        (_, _, message) ->
            Scenario.getMethodId(message) != EditProtocol.EDIT.id()
                || !new String(message, UTF_8).contains(BODY));
    CompletableFuture<?> response = node.call(() -> guard.edit(cluster.getDatabase(), edit));
    scheduler.runUntil(cluster.network::hasHeldMessages);
    return response;
  }

  /** Returns a replicated edit that only the last holder stored. That node is then down. */
  private Edit storeMatchOnLastHolderOnly() {
    Edit edit = fixture.createExternalEdit(ID, createContent(BODY));
    SimulatedNode proposer = holders.getFirst();
    cluster.network.isolate(holders.get(1).id);
    cluster.network.blockOneWay(holders.getLast().id, proposer.id);
    CompletableFuture<?> response =
        proposer.call(() -> proposer.getDocuments().edit(cluster.getDatabase(), edit));
    scheduler.runUntil(response::isDone);
    holders.getLast().crashProcess();
    scheduler.runFor(Duration.ofSeconds(1));
    cluster.network.heal();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(holders)
        .filteredOn(node -> node.disk.containsText(BODY))
        .containsExactly(holders.getLast());
    return edit;
  }

  /** Starts the last holder, and drops the order's scans while every copy receives the match. */
  private void replicateMatchWithoutScan() {
    cluster.network.setFilter(
        (_, _, message) -> Scenario.getMethodId(message) != LateLeafScan.METHOD.method().id());
    holders.getLast().start();
    scheduler.runUntil(() -> holders.stream().allMatch(node -> node.disk.containsText(BODY)));
  }

  private boolean isAcknowledgedAndPurged(CompletableFuture<?> heldWrite, String orderId) {
    return readLeavesAfterErasure(heldWrite, orderId).isEmpty()
        && !heldWrite.isCompletedExceptionally();
  }

  /** Lets {@code heldWrite} finish, and then the saved order. */
  private List<Leaf> readLeavesAfterErasure(CompletableFuture<?> heldWrite, String orderId) {
    assertThat(heldWrite).isNotDone();
    cluster.network.releaseHeldMessages();
    scheduler.runUntil(heldWrite::isDone);
    cluster.network.setFilter((_, _, _) -> true);
    fixture.waitUntilErased(orderId);
    return fixture.readDocument(ID).leaves();
  }
}
