package io.purgedb.transport;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the round trip to one node, with the queueing in both event loops, from pings that
 * travel with the calls.
 */
final class RoundTripProbe {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A ping is lost after this time, and an estimate is outdated. */
  private static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int AVERAGE_SAMPLE_COUNT = 4;

  private long pingNanos;
  private long averageNanos;
  private boolean isAwaitingPong;

  RoundTripProbe(long nowNanos) {
    pingNanos = nowNanos - EXPIRY_NANOS;
  }

  /** Returns whether a ping is due, which the caller must then send. */
  boolean tryStartPing(long nowNanos) {
    if (nowNanos - pingNanos < (isAwaitingPong ? EXPIRY_NANOS : PERIOD_NANOS)) {
      return false;
    }
    averageNanos = estimateNanos(nowNanos);
    pingNanos = nowNanos;
    isAwaitingPong = true;
    return true;
  }

  void recordPong(long nowNanos) {
    if (isAwaitingPong) {
      averageNanos += (getAgeNanos(nowNanos) - averageNanos) / AVERAGE_SAMPLE_COUNT;
      isAwaitingPong = false;
    }
  }

  boolean isCurrent(long nowNanos) {
    return nowNanos - pingNanos < EXPIRY_NANOS;
  }

  /** An overdue ping counts at once, so that a stalled node is noticed before it answers. */
  long estimateNanos(long nowNanos) {
    return isAwaitingPong ? Math.max(averageNanos, getAgeNanos(nowNanos) / 2) : averageNanos;
  }

  private long getAgeNanos(long nowNanos) {
    return Math.min(nowNanos - pingNanos, EXPIRY_NANOS);
  }
}
