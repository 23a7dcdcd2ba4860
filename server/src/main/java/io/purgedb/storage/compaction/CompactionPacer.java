package io.purgedb.storage.compaction;

import io.purgedb.storage.StoreConfig;
import java.util.concurrent.TimeUnit;

/**
 * Decides when compaction runs on a disk with free space, and how fast. It runs in <em>bursts</em>
 * that are several times as fast as the writers. Its copies, which rarely change, then fill
 * segments of their own, and the other segments soon hold few live records.
 */
final class CompactionPacer {
  /** Ratios of the size of all segment files to the live bytes, at which a burst starts. */
  private static final double MAX_START_RATIO = 1.78;

  private static final double MIN_START_RATIO = 1.35;

  /** Between those ratios, the files may have this multiple of the compression threshold. */
  private static final double THRESHOLD_MULTIPLE = 1.25;

  /** The distances from the start ratio at which a burst ends, and at which it has no limit. */
  private static final double BURST_RATIO_RANGE = 0.06;

  private static final double THROTTLED_RATIO_RANGE = 0.09;

  /** The share of the configured scan rate at the lowest pressure. */
  private static final double MIN_RATE_SHARE = 1.0 / 32;

  private static final int SCANNED_BYTES_PER_WRITTEN_BYTE = 12;

  /** At the highest pressure. At the lowest, a commit holds the copies of only one step. */
  private static final int MAX_UNSYNCED_STEP_COUNT = 16;

  /** A rewrite adds unsynced steps while they are synced within this time, and else halves them. */
  private static final long MAX_REWRITE_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final double NANOS_PER_SECOND = (double) TimeUnit.SECONDS.toNanos(1);

  private final StoreConfig config;

  /** From 0 at the start ratio to 1 at the ratio without a limit. */
  private double pressure;

  private boolean isInBurst;
  private long sampleNanos;
  private long sampleWrittenBytes;
  private double writeRateShare;
  private double rewriteStepCount = 1;

  CompactionPacer(StoreConfig config, long nowNanos, long writtenBytes) {
    this.config = config;
    sampleNanos = nowNanos;
    sampleWrittenBytes = writtenBytes;
  }

  void updatePressure(long diskBytes, long liveBytes) {
    double divisor = (double) Math.max(1, liveBytes);
    double startRatio =
        Math.clamp(
            THRESHOLD_MULTIPLE * config.compressionThresholdBytes() / divisor,
            MIN_START_RATIO,
            MAX_START_RATIO);
    double excess = diskBytes / divisor - startRatio;
    isInBurst = excess > (isInBurst ? -BURST_RATIO_RANGE : 0);
    pressure = Math.clamp(excess / THROTTLED_RATIO_RANGE, 0, 1);
  }

  /** {@code writtenBytes} grows by what the log gains, except for the copies of compaction. */
  void updateWriteRate(long nowNanos, long writtenBytes) {
    if (nowNanos - sampleNanos >= config.maintenancePeriodNanos()) {
      double bytesPerSecond =
          (writtenBytes - sampleWrittenBytes) * NANOS_PER_SECOND / (nowNanos - sampleNanos);
      writeRateShare =
          Math.min(
              1,
              SCANNED_BYTES_PER_WRITTEN_BYTE * bytesPerSecond / config.compactionBytesPerSecond());
      sampleNanos = nowNanos;
      sampleWrittenBytes = writtenBytes;
    }
  }

  boolean isInBurst() {
    return isInBurst;
  }

  /** Returns whether there is time for a round that frees nothing. */
  boolean hasLowPressure() {
    return pressure < 0.5;
  }

  boolean isUnthrottled() {
    return pressure >= 1;
  }

  /** Returns the number of earlier steps whose copies may be unsynced when a step starts. */
  double getMaxUnsyncedStepCount() {
    return Math.max(pressure, writeRateShare) * MAX_UNSYNCED_STEP_COUNT;
  }

  /**
   * As {@link #getMaxUnsyncedStepCount}, for a rewrite. Receipts and free space wait for it, and
   * with one step for each commit it would run at a fraction of the configured rate.
   */
  double getMaxUnsyncedRewriteStepCount() {
    return Math.max(getMaxUnsyncedStepCount() + 1, rewriteStepCount);
  }

  /** Records the time from the end of a rewrite's step until its copies were synced. */
  void recordRewriteSync(long durationNanos) {
    double nextCount =
        durationNanos <= MAX_REWRITE_SYNC_NANOS
            ? rewriteStepCount + 1 / rewriteStepCount
            : rewriteStepCount / 2;
    rewriteStepCount = Math.clamp(nextCount, 1, MAX_UNSYNCED_STEP_COUNT);
  }

  /** Returns the least duration of a step, which {@code isUrgent} makes the configured rate's. */
  long computeStepNanos(long scannedBytes, boolean isUrgent) {
    double rateShare =
        isUrgent ? 1 : Math.max(Math.max(MIN_RATE_SHARE, writeRateShare), pressure * pressure);
    return isUnthrottled()
        ? 0
        : (long)
            (scannedBytes * NANOS_PER_SECOND / (rateShare * config.compactionBytesPerSecond()));
  }
}
