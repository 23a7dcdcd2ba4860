package io.purgedb.admin;

import io.purgedb.cluster.Move;
import io.purgedb.replication.copy.CopyStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shard without a majority of intact copies, so that a saved change may be on no remaining disk.
 * Until the target of a move has recovered, it is also lost or unknown if its source is.
 *
 * @param lostNodes the nodes whose copies lost saved changes or were declared lost
 * @param unknownNodes the other nodes that reported no copy
 */
public record ShardLoss(
    String database, int shard, List<Integer> lostNodes, List<Integer> unknownNodes) {
  private static final int MAX_NAMED_SHARD_COUNT = 10;

  /**
   * Returns the {@code selected} shards that have no intact majority without {@code lostNodeIds}.
   */
  static List<ShardLoss> listLosses(
      ClusterReport report, Set<Integer> lostNodeIds, Predicate<ClusterReport.Shard> selected) {
    List<ShardLoss> losses = new ArrayList<>();
    for (ClusterReport.Shard shard :
        report.groupShards().values().stream().flatMap(List::stream).filter(selected).toList()) {
      List<Integer> lostNodes = new ArrayList<>();
      List<Integer> unknownNodes = new ArrayList<>();
      for (int nodeId : new TreeSet<>(shard.nodeIds())) {
        Optional<CopyReport> copy =
            shard.copies().stream().filter(each -> each.node() == nodeId).findAny();
        List<Integer> holderIds = listHolderIds(report, shard, nodeId);
        if (!Collections.disjoint(lostNodeIds, holderIds)
            || copy.filter(CopyReport::hasLostState).isPresent()) {
          lostNodes.add(nodeId);
        } else if (copy.isEmpty() || !report.nodes().keySet().containsAll(holderIds)) {
          unknownNodes.add(nodeId);
        }
      }
      if (lostNodes.size() + unknownNodes.size() >= shard.getQuorumSize()) {
        losses.add(new ShardLoss(shard.database(), shard.index(), lostNodes, unknownNodes));
      }
    }
    return losses;
  }

  /** Returns whether one of {@code nodeIds} may hold a saved change of {@code shard}. */
  static boolean hasHolderAmong(
      ClusterReport report, ClusterReport.Shard shard, List<Integer> nodeIds) {
    return shard.nodeIds().stream()
        .anyMatch(nodeId -> !Collections.disjoint(listHolderIds(report, shard, nodeId), nodeIds));
  }

  /** Returns {@code nodeId}, and the source of a move whose handover its copy may still need. */
  private static List<Integer> listHolderIds(
      ClusterReport report, ClusterReport.Shard shard, int nodeId) {
    Move move =
        Objects.requireNonNull(report.metadata().databases().get(shard.database()))
            .moves()
            .get(shard.index());
    if (move == null || move.targetNodeId() != nodeId) {
      return List.of(nodeId);
    }
    boolean hasRecovered =
        shard.copies().stream()
            .anyMatch(copy -> copy.node() == nodeId && copy.state() != CopyStatus.State.RECOVERING);
    return hasRecovered ? List.of(nodeId) : List.of(nodeId, move.sourceNodeId());
  }

  /** Returns what an operator accepts with {@code losses}, or null if there are none. */
  static @Nullable String formatWarning(List<ShardLoss> losses) {
    return losses.isEmpty()
        ? null
        : "In "
            + formatShards(losses)
            + ", a change that only those nodes held is gone: a purged document may come back, a saved"
            + " write may be missing or have an earlier revision, and in _users a deleted user or a"
            + " former password may be valid again. Repeat the purges, erasure orders and user changes"
            + " since the remaining copy was last current, before clients return.";
  }

  static String formatShards(List<ShardLoss> losses) {
    return losses.stream()
        .limit(MAX_NAMED_SHARD_COUNT)
        .map(ShardLoss::formatShard)
        .collect(
            Collectors.joining(
                ", ",
                losses.size()
                    + " shard(s), "
                    + (losses.size() > MAX_NAMED_SHARD_COUNT ? "including " : "namely "),
                ""));
  }

  private String formatShard() {
    return "%s/%d (lost on nodes %s%s)"
        .formatted(
            database,
            shard,
            lostNodes,
            unknownNodes.isEmpty() ? "" : ", unknown on nodes " + unknownNodes);
  }
}
