package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.DIRECTORY;
import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.raft.StateFileReserve;
import io.purgedb.model.DatabaseException;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RaftMetadataServiceTest {
  enum DiskFault {
    EMPTY,
    ROLLED_BACK,
    CORRUPT
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3", "8, 3", "12, 5", "60, 5"})
  void everyNodeHasDatabaseWhenSubmitCompletes(int nodeCount, int voterCount) {
    SimulatedMetadataGroup group = startGroup(nodeCount);

    ClusterMetadata state = group.createDatabase(nodeCount - 1, "patients");

    assertThat(state.getVoterIds()).hasSize(voterCount);
    for (MetadataService service : group.services) {
      assertThat(service.getCurrent()).usingRecursiveComparison().isEqualTo(state);
    }
  }

  @Test
  void exactlyOneConcurrentCreationSucceeds() {
    SimulatedMetadataGroup group = startGroup(5);
    List<CompletableFuture<Integer>> statuses =
        IntStream.range(0, 5)
            .mapToObj(id -> group.services[id].submit(new CreateDatabase("patients", 8)))
            .map(
                future ->
                    future.handle(
                        (_, failure) ->
                            failure == null ? 201 : ((DatabaseException) failure).getStatus()))
            .toList();

    assertThat(statuses.stream().map(group.scheduler::await))
        .containsExactlyInAnyOrder(201, 412, 412, 412, 412);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void commandSucceedsRightAfterAnyVoterFails(int failedId) {
    SimulatedMetadataGroup group = startGroup(4);
    group.createDatabase(3, "first");
    group.processes[failedId].pause();

    assertThat(group.createDatabase(3, "second").databases()).containsOnlyKeys("first", "second");

    group.processes[failedId].resume();
    assertThat(group.readLatest(failedId).databases()).containsOnlyKeys("first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restartedVotersElectLeaderWithoutThirdVoter(int failedId) {
    SimulatedMetadataGroup group = startGroup(3);
    group.createDatabase(0, "first");
    for (int id : List.of((failedId + 1) % 3, (failedId + 2) % 3)) {
      group.killNode(id);
      group.startNode(id);
      group.scheduler.runFor(Duration.ofSeconds(10));
    }
    group.killNode(failedId);

    assertThat(group.createDatabase((failedId + 1) % 3, "second").databases()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void isolatedVoterAnswers503AndCatchesUpLater(int isolatedId) {
    SimulatedMetadataGroup group = startGroup(3);
    group.createDatabase(0, "first");
    group.network.isolate(isolatedId);

    assertUnavailable(() -> group.readLatest(isolatedId));
    assertUnavailable(() -> group.createDatabase(isolatedId, "refused"));
    group.createDatabase((isolatedId + 1) % 3, "second");
    group.network.heal();
    group.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(group.services[isolatedId].getCurrent().databases())
        .containsOnlyKeys("first", "second");
  }

  @Test
  void nodeStartsFromCacheWithoutAnyVoter() {
    SimulatedMetadataGroup group = startGroup(4);
    ClusterMetadata expected = group.createDatabase(0, "patients");
    IntStream.range(0, 4).forEach(group::losePower);

    group.startNode(3);

    assertThat(group.services[3].getCurrent()).usingRecursiveComparison().isEqualTo(expected);
    assertUnavailable(() -> group.readLatest(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9})
  void coldStartKeepsSnapshotAndLog(int nodeCount) {
    SimulatedMetadataGroup group = startGroup(nodeCount);
    IntStream.range(0, 100).forEach(index -> group.createDatabase(0, "db" + index));
    IntStream.range(0, nodeCount).forEach(group::losePower);

    group.startAllNodes();

    assertThat(group.createDatabase(0, "last").databases()).hasSize(101);
  }

  @ParameterizedTest
  @EnumSource(DiskFault.class)
  void unprovenVoterWaitsForAllOtherVoters(DiskFault fault) {
    SimulatedMetadataGroup group = startGroup(3);
    group.createDatabase(0, "first");
    group.scheduler.runFor(Duration.ofSeconds(5));
    SimulatedFileSystem.Snapshot oldDisk = group.disks[1].createSnapshot();
    group.killNode(2);
    group.createDatabase(0, "second");
    group.killNode(0);
    group.killNode(1);
    switch (fault) {
      case EMPTY -> group.replaceDisk(1);
      case ROLLED_BACK -> group.disks[1].restore(oldDisk);
      case CORRUPT -> group.disks[1].flipBit(DIRECTORY.resolve("raft"), 30);
    }

    // Nodes 1 and 2 are a majority, but only node 0 has the second database in its log.
    group.startNode(1);
    group.startNode(2);
    assertUnavailable(() -> group.readLatest(2));

    group.startNode(0);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.killNode(0);
    assertThat(group.createDatabase(1, "third").databases())
        .containsOnlyKeys("first", "second", "third");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void voterWithReplacedDiskCountsTowardCommitsAgain(int replacedId) {
    SimulatedMetadataGroup group = startGroup(3);
    IntStream.range(0, 70).forEach(index -> group.createDatabase(0, "db" + index));
    group.killNode(replacedId);
    group.replaceDisk(replacedId);
    group.startNode(replacedId);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.killNode((replacedId + 1) % 3);

    assertThat(group.createDatabase(replacedId, "last").databases()).hasSize(71);
  }

  @Test
  void corruptCacheIsFetchedAgain() {
    SimulatedMetadataGroup group = startGroup(4);
    group.createDatabase(0, "patients");
    group.killNode(3);
    group.disks[3].flipBit(DIRECTORY.resolve("cache"), 12);

    group.startNode(3);
    assertThat(group.services[3].getCurrent().version()).isZero();
    group.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(group.services[3].getCurrent().databases()).containsOnlyKeys("patients");
  }

  @Test
  void onlyVoterRefusesToStartFromCorruptLog() {
    SimulatedMetadataGroup group = startGroup(1);
    group.createDatabase(0, "patients");
    group.killNode(0);
    group.disks[0].flipBit(DIRECTORY.resolve("raft"), 30);

    assertThatThrownBy(() -> group.startNode(0)).hasMessageContaining("raft is corrupt");
  }

  @Test
  void onlyVoterWithoutLogContinuesItsClusterFromTheCache() throws Exception {
    SimulatedMetadataGroup group = startGroup(1);
    ClusterMetadata previous = group.createDatabase(0, "patients");
    group.killNode(0);
    group.disks[0].delete(DIRECTORY.resolve("raft"));

    group.startNode(0);

    assertContinuesOnlyAfterAcceptance(group, previous);
  }

  @Test
  void votersWithEmptyDisksContinueTheClusterFromTheCacheOfANonVoter() {
    SimulatedMetadataGroup group = startGroup(4);
    ClusterMetadata previous = group.createDatabase(0, "patients");
    IntStream.range(0, 3).forEach(group::killNode);
    IntStream.range(0, 3).forEach(group::replaceDisk);

    group.startAllNodes();

    assertContinuesOnlyAfterAcceptance(group, previous);
  }

  @Test
  void nodeIgnoresMetadataOfAnotherCluster() {
    SimulatedMetadataGroup group = startGroup(4);
    group.createDatabase(0, "patients");
    IntStream.range(0, 3).forEach(group::killNode);
    IntStream.range(0, 3).forEach(group::replaceDisk);
    group.network.isolate(3);
    group.members = group.members.subList(0, 3);
    group.startAllNodes();
    group.createDatabase(0, "first");
    group.createDatabase(0, "second");
    group.network.heal();

    assertUnavailable(() -> group.readLatest(3));
    assertThat(group.services[3].getCurrent().databases()).containsOnlyKeys("patients");
  }

  @Test
  void fullDiskDelaysCommandsOfOnlyVoterUntilSpaceReturns() {
    SimulatedMetadataGroup group = startGroup(1);
    group.createDatabase(0, "first");
    group.disks[0].setCapacityBytes(0);

    assertUnavailable(() -> group.createDatabase(0, "second"));
    assertThat(group.services[0].getCurrent().databases()).containsOnlyKeys("first");

    group.disks[0].setCapacityBytes(1 << 30);
    assertThat(group.createDatabase(0, "third").databases()).containsKeys("first", "third");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void declaredLossKeepsChangeThatOnlyNonVoterHasCached(int laggingId) {
    int wipedId = (laggingId + 1) % 3;
    int lostId = (laggingId + 2) % 3;
    SimulatedMetadataGroup group = startGroup(4);
    group.createDatabase(3, "first");
    group.killNode(laggingId);
    DatabaseInfo second = group.createDatabase(3, "second").databases().get("second");
    group.killNode(lostId);
    group.killNode(wipedId);
    group.replaceDisk(wipedId);
    group.network.isolate(3);
    group.startNode(laggingId);
    group.startNode(wipedId);
    group.scheduler.runFor(Duration.ofSeconds(10));
    group.network.heal();

    assertThat(group.scheduler.await(group.services[wipedId].declareLost(lostId))).isTrue();
    assertUnavailable(() -> group.readLatest(laggingId));
    assertThat(group.acceptLoss(laggingId)).isTrue();
    ClusterMetadata state = group.createDatabase(laggingId, "third");

    assertThat(state.databases()).containsOnlyKeys("first", "second", "third");
    assertThat(state.databases().get("second")).usingRecursiveComparison().isEqualTo(second);
    assertThat(state.databases().get("third").id()).isGreaterThan(second.id());
    assertThat(group.services[3].getCurrent().databases())
        .usingRecursiveComparison()
        .isEqualTo(state.databases());
    // The declaration is committed in the background, before or after the third database.
    group.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(group.services[3].getCurrent())
        .usingRecursiveComparison()
        .isEqualTo(group.readLatest(laggingId));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9})
  void deletedDatabaseLeavesEveryFile(int nodeCount) {
    SimulatedMetadataGroup group = startGroup(nodeCount);
    group.createDatabase(0, "patients");
    assertThat(group.disks[0].findFilesContaining("patients")).hasSize(2);
    AtomicInteger unerasedFileCount = new AtomicInteger();
    List.of(group.disks)
        .forEach(
            disk ->
                disk.setUnerasedReleaseListener("patients", unerasedFileCount::incrementAndGet));

    group.submit(0, new MetadataCommand.DeleteDatabase("patients"));
    group.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(group.disks)
        .allSatisfy(disk -> assertThat(disk.findFilesContaining("patients")).isEmpty());
    assertThat(unerasedFileCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void votersElectALeaderAfterRebootsOnFullDisks(int nodeCount) throws IOException {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(1, nodeCount);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      StateFileReserve.createFile(group.disks[nodeId], DIRECTORY);
    }
    group.startAllNodes();
    group.createDatabase(0, "patients");

    for (int rebootCount = 0; rebootCount < 20; rebootCount++) {
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        group.losePower(nodeId);
        group.disks[nodeId].setCapacityBytes(group.disks[nodeId].getUsedBytes());
      }
      group.startAllNodes();
      group.scheduler.runFor(Duration.ofSeconds(10));

      assertThat(group.readLatest(0).databases()).containsOnlyKeys("patients");
    }
  }

  @Test
  void votersWithoutAReserveElectALeaderAfterARebootOnFullDisks() {
    SimulatedMetadataGroup group = startGroup(3);
    group.createDatabase(0, "patients");
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      group.losePower(nodeId);
      group.disks[nodeId].setCapacityBytes(group.disks[nodeId].getUsedBytes());
    }
    group.startAllNodes();
    group.scheduler.runFor(Duration.ofSeconds(10));

    CompletableFuture<?> readOnFullDisks = group.services[0].readLatest();
    group.scheduler.runUntil(readOnFullDisks::isDone);

    KnownBugs.expectFailure("M214", () -> assertThat(readOnFullDisks).isCompleted());
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      group.disks[nodeId].setCapacityBytes(Long.MAX_VALUE);
    }
    group.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(group.readLatest(0).databases()).containsOnlyKeys("patients");
  }

  @Test
  void nodeWithFullDiskStillFollows() {
    SimulatedMetadataGroup group = startGroup(4);
    group.createDatabase(0, "patients");
    group.disks[3].setCapacityBytes(0);

    group.submit(0, new MetadataCommand.DeleteDatabase("patients"));

    assertThat(group.services[3].getCurrent().databases()).isEmpty();
  }

  @Test
  void idleGroupSendsFewMessagesAndWritesNothing() {
    SimulatedMetadataGroup group = startGroup(60);
    group.createDatabase(0, "patients");
    group.scheduler.runFor(Duration.ofSeconds(10));
    long messageCount = group.network.getMessageCount();
    long operationCount = group.disks[0].getOperationCount();

    group.scheduler.runFor(Duration.ofSeconds(100));

    assertThat(group.network.getMessageCount() - messageCount).isLessThan(3 * 60 * 100);
    assertThat(group.disks[0].getOperationCount()).isEqualTo(operationCount);
  }

  private static void assertContinuesOnlyAfterAcceptance(
      SimulatedMetadataGroup group, ClusterMetadata previous) {
    assertUnavailable(() -> group.readLatest(0));
    assertThat(group.acceptLoss(0)).isTrue();
    ClusterMetadata state = group.readLatest(0);
    assertThat(state.getHistory().includesState(previous.getHistory())).isTrue();
    assertThat(state.version()).isGreaterThan(previous.version());
    assertThat(state)
        .usingRecursiveComparison()
        .ignoringFields("version", "voterEpoch", "timelines", "voterTokens")
        .isEqualTo(previous);
  }
}
