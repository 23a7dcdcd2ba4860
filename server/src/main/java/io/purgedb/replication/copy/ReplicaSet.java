package io.purgedb.replication.copy;

import io.purgedb.cluster.NodeInfo;
import io.purgedb.model.ShardId;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The nodes that hold one shard, and the order in which this worker prefers to use them. */
public final class ReplicaSet {
  /** How long a remote copy is avoided after it declined a request or reported catch-up. */
  private static final long AVOIDANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int RANK_PREFERRED = 0;
  private static final int RANK_AVOIDED = 1;

  /** After its own outage a node avoids both peers too, but they are current and it is not. */
  private static final int RANK_STALE_LOCAL = 2;

  private static final int RANK_UNRESPONSIVE = 3;

  final RetryBudget retryBudget;

  private final ShardId shard;
  private final int[] nodeIds;
  private final long nodeSetHash;
  private final @Nullable ShardCopy localCopy;
  private final Rpc rpc;
  private final int[] localFirstOrder;
  private final int[] placementOrder;
  private final long[] avoidedUntilNanos;

  ReplicaSet(
      ShardId shard,
      List<Integer> nodeIds,
      Map<Integer, NodeInfo> nodesById,
      @Nullable ShardCopy localCopy,
      Rpc rpc,
      long nowNanos) {
    this.shard = shard;
    this.nodeIds = nodeIds.stream().mapToInt(Integer::intValue).toArray();
    this.nodeSetHash = nodeIds.stream().mapToLong(id -> HashCommon.murmurHash3(id + 1L)).sum();
    this.localCopy = localCopy;
    this.rpc = rpc;
    retryBudget = new RetryBudget(nowNanos);
    int copyCount = nodeIds.size();
    // A fixed order keeps a node's messages on few connections, where they share system calls.
    int firstIndex =
        localCopy != null
            ? localCopy.getCopyIndex()
            : findNearestCopy(nodeIds, nodesById, rpc.getLocalNodeId());
    int step =
        localCopy != null ? 1 : selectStep(nodeIds, firstIndex, nodesById, rpc.getLocalNodeId());
    localFirstOrder = new int[copyCount];
    placementOrder = new int[copyCount];
    avoidedUntilNanos = new long[copyCount];
    for (int index = 0; index < copyCount; index++) {
      localFirstOrder[index] = Math.floorMod(firstIndex + step * index, copyCount);
      placementOrder[index] = (shard.index() + index) % copyCount;
      avoidedUntilNanos[index] = nowNanos;
    }
  }

  /**
   * Returns the index of a copy in the zone of {@code localNodeId} if there is one. All shards of a
   * replica set yield the same node, so a node sends requests to about a third of the others.
   */
  public static int findNearestCopy(
      List<Integer> nodeIds, Map<Integer, NodeInfo> nodesById, int localNodeId) {
    NodeInfo local = nodesById.get(localNodeId);
    List<Integer> candidates = new ArrayList<>();
    for (int nodeId : nodeIds) {
      NodeInfo node = nodesById.get(nodeId);
      if (local != null && node != null && node.zone().equals(local.zone())) {
        candidates.add(nodeId);
      }
    }
    if (candidates.isEmpty()) {
      candidates.addAll(nodeIds);
    }
    Collections.sort(candidates);
    return nodeIds.indexOf(candidates.get(localNodeId % candidates.size()));
  }

  /**
   * Returns the direction from {@code firstIndex} to the second copy. Of two replica sets, the
   * nodes of one choose the next zone and those of the other the previous one. So pairs of nodes
   * choose each other, and their requests share packets with their responses.
   */
  private static int selectStep(
      List<Integer> nodeIds, int firstIndex, Map<Integer, NodeInfo> nodesById, int localNodeId) {
    List<Integer> idsByZone = new ArrayList<>(nodeIds);
    idsByZone.sort(
        Comparator.comparing(
            nodeId -> nodesById.containsKey(nodeId) ? nodesById.get(nodeId).zone() : ""));
    int firstId = nodeIds.get(firstIndex);
    int zoneIndex = idsByZone.indexOf(firstId) + (localNodeId < firstId ? 1 : -1);
    return nodeIds.indexOf(idsByZone.get(Math.floorMod(zoneIndex, nodeIds.size()))) - firstIndex;
  }

