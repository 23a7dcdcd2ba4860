package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Asks every node that may hold bytes of a saved order what it owes. Thread-safe.
 *
 * @param retainingNodeIds the nodes that have reported a file system that keeps overwritten bytes
 */
record ClusterAudit(
    List<WorkerParts> workers, MetadataService metadata, Set<Integer> retainingNodeIds) {
  static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  ClusterAudit(List<WorkerParts> workers, MetadataService metadata) {
    this(workers, metadata, new ConcurrentSkipListSet<>());
  }

  /**
   * Returns no obligation only if every node was clean under a placement that is still the latest.
   */
  CompletableFuture<List<Obligation>> collectObligations(DatabaseInfo ordered, Receipt receipt) {
    ClusterMetadata cluster = metadata.getCurrent();
    DatabaseInfo database = cluster.getCurrentState(ordered);
    List<CompletableFuture<List<Obligation>>> reports = new ArrayList<>();
    reports.add(completedFuture(listTransfers(cluster, database, receipt)));
    reports.add(new DroppedDatabaseAudit(workers, metadata).collectObligations(cluster, receipt));
    for (int nodeId : cluster.listRemainingNodeIds()) {
      for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
        reports.add(auditWorker(cluster, database, receipt, nodeId, workerIndex));
      }
    }
    return Futures.collectAll(reports)
        .thenCompose(
            lists -> {
              List<Obligation> owed =
                  Obligation.mergeShards(lists.stream().flatMap(List::stream).toList());
              if (!owed.isEmpty()) {
                return completedFuture(owed);
              }
              return metadata
                  .readLatest()
                  .thenCompose(
                      latest -> {
                        DatabaseInfo current = latest.getCurrentState(ordered);
                        return sumGenerations(current, receipt) == sumGenerations(database, receipt)
                                && RestoreRules.listDroppedDatabases(latest).isEmpty()
                            ? completedFuture(listTransfers(latest, current, receipt))
                            : collectObligations(current, receipt);
                      });
            });
  }

  /** Returns the disks that no audit reaches. Call it after {@link #collectObligations}. */
  List<UnerasedDisk> listUnerasedDisks() {
    ClusterMetadata cluster = metadata.getCurrent();
    return Stream.of(
            FormerDisks.listUnerasedNodeIds(cluster).stream()
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.REMOVED_AS_LOST)),
            FormerDisks.listDeclaredNodeIds(cluster).stream()
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.DECLARED_LOST)),
            retainingNodeIds.stream()
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.OVERWRITE_INEFFECTIVE)))
        .flatMap(disks -> disks)
        .toList();
  }

  private CompletableFuture<List<Obligation>> auditWorker(
      ClusterMetadata cluster,
      DatabaseInfo database,
      Receipt receipt,
      int nodeId,
      int workerIndex) {
    List<Integer> heldShards = new ArrayList<>();
    List<Integer> otherShards = new ArrayList<>();
    for (int shard : receipt.shards()) {
      if (new ShardId(database.id(), shard).getWorkerIndex(workers.size()) != workerIndex) {
        continue;
      }
      // The metadata does not record which node a finished or cancelled move left.
      if (database.placement().get(shard).contains(nodeId)) {
        heldShards.add(shard);
      } else if (database.generations().get(shard) > 0 || !cluster.isTopologyStable()) {
        otherShards.add(shard);
      }
    }
    if (heldShards.isEmpty() && otherShards.isEmpty()) {
      return completedFuture(List.of());
    }
    ErasureAuditor.Request request =
        new ErasureAuditor.Request(
            receipt.id(),
            database.id(),
            heldShards,
            otherShards,
            sumGenerations(database, receipt),
            receipt.kind() != Receipt.Kind.IDS);
    return workers
        .get(workerIndex)
        .call(nodeId, ErasureAuditor.AUDIT, request, CALL_TIMEOUT_NANOS)
        .thenApply(
            report -> {
              if (report.retainsOverwrittenData()) {
                retainingNodeIds.add(nodeId);
              }
              return report.owed();
            })
        .exceptionally(
            _ ->
                List.of(
                    new Obligation(
                        nodeId,
                        Obligation.Task.RESPOND,
                        null,
                        Stream.concat(heldShards.stream(), otherShards.stream()).toList())));
  }

  /** Returns the unfinished moves and restores, whose extra copies no audit covers. */
  private static List<Obligation> listTransfers(
      ClusterMetadata cluster, DatabaseInfo database, Receipt receipt) {
    List<Obligation> owed = new ArrayList<>();
    for (int shard : receipt.shards()) {
      Move move = database.moves().get(shard);
      if (move != null) {
        owed.add(
            new Obligation(move.sourceNodeId(), Obligation.Task.FINISH_MOVE, null, List.of(shard)));
        owed.add(
            new Obligation(move.targetNodeId(), Obligation.Task.FINISH_MOVE, null, List.of(shard)));
      }
    }
    for (DatabaseInfo staging : RestoreRules.listStagingDatabases(cluster)) {
      if (RestoreRules.getSurvivorId(staging) == database.id()) {
        for (int shard : receipt.shards()) {
          for (int nodeId : staging.placement().get(shard % staging.getShardCount())) {
            owed.add(new Obligation(nodeId, Obligation.Task.FINISH_RESTORE, null, List.of(shard)));
          }
        }
      }
    }
    return Obligation.mergeShards(owed);
  }

  private static long sumGenerations(DatabaseInfo database, Receipt receipt) {
    return receipt.shards().stream().mapToLong(shard -> database.generations().get(shard)).sum();
  }
}
