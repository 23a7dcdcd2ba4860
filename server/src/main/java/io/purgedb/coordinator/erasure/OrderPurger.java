package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.suppression.SuppressionEntries;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes one running order to the state saved. Every step is idempotent or conditional, so several
 * nodes may run it at once, and a failed run may be repeated from the start.
 */
final class OrderPurger {
  /** The receipt is updated after this many purges. */
  private static final int PROGRESS_INTERVAL_COUNT = 4096;

  private final EventLoop loop;
  private final OrderRecords records;
  private final TargetFinder finder;
  private final SuppressionEntries suppression;
  private final String orderId;

  OrderPurger(EventLoop loop, OrderRecords records, String orderId) {
    this.loop = loop;
    this.records = records;
    this.finder = new TargetFinder(records.database(), records.queries());
    this.suppression = new SuppressionEntries(loop, records.documents(), records.database());
    this.orderId = orderId;
  }

  /** Returns the receipt once it is past the state running. {@code receipt} is its stored state. */
  CompletableFuture<Receipt> purgeTargets(Receipt receipt) {
    CompletableFuture<OrderRecords.StoredOrder> orderRead = records.readOrder(orderId);
    return orderRead
        .thenCompose(
            stored -> {
              Order order = stored.order();
              String selectorText = order.selector();
              if (selectorText == null) {
                return purgeBatch(order, Math.toIntExact(receipt.purgedCount()))
                    .thenCompose(_ -> markSaved(order));
              }
              Selector selector = Selector.parseExact(selectorText.getBytes(UTF_8));
              return Objects.equals(order.isCountPending(), true)
                  ? countMatches(stored, selector)
                  : startPurging(stored, selector);
            })
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 404) && orderRead.isCompletedExceptionally()
                    ? markOrderLost()
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * A running receipt lacks its order only after a restore, because a registry export omits orders.
   */
  private CompletableFuture<Receipt> markOrderLost() {
    String error =
        "The database was restored from a file that was written before the order was saved. Submit the order again.";
    return records.updateReceipt(
        orderId,
        Receipt.State.RUNNING,
        receipt ->
            receipt
                .withSavedState(Receipt.formatTime(loop), error, null)
                .withCounts(receipt.targetCount(), receipt.matchedCount(), receipt.purgedCount()));
  }

  private CompletableFuture<Receipt> countMatches(
      OrderRecords.StoredOrder stored, Selector selector) {
    long matchLimit = stored.order().resolveMatchLimit();
    return continueUnlessTooCostly(
        stored,
        MatchCounter.countMatches(finder, selector, matchLimit, () -> false),
        counter ->
            counter.getMatchCount() > matchLimit
                ? finishScan(stored, formatLimitError(matchLimit))
                : records
                    .replaceOrder(
                        stored, counter.applyTo(stored.order(), records.deriveDigestKey(orderId)))
                    .thenCompose(counted -> startPurging(counted, selector)));
  }

  /** Runs a selector order whose count is within its bound. No earlier step has an effect. */
  private CompletableFuture<Receipt> startPurging(
      OrderRecords.StoredOrder stored, Selector selector) {
    CompletableFuture<?> entry =
        stored.order().needsSuppressionEntry()
            ? suppression.saveEntry(selector)
            : completedFuture(null);
    return entry
        .thenCompose(_ -> purgeBatch(stored.order(), 0))
        .thenCompose(_ -> finder.openScan(selector, stored.order().since()))
        .thenCompose(scan -> continueScan(stored, scan, selector));
  }

  private CompletableFuture<Receipt> continueScan(
      OrderRecords.StoredOrder stored, ChangeFeed scan, Selector selector) {
    if (scan.isFinished()) {
      CompletableFuture<?> entry =
          stored.order().needsSuppressionEntry()
              ? suppression.renewEntry(selector)
              : completedFuture(null);
      return entry.thenCompose(_ -> finishScan(stored, null));
    }
    long matchLimit = stored.order().resolveMatchLimit();
    return continueUnlessTooCostly(
        stored,
        finder.readMatches(scan, selector),
        targets ->
            stored.order().receipt().targetCount() + targets.size() > matchLimit
                ? finishScan(stored, formatLimitError(matchLimit))
                : purgeMatches(stored, targets, scan)
                    .thenCompose(next -> continueScan(next, scan, selector)));
  }

  static String formatLimitError(long matchLimit) {
    return "The selector matches more than "
        + matchLimit
        + " documents. Check it with `dry_run`, and raise `max_matches` if it is correct.";
  }

  /** Passes the result of {@code scanStep} on, or ends the order if it failed with status 400. */
  private <T> CompletableFuture<Receipt> continueUnlessTooCostly(
      OrderRecords.StoredOrder stored,
      CompletableFuture<T> scanStep,
      Function<T, CompletableFuture<Receipt>> continuation) {
    return scanStep
        .handle(
            (result, failure) -> {
              if (failure == null) {
                return continuation.apply(result);
              }
              // A retry cannot help. The reason of the failure may quote the selector, so it is not
              // stored.
              return DatabaseException.hasStatus(failure, 400)
                  ? finishScan(
                      stored,
                      "The selector exceeds a cost limit on some document, so the scan is incomplete.")
                  : CompletableFuture.<Receipt>failedFuture(failure);
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<OrderRecords.StoredOrder> purgeMatches(
      OrderRecords.StoredOrder stored, List<Target> targets, ChangeFeed scan) {
    if (targets.isEmpty()) {
      return completedFuture(stored);
    }
    Order next =
        stored
            .order()
            .withNextBatch(
                targets, new String(scan.formatToken(), UTF_8), records.deriveDigestKey(orderId));
    return records
        .replaceOrder(stored, next)
        .thenCompose(replaced -> purgeBatch(next, 0).thenApply(_ -> replaced));
  }

  /** Purges the targets of {@code order} from index {@code start} on. */
  private CompletableFuture<?> purgeBatch(Order order, int start) {
    if (start >= order.targets().size()) {
      return completedFuture(null);
    }
    int end = Math.min(order.targets().size(), start + PROGRESS_INTERVAL_COUNT);
    Receipt planned = order.receipt();
    DocumentService documents = records.queries().getDocumentService();
    return TargetFinder.mapInBatches(
            order.targets().subList(start, end),
            target -> documents.edit(records.database(), target.createPurge()))
        .thenCompose(
            _ ->
                records.updateReceipt(
                    orderId,
                    Receipt.State.RUNNING,
                    receipt ->
                        receipt.withCounts(
                            planned.targetCount(),
                            planned.matchedCount(),
                            planned.purgedCount() + end)))
        .thenCompose(_ -> purgeBatch(order, end));
  }

  /** Once this is stored, no other coordinator can add a target that the receipt would miss. */
  private CompletableFuture<Receipt> finishScan(
      OrderRecords.StoredOrder stored, @Nullable String error) {
    Order last = stored.order().withFinishedScan(error);
    return records.replaceOrder(stored, last).thenCompose(_ -> markSaved(last));
  }

  private CompletableFuture<Receipt> markSaved(Order order) {
    return records.updateReceipt(
        orderId,
        Receipt.State.RUNNING,
        _ -> order.createSavedReceipt(Receipt.formatTime(loop), records.deriveDigestKey(orderId)));
  }
}
