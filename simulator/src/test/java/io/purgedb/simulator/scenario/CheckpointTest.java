package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getPurgeLog;
import static io.purgedb.simulator.scenario.Scenario.getState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.DatabaseException;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.CopyStatus.State;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.PurgeCheckpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Purge checkpoints, their expiry, and reseed. With a copy cut off, a purge logs both phases. */
class CheckpointTest {
  private static final String THIRD_CONSUMER = "peer/2";

  @SeededTest
  void liveCheckpointOfACutOffPeerPinsItsRecords(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.isolate(scenario.third.id);
    scenario.savePurges(scenario.first, 10);
    scenario.runForSeconds(10);
    assertThat(getPurgeLog(scenario.first).getRecordCount(0)).isEqualTo(2 * 10);
    scenario.assertConvergesTo();
    assertThat(getPurgeLog(scenario.first).getRecordCount(0)).isZero();
  }

  @SeededTest
  void isolatedCopyCannotForceTheMajorityOutOfService(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.network.isolate(scenario.third.id);
    scenario.expireCheckpoint(scenario.third, "peer/0");
    assertThatThrownBy(() -> scenario.expireCheckpoint(scenario.third, "peer/1"))
        .isInstanceOf(DatabaseException.class);
    scenario.network.heal();
    for (int count = 0; count < 100; count++) {
      assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
      scenario.scheduler.runFor(Duration.ofMillis(10));
    }
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void reseedSurvivesCrashesAndAnotherExpiry(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.third, null);
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.savePurges(scenario.first, 100);
    expireThird(scenario);
    scenario.scheduler.runUntil(() -> getPurgeLog(scenario.first).getRecordCount(0) == 0);
    scenario.network.heal();
    scenario.scheduler.runUntil(() -> getState(scenario.third) == State.RESEEDING);
    for (int count = 0; count < 5; count++) {
      scenario.scheduler.runFor(Duration.ofMillis(130));
      scenario.third.crashProcess();
      expireThird(scenario);
      scenario.startNode(scenario.third);
      assertThat(scenario.readLeaves(scenario.third)).isEmpty();
    }
    scenario.assertConvergesTo();
  }

  @SeededTest
  void copyThatBothPeersExpiredServesEverySavedChangeAfterARoundWithOne(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision purged = scenario.saveUpdate(scenario.third, null);
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.second, createPurge(purged));
    KnownRevision recreated = scenario.saveUpdate(scenario.second, null);
    reconnectExpiredThirdToFirst(scenario);

    scenario.scheduler.runUntil(() -> isAvailable(scenario.third));

