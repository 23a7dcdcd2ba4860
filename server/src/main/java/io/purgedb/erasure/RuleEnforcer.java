package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.SingleFlight;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Makes every copy drop its matches of saved selector orders. A copy that took no part in Prepare
 * may hold an unsaved one. Concurrent orders share the messages. Use it on {@code loop}.
 */
final class RuleEnforcer {
  private final EventLoop loop;
  private final RuleStore rules;
  private final MetadataService metadata;
  private final SingleFlight<Long, Boolean> rounds = new SingleFlight<>();
  private final Map<Long, List<OrderRecord>> queuedOrdersByDatabase = new HashMap<>();

  RuleEnforcer(EventLoop loop, RuleStore rules, MetadataService metadata) {
    this.loop = loop;
    this.rules = rules;
    this.metadata = metadata;
  }

  /** Returns false if some copy, or the target of a move, may still hold a match. */
  CompletableFuture<Boolean> enforceRule(DatabaseInfo database, OrderRecord order) {
    queuedOrdersByDatabase.computeIfAbsent(database.id(), _ -> new ArrayList<>()).add(order);
    return rounds.joinNextOperation(
        database.id(),
        () ->
            completedFuture(Objects.requireNonNull(queuedOrdersByDatabase.remove(database.id())))
                .thenCompose(
                    orders -> runRound(metadata.getCurrent().getCurrentState(database), orders))
                .handleAsync((isComplete, failure) -> failure == null && isComplete, loop));
  }

  private CompletableFuture<Boolean> runRound(DatabaseInfo database, List<OrderRecord> orders) {
    Map<Integer, List<RuleId>> idsByShard = new TreeMap<>();
    for (OrderRecord order : orders) {
      RuleId ruleId = order.getRuleId();
      order
          .submission()
          .listRuleShards()
          .forEach(index -> idsByShard.computeIfAbsent(index, _ -> new ArrayList<>()).add(ruleId));
    }
    return Futures.awaitAll(
            idsByShard.entrySet().stream()
                .map(
                    entry ->
                        rules.enforceOnAllCopies(
                            new ShardId(database.id(), entry.getKey()), entry.getValue()))
                .toList())
        .thenCompose(_ -> metadata.readLatest())
        .thenApply(state -> state.getCurrentState(database))
        .thenApply(
            latest ->
                latest.moves().isEmpty() && latest.generations().equals(database.generations()));
  }
}
