package io.purgedb.index.postings;

import java.util.Arrays;

/**
 * Terms with one value each, back to back in an array. A <em>record</em> is the offset of a term's
 * length (4 bytes), value (4) and bytes.
 */
public final class TermRecords {

  private static final int VALUE = 4;
  private static final int TERM = 8;

  private final ByteBuilder content;
  private int count;

  public TermRecords(int capacityBytes) {
    content = new ByteBuilder(capacityBytes);
  }

  /**
   * Returns the present records for another thread. It shares their bytes, and must not be changed.
   */
  public TermRecords createSnapshot() {
    TermRecords snapshot = new TermRecords(0);
    snapshot.content.bytes = content.bytes;
    snapshot.content.size = content.size;
    snapshot.count = count;
    return snapshot;
  }

  public void addRecord(byte[] paddedTerm, int offset, int length, int value) {
    content.appendInt(length);
    content.appendInt(value);
    content.appendPadded(paddedTerm, offset, length);
    count++;
  }

  public int getCount() {
    return count;
  }

  /** Returns the record that the next {@link #addRecord} creates. */
  public int getNextRecord() {
    return content.size;
  }

  public int getValue(int record) {
    return Bytes.getInt(content.bytes, record + VALUE);
  }

  public void setValue(int record, int value) {
    Bytes.setInt(content.bytes, record + VALUE, value);
  }

  public long computeHash(int record, long seed) {
    return Bytes.computeHash(content.bytes, record + TERM, getLength(record), seed);
  }

  public byte[] copyTerm(int record, int skippedLength) {
    int offset = record + TERM;
    return Arrays.copyOfRange(content.bytes, offset + skippedLength, offset + getLength(record));
  }

  public int compareWithTerm(int record, byte[] paddedTerm, int offset, int length) {
    return Bytes.compare(
        content.bytes, record + TERM, getLength(record), paddedTerm, offset, length);
  }

  public int compareRecords(int first, int second) {
    return compareWithTerm(first, content.bytes, second + TERM, getLength(second));
  }

  long getSortPrefix(int record, int depth) {
    int length = getLength(record) - depth;
    return length <= 0 ? 0 : Bytes.getSortPrefix(content.bytes, record + TERM + depth, length);
  }

  /** Returns the {@code recordCount} records from {@code firstRecord} on, in term order. */
  public int[] sortRecords(int firstRecord, int recordCount) {
    int[] result = new int[recordCount];
    int record = firstRecord;
    for (int index = 0; index < recordCount; index++) {
      result[index] = record;
      record += TERM + getLength(record);
    }
    TermSorter.sortRecords(this, result);
    return result;
  }

  /** Makes {@code record} the current term of {@code iterator}. */
  public void exposeTerm(int record, TermIterator iterator) {
    iterator.term = content.bytes;
    iterator.termOffset = record + TERM;
    iterator.termLength = getLength(record);
  }

  public long getHeapSizeBytes() {
    return content.bytes.length;
  }

  private int getLength(int record) {
    return Bytes.getInt(content.bytes, record);
  }
}
