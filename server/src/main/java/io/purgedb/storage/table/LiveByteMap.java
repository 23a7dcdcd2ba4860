package io.purgedb.storage.table;

import java.util.Arrays;

/**
 * Counts the bytes of the records that the tables name, for equal ranges of the log. Compaction
 * chooses segments by it, but never relies on it for the liveness of a record. The records of a
 * dropped copy count until the start of the log passes them.
 */
public final class LiveByteMap {
  private final long bucketBytes;
  private long firstPosition;
  private int[] byteCounts = {};

  /** Counts are exact between the multiples of {@code bucketBytes} from {@code firstPosition}. */
  public LiveByteMap(long firstPosition, int bucketBytes) {
    this.firstPosition = firstPosition;
    this.bucketBytes = bucketBytes;
  }

  /** Sums the buckets that overlap the range. */
  public long countLiveBytes(long fromPosition, long toPosition) {
    long endIndex =
        Math.min(byteCounts.length, Math.ceilDiv(toPosition - firstPosition, bucketBytes));
    long totalBytes = 0;
    for (int index = getIndex(fromPosition); index < endIndex; index++) {
      totalBytes += byteCounts[index];
    }
    return totalBytes;
  }

  /** Frees the buckets that end at or before {@code position}, and ignores their later changes. */
  public void discardBefore(long position) {
    long bucketCount = Math.max(0, position - firstPosition) / bucketBytes;
    firstPosition += bucketCount * bucketBytes;
    byteCounts =
        Arrays.copyOfRange(
            byteCounts, (int) Math.min(bucketCount, byteCounts.length), byteCounts.length);
  }

  void addRecord(long position, int sizeBytes) {
    adjustCounts(position, sizeBytes, 1);
  }

  void removeRecord(long position, int sizeBytes) {
    adjustCounts(position, sizeBytes, -1);
  }

  private void adjustCounts(long position, int sizeBytes, int sign) {
    long offset = Math.max(0, position - firstPosition);
    long endOffset = position + sizeBytes - firstPosition;
    for (int index = getIndex(position); offset < endOffset; index++) {
      if (index >= byteCounts.length) {
        byteCounts = Arrays.copyOf(byteCounts, index + index / 4 + 16);
      }
      long nextOffset = Math.min(endOffset, (index + 1) * bucketBytes);
      byteCounts[index] += sign * (int) (nextOffset - offset);
      offset = nextOffset;
    }
  }

  private int getIndex(long position) {
    return Math.toIntExact(Math.max(0, position - firstPosition) / bucketBytes);
  }
}
