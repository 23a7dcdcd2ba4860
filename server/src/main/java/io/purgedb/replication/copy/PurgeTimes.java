package io.purgedb.replication.copy;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.function.LongSupplier;

/** When the copies of one worker applied their latest purges. */
public final class PurgeTimes {
  private static final int MAX_KEY_COUNT = 12_000;

  private final LongSupplier clock;

  /** The oldest entry is first. */
  private final Long2LongLinkedOpenHashMap nanosByTag = new Long2LongLinkedOpenHashMap();

  /** No purge that lacks an entry was applied after this time. */
  private long maxUnlistedNanos;

  PurgeTimes(LongSupplier clock) {
    this.clock = clock;
    maxUnlistedNanos = clock.getAsLong();
  }

  void recordPurge(ShardId shard, DocumentKey key) {
    nanosByTag.putAndMoveToLast(computeTag(shard, key), clock.getAsLong());
    if (nanosByTag.size() > MAX_KEY_COUNT) {
      maxUnlistedNanos = nanosByTag.removeFirstLong();
    }
  }

  /** Returns whether the covers of {@code key} may have changed in the last {@code ageNanos}. */
  public boolean mayHavePurgedWithin(ShardId shard, DocumentKey key, long ageNanos) {
    return clock.getAsLong() - nanosByTag.getOrDefault(computeTag(shard, key), maxUnlistedNanos)
        < ageNanos;
  }

  private static long computeTag(ShardId shard, DocumentKey key) {
    return key.low() ^ shard.databaseId();
  }
}
