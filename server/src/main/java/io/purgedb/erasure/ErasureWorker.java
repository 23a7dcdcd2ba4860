package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One worker's part in erasure orders: it answers the same worker of any node. */
public final class ErasureWorker {
  record OrderQuery(long databaseId, List<String> orderIds) {}

  /** Has an entry for each queried order for which the node's last audit found obligations. */
  record AuditedOrders(Map<String, List<Obligation>> obligationsByOrder) {}

  private static final Method<OrderQuery, AuditedOrders> QUERY_OBLIGATIONS =
      AdminJson.createMethod(MethodId.QUERY_OBLIGATIONS, OrderQuery.class, AuditedOrders.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  final WorkerParts parts;
  final JobRunner jobs;

  /**
   * Set on the first worker only, by the {@link ErasureService}, which starts after the workers.
   */
  volatile @Nullable OrderScheduler scheduler;

  /** Registers the methods. Call it on the worker's loop. */
  public ErasureWorker(WorkerParts parts, JobRunner jobs) {
    this.parts = parts;
    this.jobs = jobs;
    ErasureAuditor auditor = new ErasureAuditor(parts);
    Rpc rpc = parts.rpc();
    rpc.register(ErasureAuditor.AUDIT, request -> completedFuture(auditor.auditGroups(request)));
    rpc.register(
        MetadataAudit.METHOD,
        _ ->
            parts.metadata().hasErasedFormerStates().whenCompleteAsync((_, _) -> {}, parts.loop()));
    rpc.register(
        QUERY_OBLIGATIONS, query -> getScheduler().thenApply(local -> answerQuery(local, query)));
    rpc.register(
        BatchService.POLL_ORDER,
        request -> getScheduler().thenCompose(local -> local.batches.answerPoll(request)));
  }

  /** Asks the accepting node of each order for its {@link AuditedOrders}. Call it on the loop. */
  CompletableFuture<Map<String, List<Obligation>>> queryObligations(
      long databaseId, List<String> orderIds) {
    Map<Integer, List<String>> idsByNode =
        orderIds.stream()
            .collect(
                Collectors.groupingBy(
                    OrderIds::getAcceptingNodeId, TreeMap::new, Collectors.toList()));
    idsByNode.keySet().retainAll(parts.metadata().getCurrent().listRemainingNodeIds());
    Map<String, List<Obligation>> obligationsByOrder = new HashMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    idsByNode.forEach(
        (nodeId, ids) -> {
          if (parts.rpc().isReachable(nodeId)) {
            calls.add(
                parts
                    .call(
                        nodeId,
                        QUERY_OBLIGATIONS,
                        new OrderQuery(databaseId, ids),
                        QUERY_TIMEOUT_NANOS)
                    .thenAccept(answer -> obligationsByOrder.putAll(answer.obligationsByOrder()))
                    .exceptionally(_ -> null));
          }
        });
    return Futures.collectAll(calls).thenApply(_ -> obligationsByOrder);
  }

  private CompletableFuture<OrderScheduler> getScheduler() {
    OrderScheduler current = scheduler;
    return current != null
        ? completedFuture(current)
        : failedFuture(DatabaseException.createUnavailable("The node is starting."));
  }

  private static AuditedOrders answerQuery(OrderScheduler scheduler, OrderQuery query) {
    Map<String, List<Obligation>> obligationsByOrder = new TreeMap<>();
    for (String orderId : query.orderIds()) {
      obligationsByOrder.put(orderId, scheduler.listObligations(query.databaseId(), orderId));
    }
    obligationsByOrder.values().removeIf(List::isEmpty);
    return new AuditedOrders(obligationsByOrder);
  }
}
