package io.purgedb.index.search;

import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.ValueCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Adds the rows of documents to {@link FacetCounts}, for some of the requested fields. */
final class RowCounter {
  private static final int CACHE_LENGTH = 256;

  private final FacetCounts facets;
  private final long countedFields;
  private final ValueRange[] ranges;
  private final long rangeFields;

  /** For each range, the {@link #rowCount} of its last match, so that a row counts once. */
  private final int[] lastRows;

  private int rowCount;

  /** A direct-mapped cache of padded entries and their counters, which saves most map lookups. */
  private final byte[] @Nullable [] cachedEntries = new byte[CACHE_LENGTH][];

  private final long[][] cachedCounters = new long[CACHE_LENGTH][];

  /** The masks have one bit for each field whose values or ranges are counted. */
  RowCounter(FacetCounts facets, FacetCounts.Request request, long valueMask, long rangeMask) {
    this.facets = facets;
    countedFields = request.countedFields() & valueMask;
    rangeFields = request.getRangeFields() & rangeMask;
    ranges = request.ranges().toArray(ValueRange[]::new);
    lastRows = new int[ranges.length];
  }

  /** Counts the current document of {@code row}. */
  void addRow(ValueCursor row) {
    byte[] bytes = row.bytes;
    rowCount++;
    for (int offset = row.start, end; offset < row.end; offset = end) {
      end = ValueFields.getEntryEnd(bytes, offset);
      if ((countedFields >>> bytes[offset] & 1) != 0) {
        countValue(bytes, offset, end - offset);
      }
      if ((rangeFields >>> bytes[offset] & 1) != 0) {
        countRanges(bytes, offset);
      }
    }
  }

  private void countValue(byte[] bytes, int offset, int length) {
    int slot = (int) Bytes.computeHash(bytes, offset, length, 0) & (CACHE_LENGTH - 1);
    byte[] cached = cachedEntries[slot];
    if (cached == null
        || Bytes.compare(cached, 0, cached.length - Bytes.PADDING, bytes, offset, length) != 0) {
      cachedEntries[slot] = Arrays.copyOfRange(bytes, offset, offset + length + Bytes.PADDING);
      cachedCounters[slot] = facets.getCounter(bytes, offset);
    }
    cachedCounters[slot][0]++;
  }

  private void countRanges(byte[] bytes, int offset) {
    long prefix = ValueFields.getSortPrefix(bytes, offset);
    for (int index = 0; index < ranges.length; index++) {
      if (ranges[index].matchesEntry(bytes, offset, prefix) && lastRows[index] != rowCount) {
        lastRows[index] = rowCount;
        facets.rangeCounts()[index]++;
      }
    }
  }
}
