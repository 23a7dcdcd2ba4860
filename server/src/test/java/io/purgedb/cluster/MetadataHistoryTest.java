package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Former, copied and unmounted data directories, and outdated member lists. */
final class MetadataHistoryTest {
  private SimulatedMetadataGroup group = startGroup(3);

  @Test
  void voterThatReturnsToItsFormerMachineRecoversAlthoughItsMarkerMatches() {
    group.createDatabase(0, "initial");
    group.killNode(1);
    SimulatedFileSystem formerMachine = group.disks[1];
    group.replaceDisk(1);
    group.disks[1].restore(formerMachine.createSnapshot());
    startNodes(1);
    group.killNode(0);
    group.createDatabase(2, "first");
    IntStream.of(1, 2).forEach(group::killNode);
    group.disks[1] = formerMachine;
    startNodes(0, 1);

    assertUnavailable(() -> group.createDatabase(0, "refused"));
    assertThat(group.services[1].getVoterState()).isEqualTo(MetadataService.VoterState.RECOVERING);

    startNodes(2);
    group.killNode(2);
    assertThat(group.createDatabase(0, "second").databases())
        .containsOnlyKeys("initial", "first", "second");
  }

  @Test
  void groupWaitsForUnmountedDisksThatHoldTheLatestChange() {
    List<SimulatedFileSystem.Snapshot> unmounted = unmountDisksThatHoldSecondDatabase(false);
    assertUnavailable(() -> group.createDatabase(2, "refused"));
    assertThat(group.services[0].findLossReason().orElseThrow()).contains("accept-loss");

    restartOnDisks(unmounted);

    assertThat(group.createDatabase(2, "third").databases())
        .containsOnlyKeys("first", "second", "third");
    assertThat(group.services[0].findLossReason()).isEmpty();
  }

  @Test
  void acceptedLossReusesNoIdAndOutlastsTheReturnOfTheDisks() {
    assertAcceptedLossIsFinal(unmountDisksThatHoldSecondDatabase(false));
  }

