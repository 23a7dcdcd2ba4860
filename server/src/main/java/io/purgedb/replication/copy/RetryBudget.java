package io.purgedb.replication.copy;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for the late retries of one shard. Without it, the retries of thousands of waiting
 * requests keep an overloaded replica set overloaded. See journal/scale.md.
 */
final class RetryBudget {
  static final int BURST_COUNT = 4096;
  static final long NANOS_PER_RETRY = TimeUnit.MILLISECONDS.toNanos(4);

  private final long nanosPerPermit;

  /** The time at which the bucket is full again. */
  private long fullNanos;

  RetryBudget(long nowNanos) {
    this(nowNanos, NANOS_PER_RETRY);
  }

  RetryBudget(long nowNanos, long nanosPerPermit) {
    this.nanosPerPermit = nanosPerPermit;
    fullNanos = nowNanos;
  }

  boolean tryAcquirePermit(long nowNanos) {
    long refillNanos = Math.max(0, fullNanos - nowNanos) + nanosPerPermit;
    if (refillNanos > BURST_COUNT * nanosPerPermit) {
      return false;
    }
    fullNanos = nowNanos + refillNanos;
    return true;
  }
}
