package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.ConfirmationProtocol;
import io.purgedb.replication.sync.NoticeSource;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.PurgeCheckpoint;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Queries of the first copy without anti-entropy rounds, so only notices can pass a barrier. */
class CommitNoticeTest {
  private static final int CONFIRM_ID = ConfirmationProtocol.CONFIRM.id();

  private final Set<Integer> droppedMethodIds = new HashSet<>(Set.of(SyncProtocol.PULL.id()));
  private Scenario scenario;
  private SimulatedNode first;
  private SimulatedNode second;
  private SimulatedNode third;

  @SeededTest
  void searchAfterASavedWriteTakesOneRoundTrip(long seed) {
    startCluster(seed);
    scenario.saveUpdate(first, null);
    runForMillis(100);
    scenario.network.setLatency(Duration.ofMillis(100));

    CompletableFuture<Boolean> search = scenario.client.searchAll(first);
    runForMillis(299);

    assertThat(search).isCompletedWithValue(true);
  }

  @SeededTest
  void searchReflectsAWriteThatThePolledPeerLacks(long seed) {
    startCluster(seed);
    scenario.network.isolate(second.id);
    scenario.saveUpdate(first, null);
    connectOnlySecond();

    assertThat(scenario.scheduler.await(scenario.client.searchAll(first))).isTrue();
  }

  @SeededTest
  void barrierFetchesAMissedUpdateBeforeItPasses(long seed) {
    startCluster(seed);
    saveUpdateWithoutFirst(saveOnAllCopies());

    CompletableFuture<Boolean> hasUpdate =
        startBarrier().thenApply(shards -> !shards.isEmpty() && hasStateOfSecond());

    assertThat(scenario.scheduler.await(hasUpdate)).isTrue();
  }

  @SeededTest
  void pollThatPrecedesABarrierDoesNotPassIt(long seed) {
    startCluster(seed);
    KnownRevision parent = saveOnAllCopies();
    CompletableFuture<List<ShardId>> earlier = startBarrierWithHeldNotices();
    saveUpdateWithoutFirst(parent);
    droppedMethodIds.add(NoticeSource.POLL_METHOD_ID);

    CompletableFuture<List<ShardId>> later = startBarrier();
    runForMillis(10);
    scenario.network.releaseHeldMessages();

    assertThat(scenario.scheduler.await(earlier)).isNotEmpty();
    assertThat(scenario.scheduler.await(later)).isEmpty();
  }

  @SeededTest
  void noticeOfAFormerIncarnationPassesNoBarrier(long seed) {
    startCluster(seed);
    scenario.network.block(first.id, third.id);
    CompletableFuture<List<ShardId>> barrier = startBarrierWithHeldNotices();
    // The first node does not notice the restart, so its call stays open.
    scenario.network.isolate(first.id);
    second.eraseDisk();
    scenario.startNode(second);
    scenario.network.heal();
    scenario.network.block(first.id, third.id);
    scenario.network.setFilter(
        (sourceId, _, message) -> sourceId != first.id || !Scenario.isRequest(message));
    scenario.scheduler.runUntil(second::hasRecovered);

    scenario.network.releaseHeldMessages();

    assertThat(scenario.scheduler.await(barrier)).isEmpty();
  }

  @SeededTest
  void peerThatExpiredTheCopySendsNoNotice(long seed) {
    startCluster(seed);
    scenario.expireCheckpoint(second, PurgeCheckpoint.PEER_PREFIX + 0);
    connectOnlySecond();

    assertThat(scenario.scheduler.await(startBarrier())).isEmpty();
  }

  @SeededTest
  void confirmationWaitsForTheLocalSync(long seed) {
    startCluster(seed);
    stallDisk(first);
    scenario.saveUpdate(second, null);
    scenario.scheduler.runUntil(this::hasStateOfSecond);
    CompletableFuture<Boolean> search = scenario.client.searchAll(first);

    assertUnconfirmed();
    assertThat(search).isNotDone();
  }

  @SeededTest
  void peerConfirmsNoChangeBeforeItsSync(long seed) {
    startCluster(seed);
    stallDisk(second);
    connectOnlySecond();
    scenario.client.sendEdit(first, scenario.createUpdate(ID, null));
    scenario.scheduler.runUntil(
        () ->
            getCopy(first)
                .getDigests()
                .containsKey(scenario.simulation.history.getDocument(ID).key));
    assertThat(scenario.scheduler.await(startBarrier())).isNotEmpty();

    assertUnconfirmed();
  }

