package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stores a failed record for an order that a rule or a cover still names after an accepted loss has
 * removed its record. Only an order with a record can be released. Idempotent and thread-safe.
 */
record LostRecordRepair(OrderResources resources, OrderRecords records, String orderId) {
  /** Fails with status 404 if the database has no trace of the order. */
  CompletableFuture<OrderRecord> restoreRecord() {
    RuleId ruleId = RuleId.parseId(orderId);
    return Futures.concatenateAll(
            listShardIndexes().stream()
                .map(index -> new ShardId(records.database().id(), index))
                .map(shard -> resources.rules().readRules(shard, List.of(ruleId)))
                .toList())
        .thenApply(
            rules ->
                rules.stream()
                    .reduce(Rule::mergeRule)
                    .filter(rule -> rule.phase() != RulePhase.CANCELLED))
        .thenCompose(
            rule ->
                rule.isPresent() && rule.get().phase() == RulePhase.BLOCKED
                    ? repairBlockedOrder(rule.get())
                    : repairDecidedOrder(ruleId, rule));
  }

  private CompletableFuture<OrderRecord> repairDecidedOrder(RuleId ruleId, Optional<Rule> rule) {
    return (rule.isPresent() || records.getLossMarker() == null
            ? completedFuture(rule.isPresent())
            : findCover(ruleId, 0, StateScan.Cursor.START))
        .thenCompose(
            exists ->
                exists
                    ? storeRecord(rule.map(Rule::selector).orElseGet(RuleSelector.None::new), true)
                    : CompletableFuture.failedFuture(OrderRecords.createNoOrderError()));
  }

  /**
   * The order continues if it has its request. Otherwise only a purge proves its decision, without
   * which its rule would remove matches that no order has counted.
   */
  private CompletableFuture<OrderRecord> repairBlockedOrder(Rule rule) {
    return records
        .findRequest(orderId)
        .thenCompose(
            request ->
                request.isPresent()
                    ? records.readOrCreateRecord(orderId)
                    : findCover(rule.id(), 0, StateScan.Cursor.START)
                        .thenCompose(isDecided -> storeRecord(rule.selector(), isDecided)));
  }

  /** An order by ids has no rule before its release, so only the registry names it. */
  private CompletableFuture<Boolean> findCover(
      RuleId ruleId, int shardIndex, StateScan.Cursor cursor) {
    if (shardIndex == records.database().getShardCount()) {
      return completedFuture(false);
    }
    return records
        .queries()
        .readStates(
            records.database(), shardIndex, new StateScan.Request(StateScan.Scope.REGISTRY, cursor))
        .thenComposeAsync(
            page -> {
              if (page.documents().stream()
                  .anyMatch(state -> state.covers().orderIds().contains(ruleId))) {
                return completedFuture(true);
              }
              return page.cursor().isFinished()
                  ? findCover(ruleId, shardIndex + 1, StateScan.Cursor.START)
                  : findCover(ruleId, shardIndex, page.cursor());
            },
            resources.loop());
  }

  /** The order's job then erases a plain selector, and purges the targets that holds retain. */
  private CompletableFuture<OrderRecord> storeRecord(RuleSelector selector, boolean isDecided) {
    if (LinkRules.hasPhase(records.getCurrentDatabase(), LinkPhase::acceptsHandover)) {
      throw DatabaseException.createUnavailable(
          "The former primary has yet to hand over the receipt of the order " + orderId + ".");
    }
    OrderRecord accepted =
        OrderRecord.createAccepted(
            new OrderRecord.Submission(
                orderId,
                "",
                null,
                selector instanceof RuleSelector.None ? null : Receipt.Kind.SELECTOR,
                selector instanceof RuleSelector.Plain || selector instanceof RuleSelector.Erased,
                true,
                OrderIds.formatCreationTime(orderId),
                null,
                null,
                false,
                listShardIndexes(),
                null,
                null,
                false,
                records.database().getShardCount(),
                null),
            0,
            0);
    return (isDecided
            ? resources.mergeSelector(records.database(), accepted, new RuleSelector.None())
            : resources.cancelRule(records.database(), accepted))
        .thenCompose(_ -> new TargetPurger(resources, records, accepted).purgeDeferredTargets())
        .thenComposeAsync(
            retention ->
                records.mergeRecord(
                    accepted.withSavedOutcome(
                        accepted
                            .outcome()
                            .withAllPurged(retention.retainedCount(), null)
                            .withError(OrderFailures.RECORD_LOST, !isDecided),
                        records.createSavedPhase(
                            resources.loop(), Optional.empty(), records.getLossMarker()),
                        retention)),
            resources.loop())
        .thenCompose(order -> records.markUnfinished(order).thenApply(_ -> order));
  }

  private List<Integer> listShardIndexes() {
    return OrderPlanner.listSelectorShards(records, orderId, null);
  }
}
