package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.model.UserLease;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What the jobs of all orders on one node share. Each kind of work has its own limit, so none waits
 * for another. Thread-safe.
 */
record OrderResources(
    EventLoop loop,
    RuleStore rules,
    MatchListener matchListener,
    StepLimiter recordSteps,
    StepLimiter smallPurges,
    StepLimiter largePurges) {

  OrderResources(EventLoop loop, RuleStore rules, MatchListener matchListener) {
    this(
        loop,
        rules,
        matchListener,
        new StepLimiter(loop, 32),
        new StepLimiter(loop, 64),
        new StepLimiter(loop, 4));
  }

  /** Runs {@code call} for each of {@code values}, within the limit of {@code recordSteps}. */
  <T, R> CompletableFuture<List<R>> mapRecords(
      List<T> values, Function<T, CompletableFuture<R>> call) {
    return Futures.collectAll(
        values.stream().map(value -> recordSteps.submitStep(() -> call.apply(value))).toList());
  }

  /** Returns the rule {@code ruleId} of each of {@code shards} that has it. */
  CompletableFuture<List<Rule>> readRules(
      DatabaseInfo database, List<Integer> shards, RuleId ruleId) {
    return Futures.concatenateAll(
        shards.stream()
            .map(index -> rules.readRules(new ShardId(database.id(), index), List.of(ruleId)))
            .toList());
  }

  /** Completes once every shard of the saved {@code order} admits the writes that it refused. */
  CompletableFuture<?> releaseRule(DatabaseInfo database, OrderRecord order) {
    return readSelectorBytes(database, order)
        .thenCompose(
            bytes ->
                applyRule(database, order, RulePhase.RELEASED, new RuleSelector.None(), bytes));
  }

  /** A release reads the selector of each shard and sends it back. Returns 0 after a failure. */
  private CompletableFuture<Integer> readSelectorBytes(DatabaseInfo database, OrderRecord order) {
    List<Integer> shards = order.submission().listRuleShards();
    return order.submission().kind() == Receipt.Kind.IDS || shards.size() <= 1
        ? completedFuture(0)
        : readRules(database, shards.subList(0, 1), order.getRuleId())
            .thenApply(
                found -> found.stream().mapToInt(rule -> rule.selector().json().length).sum())
            .exceptionally(_ -> 0);
  }

  /** Ends the rule of {@code order}, which no shard may have enforced. */
  CompletableFuture<?> cancelRule(DatabaseInfo database, OrderRecord order) {
    return applyRule(database, order, RulePhase.CANCELLED, new RuleSelector.None(), 0);
  }

  /** Merges {@code selector} into the enforced rule of {@code order}, or creates that rule. */
  CompletableFuture<?> mergeSelector(
      DatabaseInfo database, OrderRecord order, RuleSelector selector) {
    return applyRule(database, order, RulePhase.ENFORCED, selector, selector.json().length);
  }

  /** Completes on the loop once no node can authenticate a user that was purged before the call. */
  CompletableFuture<Void> awaitUserLeases(DatabaseInfo database) {
    return completedFuture(database.name().equals(DatabaseInfo.USER_DATABASE_NAME))
        .thenComposeAsync(
            hasUsers -> hasUsers ? loop.delay(UserLease.EXPIRY_NANOS) : completedFuture(null),
            loop);
  }

  private CompletableFuture<?> applyRule(
      DatabaseInfo database,
      OrderRecord order,
      RulePhase phase,
      RuleSelector selector,
      int selectorBytes) {
    List<Rule> changes = List.of(new Rule(order.getRuleId(), phase, selector));
    return RuleFanOut.callShards(
        order.submission().listRuleShards(),
        selectorBytes,
        index -> rules.applyRules(new ShardId(database.id(), index), List.of(), changes));
  }
}
