package io.purgedb.cluster;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * One committed state of the metadata group.
 *
 * @param version increases with every change
 * @param clusterId random, chosen when the cluster is created
 * @param databases by name
 * @param properties cluster-wide JSON values by name
 */
public record ClusterMetadata(
    long version,
    String clusterId,
    SortedMap<Integer, NodeInfo> nodes,
    SortedMap<String, DatabaseInfo> databases,
    Map<String, String> properties) {

  /** Returns the ids of the nodes that vote in the metadata group, in ascending order. */
  public List<Integer> getVoterIds() {
    return nodes.values().stream().filter(NodeInfo::isVoter).map(NodeInfo::id).toList();
  }
}
