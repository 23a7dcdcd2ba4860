package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.Bytes;
import java.io.IOException;
import java.util.Arrays;

/** Reads a {@link ValueColumn} on one thread. Ascending arguments are the fastest. */
public final class ValueColumnReader {
  /** The count of {@link #readRanks} for a document whose values only its row has. */
  public static final int OVERFLOW = -1;

  /** The length of the arrays for {@link #readEntries} and {@link #readRanks}. */
  public static final int BUFFER_LENGTH = ValueColumn.ENTRIES_PER_PAGE;

  private final Segment segment;
  private final ValueColumn column;
  private final int slotWidth;

  private final RegionWindow dictionaryWindow;
  private int dictionaryPage = -1;

  /** For each value of {@link #dictionaryPage}, the offset of its length, and its first entry. */
  private final int[] valueOffsets = new int[ValueColumn.VALUES_PER_PAGE];

  private final long[] firstEntries = new long[ValueColumn.VALUES_PER_PAGE];

  private final RegionWindow permutationWindow;
  private int permutationPage = -1;
  private int permutationStart;

  private final RegionWindow columnWindow;
  private int columnPage = -1;
  private int columnStart;

  ValueColumnReader(Segment segment, ValueColumn column, RegionReader reader) {
    this.segment = segment;
    this.column = column;
    slotWidth = ValueColumn.getSlotWidth(column.valueCount());
    dictionaryWindow = new RegionWindow(segment, reader, 0);
    permutationWindow = new RegionWindow(segment, reader, 0);
    columnWindow = new RegionWindow(segment, reader, 0);
  }

  public int getValueCount() {
    return column.valueCount();
  }

  public long getEntryCount() {
    return column.entryCount();
  }

  /** Returns the number of pages that {@link #readRanks} loads for a range of documents. */
  public static int countPages(int documentCount) {
    return Math.ceilDiv(documentCount, ValueColumn.DOCUMENTS_PER_PAGE);
  }

  /** Returns the rank of {@code value}, or else the complement of the number of lower values. */
  public int findRank(byte[] value) throws IOException {
    long prefix = Bytes.getSortPrefix(Arrays.copyOf(value, Bytes.PADDING), 0, value.length);
    int low = 0;
    int high = column.valueCount() - 1;
    while (low <= high) {
      int rank = (low + high) >>> 1;
      int order = comparePagePrefixes(rank / ValueColumn.VALUES_PER_PAGE, prefix);
      if (order == 0) {
        int offset = findValueOffset(rank);
        byte[] bytes = dictionaryWindow.bytes;
        int end = offset + 1 + Byte.toUnsignedInt(bytes[offset]);
        order = Arrays.compareUnsigned(bytes, offset + 1, end, value, 0, value.length);
      }
      if (order == 0) {
        return rank;
      } else if (order < 0) {
        low = rank + 1;
      } else {
        high = rank - 1;
      }
    }
    return ~low;
  }

  /** Compares all values of a page with those that have {@code prefix}, or returns 0. */
  private int comparePagePrefixes(int page, long prefix) {
    long[] prefixes = column.dictionaryPrefixes();
    if (Long.compareUnsigned(prefixes[page], prefix) > 0) {
      return 1;
    }
    return page + 1 < prefixes.length && Long.compareUnsigned(prefixes[page + 1], prefix) < 0
        ? -1
        : 0;
  }

  public byte[] readValue(int rank) throws IOException {
    int offset = findValueOffset(rank);
    byte[] bytes = dictionaryWindow.bytes;
    return Arrays.copyOfRange(bytes, offset + 1, offset + 1 + Byte.toUnsignedInt(bytes[offset]));
  }

  /** Returns the number of entries of the values below {@code rank}, which may be their count. */
  public long findFirstEntry(int rank) throws IOException {
    if (rank == 0 || rank == column.valueCount()) {
      return rank == 0 ? 0 : column.entryCount();
    }
    loadDictionaryPage(rank / ValueColumn.VALUES_PER_PAGE);
    return firstEntries[rank % ValueColumn.VALUES_PER_PAGE];
  }

  private int findValueOffset(int rank) throws IOException {
    loadDictionaryPage(rank / ValueColumn.VALUES_PER_PAGE);
    return valueOffsets[rank % ValueColumn.VALUES_PER_PAGE];
  }

  private void loadDictionaryPage(int page) throws IOException {
    if (page == dictionaryPage) {
      return;
    }
    int length = column.dictionaryLengths()[page];
    int offset = loadPage(dictionaryWindow, column.dictionaryOffsets()[page], length);
    byte[] bytes = dictionaryWindow.bytes;
    long entry = column.firstEntries()[page];
    for (int index = 0, end = offset + length; offset < end; index++) {
      valueOffsets[index] = offset;
      firstEntries[index] = entry;
      offset += 1 + Byte.toUnsignedInt(bytes[offset]);
      for (int shift = 0; shift == 0 || bytes[offset - 1] < 0; shift += 7) {
        entry += (bytes[offset++] & 0x7FL) << shift;
      }
    }
    dictionaryPage = page;
  }

