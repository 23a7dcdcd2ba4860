package io.purgedb.coordinator.fanout;

import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.cluster.load.LoadReport;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Redirects part of the queries of a loaded copy to the other copies. Each copy is the nearest for
 * a third of the coordinators, so it then gets queries in proportion to its {@link
 * LoadReport.QueryLoad#computeCapacity capacity}, and copies with similar loads exchange none.
 *
 * @param seed makes the choice random for each request, and equal for its rounds
 */
record LoadBalance(ClusterLoad load, long seed) {
  static final LoadBalance NONE = new LoadBalance(ClusterLoad.UNKNOWN, 0);

  /** A copy keeps all of its queries down to this share of the mean capacity. */
  private static final double TOLERANCE = 0.7;

  /** The queue time from which a node sends backlog notices, if it still answers. */
  private static final int BACKLOG_LATENCY_MICROS = 1_000_000;

  /**
   * Adds the nodes whose queries wait as in a backlog, and those that decline most of what the
   * others answer. Such a node, as in a catch-up, sends no notice, and would let an overload pass
   * on to the other copies.
   */
  void addStalledNodes(BitSet nodeIds) {
    double meanAnsweredShare =
        load.reports().values().stream()
            .mapToDouble(report -> report.queryLoad().answeredShare())
            .average()
            .orElse(0);
    load.reports()
        .forEach(
            (nodeId, report) -> {
              if (report.queryLoad().latencyMicros() > BACKLOG_LATENCY_MICROS
                  || report.queryLoad().answeredShare() < meanAnsweredShare / 2) {
                nodeIds.set(nodeId);
              }
            });
  }

  boolean hasReports() {
    return !load.reports().isEmpty();
  }

  /** Returns {@code nearestId}, or another available one of a shard's {@code nodeIds}. */
  int selectNode(int nearestId, List<Integer> nodeIds, IntPredicate isAvailable) {
    double[] capacities = new double[nodeIds.size()];
    double capacitySum = 0;
    int availableCount = 0;
    for (int index = 0; index < capacities.length; index++) {
      LoadReport report = load.reports().get(nodeIds.get(index));
      if (report != null && isAvailable.test(nodeIds.get(index))) {
        capacities[index] = report.queryLoad().computeCapacity();
        capacitySum += capacities[index];
        availableCount++;
      }
    }
    double nearestCapacity = capacities[nodeIds.indexOf(nearestId)];
    double meanCapacity = capacitySum / availableCount;
    // One draw decides for all shards of a node, so that a redirection saves its message.
    if (nearestCapacity == 0
        || drawFraction(nearestId) * TOLERANCE * meanCapacity < nearestCapacity) {
      return nearestId;
    }
    // The lowest score wins with a probability in proportion to the surplus. Its draw depends only
    // on the node, so the shards of a request gather on few nodes.
    int selectedId = nearestId;
    double minScore = Double.POSITIVE_INFINITY;
    for (int index = 0; index < capacities.length; index++) {
      double surplus = capacities[index] - meanCapacity;
      if (surplus > 0) {
        double score = -StrictMath.log(1 - drawFraction(~nodeIds.get(index))) / surplus;
        if (score < minScore) {
          minScore = score;
          selectedId = nodeIds.get(index);
        }
      }
    }
    return selectedId;
  }

  /** Returns a number from 0 to below 1 that depends only on the seed and {@code key}. */
  private double drawFraction(int key) {
    return (HashCommon.murmurHash3(seed + key) >>> 11) * 0x1p-53;
  }
}
