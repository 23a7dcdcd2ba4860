package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.ByteBuilder;
import java.nio.ByteBuffer;

/**
 * The locations of the three structures that a segment has for one value field. A <em>rank</em> is
 * the index of a value among the field's distinct values, in byte order. Each page is a region.
 *
 * <pre>
 * dictionary   pages of 64 values, each as its length (1), its bytes and its document count (LEB128)
 * permutation  pages of 1,024 <em>entries</em>: the bit-packed document numbers of each value in turn
 * column       consecutive pages of 256 documents, each with slotCount bit-packed slots: its
 *              ascending ranks plus 1, and then zeros. A document with more values has valueCount + 1.
 * </pre>
 *
 * @param dictionaryOffsets by page, as the next three arrays
 * @param dictionaryPrefixes the first eight bytes of the first value, big-endian
 * @param firstEntries the first entry of the first value
 */
record ValueColumn(
    int field,
    int valueCount,
    long entryCount,
    int slotCount,
    long columnOffset,
    long[] dictionaryOffsets,
    int[] dictionaryLengths,
    long[] dictionaryPrefixes,
    long[] firstEntries,
    long[] permutationOffsets) {
  static final int VALUES_PER_PAGE = 64;
  static final int ENTRIES_PER_PAGE = 1024;
  static final int DOCUMENTS_PER_PAGE = 256;

  /** That of a field without a value in the segment. */
  static final ValueColumn EMPTY =
      new ValueColumn(
          -1, 0, 0, 0, 0, new long[0], new int[0], new long[0], new long[0], new long[0]);

  static ValueColumn readFrom(ByteBuffer metadata) {
    return new ValueColumn(
        metadata.getInt(),
        metadata.getInt(),
        metadata.getLong(),
        metadata.getInt(),
        metadata.getLong(),
        Segment.readLongs(metadata, metadata.getInt()),
        Segment.readInts(metadata),
        Segment.readLongs(metadata, metadata.getInt()),
        Segment.readLongs(metadata, metadata.getInt()),
        Segment.readLongs(metadata, metadata.getInt()));
  }

  void writeTo(ByteBuilder metadata) {
    metadata.appendInt(field);
    metadata.appendInt(valueCount);
    metadata.appendLong(entryCount);
    metadata.appendInt(slotCount);
    metadata.appendLong(columnOffset);
    SegmentWriter.appendLongs(metadata, dictionaryOffsets);
    SegmentWriter.appendInts(metadata, dictionaryLengths);
    SegmentWriter.appendLongs(metadata, dictionaryPrefixes);
    SegmentWriter.appendLongs(metadata, firstEntries);
    SegmentWriter.appendLongs(metadata, permutationOffsets);
  }

  static int getEntryWidth(int documentCount) {
    return BitWriter.getWidth(documentCount);
  }

  static int getSlotWidth(int valueCount) {
    return BitWriter.getWidth(valueCount + 1);
  }

  long getHeapSizeBytes() {
    return 28L * dictionaryOffsets.length + 8L * permutationOffsets.length;
  }
}
