package io.purgedb.rule;

import io.purgedb.model.Covers;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;

/**
 * A document that a selector order purges.
 *
 * @param epoch the highest epoch of a matching leaf, which is the last one that the purge covers
 * @param generation the highest generation of the leaves that the purge covers
 */
public record RuleTarget(RuleId ruleId, DocumentKey key, int epoch, int generation) {
  private static final int DEFERRED_EPOCH = -1;

  /** Returns this target as one of the {@link DeferredTargets}, which have no cover. */
  public RuleTarget toDeferredTarget() {
    return new RuleTarget(ruleId, key, DEFERRED_EPOCH, 0);
  }

  /** Returns the covers of a target that is not deferred. */
  public Covers createCovers() {
    return Covers.createClosed(epoch, generation, ruleId);
  }

  public boolean isDeferred() {
    return epoch == DEFERRED_EPOCH;
  }
}
