package io.purgedb.storage;

import java.util.concurrent.TimeUnit;

/**
 * The settings of one worker's store. They may change between two runs on the same files.
 *
 * @param minSegmentBytes the capacity of a new segment file while the log is small
 * @param maxSegmentBytes the capacity of a new segment file once the log is 64 times as large
 * @param commitIntervalNanos the least time between the starts of two commits under load
 * @param maintenancePeriodNanos the period of erasure, purge log truncation and the checks that
 *     start compaction and snapshots
 * @param snapshotIntervalBytes the least growth of the log between two snapshots, counting 512
 *     extra bytes for each record
 * @param minFreeBytes below this free disk space, {@link Store#hasSpaceForWrites} is false
 * @param maxUnsyncedBytes above this backlog, {@link Store#isOverloaded} is true
 * @param compactionBytesPerSecond the scan rate of a requested compaction while no client writes
 * @param registryFlushCount a copy with this many keys without leaves in memory moves them to a
 *     registry file
 * @param compressionThresholdBytes documents are compressed while the log is at least this large
 * @param maxOpenFileCount the number of log and registry files that stay open between accesses
 * @param maxCacheBytes the size of the cache of decoded documents, which also stays within 1% of
 *     the heap
 */
public record StoreConfig(
    int minSegmentBytes,
    int maxSegmentBytes,
    long commitIntervalNanos,
    long maintenancePeriodNanos,
    long snapshotIntervalBytes,
    long minFreeBytes,
    long maxUnsyncedBytes,
    long compactionBytesPerSecond,
    int registryFlushCount,
    long compressionThresholdBytes,
    int maxOpenFileCount,
    long maxCacheBytes) {
  private static final int DEFAULT_MAX_OPEN_FILE_COUNT = 2048;

  public static final StoreConfig DEFAULT =
      new StoreConfig(
          1 << 20,
          64 << 20,
          TimeUnit.MILLISECONDS.toNanos(2),
          TimeUnit.SECONDS.toNanos(1),
          1L << 30,
          512L << 20,
          32L << 20,
          128L << 20,
          4096,
          Long.MAX_VALUE,
          DEFAULT_MAX_OPEN_FILE_COUNT,
          64L << 20);

  public StoreConfig {
    checkAtLeast("minSegmentBytes", minSegmentBytes, 512);
    checkAtLeast("maxSegmentBytes", maxSegmentBytes, minSegmentBytes);
    checkAtLeast("commitIntervalNanos", commitIntervalNanos, 0);
    checkAtLeast("maintenancePeriodNanos", maintenancePeriodNanos, 1);
    checkAtLeast("snapshotIntervalBytes", snapshotIntervalBytes, 1);
    checkAtLeast("minFreeBytes", minFreeBytes, 0);
    checkAtLeast("maxUnsyncedBytes", maxUnsyncedBytes, 1);
    checkAtLeast("compactionBytesPerSecond", compactionBytesPerSecond, 1);
    checkAtLeast("registryFlushCount", registryFlushCount, 1);
  }

  /** Creates the settings of a store that compresses and caches nothing. */
  public StoreConfig(
      int minSegmentBytes,
      int maxSegmentBytes,
      long commitIntervalNanos,
      long maintenancePeriodNanos,
      long snapshotIntervalBytes,
      long minFreeBytes,
      long maxUnsyncedBytes,
      long compactionBytesPerSecond,
      int registryFlushCount) {
    this(
        minSegmentBytes,
        maxSegmentBytes,
        commitIntervalNanos,
        maintenancePeriodNanos,
        snapshotIntervalBytes,
        minFreeBytes,
        maxUnsyncedBytes,
        compactionBytesPerSecond,
        registryFlushCount,
        Long.MAX_VALUE,
        DEFAULT_MAX_OPEN_FILE_COUNT,
        0);
  }

  public StoreConfig withCompressionThreshold(long thresholdBytes) {
    return new StoreConfig(
        minSegmentBytes,
        maxSegmentBytes,
        commitIntervalNanos,
        maintenancePeriodNanos,
        snapshotIntervalBytes,
        minFreeBytes,
        maxUnsyncedBytes,
        compactionBytesPerSecond,
        registryFlushCount,
        thresholdBytes,
        maxOpenFileCount,
        maxCacheBytes);
  }

  public StoreConfig withMaxCacheBytes(long newMaxCacheBytes) {
    return new StoreConfig(
        minSegmentBytes,
        maxSegmentBytes,
        commitIntervalNanos,
        maintenancePeriodNanos,
        snapshotIntervalBytes,
        minFreeBytes,
        maxUnsyncedBytes,
        compactionBytesPerSecond,
        registryFlushCount,
        compressionThresholdBytes,
        maxOpenFileCount,
        newMaxCacheBytes);
  }

  /** Uses at most a quarter of {@code workerDescriptorCount}. A log file may have two. */
  public StoreConfig withDescriptorCount(long workerDescriptorCount) {
    return new StoreConfig(
        minSegmentBytes,
        maxSegmentBytes,
        commitIntervalNanos,
        maintenancePeriodNanos,
        snapshotIntervalBytes,
        minFreeBytes,
        maxUnsyncedBytes,
        compactionBytesPerSecond,
        registryFlushCount,
        compressionThresholdBytes,
        Math.clamp(workerDescriptorCount / 8, 1, maxOpenFileCount),
        maxCacheBytes);
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " is " + value + ", but must be >= " + minimum);
    }
  }
}