  /**
   * Writes the document numbers of one or more entries from {@code startEntry} up to {@code
   * endEntry} to {@code numbers}, and returns their count.
   */
  public int readEntries(long startEntry, long endEntry, int[] numbers) throws IOException {
    int width = ValueColumn.getEntryWidth(segment.documentCount);
    int page = (int) (startEntry / ValueColumn.ENTRIES_PER_PAGE);
    long pageStart = (long) page * ValueColumn.ENTRIES_PER_PAGE;
    long pageEnd = Math.min(column.entryCount(), pageStart + ValueColumn.ENTRIES_PER_PAGE);
    if (page != permutationPage) {
      int length = Math.ceilDiv((int) (pageEnd - pageStart) * width, Byte.SIZE);
      permutationStart = loadPage(permutationWindow, column.permutationOffsets()[page], length);
      permutationPage = page;
    }
    byte[] bytes = permutationWindow.bytes;
    int count = (int) (Math.min(endEntry, pageEnd) - startEntry);
    long bitOffset = (long) permutationStart * Byte.SIZE + (startEntry - pageStart) * width;
    for (int index = 0; index < count; index++, bitOffset += width) {
      numbers[index] = (int) BitWriter.readBits(bytes, bitOffset, width);
    }
    return count;
  }

  /** Writes a document's ascending ranks, and returns their count or {@link #OVERFLOW}. */
  public int readRanks(int number, int[] ranks) throws IOException {
    int slotCount = column.slotCount();
    int page = number / ValueColumn.DOCUMENTS_PER_PAGE;
    if (page != columnPage && slotCount > 0) {
      loadColumnPage(page);
    }
    long bitOffset =
        (long) columnStart * Byte.SIZE
            + (long) (number & (ValueColumn.DOCUMENTS_PER_PAGE - 1)) * slotCount * slotWidth;
    if (slotCount == 1) {
      int rank = (int) BitWriter.readBits(columnWindow.bytes, bitOffset, slotWidth) - 1;
      ranks[0] = rank;
      return rank == column.valueCount() ? OVERFLOW : ~rank >>> 31;
    }
    int count = 0;
    for (int slot = 0; slot < slotCount; slot++, bitOffset += slotWidth) {
      int rank = (int) BitWriter.readBits(columnWindow.bytes, bitOffset, slotWidth) - 1;
      ranks[slot] = rank;
      count += ~rank >>> 31;
    }
    return count > 0 && ranks[0] == column.valueCount() ? OVERFLOW : count;
  }

  /**
   * Counts by rank those of the first {@code count} ascending {@code numbers} that certainly have
   * one value. It moves the others to the front, and returns their count.
   */
  public int countSingleRanks(int[] numbers, int count, int[] countsByRank) throws IOException {
    if (column.slotCount() != 1) {
      return count;
    }
    int width = slotWidth;
    int mask = ~(-1 << width);
    int otherCount = 0;
    for (int index = 0; index < count; ) {
      int page = numbers[index] / ValueColumn.DOCUMENTS_PER_PAGE;
      if (page != columnPage) {
        loadColumnPage(page);
      }
      byte[] bytes = columnWindow.bytes;
      int offset = columnStart;
      int firstNumber = page * ValueColumn.DOCUMENTS_PER_PAGE;
      for (;
          index < count && numbers[index] - firstNumber < ValueColumn.DOCUMENTS_PER_PAGE;
          index++) {
        int bit = (numbers[index] - firstNumber) * width;
        int rank = ((int) (Bytes.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask) - 1;
        if (rank >= 0 && rank < countsByRank.length) {
          countsByRank[rank]++;
        } else {
          numbers[otherCount++] = numbers[index];
        }
      }
    }
    return otherCount;
  }

  private void loadColumnPage(int page) throws IOException {
    int documentBits = column.slotCount() * slotWidth;
    int fullBytes = ValueColumn.DOCUMENTS_PER_PAGE * documentBits / Byte.SIZE;
    int remainingCount = segment.documentCount - page * ValueColumn.DOCUMENTS_PER_PAGE;
    int count = Math.min(ValueColumn.DOCUMENTS_PER_PAGE, remainingCount);
    long offset = column.columnOffset() + (long) page * (fullBytes + Integer.BYTES);
    columnStart = loadPage(columnWindow, offset, Math.ceilDiv(count * documentBits, Byte.SIZE));
    columnPage = page;
  }

  private int loadPage(RegionWindow window, long offset, int length) throws IOException {
    return window.loadRegion(offset, offset + length + Integer.BYTES, segment.sizeBytes);
  }
}