  public boolean hasLocalCopy() {
    return localCopy != null;
  }

  /** Returns a hash of the node ids that does not depend on their order. */
  public long getNodeSetHash() {
    return nodeSetHash;
  }

  public ShardId getShard() {
    return shard;
  }

  public int getCopyCount() {
    return nodeIds.length;
  }

  public int getNodeId(int copyIndex) {
    return nodeIds[copyIndex];
  }

  /** Returns the copy indexes, usable ones first and the nearest first among them. Read-only. */
  public int[] getLocalFirstOrder(long nowNanos) {
    return sortByRank(localFirstOrder, null, nowNanos);
  }

  /** As {@link #getLocalFirstOrder(long)}, and avoids the nodes that are slow in {@code health}. */
  public int[] getLocalFirstOrder(PeerHealth health, long nowNanos) {
    return sortByRank(localFirstOrder, health, nowNanos);
  }

  /** Returns the copy indexes, usable ones first, in the same order on every node. Read-only. */
  public int[] getPlacementOrder(long nowNanos) {
    return sortByRank(placementOrder, null, nowNanos);
  }

  public void avoidCopy(int copyIndex, long nowNanos) {
    avoidedUntilNanos[copyIndex] = nowNanos + AVOIDANCE_NANOS;
  }

  public boolean isResponsive(int copyIndex) {
    return rpc.isResponsive(nodeIds[copyIndex]);
  }

  /**
   * Returns whether a request should wait for the copy. That includes a briefly silent copy without
   * which there is no quorum, because a retry would only add to its load.
   */
  public boolean isUsable(int copyIndex) {
    return isResponsive(copyIndex)
        || (rpc.isReachable(nodeIds[copyIndex]) && !isMajority(rpc::isResponsive));
  }

  public boolean hasReachableQuorum() {
    return isMajority(rpc::isReachable);
  }

  /** See {@link Rpc#hasReturningPeer}. */
  boolean mayRegainQuorum() {
    return rpc.hasReturningPeer();
  }

  public boolean isMajorityDown() {
    return isMajority(rpc::isDown);
  }

  private boolean isMajority(IntPredicate isIncluded) {
    int count = 0;
    for (int nodeId : nodeIds) {
      count += isIncluded.test(nodeId) ? 1 : 0;
    }
    return count > nodeIds.length / 2;
  }

  public boolean isPreferred(int copyIndex, @Nullable PeerHealth health, long nowNanos) {
    return getRank(copyIndex, health, nowNanos) == RANK_PREFERRED;
  }

  private int[] sortByRank(int[] order, @Nullable PeerHealth health, long nowNanos) {
    if (order.length == 1
        || (isPreferred(order[0], health, nowNanos) && isPreferred(order[1], health, nowNanos))) {
      return order;
    }
    int[] sorted = new int[order.length];
    int count = 0;
    for (int rank = RANK_PREFERRED; rank <= RANK_UNRESPONSIVE; rank++) {
      for (int copyIndex : order) {
        if (getRank(copyIndex, health, nowNanos) == rank) {
          sorted[count++] = copyIndex;
        }
      }
    }
    return sorted;
  }

  private boolean isPeerBehind(int copyIndex) {
    PeerLink link = localCopy == null ? null : localCopy.findLink(copyIndex);
    return link != null && !link.isPeerCurrent();
  }

  private int getRank(int copyIndex, @Nullable PeerHealth health, long nowNanos) {
    if (localCopy != null && localCopy.getCopyIndex() == copyIndex) {
      if (!localCopy.isServing() || localCopy.isStale()) {
        return RANK_STALE_LOCAL;
      }
    } else if (!isResponsive(copyIndex)) {
      return RANK_UNRESPONSIVE;
    } else if (rpc.hasJustReturned(nodeIds[copyIndex], nowNanos)
        || isPeerBehind(copyIndex)
        || (health != null && health.isAvoided(nodeIds[copyIndex], nowNanos))) {
      return RANK_AVOIDED;
    }
    return nowNanos - avoidedUntilNanos[copyIndex] < 0 ? RANK_AVOIDED : RANK_PREFERRED;
  }
}
