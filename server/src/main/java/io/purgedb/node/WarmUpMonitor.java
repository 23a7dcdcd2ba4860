package io.purgedb.node;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether the JIT compiler is still busy after the start of the process. The peers' traffic
 * warms a node up. Until then it answers several times slower, so it should get no clients, and a
 * rolling restart should not make it part of every quorum. See journal/latency.md.
 */
public final class WarmUpMonitor {
  static final long PERIOD_MILLIS = 500;
  static final int MAX_SAMPLE_COUNT = 24;

  private long previousCompilationMillis;
  private int sampleCount;
  private volatile boolean isWarmingUp = true;

  /** Starts to sample. Call it once the node takes part in its cluster. */
  public void startSampling() {
    previousCompilationMillis = getCompilationMillis();
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("warm-up").daemon().factory());
    timer.scheduleWithFixedDelay(
        () -> {
          addSample(getCompilationMillis());
          if (!isWarmingUp) {
            timer.shutdown();
          }
        },
        PERIOD_MILLIS,
        PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Thread-safe. */
  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  /** The warm-up ends with the first period in which compilation took less than one thread. */
  void addSample(long compilationMillis) {
    if (compilationMillis - previousCompilationMillis < PERIOD_MILLIS
        || ++sampleCount == MAX_SAMPLE_COUNT) {
      isWarmingUp = false;
    }
    previousCompilationMillis = compilationMillis;
  }

  private static long getCompilationMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}
