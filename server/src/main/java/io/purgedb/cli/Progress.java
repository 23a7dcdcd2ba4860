package io.purgedb.cli;

import java.util.concurrent.TimeUnit;

/** Counts records, and prints the count to standard error every few seconds. Thread-safe. */
final class Progress {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final String label;
  private long lastReportNanos = System.nanoTime();
  private long count;

  Progress(String label) {
    this.label = label;
  }

  synchronized void addCount(long addedCount) {
    count += addedCount;
    if (System.nanoTime() - lastReportNanos >= PERIOD_NANOS) {
      lastReportNanos = System.nanoTime();
      System.err.println(label + ": " + count);
    }
  }

  synchronized long getCount() {
    return count;
  }
}
