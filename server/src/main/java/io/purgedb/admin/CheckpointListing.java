package io.purgedb.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checkpoints, and their totals by consumer. It lacks those held by {@code unreachableNodes}. */
public record CheckpointListing(
    List<Summary> summary, List<CheckpointReport> checkpoints, List<Integer> unreachableNodes) {

  /**
   * The checkpoints of one consumer.
   *
   * @param consumer {@code peer} for the checkpoints of a node on other nodes, or else their name
   * @param database null for a peer, whose checkpoints in all databases are summed
   * @param node the peer, or else the node that holds the checkpoints
   */
  public record Summary(
      String consumer,
      @Nullable String database,
      int node,
      int checkpointCount,
      long laggingCount,
      long expiredCount,
      long lag,
      long pinnedBytes,
      long maxStalledSeconds) {}

  private record Group(String consumer, @Nullable String database, int node) {}

  public static CheckpointListing create(
      List<CheckpointReport> checkpoints, List<Integer> unreachableNodes) {
    Map<Group, List<CheckpointReport>> groups =
        new TreeMap<>(
            Comparator.comparing(Group::consumer)
                .thenComparing(group -> String.valueOf(group.database()))
                .thenComparingInt(Group::node));
    for (CheckpointReport checkpoint : checkpoints) {
      Integer peerNode = checkpoint.consumerNode();
      Group group =
          peerNode != null
              ? new Group("peer", null, peerNode)
              : new Group(checkpoint.consumer(), checkpoint.database(), checkpoint.node());
      groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(checkpoint);
    }
    List<Summary> summary = new ArrayList<>();
    groups.forEach((group, members) -> summary.add(summarizeGroup(group, members)));
    Comparator<CheckpointReport> order =
        Comparator.comparing(CheckpointReport::database)
            .thenComparingInt(CheckpointReport::shard)
            .thenComparingInt(CheckpointReport::node);
    return new CheckpointListing(
        summary, checkpoints.stream().sorted(order).toList(), unreachableNodes);
  }

  private static Summary summarizeGroup(Group group, List<CheckpointReport> members) {
    return new Summary(
        group.consumer(),
        group.database(),
        group.node(),
        members.size(),
        members.stream().filter(each -> each.state() == CheckpointReport.State.LAGGING).count(),
        members.stream().filter(each -> each.state() == CheckpointReport.State.EXPIRED).count(),
        members.stream().mapToLong(CheckpointReport::lag).sum(),
        members.stream().mapToLong(CheckpointReport::pinnedBytes).sum(),
        members.stream().mapToLong(CheckpointReport::stalledSeconds).max().orElse(0));
  }
}
