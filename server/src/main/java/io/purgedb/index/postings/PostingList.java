package io.purgedb.index.postings;

import io.purgedb.model.Encoding;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the distinct document numbers of one term in any order, and encodes them. A list is
 * encoded as a little-endian bitmap if {@link #isBitmap}, and otherwise as LEB128 differences.
 */
public final class PostingList {
  /** A source of postings may write this many elements beyond its last one. */
  public static final int PADDING = 3;

  private static final int MIN_BITMAP_COUNT = 9;

  /** Has room for the unfiltered postings of all inputs, which callers may filter in place. */
  public final int[] numbers;

  public int count;

  private final int documentCount;

  /** Is zero between two encodings. */
  private final long[] words;

  private final NumberSorter sorter;

  public PostingList(int documentCount, int inputDocumentCount) {
    this.documentCount = documentCount;
    this.numbers = new int[inputDocumentCount + 1 + PADDING];
    this.words = new long[Bitmaps.getWordCount(documentCount)];
    this.sorter = new NumberSorter(documentCount);
  }

  public static boolean isBitmap(int postingCount, int documentCount) {
    return postingCount >= MIN_BITMAP_COUNT && postingCount > documentCount / 24;
  }

  /** Appends {@code number} unless it is negative. */
  public void addIfLive(int number) {
    numbers[count] = number;
    count += ~number >>> 31;
  }

  /** Appends the live ones of the {@code rawCount} old numbers that follow the collected ones. */
  public void addRenumbered(int rawCount, int[] newNumbers) {
    int nextIndex = count;
    int end = nextIndex + rawCount;
    // The lookups have a loop of their own, so that more of their cache misses overlap.
    for (int index = nextIndex; index < end; index++) {
      numbers[index] = newNumbers[numbers[index]];
    }
    for (int index = nextIndex; index < end; index++) {
      int number = numbers[index];
      numbers[nextIndex] = number;
      nextIndex += ~number >>> 31;
    }
    count = nextIndex;
  }

  /**
   * Replaces {@code output} by the list, and {@code pageEntries} by its {@link PageTable}, if any.
   */
  public void encodeTo(ByteBuilder output, ByteBuilder pageEntries) {
    output.size = 0;
    pageEntries.size = 0;
    boolean hasPages = PageTable.getPageCount(count, documentCount) > 0;
    if (isBitmap(count, documentCount)) {
      encodeBitmap(output, hasPages ? pageEntries : null);
      return;
    }
    int[] sorted = sorter.sortNumbers(numbers, count);
    for (int start = 0; start < count; start += PageTable.POSTINGS_PER_PAGE) {
      int end = Math.min(count, start + PageTable.POSTINGS_PER_PAGE);
      int pageOffset = output.size;
      encodeDifferences(sorted, start, end, output);
      if (hasPages) {
        PageTable.appendEntry(pageEntries, sorted[end - 1], output, pageOffset);
      }
    }
  }

  private void encodeBitmap(ByteBuilder output, @Nullable ByteBuilder pageEntries) {
    for (int index = 0; index < count; index++) {
      Bitmaps.setBit(words, numbers[index]);
    }
    int pageOffset = 0;
    for (int index = 0; index < words.length; index++) {
      output.appendLong(words[index]);
      if (pageEntries != null
          && (output.size - pageOffset == PageTable.BITMAP_PAGE_BYTES
              || index == words.length - 1)) {
        PageTable.appendEntry(pageEntries, output.size * Byte.SIZE - 1, output, pageOffset);
        pageOffset = output.size;
      }
    }
    Arrays.fill(words, 0);
  }

  private static void encodeDifferences(int[] sorted, int start, int end, ByteBuilder output) {
    byte[] bytes = output.reserve((end - start) * 5);
    int position = output.size;
    int previous = start == 0 ? 0 : sorted[start - 1];
    for (int index = start; index < end; index++) {
      int difference = sorted[index] - previous;
      previous = sorted[index];
      if (difference < 1 << 14) {
        // One or two bytes, without a branch that would often be mispredicted.
        int hasSecondByte = (127 - difference) >>> 31;
        Bytes.setChar(
            bytes, position, (difference & 127) | hasSecondByte << 7 | (difference >>> 7) << 8);
        position += 1 + hasSecondByte;
      } else {
        position = Encoding.writeVarLong(bytes, position, difference);
      }
    }
    output.size = position;
  }

  /**
   * Decodes {@code count} differences from a padded array into {@code target}, and returns their
   * end offset.
   */
  public static int decodeDifferences(
      byte[] bytes, int offset, int count, int[] target, int start) {
    int position = offset;
    int number = 0;
    for (int index = 0; index < count; index++) {
      // A document number has at most 28 bits, so its encoding has at most four bytes.
      int chunk = Bytes.getInt(bytes, position);
      int lastBits = ~chunk & 0x80808080;
      chunk &= lastBits ^ (lastBits - 1);
      position += (Integer.numberOfTrailingZeros(lastBits) + 1) >>> 3;
      number += Integer.compress(chunk, 0x7F7F7F7F);
      target[start + index] = number;
    }
    return position;
  }
}