  private void assertAcceptedLossIsFinal(List<SimulatedFileSystem.Snapshot> unmounted) {
    long lostId = group.services[2].getCurrent().version() + 1;

    assertThat(group.acceptLoss(2)).isTrue();
    assertThat(group.createDatabase(2, "third").databases().get("third").id())
        .isGreaterThan(lostId);
    restartOnDisks(unmounted);

    assertThat(group.createDatabase(0, "fourth").databases())
        .containsOnlyKeys("first", "third", "fourth");
    assertThat(group.acceptLoss(2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void groupWaitsForUnmountedDisksAfterAReboot(int remountCount) {
    List<SimulatedFileSystem.Snapshot> unmounted = unmountDisksThatHoldSecondDatabase(true);
    assertUnavailable(() -> group.createDatabase(2, "refused"));
    assertThat(group.services[0].findLossReason().orElseThrow()).contains("accept-loss");

    restartOnDisks(unmounted.subList(0, remountCount));

    assertThat(group.createDatabase(2, "third").databases())
        .containsOnlyKeys("first", "second", "third");
    assertThat(group.services).allMatch(service -> service.findLossReason().isEmpty());
  }

  @Test
  void lossAcceptedAfterARebootReusesNoIdAndOutlastsTheReturnOfTheDisks() {
    assertAcceptedLossIsFinal(unmountDisksThatHoldSecondDatabase(true));
  }

  @Test
  void oneAcceptanceReleasesAllEmptyVoters() {
    group = startGroup(9);
    group.createDatabase(0, "first");
    group.scheduler.runFor(Duration.ofSeconds(5));
    IntStream.range(0, 4).forEach(group::killNode);
    IntStream.range(0, 4).forEach(group::replaceDisk);
    startNodes(0, 1, 2, 3);

    assertThat(group.acceptLoss(3)).isTrue();

    assertThat(group.createDatabase(2, "second").databases()).containsOnlyKeys("first", "second");
  }

  @Test
  void votersThatWereDeclaredLostRejoinOnEmptyDirectoriesOnceTheLossIsAccepted() {
    group.createDatabase(0, "first");
    IntStream.of(0, 1).forEach(group::killNode);
    IntStream.of(0, 1).forEach(id -> group.scheduler.await(group.services[2].declareLost(id)));
    IntStream.of(0, 1).forEach(group::replaceDisk);
    startNodes(0, 1);
    assertUnavailable(() -> group.readLatest(2));

    assertThat(group.acceptLoss(2)).isTrue();

    assertThat(group.createDatabase(2, "second").databases()).containsOnlyKeys("first", "second");
  }

  @Test
  void databaseSurvivesFailedMountsOfAllVotersWithAStaleNonVoter() {
    group = startGroup(4);
    group.createDatabase(3, "first");
    group.killNode(3);
    group.createDatabase(0, "second");
    IntStream.range(0, 3).forEach(group::losePower);
    List<SimulatedFileSystem.Snapshot> unmounted =
        IntStream.range(0, 3).mapToObj(id -> group.disks[id].createSnapshot()).toList();
    restartOnDisks(List.of(createEmptyDisk(), createEmptyDisk(), createEmptyDisk()));
    startNodes(3);
    assertUnavailable(() -> group.createDatabase(3, "third"));

    restartOnDisks(unmounted);

    assertThat(group.readLatest(3).databases()).containsOnlyKeys("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupWaitsWithOneEmptyVoterAndOneThatIsDeclaredLost(boolean isLossAccepted) {
    group.createDatabase(0, "first");
    group.killNode(2);
    group.createDatabase(0, "second");
    IntStream.of(0, 1).forEach(group::losePower);
    SimulatedFileSystem.Snapshot unmounted = group.disks[0].createSnapshot();
    restartOnDisks(List.of(createEmptyDisk()));
    startNodes(2);
    IntStream.of(0, 2).forEach(id -> group.scheduler.await(group.services[id].declareLost(1)));

    assertUnavailable(() -> group.createDatabase(2, "refused"));
    assertThat(group.services[0].findLossReason().orElseThrow()).contains("voters [0, 1]");

    if (isLossAccepted) {
      assertThat(group.acceptLoss(2)).isTrue();
    } else {
      restartOnDisks(List.of(unmounted));
      group.scheduler.await(group.services[0].declareLost(1));
    }
    assertThat(group.createDatabase(2, "third").databases())
        .containsOnlyKeys(
            isLossAccepted ? List.of("first", "third") : List.of("first", "second", "third"));
  }

  @Test
  void emptyDirectoriesOnAllNodesStartANewClusterOnlyOnceTheLossIsAccepted() {
    group.createDatabase(0, "first");
    restartOnDisks(List.of(createEmptyDisk(), createEmptyDisk(), createEmptyDisk()));
    assertUnavailable(() -> group.readLatest(0));

    assertThat(group.acceptLoss(1)).isTrue();

    assertThat(group.createDatabase(2, "second").databases()).containsOnlyKeys("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeRejoinsAlthoughAllMembersThatItKnowsWereReplaced(boolean isDiskEmpty) {
    group = new SimulatedMetadataGroup(1, 5);
    List<NodeInfo> allNodes = group.members;
    group.members = allNodes.subList(0, 3);
    startNodes(0, 1, 2);
    SimulatedFileSystem.Snapshot oldDisk = group.disks[0].createSnapshot();
    group.members = allNodes;
    startNodes(3, 4);
    group.submit(0, new ChangeNodes(allNodes.subList(3, 5), List.of(1, 2), true));
    group.scheduler.runFor(Duration.ofSeconds(15));
    IntStream.of(1, 2).forEach(group::killNode);

    group.members = allNodes.subList(0, 3);
    restartOnDisks(List.of(isDiskEmpty ? createEmptyDisk() : oldDisk));

    assertThat(group.services[0].getCurrent().getVoterIds()).containsExactly(0, 3, 4);
    assertThat(group.services[0].getVoterState()).isEqualTo(MetadataService.VoterState.VOTING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatLostAConfirmedRevocationSupportsNoLease(boolean isRebooted) {
    DatabaseInfo database = group.createDatabase(0, "first").databases().get("first");
    SimulatedFileSystem.Snapshot oldDisk = group.disks[0].createSnapshot();
    group.killNode(1);
    group.submit(2, new SetDatabaseProperty(database.id(), DatabaseInfo.SECURITY_PROPERTY, "{}"));
    group.killNode(2);
    if (isRebooted) {
      group.losePower(0);
    }
    restartOnDisks(List.of(oldDisk));
    startNodes(1);

    assertUnavailable(() -> group.scheduler.await(group.services[0].readFromQuorum(database)));
    assertUnavailable(() -> group.scheduler.await(group.services[1].readFromQuorum(database)));

    startNodes(2);
    ClusterMetadata state = group.scheduler.await(group.services[1].readFromQuorum(database));
    assertThat(state.getCurrentState(database).properties())
        .containsEntry(DatabaseInfo.SECURITY_PROPERTY, "{}");
  }

  private List<SimulatedFileSystem.Snapshot> unmountDisksThatHoldSecondDatabase(
      boolean isRebooted) {
    group.createDatabase(0, "first");
    group.killNode(2);
    group.createDatabase(0, "second");
    List<SimulatedFileSystem.Snapshot> disks =
        List.of(group.disks[0].createSnapshot(), group.disks[1].createSnapshot());
    if (isRebooted) {
      IntStream.of(0, 1).forEach(group::losePower);
    }
    restartOnDisks(List.of(createEmptyDisk(), createEmptyDisk()));
    startNodes(2);
    return disks;
  }

  /** Restarts the nodes from 0 on {@code disks}, and keeps their markers. */
  private void restartOnDisks(List<SimulatedFileSystem.Snapshot> disks) {
    for (int nodeId = 0; nodeId < disks.size(); nodeId++) {
      group.killNode(nodeId);
      group.disks[nodeId].restore(disks.get(nodeId));
    }
    startNodes(IntStream.range(0, disks.size()).toArray());
  }

  private SimulatedFileSystem.Snapshot createEmptyDisk() {
    return new SimulatedFileSystem(group.scheduler.createRandom()).createSnapshot();
  }

  private void startNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(15));
  }
}
