package io.purgedb.http;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Detects a standing queue on one event loop from the lateness of a periodic timer. One stall is no
 * congestion: the work behind it drains by itself.
 */
final class CongestionDetector {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  static final int ENTRY_SAMPLE_COUNT = 4;

  /** Shedding shortens the queue, so congestion ends only after this many punctual samples. */
  static final int EXIT_SAMPLE_COUNT = 40;

  /** The consecutive samples that contradict the current state. */
  private int contradictionCount;

  private volatile boolean isCongested;

  /** Samples {@code loop} until it stops. */
  void startSampling(ScheduledExecutorService loop) {
    long dueNanos = System.nanoTime() + PERIOD_NANOS;
    loop.schedule(
        () -> {
          addSample(System.nanoTime() - dueNanos);
          startSampling(loop);
        },
        PERIOD_NANOS,
        TimeUnit.NANOSECONDS);
  }

  void addSample(long latenessNanos) {
    boolean isLate = latenessNanos > MAX_LATENESS_NANOS;
    contradictionCount = isLate == isCongested ? 0 : contradictionCount + 1;
    if (contradictionCount == (isLate ? ENTRY_SAMPLE_COUNT : EXIT_SAMPLE_COUNT)) {
      contradictionCount = 0;
      isCongested = isLate;
    }
  }

  /** Thread-safe. */
  boolean isCongested() {
    return isCongested;
  }
}
