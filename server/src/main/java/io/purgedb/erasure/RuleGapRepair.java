package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a {@link RuleGap} of a serving database, whose shards may have admitted matches since. A
 * new order purges those, so that legal holds apply and a receipt reports them. Idempotent.
 */
record RuleGapRepair(OrderScheduler scheduler, OrderRecords records, RuleGap gap) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RuleGapRepair.class);

  /**
   * Closes the gap of the standing {@code order}, if it has one. This must precede its release,
   * because a later repair would purge the writes that the release admits. Fails with status 503
   * while the repair runs.
   */
  static CompletableFuture<Void> repairBeforeRelease(
      OrderScheduler scheduler, OrderRecords records, OrderRecord order) {
    HashedPartition partition = order.submission().partition();
    if (partition == null || partition.shardSpan() == null || order.outcome().error() != null) {
      return completedFuture(null);
    }
    return repairCurrentGap(scheduler, records, order);
  }

  /** Reads the rule of the decided {@code order} of a partition, and closes the gap that it has. */
  private static CompletableFuture<Void> repairCurrentGap(
      OrderScheduler scheduler, OrderRecords records, OrderRecord order) {
    List<Integer> indexes = Objects.requireNonNull(order.submission().partition()).listShards();
    return Futures.collectAll(
            indexes.stream()
                .map(index -> new ShardId(records.database().id(), index))
                .map(
                    shard ->
                        scheduler.resources.rules().readRules(shard, List.of(order.getRuleId())))
                .toList())
        .thenComposeAsync(
            rulesByShard -> {
              BitSet gapIndexes = new BitSet();
              for (int offset = 0; offset < indexes.size(); offset++) {
                gapIndexes.set(
                    indexes.get(offset),
                    rulesByShard.get(offset).stream().noneMatch(Rule::hasPartition));
              }
              return rulesByShard.stream()
                  .flatMap(List::stream)
                  .reduce(Rule::mergeRule)
                  .filter(Rule::hasPartition)
                  .map(
                      rule ->
                          new RuleGapRepair(scheduler, records, new RuleGap(rule, gapIndexes))
                              .closeGap(order))
                  .orElseGet(() -> completedFuture(null));
            },
            scheduler.resources.loop());
  }

  /** Fails with status 503 while the order or its repetition is running. */
  CompletableFuture<Void> repairRule() {
    return records
        .readRecord(gap.rule().id().toString())
        .thenComposeAsync(
            order -> {
              requireDecided(order);
              // The scan may have preceded a release, or have seen a running order's first shards.
              return gap.rule().selector() instanceof RuleSelector.Hashed
                  ? repairCurrentGap(scheduler, records, order)
                  : closeGap(order);
            },
            scheduler.resources.loop());
  }

  private CompletableFuture<Void> closeGap(OrderRecord order) {
    Rule rule = gap.rule();
    if (!(rule.selector() instanceof RuleSelector.Hashed)) {
      return storeRule(
          rule.mergeRule(new Rule(rule.id(), rule.phase(), new RuleSelector.Erased())));
    }
    if (gap.shardIndexes().isEmpty()) {
      return releaseEarlierRepetition(order);
    }
    if (rule.phase() == RulePhase.ENFORCED) {
      return repeatOrder(order);
    }
    // A match may be a write that followed the release, so the selector must not drop it.
    LOGGER.warn(
        "Shards {} of database {} lack the selector of the released erasure order {}. Submit it again if a restore has returned its documents",
        gap.shardIndexes(),
        records.database().name(),
        rule.id());
    return storeRule(new Rule(rule.id(), rule.phase(), new RuleSelector.None()))
        .thenCompose(_ -> releaseEarlierRepetition(order));
  }

  /** Another attempt may have left a repetition standing, which would refuse writes. */
  private CompletableFuture<Void> releaseEarlierRepetition(OrderRecord order) {
    return records
        .findRecord(createRepetition(order).order().getId())
        .thenComposeAsync(
            repetition -> {
              repetition.ifPresent(this::requireDecided);
              return repetition
                  .filter(each -> each.isStanding() && each.outcome().error() == null)
                  .map(this::releaseOrder)
                  .orElseGet(() -> completedFuture(null));
            },
            scheduler.resources.loop());
  }

  private OrderRequest createRepetition(OrderRecord order) {
    return OrderRepetition.createRequest(
        records,
        gap.rule(),
        order.submission().partition(),
        records.computeDatabaseInstance().hashCode(),
        "repair of " + order.getId());
  }

  /** The repetition stands until the original rule does, so no match is admitted between them. */
  private CompletableFuture<Void> repeatOrder(OrderRecord order) {
    return records
        .createOrder(createRepetition(order))
        .thenComposeAsync(
            repetition -> {
              requireDecided(repetition);
              return repetition.outcome().error() != null
                  ? completedFuture(null)
                  : readDeferredTargets(repetition)
                      .thenCompose(this::storeRuleWithTargets)
                      .thenCompose(_ -> releaseOrder(repetition));
            },
            scheduler.resources.loop());
  }

  private void requireDecided(OrderRecord order) {
    if (order.isRunning()) {
      scheduler.resumeJob(records.database(), order.getId());
      throw DatabaseException.createUnavailable(
          "The erasure order " + order.getId() + " is running.");
    }
  }

  private CompletableFuture<DeferredTargets> readDeferredTargets(OrderRecord order) {
    return Futures.concatenateAll(
            listShards().stream()
                .map(
                    shard ->
                        scheduler.resources.rules().readRules(shard, List.of(order.getRuleId())))
                .toList())
        .thenApply(
            rules ->
                DeferredTargets.fromKeys(
                    Stream.concat(Stream.of(gap.rule()), rules.stream())
                        .flatMap(rule -> rule.deferredTargets().keys().stream())));
  }

  private CompletableFuture<Void> storeRuleWithTargets(DeferredTargets targets) {
    return storeRule(gap.rule().withDeferredTargets(targets));
  }

  private CompletableFuture<Void> storeRule(Rule rule) {
    return Futures.awaitAll(
        listShards().stream()
            .map(shard -> scheduler.resources.rules().applyRules(shard, List.of(), List.of(rule)))
            .toList());
  }

  private CompletableFuture<Void> releaseOrder(OrderRecord order) {
    return completedFuture(order.getId())
        .thenComposeAsync(
            orderId ->
                records
                    .requestRelease(
                        orderId,
                        new OrderRecord.Release(
                            "purgedb", OrderRecord.formatTime(scheduler.resources.loop())))
                    .thenCompose(_ -> scheduler.runRelease(records, orderId)),
            scheduler.resources.loop());
  }

  private List<ShardId> listShards() {
    return gap.shardIndexes().stream()
        .mapToObj(index -> new ShardId(records.database().id(), index))
        .toList();
  }
}
