package io.purgedb.http;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Estimates the memory of a query's next batch from the recent chunks of its database and route,
 * because a batch has at least one document of any size from each copy. Thread-safe.
 */
final class BatchSizeEstimates {
  static final int MIN_SIZE_BYTES = 2 << 20;

  /** A row exists as a record, a message, a document, and twice as JSON. */
  private static final int COPIES_PER_ROW = 5;

  /** Keys that collide share an estimate. */
  private final AtomicLongArray chunkSizes = new AtomicLongArray(4096);

  long getSizeBytes(int key) {
    return Math.max(MIN_SIZE_BYTES, COPIES_PER_ROW * chunkSizes.get(computeIndex(key)));
  }

  /** A larger chunk raises the estimate at once, and a smaller one lowers it by a sixteenth. */
  void recordChunk(int key, int sizeBytes) {
    chunkSizes.updateAndGet(computeIndex(key), previous -> Math.max(sizeBytes, previous - previous / 16));
  }

  private int computeIndex(int key) {
    return Math.floorMod(key, chunkSizes.length());
  }
}
