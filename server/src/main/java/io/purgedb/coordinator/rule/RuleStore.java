package io.purgedb.coordinator.rule;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleTarget;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and writes the rules of a shard on two of its copies. Every call is idempotent, however
 * late it is repeated, and fails with status 503 without a quorum.
 */
public interface RuleStore {
  /**
   * Merges the covers of {@code targets}, which name their rules, and then {@code rules}. Completes
   * once the same two copies have synced both. This is Apply, and without targets, a release.
   */
  CompletableFuture<Void> applyRules(ShardId shard, List<RuleTarget> targets, List<Rule> rules);

  /** Returns those of {@code ruleIds} that exist, in at least the phase saved before the call. */
  CompletableFuture<List<Rule>> readRules(ShardId shard, List<RuleId> ruleIds);

  /** Returns the saved state of a rule's target, without its full history. */
  CompletableFuture<Document> readTarget(ShardId shard, DocumentKey key);

  /**
   * Completes once every copy has synced the saved rules {@code ruleIds} and has dropped its leaves
   * that violate them. Only then may {@link io.purgedb.rule.RuleSelector.Erased} replace a
   * selector.
   */
  CompletableFuture<Void> enforceOnAllCopies(ShardId shard, List<RuleId> ruleIds);
}
