package io.purgedb.system.scenario;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.NodeState.Condition;
import io.purgedb.system.history.ShardMap;
import io.purgedb.system.recorder.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Injects a seeded sequence of faults. It stays within the fault model of docs/guide/guarantees.md:
 * a node loses its disk only after the previous such node has recovered. The one exception, {@code
 * TWO_UNMOUNTED_DIRECTORIES}, must be refused until both disks return.
 */
final class ClusterFaultInjector {
  enum Fault {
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
    /** SIGKILL, and deletion of the markers. */
    REBOOT,
    REBOOT_ALL,
    /**
     * Updates and purges reach one node, which is killed. The others purge the parents of the
     * updates or erase their matches, and save siblings of the purged revisions.
     */
    UNSAVED_CHANGES,
    /** The other nodes hedge their requests to the node, and then get two replies. */
    SLOW_NODE,
    /** Messages of the node and its peer arrive after the calls that sent them have timed out. */
    EXPIRED_DEADLINES,
    /** Expensive requests go to a node that is paused half of the time. */
    OVERLOAD,
    POWER_LOSS,
    POWER_LOSS_OF_QUORUM,
    POWER_LOSS_OF_ALL,
    IO_ERROR,
    IO_ERROR_OF_QUORUM,
    IO_ERROR_OF_ALL,
    /** A node of the only quorum returns on an empty disk, and reaches only the lagging peer. */
    WIPE,
    /** Like {@link #WIPE}, with an earlier copy of the disk. */
    ROLL_BACK,
    /** The declared node starts on its old directory, and must exit once it reaches a peer. */
    DECLARE_LOST,
    /** The node runs, so the declaration must get 409 until the node is isolated. */
    WRONG_DECLARE_LOST,
    /** The node serves from a copy at another path, and then returns to the first path. */
    FORMER_DIRECTORY,
    SWAPPED_DIRECTORIES,
    COPIED_DIRECTORY,
    /** The node recovers into an empty mount point, over which its disk is then mounted. */
    UNMOUNTED_DIRECTORY,
    TWO_UNMOUNTED_DIRECTORIES,
    /** {@code cluster.nodes} lacks one peer or all. */
    STALE_CONFIGURATION;

    /** A {@link DeviceFault} needs loop disks, whose mount points cannot be replaced. */
    boolean isPossible(boolean hasLoopDisks) {
      return compareTo(POWER_LOSS) < 0 || hasLoopDisks != replacesDirectory();
    }

    /** Holds for the constants from {@link #WIPE} on. */
    boolean replacesDirectory() {
      return compareTo(WIPE) >= 0;
    }
  }

  private final TestCluster cluster;
  private final TestDatabase database;
  private final Membership membership;
  private final Recorder recorder;
  private final Random random;
  private final Consumer<String> log;

