package io.purgedb.simulator.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Records and delays the steps that each node's orders run on shard 0. */
final class OrderSteps {
  enum Step {
    BEFORE_SCAN,
    AFTER_SCAN,
    BEFORE_PREPARE,
    AFTER_PREPARE,
    BEFORE_APPLY,
    AFTER_APPLY,
    BEFORE_RELEASE,
    AFTER_RELEASE
  }

  private record NodeStep(int nodeId, Step step) {}

  private final List<NodeStep> reachedSteps = new ArrayList<>();
  private final Map<NodeStep, CompletableFuture<Void>> resumptionsByStep = new HashMap<>();
  private boolean exceedsBound;

  /** The node's next {@code step} waits for the returned future, which then has a dependent. */
  CompletableFuture<Void> holdStep(int nodeId, Step step) {
    return resumptionsByStep.computeIfAbsent(
        new NodeStep(nodeId, step), _ -> new CompletableFuture<>());
  }

  /** Models unsaved matches, which the copies of one Prepare hold and those of a later one lack. */
  void exceedBoundInNextPrepare() {
    exceedsBound = true;
  }

  List<Step> listSteps(int nodeId) {
    return reachedSteps.stream().filter(each -> each.nodeId == nodeId).map(NodeStep::step).toList();
  }

  RuleStore wrapStore(int nodeId, RuleStore store) {
    return new RuleStore() {
      @Override
      public CompletableFuture<Document> readTarget(ShardId shard, DocumentKey key) {
        return store.readTarget(shard, key);
      }

      @Override
      public CompletableFuture<Void> applyRules(
          ShardId shard, List<RuleTarget> targets, List<Rule> rules) {
        Step step =
            rules.getFirst().phase() == RulePhase.RELEASED
                ? Step.BEFORE_RELEASE
                : Step.BEFORE_APPLY;
        return runCall(
            new NodeStep(nodeId, step), shard, () -> store.applyRules(shard, targets, rules));
      }

      @Override
      public CompletableFuture<List<Rule>> readRules(ShardId shard, List<RuleId> ruleIds) {
        return store.readRules(shard, ruleIds);
      }

      @Override
      public CompletableFuture<Void> enforceOnAllCopies(ShardId shard, List<RuleId> ruleIds) {
        return store.enforceOnAllCopies(shard, ruleIds);
      }
    };
  }

  RulePreparer wrapPreparer(int nodeId, RulePreparer preparer) {
    return new RulePreparer() {
      @Override
      public CompletableFuture<Scan> scanShard(
          ShardId shard, List<RulePreparer.Candidate> candidates) {
        return runCall(
                new NodeStep(nodeId, Step.BEFORE_SCAN),
                shard,
                () -> preparer.scanShard(shard, candidates))
            .thenApply(scan -> shard.index() == 0 ? wrapScan(nodeId, shard, scan) : scan);
      }

      @Override
      public CompletableFuture<RulePreparer.Result> countMatches(
          ShardId shard, List<RulePreparer.Candidate> candidates) {
        return preparer.countMatches(shard, candidates);
      }
    };
  }

  private RulePreparer.Scan wrapScan(int nodeId, ShardId shard, RulePreparer.Scan scan) {
    return new RulePreparer.Scan() {
      @Override
      public RulePreparer.Result getResult() {
        return scan.getResult();
      }

      @Override
      public CompletableFuture<RulePreparer.Result> prepareRules(List<RuleId> ruleIds) {
        RulePreparer.Result replacement =
            exceedsBound
                ? new RulePreparer.Result(List.of(), Map.of(ruleIds.getFirst(), 1L << 30), Map.of())
                : null;
        exceedsBound = false;
        return runCall(
                new NodeStep(nodeId, Step.BEFORE_PREPARE), shard, () -> scan.prepareRules(ruleIds))
            .thenApply(result -> Objects.requireNonNullElse(replacement, result));
      }
    };
  }

  private <T> CompletableFuture<T> runCall(
      NodeStep before, ShardId shard, Supplier<CompletableFuture<T>> call) {
    if (shard.index() != 0) {
      return call.get();
    }
    NodeStep after =
        new NodeStep(before.nodeId, Step.valueOf(before.step.name().replace("BEFORE", "AFTER")));
    return reachStep(before)
        .thenCompose(_ -> call.get())
        .thenCompose(result -> reachStep(after).thenApply(_ -> result));
  }

  private CompletableFuture<Void> reachStep(NodeStep step) {
    reachedSteps.add(step);
    return Objects.requireNonNullElse(resumptionsByStep.remove(step), completedFuture(null));
  }
}
