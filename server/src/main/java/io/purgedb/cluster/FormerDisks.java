package io.purgedb.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * Lists the disks that left the cluster with their data. The cluster property {@code
 * _erased_node/<node id>} exists for each node that erased its copies before its removal.
 */
public final class FormerDisks {
  private FormerDisks() {}

  static String formatErasureProperty(int nodeId) {
    return "_erased_node/" + nodeId;
  }

  /** Returns the departed nodes without a recorded erasure, in ascending order. */
  public static List<Integer> listUnerasedNodeIds(ClusterMetadata state) {
    return state.listDepartedNodeIds().stream()
        .filter(nodeId -> !state.properties().containsKey(formatErasureProperty(nodeId)))
        .toList();
  }

  /** Returns the nodes of which a data directory was ever declared lost, in ascending order. */
  public static List<Integer> listDeclaredNodeIds(ClusterMetadata state) {
    return Stream.concat(state.nodes().keySet().stream(), state.removedNodeIds().stream())
        .filter(nodeId -> LostDisks.getGeneration(state, nodeId) > 0)
        .sorted()
        .toList();
  }
}
