package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.http.auth.AccessLeases;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Caches that are older or newer than the voters' logs. The voters are the nodes 0 to 2. */
final class StaleCacheTest {
  private static final String REVOKED = "{}";

  private final SimulatedMetadataGroup group = startGroup(6);

  @Test
  void rolledBackVotersWaitForTheNewestCacheAndReuseNoVersion() {
    DatabaseInfo second = rollBackVotersWhileOnlyNode5HasSecondDatabase();

    assertUnavailable(() -> group.createDatabase(0, "third"));
    group.startNode(5);
    assertUnavailable(() -> group.createDatabase(0, "third"));
    assertThat(group.acceptLoss(0)).isTrue();
    ClusterMetadata state = group.createDatabase(0, "third");

    assertThat(state.databases().get("second")).usingRecursiveComparison().isEqualTo(second);
    assertThat(state.databases().get("third").id()).isGreaterThan(second.id());
    assertThat(group.services[5].getCurrent()).usingRecursiveComparison().isEqualTo(state);
  }

  @Test
  void rolledBackVotersContinueOnceTheMissingNodeIsDeclaredLost() {
    rollBackVotersWhileOnlyNode5HasSecondDatabase();

    for (int voterId = 0; voterId < 3; voterId++) {
      assertThat(group.scheduler.await(group.services[voterId].declareLost(5))).isTrue();
    }
    assertUnavailable(() -> group.createDatabase(0, "refused"));
    assertThat(group.scheduler.await(group.services[0].acceptLoss(null, false))).isTrue();

    assertThat(group.createDatabase(0, "third").databases()).containsOnlyKeys("first", "third");
  }

  @Test
  void oneRebootedVoterDoesNotWaitForANonVoter() {
    group.createDatabase(0, "first");
    group.killNode(5);
    group.losePower(0);

    group.startNode(0);
    group.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(group.services[0].getVoterState()).isEqualTo(MetadataService.VoterState.VOTING);
  }

  @Test
  void nodeWithoutVotersLearnsFromAnyOtherNode() {
    group.createDatabase(0, "first");
    IntStream.range(0, 4).forEach(nodeId -> group.network.block(5, nodeId));
    group.network.block(5, 4);
    group.createDatabase(0, "second");
    group.scheduler.runFor(Duration.ofSeconds(10));
    IntStream.range(0, 4).forEach(group::killNode);

    group.network.heal();
    group.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(group.services[5].getCurrent().databases()).containsKey("second");
  }

  @Test
  void leaseOfAnIsolatedNodeExpiresBeforeARevocationIsAcknowledged() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    AccessLeases leases = new AccessLeases(group.services[5], group.scheduler::getNanos);
    group.scheduler.await(leases.awaitLease(database));
    group.network.isolate(5);

    group.submit(0, createRevocation(database));

