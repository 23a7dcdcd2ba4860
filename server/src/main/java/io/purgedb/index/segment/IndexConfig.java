package io.purgedb.index.segment;

import io.purgedb.index.buffer.PostingBuffer;
import java.util.concurrent.TimeUnit;

/**
 * The limits of one worker's indexes.
 *
 * @param erasureDeadlineNanos the time from a purge until no index file holds its terms or id
 * @param pollIntervalNanos how often due work and retries are started
 * @param commitIntervalNanos how often a changed index commits and advances its purge checkpoints
 * @param batchIntervalNanos how often an index reads its copy's changes while no query waits
 * @param bufferBudgetBytes the total size of the memory buffers above which the largest is flushed;
 *     bulk writes wait for a backlog of a quarter as many document bytes
 * @param maxBufferDocumentCount the number of documents at which one buffer is flushed
 * @param maxBatchDocumentCount the number of documents that one event loop task loads
 * @param maxInlineBytes the document bytes that one event loop task indexes; more are offloaded
 * @param mergeFactor the number of segments of similar size that are merged; twice as many in a
 *     text index without first copies
 * @param blockSizeBytes the target size of a term block, which is the unit of a lookup
 * @param maxAwaitedBuildCount a query waits for a new index with at most this many changes left
 * @param maxOpenFileCount the number of segment files that stay open between reads
 * @param cacheBytes the capacity of the {@link RegionCache}
 */
public record IndexConfig(
    long erasureDeadlineNanos,
    long pollIntervalNanos,
    long commitIntervalNanos,
    long batchIntervalNanos,
    long bufferBudgetBytes,
    int maxBufferDocumentCount,
    int maxBatchDocumentCount,
    int maxInlineBytes,
    int mergeFactor,
    int blockSizeBytes,
    int maxAwaitedBuildCount,
    int maxOpenFileCount,
    long cacheBytes) {
  public static final IndexConfig DEFAULT =
      new IndexConfig(
          TimeUnit.HOURS.toNanos(1),
          TimeUnit.SECONDS.toNanos(1),
          TimeUnit.SECONDS.toNanos(5),
          TimeUnit.SECONDS.toNanos(10),
          128L << 20,
          60_000,
          32,
          96 << 10,
          4,
          512,
          20_000,
          4096);

  public IndexConfig {
    checkRange("erasureDeadlineNanos", erasureDeadlineNanos, 1_000_000, Long.MAX_VALUE / 4);
    checkRange("pollIntervalNanos", pollIntervalNanos, 1, erasureDeadlineNanos);
    checkRange("commitIntervalNanos", commitIntervalNanos, 1, Long.MAX_VALUE / 4);
    checkRange("batchIntervalNanos", batchIntervalNanos, 1, Long.MAX_VALUE / 4);
    checkRange("bufferBudgetBytes", bufferBudgetBytes, 1, Long.MAX_VALUE / 4);
    checkRange(
        "maxBufferDocumentCount",
        maxBufferDocumentCount,
        1,
        PostingBuffer.MAX_DOCUMENT_COUNT - 4096);
    checkRange("maxBatchDocumentCount", maxBatchDocumentCount, 1, 4096);
    checkRange("maxInlineBytes", maxInlineBytes, 0, Integer.MAX_VALUE);
    checkRange("mergeFactor", mergeFactor, 2, 8);
    checkRange("blockSizeBytes", blockSizeBytes, 1, 1 << 16);
    checkRange("maxAwaitedBuildCount", maxAwaitedBuildCount, 0, Integer.MAX_VALUE);
    checkRange("maxOpenFileCount", maxOpenFileCount, 1, Integer.MAX_VALUE);
    checkRange("cacheBytes", cacheBytes, 0, Long.MAX_VALUE / 4);
  }

  /** The cache is as large as the buffers. */
  public IndexConfig(
      long erasureDeadlineNanos,
      long pollIntervalNanos,
      long commitIntervalNanos,
      long batchIntervalNanos,
      long bufferBudgetBytes,
      int maxBufferDocumentCount,
      int maxBatchDocumentCount,
      int maxInlineBytes,
      int mergeFactor,
      int blockSizeBytes,
      int maxAwaitedBuildCount,
      int maxOpenFileCount) {
    this(
        erasureDeadlineNanos,
        pollIntervalNanos,
        commitIntervalNanos,
        batchIntervalNanos,
        bufferBudgetBytes,
        maxBufferDocumentCount,
        maxBatchDocumentCount,
        maxInlineBytes,
        mergeFactor,
        blockSizeBytes,
        maxAwaitedBuildCount,
        maxOpenFileCount,
        bufferBudgetBytes);
  }

  /**
   * Returns these limits with another deadline, and poll and batch intervals of at most a tenth of
   * it.
   */
  public IndexConfig withErasureDeadlineNanos(long deadlineNanos) {
    return withLimits(
        deadlineNanos,
        deadlineNanos / 10,
        commitIntervalNanos,
        bufferBudgetBytes,
        maxOpenFileCount,
        cacheBytes);
  }

  /**
   * Returns these limits with intervals so short that a working index advances its purge checkpoint
   * several times within {@code silenceNanos}.
   */
  public IndexConfig withMaxSilenceNanos(long silenceNanos) {
    return withLimits(
        erasureDeadlineNanos,
        silenceNanos / 10,
        Math.min(commitIntervalNanos, silenceNanos / 10),
        bufferBudgetBytes,
        maxOpenFileCount,
        cacheBytes);
  }

  /**
   * Returns these limits with buffers of at most an eighth of {@code workerHeapBytes}, and a cache
   * of a twelfth.
   */
  public IndexConfig withHeapBytes(long workerHeapBytes) {
    return withLimits(
        erasureDeadlineNanos,
        Long.MAX_VALUE,
        commitIntervalNanos,
        Math.min(bufferBudgetBytes, workerHeapBytes / 8),
        maxOpenFileCount,
        workerHeapBytes / 12);
  }

  /** Returns these limits with at most a quarter of {@code workerDescriptorCount} open files. */
  public IndexConfig withDescriptorCount(long workerDescriptorCount) {
    return withLimits(
        erasureDeadlineNanos,
        Long.MAX_VALUE,
        commitIntervalNanos,
        bufferBudgetBytes,
        Math.clamp(workerDescriptorCount / 4, 1, maxOpenFileCount),
        cacheBytes);
  }

  private IndexConfig withLimits(
      long deadlineNanos,
      long maxIntervalNanos,
      long commitNanos,
      long budgetBytes,
      int openFileCount,
      long newCacheBytes) {
    return new IndexConfig(
        deadlineNanos,
        Math.min(pollIntervalNanos, maxIntervalNanos),
        commitNanos,
        Math.min(batchIntervalNanos, maxIntervalNanos),
        budgetBytes,
        maxBufferDocumentCount,
        maxBatchDocumentCount,
        maxInlineBytes,
        mergeFactor,
        blockSizeBytes,
        maxAwaitedBuildCount,
        openFileCount,
        newCacheBytes);
  }

  private static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + ", but must be between " + min + " and " + max);
    }
  }
}
