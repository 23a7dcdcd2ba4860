package io.purgedb.replication.sync;

import java.util.Arrays;

/** Divides a worker's budget for purge records among its copies, with max-min fairness. */
final class PinnedBytesLimit {
  private PinnedBytesLimit() {}

  /**
   * Returns the largest limit for each copy that keeps their sum within {@code budgetBytes}, or
   * {@link Long#MAX_VALUE} if all fit. A copy below its share leaves the rest to the others.
   */
  static long computeLimit(long budgetBytes, long[] pinnedBytesByCopy) {
    long[] sortedBytes = Arrays.stream(pinnedBytesByCopy).sorted().toArray();
    long remainingBytes = budgetBytes;
    for (int index = 0; index < sortedBytes.length; index++) {
      long shareBytes = remainingBytes / (sortedBytes.length - index);
      if (sortedBytes[index] > shareBytes) {
        return shareBytes;
      }
      remainingBytes -= sortedBytes[index];
    }
    return Long.MAX_VALUE;
  }
}
