package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexResources;
import io.purgedb.storage.ShardStore;

/**
 * How long, and how much, one copy's index leaves unread while no query waits. A longer delay lets
 * one batch cover more updates of a document, and makes the next query wait longer.
 */
final class BatchDeferral {
  /** A copy that rarely gets queries may lag this many times as much before it has a backlog. */
  private static final int UNQUERIED_FACTOR = 4;

  private static final long MAX_QUERIED_BYTES = 2 << 20;

  /** Any copy must catch up at once when the queried one fails. See journal/search-latency.md. */
  private static final long MAX_DEFERRED_BYTES = 256 << 10;

  /** A smaller document takes about as long to index as one of this size. */
  private static final long MIN_DOCUMENT_BYTES = 1024;

  private final ShardStore copy;
  private final long intervalNanos;
  private final long maxBytes;
  private long dueNanos;

  BatchDeferral(IndexResources resources, ShardStore copy, boolean isQueried) {
    this.copy = copy;
    intervalNanos = resources.config.batchIntervalNanos();
    maxBytes = MAX_QUERIED_BYTES * (isQueried ? 1 : UNQUERIED_FACTOR);
    dueNanos = resources.drawTime(0, intervalNanos);
  }

  /** Returns whether the interval has ended, and then starts the next. */
  boolean pollInterval(long nowNanos) {
    boolean isDue = nowNanos - dueNanos >= 0;
    if (isDue) {
      restartInterval(nowNanos);
    }
    return isDue;
  }

  void restartInterval(long nowNanos) {
    dueNanos = nowNanos + intervalNanos;
  }

  boolean canDeferChanges(long updateSequence) {
    return estimatePendingBytes(updateSequence) <= MAX_DEFERRED_BYTES;
  }

  /** Returns the backlog among the changes after {@code updateSequence}, or 0. */
  long estimateExcessBytes(long updateSequence) {
    return Math.max(0, estimatePendingBytes(updateSequence) - maxBytes);
  }

  private long estimatePendingBytes(long updateSequence) {
    long meanBytes = copy.getStatistics().liveBytes() / Math.max(1, copy.getOrdinalCount());
    return copy.estimateChangeCount(updateSequence) * Math.max(MIN_DOCUMENT_BYTES, meanBytes);
  }

  /** Returns whether the excess is more than builds up between two polls. */
  boolean isFarBehind(long updateSequence) {
    return estimateExcessBytes(updateSequence) > MAX_QUERIED_BYTES;
  }
}
