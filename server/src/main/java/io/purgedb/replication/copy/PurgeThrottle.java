package io.purgedb.replication.copy;

import java.util.concurrent.TimeUnit;

/** Limits the purges that a copy proposes to the rate at which one peer erases them. */
public final class PurgeThrottle {
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long intervalNanos;
  private long lastPurgeNanos;
  private long lastOverdueNanos;

  /** The interval shrinks gradually, so that the waiting purges do not all start at once. */
  public void recordReport(boolean isErasureOverdue, long nowNanos) {
    if (isErasureOverdue) {
      intervalNanos = MAX_INTERVAL_NANOS;
      lastOverdueNanos = nowNanos;
    } else {
      intervalNanos /= 2;
    }
  }

  public void recordPurge(long nowNanos) {
    lastPurgeNanos = nowNanos;
  }

  public boolean isThrottled(long nowNanos) {
    return intervalNanos > 0
        && nowNanos - lastPurgeNanos < intervalNanos
        && nowNanos - lastOverdueNanos < REPORT_EXPIRY_NANOS;
  }
}
