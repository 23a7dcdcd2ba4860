package io.purgedb.admin;

import io.purgedb.cluster.RestoreRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Whether some nodes can stop together while all requests through the others still succeed. */
public record StopSafety(boolean isSafe, List<String> reasons, List<Integer> unreachableNodes) {
  private static final int MAX_NAMED_SHARD_COUNT = 10;

  static StopSafety evaluateReport(ClusterReport report, List<Integer> stoppedNodeIds) {
    List<String> reasons = new ArrayList<>();
    if (report.metadata().version() == 0) {
      reasons.add("The answering node has no cluster metadata yet.");
    }
    // A cut-over leaves a shard two voting copies, and the next move can start after the answer.
    if (!report.metadata().isTopologyStable()) {
      reasons.add("A change of nodes is unfinished, and its moves need every copy.");
    }
    if (!RestoreRules.listStagingDatabases(report.metadata()).isEmpty()) {
      reasons.add(
          "A restore or reshard is unfinished, and needs every node. Wait for it, or run abort-restore.");
    }
    if (!report.hasMetadataMajority(stoppedNodeIds)) {
      reasons.add(
          "The metadata voters " + report.metadata().getVoterIds() + " would have no majority.");
    }
    report
        .groupShards()
        .forEach(
            (database, shards) -> {
              List<Integer> withoutQuorum = new ArrayList<>();
              List<Integer> withoutIndex = new ArrayList<>();
              List<Integer> withoutSpace = new ArrayList<>();
              for (ClusterReport.Shard shard : shards) {
                if (Collections.disjoint(shard.nodeIds(), stoppedNodeIds)) {
                  continue;
                }
                List<CopyReport> remaining = shard.listSyncedCopies(stoppedNodeIds);
                if (remaining.size() < shard.getQuorumSize()) {
                  withoutQuorum.add(shard.index());
                } else if (remaining.stream().noneMatch(CopyReport::hasReadyIndexes)) {
                  withoutIndex.add(shard.index());
                } else if (countWritableCopies(report, remaining) < shard.getQuorumSize()
                    && countWritableCopies(report, shard.copies()) >= shard.getQuorumSize()) {
                  withoutSpace.add(shard.index());
                }
              }
              addReason(reasons, database, withoutQuorum, "quorum of serving copies");
              addReason(reasons, database, withoutIndex, "copy with ready indexes");
              addReason(reasons, database, withoutSpace, "quorum of copies with free disk space");
            });
    return new StopSafety(reasons.isEmpty(), reasons, report.getUnreachableNodeIds());
  }

  private static long countWritableCopies(ClusterReport report, List<CopyReport> copies) {
    return copies.stream()
        .filter(copy -> Objects.requireNonNull(report.nodes().get(copy.node())).acceptsWrites())
        .count();
  }

  private static void addReason(
      List<String> reasons, String database, List<Integer> shards, String requirement) {
    if (!shards.isEmpty()) {
      reasons.add(
          "%d shard(s) of %s would have no %s, %s %s."
              .formatted(
                  shards.size(),
                  database,
                  requirement,
                  shards.size() > MAX_NAMED_SHARD_COUNT ? "including" : "namely",
                  shards.subList(0, Math.min(shards.size(), MAX_NAMED_SHARD_COUNT))));
    }
  }
}
