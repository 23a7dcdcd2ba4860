package io.purgedb.replication.copy;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When the copies of one worker applied their latest purges, in a set-associative table. */
public final class PurgeTimes {
  private static final int BUCKET_COUNT = 5000;

  /** A capacity that a growing {@link LongArrayList} reaches exactly. */
  private static final int MAX_BUCKET_SIZE = 109;

  private static final long MILLIS_MASK = (1L << 40) - 1;

  private final LongSupplier clock;
  private final long startNanos;

  /** An entry has 24 bits of a tag, then the milliseconds since the start. The oldest is first. */
  private final @Nullable LongArrayList[] buckets = new LongArrayList[BUCKET_COUNT];

  PurgeTimes(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  void recordPurge(ShardId shard, DocumentKey key) {
    long tag = computeTag(shard, key);
    LongArrayList bucket = getBucket(tag);
    if (bucket.size() == MAX_BUCKET_SIZE) {
      bucket.removeLong(0);
    }
    bucket.add(
        (tag & ~MILLIS_MASK) | TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - startNanos));
  }

  /** Returns for how long the covers of {@code key} are known to be unchanged, within 1 ms. */
  public long computeMinAgeNanos(ShardId shard, DocumentKey key) {
    long purgeMillis = findLatestEntry(computeTag(shard, key)) & MILLIS_MASK;
    return clock.getAsLong() - startNanos - TimeUnit.MILLISECONDS.toNanos(purgeMillis);
  }

  /** An unlisted purge preceded the oldest entry of a full bucket, or else the start. */
  private long findLatestEntry(long tag) {
    LongArrayList bucket = getBucket(tag);
    for (int index = bucket.size() - 1; index >= 0; index--) {
      if (((bucket.getLong(index) ^ tag) & ~MILLIS_MASK) == 0) {
        return bucket.getLong(index);
      }
    }
    return bucket.size() == MAX_BUCKET_SIZE ? bucket.getLong(0) : 0;
  }

  private LongArrayList getBucket(long tag) {
    int index = Math.floorMod(tag, BUCKET_COUNT);
    LongArrayList bucket = buckets[index];
    if (bucket == null) {
      bucket = new LongArrayList();
      buckets[index] = bucket;
    }
    return bucket;
  }

  private static long computeTag(ShardId shard, DocumentKey key) {
    return key.low() ^ shard.databaseId();
  }
}
