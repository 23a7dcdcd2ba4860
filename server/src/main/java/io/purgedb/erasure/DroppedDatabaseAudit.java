package io.purgedb.erasure;

import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.erasure.Obligation.Task;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Asks every node whether it has erased the databases that deletions and restores dropped. They may
 * hold an order's documents, and no purge reaches them. Thread-safe.
 */
record DroppedDatabaseAudit(List<WorkerParts> workers, MetadataService metadata) {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Makes the first member audit without an order too, so tracked databases do not accumulate. */
  void scheduleAudits() {
    WorkerParts worker = workers.getFirst();
    long sessionId = worker.loop().getRandom().nextLong();
    worker
        .loop()
        .scheduleRepeatedly(
            PERIOD_NANOS,
            () -> {
              ClusterMetadata cluster = metadata.getCurrent();
              if (cluster.listRemainingNodeIds().indexOf(worker.rpc().getLocalNodeId()) == 0) {
                collectObligations(cluster, sessionId, List.of());
              }
            });
  }

  /**
   * Returns what the nodes owe to orders on {@code shards}, and untracks each database that is
   * erased.
   */
  CompletableFuture<List<Obligation>> collectObligations(
      ClusterMetadata cluster, long sessionId, List<Integer> shards) {
    List<CompletableFuture<List<Obligation>>> reports = new ArrayList<>();
    RestoreRules.listDroppedDatabases(cluster)
        .forEach(
            (id, shardCount) ->
                reports.add(auditDatabase(cluster, sessionId, shards, id, shardCount)));
    return Futures.concatenateAll(reports);
  }

  private CompletableFuture<List<Obligation>> auditDatabase(
      ClusterMetadata cluster,
      long sessionId,
      List<Integer> shards,
      long databaseId,
      int shardCount) {
    ErasureAuditor.Request request =
        new ErasureAuditor.Request(
            new ErasureAuditor.Session(sessionId, databaseId),
            List.of(new OrderGroup(0, false, List.of())),
            IntStream.range(0, shardCount)
                .mapToObj(shard -> new ErasureAuditor.AuditedShard(shard, 0, false))
                .toList());
    List<CompletableFuture<List<Obligation>>> reports = new ArrayList<>();
    for (int nodeId : cluster.listRemainingNodeIds()) {
      List<Obligation> erasure =
          List.of(new Obligation(nodeId, Task.ERASE_FORMER_COPY, null, shards));
      for (WorkerParts worker : workers) {
        reports.add(
            worker
                .call(nodeId, ErasureAuditor.AUDIT, request, ClusterAudit.CALL_TIMEOUT_NANOS)
                .thenApply(
                    report ->
                        report.obligationsByGroup().getFirst().isEmpty()
                            ? List.<Obligation>of()
                            : erasure)
                .exceptionally(_ -> List.of(new Obligation(nodeId, Task.RESPOND, null, shards))));
      }
    }
    return Futures.concatenateAll(reports)
        .thenCompose(
            owed ->
                owed.isEmpty()
                    ? metadata
                        .submit(RestoreRules.createUntrackCommand(databaseId, shardCount))
                        .handle((_, _) -> owed)
                    : CompletableFuture.completedFuture(owed));
  }
}
