package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.Exchange.Kind;
import io.purgedb.system.recorder.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Injects a seeded sequence of faults. It stays within the fault model of docs/guarantees.md: a
 * node loses its disk only after the previous such node has recovered.
 */
final class FaultInjector {
  private enum Fault {
    KILL,
    KILL_ALL,
    PAUSE,
    ISOLATE,
    BLOCK_SENDING,
    BLOCK_RECEIVING,
    BLOCK_ONE_PAIR,
    /** The node that lagged has to form a quorum at once, because another one stops. */
    ISOLATE_THEN_KILL_PEER,
    EXPIRE_PEER,
    EXPIRE_INDEXES,
    REBOOT,
    REBOOT_ALL,
    WIPE,
    ROLL_BACK,
    /** The node starts again on its declared data directory, and then on an empty one. */
    DECLARE_LOST
  }

  private final TestCluster cluster;
  private final TestDatabase database;
  private final Membership membership;
  private final Recorder recorder;
  private final Random random;
  private final Consumer<String> log;

  FaultInjector(
      TestCluster cluster,
      TestDatabase database,
      Membership membership,
      Recorder recorder,
      Random random,
      Consumer<String> log) {
    this.membership = membership;
    this.recorder = recorder;
    this.cluster = cluster;
    this.database = database;
    this.random = random;
    this.log = log;
  }

  /** Leaves every node serving. */
  void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
      Collections.shuffle(faults, random);
      waitRandomly();
      membership.listMembers().forEach(TestNode::saveBackup);
      for (Fault fault : faults) {
        membership.startChangeIfStable(recorder);
        if (fault == Fault.WIPE || fault == Fault.ROLL_BACK || fault == Fault.DECLARE_LOST) {
          membership.prepareDiskLoss(recorder);
        }
        // Only the initial nodes have clients that would see an answer of a declared node.
        List<Integer> candidates =
            new ArrayList<>(
                fault == Fault.DECLARE_LOST
                    ? membership.listInitialIndexes()
                    : membership.getMemberIndexes());
        Collections.shuffle(candidates, random);
        int nodeIndex = candidates.get(0);
        int peerIndex = candidates.get(1);
        log.accept("%s of node%d, with peer node%d".formatted(fault, nodeIndex, peerIndex));
        if (random.nextInt(3) == 0) {
          // The fault may hit a compaction. The request may fail, since nodes are still catching
          // up.
          cluster.getNode(peerIndex).sendRequest("POST", database.getPath("_compact"), Map.of());
        }
        injectFault(fault, nodeIndex, peerIndex);
        waitRandomly();
        // A stopped or isolated node still lacks the latest purges.
        recorder.searchFiles(membership.listMembers());
        cluster.getNetwork().healLinks();
        membership.restoreMembers();
        Polling.sleepFor(Duration.ofMillis(random.nextInt(1_000)));
      }
    }
    membership.finishChange(recorder);
  }

  private void injectFault(Fault fault, int nodeIndex, int peerIndex) {
    TestNode node = cluster.getNode(nodeIndex);
    switch (fault) {
      case KILL -> node.killProcess();
      case KILL_ALL -> membership.listMembers().parallelStream().forEach(TestNode::killProcess);
      case PAUSE -> node.pauseProcess();
      case ISOLATE -> cluster.getNetwork().isolateNodes(List.of(nodeIndex));
      case BLOCK_SENDING ->
          forEachPeer(nodeIndex, index -> cluster.getNetwork().blockOneWay(nodeIndex, index));
      case BLOCK_RECEIVING ->
          forEachPeer(nodeIndex, index -> cluster.getNetwork().blockOneWay(index, nodeIndex));
      case BLOCK_ONE_PAIR -> cluster.getNetwork().blockBothWays(nodeIndex, peerIndex);
      case ISOLATE_THEN_KILL_PEER -> {
        cluster.getNetwork().isolateNodes(List.of(nodeIndex));
        waitRandomly();
        cluster.getNode(peerIndex).killProcess();
        cluster.getNetwork().healLinks();
      }
      case EXPIRE_PEER -> {
        cluster.getNetwork().isolateNodes(List.of(nodeIndex));
        waitRandomly();
        log.accept(new ClusterAdmin(cluster).expirePeer(nodeIndex) + " checkpoints expired");
      }
      case EXPIRE_INDEXES ->
          log.accept(new ClusterAdmin(cluster).expireIndexes(nodeIndex) + " checkpoints expired");
      case REBOOT -> rebootNode(node);
      case REBOOT_ALL ->
          membership.listMembers().parallelStream().forEach(FaultInjector::rebootNode);
      case WIPE -> loseDisk(nodeIndex, peerIndex, () -> wipeDisk(node));
      case ROLL_BACK -> loseDisk(nodeIndex, peerIndex, () -> restoreBackup(node));
      case DECLARE_LOST -> declareLost(nodeIndex, peerIndex);
    }
  }

  /**
   * Isolates the peer first, so that some saved changes are left on a single copy. The node then
   * returns while it can reach only the peer that lacks them.
   */
  private void loseDisk(int nodeIndex, int peerIndex, Runnable diskFault) {
    TestNode node = cluster.getNode(nodeIndex);
    cluster.getNetwork().isolateNodes(List.of(peerIndex));
    waitRandomly();
    node.killProcess();
    if (random.nextBoolean()) {
      node.getFiles().deleteMarkers();
    }
    diskFault.run();
    cluster.getNetwork().isolateNodes(List.of(nodeIndex, peerIndex));
    cluster.getNetwork().healPair(nodeIndex, peerIndex);
    node.startProcess();
    // The fault lasts until the node answers clients, so that it can give a wrong answer.
    node.waitUntilListening();
    waitRandomly();
  }

  private void declareLost(int nodeIndex, int peerIndex) {
    TestNode node = cluster.getNode(nodeIndex);
    node.killProcess();
    recorder.recordChange(
        Kind.NODE_FENCE,
        node,
        () ->
            cluster.getNode(peerIndex).runCommand(0, "declare-lost", "" + nodeIndex, "--confirm"));
    // The node listens to clients before it can learn of the declaration.
    cluster.getNetwork().isolateNodes(List.of(nodeIndex));
    node.startProcess();
    node.waitUntilListening();
    waitRandomly();
    cluster.getNetwork().healLinks();
    Polling.waitUntil("the exit of the declared " + node, node::isRunning, isRunning -> !isRunning);
    assertThat(node.readLog()).contains("was declared lost");
    wipeDisk(node);
    node.startProcess();
    node.waitUntilUp();
    // The earlier backup is a copy of the declared directory.
    node.saveBackup();
  }

  private void wipeDisk(TestNode node) {
    recorder.recordChange(Kind.DISK_WIPE, node, node.getFiles()::deleteData);
  }

  private void restoreBackup(TestNode node) {
    recorder.recordChange(Kind.DISK_ROLLBACK, node, node.getFiles()::restoreBackup);
  }

  private void forEachPeer(int nodeIndex, IntConsumer action) {
    membership.getMemberIndexes().stream()
        .mapToInt(Integer::intValue)
        .filter(index -> index != nodeIndex)
        .forEach(action);
  }

  private static void rebootNode(TestNode node) {
    node.killProcess();
    node.getFiles().deleteMarkers();
  }

  private void waitRandomly() {
    Polling.sleepFor(Duration.ofMillis(random.nextInt(500, 3_000)));
  }
}
