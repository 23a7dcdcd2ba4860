package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.coordinator.suppression.HistoryGap;
import io.purgedb.coordinator.suppression.SharedCounterEdits;
import io.purgedb.coordinator.suppression.SuppressionEntries;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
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
  /**
   * What all orders of a node share. Each kind of work has its own limit, so none waits for
   * another.
   */
  record Resources(
      EventLoop loop,
      MatchCounter counter,
      SharedCounterEdits counterEdits,
      StepLimiter smallOrders,
      StepLimiter largeOrders,
      StepLimiter selectorSteps,
      StepLimiter separateScans,
      StepLimiter finalScans) {
    Resources(EventLoop loop, MatchCounter counter) {
      this(
          loop,
          counter,
          new SharedCounterEdits(),
          new StepLimiter(loop, 64),
          new StepLimiter(loop, 4),
          new StepLimiter(loop, 16),
          new StepLimiter(loop, 2),
          new StepLimiter(loop, 2));
    }
  }

  /** The step after a scan whose matches are purged, and that ended at {@code endToken}. */
  @FunctionalInterface
  private interface ScanContinuation {
    CompletableFuture<Receipt> continueOrder(OrderRecords.StoredOrder stored, String endToken);
  }

  private static final String COST_ERROR =
      "The selector exceeds a cost limit on some document, so the scan is incomplete.";
  private static final String SYNTAX_ERROR =
      "This release refuses the selector that an earlier one accepted.";
  private static final String ENTRY_ERROR =
      "The suppression entry exceeds a limit of the database. Submit the order again with `leaves_only`.";
  private static final String DELETION_ERROR =
      "The database was deleted before the order was saved. Submit the order again.";

  /** The receipt is updated after this many purges. */
  private static final int PROGRESS_INTERVAL_COUNT = 4096;

  private static final int MAX_SMALL_TARGET_COUNT = 64;

  private final Resources resources;
  private final EventLoop loop;
  private final OrderRecords records;
  private final TargetFinder finder;
  private final SuppressionEntries suppression;
  private final String orderId;

  OrderPurger(Resources resources, OrderRecords records, String orderId) {
    this.resources = resources;
    this.loop = resources.loop();
    this.records = records;
    this.finder = new TargetFinder(records.database(), records.queries());
    this.suppression = new SuppressionEntries(loop, records.documents(), records.database());
    this.orderId = orderId;
  }

  /** Returns the receipt once it is past the state running. {@code receipt} is its stored state. */
  CompletableFuture<Receipt> runOrder(OrderRecords.StoredOrder stored, Receipt receipt) {
    Order order = stored.order();
    if (order.dependsOnScan()
        && !records.computeDatabaseInstance().equals(order.databaseInstance())) {
      return restartOrder(stored, receipt);
    }
    if (order.selector() == null) {
      StepLimiter limiter =
          order.targets().size() <= MAX_SMALL_TARGET_COUNT
              ? resources.smallOrders()
              : resources.largeOrders();
      return limiter
          .submitStep(
              () ->
                  recordErasedIds(order)
                      .thenCombine(
                          purgeBatch(order, Math.toIntExact(receipt.purgedCount())),
                          (_, _) -> true))
          .thenCompose(_ -> markSaved(order));
    }
    return composeOrFailOrder(
        stored,
        completedFuture(order).thenApply(Order::parseSelector),
        SYNTAX_ERROR,
        selector ->
            Objects.equals(order.isCountPending(), true)
                ? countMatches(stored, selector)
                : startPurging(stored, selector));
  }

  private CompletableFuture<?> recordErasedIds(Order order) {
    return new ErasedIds(loop, records.documents(), records.database())
        .recordIds(
            order.targets().stream().map(target -> target.computeKey(records.database())).toList(),
            order.computeLastBackupNumber(),
            resources.counterEdits());
  }

  /**
   * A count or scan says nothing about another database. The order starts again on a restored one,
   * and an unfinished scan fails after a deletion, which leaves nothing to count.
   */
  private CompletableFuture<Receipt> restartOrder(
      OrderRecords.StoredOrder stored, Receipt receipt) {
    StepLimiter steps = resources.selectorSteps();
    Order restarted = stored.order().withRestart(records.computeDatabaseInstance());
    return steps
        .submitStep(
            () ->
                purgeBatch(stored.order(), 0)
                    .thenCompose(
                        _ ->
                            HistoryGap.followsDeletion(
                                loop, records.documents(), records.database())))
        .thenCompose(
            followsDeletion ->
                followsDeletion
                    ? steps.submitStep(
                        () ->
                            stored.order().selector() == null
                                ? markSaved(stored.order())
                                : finishScan(stored, DELETION_ERROR))
                    : steps
                        .submitStep(() -> replaceRunningOrder(stored, restarted))
                        .thenCompose(next -> runOrder(next, receipt)));
  }

  /** Reads the order, and continues as {@link #runOrder}. */
  CompletableFuture<Receipt> resumeOrder(Receipt receipt) {
    CompletableFuture<OrderRecords.StoredOrder> orderRead = records.readOrder(orderId);
    return orderRead
        .thenCompose(stored -> runOrder(stored, receipt))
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
    return composeOrFailOrder(
        stored,
        resources.counter().countOrder(records.database(), stored.order()),
        COST_ERROR,
        matches ->
            stored.order().receipt().targetCount() + matches.matchCount() > matchLimit
                ? finishScan(stored, formatLimitError(matchLimit))
                : resources
                    .selectorSteps()
                    .submitStep(
                        () ->
                            replaceRunningOrder(
                                stored,
                                matches.applyTo(stored.order(), records.deriveDigestKey(orderId))))
                    .thenCompose(counted -> startPurging(counted, selector)));
  }

  /** Runs a selector order whose count is within its bound. No earlier step has an effect. */
  private CompletableFuture<Receipt> startPurging(
      OrderRecords.StoredOrder stored, Selector selector) {
    return resources
        .selectorSteps()
        .submitStep(() -> purgeBatch(stored.order(), 0))
        .thenCompose(
            _ ->
                purgeLaterMatches(
                    stored,
                    selector,
                    resources.separateScans(),
                    (next, endToken) -> completeScan(next, selector, endToken)));
  }

  /** Purges the matches after the stored position. After a count there are usually none. */
  private CompletableFuture<Receipt> purgeLaterMatches(
      OrderRecords.StoredOrder stored,
      Selector selector,
      StepLimiter limiter,
      ScanContinuation continuation) {
    if (stored.order().since().equals("0") || !selector.isExact()) {
      return scanSeparately(stored, selector, limiter, continuation);
    }
    return composeOrFailOrder(
        stored,
        resources
            .counter()
            .countMatches(
                records.database(), selector, stored.order().since(), Matches.MAX_TARGET_COUNT),
        COST_ERROR,
        matches ->
            matches.matchCount() > Matches.MAX_TARGET_COUNT
                ? scanSeparately(stored, selector, limiter, continuation)
                : purgeMatches(
                    stored,
                    matches.targets(),
                    matches.endToken(),
                    next -> continuation.continueOrder(next, matches.endToken())));
  }

  /** Purges more matches than a shared scan returns, one batch at a time. */
  private CompletableFuture<Receipt> scanSeparately(
      OrderRecords.StoredOrder stored,
      Selector selector,
      StepLimiter limiter,
      ScanContinuation continuation) {
    return limiter.submitStep(
        () ->
            finder
                .openScan(selector, stored.order().since())
                .thenCompose(scan -> continueScan(stored, scan, selector, continuation)));
  }

  private CompletableFuture<Receipt> continueScan(
      OrderRecords.StoredOrder stored,
      ChangeFeed scan,
      Selector selector,
      ScanContinuation continuation) {
    return scan.isFinished()
        ? continuation.continueOrder(stored, new String(scan.formatToken(), UTF_8))
        : composeOrFailOrder(
            stored,
            finder.readMatches(scan, selector),
            COST_ERROR,
            targets ->
                purgeMatches(
                    stored,
                    targets,
                    new String(scan.formatToken(), UTF_8),
                    next -> continueScan(next, scan, selector, continuation)));
  }

  /** Saves any suppression entry as pending, and scans once more. */
  private CompletableFuture<Receipt> completeScan(
      OrderRecords.StoredOrder stored, Selector selector, String endToken) {
    StepLimiter steps = resources.selectorSteps();
    ScanContinuation finish = (last, _) -> steps.submitStep(() -> finishScan(last, null));
    if (!stored.order().needsSuppressionEntry()) {
      return purgeLaterMatches(
          new OrderRecords.StoredOrder(
              stored.order().withScanEnd(endToken, null), stored.revision()),
          selector,
          resources.finalScans(),
          finish);
    }
    return steps
        .submitStep(
            () ->
                suppression
                    .readBackupNumber()
                    .thenCompose(
                        number ->
                            replaceRunningOrder(
                                stored, stored.order().withScanEnd(endToken, number))))
        .thenCompose(
            numbered ->
                composeOrFailOrder(
                    numbered,
                    steps.submitStep(
                        () ->
                            suppression.saveEntry(
                                selector,
                                orderId,
                                Objects.requireNonNull(numbered.order().backupNumber()))),
                    ENTRY_ERROR,
                    _ -> purgeLaterMatches(numbered, selector, resources.finalScans(), finish)));
  }

  /**
   * Stores a decision before its effect. The order is still running afterwards, so whatever {@code
   * next} names was read before the state saved, and the effect may follow at any later time. The
   * revision alone is no proof, because concurrent updates can both be saved as conflicts.
   */
  private CompletableFuture<OrderRecords.StoredOrder> replaceRunningOrder(
      OrderRecords.StoredOrder stored, Order next) {
    return records
        .replaceOrder(stored, next)
        .thenCompose(replaced -> records.requireRunning(orderId).thenApply(_ -> replaced));
  }

  static String formatLimitError(long matchLimit) {
    return "The selector matches more than "
        + matchLimit
        + " documents. Check it with `dry_run`, and raise `max_matches` if it is correct.";
  }

  /**
   * Passes the result of {@code step} on, or ends the order with {@code error} after status 400 or
   * 413.
   */
  private <T> CompletableFuture<Receipt> composeOrFailOrder(
      OrderRecords.StoredOrder stored,
      CompletableFuture<T> step,
      String error,
      Function<T, CompletableFuture<Receipt>> continuation) {
    return step.handle(
            (result, failure) -> {
              if (failure == null) {
                return continuation.apply(result);
              }
              // A retry cannot help. The reason of the failure may quote the selector, so it is not
              // stored.
              return DatabaseException.hasStatus(failure, 400)
                      || DatabaseException.hasStatus(failure, 413)
                  ? finishScan(stored, error)
                  : CompletableFuture.<Receipt>failedFuture(failure);
            })
        .thenCompose(Function.identity());
  }

  /**
   * Stores and purges {@code targets} before {@code continuation}, or ends the order at its bound.
   */
  private CompletableFuture<Receipt> purgeMatches(
      OrderRecords.StoredOrder stored,
      List<Target> targets,
      String endToken,
      Function<OrderRecords.StoredOrder, CompletableFuture<Receipt>> continuation) {
    if (targets.isEmpty()) {
      return continuation.apply(stored);
    }
    long matchLimit = stored.order().resolveMatchLimit();
    if (stored.order().receipt().targetCount() + targets.size() > matchLimit) {
      return finishScan(stored, formatLimitError(matchLimit));
    }
    Order next = stored.order().withNextBatch(targets, endToken, records.deriveDigestKey(orderId));
    return resources
        .selectorSteps()
        .submitStep(
            () ->
                replaceRunningOrder(stored, next)
                    .thenCompose(replaced -> purgeBatch(next, 0).thenApply(_ -> replaced)))
        .thenCompose(continuation);
  }

  /** Purges the targets of {@code order} from index {@code start} on. */
  private CompletableFuture<Void> purgeBatch(Order order, int start) {
    if (start >= order.targets().size()) {
      return completedFuture(null);
    }
    int end = Math.min(order.targets().size(), start + PROGRESS_INTERVAL_COUNT);
    DocumentService documents = records.queries().getDocumentService();
    CompletableFuture<?> lastGroup = completedFuture(null);
    for (List<Target> group : Target.groupBySize(order.targets().subList(start, end))) {
      lastGroup =
          lastGroup.thenCompose(
              _ ->
                  Futures.collectAll(
                      group.stream()
                          .map(target -> documents.edit(records.database(), target.createPurge()))
                          .toList()));
    }
    return lastGroup
        .thenCompose(_ -> storeProgress(order.receipt(), end))
        .thenCompose(_ -> purgeBatch(order, end));
  }

  /** A small order goes from no progress to the state saved in one write. */
  private CompletableFuture<Receipt> storeProgress(Receipt planned, int purgedCount) {
    return planned.targetCount() <= MAX_SMALL_TARGET_COUNT
        ? completedFuture(planned)
        : records.updateReceipt(
            orderId,
            Receipt.State.RUNNING,
            receipt ->
                receipt.withCounts(
                    planned.targetCount(),
                    planned.matchedCount(),
                    planned.purgedCount() + purgedCount));
  }

  /** Once this is stored, no other coordinator can add a target that the receipt would miss. */
  private CompletableFuture<Receipt> finishScan(
      OrderRecords.StoredOrder stored, @Nullable String error) {
    Order last = stored.order().withFinishedScan(error);
    return records.replaceOrder(stored, last).thenCompose(_ -> markSaved(last));
  }

  private CompletableFuture<?> confirmEntry(Order order) {
    return order.needsSuppressionEntry() && order.error() == null && order.searchSelector() != null
        ? suppression.confirmEntry(
            order.parseSelector(), Objects.requireNonNull(order.backupNumber()))
        : completedFuture(null);
  }

  private CompletableFuture<Receipt> markSaved(Order order) {
    return confirmEntry(order)
        .thenCompose(
            _ ->
                records.updateReceipt(
                    orderId,
                    Receipt.State.RUNNING,
                    _ ->
                        order.createSavedReceipt(
                            Receipt.formatTime(loop), records.deriveDigestKey(orderId))));
  }
}
