package io.purgedb.http;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Estimates the memory of a query's next batch from the recent chunks of its database and route,
 * because a batch has at least one document of any size from each copy. Thread-safe.
 */
final class BatchSizeEstimates {
  static final int MIN_SIZE_BYTES = 2 << 20;

  /** A row exists as a record, a message, a document, and twice as JSON. */
  private static final int COPIES_PER_ROW = 5;

  /** A key without a recent chunk starts with this size, because its documents may have grown. */
  private static final int INITIAL_CHUNK_BYTES = 2 << 20;

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int ENTRY_COUNT = 4096;

  /** Keys that collide share an estimate. */
  private final AtomicLongArray chunkSizes = new AtomicLongArray(ENTRY_COUNT);

  private final AtomicLongArray updateNanos = new AtomicLongArray(ENTRY_COUNT);

  long getSizeBytes(int key, long nowNanos) {
    return Math.max(MIN_SIZE_BYTES, COPIES_PER_ROW * getChunkSize(computeIndex(key), nowNanos));
  }

  /** A larger chunk raises the estimate at once, and a smaller one lowers it by a sixteenth. */
  synchronized void recordChunk(int key, int sizeBytes, long nowNanos) {
    int index = computeIndex(key);
    long previousBytes = getChunkSize(index, nowNanos);
    chunkSizes.set(index, Math.max(sizeBytes, previousBytes - previousBytes / 16));
    updateNanos.set(index, nowNanos);
  }

  private long getChunkSize(int index, long nowNanos) {
    long sizeBytes = chunkSizes.get(index);
    return sizeBytes == 0 || nowNanos - updateNanos.get(index) > MAX_AGE_NANOS
        ? Math.max(sizeBytes, INITIAL_CHUNK_BYTES)
        : sizeBytes;
  }

  private int computeIndex(int key) {
    return Math.floorMod(key, chunkSizes.length());
  }
}
