package io.purgedb.cli;

import io.purgedb.repository.task.TaskProtocol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the task of each table to a node with a copy of its shard and a free slot, so a faster
 * node runs more tasks. Not thread-safe.
 */
final class TaskQueue {
  record Assignment(int tableIndex, int nodeId) {}

  /**
   * A node gets no task for this long after a failure, so that the other copies take its shards.
   */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A task is given up once it has failed on each of its nodes, and then keeps failing for this
   * long.
   */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final class NodeState {
    int slotCount;
    int runningCount;
    @Nullable Long pauseEndNanos;
  }

  private static final class Failures {
    final Set<Integer> nodeIds = new HashSet<>();
    @Nullable Long deadlineNanos;
  }

  private final TaskProtocol.Plan plan;
  private final int tableCount;
  private final NavigableSet<Integer> pendingTables = new TreeSet<>();
  private final Map<Integer, NodeState> nodesById = new HashMap<>();
  private final Map<Integer, Failures> failuresByTable = new HashMap<>();

  TaskQueue(TaskProtocol.Plan plan, int tableCount) {
    this.plan = plan;
    this.tableCount = tableCount;
    IntStream.range(0, tableCount).forEach(pendingTables::add);
  }

  /** Returns the tasks to start now, each on the least busy node on which it has not failed. */
  List<Assignment> assignTasks(long nowNanos) {
    List<Assignment> assignments = new ArrayList<>();
    for (int tableIndex : List.copyOf(pendingTables)) {
      listCandidates(tableIndex).stream()
          .filter(nodeId -> hasFreeSlot(getNode(nodeId), nowNanos))
          .min(Comparator.comparingInt(nodeId -> getNode(nodeId).runningCount))
          .ifPresent(
              nodeId -> {
                getNode(nodeId).runningCount++;
                pendingTables.remove(tableIndex);
                assignments.add(new Assignment(tableIndex, nodeId));
              });
    }
    return assignments;
  }

  void recordSuccess(Assignment assignment) {
    getNode(assignment.nodeId).runningCount--;
  }

  /**
   * The slots of the node are occupied, for example by attempts whose leases have yet to expire.
   */
  void recordRefusal(Assignment assignment, long nowNanos) {
    returnTask(assignment, nowNanos);
  }

  /** The node has no memory for the task, so it gets no more at once than it still runs. */
  void recordMemoryShortage(Assignment assignment, long nowNanos) {
    NodeState node = returnTask(assignment, nowNanos);
    node.slotCount = Math.max(1, node.runningCount);
  }

  /** Returns whether the task will run again. */
  boolean recordFailure(Assignment assignment, long nowNanos) {
    returnTask(assignment, nowNanos);
    Failures failures = failuresByTable.computeIfAbsent(assignment.tableIndex, _ -> new Failures());
    failures.nodeIds.add(assignment.nodeId);
    if (!failures.nodeIds.containsAll(listNodeIds(assignment.tableIndex))) {
      return true;
    }
    failures.nodeIds.clear();
    if (failures.deadlineNanos == null) {
      failures.deadlineNanos = nowNanos + TIMEOUT_NANOS;
    }
    return nowNanos - failures.deadlineNanos < 0;
  }

  private NodeState returnTask(Assignment assignment, long nowNanos) {
    pendingTables.add(assignment.tableIndex);
    NodeState node = getNode(assignment.nodeId);
    node.runningCount--;
    node.pauseEndNanos = nowNanos + PAUSE_NANOS;
    return node;
  }

  private List<Integer> listCandidates(int tableIndex) {
    Failures failures = failuresByTable.get(tableIndex);
    return listNodeIds(tableIndex).stream()
        .filter(nodeId -> failures == null || !failures.nodeIds.contains(nodeId))
        .toList();
  }

  private List<Integer> listNodeIds(int tableIndex) {
    return plan.placement().get((int) ((long) tableIndex * plan.placement().size() / tableCount));
  }

  private NodeState getNode(int nodeId) {
    return nodesById.computeIfAbsent(
        nodeId,
        _ -> {
          NodeState node = new NodeState();
          node.slotCount = plan.slotCount();
          return node;
        });
  }

  private static boolean hasFreeSlot(NodeState node, long nowNanos) {
    return node.runningCount < node.slotCount
        && (node.pauseEndNanos == null || nowNanos - node.pauseEndNanos >= 0);
  }
}
