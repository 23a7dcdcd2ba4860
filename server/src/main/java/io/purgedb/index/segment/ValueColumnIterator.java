package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import java.io.IOException;
import java.util.Arrays;

/** Implements {@link Segment#iterateValues}, from the dictionaries and permutations. */
final class ValueColumnIterator extends TermIterator {
  private final Segment segment;
  private final int[] newNumbers;
  private final int[] numbers = new int[ValueColumnReader.BUFFER_LENGTH];
  private ValueColumnReader reader;
  private int columnIndex = -1;
  private int rank = -1;

  /** The entries of the current value that are not in {@link #numbers} yet. */
  private long nextEntry;

  private long endEntry;
  private int numberIndex;
  private int numberCount;

  ValueColumnIterator(Segment segment, int[] newNumbers) {
    this.segment = segment;
    this.newNumbers = newNumbers;
    reader = new ValueColumnReader(segment, ValueColumn.EMPTY, RegionReader.BLOCKING);
  }

  @Override
  public boolean advanceTerm() throws IOException {
    if (++rank == reader.getValueCount()) {
      if (++columnIndex == segment.valueColumns.size()) {
        return false;
      }
      ValueColumn column = segment.valueColumns.get(columnIndex);
      reader = new ValueColumnReader(segment, column, RegionReader.BLOCKING);
      term[0] = (byte) column.field();
      rank = 0;
    }
    byte[] value = reader.readValue(rank);
    termLength = 1 + value.length;
    if (termLength + Bytes.PADDING > term.length) {
      term = Arrays.copyOf(term, 2 * termLength + Bytes.PADDING);
    }
    System.arraycopy(value, 0, term, 1, value.length);
    nextEntry = reader.findFirstEntry(rank);
    endEntry = reader.findFirstEntry(rank + 1);
    numberIndex = numberCount;
    advanceNumber();
    return true;
  }

  private void advanceNumber() throws IOException {
    nextNumber = PostingCursor.END;
    while (nextNumber == PostingCursor.END && (numberIndex < numberCount || nextEntry < endEntry)) {
      if (numberIndex == numberCount) {
        numberCount = reader.readEntries(nextEntry, endEntry, numbers);
        numberIndex = 0;
        nextEntry += numberCount;
      }
      nextNumber = newNumbers[numbers[numberIndex++]];
    }
  }

  @Override
  public void copyPostings(int endNumber, PostingSink sink) throws IOException {
    while (nextNumber < endNumber) {
      sink.addPosting(nextNumber, 0);
      advanceNumber();
    }
  }
}
