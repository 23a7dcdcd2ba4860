package io.purgedb.index.buffer;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.TermRecords;
import io.purgedb.index.postings.ValueCursor;
import java.util.function.IntPredicate;

/**
 * The buffer of an index in term order. Each document has one term, which no other live document
 * has. Terms are only appended; a scan sorts those that are new since the previous scan.
 */
public final class TermBuffer extends PostingBuffer {
  /** The value of a record is its document number. */
  public final TermRecords records = new TermRecords(256);

  /** The records below {@link #sortedEnd} in term order. Only the event loop uses them. */
  private int[] sortedRecords = new int[0];

  private int sortedEnd;

  @Override
  public void addTerms(TermList terms, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      records.addRecord(
          terms.content.bytes, terms.getOffset(index), terms.getLength(index), documentCount - 1);
    }
  }

  public int[] getSortedRecords() {
    int count = records.getCount();
    if (sortedRecords.length < count) {
      int[] added = records.sortRecords(sortedEnd, count - sortedRecords.length);
      int[] merged = new int[count];
      int copiedCount = 0;
      for (int index = 0; index < added.length; index++) {
        int record = added[index];
        int rank = countLeading(other -> records.compareRecords(other, record) < 0);
        System.arraycopy(
            sortedRecords, copiedCount, merged, copiedCount + index, rank - copiedCount);
        merged[rank + index] = record;
        copiedCount = rank;
      }
      int restCount = sortedRecords.length - copiedCount;
      System.arraycopy(sortedRecords, copiedCount, merged, count - restCount, restCount);
      sortedRecords = merged;
      sortedEnd = records.getNextRecord();
    }
    return sortedRecords;
  }

  /** Returns a bitmap of the indexes in {@link #getSortedRecords} whose documents are live. */
  public long[] computeLiveRanks() {
    int[] sorted = getSortedRecords();
    long[] liveRanks = new long[Bitmaps.getWordCount(sorted.length)];
    for (int rank = 0; rank < sorted.length; rank++) {
      if (Bitmaps.isSet(liveBits, records.getValue(sorted[rank]))) {
        Bitmaps.setBit(liveRanks, rank);
      }
    }
    return liveRanks;
  }

  /** Counts the terms of the last {@link #getSortedRecords} that are below a padded term. */
  public int findRank(byte[] term, int offset, int length) {
    return countLeading(record -> records.compareWithTerm(record, term, offset, length) < 0);
  }

  private int countLeading(IntPredicate isBelow) {
    int low = 0;
    int high = sortedRecords.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBelow.test(sortedRecords[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public TermIterator iterateTerms(int[] newNumbers) {
    int[] order = records.sortRecords(0, records.getCount());
    return new TermIterator() {
      private int nextIndex;

      @Override
      public boolean advanceTerm() {
        if (nextIndex == order.length) {
          return false;
        }
        records.exposeTerm(order[nextIndex], this);
        nextNumber = newNumbers[records.getValue(order[nextIndex++])];
        return true;
      }
    };
  }

  @Override
  public ValueCursor openValues() {
    throw new UnsupportedOperationException("an index in term order has no field values");
  }

  @Override
  public int getStemCount() {
    return records.getCount();
  }

  @Override
  public long getHeapSizeBytes() {
    return super.getHeapSizeBytes() + records.getHeapSizeBytes() + 4L * records.getCount();
  }
}
