package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.purgedb.admin.AcceptedLoss;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.workload.Contents;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

class TransientReadErrorTest {
  private final List<SimulatedNode> haltedNodes = new ArrayList<>();
  private Scenario scenario;
  private List<SimulatedNode> nodes;
  private KnownRevision revision;

  @SeededTest
  void errorOnAllCopiesOfARecordDiscardsNothing(long seed) {
    saveRevision(seed);
    for (SimulatedNode node : nodes) {
      node.getProcess().setHaltHandler(_ -> haltedNodes.add(node));
      injectReadErrors(node);
      getCopy(node).worker().getStore().compact();
    }
    scenario.runForSeconds(2);
    nodes.forEach(node -> node.disk.clearReadErrors());
    scenario.runForSeconds(45);

    assertThat(nodes).filteredOn(node -> hasMarker(node, revision)).hasSizeGreaterThan(1);
    haltedNodes.forEach(scenario::startNode);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void errorDuringTheStartOfAllNodesDiscardsNothing(long seed) {
    saveRevision(seed);
    restartWithReadErrors(nodes, seed);
    scenario.runForSeconds(40);
    nodes.forEach(node -> node.disk.clearReadErrors());
    scenario.runForSeconds(45);

    assertThat(nodes).filteredOn(node -> hasMarker(node, revision)).hasSizeGreaterThan(1);
    haltedNodes.forEach(scenario::startNode);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void nodeThatStartsWithABadSectorRecoversOnceItsPeersAnswer(long seed) {
    saveRevision(seed);
    scenario.second.crashProcess();
    restartWithReadErrors(List.of(scenario.first), seed);
    scenario.runForSeconds(40);

    scenario.startNode(scenario.second);

    scenario.assertConvergesTo(revision);
    scenario.runForSeconds(40);
    assertThat(haltedNodes).isEmpty();
  }

  @SeededTest
  void twoNodesThatStartWithBadSectorsRecoverAfterAcceptLoss(long seed) {
    saveRevision(seed);
    restartWithReadErrors(List.of(scenario.first, scenario.second), /* seed= */ 0);
    scenario.runForSeconds(40);

    AcceptedLoss result =
        scenario.simulation.scheduler.await(
            scenario.third.callAdmin(admin -> admin.acceptLoss("records", false)));

    assertThat(result.copyCount()).isEqualTo(2);
    scenario.runForSeconds(40);
    assertThat(haltedNodes).isEmpty();
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void nodeWithABadSectorKeepsTheQuorumUntilItsPeerReturns(long seed) {
    saveRevision(seed);
    scenario.second.crashProcess();
    scenario.runForSeconds(10);
    scenario.first.getProcess().setHaltHandler(_ -> haltedNodes.add(scenario.first));
    injectReadErrors(scenario.first);
    CompletableFuture<Void> compaction = getCopy(scenario.first).worker().getStore().compact();
    scenario.runForSeconds(40);

    assertThat(haltedNodes).isEmpty();
    assertThat(scenario.readLeaves(scenario.third)).containsExactly(revision);
    scenario.saveEdit(scenario.first, scenario.createUpdate("other4711zq", null));

    scenario.startNode(scenario.second);
    scenario.scheduler.await(compaction);
    scenario.assertConvergesTo(revision);
    assertThat(haltedNodes).isEmpty();
  }

  @SeededTest
  void copyRecoversAlthoughOnePeerCannotReadAPurgeRecord(long seed) {
    saveRevision(seed);
    if (seed % 2 == 0) {
      scenario.third.cutPower();
    } else {
      scenario.third.crashProcess();
      scenario.third.eraseDisk();
    }
    saveUnreadablePurge();

    scenario.startNode(scenario.third);

    scenario.scheduler.runUntil(
        () -> Scenario.getState(scenario.third) == CopyStatus.State.SERVING);
    scenario.assertConvergesTo(revision);
    assertThat(haltedNodes).isEmpty();
  }

  /** The update got 503, so the intact peer has every saved change. */
  @SeededTest
  void expectedFailureCopyRecoversAlthoughOnePeerCannotReadAnUnsavedUpdate(long seed) {
    saveRevision(seed);
    KnownRevision unsaved =
        scenario.storeOnThirdOnly(scenario.createUpdate(Scenario.ID, revision)).revision;
    scenario.first.cutPower();
    scenario.runForSeconds(3);
    scenario.third.getProcess().setHaltHandler(_ -> haltedNodes.add(scenario.third));
    injectReadErrors(scenario.third, KnownRevision.getMarker(unsaved.content));
    scenario.network.heal();

    scenario.startNode(scenario.first);
    scenario.runForSeconds(60);
    CopyStatus.State state = Scenario.getState(scenario.first);

    assertThat(hasMarker(scenario.second, unsaved)).isFalse();
    scenario.third.disk.clearReadErrors();
    scenario.assertConvergesTo(unsaved);
    assertThat(haltedNodes).isEmpty();
    KnownBugs.expectFailure("C330", () -> assertThat(state).isEqualTo(CopyStatus.State.SERVING));
  }

  @SeededTest
  void recoveryWaitsForAWriteThatOnlyThePeerWithABadSectorHolds(long seed) {
    saveRevision(seed);
    scenario.network.isolate(scenario.second.id);
    revision = scenario.saveUpdate(scenario.first, revision);
    scenario.third.crashProcess();
    scenario.third.eraseDisk();
    scenario.runForSeconds(3);
    injectReadErrors(scenario.first);
    scenario.network.heal();

    scenario.startNode(scenario.third);
    scenario.runForSeconds(30);

    assertThat(Scenario.getState(scenario.third)).isEqualTo(CopyStatus.State.RECOVERING);
    scenario.first.disk.clearReadErrors();
    scenario.assertConvergesTo(revision);
    assertThat(haltedNodes).isEmpty();
  }

  @SeededTest
  void wipedCopyReportsALossIfItsRelayIsRolledBackAndItsSourceIsLost(long seed) {
    SimulatedFileSystem.Snapshot snapshot = startRelayOfSavedUpdate(seed);
    scenario.first.crashProcess();
    scenario.second.restoreDisk(snapshot);
    scenario.second.cutPower();
    scenario.network.heal();
    scenario.startNode(scenario.second);
    scenario.first.declareLost();
    scenario.runForSeconds(30);

    assertThat(scenario.tryRead(scenario.third)).isFalse();
    scenario.first.declareLost();
    scenario.runForSeconds(5);
    assertThat(getCopy(scenario.third).status()).matches(CopyStatus::hasUnacceptedLoss);
  }

  @SeededTest
  void rebootedCopyRequiresItsSourceAgainIfItsRelayIsLost(long seed) {
    saveRevision(seed);
    scenario.third.cutPower();
    saveUnreadablePurge();
    startThirdNodeUntilRelay();

    scenario.second.crashProcess();
    scenario.second.declareLost();
    scenario.runForSeconds(5);

    assertThat(getCopy(scenario.third).status().awaitedNodeIds())
        .containsExactly(scenario.first.id);
  }

  @SeededTest
  void restartedCopyRequiresItsSourceAgainInsteadOfItsRelay(long seed) {
    startRelayOfSavedUpdate(seed);
    scenario.runForSeconds(1);
    scenario.second.crashProcess();
    scenario.third.crashProcess();

    scenario.startNode(scenario.third);

    assertThat(getCopy(scenario.third).status().awaitedNodeIds()).contains(scenario.first.id);
    scenario.startNode(scenario.second);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void lostHolderIsReplacedAlthoughOnePeerCannotReadItsRegistry(long seed) {
    SimulatedNode target = removeThirdNodeAfterUnreadableRegistry(seed);

    scenario.runForSeconds(60);

    assertThat(scenario.simulation.cluster.getDatabase().moves()).isEmpty();
    assertThat(Scenario.getState(target)).isEqualTo(CopyStatus.State.SERVING);
    scenario.third.start();
    scenario.assertConvergesTo(revision);
    assertThat(haltedNodes).isEmpty();
  }

  @SeededTest
  void replacementDoesNotCutOverWhileTheRelayCannotReachTheSource(long seed) {
    removeThirdNodeAfterUnreadableRegistry(seed);
    scenario.network.block(scenario.first.id, scenario.second.id);

    scenario.runForSeconds(60);

    assertThat(scenario.simulation.cluster.getDatabase().moves().get(0).isCutOver()).isFalse();
    scenario.third.start();
    scenario.assertConvergesTo(revision);
    assertThat(haltedNodes).isEmpty();
  }

  @SeededTest
  void badSectorThatFailsAMergeIsRepairedOnceBothPeersAnswer(long seed) {
    saveRevision(seed);
    scenario.first.getProcess().setHaltHandler(_ -> haltedNodes.add(scenario.first));
    scenario.network.isolate(scenario.first.id);
    scenario.runForSeconds(10);
    injectReadErrors(scenario.first);
    KnownRevision update = scenario.saveUpdate(scenario.second, revision);

    scenario.assertConvergesTo(update);
    assertThat(haltedNodes).isEmpty();
  }

  @SeededTest
  void soleCopyThatStartsWithABadSectorKeepsItUntilAcceptLoss(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(1, 1, 1, 4, base.routing(), base.worker()), null);
    SimulatedNode node = cluster.nodes.getFirst();
    Content content = new Contents(scheduler.createRandom()).createContent(false);
    Edit edit = new Edit.Update(new byte[] {'a'}, null, content);
    scheduler.await(node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit)));
    scheduler.runFor(Duration.ofSeconds(3));
    String marker = KnownRevision.getMarker(content);
    node.cutPower();
    deleteSnapshots(node);
    injectReadErrors(node, marker);

    node.start();
    scheduler.runFor(Duration.ofSeconds(60));

    assertThat(node.disk.containsText(marker)).isTrue();
    assertThat(Scenario.getState(node)).isEqualTo(CopyStatus.State.RECOVERING);
    scheduler.await(node.callAdmin(admin -> admin.acceptLoss("records", false)));
    scheduler.runUntil(() -> Scenario.getState(node) == CopyStatus.State.SERVING);
    scheduler.await(node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit)));
  }

  /**
   * Saves an update on the first and the third copy, and wipes the third. Returns once that has
   * chosen the second copy as its relay, and before it has pulled the update.
   *
   * @return the files of the second node without the update
   */
  private SimulatedFileSystem.Snapshot startRelayOfSavedUpdate(long seed) {
    saveRevision(seed);
    scenario.third.crashProcess();
    saveUnreadablePurge();
    scenario.network.isolate(scenario.second.id);
    scenario.runForSeconds(10);
    SimulatedFileSystem.Snapshot snapshot = scenario.second.disk.createSnapshot();
    scenario.startNode(scenario.third);
    scenario.runForSeconds(1);
    revision = scenario.saveUpdate(scenario.first, revision);
    scenario.third.crashProcess();
    scenario.third.eraseDisk();
    scenario.network.heal();
    startThirdNodeUntilRelay();
    assertThat(hasMarker(scenario.third, revision)).isFalse();
    return snapshot;
  }

  /** Isolates the third node once it waits for the second instead of the first. */
  private void startThirdNodeUntilRelay() {
    scenario.startNode(scenario.third);
    scenario.scheduler.runUntil(
        () -> !getCopy(scenario.third).status().awaitedNodeIds().contains(scenario.first.id));
    scenario.network.isolate(scenario.third.id);
  }

  /** Returns the node that replaces the third one, whose reseed the first cannot serve. */
  private SimulatedNode removeThirdNodeAfterUnreadableRegistry(long seed) {
    saveRevision(seed, /* spareCount= */ 1);
    while (listRegistryFiles(scenario.first).isEmpty()) {
      scenario.savePurges(scenario.first, 1);
      scenario.runForSeconds(10);
    }
    scenario.third.crashProcess();
    scenario.third.markLost();
    scenario.runForSeconds(10);
    scenario.first.getProcess().setHaltHandler(_ -> haltedNodes.add(scenario.first));
    SimulatedFileSystem disk = scenario.first.disk;
    for (Path path : listRegistryFiles(scenario.first)) {
      IntStream.range(0, disk.readAllBytes(path).length)
          .forEach(offset -> disk.injectReadError(path, offset));
    }
    SimulatedCluster cluster = scenario.simulation.cluster;
    SimulatedNode target = cluster.nodes.getLast();
    NodeInfo added = new NodeInfo(target.id, "", "target", 1, false);
    cluster
        .metadata
        .submit(new ChangeNodes(List.of(added), List.of(scenario.third.id), true))
        .join();
    return target;
  }

  private static List<Path> listRegistryFiles(SimulatedNode node) {
    return node.disk.listAllFiles().stream()
        .filter(path -> path.toString().endsWith(".registry"))
        .toList();
  }

  private void saveRevision(long seed) {
    saveRevision(seed, /* spareCount= */ 0);
  }

  private void saveRevision(long seed, int spareCount) {
    haltedNodes.clear();
    scenario =
        new Scenario(
            seed,
            random -> {
              ClusterConfig base = ClusterConfig.createSingleShard(random);
              return spareCount == 0
                  ? base
                  : new ClusterConfig(
                      3, spareCount, 1, 1, base.revsLimit(), base.routing(), base.worker());
            });
    nodes = List.of(scenario.first, scenario.second, scenario.third);
    revision = scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    scenario.runForSeconds(3);
  }

  /** Saves a purge on the first two copies, and makes its record unreadable on the first. */
  private void saveUnreadablePurge() {
    String id = "other4711zq";
    scenario.saveEdit(
        scenario.first,
        Scenario.createPurge(scenario.saveEdit(scenario.first, scenario.createUpdate(id, null))));
    // Later commits must not write to the same block.
    for (int index = 0; index < 60; index++) {
      revision = scenario.saveUpdate(scenario.first, revision);
    }
    scenario.runForSeconds(10);
    scenario.first.getProcess().setHaltHandler(_ -> haltedNodes.add(scenario.first));
    injectReadErrors(scenario.first, id);
  }

  /** An even {@code seed} also loses the markers. */
  private void restartWithReadErrors(List<SimulatedNode> restartedNodes, long seed) {
    restartedNodes.forEach(seed % 2 == 0 ? SimulatedNode::cutPower : SimulatedNode::crashProcess);
    for (SimulatedNode node : restartedNodes) {
      deleteSnapshots(node);
      injectReadErrors(node);
      node.start();
      node.getProcess().setHaltHandler(_ -> haltedNodes.add(node));
    }
  }

  /** Makes the start replay every record. */
  private static void deleteSnapshots(SimulatedNode node) {
    for (Path path : node.disk.listAllFiles()) {
      if (path.endsWith("snapshot")) {
        assertThatCode(() -> node.disk.delete(path)).doesNotThrowAnyException();
      }
    }
  }

  private void injectReadErrors(SimulatedNode node) {
    injectReadErrors(node, KnownRevision.getMarker(revision.content));
  }

  private static void injectReadErrors(SimulatedNode node, String marker) {
    for (Path path : node.disk.findFilesContaining(marker)) {
      node.disk.injectReadError(path, node.disk.readPlaintext(path).lastIndexOf(marker));
    }
  }
}
