package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The covers and phases that apply the decisions of one batch. */
final class RuleChanges {
  private final DatabaseInfo database;
  private final Map<ShardId, List<RuleTarget>> targetsByShard = new HashMap<>();
  private final List<Rule> decidedRules = new ArrayList<>();
  private final List<Rule> releasedRules = new ArrayList<>();

  RuleChanges(
      DatabaseInfo database,
      List<OrderRequest> requests,
      Map<String, Decision> decisionsByOrderId) {
    this.database = database;
    for (OrderRequest request : requests) {
      OrderRecord order = request.order();
      Decision decision = Objects.requireNonNull(decisionsByOrderId.get(order.getId()));
      if (decision.outcome().hasNoRule()) {
        decidedRules.add(new Rule(order.getRuleId(), RulePhase.CANCELLED, new RuleSelector.None()));
      } else {
        decidedRules.add(request.createScanRequest().createRule(RulePhase.ENFORCED));
        if (!order.submission().isStanding()) {
          releasedRules.add(
              new Rule(order.getRuleId(), RulePhase.RELEASED, new RuleSelector.None()));
        }
      }
      for (RuleTarget target : decision.decodeTargets()) {
        targetsByShard
            .computeIfAbsent(database.getShard(target.key()), _ -> new ArrayList<>())
            .add(target);
      }
    }
  }

  /** Releases the orders that are not standing once every shard has saved the decisions. */
  CompletableFuture<Void> applyTo(RuleStore store) {
    return applyRules(store, targetsByShard, decidedRules)
        .thenCompose(_ -> applyRules(store, Map.of(), releasedRules));
  }

  private CompletableFuture<Void> applyRules(
      RuleStore store, Map<ShardId, List<RuleTarget>> targets, List<Rule> rules) {
    return rules.isEmpty()
        ? completedFuture(null)
        : Futures.awaitAll(
            IntStream.range(0, database.getShardCount())
                .mapToObj(index -> new ShardId(database.id(), index))
                .map(
                    shard -> store.applyRules(shard, targets.getOrDefault(shard, List.of()), rules))
                .toList());
  }
}
