package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.ValueCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * The field values of a segment's documents, in consecutive regions. Each has for some documents
 * the LEB128 length of their values, and the values.
 *
 * @param firstNumbers by page, with one more element for the end; empty if there is no value
 * @param offsets as {@code firstNumbers}, in the file
 */
record ValuePages(int[] firstNumbers, long[] offsets) {
  static final ValuePages NONE = new ValuePages(new int[0], new long[0]);

  private static final int PAGE_BYTES = 1024;

  /** Writes the values of documents in the order of their numbers. */
  static final class Writer {
    private final RegionWriter output;
    private final ByteBuilder page = new ByteBuilder(PAGE_BYTES);
    private final IntArrayList firstNumbers = new IntArrayList();
    private final LongArrayList offsets = new LongArrayList();
    private int number;

    Writer(RegionWriter output) {
      this.output = output;
    }

    void addDocument(ValueCursor values) throws IOException {
      int length = values.end - values.start;
      // The pages start with the first document that has a value.
      if (length > 0 || !firstNumbers.isEmpty()) {
        if (page.size == 0) {
          firstNumbers.add(number);
        }
        page.appendVarLong(length);
        page.append(values.bytes, values.start, length);
        writePageAbove(PAGE_BYTES);
      }
      number++;
    }

    ValuePages finishPages() throws IOException {
      writePageAbove(0);
      firstNumbers.add(number);
      offsets.add(output.getOffset());
      return offsets.size() == 1
          ? NONE
          : new ValuePages(firstNumbers.toIntArray(), offsets.toLongArray());
    }

    private void writePageAbove(int sizeBytes) throws IOException {
      if (page.size > sizeBytes) {
        offsets.add(output.writeRegion(page));
        page.size = 0;
      }
    }
  }

  ValueCursor openCursor(Segment segment, RegionReader reader) {
    RegionWindow window = new RegionWindow(segment, reader, 0);
    return new ValueCursor() {
      private int currentNumber;
      private int pageEndNumber;

      @Override
      public void seekDocument(int number) throws IOException {
        if (firstNumbers.length == 0 || number < firstNumbers[0]) {
          start = end;
          pageEndNumber = 0;
          return;
        }
        if (number < currentNumber || number >= pageEndNumber) {
          int index = Arrays.binarySearch(firstNumbers, number);
          int page = index >= 0 ? index : -index - 2;
          reader.chargeDecoding((int) (offsets[page + 1] - offsets[page]));
          end = window.loadRegion(offsets[page], offsets[page + 1], offsets[offsets.length - 1]);
          bytes = window.bytes;
          currentNumber = firstNumbers[page] - 1;
          pageEndNumber = firstNumbers[page + 1];
        }
        for (; currentNumber < number; currentNumber++) {
          int length = 0;
          start = end;
          for (int shift = 0; shift == 0 || bytes[start - 1] < 0; shift += 7) {
            length |= (bytes[start++] & 0x7F) << shift;
          }
          end = start + length;
        }
      }
    };
  }
}
