package io.purgedb.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lists the disks that left the cluster with their data. The cluster property {@code
 * _erased_node/<node id>} exists for each node that erased its copies before its removal, and
 * {@code _replaced_directory/<node id>} for each node that has run on more than one data directory.
 */
public final class FormerDisks {
  private static final String REPLACED_PREFIX = "_replaced_directory/";

  private FormerDisks() {}

  static String formatHostProperty(int nodeId) {
    return "_removed_host/" + nodeId;
  }

  /** Returns the last host of each removed node. Releases before 0.5.0 recorded none. */
  public static Map<Integer, String> getRemovedHosts(ClusterMetadata state) {
    Map<Integer, String> hostsByNodeId = new TreeMap<>();
    for (int nodeId : state.removedNodeIds()) {
      hostsByNodeId.computeIfAbsent(nodeId, id -> state.properties().get(formatHostProperty(id)));
    }
    return hostsByNodeId;
  }

  static String formatErasureProperty(int nodeId) {
    return "_erased_node/" + nodeId;
  }

  static boolean isRemovedAndErased(ClusterMetadata state, int nodeId) {
    return state.properties().containsKey(formatErasureProperty(nodeId));
  }

  /** Returns the departed nodes without a recorded erasure, in ascending order. */
  public static List<Integer> listUnerasedNodeIds(ClusterMetadata state) {
    return state.listDepartedNodeIds().stream()
        .filter(nodeId -> !isRemovedAndErased(state, nodeId))
        .toList();
  }

  /** Returns the nodes of which a data directory was ever declared lost, in ascending order. */
  public static List<Integer> listDeclaredNodeIds(ClusterMetadata state) {
    return listNodeIds(state, nodeId -> LostDisks.getGeneration(state, nodeId) > 0);
  }

  /** Returns the nodes that have reported a replaced data directory, in ascending order. */
  public static List<Integer> listReplacedNodeIds(ClusterMetadata state) {
    return listNodeIds(state, nodeId -> state.properties().containsKey(REPLACED_PREFIX + nodeId));
  }

  public static MetadataCommand createReplacementCommand(int nodeId) {
    return new MetadataCommand.SetClusterProperty(REPLACED_PREFIX + nodeId, null, "true");
  }

  private static List<Integer> listNodeIds(ClusterMetadata state, Predicate<Integer> isIncluded) {
    return Stream.concat(state.nodes().keySet().stream(), state.removedNodeIds().stream())
        .filter(isIncluded)
        .sorted()
        .toList();
  }
}
