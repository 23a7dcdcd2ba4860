package io.purgedb.coordinator.fanout;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Assigns shards to nodes. A shard goes to its preferred copy, else to the local copy, else to that
 * in the local zone, else to the node that holds most of the unassigned shards (a greedy set
 * cover). The {@link LoadBalance} may then move a shard without a preferred copy. A node that is
 * not responsive is chosen only for a shard that has no other candidate.
 */
final class CopySelector {
  private final int localNodeId;
  private final IntPredicate isResponsive;
  private final IntPredicate isInLocalZone;
  private final LoadBalance balance;

  CopySelector(
      int localNodeId, IntPredicate isResponsive, IntPredicate isInLocalZone, LoadBalance balance) {
    this.balance = balance;
    this.isInLocalZone = isInLocalZone;
    this.localNodeId = localNodeId;
    this.isResponsive = isResponsive;
  }

  /**
   * Returns the shards for each node id, or null if {@code excludedNodes} holds every copy of one
   * of {@code shards}.
   */
  @Nullable Int2ObjectMap<BitSet> assignShards(
      List<List<Integer>> placement,
      BitSet shards,
      IntUnaryOperator getPreferredCopy,
      BitSet excludedNodes) {
    Int2ObjectMap<BitSet> assignment = new Int2ObjectLinkedOpenHashMap<>(4);
    Int2ObjectMap<BitSet> candidates = new Int2ObjectLinkedOpenHashMap<>(4);
    for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
      List<Integer> nodeIds = placement.get(shard);
      int copyIndex = getPreferredCopy.applyAsInt(shard);
      if (copyIndex >= 0
          && copyIndex < nodeIds.size()
          && (assignment.containsKey((int) nodeIds.get(copyIndex))
              || isAvailable(nodeIds.get(copyIndex), excludedNodes))) {
        addShard(assignment, nodeIds.get(copyIndex), shard);
        continue;
      }
      int nearNodeId = findNearNode(nodeIds, excludedNodes);
      if (nearNodeId >= 0) {
        addShard(assignment, nearNodeId, shard);
      } else if (!addCandidates(candidates, nodeIds, shard, excludedNodes)) {
        return null;
      }
    }
    while (!candidates.isEmpty()) {
      int nodeId = selectEquivalentCandidate(candidates, findLargestCandidate(candidates));
      BitSet covered = candidates.remove(nodeId);
      assignment.computeIfAbsent(nodeId, _ -> new BitSet()).or(covered);
      candidates.values().forEach(remaining -> remaining.andNot(covered));
      candidates.values().removeIf(BitSet::isEmpty);
    }
    return balance.hasReports()
        ? balanceLoad(assignment, placement, getPreferredCopy, excludedNodes)
        : assignment;
  }

  private Int2ObjectMap<BitSet> balanceLoad(
      Int2ObjectMap<BitSet> nearest,
      List<List<Integer>> placement,
      IntUnaryOperator getPreferredCopy,
      BitSet excludedNodes) {
    Int2ObjectMap<BitSet> assignment = new Int2ObjectLinkedOpenHashMap<>(nearest.size());
    IntPredicate isAvailable = nodeId -> isAvailable(nodeId, excludedNodes);
    for (Int2ObjectMap.Entry<BitSet> entry : nearest.int2ObjectEntrySet()) {
      BitSet shards = entry.getValue();
      for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
        int nodeId =
            getPreferredCopy.applyAsInt(shard) < 0
                ? balance.selectNode(entry.getIntKey(), placement.get(shard), isAvailable)
                : entry.getIntKey();
        addShard(assignment, nodeId, shard);
      }
    }
    return assignment;
  }

  /** Returns the local node, else a node of its zone, if that is available; or else -1. */
  private int findNearNode(List<Integer> nodeIds, BitSet excludedNodes) {
    if (nodeIds.contains(localNodeId) && isAvailable(localNodeId, excludedNodes)) {
      return localNodeId;
    }
    for (int nodeId : nodeIds) {
      if (isInLocalZone.test(nodeId) && isAvailable(nodeId, excludedNodes)) {
        return nodeId;
      }
    }
    return -1;
  }

  private boolean isAvailable(int nodeId, BitSet excludedNodes) {
    return !excludedNodes.get(nodeId) && isResponsive.test(nodeId);
  }

  private boolean addCandidates(
      Int2ObjectMap<BitSet> candidates, List<Integer> nodeIds, int shard, BitSet excludedNodes) {
    boolean hasCandidate = false;
    for (int nodeId : nodeIds) {
      if (isAvailable(nodeId, excludedNodes)) {
        addShard(candidates, nodeId, shard);
        hasCandidate = true;
      }
    }
    for (int index = 0; !hasCandidate && index < nodeIds.size(); index++) {
      if (!excludedNodes.get(nodeIds.get(index))) {
        addShard(candidates, nodeIds.get(index), shard);
        hasCandidate = true;
      }
    }
    return hasCandidate;
  }

  /**
   * Breaks a tie by the distance from the local node id, so that coordinators choose differently.
   */
  private int findLargestCandidate(Int2ObjectMap<BitSet> candidates) {
    int bestNodeId = -1;
    int bestCount = 0;
    for (Int2ObjectMap.Entry<BitSet> candidate : candidates.int2ObjectEntrySet()) {
      int nodeId = candidate.getIntKey();
      int count = candidate.getValue().cardinality();
      boolean isNearer =
          Integer.compareUnsigned(nodeId - localNodeId, bestNodeId - localNodeId) < 0;
      if (count > bestCount || (count == bestCount && isNearer)) {
        bestNodeId = nodeId;
        bestCount = count;
      }
    }
    return bestNodeId;
  }

  /**
   * Selects among the nodes with the same shards as {@code nodeId} by the local node id. The
   * distance would select the same node of a replica set for all coordinators outside it.
   */
  private int selectEquivalentCandidate(Int2ObjectMap<BitSet> candidates, int nodeId) {
    BitSet shards = candidates.get(nodeId);
    int[] nodeIds =
        candidates
            .keySet()
            .intStream()
            .filter(id -> candidates.get(id).equals(shards))
            .sorted()
            .toArray();
    return nodeIds[localNodeId % nodeIds.length];
  }

  private static void addShard(Int2ObjectMap<BitSet> shardsByNode, int nodeId, int shard) {
    shardsByNode.computeIfAbsent(nodeId, _ -> new BitSet()).set(shard);
  }
}
