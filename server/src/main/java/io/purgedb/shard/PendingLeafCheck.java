package io.purgedb.shard;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyRules;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a query from reflecting a leaf that an erasure rule makes pending or drops, or that a
 * peer's stem version drops before it is saved. Create it before the barrier, which covers the
 * earlier refetches. The confirmation can cause a drop too, because a copy tests each leaf that a
 * peer fetches.
 */
final class PendingLeafCheck {
  private final Function<ShardId, @Nullable CopyRules> findRules;
  private final List<ShardId> shards;
  private final long startChangeCount;

  /** With no {@code shards}, every check passes. */
  PendingLeafCheck(Function<ShardId, @Nullable CopyRules> findRules, List<ShardId> shards) {
    this.findRules = findRules;
    this.shards = shards;
    startChangeCount = countFilteredChanges();
  }

  /** Returns whether a key of {@code shard} that {@code isRead} accepts has a pending leaf. */
  boolean hasPendingLeaf(ShardId shard, Predicate<DocumentKey> isRead) {
    CopyRules rules = shards.isEmpty() ? null : findRules.apply(shard);
    return rules != null
        && !rules.getPendingKeys().isEmpty()
        && rules.getPendingKeys().stream().anyMatch(isRead);
  }

  /**
   * Returns whether a leaf was dropped, or a state with a pending leaf changed, since the start.
   */
  boolean hasFilteredChange() {
    return countFilteredChanges() != startChangeCount;
  }

  private long countFilteredChanges() {
    long count = 0;
    for (ShardId shard : shards) {
      CopyRules rules = findRules.apply(shard);
      count += rules == null ? 0 : rules.getFilteredChangeCount();
    }
    return count;
  }
}
