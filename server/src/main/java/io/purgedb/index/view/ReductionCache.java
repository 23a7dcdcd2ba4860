package io.purgedb.index.view;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reductions of ranges of one part's rows, in memory only. A dead row never becomes live again,
 * so an entry is current exactly while its range has the same number of live rows. Thread-safe.
 */
final class ReductionCache {
  private record Range(int startRank, int endRank) {}

  private record Entry(int liveCount, byte[] value) {}

  private static final int ENTRY_OVERHEAD_BYTES = 96;
  private static final int MAX_BYTES_PER_ROW = 8;

  private final int rowCount;
  private final Map<Range, Entry> entries = new HashMap<>();
  private long sizeBytes;

  ReductionCache(int rowCount) {
    this.rowCount = rowCount;
  }

  /** Returns the number of rows of the part. A new row in a buffer changes the ranks. */
  int getRowCount() {
    return rowCount;
  }

  synchronized byte @Nullable [] findValue(int startRank, int endRank, int liveCount) {
    Entry entry = entries.get(new Range(startRank, endRank));
    return entry != null && entry.liveCount == liveCount ? entry.value : null;
  }

  /** Ignores a value that is large for the number of rows that it replaces. */
  synchronized void offerValue(int startRank, int endRank, int liveCount, byte[] value) {
    int entryBytes = ENTRY_OVERHEAD_BYTES + value.length;
    if (entryBytes > (endRank - startRank) * (MAX_BYTES_PER_ROW / 2)) {
      return;
    }
    if (sizeBytes > (long) MAX_BYTES_PER_ROW * rowCount) {
      entries.clear();
      sizeBytes = 0;
    }
    Entry previous = entries.put(new Range(startRank, endRank), new Entry(liveCount, value));
    sizeBytes += previous == null ? entryBytes : value.length - previous.value.length;
  }
}
