package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.job.Job;
import io.purgedb.coordinator.job.JobStore;
import io.purgedb.model.DocumentKey;
import io.purgedb.rule.RuleSelector;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes one order to its final phase. Every effect is idempotent and the record only grows, so
 * several nodes may own the job at once, and it needs no fencing token.
 */
final class OrderJob
    implements Job<OrderRecord, OrderJob.Effect, OrderJob.Event>, JobStore<OrderRecord> {
  enum Effect {
    /** Purges the targets, or waits for the {@link BatchJob} that decides the selector. */
    PURGE_DOCUMENTS,
    /** Fails the order if the handover ends without a record that supersedes the awaited one. */
    AWAIT_HANDOVER,
    PURGE_REQUEST,
    ENFORCE_RULE,
    AWAIT_COPIES,
    ERASE_SELECTOR,
    AUDIT_FILES,
    /** Waits until the {@link RetentionJob} has purged further targets. */
    AWAIT_HOLDS,
    CLOSE_ORDER
  }

  sealed interface Event {}

  /** The purges are saved, and an order that is not standing is released. */
  record Purged(
      OrderRecord.Outcome outcome, OrderRecord.Saved phase, OrderRecord.Retention retention)
      implements Event {}

  /** A batch, another owner or an accepted loss may have advanced the record to {@code order}. */
  record Reloaded(OrderRecord order) implements Event {}

  record Audited(List<UnerasedDisk> unerasedDisks, String time) implements Event {}

  enum Result implements Event {
    REQUEST_PURGED,
    /** The request is purged, and a restore may have returned matches. */
    MATCHES_RESTORED,
    COPY_UNAVAILABLE,
    COPIES_AVAILABLE,
    RULE_ENFORCED,
    SELECTOR_ERASED,
    CLOSED
  }

  /** The record is updated after this many purges. */
  private static final int PROGRESS_INTERVAL_COUNT = 4096;

  private static final int MAX_SMALL_TARGET_COUNT = 64;
  private static final long HANDOVER_POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final OrderScheduler scheduler;
  private final OrderResources resources;
  private final OrderRecords records;
  private final String orderId;

  /** The record as this job last read or saved it. */
  private volatile @Nullable OrderRecord lastRecord;

  /** Present on the accepting node until the first attempt has used it. */
  private OrderPlanner.@Nullable Plan plan;

  /** From before the current attempt to purge the documents. */
  private volatile @Nullable String lossMarker;

  OrderJob(
      OrderScheduler scheduler,
      OrderRecords records,
      String orderId,
      OrderPlanner.@Nullable Plan plan) {
    this.scheduler = scheduler;
    this.resources = scheduler.resources;
    this.records = records;
    this.orderId = orderId;
    this.plan = plan;
  }

  @Override
  public Step<OrderRecord, Effect> step(OrderRecord order, @Nullable Event event) {
    return switch (event) {
      case null -> new Step<>(order, selectFirstEffect(order));
      case Purged purged ->
          step(order.withSavedOutcome(purged.outcome, purged.phase, purged.retention), null);
      case Reloaded reloaded -> step(reloaded.order, null);
      case Result.REQUEST_PURGED, Result.COPIES_AVAILABLE ->
          new Step<>(order, selectErasureEffect(order));
      case Result.MATCHES_RESTORED ->
          step(
              order.withOutcome(
                  order
                      .outcome()
                      .withError(OrderFailures.MATCHES_RESTORED, order.outcome().hasNoRule())),
              Result.REQUEST_PURGED);
      case Result.COPY_UNAVAILABLE -> new Step<>(order, Effect.AWAIT_COPIES);
      case Result.RULE_ENFORCED ->
          new Step<>(
              order,
              order.submission().isLeavesOnly() ? Effect.ERASE_SELECTOR : Effect.AUDIT_FILES);
      case Result.SELECTOR_ERASED -> new Step<>(order, Effect.AUDIT_FILES);
      case Audited audited when order.retainsTargets() ->
          new Step<>(order.withHeldAt(audited.time, audited.unerasedDisks), Effect.AWAIT_HOLDS);
      case Audited audited -> {
        OrderRecord.Saved saved = (OrderRecord.Saved) order.phase();
        yield new Step<>(
            order.withPhase(
                new OrderRecord.Erased(
                    saved.savedAt(), saved.position(), audited.time, audited.unerasedDisks)),
            Effect.CLOSE_ORDER);
      }
      case Result.CLOSED -> new Step<>(order, null);
    };
  }

  private static Effect selectFirstEffect(OrderRecord order) {
    return switch (order.phase()) {
      case OrderRecord.Accepted _ -> Effect.PURGE_DOCUMENTS;
      case OrderRecord.AwaitingHandover _ -> Effect.AWAIT_HANDOVER;
      // A restore may combine an erased record with the request of an earlier backup.
      case OrderRecord.Saved _, OrderRecord.Erased _ -> Effect.PURGE_REQUEST;
    };
  }

  private static Effect selectErasureEffect(OrderRecord order) {
    if (order.phase() instanceof OrderRecord.Erased) {
      return Effect.CLOSE_ORDER;
    }
    if (order.isHeld()) {
      return Effect.AWAIT_HOLDS;
    }
    return order.submission().kind() != Receipt.Kind.IDS && !order.outcome().hasNoRule()
        ? Effect.ENFORCE_RULE
        : Effect.AUDIT_FILES;
  }

  @Override
  public CompletableFuture<Event> runEffect(Effect effect, long fencingToken) {
    OrderRecord order = Objects.requireNonNull(lastRecord);
    return switch (effect) {
      case PURGE_DOCUMENTS -> purgeDocuments(order);
      case AWAIT_HANDOVER -> {
        // The decision of an operator may take days, and must not block other orders.
        scheduler.cancelReservation(orderId);
        CompletableFuture<Void> end = new CompletableFuture<>();
        pollHandover(end);
        yield end.thenCompose(
            _ -> {
              lossMarker = records.getLossMarker();
              return records
                  .readRecord(orderId)
                  .thenCompose(
                      stored ->
                          stored.isAwaitingHandover()
                              ? failUnlessSaved(stored)
                              : completedFuture(new Reloaded(stored)));
            });
      }
      case PURGE_REQUEST -> {
        scheduler.countAsSaved(orderId);
        yield resources
            .recordSteps()
            .submitStep(
                () ->
                    records
                        .purgeRequest(order)
                        .thenCompose(_ -> startRetention(order))
                        .thenApply(
                            _ ->
                                mayHaveRestoredMatches(order)
                                    ? Result.MATCHES_RESTORED
                                    : Result.REQUEST_PURGED));
      }
      case ENFORCE_RULE ->
          scheduler
              .enforcer
              .enforceRule(records.database(), order)
              .thenApply(isEnforced -> isEnforced ? Result.RULE_ENFORCED : Result.COPY_UNAVAILABLE);
      case ERASE_SELECTOR ->
          resources
              .mergeSelector(records.database(), order, new RuleSelector.Erased())
              .thenApply(_ -> Result.SELECTOR_ERASED);
      case AWAIT_COPIES ->
          scheduler
              .getAudit(records)
              .awaitCopies(order)
              .thenCompose(_ -> failIfLossAccepted(order, Result.COPIES_AVAILABLE));
      case AUDIT_FILES ->
          scheduler
              .getAudit(records)
              .awaitErasure(order)
              .thenCompose(
                  disks ->
                      failIfLossAccepted(
                          order, new Audited(disks, OrderRecord.formatTime(resources.loop()))));
      case AWAIT_HOLDS -> {
        // A hold may last for years, and is no backlog.
        scheduler.cancelReservation(orderId);
        yield scheduler.awaitReleasedTargets(records, orderId).thenApply(Reloaded::new);
      }
      case CLOSE_ORDER ->
          resources
              .recordSteps()
              .submitStep(() -> records.closeOrder(order).thenApply(_ -> Result.CLOSED));
    };
  }

  @Override
  public CompletableFuture<Ownership<OrderRecord>> acquireOwnership() {
    return (plan != null
            ? completedFuture(plan.request().order())
            : resources.recordSteps().submitStep(() -> records.readOrCreateRecord(orderId)))
        .thenApply(
            order -> {
              lastRecord = order;
              return new Ownership<>(order, 0);
            });
  }

  @Override
  public CompletableFuture<?> saveState(OrderRecord order, long fencingToken) {
    lastRecord = order;
    return resources.recordSteps().submitStep(() -> records.mergeRecord(order));
  }

  /**
   * Returns {@code event} unless a loss was accepted. Call it after an audit, which has read the
   * latest metadata. A shard that lost the rule gets one, so that the order can end and be
   * released.
   */
  private CompletableFuture<Event> failIfLossAccepted(OrderRecord order, Event event) {
    String marker = records.getLossMarkerSinceDemotion();
    if (order.applyLossMarker(marker).equals(order)) {
      return completedFuture(event);
    }
    return resources
        .mergeSelector(records.database(), order, new RuleSelector.None())
        .thenCompose(_ -> records.updateRecord(orderId, stored -> stored.applyLossMarker(marker)))
        .thenApply(Reloaded::new);
  }

  /** Completes {@code end} once the database accepts no handover. */
  private void pollHandover(CompletableFuture<Void> end) {
    if (records.acceptsHandover()) {
      resources.loop().schedule(HANDOVER_POLL_PERIOD_NANOS, () -> pollHandover(end));
    } else {
      end.complete(null);
    }
  }

  private CompletableFuture<Void> startRetention(OrderRecord order) {
    return order.retainsTargets()
        ? records.openRetention(orderId).thenRun(() -> scheduler.runRetention(records, orderId))
        : completedFuture(null);
  }

  /** A restore cannot test a selector that is already erased. */
  private boolean mayHaveRestoredMatches(OrderRecord order) {
    return order.submission().isLeavesOnly()
        && order.outcome().error() == null
        && order.phase() instanceof OrderRecord.Saved saved
        && records.isRestoredFrom(saved.databaseInstance());
  }

  private CompletableFuture<Event> purgeDocuments(OrderRecord order) {
    OrderPlanner.Plan accepted = plan;
    plan = null;
    lossMarker = records.getLossMarker();
    return accepted != null
        ? runRequest(order, accepted.request(), accepted.feedIdsByKey())
        : records
            .findRequest(orderId)
            .thenCompose(
                request ->
                    request.filter(each -> each.isValidIn(records.database())).isPresent()
                        ? runRequest(order, request.get(), Map.of())
                        : records.readRecord(orderId).thenCompose(this::failUnlessSaved));
  }

  /** The file may have had the order's rule and some of its covers, so the order may stand. */
  private CompletableFuture<Event> failUnlessSaved(OrderRecord order) {
    return order.isRunning() || order.isAwaitingHandover()
        ? resources
            .mergeSelector(records.database(), order, new RuleSelector.None())
            .thenCompose(_ -> new TargetPurger(resources, records, order).purgeDeferredTargets())
            .thenCompose(
                retention ->
                    finishPurges(
                        order,
                        order.outcome().withError(OrderFailures.INCOMPLETE_FILE, false),
                        retention))
        : completedFuture(new Reloaded(order));
  }

  private CompletableFuture<Event> runRequest(
      OrderRecord order, OrderRequest request, Map<DocumentKey, String> feedIdsByKey) {
    StepLimiter limiter =
        request.targets().size() <= MAX_SMALL_TARGET_COUNT
            ? resources.smallPurges()
            : resources.largePurges();
    // A backup may have read the record after purges whose covers it lacks, and a loss undoes some.
    long purgedCount =
        lossMarker == null && records.computeDatabaseInstance().equals(request.databaseInstance())
            ? order.outcome().purgedCount() - request.order().outcome().purgedCount()
            : 0;
    int startIndex = Math.clamp(purgedCount, 0, request.targets().size());
    TargetPurger purger = TargetPurger.createForRequest(resources, records, request);
    return limiter
        .submitStep(
            () ->
                purgeTargets(purger, request, feedIdsByKey, startIndex, false)
                    .thenCompose(
                        // The progress of release 0.5.0 includes deferred targets.
                        hasDeferred ->
                            hasDeferred || startIndex > 0
                                ? purger.purgeDeferredTargets()
                                : completedFuture(OrderRecord.Retention.NONE)))
        .thenCompose(retention -> publishDesignPurges(request).thenApply(_ -> retention))
        .thenCompose(
            retention ->
                request.selector() == null
                    ? finishPurges(
                        order, request.computeOutcome(records.deriveDigestKey(orderId)), retention)
                    : scheduler
                        .batches
                        .awaitBatch(records.database(), orderId)
                        .thenCompose(_ -> records.readRecord(orderId))
                        .thenApply(Reloaded::new));
  }

  private CompletableFuture<?> publishDesignPurges(OrderRequest request) {
    if (!request.order().submission().namesDesignDocument()) {
      return completedFuture(null);
    }
    Set<DocumentKey> keys =
        request.listTargets(records.database(), 0, request.targets().size()).stream()
            .map(Target::key)
            .collect(Collectors.toSet());
    return records
        .queries()
        .getDocumentService()
        .publishPurgesByKey(records.database(), keys::contains);
  }

  private CompletableFuture<Event> finishPurges(
      OrderRecord order, OrderRecord.Outcome outcome, OrderRecord.Retention retention) {
    CompletableFuture<?> release =
        order.submission().isStanding()
            ? completedFuture(null)
            : resources.releaseRule(records.database(), order);
    return release
        .thenCompose(_ -> resources.awaitUserLeases(records.database()))
        .thenCompose(_ -> records.raisePosition())
        .thenApplyAsync(
            position ->
                new Purged(
                    outcome,
                    records.createSavedPhase(resources.loop(), position, lossMarker),
                    retention),
            resources.loop());
  }

  /**
   * Returns whether any target is deferred. The stored progress ends before the first page with
   * one, so that it counts only purged targets.
   */
  private CompletableFuture<Boolean> purgeTargets(
      TargetPurger purger,
      OrderRequest request,
      Map<DocumentKey, String> feedIdsByKey,
      int startIndex,
      boolean hasEarlierDeferred) {
    OrderRecord order = purger.order();
    int endIndex = Math.min(request.targets().size(), startIndex + PROGRESS_INTERVAL_COUNT);
    CompletableFuture<Boolean> page =
        purger
            .purgeOrDeferTargets(
                request.listTargets(records.database(), startIndex, endIndex), feedIdsByKey)
            .thenApply(hasDeferred -> hasDeferred || hasEarlierDeferred);
    if (endIndex == request.targets().size()) {
      return page;
    }
    OrderRecord.Outcome progress =
        order.outcome().withPurgedCount(request.countPurgedTargets(endIndex));
    return page.thenCompose(
        hasDeferred ->
            (hasDeferred
                    ? completedFuture(order)
                    : records.mergeRecord(order.withOutcome(progress)))
                .thenCompose(
                    _ -> purgeTargets(purger, request, feedIdsByKey, endIndex, hasDeferred)));
  }
}
