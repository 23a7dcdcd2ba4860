package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.model.FeatureLevels;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Records the declarations of {@link LostDisks} that a voter, or a holder of one of the node's
 * shards, may lack. The declared machine can form a quorum with that member, whatever its successor
 * under the same node id confirms. Needs feature level 6.
 */
final class UnconfirmedDeclarations {
  /** With a node id: the cluster property that holds the number of its declarations. */
  private static final String PREFIX = "_unconfirmed_declaration/";

  private UnconfirmedDeclarations() {}

  static boolean includesNode(ClusterMetadata state, int nodeId) {
    return state.properties().containsKey(PREFIX + nodeId);
  }

  /** Returns the properties of {@code next}, with the records of its new declarations. */
  static Map<String, String> addRecords(ClusterMetadata previous, ClusterMetadata next) {
    Set<Integer> nodeIds = new TreeSet<>(previous.nodes().keySet());
    nodeIds.removeIf(
        id -> LostDisks.countDeclarations(next, id) <= LostDisks.countDeclarations(previous, id));
    if (nodeIds.isEmpty() || !previous.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      return next.properties();
    }
    Map<String, String> properties = new TreeMap<>(LostQuorums.addRecords(next, nodeIds));
    nodeIds.forEach(
        id -> properties.put(PREFIX + id, Long.toString(LostDisks.countDeclarations(next, id))));
    return Collections.unmodifiableMap(properties);
  }

  /** Removes one record of another node than {@code localNodeId}, if its peers confirm it. */
  static CompletableFuture<?> removeConfirmedRecord(
      MetadataService metadata, MetadataDistributor distributor, int localNodeId) {
    ClusterMetadata state = metadata.getCurrent();
    Set<Integer> nodeIds = new TreeSet<>(state.nodes().keySet());
    nodeIds.removeIf(id -> id == localNodeId || !includesNode(state, id));
    if (nodeIds.isEmpty() || !state.getVoterIds().contains(localNodeId)) {
      return CompletableFuture.completedFuture(null);
    }
    return distributor
        .broadcastState()
        .thenCompose(
            confirmedIds ->
                nodeIds.stream()
                    .filter(id -> confirmedIds.containsAll(listPeerIds(state, id)))
                    .findFirst()
                    .map(id -> PREFIX + id)
                    .map(name -> new SetClusterProperty(name, state.properties().get(name), null))
                    .map(metadata::submit)
                    .orElseGet(() -> CompletableFuture.completedFuture(state)));
  }

  /** Omits the lost peers, with which {@code nodeId} is among the {@link LostQuorums}. */
  private static Set<Integer> listPeerIds(ClusterMetadata state, int nodeId) {
    Set<Integer> peerIds = new TreeSet<>(state.getVoterIds());
    for (DatabaseInfo database : state.databases().values()) {
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        Set<Integer> holderIds = LostQuorums.listHolderIds(database, shardIndex);
        if (holderIds.contains(nodeId)) {
          peerIds.addAll(holderIds);
        }
      }
    }
    peerIds.removeIf(
        id -> id == nodeId || state.hasDeparted(id) || LostDisks.isDeclared(state, id));
    return peerIds;
  }
}
