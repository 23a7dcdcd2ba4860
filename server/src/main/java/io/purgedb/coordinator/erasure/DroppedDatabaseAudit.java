package io.purgedb.coordinator.erasure;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.erasure.Obligation.Task;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Asks every node whether it has erased the databases that restores dropped. They may hold an
 * order's documents, and no purge reaches them. Thread-safe.
 */
record DroppedDatabaseAudit(List<WorkerParts> workers, MetadataService metadata) {
  /** Returns what the nodes owe to {@code receipt}, and untracks each database that is erased. */
  CompletableFuture<List<Obligation>> collectObligations(ClusterMetadata cluster, Receipt receipt) {
    List<CompletableFuture<List<Obligation>>> reports = new ArrayList<>();
    RestoreRules.listDroppedDatabases(cluster)
        .forEach((id, shardCount) -> reports.add(auditDatabase(cluster, receipt, id, shardCount)));
    return Futures.concatenateAll(reports);
  }

  private CompletableFuture<List<Obligation>> auditDatabase(
      ClusterMetadata cluster, Receipt receipt, long databaseId, int shardCount) {
    ErasureAuditor.Request request =
        new ErasureAuditor.Request(
            receipt.id(),
            databaseId,
            List.of(),
            IntStream.range(0, shardCount).boxed().toList(),
            0,
            false);
    List<CompletableFuture<List<Obligation>>> reports = new ArrayList<>();
    for (int nodeId : cluster.nodes().keySet()) {
      List<Obligation> erasure =
          List.of(new Obligation(nodeId, Task.ERASE_FORMER_COPY, null, receipt.shards()));
      for (WorkerParts worker : workers) {
        reports.add(
            worker
                .call(nodeId, ErasureAuditor.AUDIT, request, ClusterAudit.CALL_TIMEOUT_NANOS)
                .thenApply(report -> report.owed().isEmpty() ? report.owed() : erasure)
                .exceptionally(
                    _ -> List.of(new Obligation(nodeId, Task.RESPOND, null, receipt.shards()))));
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
