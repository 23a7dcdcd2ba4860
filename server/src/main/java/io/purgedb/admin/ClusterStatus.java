package io.purgedb.admin;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.cluster.load.LoadReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster as one node sees it.
 *
 * @param isConverged whether every node answered, every copy serves, holds all saved changes and
 *     syncs from both peers, none moves, and every index is ready
 * @param copies the copies on reachable nodes
 */
public record ClusterStatus(
    boolean isConverged,
    boolean hasMetadataMajority,
    List<Integer> unreachableNodes,
    Convergence convergence,
    List<Node> nodes,
    List<Database> databases,
    List<WaitingMove> waitingMoves,
    List<CopyReport> copies) {

  /** A member. {@code totals} and {@code load} are null if it is unreachable. */
  public record Node(
      int id,
      String host,
      String zone,
      NodeInfo.State membership,
      @Nullable Totals totals,
      @Nullable Load load) {}

  /** The part of a {@link LoadReport} that concerns operators. */
  public record Load(
      int weight, LoadReport.@Nullable Resource slowResource, LoadReport.Delays delays) {}

  /**
   * The state of a reachable node.
   *
   * @param copies the number of copies in each state that occurs
   * @param indexes the number of indexes in each state that occurs
   */
  public record Totals(
      MetadataService.VoterState voterState,
      Map<String, Long> copies,
      Map<String, Long> indexes,
      Convergence convergence,
      long documentCount,
      long registryCount,
      long purgeLogCount,
      long purgeLogBytes,
      long liveBytes,
      long logBytes,
      long indexBytes,
      long freeBytes,
      @Nullable EncryptionReport encryption,
      boolean acceptsWrites) {

    public static Totals create(WorkerReport node) {
      List<CopyReport> copies = node.copies();
      List<CopyReport.Index> indexes =
          copies.stream().flatMap(copy -> copy.indexes().stream()).toList();
      return new Totals(
          node.voterState(),
          countStates(copies.stream().map(CopyReport::state)),
          countStates(indexes.stream().map(CopyReport.Index::state)),
          node.convergence(),
          copies.stream().mapToLong(CopyReport::documentCount).sum(),
          copies.stream().mapToLong(CopyReport::registryCount).sum(),
          copies.stream().mapToLong(CopyReport::purgeLogCount).sum(),
          copies.stream().mapToLong(CopyReport::purgeLogBytes).sum(),
          copies.stream().mapToLong(CopyReport::liveBytes).sum(),
          node.logBytes(),
          indexes.stream().mapToLong(CopyReport.Index::diskBytes).sum(),
          node.freeBytes(),
          node.encryption(),
          node.acceptsWrites());
    }
  }

  /**
   * A database.
   *
   * @param placement for each shard, the node of each copy
   * @param copies the number of copies in each state that occurs, including {@code unreachable}
   */
  public record Database(
      String name,
      List<List<Integer>> placement,
      Map<String, Long> copies,
      int moveCount,
      List<Integer> shardsWithoutQuorum) {}

  public static ClusterStatus create(ClusterReport report) {
    return createWithLoad(report, ClusterLoad.UNKNOWN);
  }

  public static ClusterStatus createWithLoad(ClusterReport report, ClusterLoad clusterLoad) {
    List<Node> nodes = new ArrayList<>();
    for (NodeInfo member : report.metadata().nodes().values()) {
      WorkerReport node = report.nodes().get(member.id());
      LoadReport load = clusterLoad.reports().get(member.id());
      nodes.add(
          new Node(
              member.id(),
              member.host(),
              member.zone(),
              member.state(),
              node == null ? null : Totals.create(node),
              load == null ? null : new Load(load.weight(), load.slowResource(), load.delays())));
    }
    List<Database> databases = new ArrayList<>();
    List<CopyReport> copies = new ArrayList<>();
    Map<String, List<ClusterReport.Shard>> shardsByDatabase = report.groupShards();
    shardsByDatabase.forEach(
        (name, shards) -> {
          databases.add(
              describeDatabase(
                  Objects.requireNonNull(report.metadata().databases().get(name)), shards));
          shards.forEach(shard -> copies.addAll(shard.copies()));
        });
    Convergence convergence =
        Convergence.combine(
            report.nodes().values().stream().map(WorkerReport::convergence).toList());
    return new ClusterStatus(
        report.metadata().version() > 0
            && report.getUnreachableNodeIds().isEmpty()
            && convergence.elapsedSeconds() == null
            && databases.stream().allMatch(each -> each.moveCount() == 0)
            && databases.stream().allMatch(each -> each.copies().keySet().equals(Set.of("serving")))
            && shardsByDatabase.values().stream()
                .flatMap(List::stream)
                .allMatch(
                    shard -> shard.listSyncedCopies(List.of()).size() == shard.nodeIds().size())
            && copies.stream().allMatch(CopyReport::hasReadyIndexes),
        report.hasMetadataMajority(List.of()),
        report.getUnreachableNodeIds(),
        convergence,
        nodes,
        databases,
        report.nodes().values().stream().flatMap(node -> node.waitingMoves().stream()).toList(),
        copies);
  }

  private static Database describeDatabase(
      DatabaseInfo database, List<ClusterReport.Shard> shards) {
    Map<String, Long> stateCounts =
        countStates(
            shards.stream().flatMap(shard -> shard.copies().stream()).map(CopyReport::state));
    long missingCount =
        shards.stream().mapToLong(shard -> shard.nodeIds().size() - shard.copies().size()).sum();
    if (missingCount > 0) {
      stateCounts.put("unreachable", missingCount);
    }
    return new Database(
        database.name(),
        shards.stream().map(ClusterReport.Shard::nodeIds).toList(),
        stateCounts,
        database.moves().size(),
        shards.stream()
            .filter(shard -> !shard.hasQuorum())
            .map(ClusterReport.Shard::index)
            .toList());
  }

  private static Map<String, Long> countStates(Stream<? extends Enum<?>> states) {
    return states.collect(
        Collectors.groupingBy(AdminJson::formatConstant, TreeMap::new, Collectors.counting()));
  }
}