  ClusterFaultInjector(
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
  void runRounds(int roundCount, List<Fault> selectedFaults) {
    for (int round = 0; round < roundCount; round++) {
      List<Fault> faults = new ArrayList<>(selectedFaults);
      Collections.shuffle(faults, random);
      ActiveFault.waitRandomly(random);
      membership.listMembers().forEach(TestNode::saveBackup);
      for (Fault fault : faults) {
        membership.startChangeIfStable(recorder);
        if (fault == Fault.TWO_UNMOUNTED_DIRECTORIES) {
          // A move could put two serving copies of a shard on the mount points, which are
          // discarded.
          membership.finishChange(recorder);
        } else if (fault.replacesDirectory()) {
          membership.prepareDiskLoss(recorder);
        }
        // Only the initial nodes have clients that would see an answer of a declared node.
        List<Integer> candidates =
            new ArrayList<>(
                fault == Fault.DECLARE_LOST || fault == Fault.WRONG_DECLARE_LOST
                    ? membership.listInitialIndexes()
                    : membership.getMemberIndexes());
        Collections.shuffle(candidates, random);
        int nodeIndex = candidates.get(0);
        if (fault == Fault.TWO_UNMOUNTED_DIRECTORIES) {
          // Two nodes of one zone share no shard, so both would rightly recover.
          candidates.removeIf(
              index -> index != nodeIndex && (index - nodeIndex) % ClusterOptions.ZONE_COUNT == 0);
        }
        int peerIndex = candidates.get(1);
        log.accept("%s of node%d, with peer node%d".formatted(fault, nodeIndex, peerIndex));
        if (random.nextInt(3) == 0) {
          // The fault may hit a compaction. The request may fail, since nodes are still catching
          // up.
          cluster.getNode(peerIndex).sendRequest("POST", database.getPath("_compact"), Map.of());
        }
        ActiveFault active =
            new ActiveFault(cluster, recorder, random, nodeIndex, peerIndex, membership);
        injectFault(fault, active, nodeIndex, peerIndex);
        active.waitRandomly();
        active.endFault();
        // A stopped or isolated node still lacks the latest purges.
        recorder.searchFiles(membership.listMembers());
        cluster.getNetwork().healLinks();
        membership.restoreMembers();
        Polling.sleepFor(Duration.ofMillis(random.nextInt(1_000)));
      }
    }
    membership.finishChange(recorder);
  }

  private void injectFault(Fault fault, ActiveFault active, int nodeIndex, int peerIndex) {
    TestNode node = cluster.getNode(nodeIndex);
    switch (fault) {
      case KILL -> node.killProcess();
      case KILL_ALL -> membership.listMembers().parallelStream().forEach(TestNode::killProcess);
      case PAUSE -> node.pauseProcess();
      case ISOLATE -> cluster.getNetwork().isolateNodes(List.of(nodeIndex));
      case BLOCK_SENDING ->
          listPeerIndexes(nodeIndex)
              .forEach(index -> cluster.getNetwork().blockOneWay(nodeIndex, index));
      case BLOCK_RECEIVING ->
          listPeerIndexes(nodeIndex)
              .forEach(index -> cluster.getNetwork().blockOneWay(index, nodeIndex));
      case BLOCK_ONE_PAIR -> cluster.getNetwork().blockBothWays(nodeIndex, peerIndex);
      case ISOLATE_THEN_KILL_PEER -> {
        cluster.getNetwork().isolateNodes(List.of(nodeIndex));
        active.waitRandomly();
        cluster.getNode(peerIndex).killProcess();
        cluster.getNetwork().healLinks();
      }
      case EXPIRE_PEER -> {
        cluster.getNetwork().isolateNodes(List.of(nodeIndex));
        active.waitRandomly();
        log.accept(new ClusterAdmin(cluster).expirePeer(nodeIndex) + " checkpoints expired");
      }
      case EXPIRE_INDEXES ->
          log.accept(new ClusterAdmin(cluster).expireIndexes(nodeIndex) + " checkpoints expired");
      case REBOOT -> rebootNode(node);
      case REBOOT_ALL ->
          membership.listMembers().parallelStream().forEach(ClusterFaultInjector::rebootNode);
      case UNSAVED_CHANGES -> active.leaveUnsavedChanges(listPeerIndexes(nodeIndex));
      case SLOW_NODE -> active.delayMessages(nodeIndex, Duration.ofMillis(random.nextInt(20, 300)));
      case EXPIRED_DEADLINES -> active.delayMessagesPastTimeouts();
      case OVERLOAD -> active.overloadNode();
      case POWER_LOSS -> DeviceFault.POWER_LOSS.stopNodes(List.of(node));
      case POWER_LOSS_OF_QUORUM -> active.stopQuorum(DeviceFault.POWER_LOSS);
      case POWER_LOSS_OF_ALL -> DeviceFault.POWER_LOSS.stopNodes(membership.listMembers());
      case IO_ERROR -> DeviceFault.IO_ERROR.stopNodes(List.of(node));
      case IO_ERROR_OF_QUORUM -> active.stopQuorum(DeviceFault.IO_ERROR);
      case IO_ERROR_OF_ALL -> DeviceFault.IO_ERROR.stopNodes(membership.listMembers());
      case WIPE -> active.wipeDisk();
      case ROLL_BACK -> active.rollBackDisk();
      case DECLARE_LOST -> active.declareStoppedNodeLost();
      case WRONG_DECLARE_LOST -> active.declareRunningNodeLost();
      case FORMER_DIRECTORY -> active.returnToFormerDirectory();
      case SWAPPED_DIRECTORIES -> active.swapDirectories();
      case COPIED_DIRECTORY -> active.copyPeerDirectory();
      case UNMOUNTED_DIRECTORY -> active.unmountDirectory();
      case TWO_UNMOUNTED_DIRECTORIES -> active.unmountTwoDirectories(readShardMap());
      case STALE_CONFIGURATION -> active.useStaleConfiguration();
    }
    switch (fault) {
      case KILL, PAUSE, ISOLATE, BLOCK_SENDING, BLOCK_RECEIVING, EXPIRE_PEER, REBOOT ->
          active.recordState(nodeIndex, Condition.UNREACHABLE);
      case ISOLATE_THEN_KILL_PEER -> active.recordState(peerIndex, Condition.UNREACHABLE);

      default -> {}
    }
  }

  private ShardMap readShardMap() {
    return new ShardMap(
        cluster
            .getNode(0)
            .sendUntilDefinite("GET", database.getPath("_routing"), null)
            .expectStatus(200));
  }

  private List<Integer> listPeerIndexes(int nodeIndex) {
    return membership.getMemberIndexes().stream().filter(index -> index != nodeIndex).toList();
  }

  private static void rebootNode(TestNode node) {
    node.killProcess();
    node.getFiles().deleteMarkers();
  }
}