    assertThat(Scenario.getCopy(scenario.third).getDigests())
        .isEqualTo(Scenario.getCopy(scenario.first).getDigests());
    assertThat(getPurgeLog(scenario.first).findCheckpoint(THIRD_CONSUMER).isExpired()).isFalse();
    assertThat(getPurgeLog(scenario.second).findCheckpoint(THIRD_CONSUMER).isExpired()).isTrue();
    assertThat(scenario.readLeaves(scenario.third)).containsExactly(recreated);
    scenario.assertConvergesTo(recreated);
  }

  @SeededTest
  void expiredCopyIsUnavailableAfterARoundWithARecoveringPeerAndARestart(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.isolate(scenario.third.id);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    expireThird(scenario);
    scenario.first.cutPower();
    scenario.startNode(scenario.first);
    scenario.network.heal();
    scenario.network.setFilter(
        (_, targetId, message) ->
            targetId != scenario.second.id
                || Scenario.getMethodId(message) != SyncProtocol.PULL.id());
    scenario.runForSeconds(20);
    assertThat(getPurgeLog(scenario.first).findCheckpoint(THIRD_CONSUMER).isExpired()).isFalse();
    scenario.third.crashProcess();
    scenario.startNode(scenario.third);
    scenario.runForSeconds(20);

    assertThat(getState(scenario.first)).isEqualTo(State.RECOVERING);
    assertThat(getState(scenario.third)).isEqualTo(State.RESEEDING);
    scenario.network.setFilter((_, _, _) -> true);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void copiesThatExpiredEachOtherServeWhileTheThirdIsDown(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.second.crashProcess();
    scenario.network.isolate(scenario.third.id);
    scenario.expireCheckpoint(scenario.first, THIRD_CONSUMER);
    scenario.expireCheckpoint(scenario.third, "peer/0");
    scenario.network.heal();

    scenario.runForSeconds(15);

    assertThat(List.of(scenario.first, scenario.third))
        .flatMap(node -> getPurgeLog(node).getCheckpoints())
        .noneMatch(PurgeCheckpoint::isExpired);
    assertThat(scenario.readLeaves(scenario.third)).containsExactly(revision);
  }

  @SeededTest
  void copyToldOfOneExpiryIsUnavailableUntilItHasReseededFromThatPeer(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.isolate(scenario.third.id);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    reconnectExpiredThirdToFirst(scenario);
    scenario.network.setFilter(
        (_, _, message) -> Scenario.getMethodId(message) != SyncProtocol.FETCH.id());
    scenario.scheduler.runUntil(() -> getState(scenario.third) == State.RESEEDING);
    for (int seconds = 0; seconds < 15; seconds++) {
      scenario.runForSeconds(1);
      assertThat(getState(scenario.third)).isEqualTo(State.RESEEDING);
    }
    scenario.network.setFilter((_, _, _) -> true);
    scenario.scheduler.runUntil(() -> isAvailable(scenario.third));
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void copyToldOfOneExpiryServesBelowItsDiskReserveOnceItHasThePurges(long seed) {
    Scenario scenario = new Scenario(seed, CheckpointTest::createProductionConfig);
    SimulatedNode full = scenario.third;
    long reserveBytes = scenario.simulation.cluster.config.worker().store().minFreeBytes();
    full.disk.setCapacityBytes(reserveBytes);
    scenario.network.isolate(full.id);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    reconnectExpiredThirdToFirst(scenario);
    scenario.scheduler.runUntil(() -> getState(full) == State.RESEEDING);
    scenario.second.crashProcess();
    scenario.runForSeconds(15);
    assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
    scenario.saveEdit(scenario.first, Scenario.createPurge(revision));
  }

  @Test
  void silenceAccumulatesOverRestartsButNotOverDowntime() {
    Scenario scenario =
        new Scenario(
            1,
            random -> {
              Worker.Config worker = ClusterConfig.createSingleShard(random).worker();
              ReplicationConfig replication =
                  new ReplicationConfig(
                      Duration.ofSeconds(2),
                      Duration.ofMillis(200),
                      16,
                      100,
                      new ReplicationConfig.Expiry(
                          Duration.ofSeconds(1), Duration.ofSeconds(60), 1 << 30));
              return new ClusterConfig(
                  3,
                  1,
                  1,
                  4,
                  WriteRouting.LOCAL_COPY,
                  new Worker.Config(worker.store(), replication, worker.index()));
            });
    scenario.runForSeconds(100);
    scenario.third.crashProcess();
    scenario.savePurges(scenario.first, 1);
    for (int runCount = 0; runCount < 3; runCount++) {
      scenario.runForSeconds(28);
      assertThat(getPurgeLog(scenario.first).findCheckpoint(THIRD_CONSUMER).isExpired())
          .isEqualTo(runCount == 2);
      scenario.first.crashProcess();
      scenario.runForSeconds(100);
      scenario.startNode(scenario.first);
    }
  }

  @SeededTest
  void restartedExpiredCopyIsUnavailableUntilItHasReseeded(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    scenario.third.crashProcess();
    scenario.savePurges(scenario.first, 10);
    expireThird(scenario);
    scenario.startNode(scenario.third);
    scenario.scheduler.runUntil(() -> isAvailable(scenario.third));
    assertThat(List.of(scenario.first, scenario.second))
        .anyMatch(node -> !getPurgeLog(node).findCheckpoint(THIRD_CONSUMER).isExpired());
    assertThat(Scenario.getCopy(scenario.third).getDigests())
        .isEqualTo(Scenario.getCopy(scenario.first).getDigests());
    scenario.assertConvergesTo();
  }

  @SeededTest
  void expiredCopyKeepsTheLastInstanceOfASavedWrite(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.isolate(scenario.second.id);
    KnownRevision revision = scenario.saveUpdate(scenario.third, null);
    expireThird(scenario);
    scenario.first.eraseDisk();
    scenario.startNode(scenario.first);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void damagedCheckpointRecordDoesNotLeaveBothPeersExpired(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode first = scenario.first;
    KnownRevision revision = scenario.saveUpdate(first, null);
    scenario.expireCheckpoint(first, THIRD_CONSUMER);
    scenario.scheduler.runUntil(
        () -> !getPurgeLog(first).findCheckpoint(THIRD_CONSUMER).isExpired());
    scenario.network.isolate(first.id);
    scenario.expireCheckpoint(first, "peer/1");
    scenario.scheduler.await(first.call(Scenario.getCopy(first).store()::awaitSync));
    first.crashProcess();
    // Damages the record that ended the expiry of the third copy.
    Path segment =
        first.disk.findFilesContaining(THIRD_CONSUMER).stream()
            .filter(path -> path.toString().endsWith(".segment"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    first.disk.flipBit(segment, first.disk.readPlaintext(segment).lastIndexOf(THIRD_CONSUMER));
    scenario.startNode(first);

    assertThat(getPurgeLog(first).getCheckpoints())
        .filteredOn(checkpoint -> checkpoint.consumer().startsWith(PurgeCheckpoint.PEER_PREFIX))
        .hasSize(2)
        .anyMatch(checkpoint -> !checkpoint.isExpired());
    scenario.assertConvergesTo(revision);
  }

  /** Uses the replication periods and the expiry policy of production. */
  @Test
  void copyReseedsAfterAnEightHourSplit() {
    Scenario scenario = new Scenario(1, CheckpointTest::createProductionConfig);
    scenario.simulation.checkers.setSamplePeriod(Duration.ofSeconds(1));
    KnownRevision purged = scenario.saveUpdate(scenario.third, null);
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, createPurge(purged));
    KnownRevision recreated = scenario.saveUpdate(scenario.first, null);
    List<Long> retainedCounts = new ArrayList<>();
    for (int hour = 0; hour < 8; hour++) {
      for (int burst = 0; burst < 6; burst++) {
        scenario.savePurges(scenario.first, 20);
        recreated = scenario.saveUpdate(scenario.second, recreated);
        scenario.scheduler.runFor(Duration.ofMinutes(10));
      }
      retainedCounts.add(getPurgeLog(scenario.first).getRecordCount(0));
    }
    assertThat(retainedCounts.subList(0, 3)).containsExactly(2 * 121L, 2 * 241L, 2 * 361L);
    assertThat(retainedCounts.subList(4, 8)).containsOnly(0L);
    assertThat(getPurgeLog(scenario.second).findCheckpoint(THIRD_CONSUMER).isExpired()).isTrue();
    scenario.network.heal();
    scenario.scheduler.runUntil(() -> getState(scenario.third) == State.RESEEDING);
    assertThat(scenario.readLeaves(scenario.third)).containsExactly(recreated);
    scenario.assertConvergesTo(recreated);
    assertThat(getPurgeLog(scenario.second).getCheckpoints()).noneMatch(PurgeCheckpoint::isExpired);
  }

  private static ClusterConfig createProductionConfig(RandomGenerator random) {
    Worker.Config worker =
        new Worker.Config(
            ClusterConfig.createSingleShard(random).worker().store(),
            ReplicationConfig.DEFAULT,
            IndexConfig.DEFAULT.withErasureDeadlineNanos(ClusterConfig.ERASURE_DEADLINE.toNanos()));
    return new ClusterConfig(3, 1, 1, 1000, WriteRouting.LOCAL_COPY, worker);
  }

  /** Both peers expire the isolated third copy, which then reaches only the first. */
  private static void reconnectExpiredThirdToFirst(Scenario scenario) {
    scenario.network.isolate(scenario.third.id);
    scenario.savePurges(scenario.first, 10);
    expireThird(scenario);
    scenario.runForSeconds(10);
    scenario.network.heal();
    scenario.network.block(scenario.second.id, scenario.third.id);
  }

  /** Returns whether {@code /_up} would answer 200. */
  private static boolean isAvailable(SimulatedNode node) {
    return Scenario.getCopy(node).worker().findUnavailabilityReason().isEmpty();
  }

  private static void expireThird(Scenario scenario) {
    scenario.expireCheckpoint(scenario.first, THIRD_CONSUMER);
    scenario.expireCheckpoint(scenario.second, THIRD_CONSUMER);
  }
}
