package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates orders on this node, and resumes those that no node coordinates. A run that fails
 * just ends, and a later search of any node finds its order again. Use it on the first worker's
 * loop.
 */
final class OrderScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(OrderScheduler.class);

  /** The mean time between two searches in the whole cluster. */
  private static final long SEARCH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_POLL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The delay between two audits is this fraction of the time that the order has waited. */
  private static final int POLL_DELAY_DIVISOR = 20;

  private static final int MAX_PURGING_COUNT = 4;
  private static final int MAX_ORDER_COUNT = 1000;

  private final WorkerParts worker;
  private final EventLoop loop;
  private final ClusterAudit audit;
  private final Function<DatabaseInfo, OrderRecords> recordsFactory;
  private final Set<String> orderIds;
  private final SortedSet<String> savedIds = new TreeSet<>();
  private int purgingCount;

  OrderScheduler(
      List<WorkerParts> workers,
      Set<String> orderIds,
      Function<DatabaseInfo, OrderRecords> recordsFactory) {
    this.worker = workers.getFirst();
    this.orderIds = orderIds;
    this.loop = worker.loop();
    this.audit = new ClusterAudit(workers, worker.metadata());
    this.recordsFactory = recordsFactory;
  }

  /** Throws status 503 if this node cannot coordinate a further order. */
  void checkCapacity() {
    if (orderIds.size() >= MAX_ORDER_COUNT) {
      throw DatabaseException.createUnavailable(
          "This node has " + MAX_ORDER_COUNT + " unfinished erasure orders.");
    }
  }

  List<OrderBacklog> summarizeBacklog() {
    SortedSet<String> runningIds = new TreeSet<>(orderIds);
    runningIds.removeAll(savedIds);
    return List.of(
        OrderBacklog.summarizeOrders(Receipt.State.RUNNING, runningIds, loop.getEpochMillis()),
        OrderBacklog.summarizeOrders(Receipt.State.SAVED, savedIds, loop.getEpochMillis()));
  }

  void startOrder(OrderRecords records, String orderId) {
    if (orderIds.size() < MAX_ORDER_COUNT && orderIds.add(orderId)) {
      CompletableFuture<Receipt> receipt =
          records
              .readReceipt(orderId)
              .exceptionallyCompose(
                  failure ->
                      DatabaseException.hasStatus(failure, 404)
                          ? records
                              .readOrder(orderId)
                              .thenCompose(
                                  stored -> records.createReceipt(stored.order().receipt()))
                          : failedFuture(failure));
      receipt
          .thenComposeAsync(current -> purgeTargets(records, current), loop)
          .thenComposeAsync(saved -> eraseOrder(records, saved), loop)
          .thenCompose(_ -> records.closeOrder(orderId))
          .whenCompleteAsync((_, failure) -> finishRun(orderId, failure), loop);
    }
  }

  private CompletableFuture<Receipt> purgeTargets(OrderRecords records, Receipt receipt) {
    if (receipt.state() != Receipt.State.RUNNING) {
      return completedFuture(receipt);
    }
    if (purgingCount == MAX_PURGING_COUNT) {
      return loop.delay(MIN_POLL_DELAY_NANOS).thenCompose(_ -> purgeTargets(records, receipt));
    }
    purgingCount++;
    return new OrderPurger(loop, records, receipt.id())
        .purgeTargets(receipt)
        .whenCompleteAsync((_, _) -> purgingCount--, loop);
  }

  /** Completes once the receipt is final. */
  private CompletableFuture<Receipt> eraseOrder(OrderRecords records, Receipt receipt) {
    if (receipt.state() == Receipt.State.RUNNING) {
      throw DatabaseException.createConflict();
    }
    if (receipt.state() != Receipt.State.SAVED) {
      return completedFuture(receipt);
    }
    savedIds.add(receipt.id());
    CompletableFuture<Receipt> result = new CompletableFuture<>();
    long startNanos = loop.getNanos();
    return records
        .purgeOrder(receipt.id())
        .thenComposeAsync(
            _ -> {
              pollAudit(records, receipt, startNanos, result);
              return result;
            },
            loop);
  }

  private void pollAudit(
      OrderRecords records, Receipt receipt, long startNanos, CompletableFuture<Receipt> result) {
    completedFuture(receipt)
        .thenCompose(_ -> audit.collectObligations(records.database(), receipt))
        .thenCompose(
            owed ->
                records.updateReceipt(
                    receipt.id(),
                    Receipt.State.SAVED,
                    current ->
                        current.withAudit(
                            owed, audit.listUnerasedDisks(), Receipt.formatTime(loop))))
        .whenCompleteAsync(
            (next, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (next.state() != Receipt.State.SAVED) {
                result.complete(next);
              } else {
                long delayNanos =
                    Math.clamp(
                        (loop.getNanos() - startNanos) / POLL_DELAY_DIVISOR,
                        MIN_POLL_DELAY_NANOS,
                        MAX_POLL_DELAY_NANOS);
                loop.schedule(delayNanos, () -> pollAudit(records, next, startNanos, result));
              }
            },
            loop);
  }

  private void finishRun(String orderId, @Nullable Throwable failure) {
    orderIds.remove(orderId);
    savedIds.remove(orderId);
    if (failure != null) {
      Throwable cause = DatabaseException.unwrap(failure);
      // The message of an unexpected exception could quote the order.
      LOGGER.warn(
          "Erasure order {} is interrupted by {}",
          orderId,
          cause instanceof DatabaseException error ? error.getError() : cause.getClass().getName());
    }
  }

  void scheduleSearch() {
    long meanNanos =
        SEARCH_PERIOD_NANOS * Math.max(1, worker.metadata().getCurrent().nodes().size());
    loop.schedule(
        meanNanos / 2 + loop.getRandom().nextLong(meanNanos),
        () -> {
          CompletableFuture<?> last = completedFuture(null);
          for (DatabaseInfo database : worker.metadata().getCurrent().databases().values()) {
            last =
                last.thenComposeAsync(_ -> resumeOrders(recordsFactory.apply(database)), loop)
                    .exceptionally(_ -> null);
          }
          last.thenRunAsync(this::scheduleSearch, loop);
        });
  }

  private CompletableFuture<Void> resumeOrders(OrderRecords records) {
    Set<Integer> nodeIds = worker.metadata().getCurrent().nodes().keySet();
    return records
        .listOpenOrders(null, 2 * MAX_ORDER_COUNT * nodeIds.size())
        .thenCompose(
            openIds ->
                openIds.isEmpty()
                    ? completedFuture(null)
                    : listCoordinatedOrders(nodeIds)
                        .thenAcceptAsync(
                            coordinatedIds ->
                                openIds.stream()
                                    .filter(id -> !coordinatedIds.contains(id))
                                    .forEach(id -> startOrder(records, id)),
                            loop));
  }

  private CompletableFuture<Set<String>> listCoordinatedOrders(Set<Integer> nodeIds) {
    return Futures.collectAll(
            nodeIds.stream()
                .map(
                    nodeId ->
                        worker
                            .call(nodeId, ErasureWorker.LIST_ORDERS, true, CALL_TIMEOUT_NANOS)
                            .thenApply(ErasureWorker.OrderIds::ids)
                            .exceptionally(_ -> List.of()))
                .toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).collect(Collectors.toSet()));
  }
}
