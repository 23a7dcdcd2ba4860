package io.purgedb.index.segment;

import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.ValueCursor;
import java.io.IOException;
import java.util.Arrays;

/** The share of the {@link ValueFields} in the fingerprints of an {@link IndexAudit}. */
final class ValueAudit {
  private ValueAudit() {}

  /** Returns the sum of the hashes of a document's entries. */
  static long sumEntryHashes(byte[] entries, int start, int end) {
    long sum = 0;
    for (int offset = start; offset < end; offset = ValueFields.getEntryEnd(entries, offset)) {
      int valueEnd = ValueFields.getEntryEnd(entries, offset);
      byte[] value = Arrays.copyOfRange(entries, offset + ValueFields.HEADER_BYTES, valueEnd);
      sum += computeHash(entries[offset], value);
    }
    return sum;
  }

  /**
   * Adds {@link #sumEntryHashes} to {@code sums} for each document that keeps its number in {@code
   * numbers}, and 1 more if a {@link ValueColumn} disagrees with its row. Blocks.
   */
  static void addStoredHashes(IndexPart part, int[] numbers, long[] sums) throws IOException {
    long[] columnSums = part instanceof Segment segment ? sumColumnHashes(segment) : null;
    ValueCursor row = part.openValues();
    for (int number : numbers) {
      if (number != PostingCursor.END) {
        row.seekDocument(number);
        long sum = sumEntryHashes(row.bytes, row.start, row.end);
        sums[number] += sum + (columnSums == null || columnSums[number] == sum ? 0 : 1);
      }
    }
  }

  /** Adds 1 to the sum of a document whose slots disagree with a permutation. */
  private static long[] sumColumnHashes(Segment segment) throws IOException {
    long[] sums = new long[segment.documentCount];
    int[] buffer = new int[ValueColumnReader.BUFFER_LENGTH];
    for (ValueColumn column : segment.valueColumns) {
      ValueColumnReader reader = new ValueColumnReader(segment, column, RegionReader.BLOCKING);
      long[] rankSums = new long[segment.documentCount];
      for (int rank = 0; rank < column.valueCount(); rank++) {
        long hash = computeHash(column.field(), reader.readValue(rank));
        long entry = reader.findFirstEntry(rank);
        for (long endEntry = reader.findFirstEntry(rank + 1); entry < endEntry; ) {
          int count = reader.readEntries(entry, endEntry, buffer);
          entry += count;
          for (int index = 0; index < count; index++) {
            sums[buffer[index]] += hash;
            rankSums[buffer[index]] += computeRankHash(rank);
          }
        }
      }
      for (int number = 0; number < sums.length; number++) {
        int count = reader.readRanks(number, buffer);
        for (int index = 0; index < count; index++) {
          rankSums[number] -= computeRankHash(buffer[index]);
        }
        sums[number] += count == ValueColumnReader.OVERFLOW || rankSums[number] == 0 ? 0 : 1;
      }
    }
    return sums;
  }

  private static long computeHash(int field, byte[] value) {
    return Bytes.computeHash(
        Arrays.copyOf(value, value.length + Bytes.PADDING), 0, value.length, field + 1);
  }

  private static long computeRankHash(int rank) {
    return Bytes.foldProduct(rank + 1, 0x9E3779B97F4A7C15L);
  }
}
