package io.purgedb.rule;

import io.purgedb.model.RuleId;
import java.util.function.Predicate;

/**
 * The ids of the orders with which restores repeat a released one, because they lack its {@link
 * io.purgedb.model.DiscardedHistory}. A repetition's rule has no selector, so it removes nothing.
 * While it is ENFORCED, a replicated revision is exempt from the released rule only if it descends
 * from a write that followed the release.
 */
public final class RestoreRepetitions {
  /** Differs from the salts of handovers and repairs. */
  private static final long SALT = Long.MIN_VALUE;

  private RestoreRepetitions() {}

  /** Returns the first repetition of {@code releasedId} that is absent or still stands. */
  public static RuleId findUnreleasedId(RuleId releasedId, Predicate<RuleId> isReleased) {
    RuleId id = releasedId.deriveId(SALT);
    while (isReleased.test(id)) {
      id = id.deriveId(SALT);
    }
    return id;
  }
}
