package io.purgedb.runtime.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the requests in flight for one resource, such as a work class or a replica set. The limit
 * falls linearly as their standing delay grows. See journal/admission.md.
 *
 * <p>The standing delay is the age of the newest request that has finished. It includes every wait
 * that all requests share, on any node, and ignores requests that are slower than later ones.
 *
 * <p>Thread-safe. To avoid contention each worker has its own instance, and those of one resource
 * share the count.
 */
public final class ConcurrencyLimit {
  /** The limit without delay. Fewer requests are a closed loop or a burst, and only queue. */
  public static final int MAX_COUNT = 1024;

  public static final int MIN_COUNT = 64;

  /** Below this delay the resource keeps up, so no limit applies. */
  static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Half of the request timeout, so that admitted requests finish instead of timing out. */
  static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds the requests in flight that were admitted only to measure the delay. */
  private static final int INTERVALS_PER_DELAY = 8;

  private final AtomicInteger inFlightCount;

  /**
   * An excess is refused only after it has lasted this long, since the queue behind one stall
   * drains. It is bounded, because shedding ends only one interval after the last excess.
   */
  private long intervalNanos;

  private long delayStartNanos;
  private long lastStartNanos;
  private boolean isLastRequestFinished = true;
  private boolean isLastRequestExcess;
  private long firstExcessNanos;
  private long lastExcessNanos;
  private long lastRefusalNanos;

  public ConcurrencyLimit(AtomicInteger inFlightCount, long nowNanos) {
    this.inFlightCount = inFlightCount;
    lastRefusalNanos = nowNanos - MAX_DELAY_NANOS;
    lastExcessNanos = nowNanos;
  }

  /** Returns whether a request that arrives now may start, and records an excess. */
  public synchronized boolean admitRequest(long nowNanos) {
    long delayNanos = nowNanos - delayStartNanos;
    if (isLastRequestFinished
        || delayNanos < MIN_DELAY_NANOS
        || getInFlightCount() < computeLimit(delayNanos)) {
      isLastRequestExcess = false;
      return true;
    }
    // Clients that retry after their timeouts arrive seconds apart, and still form one excess.
    boolean continuesExcess = isLastRequestExcess && delayNanos >= MAX_DELAY_NANOS;
    if (nowNanos - lastExcessNanos >= intervalNanos && !continuesExcess) {
      firstExcessNanos = nowNanos;
    }
    isLastRequestExcess = true;
    lastExcessNanos = nowNanos;
    long probeIntervalNanos =
        Math.max(TaskScheduler.STANDING_INTERVAL_NANOS, delayNanos / INTERVALS_PER_DELAY);
    intervalNanos = Math.min(probeIntervalNanos, MAX_DELAY_NANOS / INTERVALS_PER_DELAY);
    boolean isAdmitted = !isShedding(nowNanos) || nowNanos - lastStartNanos >= probeIntervalNanos;
    if (!isAdmitted) {
      lastRefusalNanos = nowNanos;
    }
    return isAdmitted;
  }

  /** Returns whether a request was refused within {@link #MAX_DELAY_NANOS}. */
  public synchronized boolean hasRecentRefusal(long nowNanos) {
    return nowNanos - lastRefusalNanos < MAX_DELAY_NANOS;
  }

  /** Returns whether requests have exceeded the limit for an interval, and still do. */
  public synchronized boolean isShedding(long nowNanos) {
    return nowNanos - lastExcessNanos < intervalNanos
        && lastExcessNanos - firstExcessNanos >= intervalNanos;
  }

  public int getInFlightCount() {
    return inFlightCount.get();
  }

  /** Requires exactly one later {@link #finishRequest} or {@link #cancelRequest}. */
  public synchronized void startRequest(long startNanos) {
    inFlightCount.incrementAndGet();
    lastStartNanos = startNanos;
    if (isLastRequestFinished) {
      isLastRequestFinished = false;
      delayStartNanos = startNanos;
    }
  }

  /** Ends a request that was refused downstream, and so says nothing about the delay. */
  public synchronized void cancelRequest() {
    isLastRequestFinished |= inFlightCount.decrementAndGet() == 0;
  }

  public synchronized void finishRequest(long startNanos) {
    cancelRequest();
    isLastRequestFinished |= startNanos == lastStartNanos;
    delayStartNanos += Math.max(0, startNanos - delayStartNanos);
  }

  private static double computeLimit(long delayNanos) {
    return Math.max(MIN_COUNT, MAX_COUNT * (1 - (double) delayNanos / MAX_DELAY_NANOS));
  }
}
