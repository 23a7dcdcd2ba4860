package io.purgedb.replication.rule;

import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.replication.sync.LeafRecheck;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Makes a copy drop the violating leaves that it stored before it knew their rules. A merge drops
 * them too, but an order must know when the last one is gone.
 */
final class ViolationSweep {
  private record Run(long continuityId, Set<RuleId> ruleIds, CompletableFuture<Void> result) {}

  private final EventLoop loop;
  private final CopyWriter writer;
  private final Barrier barrier;

  /** The last sweep of each whole copy, which may outlast the call that started it. */
  private final Map<ShardId, Run> fullRunsByShard = new HashMap<>();

  ViolationSweep(EventLoop loop, CopyWriter writer, Barrier barrier) {
    this.loop = loop;
    this.writer = writer;
    this.barrier = barrier;
  }

  /**
   * Completes once {@code copy} has synced the saved rules {@code ruleIds}, and a state in which no
   * leaf violates them. Fails with status 503 if it cannot catch up.
   */
  CompletableFuture<Void> dropViolations(ShardCopy copy, List<RuleId> ruleIds) {
    return barrier
        .await(List.of(copy.getShard()))
        .thenCompose(
            passedShards -> {
              checkRules(copy, ruleIds);
              if (!passedShards.isEmpty()) {
                return LeafRecheck.testUnpulledChanges(loop, writer, copy);
              }
              if (copy.links.stream()
                  .noneMatch(
                      link -> link.rounds.hasFullDiskRoundAfter(copy.lastCompleteRoundNanos))) {
                throw Refusals.createCopyUnavailable(
                    "The copy of shard " + copy.getShard() + " is not current.");
              }
              return dropAllViolations(copy, ruleIds);
            })
        .thenCompose(_ -> copy.store.awaitSync());
  }

  private static void checkRules(ShardCopy copy, List<RuleId> ruleIds) {
    RuleSet rules = copy.rules.getRuleSet();
    if (!ruleIds.stream().allMatch(rules::isDecided)) {
      throw Refusals.createRuleMismatch();
    }
    // The target of a move may have copied a violating leaf, and needs the selector to drop it.
    if (copy.role.hasMove()
        && ruleIds.stream()
            .map(rules::findRule)
            .anyMatch(rule -> rule != null && rule.selector() instanceof RuleSelector.Plain)) {
      throw Refusals.createCopyUnavailable("Shard " + copy.getShard() + " is moving.");
    }
  }

  /**
   * A copy with a full disk cannot store the descendant of a stale leaf, and refetches it later.
   */
  private CompletableFuture<Void> dropAllViolations(ShardCopy copy, List<RuleId> ruleIds) {
    Run run = fullRunsByShard.get(copy.getShard());
    if (run == null
        || run.continuityId != copy.store.getContinuityId()
        || !run.ruleIds.containsAll(ruleIds)
        || run.result.isCompletedExceptionally()) {
      if (run != null && !run.result.isDone()) {
        throw Refusals.createCopyUnavailable(
            "The copy of shard " + copy.getShard() + " is still applying earlier orders.");
      }
      RuleSet rules = copy.rules.getRuleSet();
      run =
          new Run(
              copy.store.getContinuityId(),
              rules.listRules().stream()
                  .map(Rule::id)
                  .filter(rules::isDecided)
                  .collect(Collectors.toSet()),
              LeafRecheck.testAllLeaves(loop, writer, copy));
      fullRunsByShard.put(copy.getShard(), run);
    }
    return run.result;
  }
}
