package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.cluster.raft.RaftLog;
import io.purgedb.cluster.raft.VoterLogs;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Submits commands under random faults. Each command adds its own property with compare-and-set, so
 * a second application would fail with 409. {@code -Dmetadata.seeds=N} runs more seeds.
 */
final class MetadataFaultTest {
  private static final int STEP_COUNT = 600;

  private final Map<Long, byte[]> statesByVersion = new HashMap<>();
  private final Map<Integer, SimulatedFileSystem.Snapshot> oldDisks = new HashMap<>();
  private final List<String> savedNames = new ArrayList<>();
  private final Map<MetadataHistory.StateId, Set<String>> namesByStateId = new HashMap<>();
  private SimulatedMetadataGroup group;
  private SplittableRandom random;
  private long observedVersion;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("metadata.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsOneHistoryAndEverySavedCommand(long seed) {
    int nodeCount = seed % 4 == 0 ? 9 : 4;
    group = new SimulatedMetadataGroup(seed, nodeCount);
    random = group.scheduler.createRandom();
    group.listener = this::checkSingleHistory;
    group.startAllNodes();
    group.readLatest(0);
    group.scheduler.runFor(Duration.ofSeconds(1));
    group.network.setLossRate(random.nextDouble(0.05));
    group.network.setDuplicationRate(0.02);
    group.network.setReordering(0.05, Duration.ofSeconds(10));
    List<Integer> voterIds = group.services[0].getCurrent().getVoterIds();
    // The disks of at most a minority of the voters lose data.
    List<Integer> faultyDiskIds = voterIds.subList(0, voterIds.size() / 2);

    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(12) == 0) {
        injectFault(random.nextInt(voterIds.size()), faultyDiskIds);
      }
      int nodeId = random.nextInt(nodeCount);
      if (group.isRunning(nodeId)) {
        startRequests(nodeId, "name" + step);
      }
      group.scheduler.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(12))));
    }
    group.network.setLossRate(0);
    group.network.setReordering(0, Duration.ZERO);
    repairFaults();
    group.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(savedNames).isNotEmpty();
    // Every voter must be able to complete a majority.
    for (int first = 0; first < voterIds.size(); first++) {
      List<Integer> stoppedIds =
          IntStream.range(first, first + voterIds.size() / 2)
              .mapToObj(index -> voterIds.get(index % voterIds.size()))
              .toList();
      stoppedIds.forEach(group::killNode);
      group.scheduler.runFor(Duration.ofSeconds(10));
      assertThat(group.createDatabase(nodeCount - 1, "db" + first).properties().keySet())
          .containsAll(savedNames);
      group.startAllNodes();
      group.scheduler.runFor(Duration.ofSeconds(5));
    }
    for (MetadataService service : group.services) {
      assertThat(service.getCurrent().databases()).hasSize(voterIds.size());
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsOneHistoryWhileEveryVoterIsReplaced(long seed) {
    int nodeCount = 9;
    group = new SimulatedMetadataGroup(seed, nodeCount);
    random = group.scheduler.createRandom();
    group.listener = this::checkSingleHistory;
    group.startAllNodes();
    group.readLatest(0);
    group.network.setLossRate(random.nextDouble(0.03));
    group.network.setReordering(0.05, Duration.ofSeconds(10));
    // Node 8 stays, and its disk may lose data.
    List<Integer> removedIds = List.of(0, 1, 2, 3, 4, 5);

    for (int step = 0; step < STEP_COUNT; step++) {
      int nodeId = random.nextInt(nodeCount);
      // An I/O error while a node reads the file of a new epoch stops it, which this test rejects.
      if (random.nextInt(12) == 0) {
        injectFault(nodeId, List.of(8));
        group.disks[nodeId].failAtOperation(Integer.MAX_VALUE);
      } else if (group.isRunning(nodeId)) {
        startRequests(nodeId, "name" + step);
        if (step % 10 == 0) {
          group.services[nodeId].submit(new ChangeNodes(List.of(), List.of(step / 100), true));
        }
      }
      group.scheduler.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(12))));
    }
    group.network.setLossRate(0);
    group.network.setReordering(0, Duration.ZERO);
    repairFaults();
    group.scheduler.runFor(Duration.ofSeconds(30));
    List<Integer> memberIds =
        removedIds.stream().filter(group.readLatest(6).nodes().keySet()::contains).toList();
    group.submit(6, new ChangeNodes(List.of(), memberIds, true));
    group.scheduler.runFor(Duration.ofSeconds(10));
    removedIds.forEach(group::killNode);
    group.createDatabase(7, "first");
    group.killNode(6);
    group.scheduler.runFor(Duration.ofSeconds(10));

    ClusterMetadata state = group.createDatabase(8, "second");
    assertThat(state.nodes()).containsOnlyKeys(6, 7, 8);
    assertThat(state.getVoterIds()).containsExactly(6, 7, 8);
    assertThat(savedNames).isNotEmpty();
    assertThat(state.properties().keySet()).containsAll(savedNames);
    assertThat(group.disks[7].listAllFiles())
        .filteredOn(path -> path.startsWith(SimulatedMetadataGroup.DIRECTORY))
        .map(path -> path.getFileName().toString())
        .containsOnly("cache", "raft-" + state.voterEpoch());
  }

  /** Only the non-voters 3 and 4 keep their disks, so the commands and the checks use them. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsOneHistoryWhileAnyVotersAreRolledBack(long seed) throws IOException {
    group = new SimulatedMetadataGroup(seed, 5);
    AtomicLong publishedVersion = new AtomicLong();
    group.listener = state -> publishedVersion.accumulateAndGet(state.version(), Math::max);
    random = group.scheduler.createRandom();
    group.startAllNodes();
    group.readLatest(0);
    group.scheduler.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 3).forEach(id -> oldDisks.put(id, group.disks[id].createSnapshot()));
    IntStream.of(3, 4).forEach(id -> group.services[id].addListener(this::checkSingleHistory));
    CompletableFuture<Boolean> acceptance = CompletableFuture.completedFuture(false);
    for (int step = 0; step < STEP_COUNT / 2; step++) {
      int faultType = random.nextInt(30);
      if (faultType == 0) {
        List<Integer> voterIds =
            IntStream.range(0, 3).filter(_ -> random.nextInt(4) > 0).boxed().toList();
        voterIds.forEach(group::killNode);
        voterIds.forEach(id -> group.disks[id].restore(oldDisks.get(id)));
        group.startAllNodes();
      } else if (faultType == 1) {
        int voterId = random.nextInt(3);
        oldDisks.put(voterId, group.disks[voterId].createSnapshot());
      } else if (faultType == 2) {
        group.network.isolate(random.nextInt(5));
      } else if (faultType < 6) {
        group.network.heal();
      } else if (faultType < 9 && acceptance.isDone() && step < STEP_COUNT / 2 - 30) {
        acceptance = group.services[3].acceptLoss(null, false);
      }
      startRequests(3 + random.nextInt(2), "name" + step);
      group.scheduler.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(12))));
    }
    group.network.heal();
    group.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(savedNames).isNotEmpty();
    // The markers are intact, so the voters must wait if and only if no log has a published
    // version.
    boolean hasLostVersion = computeMaxLogVersion() < publishedVersion.get();
    assertThat(group.scheduler.await(group.services[3].acceptLoss(null, /* isDryRun= */ true)))
        .as("whether the voters wait for version %s", publishedVersion)
        .isEqualTo(hasLostVersion);
    if (hasLostVersion) {
      SimulatedMetadataGroup.assertUnavailable(() -> group.readLatest(3));
      assertThat(group.acceptLoss(3)).isTrue();
    }
    assertThat(group.readLatest(3).version()).isGreaterThanOrEqualTo(publishedVersion.get());
    assertThat(group.createDatabase(3, "last").properties().keySet()).containsAll(savedNames);
  }

  /** Any nodes reboot on any former directories, so acknowledged commands may be abandoned. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyAnOperatorAbandonsAStateWhileAnyNodesAreRolledBack(long seed) {
    int nodeCount = 4;
    group = new SimulatedMetadataGroup(seed, nodeCount);
    random = group.scheduler.createRandom();
    List<List<SimulatedFileSystem.Snapshot>> backups = new ArrayList<>();
    IntStream.range(0, nodeCount).forEach(this::startNodeWithAncestryCheck);
    group.readLatest(0);
    for (int step = 0; step < STEP_COUNT / 2; step++) {
      int faultType = backups.isEmpty() ? 0 : random.nextInt(40);
      if (faultType < 2) {
        backups.add(Arrays.stream(group.disks).map(SimulatedFileSystem::createSnapshot).toList());
      } else if (faultType < 4) {
        List<SimulatedFileSystem.Snapshot> backup = backups.get(random.nextInt(backups.size()));
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
          if (faultType == 2 || random.nextBoolean()) {
            group.losePower(nodeId);
            group.disks[nodeId].restore(backup.get(nodeId));
            startNodeWithAncestryCheck(nodeId);
          }
        }
      } else if (faultType == 4) {
        group.services[0].acceptLoss(random.nextInt(nodeCount), false);
      }
      group.services[random.nextInt(nodeCount)].submit(
          new SetClusterProperty("name" + step, null, "1"));
      group.scheduler.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(13))));
    }
    group.scheduler.runFor(Duration.ofSeconds(30));

    IntStream.range(0, nodeCount)
        .filter(id -> group.services[id].findLossReason().isPresent())
        .findFirst()
        .ifPresent(
            id ->
                assertThat(group.scheduler.await(group.services[0].acceptLoss(id, false)))
                    .isTrue());
    ClusterMetadata expected = group.createDatabase(0, "last");
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      assertThat(group.readLatest(nodeId)).usingRecursiveComparison().isEqualTo(expected);
      assertThat(group.services[nodeId].findLossReason()).isEmpty();
    }
  }

  /** Returns the newest version that a voter's file of the current epoch leads to. */
  private long computeMaxLogVersion() throws IOException {
    ClusterMetadata cached = group.services[3].getCurrent();
    long maxVersion = cached.voterEpoch();
    for (int voterId : cached.getVoterIds()) {
      SimulatedFileSystem copy = new SimulatedFileSystem(random.split());
      copy.restore(group.disks[voterId].createSnapshot());
      RaftLog log =
          VoterLogs.readLog(
              group.scheduler.createProcess("reader").createLoop(),
              new DirectoryEncryption(
                      copy,
                      Path.of("/"),
                      List.of(SimulatedEncryption.WRAPPING_KEY),
                      new SplittableRandom(0))
                  .wrapFileSystem(copy),
              SimulatedMetadataGroup.DIRECTORY,
              cached.voterEpoch());
      maxVersion = Math.max(maxVersion, MetadataStateMachine.replayLog(cached, log).version());
    }
    return maxVersion;
  }

  /** Checks the content, so it does not depend on the ancestry that a state claims. */
  private void startNodeWithAncestryCheck(int nodeId) {
    group.startNode(nodeId);
    AtomicReference<ClusterMetadata> last =
        new AtomicReference<>(group.services[nodeId].getCurrent());
    group.services[nodeId].addListener(
        state -> {
          ClusterMetadata previous = last.getAndSet(state);
          Set<String> names = state.properties().keySet();
          if (state.voterEpoch() == previous.voterEpoch()
              && !names.containsAll(previous.properties().keySet())) {
            group.scheduler.fail(
                new AssertionError(
                    "version "
                        + state.version()
                        + " lacks a command of version "
                        + previous.version()));
          }
          if (!namesByStateId
              .computeIfAbsent(state.getHistory().getStateId(), _ -> names)
              .equals(names)) {
            group.scheduler.fail(
                new AssertionError("two states are " + state.getHistory().describeState()));
          }
        });
  }

  private void injectFault(int nodeId, List<Integer> faultyDiskIds) {
    int faultType = random.nextInt(14);
    if (faultType >= 8 || !group.isRunning(nodeId)) {
      repairFaults();
      return;
    }
    switch (faultType) {
      case 0 -> group.killNode(nodeId);
      case 1 -> group.losePower(nodeId);
      case 2 -> group.processes[nodeId].pause();
      case 3 -> group.network.isolate(nodeId);
      case 4 -> group.network.blockOneWay(nodeId, random.nextInt(group.disks.length));
      case 5 -> {
        group.processes[nodeId].setMaxOffloadDelay(Duration.ofMillis(random.nextInt(500)));
        oldDisks.put(nodeId, group.disks[nodeId].createSnapshot());
      }
      case 6 -> group.disks[nodeId].failAtOperation(1 + random.nextInt(20));
      default -> {
        group.killNode(nodeId);
        if (faultyDiskIds.contains(nodeId) && oldDisks.containsKey(nodeId)) {
          group.disks[nodeId].restore(oldDisks.remove(nodeId));
        } else if (faultyDiskIds.contains(nodeId)) {
          group.replaceDisk(nodeId);
        }
        startNode(nodeId);
      }
    }
  }

  private void repairFaults() {
    group.network.heal();
    for (int nodeId = 0; nodeId < group.disks.length; nodeId++) {
      if (group.isRunning(nodeId)) {
        group.processes[nodeId].resume();
      } else {
        startNode(nodeId);
      }
    }
  }

  /** Cancels a pending I/O error, which would fail the start of the process. */
  private void startNode(int nodeId) {
    group.disks[nodeId].failAtOperation(Integer.MAX_VALUE);
    group.startNode(nodeId);
  }

  private void startRequests(int nodeId, String name) {
    long minVersion = observedVersion;
    group
        .services[nodeId]
        .readLatest()
        .whenComplete((state, failure) -> checkResult(state, failure, minVersion));
    group
        .services[nodeId]
        .submit(new SetClusterProperty(name, null, "1"))
        .whenComplete(
            (state, failure) -> {
              checkResult(state, failure, minVersion + 1);
              if (failure == null) {
                savedNames.add(name);
              }
            });
  }

  private void checkResult(ClusterMetadata state, Throwable failure, long minVersion) {
    if (failure == null) {
      observedVersion = Math.max(observedVersion, state.version());
      if (state.version() < minVersion) {
        group.scheduler.fail(
            new AssertionError("version " + state.version() + " is below " + minVersion));
      }
    } else if (!(failure instanceof DatabaseException exception && exception.getStatus() == 503)) {
      group.scheduler.fail(failure);
    }
  }

  private void checkSingleHistory(ClusterMetadata state) {
    byte[] actual = Codecs.encode(MetadataCodec::writeState, state);
    byte[] expected = statesByVersion.putIfAbsent(state.version(), actual);
    if (expected != null && !Arrays.equals(expected, actual)) {
      group.scheduler.fail(new AssertionError("two states have version " + state.version()));
    }
  }
}
