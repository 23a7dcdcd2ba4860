package io.purgedb.standby;

import io.purgedb.cluster.lifecycle.LinkPhase;
import org.jspecify.annotations.Nullable;

/**
 * A linked database, as one node sees it.
 *
 * @param lagSeconds the age of {@code completeThrough}. Without that, for how long this node has
 *     waited for it
 * @param completeThrough the standby has all that was saved before this ISO 8601 time; null if no
 *     complete standby is known
 * @param error why the standby's checkpoint is unreadable
 */
public record LinkStatus(
    String database,
    Role role,
    LinkPhase phase,
    double lagSeconds,
    @Nullable String completeThrough,
    @Nullable String error) {
  /** Only a primary serves. */
  public enum Role {
    PRIMARY,
    STANDBY,
    FORMER_PRIMARY
  }
}
