package io.purgedb.cluster;

import static java.util.stream.Collectors.toMap;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Assigns shard copies and voter roles to nodes. Pure and deterministic. */
public final class Placement {
  /** The width of fixed replica sets. */
  static final int MIN_WIDTH = 2;

  private static final int COPY_COUNT = 3;
  private static final int MIN_NODE_COUNT_FOR_FIVE_VOTERS = 9;

  /**
   * A node's position among the failure domains. A node without a zone is a domain of its own.
   *
   * @param rank the number of nodes with a lower id in the same domain
   */
  private record Candidate(NodeInfo node, int domainIndex, int rank) {}

  private Placement() {}

  static boolean isMajority(List<Integer> nodeIds, Predicate<Integer> isIncluded) {
    return nodeIds.stream().filter(isIncluded).count() > nodeIds.size() / 2;
  }

  /** Returns the number of copies of each shard on a cluster of {@code nodeCount} nodes. */
  public static int getCopyCount(int nodeCount) {
    return nodeCount == 1 ? 1 : COPY_COUNT;
  }

  /** Returns {@code nodes} with 1, 3 or 5 voters, spread over the zones. */
  static List<NodeInfo> assignVoters(Collection<NodeInfo> nodes) {
    int voterCount = getVoterCount(nodes.size());
    List<NodeInfo> result = new ArrayList<>();
    for (Candidate candidate : interleaveDomains(nodes)) {
      result.add(candidate.node().withVoterRole(result.size() < voterCount));
    }
    return result;
  }

  static int getVoterCount(int nodeCount) {
    return nodeCount >= MIN_NODE_COUNT_FOR_FIVE_VOTERS ? 5 : nodeCount >= 3 ? 3 : 1;
  }

  /** Returns the ids of {@code voterCount} of the {@code candidates}, spread over the zones. */
  static List<Integer> selectVoters(Collection<NodeInfo> candidates, int voterCount) {
    return interleaveDomains(candidates).stream()
        .limit(voterCount)
        .map(candidate -> candidate.node().id())
        .toList();
  }

  /** Returns a placement of fixed replica sets, in which all nodes have their full share. */
  public static List<List<Integer>> placeShards(
      Collection<NodeInfo> nodes, Map<String, DatabaseInfo> databases, int shardCount) {
    return placeShards(nodes, databases, shardCount, MIN_WIDTH, Map.of());
  }

  /** Returns the placement of a new database in {@code state}. */
  static List<List<Integer>> placeShards(ClusterMetadata state, int shardCount) {
    List<NodeInfo> nodes = state.getActiveNodes();
    int totalCopyCount =
        shardCount * getCopyCount(nodes.size())
            + nodes.stream().mapToInt(node -> state.databases().getCopyCount(node.id())).sum();
    return placeShards(
        nodes,
        state.databases(),
        shardCount,
        ClusterSettings.read(state).placementWidth(),
        new CopyShares(state).computeOffsets(totalCopyCount));
  }

