package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Sorts {@link TermRecords}: a radix sort on four bytes at a time. */
final class TermSorter {
  private static final int KEY_BYTES = 4;
  private static final int MAX_RADIX_DEPTH = 64;
  private static final int MIN_RADIX_COUNT = 6;
  private static final int MIN_COUNTING_SORT_COUNT = 64;

  private final TermRecords terms;
  private final int[] records;

  /** The sort key in the upper half and the record in the lower half. */
  private final long[] entries;

  private final long[] scratch;
  private final int[] bucketOffsets = new int[256];

  private TermSorter(TermRecords terms, int[] records) {
    this.terms = terms;
    this.records = records;
    this.entries = new long[records.length];
    this.scratch = new long[records.length];
  }

  static void sortRecords(TermRecords terms, int[] records) {
    new TermSorter(terms, records).sortRange(0, records.length, 0);
  }

  /** Sorts a range of terms whose first {@code depth} zero-extended bytes are equal. */
  private void sortRange(int start, int end, int depth) {
    if (end - start < MIN_RADIX_COUNT || depth >= MAX_RADIX_DEPTH) {
      IntArrays.quickSort(records, start, end, terms::compareRecords);
      return;
    }
    for (int index = start; index < end; index++) {
      entries[index] = (terms.getSortPrefix(records[index], depth) & -1L << 32) | records[index];
    }
    sortEntries(start, end);
    for (int index = start; index < end; index++) {
      records[index] = (int) entries[index];
    }
    int runStart = start;
    while (runStart < end) {
      int runEnd = runStart + 1;
      while (runEnd < end && (entries[runEnd] ^ entries[runStart]) >>> 32 == 0) {
        runEnd++;
      }
      if (runEnd - runStart > 1) {
        sortRange(runStart, runEnd, depth + KEY_BYTES);
      }
      runStart = runEnd;
    }
  }

  private void sortEntries(int start, int end) {
    if (end - start < MIN_COUNTING_SORT_COUNT) {
      for (int index = start; index < end; index++) {
        entries[index] ^= Long.MIN_VALUE;
      }
      Arrays.sort(entries, start, end);
      return;
    }
    for (int shift = 32; shift < 64; shift += 16) {
      distributeByByte(entries, scratch, start, end, shift);
      distributeByByte(scratch, entries, start, end, shift + 8);
    }
  }

  private void distributeByByte(long[] source, long[] target, int start, int end, int shift) {
    Arrays.fill(bucketOffsets, 0);
    for (int index = start; index < end; index++) {
      bucketOffsets[(int) (source[index] >>> shift) & 0xFF]++;
    }
    int offset = start;
    for (int bucket = 0; bucket < bucketOffsets.length; bucket++) {
      int count = bucketOffsets[bucket];
      bucketOffsets[bucket] = offset;
      offset += count;
    }
    for (int index = start; index < end; index++) {
      target[bucketOffsets[(int) (source[index] >>> shift) & 0xFF]++] = source[index];
    }
  }
}
