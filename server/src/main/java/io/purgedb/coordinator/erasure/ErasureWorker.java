package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.suppression.SuppressionGuard;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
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
  record OrderQuery(long databaseId, List<String> orderIds, boolean includesOwed) {}

  /** Has an entry for each queried order that the node coordinates. */
  record CoordinatedOrders(Map<String, List<Obligation>> obligationsByOrder) {}

  /** The parts of the {@link ErasureService}, which starts after the workers. */
  record Coordinator(OrderScheduler scheduler, OrphanSearch search, MatchCounter counter) {}

  /** The request is the id of a database. */
  static final Method<Long, Boolean> ANNOUNCE_ORDER =
      AdminJson.createMethod(110, Long.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final Method<OrderQuery, CoordinatedOrders> QUERY_ORDERS =
      AdminJson.createMethod(105, OrderQuery.class, CoordinatedOrders.class)
          .withRouting(WorkerRouting.toAnyWorker());
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  final WorkerParts parts;

  /** Set on the first worker only. */
  volatile @Nullable Coordinator coordinator;

  /** Registers the methods. Call it on the worker's loop. */
  public ErasureWorker(WorkerParts parts) {
    this.parts = parts;
    ErasureAuditor auditor = new ErasureAuditor(parts);
    Rpc rpc = parts.rpc();
    rpc.register(ErasureAuditor.AUDIT, request -> completedFuture(auditor.auditCohorts(request)));
    rpc.register(
        MetadataAudit.METHOD,
        _ ->
            parts.metadata().hasErasedFormerStates().whenCompleteAsync((_, _) -> {}, parts.loop()));
    rpc.register(
        QUERY_ORDERS,
        query -> getCoordinator().thenApply(local -> answerQuery(local.scheduler(), query)));
    rpc.register(
        MatchCounter.POLL_COUNT,
        request -> getCoordinator().thenCompose(local -> local.counter().answerPoll(request)));
    rpc.register(
        ANNOUNCE_ORDER,
        databaseId ->
            getCoordinator()
                .thenAccept(local -> local.search().markActive(databaseId))
                .thenApply(_ -> true));
  }

  /** Returns the service that tests writes against orders. Call it on the first worker only. */
  public SuppressionGuard createGuard(DocumentCoordinator documents) {
    return new SuppressionGuard(parts.loop(), documents);
  }

  /** Asks the accepting node of each order; see {@link #queryNodes}. */
  CompletableFuture<Map<String, List<Obligation>>> queryAcceptingNodes(
      long databaseId, List<String> orderIds, boolean includesOwed) {
    Map<Integer, List<String>> idsByNode =
        orderIds.stream()
            .collect(
                Collectors.groupingBy(
                    OrderIds::getAcceptingNodeId, TreeMap::new, Collectors.toList()));
    idsByNode.keySet().retainAll(parts.metadata().getCurrent().listRemainingNodeIds());
    return queryNodes(databaseId, idsByNode, includesOwed);
  }

  /**
   * Returns the obligations of the orders that a responding node coordinates. Call it on the loop.
   */
  CompletableFuture<Map<String, List<Obligation>>> queryNodes(
      long databaseId, Map<Integer, List<String>> idsByNode, boolean includesOwed) {
    Map<String, List<Obligation>> obligationsByOrder = new HashMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    idsByNode.forEach(
        (nodeId, orderIds) -> {
          if (parts.rpc().isReachable(nodeId)) {
            calls.add(
                parts
                    .call(
                        nodeId,
                        QUERY_ORDERS,
                        new OrderQuery(databaseId, orderIds, includesOwed),
                        QUERY_TIMEOUT_NANOS)
                    .thenAccept(answer -> obligationsByOrder.putAll(answer.obligationsByOrder()))
                    .exceptionally(_ -> null));
          }
        });
    return Futures.collectAll(calls).thenApply(_ -> obligationsByOrder);
  }

  private CompletableFuture<Coordinator> getCoordinator() {
    Coordinator current = coordinator;
    return current != null
        ? completedFuture(current)
        : failedFuture(DatabaseException.createUnavailable("The node is starting."));
  }

  private static CoordinatedOrders answerQuery(OrderScheduler scheduler, OrderQuery query) {
    Map<String, List<Obligation>> obligationsByOrder = new TreeMap<>();
    for (String orderId : query.orderIds()) {
      obligationsByOrder.computeIfAbsent(
          orderId,
          _ -> scheduler.findObligations(query.databaseId(), orderId, query.includesOwed()));
    }
    return new CoordinatedOrders(obligationsByOrder);
  }
}
