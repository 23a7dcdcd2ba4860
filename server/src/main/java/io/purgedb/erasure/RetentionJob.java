package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.job.Job;
import io.purgedb.coordinator.job.JobStore;
import io.purgedb.model.DatabaseException;
import io.purgedb.rule.HoldSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Purges the retained targets of a saved order as their legal holds end. It is no part of the
 * {@link OrderJob}, whose audit waits for every copy. Its state is the order's record, which its
 * effects update, and it needs no fencing token.
 *
 * @param updateListener runs on the loop after each attempt of the job to purge the targets
 */
record RetentionJob(
    OrderResources resources, OrderRecords records, String orderId, Runnable updateListener)
    implements Job<OrderRecord, RetentionJob.Effect, RetentionJob.Event>, JobStore<OrderRecord> {
  sealed interface Effect {}

  record PurgeTargets(OrderRecord order) implements Effect {}

  /**
   * Waits until one of {@code names} no longer has the hold that it has in {@code holds}, or until
   * another hold is placed, which the receipt may have to name, or the feature level is raised,
   * which may let the order record its held leaves.
   */
  record AwaitRelease(HoldSet holds, int featureLevel, List<String> names) implements Effect {
    /** Returns whether another order retains a target although its holds are unknown or ended. */
    boolean awaitsOtherOrder() {
      return names.isEmpty() || names.stream().anyMatch(name -> holds.findHold(name) == null);
    }
  }

  record CloseRetention() implements Effect {}

  sealed interface Event {}

  /** {@code holds} and {@code featureLevel} are those from before the purges. */
  record Purged(OrderRecord order, HoldSet holds, int featureLevel) implements Event {}

  record HoldsChanged() implements Event {}

  record Closed() implements Event {}

  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  RetentionJob(OrderResources resources, OrderRecords records, String orderId) {
    this(resources, records, orderId, () -> {});
  }

  @Override
  public Step<OrderRecord, Effect> step(OrderRecord order, @Nullable Event event) {
    return switch (event) {
      case null ->
          new Step<>(
              order, order.retainsTargets() ? new PurgeTargets(order) : new CloseRetention());
      case Purged purged ->
          new Step<>(
              purged.order,
              purged.order.retainsTargets()
                  ? new AwaitRelease(
                      purged.holds, purged.featureLevel, purged.order.getRetention().holdNames())
                  : new CloseRetention());
      case HoldsChanged _ -> step(order, null);
      case Closed _ -> new Step<>(order, null);
    };
  }

  @Override
  public CompletableFuture<Event> runEffect(Effect effect, long fencingToken) {
    return switch (effect) {
      case PurgeTargets(OrderRecord order) ->
          purgeTargets(order).whenCompleteAsync((_, _) -> updateListener.run(), resources.loop());
      case AwaitRelease release -> {
        CompletableFuture<Event> event = new CompletableFuture<>();
        if (release.awaitsOtherOrder()) {
          resources.loop().schedule(POLL_PERIOD_NANOS, () -> event.complete(new HoldsChanged()));
        } else {
          pollHolds(release, false, event);
        }
        yield event;
      }
      case CloseRetention _ -> records.closeRetention(orderId).thenApply(_ -> new Closed());
    };
  }

  /**
   * Purges the targets that no hold covers now, and updates the record. No request gives this job a
   * lease, so it first reads the holds from a quorum.
   */
  CompletableFuture<Event> purgeTargets(OrderRecord order) {
    return resources
        .largePurges()
        .submitStep(
            () ->
                records
                    .queries()
                    .getMetadata()
                    .readFromQuorum(records.getCurrentDatabase())
                    .thenApplyAsync(_ -> getCheckedHolds(order), resources.loop())
                    .thenCompose(holds -> purgeTargets(order, holds, getFeatureLevel())));
  }

  private CompletableFuture<Event> purgeTargets(
      OrderRecord order, HoldSet holds, int featureLevel) {
    return new TargetPurger(resources, records, order)
        .purgeDeferredTargets()
        .thenCompose(retention -> saveRetention(order, retention))
        .thenApply(updated -> new Purged(updated, holds, featureLevel));
  }

  private int getFeatureLevel() {
    return records.queries().getMetadata().getCurrent().getFeatureLevel();
  }

  /**
   * Throws status 503 if a hold that retains targets of {@code order} was lost and not released.
   */
  private HoldSet getCheckedHolds(OrderRecord order) {
    ClusterMetadata state = records.queries().getMetadata().getCurrent();
    DatabaseInfo database = state.getCurrentState(records.database());
    List<String> lostNames =
        order.getRetention().holdNames().stream()
            .filter(name -> LegalHoldRules.isHoldLost(state, database, name))
            .toList();
    if (!lostNames.isEmpty()) {
      throw DatabaseException.createUnavailable(
          "The legal holds %s are missing after an accepted loss of metadata. Order %s keeps its targets until they are placed again."
              .formatted(lostNames, orderId));
    }
    return database.getHolds();
  }

  /** A device that confirmed the earlier purges of {@code order} must also confirm the new ones. */
  private CompletableFuture<OrderRecord> saveRetention(
      OrderRecord order, OrderRecord.Retention retention) {
    CompletableFuture<Optional<OrderPosition>> raised =
        retention.retainedCount() < order.getRetention().retainedCount()
            ? records.raisePosition()
            : completedFuture(Optional.empty());
    return raised.thenCompose(
        position ->
            records.updateRecord(
                orderId,
                stored ->
                    stored.getReopeningCount() == order.getReopeningCount()
                        ? stored.withPurgedTargets(retention, position.orElse(null))
                        : stored));
  }

  /** A handover may purge or add targets, so its end also completes {@code event}. */
  private void pollHolds(
      AwaitRelease release, boolean acceptedHandover, CompletableFuture<Event> event) {
    Optional<DatabaseInfo> database =
        records.queries().getMetadata().getCurrent().findDatabase(records.database().id());
    HoldSet current = database.map(DatabaseInfo::getHolds).orElse(HoldSet.NONE);
    boolean acceptsHandover =
        database.filter(each -> LinkRules.hasPhase(each, LinkPhase::acceptsHandover)).isPresent();
    boolean hasRelease =
        release.names.stream()
            .map(current::findHold)
            .anyMatch(hold -> hold == null || !release.holds.containsHold(hold));
    boolean hasPlacement =
        current.getVersion() != release.holds.getVersion()
            && !current.listHolds().stream().allMatch(release.holds::containsHold);
    if (hasRelease
        || hasPlacement
        || getFeatureLevel() != release.featureLevel
        || (acceptedHandover && !acceptsHandover)) {
      event.complete(new HoldsChanged());
      return;
    }
    resources
        .loop()
        .schedule(
            POLL_PERIOD_NANOS,
            () ->
                pollHolds(
                    new AwaitRelease(current, release.featureLevel, release.names),
                    acceptsHandover,
                    event));
  }

  @Override
  public CompletableFuture<Ownership<OrderRecord>> acquireOwnership() {
    return records.readRecord(orderId).thenApply(order -> new Ownership<>(order, 0));
  }

  @Override
  public CompletableFuture<?> saveState(OrderRecord order, long fencingToken) {
    return completedFuture(order);
  }
}
