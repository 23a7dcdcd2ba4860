package io.purgedb.admin;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.replication.copy.CopyStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The combined report of each node that answered, by node id. */
public record ClusterReport(ClusterMetadata metadata, SortedMap<Integer, WorkerReport> nodes) {
  /** The reports of one shard's copies on reachable nodes. */
  record Shard(String database, int index, List<Integer> nodeIds, List<CopyReport> copies) {
    int getQuorumSize() {
      return nodeIds.size() / 2 + 1;
    }

    /**
     * Returns the current copies that sync from all their peers, apart from {@code
     * excludedNodeIds}. A copy that is catching up votes, but would need a repair for most
     * requests.
     */
    List<CopyReport> listSyncedCopies(Collection<Integer> excludedNodeIds) {
      List<Integer> includedIds =
          nodeIds.stream().filter(id -> !excludedNodeIds.contains(id)).toList();
      return copies.stream()
          .filter(copy -> includedIds.contains(copy.node()))
          .filter(copy -> copy.state() == CopyStatus.State.SERVING && copy.isCurrent())
          .filter(
              copy ->
                  includedIds.stream()
                      .allMatch(id -> id == copy.node() || copy.connectedNodes().contains(id)))
          .toList();
    }

    boolean hasQuorum() {
      return copies.stream()
              .filter(
                  copy ->
                      copy.state() == CopyStatus.State.SERVING
                          || copy.state() == CopyStatus.State.CATCHING_UP)
              .count()
          >= getQuorumSize();
    }
  }

  private record CopyKey(String database, int shard, int node) {}

  public List<Integer> getUnreachableNodeIds() {
    return metadata.nodes().keySet().stream().filter(id -> !nodes.containsKey(id)).toList();
  }

  public CheckpointListing listCheckpoints(CheckpointFilter filter) {
    return CheckpointListing.create(
        nodes.values().stream()
            .flatMap(node -> node.checkpoints().stream())
            .filter(filter::matches)
            .toList(),
        getUnreachableNodeIds());
  }

  /** Returns whether a majority of the metadata voters votes without {@code excludedNodeIds}. */
  boolean hasMetadataMajority(Collection<Integer> excludedNodeIds) {
    long votingCount =
        nodes.values().stream()
            .filter(node -> node.voterState() == MetadataService.VoterState.VOTING)
            .filter(node -> metadata.getVoterIds().contains(node.node()))
            .filter(node -> !excludedNodeIds.contains(node.node()))
            .count();
    return votingCount > metadata.getVoterIds().size() / 2;
  }

  private static List<Shard> listShards(
      DatabaseInfo database, Map<CopyKey, CopyReport> copiesByKey) {
    List<Shard> shards = new ArrayList<>();
    for (List<Integer> nodeIds : database.placement()) {
      int index = shards.size();
      List<CopyReport> copies =
          nodeIds.stream()
              .map(nodeId -> copiesByKey.get(new CopyKey(database.name(), index, nodeId)))
              .filter(Objects::nonNull)
              .toList();
      shards.add(new Shard(database.name(), index, nodeIds, copies));
    }
    return shards;
  }

  /** Returns the shards of each database, by its name. */
  Map<String, List<Shard>> groupShards() {
    Map<CopyKey, CopyReport> copiesByKey = new HashMap<>();
    for (WorkerReport node : nodes.values()) {
      for (CopyReport copy : node.copies()) {
        copiesByKey.put(new CopyKey(copy.database(), copy.shard(), copy.node()), copy);
      }
    }
    Map<String, List<Shard>> shards = new TreeMap<>();
    metadata.databases().forEach((name, each) -> shards.put(name, listShards(each, copiesByKey)));
    return shards;
  }
}
