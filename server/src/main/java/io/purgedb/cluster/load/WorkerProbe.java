package io.purgedb.cluster.load;

import io.purgedb.cluster.load.LoadReport.QueryLoad;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.QueryQueueMeter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures how late one worker runs a timer. That includes the waits for a core, for the sockets
 * and for the started writes, as a client's request has them. Each run also samples the worker's
 * other loads. Thread-safe.
 */
public final class WorkerProbe {
  /** The intervals are random, so that the probe cannot synchronize with periodic throttling. */
  private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final double SPARE_SHARE_TIME_CONSTANT_NANOS = 500e6;

  /** The classes with which queries compete on equal terms or worse. */
  private static final List<WorkClass> COMPETING_CLASSES =
      List.of(WorkClass.CONTROL, WorkClass.READ, WorkClass.WRITE);

  private final EventLoop loop;
  private final QueryQueueMeter queryQueue;
  private final LongSupplier getSyncDelayNanos;
  private final DelayWindow loopDelay = new DelayWindow();
  private double delaySumNanos;
  private double sampleCount;
  private long lastSampleNanos;
  private long lastCompetingNanos;
  private volatile long syncDelayNanos;
  private volatile QueryLoad queryLoad = QueryLoad.IDLE;

  /** {@code getSyncDelayNanos} runs on {@code loop}. */
  public WorkerProbe(EventLoop loop, QueryQueueMeter queryQueue, LongSupplier getSyncDelayNanos) {
    this.queryQueue = queryQueue;
    this.loop = loop;
    this.getSyncDelayNanos = getSyncDelayNanos;
  }

  void startSampling() {
    loop.execute(
        WorkClass.CONTROL,
        () -> {
          lastSampleNanos = loop.getNanos();
          lastCompetingNanos = sumCompetingNanos();
          scheduleSample();
        });
  }

  /** Returns the mean delay in the current period, or -1 if it has no sample. */
  synchronized double computePeriodDelayNanos() {
    return sampleCount == 0 ? -1 : delaySumNanos / sampleCount;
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

  QueryLoad getQueryLoad() {
    return queryLoad;
  }

  private void sampleQueryLoad() {
    long nowNanos = loop.getNanos();
    long competingNanos = sumCompetingNanos();
    double elapsedNanos = (double) Math.max(1, nowNanos - lastSampleNanos);
    double spareShare =
        Math.max(0, 1 - (double) (competingNanos - lastCompetingNanos) / elapsedNanos);
    double sampleWeight = Math.min(1, elapsedNanos / SPARE_SHARE_TIME_CONSTANT_NANOS);
    queryLoad =
        new QueryLoad(
            Math.clamp(
                TimeUnit.NANOSECONDS.toMicros(queryQueue.estimateLatencyNanos(nowNanos)),
                0,
                Integer.MAX_VALUE),
            (float) (queryLoad.spareShare() + sampleWeight * (spareShare - queryLoad.spareShare())),
            (float) queryQueue.estimateAnsweredShare(nowNanos));
    lastSampleNanos = nowNanos;
    lastCompetingNanos = competingNanos;
  }

  private long sumCompetingNanos() {
    return COMPETING_CLASSES.stream()
        .mapToLong(workClass -> loop.getTaskScheduler().getStatistics(workClass).runNanos())
        .sum();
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
          sampleQueryLoad();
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
