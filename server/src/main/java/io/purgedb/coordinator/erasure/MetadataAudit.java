package io.purgedb.coordinator.erasure;

import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks every node whether its files hold former metadata, which has the ids and indexed fields of
 * purged design documents. Thread-safe.
 */
record MetadataAudit(WorkerParts worker) {
  /** Returns {@link MetadataService#hasErasedFormerStates}, and ignores the request's value. */
  static final Method<Boolean, Boolean> METHOD =
      AdminJson.createMethod(112, Boolean.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  /** Returns what the nodes owe to orders on {@code shards} that name a design document. */
  CompletableFuture<List<Obligation>> collectObligations(List<Integer> shards) {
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