  /**
   * Returns the {@link DatabaseInfo#placement} of a new database beside {@code databases}.
   *
   * <p>Each node's copies are adjacent in one sequence of slots, as are each domain's nodes, and
   * slot i holds a copy of shard i mod {@code shardCount}. A run of at most {@code shardCount}
   * slots never holds a shard twice, and a replica set changes only where a node's run ends. The
   * {@link PlacementWidener} then mixes the sets.
   */
  private static List<List<Integer>> placeShards(
      Collection<NodeInfo> nodes,
      Map<String, DatabaseInfo> databases,
      int shardCount,
      int width,
      Map<Integer, Integer> offsetsByNodeId) {
    int copyCount = getCopyCount(nodes.size());
    if (nodes.size() < copyCount) {
      throw DatabaseException.createBadRequest(
          "A cluster needs 1 node or at least 3 nodes, but has " + nodes.size() + ".");
    }
    List<Candidate> candidates = interleaveDomains(nodes);
    Map<Integer, Integer> quotas =
        computeQuotas(
            candidates, DatabaseTable.copyOf(databases), offsetsByNodeId, shardCount, copyCount);
    // Nodes that are adjacent in the interleaved order get equal quotas. This order gives them the
    // same shards too, so they form one replica set.
    candidates.sort(
        Comparator.comparingInt((Candidate candidate) -> candidate.domainIndex() % copyCount)
            .thenComparingInt(Candidate::domainIndex));
    List<Integer> slots = new ArrayList<>();
    for (Candidate candidate : candidates) {
      int nodeId = candidate.node().id();
      slots.addAll(Collections.nCopies(quotas.getOrDefault(nodeId, 0), nodeId));
    }
    List<List<Integer>> placement = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      List<Integer> copies = new ArrayList<>();
      for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
        copies.add(slots.get(copyIndex * shardCount + shardIndex));
      }
      placement.add(copies);
    }
    if (width > MIN_WIDTH) {
      PlacementWidener.widenPlacement(
          placement,
          width,
          candidates.stream().collect(toMap(each -> each.node().id(), Candidate::domainIndex)));
    }
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      // Balances the role of first copy over the nodes. The quotient keeps that role from falling
      // on one worker when the worker count is a multiple of copyCount.
      Collections.rotate(
          placement.get(shardIndex), databases.size() + shardIndex + shardIndex / copyCount);
    }
    return placement.stream().map(List::copyOf).toList();
  }

  /** Gives each new copy to the node with the fewest copies whose domain is below its limit. */
  private static Map<Integer, Integer> computeQuotas(
      List<Candidate> candidates,
      DatabaseTable databases,
      Map<Integer, Integer> offsetsByNodeId,
      int shardCount,
      int copyCount) {
    Map<Integer, Integer> loads = new HashMap<>(offsetsByNodeId);
    for (Candidate candidate : candidates) {
      loads.merge(
          candidate.node().id(), databases.getCopyCount(candidate.node().id()), Integer::sum);
    }
    int domainCount = (int) candidates.stream().filter(candidate -> candidate.rank() == 0).count();
    int domainLimit = shardCount * Math.ceilDiv(copyCount, domainCount);
    int[] domainQuotas = new int[domainCount];
    Map<Integer, Integer> quotas = new HashMap<>();
    for (int count = 0; count < shardCount * copyCount; count++) {
      Candidate selected =
          candidates.stream()
              .filter(candidate -> domainQuotas[candidate.domainIndex()] < domainLimit)
              .filter(candidate -> quotas.getOrDefault(candidate.node().id(), 0) < shardCount)
              .min(Comparator.comparingInt(entry -> loads.getOrDefault(entry.node().id(), 0)))
              .orElseThrow();
      domainQuotas[selected.domainIndex()]++;
      quotas.merge(selected.node().id(), 1, Integer::sum);
      loads.merge(selected.node().id(), 1, Integer::sum);
    }
    return quotas;
  }

  /** Returns the first node of every domain, then the second node of every domain, and so on. */
  private static List<Candidate> interleaveDomains(Collection<NodeInfo> nodes) {
    Map<Object, List<NodeInfo>> domains = new LinkedHashMap<>();
    for (NodeInfo node : nodes.stream().sorted(Comparator.comparingInt(NodeInfo::id)).toList()) {
      Object domain = node.zone().isEmpty() ? node : node.zone();
      domains.computeIfAbsent(domain, _ -> new ArrayList<>()).add(node);
    }
    List<Candidate> candidates = new ArrayList<>();
    int domainIndex = 0;
    for (List<NodeInfo> domainNodes : domains.values()) {
      for (int rank = 0; rank < domainNodes.size(); rank++) {
        candidates.add(new Candidate(domainNodes.get(rank), domainIndex, rank));
      }
      domainIndex++;
    }
    candidates.sort(Comparator.comparingInt(Candidate::rank));
    return candidates;
  }
}
