package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs a rewrite for any number of requests, during at most a tenth of the time. Its cost depends
 * on the size of the files alone, so consecutive runs would use all idle capacity and wear the
 * disk. A run also waits, for example for an index that is being rebuilt, so no more of its
 * duration counts than that size explains.
 */
final class PacedRewrite {
  private static final int PERIOD_PER_DURATION = 10;

  /** After an idle time, runs that take a tenth of this in total start without a delay. */
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A run counts with at most this time, plus the time of its files at the following rate. */
  private static final long MAX_OVERHEAD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MIN_BYTES_PER_SECOND = 8 << 20;

  private final EventLoop loop;
  private final LongSupplier getSizeBytes;
  private final Supplier<CompletableFuture<Void>> rewrite;
  private CompletableFuture<Void> lastRun = completedFuture(null);
  private boolean hasLastRunStarted = true;
  private long nextStartNanos;

  /**
   * {@code getSizeBytes} returns the size of the files that a run may rewrite. The future of {@code
   * rewrite} must complete on {@code loop}.
   */
  PacedRewrite(
      EventLoop loop, LongSupplier getSizeBytes, Supplier<CompletableFuture<Void>> rewrite) {
    this.loop = loop;
    this.getSizeBytes = getSizeBytes;
    this.rewrite = rewrite;
    nextStartNanos = loop.getNanos() - BURST_NANOS;
  }

  /** Returns a run that starts after the call. */
  CompletableFuture<Void> requestRun() {
    if (hasLastRunStarted) {
      hasLastRunStarted = false;
      lastRun =
          lastRun
              .exceptionally(_ -> null)
              .thenComposeAsync(
                  _ -> startRun(),
                  task ->
                      loop.schedule(
                          WorkClass.MAINTENANCE,
                          Math.max(0, nextStartNanos - loop.getNanos()),
                          task));
    }
    return lastRun;
  }

  /** Returns whether a new instance would behave like this one. */
  boolean isIdle() {
    return lastRun.isDone() && loop.getNanos() - nextStartNanos >= BURST_NANOS;
  }

  private CompletableFuture<Void> startRun() {
    hasLastRunStarted = true;
    long startNanos = loop.getNanos();
    long creditNanos = Math.min(BURST_NANOS, startNanos - nextStartNanos);
    long maxWorkNanos =
        MAX_OVERHEAD_NANOS
            + TimeUnit.SECONDS.toNanos(getSizeBytes.getAsLong() / MIN_BYTES_PER_SECOND);
    return rewrite
        .get()
        .thenRun(
            () -> {
              long endNanos = loop.getNanos();
              long workNanos = Math.min(endNanos - startNanos, maxWorkNanos);
              long delayNanos = workNanos * (PERIOD_PER_DURATION - 1) - creditNanos;
              nextStartNanos = endNanos + Math.min(delayNanos, MAX_DELAY_NANOS);
            });
  }
}
