package io.purgedb.cli;

import java.util.concurrent.TimeUnit;

/** Counts records, and prints the count to standard error every few seconds. Thread-safe. */
final class Progress {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int BAR_LENGTH = 40;

  private final String label;
  private final long expectedCount;
  private long lastReportNanos = System.nanoTime();
  private long count;

  Progress(String label) {
    this(label, 0);
  }

  /** Also prints a bar, unless {@code expectedCount} is 0. */
  Progress(String label, long expectedCount) {
    this.expectedCount = expectedCount;
    this.label = label;
  }

  synchronized void addCount(long addedCount) {
    count += addedCount;
    if (System.nanoTime() - lastReportNanos >= PERIOD_NANOS) {
      lastReportNanos = System.nanoTime();
      System.err.println(label + ": " + formatBar() + count);
    }
  }

  private String formatBar() {
    if (expectedCount == 0) {
      return "";
    }
    int length = Math.clamp(count * BAR_LENGTH / expectedCount, 0, BAR_LENGTH);
    return "[" + "#".repeat(length) + "-".repeat(BAR_LENGTH - length) + "] ";
  }

  synchronized long getCount() {
    return count;
  }
}
