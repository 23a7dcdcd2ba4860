package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.transport.Method;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One worker's part in erasure orders: it answers the same worker of any node. */
public final class ErasureWorker {
  record OrderIds(List<String> ids) {}

  /** Returns {@link #coordinatedOrderIds}. */
  static final Method<Boolean, OrderIds> LIST_ORDERS =
      AdminJson.createMethod(105, Boolean.class, OrderIds.class);

  final WorkerParts parts;

  /** The orders that run on this worker's loop. */
  final Set<String> coordinatedOrderIds = new TreeSet<>();

  /** Registers the methods. Call it on the worker's loop. */
  public ErasureWorker(WorkerParts parts) {
    this.parts = parts;
    ErasureAuditor auditor = new ErasureAuditor(parts);
    parts
        .rpc()
        .register(ErasureAuditor.AUDIT, request -> completedFuture(auditor.auditOrder(request)));
    parts
        .rpc()
        .register(
            LIST_ORDERS, _ -> completedFuture(new OrderIds(List.copyOf(coordinatedOrderIds))));
  }
}
