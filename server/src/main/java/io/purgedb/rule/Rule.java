package io.purgedb.rule;

import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;

/**
 * The state of one erasure order in one shard. It never matches a design or local document.
 *
 * @param partitionHash the {@link JsonHasher#hashPartition} of the only documents that {@code
 *     selector} applies to, or {@link #ALL_PARTITIONS}
 */
public record Rule(
    RuleId id,
    RulePhase phase,
    RuleSelector selector,
    long partitionHash,
    DeferredTargets deferredTargets) {
  public static final long ALL_PARTITIONS = 0;

  public Rule {
    if (phase == RulePhase.CANCELLED || selector instanceof RuleSelector.None) {
      selector = new RuleSelector.None();
      partitionHash = ALL_PARTITIONS;
    }
  }

  public Rule(RuleId id, RulePhase phase, RuleSelector selector, long partitionHash) {
    this(id, phase, selector, partitionHash, DeferredTargets.NONE);
  }

  public Rule(RuleId id, RulePhase phase, RuleSelector selector) {
    this(id, phase, selector, ALL_PARTITIONS);
  }

  public Rule withPhase(RulePhase newPhase) {
    return new Rule(id, newPhase, selector, partitionHash, deferredTargets);
  }

  public Rule withDeferredTargets(DeferredTargets targets) {
    return new Rule(id, phase, selector, partitionHash, targets);
  }

  /** Returns the encoded size of the selector and the deferred targets. */
  public long estimateSizeBytes() {
    return selector.json().length + 2L * Long.BYTES * deferredTargets.keys().size();
  }

  /** Returns the rule with only those deferred targets that belong to one shard. */
  public Rule selectShard(int shardIndex, int shardCount) {
    return withDeferredTargets(deferredTargets.selectShard(shardIndex, shardCount));
  }

  /** Returns whether only the shard of one partition has the rule. */
  public boolean hasPartition() {
    return partitionHash != ALL_PARTITIONS;
  }

  /** Returns the least state that includes this one and {@code other}, which has the same id. */
  public Rule mergeRule(Rule other) {
    return new Rule(
        id,
        phase.compareTo(other.phase) >= 0 ? phase : other.phase,
        selector.getKind().compareTo(other.selector.getKind()) >= 0 ? selector : other.selector,
        hasPartition() ? partitionHash : other.partitionHash,
        deferredTargets.mergeTargets(other.deferredTargets));
  }
}
