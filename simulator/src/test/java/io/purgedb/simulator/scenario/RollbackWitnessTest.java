package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** All nodes of a shard reboot on snapshots, so no marker and no peer shows the rollback. */
class RollbackWitnessTest {
  private Scenario scenario;
  private List<SimulatedNode> holders;
  private List<SimulatedNode> otherNodes;
  private List<SimulatedFileSystem.Snapshot> snapshots;
  private KnownRevision revision;

  @SeededTest
  void otherNodesProveTheRollbackOfAllCopies(long seed) {
    saveDocumentAndCreateSnapshots(seed, 4 + (int) (seed % 5));
    purgeDocument();

    rollBackHolders();

    assertRefusal();
    holders.forEach(SimulatedNode::cutPower);
    holders.forEach(scenario::startNode);
    assertRefusal();
    holders.forEach(SimulatedNode::remountDirectory);
    holders.forEach(scenario::startNode);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void rolledBackCopiesWaitForAStoppedWitness(long seed) {
    saveDocumentAndCreateSnapshots(seed, 4);
    purgeDocument();
    otherNodes.forEach(SimulatedNode::cutPower);

    rollBackHolders();

    scenario.runForSeconds(20);
    assertThat(scenario.tryRead(scenario.first)).isFalse();
    assertThat(getCopy(scenario.first).status().describeWait()).contains("witnesses");
    otherNodes.forEach(SimulatedNode::start);
    assertRefusal();
  }

  @SeededTest
  void rolledBackCopyWithALostPeerWaitsForAStoppedWitness(long seed) {
    saveDocumentAndCreateSnapshots(seed, 4);
    scenario.network.isolate(scenario.third.id);
    purgeDocument();
    otherNodes.forEach(SimulatedNode::crashProcess);
    scenario.second.crashProcess();

    scenario.first.cutPower();
    scenario.first.mountOtherDirectory(snapshots.getFirst());
    scenario.startNode(scenario.first);
    scenario.network.heal();
    scenario.second.declareLost();
    scenario.runForSeconds(20);

    assertThat(scenario.tryRead(scenario.first)).isFalse();
    otherNodes.forEach(SimulatedNode::start);
    scenario.runForSeconds(8);
    assertThat(getCopy(scenario.first).status().hasUnacceptedLoss()).isTrue();
  }

  @SeededTest
  void witnessesWithEmptyDisksDoNotOutvoteAStoppedOne(long seed) {
    saveDocumentAndCreateSnapshots(seed, 6);
    purgeDocument();
    otherNodes.getFirst().crashProcess();
    otherNodes.subList(1, 3).forEach(SimulatedNode::eraseDisk);
    otherNodes.subList(1, 3).forEach(SimulatedNode::start);

    rollBackHolders();

    scenario.runForSeconds(20);
    assertThat(scenario.tryRead(scenario.first)).isFalse();
    otherNodes.getFirst().start();
    assertRefusal();
  }

  @SeededTest
  void witnessWithANewDiskLearnsTheCounterOfAnIdleStore(long seed) {
    saveDocumentAndCreateSnapshots(seed, 4);
    purgeDocument();
    otherNodes.forEach(SimulatedNode::eraseDisk);
    otherNodes.forEach(SimulatedNode::start);
    scenario.runForSeconds(65);

    rollBackHolders();

    assertRefusal();
  }

  @SeededTest
  void mountPointsThatNoWitnessAccusesDoNotAccuseTheLatestDirectories(long seed) {
    saveDocumentAndCreateSnapshots(seed, 3);
    for (SimulatedNode node : holders) {
      node.unmountDirectory();
      node.witnessDisk = new SimulatedFileSystem(scenario.scheduler.createRandom());
    }
    holders.forEach(scenario::startNode);
    assertRefusal();

    holders.forEach(SimulatedNode::remountDirectory);
    holders.forEach(scenario::startNode);

    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void rebootedCopiesNeedOnlyHalfOfTheWitnesses(long seed) {
    saveDocumentAndCreateSnapshots(seed, 5 + (int) (seed % 2));
    otherNodes.getFirst().crashProcess();

    holders.forEach(SimulatedNode::cutPower);
    holders.forEach(scenario::startNode);
    scenario.runForSeconds(10);

    assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
  }

  @SeededTest
  void declarationOfTheOnlyWitnessReleasesRebootedCopies(long seed) {
    saveDocumentAndCreateSnapshots(seed, 4);
    otherNodes.getFirst().crashProcess();
    holders.forEach(SimulatedNode::cutPower);
    holders.forEach(scenario::startNode);

    otherNodes.getFirst().declareLost();
    scenario.runForSeconds(10);

    assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
  }

  @SeededTest
  void noWitnessAccusesAnIntactDiskAfterAPowerLoss(long seed) {
    saveDocumentAndCreateSnapshots(seed, 5);
    holders.forEach(
        node -> node.witnessDisk = new SimulatedFileSystem(scenario.scheduler.createRandom()));

    for (int round = 0; round < 20; round++) {
      revision = scenario.saveUpdate(scenario.first, revision);
      for (SimulatedNode node : holders) {
        node.execute(() -> getCopy(node).worker().getReplication().getWitnesses().requestCounter());
      }
      scenario.scheduler.runFor(Duration.ofNanos(50_000L * round * round));
      holders.forEach(SimulatedNode::cutPower);
      holders.forEach(node -> node.witnessDisk.losePower());
      holders.forEach(scenario::startNode);
      scenario.awaitEqualCopies();
    }

    assertThat(holders)
        .noneMatch(node -> ReplacedDirectory.isRecorded(getCopy(node).worker().getStore()));
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void shardSurvivesTwoSuccessiveDiskLosses(long seed) {
    loseTwoDisksInTurn(seed, Duration.ofSeconds(3));

    scenario.assertConvergesTo(revision);
  }

  @Test
  void restartRightAfterARecoveryIsNoSecondLoss() {
    List<Long> refusingSeeds = new ArrayList<>();
    for (long seed = 1; seed <= 8; seed++) {
      loseTwoDisksInTurn(seed, Duration.ZERO);
      if (!scenario.tryRead(scenario.first)) {
        refusingSeeds.add(seed);
      }
    }

    assertThat(refusingSeeds).isEmpty();
  }

  @SeededTest
  void witnessThatReturnsAfterARestartDoesNotAccuseARecoveredCopy(long seed) {
    saveDocumentAndCreateSnapshots(seed, 4);
    // Its shards keep the new store incomplete while the witness is stopped.
    scenario.simulation.cluster.metadata.createDatabase("other", 4);
    scenario.runForSeconds(3);
    // Only the stopped witness keeps the latest counter of the third node's former disk.
    scenario.network.block(scenario.third.id, scenario.first.id);
    scenario.network.block(scenario.third.id, scenario.second.id);
    scenario.sendEdit(scenario.third, scenario.createUpdate("other", null));
    scenario.runForSeconds(3);
    otherNodes.forEach(SimulatedNode::crashProcess);
    scenario.third.eraseDisk();
    scenario.network.heal();
    scenario.third.start();
    scenario.runForSeconds(10);
    scenario.third.crashProcess();
    scenario.startNode(scenario.third);
    scenario.runForSeconds(3);

    scenario.second.eraseDisk();
    otherNodes.forEach(SimulatedNode::start);
    scenario.runForSeconds(6);
    scenario.second.start();
    scenario.runForSeconds(30);

    assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
  }

  /** The third node recovers on an empty disk, and restarts after {@code delay}. */
  private void loseTwoDisksInTurn(long seed, Duration delay) {
    saveDocumentAndCreateSnapshots(seed, 4);
    scenario.runForSeconds(3);
    scenario.third.eraseDisk();
    scenario.third.start();
    scenario.scheduler.runUntil(scenario.third::hasRecovered);
    // Until its commit, the recovery is unfinished, and a second loss rightly stops the shard.
    scenario.scheduler.runFor(Duration.ofMillis(20));
    scenario.scheduler.runFor(delay);
    scenario.third.crashProcess();
    scenario.second.eraseDisk();
    scenario.second.start();
    scenario.third.start();
    scenario.runForSeconds(30);
  }

  /** The documented limit: every disk is as after a power loss at the time of the snapshots. */
  @SeededTest
  void rollbackOfEveryDiskServesExactlyTheStateOfTheSnapshots(long seed) {
    ErasureFixture fixture = new ErasureFixture(seed, 1, 0);
    holders = fixture.cluster.nodes;
    List<String> ids = fixture.saveDocuments("patient", 2, "{}");
    fixture.purgeDocuments(0, ids.subList(0, 1));
    fixture.waitForEqualCopies();
    snapshots = holders.stream().map(node -> node.disk.createSnapshot()).toList();
    fixture.purgeDocuments(0, ids.subList(1, 2));
    fixture.runForSeconds(5);

    rollBackHolders();
    fixture.runForSeconds(8);

    assertThat(fixture.readDocument(ids.get(0)).leaves()).isEmpty();
    assertThat(fixture.readDocument(ids.get(1)).leaves()).hasSize(1);
    fixture.waitForEqualCopies();
  }

  @Test
  void expectedFailurePurgeOutlastsSnapshotsOfEveryMachine() {
    ErasureFixture fixture = new ErasureFixture(1, 1, 0);
    holders = fixture.cluster.nodes;
    List<String> ids = fixture.saveDocuments("patient", 1, "{}");
    fixture.waitForEqualCopies();
    snapshots = holders.stream().map(node -> node.disk.createSnapshot()).toList();
    fixture.purgeDocuments(0, ids);
    fixture.runForSeconds(5);

    rollBackHolders();
    fixture.runForSeconds(8);

    List<Leaf> leaves = fixture.readDocument(ids.getFirst()).leaves();
    KnownBugs.expectFailure("K5", () -> assertThat(leaves).isEmpty());
  }

  @SeededTest
  void witnessDirectoriesProveTheRollbackOfEveryNode(long seed) {
    startWithWitnessFiles(seed);
    purgeDocument();
    rollBackHolders();
    assertRefusal();
  }

  @SeededTest
  void rollbackAtTheInstantOfASavedPurgeIsDetected(long seed) {
    startWithWitnessFiles(seed);
    // With one phase and slow disks, the response would precede the write of the files.
    holders.forEach(node -> node.getProcess().setMaxOffloadDelay(Duration.ofMillis(50)));
    scenario.saveEdit(scenario.first, new Edit.PurgeAll(revision.request.edit.id()));

    holders.forEach(node -> node.witnessDisk.losePower(0));
    rollBackHolders();

    assertRefusal();
  }

  @SeededTest
  void rollbackAtTheInstantOfARepeatedPurgeIsDetected(long seed) {
    startWithWitnessFiles(seed);
    // The first response is lost, and the client repeats the purge at once.
    scenario.client.sendEdit(scenario.second, createPurge(revision), SimulatedNode::getDocuments);
    scenario.scheduler.runFor(Duration.ofNanos(250_000 * (seed % 40)));
    scenario.saveEdit(scenario.first, createPurge(revision));

    holders.forEach(node -> node.witnessDisk.losePower(0));
    rollBackHolders();

    assertRefusal();
  }

  @SeededTest
  void purgeSucceedsWhileNoWitnessFileCanBeCreated(long seed) {
    saveDocumentAndCreateSnapshots(seed, 3);
    for (SimulatedNode node : holders) {
      node.crashProcess();
      replaceWitnessDisk(node);
      node.witnessDisk.setCapacityBytes(0);
      scenario.startNode(node);
    }

    scenario.saveEdit(scenario.first, createPurge(revision));

    scenario.assertConvergesTo();
  }

  @SeededTest
  void rollbackIsNotServedAfterTheWitnessFilesHaveVanished(long seed) {
    startWithWitnessFiles(seed);
    purgeDocument();

    holders.forEach(this::replaceWitnessDisk);
    rollBackHolders();

    assertRefusal();
    holders.forEach(SimulatedNode::cutPower);
    holders.forEach(scenario::startNode);
    assertRefusal();
  }

  @SeededTest
  void rebootedNodeWithoutItsWitnessFileRecoversFromItsPeers(long seed) {
    startWithWitnessFiles(seed);

    for (SimulatedNode node : holders) {
      node.cutPower();
      replaceWitnessDisk(node);
      scenario.startNode(node);
      scenario.runForSeconds(5);
    }

    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void markersReplaceTheWitnessFilesOfRestartedProcesses(long seed) {
    startWithWitnessFiles(seed);

    holders.forEach(SimulatedNode::crashProcess);
    holders.forEach(this::replaceWitnessDisk);
    holders.forEach(scenario::startNode);

    scenario.assertConvergesTo(revision);
  }

  /** The snapshots have the counters that the files have. */
  private void startWithWitnessFiles(long seed) {
    saveDocumentAndCreateSnapshots(seed, 3);
    for (SimulatedNode node : holders) {
      node.crashProcess();
      replaceWitnessDisk(node);
      scenario.startNode(node);
    }
    scenario.runForSeconds(5);
    snapshots = holders.stream().map(node -> node.disk.createSnapshot()).toList();
  }

  private void replaceWitnessDisk(SimulatedNode node) {
    node.witnessDisk = new SimulatedFileSystem(scenario.scheduler.createRandom());
  }

  @SeededTest
  void positionThatRelease040RecordedProvesALoss(long seed) {
    saveDocumentAndCreateSnapshots(seed, 3);
    for (SimulatedNode node : holders) {
      long continuityId = getCopy(node).worker().getStore().getContinuityId();
      node.crashProcess();
      scenario.simulation.cluster.metadata.submit(
          new MetadataCommand.SetClusterProperty(
              "_store/" + node.id + "/0/position", null, continuityId + ":" + Long.MAX_VALUE));
    }

    rollBackHolders();

    assertRefusal();
  }

  @SeededTest
  void rollbackAtTheInstantOfAnErasedReceiptIsDetected(long seed) {
    ErasureFixture fixture = new ErasureFixture(seed, 1);
    NodeInfo added = new NodeInfo(3, "", "node3", 1, false);
    fixture
        .cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(List.of(added), List.of(), false))
        .join();
    List<String> ids = fixture.saveDocuments("patient", 2, "{}");
    fixture.waitForEqualCopies();
    holders = fixture.cluster.nodes.subList(0, 3);
    snapshots = holders.stream().map(node -> node.disk.createSnapshot()).toList();
    fixture.getNode(added.id()).crashProcess();
    String orderId =
        fixture
            .callErasures(
                0,
                service ->
                    service.submitOrder(
                        fixture.getDatabase(), new ErasureService.IdScope(ids), "case 17", "admin"))
            .id();
    Supplier<Receipt> readReceipt =
        () ->
            fixture.callErasures(0, service -> service.readReceipt(fixture.getDatabase(), orderId));
    fixture.runForSeconds(60);
    assertThat(readReceipt.get().owed())
        .containsExactly(
            new Obligation(added.id(), Obligation.Task.WITNESS_PURGES, null, List.of(0)));

    fixture.restartNode(added.id());
    for (int pollCount = 0; readReceipt.get().state() != Receipt.State.ERASED; pollCount++) {
      assertThat(pollCount).isLessThan(6000);
      fixture.scheduler.runFor(Duration.ofMillis(10));
    }
    fixture.getNode(added.id()).cutPower();
    fixture.getNode(added.id()).start();
    rollBackHolders();
    fixture.runForSeconds(8);

    assertThat(holders).allMatch(node -> getCopy(node).status().hasUnacceptedLoss());
  }

  private void saveDocumentAndCreateSnapshots(long seed, int nodeCount) {
    scenario =
        new Scenario(
            seed,
            random ->
                new ClusterConfig(
                    nodeCount,
                    1,
                    1,
                    4,
                    WriteRouting.LOCAL_COPY,
                    ClusterConfig.createSingleShard(random).worker()));
    holders = List.of(scenario.first, scenario.second, scenario.third);
    otherNodes =
        scenario.simulation.cluster.nodes.stream().filter(node -> !holders.contains(node)).toList();
    revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(5);
    snapshots = holders.stream().map(node -> node.disk.createSnapshot()).toList();
  }

  /** Waits for one period of the counters, and for their messages and syncs. */
  private void purgeDocument() {
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.scheduler.runFor(Duration.ofMillis(1500));
  }

  private void rollBackHolders() {
    holders.forEach(SimulatedNode::cutPower);
    holders.forEach(node -> node.mountOtherDirectory(snapshots.get(holders.indexOf(node))));
    holders.forEach(SimulatedNode::start);
  }

  private void assertRefusal() {
    scenario.runForSeconds(8);
    assertThat(holders).noneMatch(scenario::tryRead);
    assertThat(holders)
        .filteredOn(node -> getCopy(node).status().hasUnacceptedLoss())
        .hasSizeGreaterThan(1);
  }
}
