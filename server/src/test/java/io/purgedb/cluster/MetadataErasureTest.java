package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node confirms the erasure of an index definition only once none of its files holds it. */
class MetadataErasureTest {
  private static final String DESIGN_ID = "_design/qzpatient";

  @ParameterizedTest
  @CsvSource({"1,0", "4,1", "4,3"})
  void nodeConfirmsOnlyWithoutTheDefinition(int nodeCount, int nodeId) {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(nodeCount);
    long databaseId = group.createDatabase(0, "db").databases().get("db").id();
    IndexDefinition index =
        new IndexDefinition(0, DESIGN_ID, "text", IndexDefinition.Type.TEXT, List.of("*"));
    group.submit(
        0, new MetadataCommand.SetIndexes(databaseId, DESIGN_ID, List.of(index), Long.MAX_VALUE));
    group.scheduler.runFor(Duration.ofSeconds(3));
    if (nodeCount > 1) {
      group.killNode(nodeId);
      group.scheduler.runFor(Duration.ofSeconds(10));
      group.startNode(nodeId);
      group.scheduler.runFor(Duration.ofSeconds(10));
      group.disks[nodeId].setCapacityBytes(0);
    }

    group.submit(
        0, new MetadataCommand.SetIndexes(databaseId, DESIGN_ID, List.of(), Long.MAX_VALUE));

    if (nodeCount > 1) {
      assertThat(group.disks[nodeId].findFilesContaining(DESIGN_ID)).isNotEmpty();
      assertThat(group.scheduler.await(group.services[nodeId].hasErasedFormerStates())).isFalse();
      group.disks[nodeId].setCapacityBytes(1L << 40);
    }
    for (int count = 0;
        !group.scheduler.await(group.services[nodeId].hasErasedFormerStates());
        count++) {
      assertThat(count).isLessThan(10_000);
      group.scheduler.runFor(Duration.ofMillis(1));
    }
    assertThat(group.disks[nodeId].findFilesContaining(DESIGN_ID)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0", "3"})
  void removedNodeRetainsNoDatabase(int nodeId) {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(4);
    group.createDatabase(1, "qzclinic");

    removeNode(group, nodeId, false);

    assertThat(group.disks[nodeId].findFilesContaining("qzclinic")).isEmpty();

    group.losePower(nodeId);
    group.startNode(nodeId);
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(group.services[nodeId].getCurrent().hasDeparted(nodeId)).isTrue();
    assertThat(group.disks[nodeId].findFilesContaining("qzclinic")).isEmpty();
    group.createDatabase(1, "other");
  }

  @ParameterizedTest
  @CsvSource({"0,true", "3,true", "3,false"})
  void nodeThatMissedItsRemovalRetainsNoDatabaseOnceItRuns(int nodeId, boolean isLost) {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(4);
    group.createDatabase(1, "qzclinic");
    group.killNode(nodeId);
    removeNode(group, nodeId, isLost);
    assertThat(group.disks[nodeId].findFilesContaining("qzclinic")).isNotEmpty();

    group.startNode(nodeId);
    group.scheduler.runFor(Duration.ofSeconds(10));
    if (isLost) {
      // Its copies are not erased yet.
      assertThat(group.disks[nodeId].findFilesContaining("qzclinic")).isNotEmpty();
      group.scheduler.await(group.services[nodeId].eraseFiles());
    }
    group.createDatabase(1, "other");
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.losePower(nodeId);
    group.startNode(nodeId);
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(group.services[nodeId].getCurrent().databases()).containsKey("other");
    assertThat(group.disks[nodeId].findFilesContaining("qzclinic")).isEmpty();
  }

  @Test
  void expectedFailureRemovedNodeThatIsCutOffRetainsNoDatabase() {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(4);
    group.createDatabase(1, "qzclinic");
    group.network.isolate(3);

    removeNode(group, 3, /* isLost= */ true);
    group.scheduler.runFor(MetadataService.MEMBERSHIP_TIMEOUT.plusMinutes(1));

    KnownBugs.expectFailure(
        "N331", () -> assertThat(group.disks[3].findFilesContaining("qzclinic")).isEmpty());
  }

  @Test
  void removedNodesFormNoClusterAfterAReboot() {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(6);
    List<Integer> removedIds = List.of(3, 4, 5);
    removedIds.forEach(nodeId -> removeNode(group, nodeId, false));
    IntStream.range(0, 6).forEach(group::losePower);
    group.members = group.members.subList(3, 6);

    removedIds.forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(30));

    SimulatedMetadataGroup.assertUnavailable(() -> group.createDatabase(3, "db"));
  }

  private static void removeNode(SimulatedMetadataGroup group, int nodeId, boolean isLost) {
    ClusterMetadata state =
        group.submit(1, new MetadataCommand.ChangeNodes(List.of(), List.of(nodeId), isLost));
    while (!state.removedNodeIds().contains(nodeId)) {
      List<MetadataCommand.AdvanceMoves.Step> steps =
          state.databases().values().stream()
              .flatMap(
                  database ->
                      database.moves().values().stream()
                          .map(move -> new MetadataCommand.AdvanceMoves.Step(database.id(), move)))
              .toList();
      group.submit(
          1,
          steps.isEmpty() && !isLost
              ? new MetadataCommand.ConfirmErasure(nodeId)
              : new MetadataCommand.AdvanceMoves(steps));
      group.scheduler.runFor(Duration.ofSeconds(10));
      state = group.readLatest(1);
    }
  }

  @Test
  void failedOrRepeatedIndexCommandNeedsASnapshot() {
    ClusterMetadata state = new InMemoryMetadataService(1).getCurrent();
    MetadataStateMachine stateMachine = new MetadataStateMachine(state, () -> 1, () -> {});
    stateMachine.apply(stateMachine.createNewTermOperation());
    MetadataCommand command = new MetadataCommand.SetIndexes(99, DESIGN_ID, List.of(), 0);
    byte[] operation =
        stateMachine.encodeOperation(
            new MetadataProposal(
                1,
                stateMachine.getState().version(),
                new byte[MetadataRules.HASH_KEY_BYTES],
                command));

    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      stateMachine.createSnapshot();
      stateMachine.apply(operation);
      assertThat(stateMachine.needsSnapshot()).isTrue();
    }
  }
}
