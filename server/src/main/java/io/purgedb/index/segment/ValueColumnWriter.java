package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes one {@link ValueColumn}, from the documents of each value in turn. Blocks. */
final class ValueColumnWriter extends PostingSink {
  private static final int MAX_SLOT_COUNT = 8;

  /** A further slot is stored if more than this fraction of the documents need it. */
  private static final int MIN_SLOT_SHARE_DIVISOR = 64;

  private final RegionWriter output;
  private final int field;
  private final int documentCount;

  private final ByteBuilder dictionaryPage = new ByteBuilder(1024);
  private final LongArrayList dictionaryOffsets = new LongArrayList();
  private final IntArrayList dictionaryLengths = new IntArrayList();
  private final LongArrayList dictionaryPrefixes = new LongArrayList();
  private final LongArrayList firstEntries = new LongArrayList();
  private final BitWriter page = new BitWriter();
  private final LongArrayList permutationOffsets = new LongArrayList();
  private int valueCount;
  private long entryCount;

  /** For each document, the number of its values, up to one more than the most slots. */
  private final byte[] valueCounts;

  /** By slot and document number, a rank plus 1. */
  private final List<int[]> slots = new ArrayList<>();

  /** By slot, the number of documents that use it. */
  private final int[] usedCounts = new int[MAX_SLOT_COUNT];

  private ValueColumnWriter(RegionWriter output, int field, int documentCount) {
    this.output = output;
    this.field = field;
    this.documentCount = documentCount;
    valueCounts = new byte[documentCount];
  }

  /** {@code values} merges results of {@code IndexPart.iterateValues}. */
  static List<ValueColumn> writeColumns(TermMerger values, int documentCount, RegionWriter output)
      throws IOException {
    List<ValueColumn> columns = new ArrayList<>();
    ValueColumnWriter writer = null;
    for (TermIterator next; (next = values.readNextTerm()) != null; ) {
      if (values.getFirstNumber() == PostingCursor.END) {
        continue;
      }
      int field = next.term[next.termOffset];
      if (writer == null || writer.field != field) {
        if (writer != null) {
          columns.add(writer.finishColumn());
        }
        writer = new ValueColumnWriter(output, field, documentCount);
      }
      writer.addValue(next.term, next.termOffset + 1, next.termLength - 1, values);
    }
    if (writer != null) {
      columns.add(writer.finishColumn());
    }
    return columns;
  }

  private void addValue(byte[] bytes, int offset, int length, TermMerger documents)
      throws IOException {
    if (dictionaryPage.size == 0) {
      dictionaryPrefixes.add(Bytes.getSortPrefix(bytes, offset, length));
      firstEntries.add(entryCount);
    }
    dictionaryPage.reserve(1)[dictionaryPage.size++] = (byte) length;
    dictionaryPage.appendPadded(bytes, offset, length);
    valueCount++;
    long startCount = entryCount;
    documents.copyPostings(this);
    consumePage();
    dictionaryPage.appendVarLong(entryCount - startCount);
    if (valueCount % ValueColumn.VALUES_PER_PAGE == 0) {
      finishDictionaryPage();
    }
  }

  @Override
  public void consumePage() throws IOException {
    int width = ValueColumn.getEntryWidth(documentCount);
    for (int index = 0; index < count; index++) {
      addToSlots(numbers[index]);
      page.appendBits(numbers[index], width);
      if (++entryCount % ValueColumn.ENTRIES_PER_PAGE == 0) {
        permutationOffsets.add(writePage());
      }
    }
    count = 0;
  }

  private void addToSlots(int number) {
    int slot = valueCounts[number];
    if (slot < MAX_SLOT_COUNT) {
      if (slot == slots.size()) {
        slots.add(new int[documentCount]);
      }
      slots.get(slot)[number] = valueCount;
      usedCounts[slot]++;
    }
    valueCounts[number] = (byte) (Math.min(slot, MAX_SLOT_COUNT) + 1);
  }

  private long writePage() throws IOException {
    long offset = output.writeRegion(page.finishByte());
    page.clear();
    return offset;
  }

  private void finishDictionaryPage() throws IOException {
    dictionaryOffsets.add(output.writeRegion(dictionaryPage));
    dictionaryLengths.add(dictionaryPage.size);
    dictionaryPage.size = 0;
  }

  private ValueColumn finishColumn() throws IOException {
    if (dictionaryPage.size > 0) {
      finishDictionaryPage();
    }
    if (entryCount % ValueColumn.ENTRIES_PER_PAGE != 0) {
      permutationOffsets.add(writePage());
    }
    int slotCount = 1;
    while (slotCount < MAX_SLOT_COUNT
        && usedCounts[slotCount] > documentCount / MIN_SLOT_SHARE_DIVISOR) {
      slotCount++;
    }
    long columnOffset = output.getOffset();
    writeSlots(slotCount);
    return new ValueColumn(
        field,
        valueCount,
        entryCount,
        slotCount,
        columnOffset,
        dictionaryOffsets.toLongArray(),
        dictionaryLengths.toIntArray(),
        dictionaryPrefixes.toLongArray(),
        firstEntries.toLongArray(),
        permutationOffsets.toLongArray());
  }

  private void writeSlots(int slotCount) throws IOException {
    int width = ValueColumn.getSlotWidth(valueCount);
    for (int number = 0; number < documentCount; number++) {
      for (int slot = 0; slot < slotCount; slot++) {
        page.appendBits(
            valueCounts[number] > slotCount ? valueCount + 1 : slots.get(slot)[number], width);
      }
      if ((number + 1) % ValueColumn.DOCUMENTS_PER_PAGE == 0 || number + 1 == documentCount) {
        writePage();
      }
    }
  }
}
