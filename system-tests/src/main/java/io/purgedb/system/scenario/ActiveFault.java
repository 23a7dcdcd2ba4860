package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.NodeLayout;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.NodeState;
import io.purgedb.system.history.NodeState.Condition;
import io.purgedb.system.history.NodeState.LostPair;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.ShardMap;
import io.purgedb.system.recorder.Recorder;
import io.purgedb.system.recorder.UnsavedChangeClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** One fault on a node and a peer: the true states that it causes, and the steps that undo it. */
final class ActiveFault {
  private static final Duration MAX_MESSAGE_DELAY = Duration.ofSeconds(6);
  private static final int DELAY_STEP_COUNT = 60;
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(5);

  private final TestCluster cluster;
  private final Membership membership;
  private final Recorder recorder;
  private final Random random;
  private final int nodeIndex;
  private final int peerIndex;
  private final boolean holdsEveryShard;
  private final TestNode node;
  private final TestNode peer;
  private final NodeLayout nodeLayout;
  private final NodeLayout peerLayout;
  private final Deque<Runnable> endActions = new ArrayDeque<>();

  ActiveFault(
      TestCluster cluster,
      Recorder recorder,
      Random random,
      int nodeIndex,
      int peerIndex,
      Membership membership) {
    this.membership = membership;
    this.cluster = cluster;
    this.recorder = recorder;
    this.random = random;
    this.nodeIndex = nodeIndex;
    this.peerIndex = peerIndex;
    holdsEveryShard = membership.getMemberIndexes().size() == ClusterOptions.ZONE_COUNT;
    node = cluster.getNode(nodeIndex);
    peer = cluster.getNode(peerIndex);
    nodeLayout = new NodeLayout(node);
    peerLayout = new NodeLayout(peer);
  }

  /** Records that the node at {@code index} is in {@code condition} until {@link #endFault}. */
  void recordState(int index, Condition condition) {
    endActions.addFirst(startState(index, condition, null));
  }

  private Runnable startState(int index, Condition condition, @Nullable LostPair lostPair) {
    return recorder.startState(
        cluster.getNode(index),
        new NodeState(index, condition, holdsEveryShard, membership.isLeaving(index), lostPair));
  }

  /** Ends the recorded states, and then corrects the files. The caller heals and restarts. */
  void endFault() {
    endActions.forEach(Runnable::run);
  }

  void waitRandomly() {
    waitRandomly(random);
  }

  static void waitRandomly(Random random) {
    Polling.sleepFor(Duration.ofMillis(random.nextInt(500, 3_000)));
  }

  static void sleepUpTo(Duration maxDuration, Random random) {
    Polling.sleepFor(Duration.ofNanos((long) (random.nextDouble() * maxDuration.toNanos())));
  }

  /** The node and the peer are the only quorum, and then both lose their unsynced data. */
  void stopQuorum(DeviceFault fault) {
    cluster.getNetwork().isolateNodes(List.of(nodeIndex, peerIndex));
    waitRandomly();
    fault.stopNodes(List.of(node, peer));
  }

  /** Leaves updates and purges on the node, and contradicts them through the others. */
  void leaveUnsavedChanges(List<Integer> otherIndexes) {
    UnsavedChangeClient client =
        recorder.prepareUnsavedChanges(peer, new SplittableRandom(random.nextLong()));
    leaveUnsavedChanges(otherIndexes, client::startChanges);
    client.contradictChanges();
  }

  /**
   * The requests of {@code startChanges} to the peer reach only the node, which can send nothing.
   * All nodes are killed, so that no request or blocked message is completed later, and the others
   * restart.
   */
  void leaveUnsavedChanges(
      List<Integer> otherIndexes, Supplier<CompletableFuture<Void>> startChanges) {
    List<TestNode> otherNodes = otherIndexes.stream().map(cluster::getNode).toList();
    otherNodes.stream().filter(other -> !other.equals(peer)).forEach(TestNode::killProcess);
    otherIndexes.forEach(index -> cluster.getNetwork().blockOneWay(nodeIndex, index));
    recordState(nodeIndex, Condition.UNREACHABLE);
    Runnable endPeerState = startState(peerIndex, Condition.ALONE_UNTIL_KILLED, null);
    CompletableFuture<Void> requests = startChanges.get();
    waitRandomly();
    node.killProcess();
    peer.killProcess();
    endPeerState.run();
    requests.join();
    otherNodes.forEach(TestNode::startProcess);
    otherNodes.forEach(TestNode::waitUntilListening);
    waitRandomly();
  }

