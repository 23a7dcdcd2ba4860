package io.purgedb.cluster.load;

import java.util.concurrent.TimeUnit;

/**
 * The mean delays in the two halves of the last 20 periods. The lower one is the sustained delay:
 * one stall of any length has no effect on it, and a stall in every second has its full effect.
 */
final class DelayWindow {
  record Means(int sustainedMicros, int peakMicros) {}

  private static final int HALF_PERIOD_COUNT = 10;

  private final double[] sumsNanos = new double[2 * HALF_PERIOD_COUNT];
  private final double[] sampleCounts = new double[2 * HALF_PERIOD_COUNT];
  private int oldestIndex;

  /** Replaces the oldest period with one whose {@code sampleCount} delays total the given sum. */
  void addPeriod(double sumNanos, double sampleCount) {
    sumsNanos[oldestIndex] = sumNanos;
    sampleCounts[oldestIndex] = sampleCount;
    oldestIndex = (oldestIndex + 1) % sumsNanos.length;
  }

  Means computeMeans() {
    int olderMicros = computeMeanMicros(oldestIndex);
    int newerMicros = computeMeanMicros(oldestIndex + HALF_PERIOD_COUNT);
    return new Means(Math.min(olderMicros, newerMicros), Math.max(olderMicros, newerMicros));
  }

  private int computeMeanMicros(int startIndex) {
    double sumNanos = 0;
    double sampleCount = 0;
    for (int index = startIndex; index < startIndex + HALF_PERIOD_COUNT; index++) {
      sumNanos += sumsNanos[index % sumsNanos.length];
      sampleCount += sampleCounts[index % sumsNanos.length];
    }
    return sampleCount == 0
        ? 0
        : (int) TimeUnit.NANOSECONDS.toMicros((long) (sumNanos / sampleCount));
  }
}
