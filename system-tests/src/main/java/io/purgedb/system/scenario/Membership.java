package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.recorder.Recorder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The members of a cluster, and a cycle of changes that adds, replaces and removes one more node.
 * The initial nodes stay, because the clients use them.
 */
final class Membership {
  private enum Change {
    ADD,
    REPLACE_LOST,
    REPLACE,
    REMOVE
  }

  private final TestCluster cluster;
  private final Consumer<String> log;
  private final List<Integer> memberIndexes = new ArrayList<>();
  private final int initialCount;
  private int maxAddedCount;
  private int changeCount;
  private int addedCount;
  private @Nullable Integer leavingIndex;
  private @Nullable TestNode lostNode;

  /** Whether the current change overlaps the loss of a disk, whose recovery only its end proves. */
  private boolean hasLostDisk;

  Membership(TestCluster cluster, int maxAddedCount, Consumer<String> log) {
    this.cluster = cluster;
    this.maxAddedCount = maxAddedCount;
    this.log = log;
    initialCount = cluster.getNodes().size();
    IntStream.range(0, initialCount).forEach(memberIndexes::add);
  }

  void setMaxAddedCount(int count) {
    maxAddedCount = count;
  }

  List<Integer> listInitialIndexes() {
    return memberIndexes.subList(0, initialCount);
  }

  /** Includes a node that is joining or leaving. */
  List<Integer> getMemberIndexes() {
    return memberIndexes;
  }

  /** Returns whether the removal of the node was requested. It may be complete already. */
  boolean isLeaving(Integer index) {
    return index.equals(leavingIndex);
  }

  List<TestNode> listMembers() {
    return memberIndexes.stream().map(cluster::getNode).toList();
  }

  /** Restarts or resumes the members, and waits until those that are not leaving serve. */
  void restoreMembers() {
    listMembers().forEach(TestNode::restoreProcess);
    memberIndexes.stream()
        .filter(index -> !isLeaving(index))
        .map(cluster::getNode)
        .forEach(TestNode::waitUntilUp);
  }

  /** Starts the next change if the previous one is complete, and does not wait for its moves. */
  void startChangeIfStable(Recorder recorder) {
    if (addedCount == maxAddedCount || !isStable()) {
      return;
    }
    finishChange(recorder);
    Change change = Change.values()[changeCount++ % Change.values().length];
    int lastIndex = memberIndexes.getLast();
    Map<String, Object> request = new HashMap<>();
    if (change == Change.REPLACE_LOST) {
      lostNode = cluster.getNode(lastIndex);
      lostNode.killProcess();
      memberIndexes.removeLast();
      hasLostDisk = true;
      request.putAll(Map.of("remove", List.of(lastIndex), "lost", true));
    } else if (change != Change.ADD) {
      leavingIndex = lastIndex;
      request.put("remove", List.of(lastIndex));
    }
    if (change != Change.REMOVE) {
      request.put("add", List.of(startNode()));
    }
    log.accept(change + " " + request);
    // 404 and 409 follow an attempt that took effect without a verdict.
    TestNode entryNode = cluster.getNode(0);
    int status = entryNode.sendRequest("POST", "/_cluster/nodes", request).status();
    if (status != 202) {
      assertThat(status).as("status of the change %s", request).isGreaterThanOrEqualTo(500);
      assertThat(entryNode.sendUntilDefinite("POST", "/_cluster/nodes", request).status())
          .isIn(202, 404, 409);
    }
    // A status uses the node's cached members.
    updateCachedMembers(listInitialIndexes());
  }

  private void updateCachedMembers(List<Integer> indexes) {
    for (int index : indexes) {
      cluster.getNode(index).sendUntilDefinite("GET", "/_cluster/nodes", null).expectStatus(200);
    }
  }

  /** Starts a change during which the loss of a disk is within the fault model. */
  void startChangeWithoutDiskLoss(Recorder recorder) {
    do {
      finishChange(recorder);
      startChangeIfStable(recorder);
    } while (hasLostDisk);
  }

  /** Waits until a further loss of a disk is within the fault model. */
  void prepareDiskLoss(Recorder recorder) {
    if (hasLostDisk) {
      finishChange(recorder);
    }
    hasLostDisk = changeCount > 0;
  }

  /** Waits for the end of the current change, and stops the node that it removed. */
  void finishChange(Recorder recorder) {
    Polling.waitUntil("the end of the moves", this::readTopology, Membership::isStable);
    if (leavingIndex != null) {
      // Node 0 can report the removal before the other members have cached it.
      updateCachedMembers(memberIndexes.stream().filter(index -> !isLeaving(index)).toList());
      stopFormerMember(cluster.getNode(leavingIndex), recorder);
      memberIndexes.remove(/* element */ leavingIndex);
      leavingIndex = null;
    }
    if (lostNode != null) {
      lostNode.startProcess();
      stopFormerMember(lostNode, recorder);
      lostNode = null;
    }
    hasLostDisk = false;
  }

  /** Requires that the node answers no document request, and erases its copies. */
  private static void stopFormerMember(TestNode node, Recorder recorder) {
    recorder.recordChange(Kind.NODE_FENCE, node, node::waitUntilListening);
    recorder.readThroughNode(node);
    Polling.waitUntil(
        "the erasure of the bodies on the former member " + node,
        () -> Recorder.findStoredWriteIds(node).size(),
        bodyCount -> bodyCount == 0);
    node.killProcess();
  }

  private JsonNode startNode() {
    addedCount++;
    JsonNode element = cluster.startSpareNode(memberIndexes);
    memberIndexes.add(element.required("id").intValue());
    TestNode node = cluster.getNodes().getLast();
    node.waitUntilListening();
    node.saveBackup();
    return element;
  }

  /** Returns whether the latest change is complete. */
  boolean isStable() {
    return isStable(readTopology());
  }

  private static boolean isStable(JsonNode topology) {
    return topology.required("stable").booleanValue();
  }

  private JsonNode readTopology() {
    return new ClusterAdmin(cluster).readTopology();
  }
}
