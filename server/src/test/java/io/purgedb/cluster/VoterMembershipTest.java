package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.raft.MachineToken;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The committed metadata, and not a node's configured member list, decides which nodes vote. */
final class VoterMembershipTest {
  private static final List<NodeInfo> ZONED_NODES =
      IntStream.range(0, 4)
          .mapToObj(id -> new NodeInfo(id, "abac".substring(id, id + 1), "n" + id, 1, false))
          .toList();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void joiningNodesWithLowestIdsFormNoGroup(long seed) {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(seed, 6);
    List<NodeInfo> allNodes = group.members;
    group.members = allNodes.subList(3, 6);
    IntStream.range(3, 6).forEach(group::startNode);
    long expectedVersion = group.createDatabase(3, "first").version();

    group.members = allNodes;
    group.startAllNodes();
    group.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(group.services)
        .extracting(service -> service.getCurrent().version())
        .containsOnly(expectedVersion);
    group.submit(3, new ChangeNodes(allNodes.subList(0, 3), List.of(), false));
    group.createDatabase(0, "second");
    assertThat(group.services)
        .allSatisfy(service -> assertThat(service.getCurrent().databases()).hasSize(2));
  }

  @Test
  void joiningNodesThatReachNoMemberFormNoGroup() {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(1, 6);
    List<NodeInfo> allNodes = group.members;
    group.members = allNodes.subList(3, 6);
    IntStream.range(3, 6).forEach(group::startNode);
    group.createDatabase(3, "first");
    IntStream.range(3, 6).forEach(group::killNode);

    group.members = allNodes;
    IntStream.range(0, 3).forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(group.services[0].getCurrent().version()).isZero();
    group.startAllNodes();
    group.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(group.readLatest(0).databases()).containsOnlyKeys("first");
  }

  @Test
  void voterOnEmptyDiskVotesAlthoughItsMemberListSelectsOtherVoters() {
    SimulatedMetadataGroup group = startGroupAndAddZone();
    group.killNode(2);
    group.replaceDisk(2);
    group.startNode(2);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.killNode(1);

    assertThat(group.createDatabase(0, "second").databases()).hasSize(2);
  }

  @Test
  void joiningNonVoterKeepsNoLog() {
    SimulatedMetadataGroup group = startGroupAndAddZone();
    group.submit(0, new MetadataCommand.DeleteDatabase("patients"));
    group.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(group.disks[3].findFilesContaining("patients")).isEmpty();
    assertThat(group.disks[3].listAllFiles())
        .doesNotContain(SimulatedMetadataGroup.DIRECTORY.resolve("raft"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void voterChangeCompletesWithoutOneOfTheNewVoters(int failedId) {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(5);
    group.createDatabase(0, "first");
    group.scheduler.runFor(Duration.ofSeconds(5));
    group.killNode(failedId);
    group.services[0].submit(createVoterChange(group));
    group.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(group.createDatabase(0, "second").getVoterIds()).containsExactly(1, 3, 4);

    group.startNode(failedId);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.killNode(failedId == 3 ? 4 : 3);
    assertThat(group.createDatabase(0, "third").databases()).hasSize(3);
  }

  @Test
  void voterChangeCompletesWithOneFailedAndOneRestartedVoter() {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(5);
    group.createDatabase(0, "first");
    group.scheduler.runFor(Duration.ofSeconds(5));
    group.killNode(3);
    group.killNode(4);
    group.services[0].submit(createVoterChange(group));
    group.scheduler.runFor(Duration.ofSeconds(5));
    group.startNode(3);
    group.scheduler.runFor(Duration.ofSeconds(60));

    assertThat(group.createDatabase(0, "second").getVoterIds()).containsExactly(1, 3, 4);

    group.startNode(4);
    group.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(group.createDatabase(0, "third").getVoterIds()).containsExactly(1, 3, 4);
  }

  /** To the nodes 1 and 3, this looks like the test above, but a command was committed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedVoterThatJoinedFromAnotherDirectoryFormsNoMajority(boolean isSameMachine) {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(5);
    group.createDatabase(0, "first");
    group.scheduler.runFor(Duration.ofSeconds(5));
    group.killNode(3);
    SimulatedFileSystem formerMachine = group.disks[3];
    SimulatedFileSystem.Snapshot formerDirectory = formerMachine.createSnapshot();
    if (!isSameMachine) {
      group.replaceDisk(3);
    }
    group.startNode(3);
    group.network.isolate(1);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.services[0].submit(createVoterChange(group));
    group.scheduler.runFor(Duration.ofSeconds(20));
    group.network.isolate(0);
    group.network.isolate(2);
    group.createDatabase(4, "second");
    group.killNode(3);
    group.killNode(4);
    group.disks[3] = formerMachine;
    formerMachine.restore(formerDirectory);
    group.scheduler.runFor(Duration.ofSeconds(1));
    group.network.heal();
    group.startNode(3);
    group.scheduler.runFor(Duration.ofSeconds(30));

    SimulatedMetadataGroup.assertUnavailable(() -> group.readLatest(0));
    group.startNode(4);
    group.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(group.readLatest(0).databases()).containsOnlyKeys("first", "second");
  }

  @Test
  void machineOfTheTokenFormsNoMajorityAfterItsNodeHasVotedFromAnother() {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(5);
    group.createDatabase(0, "first");
    group.killNode(3);
    group.services[0].submit(createVoterChange(group));
    SimulatedFileSystem formerMachine = group.disks[3];
    group.replaceDisk(3);
    group.startNode(3);
    group.scheduler.runFor(Duration.ofSeconds(20));
    IntStream.range(0, 3).forEach(group.network::isolate);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.createDatabase(4, "second");
    IntStream.of(3, 4).forEach(group::killNode);
    group.disks[3] = formerMachine;
    group.scheduler.runFor(Duration.ofSeconds(1));
    group.network.heal();
    group.startNode(3);
    group.scheduler.runFor(Duration.ofSeconds(30));

    SimulatedMetadataGroup.assertUnavailable(() -> group.readLatest(0));
    group.startNode(4);
    group.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(group.readLatest(0).databases()).containsOnlyKeys("first", "second");
  }

  @Test
  void replacementOfALostVoterRecordsTheTokensOfTheNewVoters() {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(5);
    group.submit(1, new ChangeNodes(List.of(), List.of(0, 2), true));
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(group.readLatest(1).voterTokens())
        .isEqualTo(createVoterChange(group).machineTokens());
  }

  /** Returns the command that a probe of the current machines leads to. */
  private static MetadataCommand.SetVoters createVoterChange(SimulatedMetadataGroup group) {
    Map<Integer, Long> tokens = new TreeMap<>();
    for (int id : List.of(1, 3, 4)) {
      tokens.put(
          id,
          new MachineToken(
                  group.disks[id].openMarker(SimulatedMetadataGroup.DIRECTORY),
                  group.scheduler.createRandom())
              .getValue());
    }
    return new MetadataCommand.SetVoters(0, List.copyOf(tokens.keySet()), tokens);
  }

  private static SimulatedMetadataGroup startGroupAndAddZone() {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(1, 4);
    group.members = ZONED_NODES.subList(0, 3);
    IntStream.range(0, 3).forEach(group::startNode);
    group.createDatabase(0, "patients");
    group.members = ZONED_NODES;
    group.startNode(3);
    group.scheduler.runFor(Duration.ofSeconds(5));
    group.submit(0, new ChangeNodes(ZONED_NODES.subList(3, 4), List.of(), false));
    return group;
  }
}