    assertUnavailable(() -> group.scheduler.await(leases.awaitLease(database)));
  }

  /** A route that answers from the cached metadata exchanges no message. */
  @Test
  void expectedFailureLeaseExpiresDuringAPauseThatTheClockOmits() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    AccessLeases leases = revokeDuringHiddenPause(database);

    KnownBugs.expectFailure(
        "J18", () -> assertUnavailable(() -> group.scheduler.await(leases.awaitLease(database))));
  }

  @Test
  void firstResponseOfAPeerVoidsALeaseThatOutlastedAPauseWhichTheClockOmits() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    AccessLeases leases = revokeDuringHiddenPause(database);

    callPeerWithoutMetadata(5, 4);

    assertThat(getSecurity(5)).isNull();
    assertUnavailable(() -> group.scheduler.await(leases.awaitLease(database)));
  }

  /** Returns the leases of node 5, whose clock omits the pause. */
  private AccessLeases revokeDuringHiddenPause(DatabaseInfo database) {
    AtomicLong pauseNanos = new AtomicLong();
    AccessLeases leases =
        new AccessLeases(group.services[5], () -> group.scheduler.getNanos() - pauseNanos.get());
    group.scheduler.await(leases.awaitLease(database));
    long pauseStartNanos = group.scheduler.getNanos();
    group.network.isolate(5);
    group.processes[5].pause();

    group.submit(0, createRevocation(database));
    pauseNanos.set(group.scheduler.getNanos() - pauseStartNanos);
    group.processes[5].resume();

    assertThat(getSecurity(0)).isEqualTo(REVOKED);
    assertThat(getSecurity(5)).isNull();
    return leases;
  }

  @Test
  void restartedHolderStillVoidsTheLeaseOfANodeThatMissedARevocation() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    AccessLeases leases = new AccessLeases(group.services[5], () -> 0);
    group.scheduler.await(leases.awaitLease(database));
    group.network.isolate(5);
    group.submit(0, createRevocation(database));
    IntStream.range(0, 5).forEach(group::killNode);
    group.startNode(4);

    callPeerWithoutMetadata(5, 4);

    assertUnavailable(() -> group.scheduler.await(leases.awaitLease(database)));
  }

  @Test
  void revocationThatAllNodesConfirmRaisesNoFence() {
    group.submit(0, createRevocation(createDatabaseOnTheNonVoters()));

    assertThat(group.services).allMatch(service -> service.getLeaseFence().getVersion() == 0);
  }

  /** Delivers one call, as a quorum read does, and no message of the metadata service. */
  private void callPeerWithoutMetadata(int nodeId, int peerId) {
    Method<Long, Long> method = new Method<>(MethodId.FORWARD_READ, Codec.LONG, Codec.LONG);
    getRpc(peerId).register(method, CompletableFuture::completedFuture);
    long marker = 0x1234_5678_9ABC_DEF0L;
    group.network.setFilter(
        (_, _, message) ->
            message.length > 2 * Long.BYTES
                && ByteBuffer.wrap(message).getLong(message.length - Long.BYTES) == marker);
    group.network.heal();
    group.scheduler.await(getRpc(nodeId).call(peerId, method, marker, 1_000_000_000));
  }

  private Rpc getRpc(int nodeId) {
    return ((RaftMetadataService) group.services[nodeId]).getRpc();
  }

  @Test
  void leaseWaitsForTheOtherConnectionsOnceOneHasReturned() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    group.network.isolate(5);
    // A transport without a connection fails its calls at once.
    group
        .scheduler
        .createLoop()
        .scheduleRepeatedly(
            Duration.ofMillis(10).toNanos(),
            () ->
                IntStream.range(0, 5)
                    .filter(id -> group.network.isBlocked(5, id))
                    .forEach(id -> group.network.disconnect(5, id)));
    group.scheduler.runFor(Duration.ofSeconds(5));
    group.network.heal();
    IntStream.range(1, 5).forEach(id -> group.network.block(5, id));
    group.killNode(1);
    group.killNode(2);
    group.scheduler.runFor(Duration.ofMillis(100));

    CompletableFuture<?> read = group.services[5].readFromQuorum(database);
    group.scheduler.runFor(Duration.ofMillis(1300));
    group.network.heal();

    assertThat(group.scheduler.await(read)).isNotNull();
  }

  @Test
  void leaseNeedsNoVoterAndAppliesTheRevocationOfAQuorumPeer() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    AccessLeases leases = new AccessLeases(group.services[5], group.scheduler::getNanos);
    group.network.isolate(5);
    group.submit(0, createRevocation(database));
    IntStream.range(0, 4).forEach(group::killNode);
    assertThat(getSecurity(5)).isNull();

    group.network.heal();
    group.scheduler.await(leases.awaitLease(database));

    assertThat(getSecurity(5)).isEqualTo(REVOKED);
  }

  @Test
  void leaseNeedsNeitherAVoterMajorityNorAQuorumOfEveryShard() {
    DatabaseInfo database =
        group.submit(0, new MetadataCommand.CreateDatabase("second", 32)).databases().get("second");
    assertThat(database.placement()).anyMatch(nodeIds -> nodeIds.containsAll(List.of(0, 1)));
    AccessLeases leases = new AccessLeases(group.services[5], group.scheduler::getNanos);
    group.network.isolate(5);
    group.submit(0, createRevocation(database));
    IntStream.of(0, 1).forEach(group::killNode);

    group.network.heal();
    group.scheduler.await(leases.awaitLease(database));

    assertThat(getSecurity(5)).isEqualTo(REVOKED);
  }

  @Test
  void revocationAndDeletionAreNotAcknowledgedWhileAStaleQuorumExists() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    IntStream.range(0, 4)
        .forEach(id -> IntStream.of(4, 5).forEach(cut -> group.network.block(id, cut)));

    assertUnavailable(() -> group.submit(0, createRevocation(database)));
    assertThat(getSecurity(3)).isEqualTo(REVOKED);
    assertUnavailable(() -> group.submit(0, new DeleteDatabase(database.name())));
    assertThat(group.submit(0, new DeleteDatabase("first")).databases()).isEmpty();
  }

  @Test
  void holderOnItsFormerMachineSupportsNoLeaseAlthoughItsMarkerMatches() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    group.killNode(4);
    SimulatedFileSystem formerMachine = group.disks[4];
    group.replaceDisk(4);
    group.disks[4].restore(formerMachine.createSnapshot());
    group.startNode(4);
    group.readLatest(4);
    group.network.isolate(5);
    group.submit(0, createRevocation(database));
    IntStream.range(0, 5).forEach(group::killNode);

    group.disks[4] = formerMachine;
    group.startNode(4);
    group.network.heal();
    group.scheduler.runFor(Duration.ofSeconds(5));

    IntStream.of(4, 5).forEach(id -> assertUnavailable(() -> readFromQuorum(id, database)));
    group.startNode(3);
    group.scheduler.runFor(Duration.ofSeconds(5));
    readFromQuorum(5, database);
    assertThat(getSecurity(5)).isEqualTo(REVOKED);
  }

  @Test
  void restartedHoldersSupportALeaseWithoutAVoterIfAllOfThemAnswer() {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    IntStream.range(0, 6).forEach(group::killNode);
    IntStream.of(3, 4, 5).forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(5));

    readFromQuorum(5, database);

    IntStream.of(3, 4).forEach(group::losePower);
    IntStream.of(3, 4).forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(5));
    assertUnavailable(() -> readFromQuorum(5, database));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void holdersThatWereRemovedAsLostGetNoLeaseOnceTheyReachAVoterOrHolder(int reachableId) {
    DatabaseInfo database = createDatabaseOnTheNonVoters();
    // Only pings and their responses, the message types from 4, cross the partition.
    group.network.setFilter(
        (sourceId, targetId, message) ->
            (sourceId < 4) == (targetId < 4)
                || (Math.min(sourceId, targetId) == reachableId && (message[0] & 0xF) >= 4));
    group.submit(0, new MetadataCommand.ChangeNodes(List.of(), List.of(4, 5), true));
    group.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(group.services[5].listFencedNodeIds()).isEmpty();

    group.network.setFilter(
        (sourceId, targetId, _) ->
            IntStream.of(sourceId, targetId).allMatch(id -> id >= 4 || id == reachableId));

    assertUnavailable(() -> readFromQuorum(5, database));
  }

  private void readFromQuorum(int nodeId, DatabaseInfo database) {
    group.scheduler.await(group.services[nodeId].readFromQuorum(database));
  }

  private DatabaseInfo rollBackVotersWhileOnlyNode5HasSecondDatabase() {
    group.createDatabase(0, "first");
    group.scheduler.runFor(Duration.ofSeconds(5));
    List<SimulatedFileSystem.Snapshot> oldDisks =
        IntStream.range(0, 3).mapToObj(id -> group.disks[id].createSnapshot()).toList();
    IntStream.of(3, 4).forEach(group::killNode);
    DatabaseInfo second = group.createDatabase(0, "second").databases().get("second");
    IntStream.of(0, 1, 2, 5).forEach(group::killNode);
    IntStream.range(0, 3).forEach(id -> group.disks[id].restore(oldDisks.get(id)));
    IntStream.range(0, 5).forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(5));
    return second;
  }

  private DatabaseInfo createDatabaseOnTheNonVoters() {
    group.submit(0, new MetadataCommand.CreateDatabase("first", 1));
    DatabaseInfo database =
        group.submit(0, new MetadataCommand.CreateDatabase("second", 1)).databases().get("second");
    assertThat(database.placement().getFirst()).containsExactlyInAnyOrder(3, 4, 5);
    // A cache is proven by the first linearizable read of its node.
    IntStream.of(3, 4, 5).forEach(group::readLatest);
    return database;
  }

  private static MetadataCommand createRevocation(DatabaseInfo database) {
    return new SetDatabaseProperty(database.id(), DatabaseInfo.SECURITY_PROPERTY, REVOKED);
  }

  private String getSecurity(int nodeId) {
    DatabaseInfo database = group.services[nodeId].getCurrent().databases().get("second");
    return database.properties().get(DatabaseInfo.SECURITY_PROPERTY);
  }
}
