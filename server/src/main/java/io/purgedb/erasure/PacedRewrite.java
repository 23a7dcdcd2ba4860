package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs a rewrite for any number of requests, during at most a tenth of the time. Its cost depends
 * on the size of the files alone, so consecutive runs would use all idle capacity and wear the
 * disk.
 */
final class PacedRewrite {
  private static final int PERIOD_PER_DURATION = 10;

  /** After an idle time, runs that take a tenth of this in total start without a delay. */
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(15);

  private final EventLoop loop;
  private final Supplier<CompletableFuture<Void>> rewrite;
  private CompletableFuture<Void> lastRun = completedFuture(null);
  private boolean hasLastRunStarted = true;
  private long nextStartNanos;

  /** The future of {@code rewrite} must complete on {@code loop}. */
  PacedRewrite(EventLoop loop, Supplier<CompletableFuture<Void>> rewrite) {
    this.loop = loop;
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
    return rewrite
        .get()
        .thenRun(
            () -> {
              long endNanos = loop.getNanos();
              long delayNanos = (endNanos - startNanos) * (PERIOD_PER_DURATION - 1) - creditNanos;
              nextStartNanos = endNanos + Math.min(delayNanos, MAX_DELAY_NANOS);
            });
  }
}
