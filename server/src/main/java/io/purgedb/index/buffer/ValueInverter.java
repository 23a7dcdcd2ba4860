package io.purgedb.index.buffer;

import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.TermRecords;
import io.purgedb.index.postings.ValueCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;

/** Implements {@link PostingBuffer#iterateValues}, by sorting the entries of all documents. */
final class ValueInverter extends TermIterator {
  private final TermRecords records = new TermRecords(0);
  private final int[] sortedRecords;
  private int recordIndex;

  /** The new numbers of the current value, followed by {@link PostingCursor#END}. */
  private final IntArrayList numbers = new IntArrayList();

  private int numberIndex;

  ValueInverter(ValueCursor values, int[] newNumbers) throws IOException {
    byte[] entry = new byte[ValueFields.HEADER_BYTES + 0xFF + Bytes.PADDING];
    for (int number = 0; number < newNumbers.length; number++) {
      if (newNumbers[number] != PostingCursor.END) {
        values.seekDocument(number);
        for (int offset = values.start, end; offset < values.end; offset = end) {
          end = ValueFields.getEntryEnd(values.bytes, offset);
          // The field replaces the length.
          System.arraycopy(values.bytes, offset + 1, entry, 0, end - offset - 1);
          entry[0] = values.bytes[offset];
          records.addRecord(entry, 0, end - offset - 1, newNumbers[number]);
        }
      }
    }
    sortedRecords = records.sortRecords(0, records.getCount());
  }

  @Override
  public boolean advanceTerm() {
    if (recordIndex == sortedRecords.length) {
      return false;
    }
    int first = sortedRecords[recordIndex];
    records.exposeTerm(first, this);
    numbers.clear();
    while (recordIndex < sortedRecords.length
        && records.compareRecords(first, sortedRecords[recordIndex]) == 0) {
      numbers.add(records.getValue(sortedRecords[recordIndex++]));
    }
    Arrays.sort(numbers.elements(), 0, numbers.size());
    numbers.add(PostingCursor.END);
    numberIndex = 0;
    nextNumber = numbers.getInt(0);
    return true;
  }

  @Override
  public void copyPostings(int endNumber, PostingSink sink) throws IOException {
    for (; nextNumber < endNumber; nextNumber = numbers.getInt(++numberIndex)) {
      sink.addPosting(nextNumber, 0);
    }
  }
}
