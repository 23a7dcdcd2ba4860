package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that an operator wants to hold fewer copies than the mean, because they are slow or
 * full. Placement and moves count such a node as if it held further copies. That offset depends on
 * no placement, so leveling still ends.
 */
public final class CopyShares {
  public static final int FULL_PERCENT = 100;

  private static final String PROPERTY_PREFIX = "copy_share/";

  /** By node id, the offset as a fraction of all copies. */
  private final Map<Integer, Double> offsetFractions = new HashMap<>();

  CopyShares(ClusterMetadata state) {
    List<NodeInfo> nodes = state.getActiveNodes();
    for (NodeInfo node : nodes) {
      int percent = getPercent(state, node.id());
      if (percent < FULL_PERCENT) {
        // The nodes that take the copies then hold more than the mean, which the offset includes.
        long groupSize = countExchangingNodes(nodes, node);
        offsetFractions.put(
            node.id(),
            (1 - (double) percent / FULL_PERCENT)
                * groupSize
                / Math.max(1, groupSize - 1)
                / nodes.size());
      }
    }
  }

  public static int getPercent(ClusterMetadata state, int nodeId) {
    String percent = state.properties().get(PROPERTY_PREFIX + nodeId);
    return percent == null ? FULL_PERCENT : Integer.parseInt(percent);
  }

  /** Returns the command that stores a share. The next change of nodes starts its moves. */
  public static MetadataCommand createCommand(ClusterMetadata state, int nodeId, int percent) {
    MetadataRules.checkRange("`percent`", percent, 0, FULL_PERCENT);
    List<NodeInfo> nodes = state.getActiveNodes();
    NodeInfo node = state.nodes().get(nodeId);
    if (node == null || !node.isActive()) {
      throw DatabaseException.createNotFound("Node " + nodeId + " is not an active member.");
    }
    if (!state.hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      throw DatabaseException.createConflict("A share of copies needs feature level 7.");
    }
    if (percent < FULL_PERCENT
        && (nodes.size() <= Placement.getCopyCount(nodes.size())
            || countExchangingNodes(nodes, node) < 2)) {
      throw DatabaseException.createConflict(
          "No other node can take copies of node " + nodeId + ". Add one to its zone first.");
    }
    String name = PROPERTY_PREFIX + nodeId;
    return new MetadataCommand.SetClusterProperty(
        name,
        state.properties().get(name),
        percent == FULL_PERCENT ? null : Integer.toString(percent));
  }

  /**
   * Returns by node id what to add to its part of {@code copyCount} copies. A node at its full
   * share is absent.
   */
  Map<Integer, Integer> computeOffsets(int copyCount) {
    Map<Integer, Integer> offsets = new HashMap<>();
    offsetFractions.forEach(
        (nodeId, fraction) -> offsets.put(nodeId, (int) (fraction * copyCount)));
    return offsets;
  }

  /** With exactly three zones, each holds one copy of every shard, so copies stay in their zone. */
  private static long countExchangingNodes(List<NodeInfo> nodes, NodeInfo node) {
    boolean hasThreeZones =
        nodes.stream().noneMatch(each -> each.zone().isEmpty())
            && nodes.stream().map(NodeInfo::zone).distinct().count() == 3;
    return hasThreeZones ? nodes.stream().filter(node::sharesZoneWith).count() : nodes.size();
  }
}