  /** Delays what the node at {@code senderIndex} sends to other nodes, until {@link #endFault}. */
  void delayMessages(int senderIndex, Duration delay) {
    cluster.getNetwork().setSendDelay(senderIndex, delay);
    endActions.add(() -> cluster.getNetwork().setSendDelay(senderIndex, Duration.ZERO));
  }

  /** The delay grows in steps, because the silence after one large step would close connections. */
  void delayMessagesPastTimeouts() {
    Duration step = MAX_MESSAGE_DELAY.dividedBy(DELAY_STEP_COUNT);
    for (int stepCount = 1; stepCount <= DELAY_STEP_COUNT; stepCount++) {
      delayMessages(nodeIndex, step.multipliedBy(stepCount));
      delayMessages(peerIndex, step.multipliedBy(stepCount));
      Polling.sleepFor(step);
    }
  }

  void overloadNode() {
    recorder.overloadDuring(
        node.getEndpoint(), () -> node.halveCpuDuring(() -> Polling.sleepFor(OVERLOAD_DURATION)));
  }

  void wipeDisk() {
    loseDisk(Kind.DISK_WIPE, node.getFiles()::deleteData);
  }

  void rollBackDisk() {
    loseDisk(Kind.DISK_ROLLBACK, node.getFiles()::restoreBackup);
  }

  /** The node serves from a copy at another path, and then starts on the former path again. */
  void returnToFormerDirectory() {
    node.killProcess();
    nodeLayout.moveToSecondPath();
    node.startProcess();
    waitUntilUpOrRemoved();
    loseDisk(Kind.DISK_ROLLBACK, nodeLayout::returnToFirstPath);
  }

  /** The node recovers into an empty mount point, and later its disk is mounted over that. */
  void unmountDirectory() {
    node.killProcess();
    recorder.recordChange(Kind.DISK_WIPE, node, nodeLayout::unmountData);
    node.startProcess();
    waitUntilUpOrRemoved();
    loseDisk(Kind.DISK_ROLLBACK, nodeLayout::remountData);
  }

  /** A leaving node never serves again once its removal is complete. */
  private void waitUntilUpOrRemoved() {
    if (!membership.isLeaving(cluster.getNodes().indexOf(node))) {
      node.waitUntilUp();
      return;
    }
    Polling.waitUntil(
        node + " to serve, or its removal to complete",
        () -> node.sendRequest("GET", "/_up", null),
        reply ->
            reply.status() == 200
                || (reply.body().toString().contains("not a member") && membership.isStable()));
  }

  /** The node and the peer are the only quorum, and then both start on empty mount points. */
  void unmountTwoDirectories(ShardMap shardMap) {
    // Two copies of a new database would exist only on the mount points, which are discarded.
    Runnable resumeCreations = recorder.suspendDatabaseCreations();
    cluster.getNetwork().isolateNodes(List.of(nodeIndex, peerIndex));
    waitRandomly();
    node.killProcess();
    peer.killProcess();
    cluster.getNetwork().healLinks();
    nodeLayout.unmountData();
    peerLayout.unmountData();
    LostPair pair = new LostPair(List.of(nodeIndex, peerIndex), shardMap);
    pair.nodeIds()
        .forEach(index -> endActions.addFirst(startState(index, Condition.ONE_OF_TWO_LOST, pair)));
    startMisconfiguredNodes(List.of(node, peer));
    // A recovery from the third copy would take a few seconds.
    waitRandomly();
    waitRandomly();
    for (NodeLayout layout : List.of(nodeLayout, peerLayout)) {
      endActions.add(
          () -> recorder.recordChange(Kind.DISK_ROLLBACK, layout.node(), layout::remountData));
    }
    endActions.add(resumeCreations);
  }

  void swapDirectories() {
    node.killProcess();
    peer.killProcess();
    nodeLayout.swapDataWith(peerLayout);
    recordState(nodeIndex, Condition.FOREIGN_DIRECTORY);
    recordState(peerIndex, Condition.FOREIGN_DIRECTORY);
    startMisconfiguredNodes(List.of(node, peer));
    endActions.add(() -> nodeLayout.swapDataWith(peerLayout));
  }

