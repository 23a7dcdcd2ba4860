package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates orders on this node: an {@link OrderPurger} takes each to the state saved, and the
 * {@link DatabaseAudit} of its database to its final state. Use it on the first worker's loop.
 */
final class OrderScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(OrderScheduler.class);

  /** Applies to each kind of order by itself, so that selectors never displace ids. */
  private static final int MAX_RUNNING_COUNT = 1000;

  /** A saved order takes about 250 bytes. */
  private static final int MAX_SAVED_COUNT = 100_000;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_RETRY_COUNT = 4;

  private final EventLoop loop;
  private final ClusterAudit clusterAudit;
  private final OrderPurger.Resources resources;
  private final StepLimiter receiptReads;

  /** The orders that are being submitted or purged. A resumed order counts as a selector order. */
  private final Map<Receipt.Kind, Set<String>> runningIdsByKind = new TreeMap<>();

  private final Map<Long, DatabaseAudit> auditsByDatabase = new TreeMap<>();

  OrderScheduler(List<WorkerParts> workers, MatchCounter counter) {
    loop = workers.getFirst().loop();
    clusterAudit = new ClusterAudit(workers, workers.getFirst().metadata());
    resources = new OrderPurger.Resources(loop, counter);
    receiptReads = new StepLimiter(loop, 32);
    loop.execute(new DroppedDatabaseAudit(workers, workers.getFirst().metadata())::scheduleAudits);
  }

  /** Registers an order before it is stored. Throws status 503 if this node has too many. */
  void reserveOrder(String orderId, Receipt.Kind kind) {
    checkCapacity(kind);
    getRunningIds(kind).add(orderId);
  }

  void releaseOrder(String orderId) {
    runningIdsByKind.values().forEach(orderIds -> orderIds.remove(orderId));
  }

  void checkCapacity(Receipt.Kind kind) {
    if (!hasCapacity(kind)) {
      throw DatabaseException.createUnavailable(
          "This node has %d running or %d saved erasure orders."
              .formatted(MAX_RUNNING_COUNT, MAX_SAVED_COUNT));
    }
  }

  /** Runs a reserved order that was just stored. */
  void startOrder(OrderRecords records, OrderRecords.StoredOrder stored) {
    Receipt receipt = stored.order().receipt();
    finishRun(
        records,
        receipt.id(),
        new OrderPurger(resources, records, receipt.id()).runOrder(stored, receipt),
        MAX_RETRY_COUNT);
  }

  /** Adopts a stored order if there is capacity. Returns whether it is new here and unfinished. */
  CompletableFuture<Boolean> resumeOrder(OrderRecords records, String orderId) {
    if (!hasCapacity(Receipt.Kind.SELECTOR)
        || findObligations(records.database().id(), orderId, false) != null) {
      return completedFuture(false);
    }
    getRunningIds(Receipt.Kind.SELECTOR).add(orderId);
    return continueOrder(records, orderId, MAX_RETRY_COUNT)
        .handle(
            (receipt, failure) ->
                failure == null && receipt.state().compareTo(Receipt.State.SAVED) <= 0);
  }

  /**
   * Returns null unless this node coordinates the order, and an empty list without {@code
   * includesOwed}.
   */
  @Nullable List<Obligation> findObligations(
      long databaseId, String orderId, boolean includesOwed) {
    DatabaseAudit audit = auditsByDatabase.get(databaseId);
    if (audit != null && audit.getOrderIds().contains(orderId)) {
      return includesOwed ? audit.listObligations(orderId) : List.of();
    }
    return runningIdsByKind.values().stream().anyMatch(orderIds -> orderIds.contains(orderId))
        ? List.of()
        : null;
  }

  List<OrderBacklog> summarizeBacklog() {
    long nowMillis = loop.getEpochMillis();
    return List.of(
        OrderBacklog.summarizeOrders(Receipt.State.RUNNING, runningIdsByKind.values(), nowMillis),
        OrderBacklog.summarizeOrders(
            Receipt.State.SAVED,
            auditsByDatabase.values().stream().map(DatabaseAudit::getOrderIds).toList(),
            nowMillis));
  }

  private Set<String> getRunningIds(Receipt.Kind kind) {
    return runningIdsByKind.computeIfAbsent(kind, _ -> new TreeSet<>());
  }

  private boolean hasCapacity(Receipt.Kind kind) {
    auditsByDatabase.values().removeIf(audit -> audit.getOrderIds().isEmpty());
    return getRunningIds(kind).size() < MAX_RUNNING_COUNT
        && auditsByDatabase.values().stream().mapToInt(audit -> audit.getOrderIds().size()).sum()
            < MAX_SAVED_COUNT;
  }

  /** Runs an order from its stored state, and returns the receipt of that state. */
  private CompletableFuture<Receipt> continueOrder(
      OrderRecords records, String orderId, int retryCount) {
    CompletableFuture<Receipt> stored =
        receiptReads.submitStep(() -> records.readOrCreateReceipt(orderId));
    finishRun(
        records,
        orderId,
        stored.thenCompose(
            receipt ->
                receipt.state() == Receipt.State.RUNNING
                    ? new OrderPurger(resources, records, orderId).resumeOrder(receipt)
                    : completedFuture(receipt)),
        retryCount);
    return stored;
  }

  /** After its last retry a run just ends, and the {@link OrphanSearch} of any node resumes it. */
  private void finishRun(
      OrderRecords records, String orderId, CompletableFuture<Receipt> run, int retryCount) {
    run.thenCompose(
            receipt ->
                switch (receipt.state()) {
                  case RUNNING ->
                      CompletableFuture.<Receipt>failedFuture(DatabaseException.createConflict());
                  case SAVED ->
                      receipt.retainsSelector()
                          ? completedFuture(receipt)
                          : records.purgeOrder(orderId).thenApply(_ -> receipt);
                  case ERASED, FAILED ->
                      records
                          .purgeOrder(orderId)
                          .thenCompose(_ -> records.closeOrder(orderId))
                          .thenApply(_ -> receipt);
                })
        .whenCompleteAsync(
            (receipt, failure) -> {
              if (failure != null && retryCount > 0 && DatabaseException.hasStatus(failure, 503)) {
                loop.schedule(
                    RETRY_DELAY_NANOS, () -> continueOrder(records, orderId, retryCount - 1));
                return;
              }
              releaseOrder(orderId);
              if (failure != null) {
                logFailure(orderId, DatabaseException.unwrap(failure));
              } else if (receipt.state() == Receipt.State.SAVED) {
                auditsByDatabase
                    .computeIfAbsent(
                        records.database().id(),
                        _ -> new DatabaseAudit(loop, records, clusterAudit))
                    .addOrder(receipt);
              }
            },
            loop);
  }

  /** The message of an unexpected exception could quote the order. */
  private static void logFailure(String orderId, Throwable cause) {
    LOGGER.warn(
        "Erasure order {} is interrupted by {}",
        orderId,
        cause instanceof DatabaseException error ? error.getError() : cause.getClass().getName());
  }
}
