package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.DIRECTORY;
import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that start again after they were declared lost. */
final class LostDiskTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

  private final SimulatedMetadataGroup group = startGroup(4);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void declaredDirectoryStopsItsNodeAndNeverStartsAgain(int lostId) {
    group.createDatabase(0, "first");
    group.killNode(lostId);
    declareLost(lostId);

    assertNodeStops(lostId);

    assertThat(group.services[(lostId + 1) % 4].listFencedNodeIds()).containsExactly(lostId);
    group.network.isolate(lostId);
    assertThatThrownBy(() -> group.startNode(lostId)).hasMessageContaining("was declared lost");
  }

  @Test
  void declaredDirectoryWithACorruptCacheStopsItsNode() {
    group.createDatabase(0, "first");
    group.killNode(3);
    declareLost(3);
    group.disks[3].flipBit(DIRECTORY.resolve("cache"), 12);

    assertNodeStops(3);
  }

  @Test
  void emptyDirectoryIsAdmittedAndTheDeclaredOneStaysLost() {
    group.createDatabase(0, "first");
    group.killNode(2);
    SimulatedFileSystem lostDisk = group.disks[2];
    declareLost(2);
    group.replaceDisk(2);

    group.startNode(2);
    group.scheduler.runFor(SETTLING_TIME);

    assertThat(group.services).allMatch(service -> service.listFencedNodeIds().isEmpty());
    group.killNode(0);
    assertThat(group.createDatabase(2, "second").databases()).hasSize(2);
    group.killNode(2);
    group.disks[2] = lostDisk;
    assertNodeStops(2);
  }

  @Test
  void declarationWithoutAMajoritySurvivesARestartAndIsCommittedLater() {
    group.createDatabase(0, "first");
    IntStream.of(1, 2, 3).forEach(group::killNode);
    declareLost(3);
    group.killNode(0);
    group.startNode(0);
    assertThat(group.services[0].listFencedNodeIds()).containsExactly(3);

    group.startNode(1);
    group.scheduler.runFor(SETTLING_TIME);

    assertThat(group.services[1].listFencedNodeIds()).containsExactly(3);
    assertNodeStops(3);
  }

  @Test
  void emptyDirectoriesRestoreTheMajorityThatTheirDeclarationsLack() {
    group.createDatabase(0, "first");
    IntStream.of(1, 2).forEach(group::killNode);
    IntStream.of(1, 2).forEach(this::declareLost);
    IntStream.of(1, 2).forEach(group::replaceDisk);

    group.startAllNodes();
    group.scheduler.runFor(SETTLING_TIME);

    assertThat(group.acceptLoss(0)).isTrue();
    assertThat(group.createDatabase(1, "second").databases()).containsOnlyKeys("first", "second");
    assertThat(group.services).allMatch(service -> service.listFencedNodeIds().isEmpty());
  }

  @Test
  void lateCommitOfADeclarationSparesTheDirectoryThatSucceededIt() {
    SimulatedFileSystem lostDisk = group.disks[2];
    replaceDeclaredDiskWithoutAMajority();

    // Node 3 has not heard from the new directory, and commits its declaration first.
    group.network.isolate(2);
    group.startNode(1);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.services[1].listFencedNodeIds()).containsExactly(2);
    group.killNode(2);
    group.network.heal();
    group.startNode(2);
    group.scheduler.runFor(SETTLING_TIME);

    assertThat(group.services).allMatch(service -> service.listFencedNodeIds().isEmpty());
    group.killNode(2);
    group.disks[2] = lostDisk;
    assertNodeStops(2);
  }

  @Test
  void declarationIsCommittedAlthoughAnEmptyDirectoryCameFirst() {
    group.createDatabase(0, "first");
    IntStream.of(1, 2).forEach(group::killNode);
    declareLost(2);
    group.replaceDisk(2);
    group.startNode(2);
    group.scheduler.runFor(SETTLING_TIME);

    group.startNode(1);
    group.scheduler.runFor(SETTLING_TIME);

    assertThat(FormerDisks.listDeclaredNodeIds(group.readLatest(0))).containsExactly(2);
    assertThat(group.services).allMatch(service -> service.listFencedNodeIds().isEmpty());
  }

  @Test
  void secondDeclarationWithoutAMajorityStopsTheSecondDirectory() {
    replaceDeclaredDiskWithoutAMajority();
    group.killNode(2);
    declareLost(2);

    group.startNode(1);
    group.scheduler.runFor(SETTLING_TIME);

    assertNodeStops(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void logAndCacheOfTheDeclaredVoterNeverReplaceTheNewHistory(int laggingId) {
    int wipedId = (laggingId + 1) % 3;
    int lostId = (laggingId + 2) % 3;
    group.createDatabase(0, "first");
    IntStream.of(laggingId, 3).forEach(group::killNode);
    // The snapshot of the abandoned history has a higher version than the new history reaches.
    IntStream.range(0, 70).forEach(index -> group.createDatabase(lostId, "early" + index));
    // Each election raises the term that only these two voters know.
    for (int index = 0; index < 8; index++) {
      group.createDatabase(lostId, "abandoned" + index);
      IntStream.of(lostId, wipedId).forEach(group::killNode);
      IntStream.of(lostId, wipedId).forEach(group::startNode);
    }
    IntStream.of(lostId, wipedId).forEach(group::killNode);
    group.replaceDisk(wipedId);
    IntStream.of(laggingId, wipedId, 3).forEach(group::startNode);
    declareLost(lostId);
    assertThat(group.acceptLoss(wipedId)).isTrue();
    group.createDatabase(wipedId, "second");

    // The declared node answers polls and recoveries, and receives nothing that would stop it.
    group.network.setFilter((_, targetId, message) -> targetId != lostId || isQuery(message));
    group.startNode(lostId);
    group.losePower(wipedId);
    group.losePower(laggingId);
    group.startAllNodes();
    group.scheduler.runFor(SETTLING_TIME);
    // Its log belongs to the abandoned voter epoch, so it completes no recovery.
    IntStream.of(laggingId, wipedId)
        .forEach(id -> group.scheduler.await(group.services[id].declareLost(lostId)));
    group.scheduler.runFor(SETTLING_TIME);
    group.createDatabase(wipedId, "third");
    group.killNode(lostId);
    group.network.setFilter((_, _, _) -> true);
    assertNodeStops(lostId);

    IntStream.of(laggingId, wipedId, 3)
        .forEach(
            id ->
                assertThat(group.readLatest(id).databases())
                    .containsOnlyKeys("first", "second", "third"));
  }

  @Test
  void removedNodeIsFencedBeforeItsFirstPollsComplete() {
    group.createDatabase(0, "first");
    group.killNode(3);
    declareLost(3);
    group.submit(0, new ChangeNodes(List.of(), List.of(3), true));
    IntStream.of(0, 1).forEach(group::killNode);

    group.startNode(3);
    group.scheduler.await(((RaftMetadataService) group.services[3]).awaitFirstPolls());

    assertThat(group.services[3].listFencedNodeIds()).containsExactly(3);
    assertUnavailable(
        () ->
            group.scheduler.await(
                group.services[3].readFromQuorum(
                    group.services[3].getCurrent().databases().get("first"))));
  }

  /**
   * Returns whether {@code message} is a ping, or requests an image or a cache; see {@code Rpc}.
   */
  private static boolean isQuery(byte[] message) {
    // A lease fence below 128 takes one byte before the method id.
    int methodId = message[0] == 0 ? message[9] : message[0] == 0x40 ? message[10] : -1;
    return message[0] == 4 || methodId == 65 || methodId == 67;
  }

  /** Leaves node 1 stopped, and node 2 on a new directory that cannot reach node 3. */
  private void replaceDeclaredDiskWithoutAMajority() {
    group.createDatabase(0, "first");
    IntStream.of(1, 2).forEach(group::killNode);
    declareLost(2);
    group.replaceDisk(2);
    group.network.block(2, 3);
    group.startNode(2);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.services[2].getCurrent().databases()).containsOnlyKeys("first");
  }

  private void declareLost(int lostId) {
    group.scheduler.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 4)
        .filter(group::isRunning)
        .forEach(id -> group.scheduler.await(group.services[id].declareLost(lostId)));
    group.scheduler.runFor(SETTLING_TIME);
  }

  private void assertNodeStops(int nodeId) {
    List<Throwable> haltCauses = new ArrayList<>();
    group.startNode(nodeId);
    group.processes[nodeId].setHaltHandler(haltCauses::add);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(haltCauses).singleElement().asString().contains("was declared lost");
  }
}
