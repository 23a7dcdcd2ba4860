package io.purgedb.cluster.load;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures how late one worker runs a timer. That includes the waits for a core, for the sockets
 * and for the started writes, as a client's request has them. Thread-safe.
 */
public final class WorkerProbe {
  /** The intervals are random, so that the probe cannot synchronize with periodic throttling. */
  private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final EventLoop loop;
  private final LongSupplier getSyncDelayNanos;
  private final DelayWindow loopDelay = new DelayWindow();
  private double delaySumNanos;
  private double sampleCount;
  private volatile long syncDelayNanos;

  /** {@code getSyncDelayNanos} runs on {@code loop}. */
  public WorkerProbe(EventLoop loop, LongSupplier getSyncDelayNanos) {
    this.loop = loop;
    this.getSyncDelayNanos = getSyncDelayNanos;
  }

  void startSampling() {
    loop.execute(WorkClass.CONTROL, this::scheduleSample);
  }

  /** Ends a period of the {@link DelayWindow}, and returns its result. */
  synchronized DelayWindow.Means finishPeriod() {
    loopDelay.addPeriod(delaySumNanos, sampleCount);
    delaySumNanos = 0;
    sampleCount = 0;
    return loopDelay.computeMeans();
  }

  long getSyncDelayNanos() {
    return syncDelayNanos;
  }

  private void scheduleSample() {
    long intervalNanos = loop.getRandom().nextLong(2 * MEAN_INTERVAL_NANOS);
    long dueNanos = loop.getNanos() + intervalNanos;
    loop.schedule(
        WorkClass.WRITE,
        intervalNanos,
        () -> {
          recordDelay(Math.max(0, loop.getNanos() - dueNanos));
          syncDelayNanos = getSyncDelayNanos.getAsLong();
          scheduleSample();
        });
  }

  /** Also counts the samples that the delay has omitted, which would have waited half as long. */
  private synchronized void recordDelay(long delayNanos) {
    double omittedCount = (double) delayNanos / MEAN_INTERVAL_NANOS;
    delaySumNanos += delayNanos * (1 + omittedCount / 2);
    sampleCount += 1 + omittedCount;
  }
}