  @SeededTest
  void laterPageConfirmsNothingBeforeTheEarlierOne(long seed) {
    startCluster(seed);
    saveOnAllCopies();
    droppedMethodIds.add(CONFIRM_ID);
    assertUnconfirmed();
    droppedMethodIds.remove(CONFIRM_ID);

    scenario.saveEdit(first, scenario.createUpdate("otherzq", null));

    assertUnconfirmed();
  }

  @SeededTest
  void peerThatKeepsAnotherBodyConfirmsNoChange(long seed) {
    startCluster(seed);
    storeBodyOnOnePeer("{\"attempt\":1}", first, second);
    first.crashProcess();
    storeBodyOnOnePeer("{\"attempt\":2}", second, first);
    droppedMethodIds.add(SyncProtocol.PULL.id());
    scenario.startNode(first);
    connectOnlySecond();

    assertThat(scenario.scheduler.await(startConfirmation())).isFalse();
  }

  /** Sends a replicated write of one fixed revision through the third copy. */
  private void storeBodyOnOnePeer(String body, SimulatedNode peer, SimulatedNode otherPeer) {
    Edit edit =
        new Edit.Replicate(
            ID.getBytes(UTF_8),
            List.of(new Revision(1, 7, 7)),
            new Content(false, body.getBytes(UTF_8), new byte[0]));
    scenario.network.heal();
    droppedMethodIds.clear();
    scenario.runForSeconds(7);
    scenario.network.isolate(otherPeer.id);
    scenario.network.blockOneWay(peer.id, third.id);
    CompletableFuture<?> write =
        third.call(
            () ->
                CopyRuleTestBase.createCoordinator(third)
                    .edit(scenario.simulation.cluster.getDatabase(), edit));
    // The proposer retries until its own timeout.
    scenario.runForSeconds(30);
    assertThat(write).isCompletedExceptionally();
    assertThat(getCopy(peer).getDigests()).isNotEqualTo(getCopy(third).getDigests());
  }

  private void startCluster(long seed) {
    scenario = new Scenario(seed);
    first = scenario.first;
    second = scenario.second;
    third = scenario.third;
    scenario.runForSeconds(2);
    dropMethods();
  }

  private void dropMethods() {
    scenario.network.setFilter(
        (_, _, message) -> !droppedMethodIds.contains(Scenario.getMethodId(message)));
  }

  private KnownRevision saveOnAllCopies() {
    KnownRevision revision = scenario.saveUpdate(first, null);
    runForMillis(100);
    return revision;
  }

  private void saveUpdateWithoutFirst(KnownRevision parent) {
    scenario.network.setFilter(
        (_, targetId, message) ->
            !droppedMethodIds.contains(Scenario.getMethodId(message))
                && (targetId != first.id || !Scenario.isRequest(message)));
    scenario.saveUpdate(second, parent);
    runForMillis(100);
    assertThat(hasStateOfSecond()).isFalse();
    dropMethods();
  }

  private void connectOnlySecond() {
    scenario.network.heal();
    scenario.network.isolate(third.id);
    scenario.runForSeconds(1);
  }

  private CompletableFuture<List<ShardId>> startBarrierWithHeldNotices() {
    scenario.network.holdMessagesUnless((_, targetId, _) -> targetId != first.id);
    CompletableFuture<List<ShardId>> barrier = startBarrier();
    runForMillis(30);
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    return barrier;
  }

  private CompletableFuture<List<ShardId>> startBarrier() {
    return callFirst((replication, shards) -> replication.getQueryBarrier().await(shards));
  }

  private CompletableFuture<Boolean> startConfirmation() {
    return callFirst(
        (replication, shards) -> replication.getChangeConfirmation().confirmChanges(shards));
  }

  private void assertUnconfirmed() {
    CompletableFuture<Boolean> confirmation = startConfirmation();
    scenario.runForSeconds(2);
    assertThat(confirmation).isNotDone();
  }

  private <T> CompletableFuture<T> callFirst(
      BiFunction<Replication, List<ShardId>, CompletableFuture<T>> request) {
    return first.call(
        () ->
            request.apply(
                getCopy(first).worker().getReplication(), List.of(getCopy(first).getShard())));
  }

  private boolean hasStateOfSecond() {
    return getCopy(first).getDigests().equals(getCopy(second).getDigests());
  }

  private void runForMillis(int millis) {
    scenario.scheduler.runFor(Duration.ofMillis(millis));
  }

  private static void stallDisk(SimulatedNode node) {
    node.disk.setCacheMissRate(0);
    node.getProcess().setMaxOffloadDelay(Duration.ofDays(1000));
  }
}
