package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Continues an order that a promoted database has saved by itself, if a handover has since added
 * deferred targets to its rule. Idempotent and thread-safe.
 */
record OrderReopener(
    OrderScheduler scheduler,
    OrderRecords records,
    Function<DocumentKey, CompletableFuture<Document>> stateReader) {
  /**
   * Call it once the documents of those targets are merged. Fails with status 503 while the order
   * runs, because its job may have read the rule before the handover.
   */
  CompletableFuture<?> reopenOrder(RuleId orderId) {
    return records
        .findRecord(orderId.toString())
        .thenComposeAsync(
            order ->
                order
                    .filter(each -> !each.isAwaitingHandover())
                    .map(this::continueOrder)
                    .orElse(completedFuture(null)),
            scheduler.resources.loop());
  }

  private CompletableFuture<Void> continueOrder(OrderRecord order) {
    if (order.isRunning()) {
      scheduler.resumeJob(records.database(), order.getId());
      throw DatabaseException.createUnavailable(
          "The erasure order " + order.getId() + " is still running on the new primary.");
    }
    return scheduler
        .resources
        .readRules(records.database(), order.submission().listRuleShards(), order.getRuleId())
        .thenApply(
            rules ->
                rules.stream()
                    .flatMap(rule -> rule.deferredTargets().keys().stream())
                    .distinct()
                    .toList())
        .thenCompose(keys -> updateRecord(order, keys))
        .thenCompose(
            updated ->
                updated.getReopeningCount() > 0 && updated.retainsTargets()
                    ? startJobs(updated)
                    : completedFuture(null));
  }

  private CompletableFuture<OrderRecord> updateRecord(
      OrderRecord order, List<DocumentKey> deferredKeys) {
    long retainedCount = order.getRetention().retainedCount();
    if (deferredKeys.size() <= retainedCount) {
      return completedFuture(order);
    }
    return countUnpurgedTargets(order.getRuleId(), deferredKeys)
        .thenCompose(
            unpurgedCount ->
                unpurgedCount <= retainedCount
                    ? completedFuture(order)
                    : storeReopenedRecord(order, unpurgedCount));
  }

  private CompletableFuture<Long> countUnpurgedTargets(RuleId orderId, List<DocumentKey> keys) {
    return scheduler
        .resources
        .mapRecords(
            keys,
            key ->
                stateReader
                    .apply(key)
                    .thenApply(state -> state.covers().orderIds().contains(orderId)))
        .thenApply(results -> results.stream().filter(isPurged -> !isPurged).count());
  }

  private CompletableFuture<OrderRecord> storeReopenedRecord(
      OrderRecord order, long retainedCount) {
    return records
        .raisePosition()
        .thenComposeAsync(
            position ->
                records.mergeRecord(
                    order.reopenOrder(
                        records.createSavedPhase(
                            scheduler.resources.loop(), position, records.getLossMarker()),
                        retainedCount)),
            scheduler.resources.loop());
  }

  /** The first attempt to purge the targets stores the names of their holds. */
  private CompletableFuture<Void> startJobs(OrderRecord order) {
    return records
        .markUnfinished(order)
        .thenCompose(
            _ -> new RetentionJob(scheduler.resources, records, order.getId()).purgeTargets(order))
        .thenRunAsync(
            () -> scheduler.resumeJob(records.database(), order.getId()),
            scheduler.resources.loop());
  }
}
