package io.purgedb.erasure;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The covers and phases that apply the decisions of one batch. */
final class RuleChanges {
  /** See {@link io.purgedb.coordinator.rule.RuleStore#applyRules}. */
  @FunctionalInterface
  interface Applier {
    CompletableFuture<Void> applyRules(ShardId shard, List<RuleTarget> targets, List<Rule> rules);
  }

  private final DatabaseInfo database;
  private final Map<ShardId, List<RuleTarget>> targetsByShard = new HashMap<>();
  private final SortedMap<Integer, List<Rule>> decidedRulesByShard = new TreeMap<>();
  private final Map<Integer, List<Rule>> releasedRulesByShard = new TreeMap<>();
  private final List<OrderRequest> deferringRequests = new ArrayList<>();
  private final long selectorBytes;
  private boolean hasDeferredTargets;

  RuleChanges(
      DatabaseInfo database,
      List<OrderRequest> requests,
      Map<String, Decision> decisionsByOrderId) {
    this.database = database;
    selectorBytes =
        requests.stream().mapToLong(each -> each.createScanRequest().selector().length()).sum();
    for (OrderRequest request : requests) {
      OrderRecord order = request.order();
      Decision decision = Objects.requireNonNull(decisionsByOrderId.get(order.getId()));
      List<RuleTarget> targets = decision.decodeTargets();
      DeferredTargets deferred =
          DeferredTargets.fromKeys(
              targets.stream().filter(RuleTarget::isDeferred).map(RuleTarget::key));
      targets.removeIf(RuleTarget::isDeferred);
      if (decision.outcome().hasNoRule()) {
        addRule(
            decidedRulesByShard,
            order,
            new Rule(order.getRuleId(), RulePhase.CANCELLED, new RuleSelector.None()));
      } else {
        addRule(
            decidedRulesByShard,
            order,
            request
                .createScanRequest()
                .createRule(request.purgesMatches() ? RulePhase.ENFORCED : RulePhase.RELEASED)
                .withDeferredTargets(deferred));
        hasDeferredTargets |= !deferred.isEmpty();
        // A failed order has lost its decision, but its rule may have deferred targets.
        if ((!deferred.isEmpty() || decision.outcome().error() != null)
            && request.purgesMatches()) {
          deferringRequests.add(request);
        }
        if (!order.submission().isStanding()) {
          addRule(
              releasedRulesByShard,
              order,
              new Rule(order.getRuleId(), RulePhase.RELEASED, new RuleSelector.None()));
        }
      }
      for (RuleTarget target : targets) {
        targetsByShard
            .computeIfAbsent(database.getShard(target.key()), _ -> new ArrayList<>())
            .add(target);
      }
    }
  }

  private void addRule(Map<Integer, List<Rule>> rulesByShard, OrderRecord order, Rule rule) {
    for (int index : order.submission().listRuleShards()) {
      rulesByShard
          .computeIfAbsent(index, _ -> new ArrayList<>())
          .add(index == 0 ? rule : rule.selectShard(index, database.getShardCount()));
    }
  }

  /**
   * Each shard gets its own deferred targets, and shard 0 gets all of them before any other has the
   * rule. A restore copies a rule from any shard to all, so a backup that has it from one finds the
   * targets of the others in shard 0.
   */
  CompletableFuture<Void> applyDecisions(Applier store) {
    int firstCount = hasDeferredTargets ? 1 : database.getShardCount();
    return applyRules(store, targetsByShard, decidedRulesByShard.headMap(firstCount))
        .thenCompose(
            _ -> applyRules(store, targetsByShard, decidedRulesByShard.tailMap(firstCount)));
  }

  /** Returns the requests whose rules have {@link DeferredTargets}. */
  List<OrderRequest> listDeferringRequests() {
    return deferringRequests;
  }

  /** Releases the orders that are not standing. Every shard must have saved the decisions. */
  CompletableFuture<Void> applyReleases(Applier store) {
    return applyRules(store, Map.of(), releasedRulesByShard);
  }

  private CompletableFuture<Void> applyRules(
      Applier store,
      Map<ShardId, List<RuleTarget>> targets,
      Map<Integer, List<Rule>> rulesByShard) {
    return RuleFanOut.callShards(
            List.copyOf(rulesByShard.entrySet()),
            selectorBytes,
            entry -> {
              ShardId shard = new ShardId(database.id(), entry.getKey());
              return store.applyRules(
                  shard, targets.getOrDefault(shard, List.of()), entry.getValue());
            })
        .thenRun(() -> {});
  }
}
