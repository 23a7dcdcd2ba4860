package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.getState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.admin.AcceptedLoss;
import io.purgedb.admin.AdminService;
import io.purgedb.admin.ClusterStatus;
import io.purgedb.admin.CopyReport;
import io.purgedb.admin.ShardLoss;
import io.purgedb.admin.StopSafety;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.SegmentDecryptor;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Wrong data directories and declarations, and what the reports say about them. */
class OperatorMistakeTest {
  private Scenario scenario;

  @SeededTest
  void twoUnmountedDirectoriesRefuseServiceUntilOneIsRemounted(long seed) {
    purgeWithoutThirdNode(seed);
    restartNodes(SimulatedNode::unmountDirectory, scenario.first, scenario.second);
    assertRefusal();
    restartNodes(SimulatedNode::crashProcess, scenario.first, scenario.second);
    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, scenario.first);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void peerProvesTheLossOfTwoDirectoriesAfterAReboot(long seed) {
    purgeWithoutThirdNode(seed);
    restartNodes(
        node -> {
          node.cutPower();
          node.unmountDirectory();
        },
        scenario.first,
        scenario.second);
    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, scenario.first, scenario.second);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void peerProvesTheRollbackOfTwoDirectoriesAfterAReboot(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(1);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> snapshots = createSnapshots();
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);
    restartNodes(
        node -> {
          node.cutPower();
          node.mountOtherDirectory(snapshots.get(node));
        },
        scenario.first,
        scenario.second);
    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, scenario.second);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void formerDirectoriesOfAllNodesRefuseServiceUntilTheLatestReturn(long seed) {
    assertFormerDirectoriesRefuseService(seed, true);
  }

  @SeededTest
  void markerProvesFormerDirectoriesWithoutAWitness(long seed) {
    assertFormerDirectoriesRefuseService(seed, false);
  }

  private static Scenario createWithWitnessDirectories(long seed) {
    Scenario created = new Scenario(seed);
    for (SimulatedNode node : created.simulation.cluster.nodes) {
      created.runForSeconds(1);
      node.crashProcess();
      node.witnessDisk = new SimulatedFileSystem(created.scheduler.createRandom());
      created.startNode(node);
    }
    created.awaitEqualCopies();
    return created;
  }

  private void assertFormerDirectoriesRefuseService(long seed, boolean hasWitnesses) {
    scenario = hasWitnesses ? createWithWitnessDirectories(seed) : new Scenario(seed);
    SimulatedNode[] nodes = {scenario.first, scenario.second, scenario.third};
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> snapshots = createSnapshots();
    restartNodes(SimulatedNode::cutPower, nodes);
    scenario.awaitEqualCopies();
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.runForSeconds(1);

    restartNodes(node -> node.mountOtherDirectory(snapshots.get(node)), nodes);
    assertRefusal();
    restartNodes(SimulatedNode::cutPower, nodes);
    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, nodes);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void databaseCreatedOnTwoMountPointsRefusesServiceAfterTheRemount(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(1);
    assertLossAfterRemount(
        OperatorMistakeTest::rebootWithFailedMount, SimulatedNode::remountDirectory);
  }

  @SeededTest
  void databaseCreatedOnTheOriginalsOfTwoCopiedDirectoriesRefusesServiceAfterTheRemount(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(1);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> originals = createSnapshots();
    restartNodes(
        node -> {
          node.crashProcess();
          node.disk.setFileId(2);
        },
        scenario.first,
        scenario.second);
    scenario.runForSeconds(2);
    assertLossAfterRemount(
        node -> {
          node.cutPower();
          node.mountOtherDirectory(originals.get(node));
          node.disk.setFileId(1);
        },
        node -> {
          node.remountDirectory();
          node.disk.setFileId(2);
        });
  }

  /** Creates a database on two nodes between {@code failMount} and {@code repairMount}. */
  private void assertLossAfterRemount(
      Consumer<SimulatedNode> failMount, Consumer<SimulatedNode> repairMount) {
    scenario.third.crashProcess();
    restartNodes(failMount, scenario.first, scenario.second);
    scenario.runForSeconds(2);
    ShardId shard =
        new ShardId(scenario.simulation.cluster.metadata.createDatabase("visits", 1).id(), 0);
    scenario.runForSeconds(2);
    assertThat(getCopyStatus(scenario.first, shard).state()).isEqualTo(CopyStatus.State.SERVING);

    restartNodes(repairMount, scenario.first, scenario.second);
    scenario.startNode(scenario.third);
    scenario.runForSeconds(8);

    assertThat(getCopy(scenario.first).isServing()).isTrue();
    assertThat(getCopyStatus(scenario.first, shard).hasUnacceptedLoss()).isTrue();
    assertThat(getCopyStatus(scenario.second, shard).hasUnacceptedLoss()).isTrue();
  }

  @SeededTest
  void metadataProvesTheLossOfAllWorkerDirectoriesAfterAReboot(long seed) {
    scenario = new Scenario(seed);
    SimulatedNode[] nodes = {scenario.first, scenario.second, scenario.third};
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);

    restartNodes(OperatorMistakeTest::rebootWithFailedMount, nodes);
    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, nodes);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void mountPointWhoseCopiesNeverRecoveredIsRecordedAfterAReboot(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(1);
    scenario.third.crashProcess();
    restartNodes(OperatorMistakeTest::rebootWithFailedMount, scenario.first);
    scenario.runForSeconds(2);

    scenario.first.cutPower();
    restartNodes(SimulatedNode::remountDirectory, scenario.first);

    assertThat(ReplacedDirectory.isRecorded(getCopy(scenario.first).worker().getStore())).isTrue();
    assertThat(ReplacedDirectory.isRecorded(getCopy(scenario.second).worker().getStore()))
        .isFalse();
  }

  @SeededTest
  void storeRefusesTheMetadataOfAnotherCluster(long seed) {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);
    ClusterMetadata state = scenario.first.metadata.getCurrent();
    scenario.first.crashProcess();
    scenario.first.metadata.rollBack(
        new ClusterMetadata(
            state.version(),
            "other",
            0,
            state.nodes(),
            List.of(),
            new TreeMap<>(),
            Map.of(),
            state.timelines(),
            Map.of()));

    assertThat(startUntilHalt(scenario.first)).hasMessageContaining("has cluster id other");

    scenario.first.metadata.rollBack(state);
    scenario.startNode(scenario.first);
    assertThat(Scenario.hasMarker(scenario.first, revision)).isTrue();
  }

  @SeededTest
  void storeRefusesAMetadataGroupThatWasRolledBack(long seed) {
    scenario = new Scenario(seed);
    ClusterMetadata state = scenario.first.metadata.getCurrent();
    scenario.first.crashProcess();
    scenario.first.metadata.rollBack(
        new ClusterMetadata(
            state.version() + 1,
            state.clusterId(),
            0,
            state.nodes(),
            List.of(),
            state.databases(),
            state.properties(),
            state.timelines(),
            Map.of()));
    scenario.startNode(scenario.first);
    scenario.runForSeconds(1);
    scenario.first.cutPower();
    scenario.first.metadata.rollBack(state);
    scenario.first.metadata.setConnected(true);

    assertThat(startUntilHalt(scenario.first))
        .hasMessageContaining("has version " + state.version());
  }

  @SeededTest
  void unnoticedBitFlipAndALaterDiskLossRefuseService(long seed) {
    KnownRevision revision = loseBothInstancesOfAWrite(seed);

    assertRefusal();
    restartNodes(SimulatedNode::remountDirectory, scenario.second);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void copiesAgreeAfterTheLossOfADamagedWriteIsAccepted(long seed) {
    loseBothInstancesOfAWrite(seed);
    assertRefusal();

    assertThat(callAdmin(admin -> admin.acceptLoss("records", false)).copyCount()).isEqualTo(2);

    scenario.awaitEqualCopies();
    scenario.runForSeconds(10);
    DocumentKey key = scenario.simulation.history.getDocument(Scenario.ID).key;
    for (SimulatedNode node : scenario.simulation.cluster.nodes) {
      assertThat(scenario.scheduler.await(getCopy(node).store().load(key, true)).leaves())
          .isEmpty();
    }
    scenario.saveEdit(scenario.first, scenario.createUpdate("other4711zq", null));
  }

  /** Damages a write on the first copy, and hides the disk of its only other holder. */
  private KnownRevision loseBothInstancesOfAWrite(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(1);
    scenario.network.isolate(scenario.third.id);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(5);
    SimulatedFileSystem disk = scenario.first.disk;
    String marker = KnownRevision.getMarker(revision.content);
    List<Path> paths =
        disk.listAllFiles().stream().filter(path -> path.toString().endsWith(".segment")).toList();
    List<String> texts = paths.stream().map(disk::readPlaintext).toList();
    for (int index = 0; index < paths.size(); index++) {
      Path path = paths.get(index);
      int sizeBytes = texts.get(index).length();
      // A record continues after the header of the log's next segment.
      String continuation =
          index + 1 < paths.size() && SegmentDecryptor.isSegmentFile(paths.get(index + 1))
              ? texts.get(index + 1).substring(FileHeader.SIZE_BYTES)
              : "";
      Pattern.compile(marker)
          .matcher(texts.get(index) + continuation)
          .results()
          .filter(match -> match.start() < sizeBytes)
          .forEach(match -> disk.flipBit(path, match.start()));
    }
    assertThat(disk.hasFlippedBit()).isTrue();
    assertThat(disk.containsText(marker)).isFalse();

    restartNodes(OperatorMistakeTest::rebootWithFailedMount, scenario.second);
    return revision;
  }

  @SeededTest
  void lostLogFileIsNoReplacedDirectory(long seed) throws IOException {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(5);
    SimulatedFileSystem disk = scenario.first.disk;
    scenario.first.crashProcess();
    disk.delete(
        disk.listAllFiles().stream()
            .filter(path -> path.toString().endsWith(".segment"))
            .toList()
            .getLast());

    restartNodes(node -> node.restoreDisk(disk.createSnapshot()), scenario.first);

    assertThat(getCopy(scenario.first).status().hasLostState()).isTrue();
    scenario.assertConvergesTo(revision);
    assertThat(ReplacedDirectory.isRecorded(getCopy(scenario.first).worker().getStore())).isFalse();
  }

  @SeededTest
  void witnessFilesProveTheRollbackOfTwoDirectoriesThatTheThirdCopyMissed(long seed) {
    rollBackTwoNodesAfterAPurge(seed, false);

    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, scenario.first);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void rolledBackCopyWaitsForTheMetadataThatAPeerHasApplied(long seed) {
    rollBackTwoNodesAfterAPurge(seed, true);
    scenario.runForSeconds(8);

    assertThat(scenario.tryRead(scenario.third)).isFalse();

    Stream.of(scenario.first, scenario.second).forEach(node -> node.metadata.setConnected(true));
    assertRefusal();
  }

  @SeededTest
  void rolledBackCopyWithALostPeerWaitsForUnreachableMetadata(long seed) {
    scenario = createWithWitnessDirectories(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    scenario.network.isolate(scenario.third.id);
    scenario.third.metadata.setConnected(false);
    SimulatedFileSystem.Snapshot snapshot = scenario.first.disk.createSnapshot();
    ClusterMetadata state = scenario.first.metadata.getCurrent();
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.runForSeconds(65);

    scenario.second.crashProcess();
    scenario.first.cutPower();
    scenario.first.mountOtherDirectory(snapshot);
    scenario.first.metadata.rollBack(state);
    scenario.startNode(scenario.first);
    scenario.network.heal();
    scenario.second.declareLost();
    scenario.runForSeconds(8);
    assertThat(scenario.tryRead(scenario.first)).isFalse();

    Stream.of(scenario.first, scenario.third).forEach(node -> node.metadata.setConnected(true));
    scenario.runForSeconds(8);
    assertThat(getCopy(scenario.first).status().hasUnacceptedLoss()).isTrue();

    restartNodes(SimulatedNode::remountDirectory, scenario.first);
    scenario.second.declareLost();
    scenario.runForSeconds(8);
    assertThat(getCopy(scenario.first).status().hasLostState()).isFalse();
    assertThat(scenario.readLeaves(scenario.third)).isEmpty();
  }

  @SeededTest
  void neitherWritesNorRestartsChangeTheMetadata(long seed) {
    scenario = createWithWitnessDirectories(seed);
    long version = scenario.first.metadata.getCurrent().version();

    scenario.saveUpdate(scenario.first, null);
    restartNodes(SimulatedNode::cutPower, scenario.first);
    scenario.runForSeconds(65);

    assertThat(scenario.first.metadata.getCurrent().version()).isEqualTo(version);
  }

  @Test
  void manyRebootsWithoutTheMetadataGroupLoseNoState() {
    scenario = createWithWitnessDirectories(1);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(65);
    Stream.of(scenario.first, scenario.second).forEach(node -> node.metadata.setConnected(false));

    for (int rebootCount = 0; rebootCount < 70; rebootCount++) {
      restartNodes(SimulatedNode::cutPower, scenario.first, scenario.second);
      scenario.runForSeconds(1);
      assertThat(getCopy(scenario.first).status().hasLostState()).isFalse();
    }

    Stream.of(scenario.first, scenario.second).forEach(node -> node.metadata.setConnected(true));
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void rolledBackCopiesWaitForUnreachableMetadata(long seed) {
    scenario = createWithWitnessDirectories(seed);
    SimulatedNode[] nodes = {scenario.first, scenario.second, scenario.third};
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(5);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> snapshots = createSnapshots();
    ClusterMetadata state = scenario.first.metadata.getCurrent();
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.runForSeconds(65);

    restartNodes(
        node -> {
          node.cutPower();
          node.mountOtherDirectory(snapshots.get(node));
          node.metadata.rollBack(state);
        },
        nodes);
    scenario.runForSeconds(20);
    assertThat(scenario.tryRead(scenario.first)).isFalse();

    Stream.of(nodes).forEach(node -> node.metadata.setConnected(true));
    assertRefusal();
    restartNodes(SimulatedNode::remountDirectory, nodes);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void copiesThatRebootedTogetherServeOnceTheMetadataIsReachable(long seed) {
    scenario = new Scenario(seed);
    SimulatedNode[] nodes = {scenario.first, scenario.second, scenario.third};
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    Stream.of(nodes).forEach(node -> node.metadata.setConnected(false));
    restartNodes(SimulatedNode::cutPower, nodes);
    scenario.runForSeconds(20);
    assertThat(scenario.tryRead(scenario.first)).isFalse();
    assertThat(getCopy(scenario.first).status().describeWait()).contains("metadata leader");

    Stream.of(nodes).forEach(node -> node.metadata.setConnected(true));
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void formerDirectoriesAreDetectedAfterARunWithoutMetadata(long seed) {
    scenario = new Scenario(seed);
    SimulatedNode[] nodes = {scenario.first, scenario.second, scenario.third};
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> snapshots = createSnapshots();
    Stream.of(nodes).forEach(node -> node.metadata.setConnected(false));
    for (SimulatedNode node : nodes) {
      restartNodes(SimulatedNode::cutPower, node);
      scenario.runForSeconds(3);
    }
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.runForSeconds(1);

    restartNodes(node -> node.mountOtherDirectory(snapshots.get(node)), nodes);
    Stream.of(nodes).forEach(node -> node.metadata.setConnected(true));
    assertRefusal();

    restartNodes(SimulatedNode::remountDirectory, nodes);
    scenario.assertConvergesTo();
  }

  private void rollBackTwoNodesAfterAPurge(long seed, boolean includesMetadataCache) {
    scenario = createWithWitnessDirectories(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    scenario.third.crashProcess();
    scenario.runForSeconds(2);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> snapshots = createSnapshots();
    ClusterMetadata state = scenario.first.metadata.getCurrent();
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.runForSeconds(65);
    restartNodes(
        node -> {
          node.cutPower();
          node.mountOtherDirectory(snapshots.get(node));
          if (includesMetadataCache) {
            node.metadata.rollBack(state);
            node.metadata.setConnected(false);
          }
        },
        scenario.first,
        scenario.second);
    scenario.startNode(scenario.third);
  }

  @SeededTest
  void witnessFilesProveTheRollbackOfAllNodesToSnapshotsFromBeforeARestart(long seed) {
    scenario = createWithWitnessDirectories(seed);
    SimulatedNode[] nodes = {scenario.first, scenario.second, scenario.third};
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    Map<SimulatedNode, SimulatedFileSystem.Snapshot> snapshots = createSnapshots();
    restartNodes(SimulatedNode::crashProcess, nodes);
    scenario.runForSeconds(3);

    restartNodes(
        node -> {
          node.cutPower();
          node.restoreDisk(snapshots.get(node));
        },
        nodes);

    assertRefusal();
    assertThat(callAdmin(admin -> admin.acceptLoss("records", false)).copyCount()).isEqualTo(3);
    restartNodes(SimulatedNode::cutPower, nodes);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void copiesOfTheLatestDirectoriesOfAllNodesLoseNoState(long seed) {
    scenario = createWithWitnessDirectories(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(65);

    for (int fileId : List.of(2, 3)) {
      restartNodes(
          node -> {
            node.cutPower();
            node.disk.setFileId(fileId);
          },
          scenario.first,
          scenario.second,
          scenario.third);
      scenario.runForSeconds((int) (seed % 3));
    }

    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void formerMachineRecoversAlthoughItsMarkerIsCurrent(long seed) {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.second, null);
    scenario.runForSeconds(1);
    Runnable moveBack = scenario.second.moveToOtherMachine();
    scenario.startNode(scenario.second);
    scenario.awaitEqualCopies();
    scenario.saveEdit(scenario.first, createPurge(revision));

    restartNodes(_ -> moveBack.run(), scenario.second);
    scenario.assertConvergesTo();
    assertThat(requestStatus().isConverged()).isTrue();
  }

  @SeededTest
  void formerDirectoryIsNeitherConvergedNorPartOfAQuorumForAStopUntilItRecovers(long seed) {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.second, null);
    scenario.runForSeconds(1);
    SimulatedFileSystem.Snapshot formerDirectory = scenario.second.disk.createSnapshot();
    scenario.saveEdit(scenario.second, createPurge(revision));
    scenario.runForSeconds(1);
    scenario.network.block(scenario.second.id, scenario.third.id);

    restartNodes(node -> node.mountOtherDirectory(formerDirectory), scenario.second);
    scenario.runForSeconds(5);

    assertThat(requestStatus().isConverged()).isFalse();
    assertThat(checkStopSafety(scenario.third).isSafe()).isFalse();
    scenario.assertConvergesTo();
    scenario.runForSeconds(10);
    assertThat(Scenario.hasMarker(scenario.second, revision)).isFalse();
    assertThat(requestStatus().isConverged()).isTrue();
    assertThat(checkStopSafety(scenario.third).isSafe()).isTrue();
  }

  @SeededTest
  void acceptLossNamesTheShardsAndNeedsAnAnswerFromEveryCopy(long seed) {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    restartNodes(SimulatedNode::eraseDisk, scenario.first, scenario.second);
    assertRefusal();

    AcceptedLoss preview = callAdmin(admin -> admin.acceptLoss(null, true));
    List<Integer> lostIds = Stream.of(scenario.first.id, scenario.second.id).sorted().toList();
    assertThat(preview.shards()).containsExactly(new ShardLoss("records", 0, lostIds, List.of()));
    assertThat(preview.warning()).contains("records/0", "a purged document may come back");
    scenario.third.crashProcess();
    assertThatThrownBy(() -> callAdmin(admin -> admin.acceptLoss(null, false)))
        .hasMessageContaining("unknown on nodes [" + scenario.third.id + "]");
    scenario.startNode(scenario.third);
    assertRefusal();

    assertThat(callAdmin(admin -> admin.acceptLoss("records", false)).copyCount()).isEqualTo(2);
    restartNodes(SimulatedNode::cutPower, scenario.first, scenario.second);
    scenario.assertConvergesTo(revision);

    restartNodes(SimulatedNode::eraseDisk, scenario.first, scenario.third);
    assertRefusal();
  }

  @SeededTest
  void declareLostIsRefusedIfASurvivorLostItsDisk(long seed) {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    scenario.second.crashProcess();
    restartNodes(
        node -> {
          node.cutPower();
          node.eraseDisk();
        },
        scenario.first);
    scenario.runForSeconds(5);
    int lostId = scenario.second.id;

    assertThatThrownBy(() -> callAdmin(admin -> admin.declareLost(lostId, false)))
        .hasMessageContainingAll("records/0", "a purged document may come back", "--accept-loss");
    assertThat(scenario.third.metadata.listFencedNodeIds()).isEmpty();

    assertThat(callAdmin(admin -> admin.declareLost(lostId, true)).warning()).contains("records/0");
    scenario.scheduler.runUntil(() -> getCopy(scenario.first).isServing());
    assertThat(scenario.readLeaves(scenario.third)).containsExactly(revision);
  }

  @SeededTest
  void declareLostIsRefusedWhileAnotherCopyDoesNotAnswer(long seed) {
    scenario = new Scenario(seed);
    scenario.second.crashProcess();
    scenario.third.crashProcess();

    assertThatThrownBy(() -> callAdmin(admin -> admin.declareLost(scenario.second.id, false)))
        .hasMessageContaining("unknown on nodes [" + scenario.third.id + "]");
  }

  @SeededTest
  void unfinishedRecoveryStopsWhenItsOnlySourceIsDeclaredLost(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(1);
    scenario.third.crashProcess();
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.network.holdMessagesContaining(KnownRevision.getMarker(revision.content));
    restartNodes(SimulatedNode::eraseDisk, scenario.first);
    scenario.startNode(scenario.third);
    scenario.scheduler.runUntil(
        () -> getCopy(scenario.first).status().awaitedNodeIds().size() == 1);

    scenario.second.crashProcess();
    scenario.second.declareLost();
    scenario.runForSeconds(10);

    assertThat(scenario.tryRead(scenario.third)).isFalse();
    assertThat(getCopy(scenario.first).status().hasUnacceptedLoss()).isTrue();
  }

  @SeededTest
  void fullDiskIsNeitherConvergedNorPartOfAQuorumForAStop(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(5);
    assertThat(checkStopSafety(scenario.third).isSafe()).isTrue();
    scenario.second.disk.setCapacityBytes(scenario.second.disk.getUsedBytes());
    scenario.runForSeconds(2);
    assertThat(checkStopSafety(scenario.third).reasons())
        .singleElement()
        .asString()
        .contains("free disk space");

    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    assertThat(requestStatus().isConverged()).isFalse();
    assertThat(checkStopSafety(scenario.third).isSafe()).isFalse();
    assertThat(getState(scenario.second)).isEqualTo(CopyStatus.State.CATCHING_UP);
    assertThat(checkStopSafety(scenario.second).isSafe()).isTrue();

    scenario.second.disk.cancelFaults();
    scenario.assertConvergesTo(revision);
    assertThat(requestStatus().isConverged()).isTrue();
  }

  @SeededTest
  void stopIsUnsafeWhileTheRemainingCopiesCannotReachEachOther(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(5);
    scenario.network.block(scenario.second.id, scenario.third.id);

    assertThat(checkStopSafety(scenario.first).isSafe()).isFalse();
    assertThat(checkStopSafety(scenario.second).isSafe()).isTrue();
    assertThat(requestStatus().isConverged()).isFalse();
  }

  /** Leaves the third node isolated, with a document that the others have purged. */
  private void purgeWithoutThirdNode(long seed) {
    scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, createPurge(revision));
  }

  private static void rebootWithFailedMount(SimulatedNode node) {
    node.cutPower();
    node.unmountDirectory();
  }

  private static CopyStatus getCopyStatus(SimulatedNode node, ShardId shard) {
    return node.getWorkers()
        .get(shard.getWorkerIndex(node.getWorkers().size()))
        .getReplication()
        .findCopyStatus(shard);
  }

  private Throwable startUntilHalt(SimulatedNode node) {
    List<Throwable> haltCauses = new ArrayList<>();
    node.start();
    node.getProcess().setHaltHandler(haltCauses::add);
    scenario.runForSeconds(5);
    assertThat(haltCauses).isNotEmpty();
    return haltCauses.getFirst();
  }

  private void restartNodes(Consumer<SimulatedNode> fault, SimulatedNode... nodes) {
    Stream.of(nodes).forEach(fault);
    Stream.of(nodes).forEach(scenario::startNode);
  }

  private Map<SimulatedNode, SimulatedFileSystem.Snapshot> createSnapshots() {
    return scenario.simulation.cluster.nodes.stream()
        .collect(Collectors.toMap(node -> node, node -> node.disk.createSnapshot()));
  }

  private void assertRefusal() {
    scenario.network.heal();
    scenario.runForSeconds(8);
    for (SimulatedNode node : scenario.simulation.cluster.nodes) {
      assertThat(scenario.tryRead(node)).as("a read through %s succeeds", node).isFalse();
      assertThat(node.isUp()).as("%s is up", node).isFalse();
    }
    ClusterStatus status = requestStatus();
    assertThat(status.isConverged()).isFalse();
    assertThat(status.databases().getFirst().shardsWithoutQuorum()).containsExactly(0);
    assertThat(status.copies())
        .filteredOn(CopyReport::hasUnacceptedLoss)
        .hasSizeGreaterThan(1)
        .allMatch(copy -> copy.reason().contains("accept-loss"));
  }

  private ClusterStatus requestStatus() {
    return callAdmin(admin -> admin.collectReport(ClusterStatus::create));
  }

  private StopSafety checkStopSafety(SimulatedNode node) {
    return callAdmin(admin -> admin.checkStopSafety(List.of(node.id)));
  }

  private <T> T callAdmin(Function<AdminService, CompletableFuture<T>> request) {
    return scenario.scheduler.await(scenario.first.callAdmin(request));
  }
}
