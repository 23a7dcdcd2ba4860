package io.purgedb.runtime.linux;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Suspends reads from memory mappings after one of them waited for the disk. The suspension is
 * proportional to that wait, so major page faults block an event loop for about 0.5% of the time.
 * Thread-safe.
 */
final class PageFaultGuard {
  /** A faster read cannot have included a disk access that matters. */
  private static final long SLOW_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(40);

  private static final long SUSPENSION_FACTOR = 200;
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final LongSupplier majorFaultCounter;
  private final ThreadLocal<Long> lastFaultCount;
  private volatile long suspendedUntilNanos;

  /** {@code majorFaultCounter} returns the number of major page faults of the calling thread. */
  PageFaultGuard(LongSupplier majorFaultCounter, long nowNanos) {
    this.majorFaultCounter = majorFaultCounter;
    // Faults before the first slow read of a thread belong to its start-up.
    this.lastFaultCount = ThreadLocal.withInitial(majorFaultCounter::getAsLong);
    this.suspendedUntilNanos = nowNanos;
  }

  boolean isSuspended(long nowNanos) {
    return nowNanos - suspendedUntilNanos < 0;
  }

  /** Records a read from a mapping. Preemption also makes a read slow, but suspends nothing. */
  void recordRead(long startNanos, long endNanos) {
    long durationNanos = endNanos - startNanos;
    if (durationNanos < SLOW_READ_NANOS) {
      return;
    }
    long faultCount = majorFaultCounter.getAsLong();
    if (faultCount != lastFaultCount.get()) {
      lastFaultCount.set(faultCount);
      suspendedUntilNanos =
          endNanos + Math.min(MAX_SUSPENSION_NANOS, durationNanos * SUSPENSION_FACTOR);
    }
  }
}