  /** The node starts on a copy of the directory of the peer, which keeps running. */
  void copyPeerDirectory() {
    node.killProcess();
    nodeLayout.unmountData();
    peer.pauseProcess();
    nodeLayout.copyDataFrom(peerLayout);
    peer.resumeProcess();
    recordState(nodeIndex, Condition.FOREIGN_DIRECTORY);
    startMisconfiguredNodes(List.of(node));
    endActions.add(nodeLayout::remountData);
  }

  /**
   * The node starts with a {@code cluster.nodes} from before the peer, or every other node, joined.
   */
  void useStaleConfiguration() {
    node.killProcess();
    JsonNode current = nodeLayout.readConfiguration();
    JsonNode stale = current.deepCopy();
    boolean listsOnlyItself = random.nextBoolean();
    ((ArrayNode) stale.requiredAt("/cluster/nodes"))
        .removeIf(
            member ->
                listsOnlyItself
                    ? member.required("id").intValue() != nodeIndex
                    : member.required("id").intValue() == peerIndex);
    nodeLayout.writeConfiguration(stale);
    if (random.nextBoolean()) {
      recorder.recordChange(Kind.DISK_ROLLBACK, node, node.getFiles()::restoreBackup);
    }
    startMisconfiguredNodes(List.of(node));
    endActions.add(() -> nodeLayout.writeConfiguration(current));
  }

  /** The node starts again on its declared data directory, and then on an empty one. */
  void declareStoppedNodeLost() {
    node.killProcess();
    recorder.recordChange(
        Kind.NODE_FENCE,
        node,
        () -> peer.runCommand(0, "declare-lost", "" + nodeIndex, "--confirm"));
    // The node listens to clients before it can learn of the declaration.
    cluster.getNetwork().isolateNodes(List.of(nodeIndex));
    node.startProcess();
    node.waitUntilListening();
    replaceDeclaredDirectory();
  }

  /**
   * The declaration must be refused while a third node reaches the node, and fence it otherwise.
   */
  void declareRunningNodeLost() {
    cluster.getNetwork().blockBothWays(nodeIndex, peerIndex);
    Supplier<Reply> declaration =
        () -> peer.sendRequest("POST", "/_cluster/declare_lost?node=" + nodeIndex, Map.of());
    declaration.get().expectStatus(409);
    cluster.getNetwork().isolateNodes(List.of(nodeIndex));
    // The refusal may continue until the others detect the isolation.
    recorder.recordChange(
        Kind.NODE_FENCE,
        node,
        () ->
            Polling.waitUntil(
                    "the declaration of " + node, declaration, reply -> reply.status() != 409)
                .expectStatus(200));
    replaceDeclaredDirectory();
  }

  private void replaceDeclaredDirectory() {
    waitRandomly();
    cluster.getNetwork().healLinks();
    Polling.waitUntil("the exit of the declared " + node, node::isRunning, isRunning -> !isRunning);
    assertThat(node.readLog()).contains("was declared lost");
    recorder.recordChange(Kind.DISK_WIPE, node, node.getFiles()::deleteData);
    node.startProcess();
    node.waitUntilUp();
    // The earlier backup is a copy of the declared directory.
    node.saveBackup();
  }

  /**
   * Isolates the peer first, so that some saved changes are left on a single copy. The node then
   * returns while it can reach only the peer that lacks them.
   */
  private void loseDisk(Kind kind, Runnable diskFault) {
    cluster.getNetwork().isolateNodes(List.of(peerIndex));
    waitRandomly();
    node.killProcess();
    if (random.nextBoolean()) {
      node.getFiles().deleteMarkers();
    }
    recorder.recordChange(kind, node, diskFault);
    cluster.getNetwork().isolateNodes(List.of(nodeIndex, peerIndex));
    cluster.getNetwork().healPair(nodeIndex, peerIndex);
    recordState(nodeIndex, Condition.UNRECOVERED);
    node.startProcess();
    // The fault lasts until the node answers clients, so that it can give a wrong answer.
    node.waitUntilListening();
    waitRandomly();
  }

  /** Starts nodes that may refuse to run, and kills them at the end of the fault. */
  private void startMisconfiguredNodes(List<TestNode> nodes) {
    nodes.forEach(TestNode::startProcess);
    nodes.forEach(TestNode::waitUntilListeningOrExited);
    endActions.add(() -> nodes.forEach(TestNode::killProcessIfRunning));
  }
}
