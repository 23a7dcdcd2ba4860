package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks every node whether its files hold former metadata, which has the ids and indexed fields of
 * purged design documents, and the plain selectors of released holds. Thread-safe.
 */
record MetadataAudit(WorkerParts worker, QueryService queries) {
  /** Returns {@link MetadataService#hasErasedFormerStates}, and ignores the request's value. */
  static final Method<Boolean, Boolean> METHOD =
      AdminJson.createMethod(MethodId.AUDIT_METADATA, Boolean.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  /**
   * Returns what the nodes owe to orders on {@code shards} whose ids the metadata may have held.
   */
  CompletableFuture<List<Obligation>> collectObligations(
      DatabaseInfo database, List<Integer> shards) {
    Obligation removal =
        new Obligation(worker.rpc().getLocalNodeId(), Obligation.Task.ERASE_INDEX, null, shards);
    return worker
        .metadata()
        .readLatest()
        .thenComposeAsync(
            latest ->
                Futures.collectAll(
                    latest.getCurrentState(database).indexes().stream()
                        .map(IndexDefinition::designDocumentId)
                        .distinct()
                        .map(designId -> removeIndexesIfPurged(database, designId))
                        .toList()),
            worker.loop())
        .thenCompose(_ -> auditNodes(shards))
        .exceptionally(_ -> List.of(removal));
  }

  /** A purge through a node with outdated metadata leaves the indexes defined. */
  private CompletableFuture<DatabaseInfo> removeIndexesIfPurged(
      DatabaseInfo database, String designId) {
    return queries
        .getDocumentService()
        .read(database, designId.getBytes(UTF_8), false)
        .thenCompose(
            document ->
                document.leaves().isEmpty()
                    ? queries.getDocumentService().synchronize(database, designId)
                    : CompletableFuture.completedFuture(database));
  }

  private CompletableFuture<List<Obligation>> auditNodes(List<Integer> shards) {
    return Futures.concatenateAll(
        worker.metadata().getCurrent().listRemainingNodeIds().stream()
            .map(nodeId -> auditNode(nodeId, shards))
            .toList());
  }

  private CompletableFuture<List<Obligation>> auditNode(int nodeId, List<Integer> shards) {
    return worker
        .call(nodeId, METHOD, true, ClusterAudit.CALL_TIMEOUT_NANOS)
        .thenApply(
            isErased ->
                isErased
                    ? List.<Obligation>of()
                    : List.of(new Obligation(nodeId, Obligation.Task.ERASE_INDEX, null, shards)))
        .exceptionally(_ -> List.of(new Obligation(nodeId, Obligation.Task.RESPOND, null, shards)));
  }
}
