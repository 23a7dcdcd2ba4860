package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.BitmapSource;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the lists of a {@link PostingWriter}, one at a time. It reads only the needed pages. */
final class PostingReader implements PostingCursor {
  private static final byte[] NO_BYTES = {};

  /** Four gaps of up to this width fit into one read of {@link BitWriter#MAX_WIDTH} bits. */
  private static final int MAX_NARROW_WIDTH = BitWriter.MAX_WIDTH / 4;

  /** The {@link #numbers} of a pass that ends within one call. */
  private static final ThreadLocal<int[]> THREAD_NUMBERS =
      ThreadLocal.withInitial(() -> new int[PostingSink.PAGE_LENGTH + 3]);

  private final Segment segment;
  private final RegionReader reader;
  private final byte[] lengthCodes;
  private final RegionWindow documentWindow;
  private final RegionWindow positionWindow;
  private final RegionWindow bitmapWindow;

  @SuppressWarnings("NullAway.Init") // Every use follows openList.
  private StoredPostings.Entry list;

  /** Is null for a single page. */
  private @Nullable PageTable table;

  /** The verified document parts, if they have been read. */
  private byte @Nullable [] content;

  /** Is null unless the list is dense. */
  private @Nullable BitmapSource bitmap;

  private int pageCount;

  /** The file offsets at which the two windows stop reading ahead. */
  private long documentLimit;

  private long positionLimit;

  // The current page.
  private int page;
  private byte[] documentPart = NO_BYTES;
  private int count;
  private int gapWidth;
  private int gapOffset;
  private int frequencyWidth;
  private boolean hasGroupSizes;
  private long frequencyBitOffset;
  private int[] numbers = {};

  /** A cursor decodes {@link #numbers} from a bitmap only to read all frequencies. */
  private boolean isDecoded;

  private int lastNumber;

  /** The current posting of the page. */
  private int index;

  private int currentNumber;

  /** The bits of a dense page from {@link #bitmapStart} on, without those of other pages. */
  private long[] words = {};

  private int bitmapStart;

  /** The postings before word {@link #countedWord}. */
  private int countedPostings;

  private int countedWord;

  /** Is empty until a position of the page is needed. */
  private byte[] positionPart = NO_BYTES;

  /** The positions of posting {@link #positionIndex} start at {@link #positionBitOffset}. */
  private int positionIndex;

  private long positionBitOffset;

  /** The indexes in {@link #positionPart} of the page's positions, and of their group sizes. */
  private int positionStart;

  private int groupSizesStart;

  private int firstCopiedNumber;
  private int lastCopiedNumber = END;

  PostingReader(Segment segment, RegionReader reader, int minReadBytes) {
    this.segment = segment;
    this.reader = reader;
    this.lengthCodes = segment.lengthCodes;
    this.documentWindow = new RegionWindow(segment, reader, minReadBytes);
    this.positionWindow = new RegionWindow(segment, reader, minReadBytes);
    this.bitmapWindow = new RegionWindow(segment, reader, minReadBytes);
  }

  /**
   * Moves before the first posting of {@code newList}.
   *
   * @param newContent its verified document parts, if they have been read
   */
  void openList(
      StoredPostings.Entry newList,
      @Nullable PageTable newTable,
      byte @Nullable [] newContent,
      boolean readsLaterLists) {
    list = newList;
    table = newTable;
    content = newContent;
    bitmap =
        list.summary().isDense()
            ? list.openBitmap(segment, bitmapWindow, segment.documentCount)
            : null;
    pageCount = Math.max(1, list.pageCount());
    documentLimit = readsLaterLists ? segment.sizeBytes : list.getTableOffset();
    positionLimit = readsLaterLists ? segment.sizeBytes : list.getDocumentOffset();
    page = -1;
    lastNumber = -1;
  }

  /** Makes the newly opened dense list read its numbers from {@code source}. */
  void replaceBitmap(BitmapSource source) {
    bitmap = source;
  }

  private int getDocumentEnd(int tablePage) {
    if (table != null) {
      return table.getDocumentEnd(tablePage);
    }
    return tablePage < 0 ? 0 : list.documentBytes();
  }

  private long getPositionEnd(int tablePage) {
    if (table != null) {
      return list.offset() + table.getPositionEnd(tablePage);
    }
    return list.offset() + (tablePage < 0 ? 0 : list.positionBytes());
  }

  /** Returns the first later page that ends at or after {@code number}, or else the last page. */
  private int findPage(int number) {
    return table == null ? 0 : table.findPage(page + 1, number);
  }

  private void loadPage(int newPage) throws IOException {
    page = newPage;
    int start;
    if (list.pageCount() == 0) {
      documentPart = list.block();
      start = (int) list.offset();
    } else if (content != null) {
      documentPart = content;
      start = getDocumentEnd(page - 1);
    } else {
      long offset = list.getDocumentOffset();
      start =
          documentWindow.loadRegion(
              offset + getDocumentEnd(page - 1), offset + getDocumentEnd(page), documentLimit);
      documentPart = documentWindow.bytes;
    }
    count = Byte.toUnsignedInt(documentPart[start]) + 1;
    gapWidth = documentPart[start + 1];
    frequencyWidth = documentPart[start + 2] & ~PostingWriter.GROUP_SIZES_FLAG;
    hasGroupSizes = frequencyWidth != documentPart[start + 2];
    frequencyBitOffset = (long) Byte.SIZE * (start + PostingWriter.HEADER_BYTES);
    gapOffset = start + PostingWriter.HEADER_BYTES + ((count * frequencyWidth + 7) >>> 3);
    index = 0;
    positionPart = NO_BYTES;
    isDecoded = false;
    int firstNumber = table == null ? 0 : table.getLastNumber(page - 1) + 1;
    if (bitmap != null) {
      loadWords(bitmap, firstNumber);
    } else {
      decodeGaps(firstNumber);
    }
  }

  private void loadWords(BitmapSource source, int firstNumber) throws IOException {
    lastNumber = Objects.requireNonNull(table).getLastNumber(page);
    bitmapStart = firstNumber & -Long.SIZE;
    int wordCount = ((lastNumber - bitmapStart) >>> 6) + 1;
    words = LongArrays.grow(words, wordCount, 0);
    source.readWords(firstNumber >>> 6, words, wordCount);
    words[0] &= -1L << firstNumber;
    words[wordCount - 1] &= -1L >>> ~lastNumber;
    currentNumber = firstNumber;
    countedWord = 0;
    countedPostings = 0;
  }

  /** Returns {@link #numbers}, with three spare elements. */
  private int[] reserveNumbers() {
    if (numbers.length < count + 3) {
      numbers = new int[Math.min(PostingSink.PAGE_LENGTH, 2 * count) + 3];
    }
    return numbers;
  }

  private void decodeGaps(int firstNumber) {
    reader.chargeDecoding(count);
    int[] target = reserveNumbers();
    byte[] bytes = documentPart;
    int number = firstNumber - 1;
    int width = gapWidth;
    int mask = ~(-1 << width);
    int offset = gapOffset;
    int postingCount = count;
    if (width <= MAX_NARROW_WIDTH) {
      for (int position = 0, bit = 0; position < postingCount; position += 4, bit += 4 * width) {
        long bits = Bytes.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7);
        number += 1 + ((int) bits & mask);
        target[position] = number;
        bits >>>= width;
        number += 1 + ((int) bits & mask);
        target[position + 1] = number;
        bits >>>= width;
        number += 1 + ((int) bits & mask);
        target[position + 2] = number;
        bits >>>= width;
        number += 1 + ((int) bits & mask);
        target[position + 3] = number;
      }
    } else {
      for (int position = 0, bit = 0; position < postingCount; position++, bit += width) {
        number += 1 + ((int) (Bytes.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
        target[position] = number;
      }
    }
    lastNumber = target[postingCount - 1];
    isDecoded = true;
  }

  private void decodeWords() {
    reader.chargeDecoding(count);
    int[] target = reserveNumbers();
    for (int wordIndex = 0, position = 0; position < count; wordIndex++) {
      int base = bitmapStart + (wordIndex << 6);
      long word = words[wordIndex];
      int endPosition = position + Long.bitCount(word);
      // Four numbers at a time make the number of iterations predictable.
      do {
        target[position] = base + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        target[position + 1] = base + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        target[position + 2] = base + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        target[position + 3] = base + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        position += 4;
      } while (word != 0);
      position = endPosition;
    }
    isDecoded = true;
  }

  /**
   * Passes on the numbers of the pages that overlap a range. The list is newly opened, and not
   * dense.
   */
  void visitPages(int startNumber, int endNumber, DocumentSet.WindowVisitor visitor)
      throws IOException {
    int lastPage = findPage(endNumber - 1);
    documentLimit = list.getDocumentOffset() + getDocumentEnd(lastPage);
    documentWindow.bytes = RegionWindow.getThreadBuffer();
    numbers = THREAD_NUMBERS.get();
    for (int next = findPage(startNumber); next <= lastPage; next++) {
      loadPage(next);
      visitor.visitWindow(numbers, count);
    }
  }

  @Override
  public int advanceTo(int target) throws IOException {
    if (target > lastNumber && !advancePage(target)) {
      return END;
    }
    if (!isDecoded) {
      return advanceInBitmap(Math.max(target, currentNumber));
    }
    int position = index;
    while (numbers[position] < target) {
      position++;
    }
    index = position;
    currentNumber = numbers[position];
    return currentNumber;
  }

  private int advanceInBitmap(int target) {
    int wordIndex = (target - bitmapStart) >>> 6;
    long laterBits = words[wordIndex] & -1L << target;
    while (laterBits == 0) {
      laterBits = words[++wordIndex];
    }
    for (; countedWord < wordIndex; countedWord++) {
      countedPostings += Long.bitCount(words[countedWord]);
    }
    index = countedPostings + Long.bitCount(words[wordIndex] ^ laterBits);
    currentNumber = bitmapStart + (wordIndex << 6) + Long.numberOfTrailingZeros(laterBits);
    return currentNumber;
  }

  /** Moves to the page with the first posting from {@code target} on, or returns false. */
  private boolean advancePage(int target) throws IOException {
    if (page + 1 < pageCount) {
      loadPage(findPage(target));
    }
    return target <= lastNumber;
  }

  @Override
  public int getFrequency() {
    return readFrequency(index);
  }

  @Override
  public int readPostings(int start, int end, int[] targetNumbers, int[] frequencies)
      throws IOException {
    int targetCount = 0;
    for (int next = start;
        next < end && targetCount < targetNumbers.length && advanceTo(next) < end;
        next = currentNumber + 1) {
      if (!isDecoded) {
        decodeWords();
      }
      int endIndex = Math.min(count, index + targetNumbers.length - targetCount);
      if (numbers[endIndex - 1] >= end) {
        endIndex = index + 1;
        while (numbers[endIndex] < end) {
          endIndex++;
        }
      }
      int length = endIndex - index;
      System.arraycopy(numbers, index, targetNumbers, targetCount, length);
      decodeFrequencies(frequencies, targetCount, length);
      targetCount += length;
      index = endIndex - 1;
      currentNumber = numbers[index];
    }
    return targetCount;
  }

  /** Copies the frequencies from the current posting on. */
  private void decodeFrequencies(int[] target, int targetIndex, int length) {
    byte[] bytes = documentPart;
    int width = frequencyWidth;
    int mask = ~(-1 << width);
    int offset = (int) (frequencyBitOffset >>> 3);
    for (int position = 0, bit = index * width; position < length; position++, bit += width) {
      target[targetIndex + position] =
          1 + ((int) (Bytes.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  private int readFrequency(int position) {
    long bitOffset = frequencyBitOffset + (long) position * frequencyWidth;
    return 1 + (int) BitWriter.readBits(documentPart, bitOffset, frequencyWidth);
  }

  private int getPositionWidth(int number) {
    return LengthCodes.getPositionWidth(lengthCodes[number]);
  }

  /** Returns the bit offset of the current posting's positions in {@link #positionPart}. */
  private long seekPositions() throws IOException {
    if (positionPart.length == 0) {
      int start = (int) list.offset() + list.documentBytes();
      if (list.pageCount() > 0) {
        start =
            positionWindow.loadRegion(
                getPositionEnd(page - 1), getPositionEnd(page), positionLimit);
      }
      positionPart = list.pageCount() > 0 ? positionWindow.bytes : documentPart;
      positionBitOffset = (long) Byte.SIZE * start;
      positionIndex = 0;
      positionStart = start;
      int length = (int) (getPositionEnd(page) - getPositionEnd(page - 1));
      groupSizesStart =
          start
              + length
              - (list.pageCount() > 0 ? Integer.BYTES : 0)
              - (count - 1) / PostingWriter.GROUP_LENGTH * Character.BYTES;
    }
    // A merge also seeks the end of the last posting.
    int group = Math.min(index, count - 1) / PostingWriter.GROUP_LENGTH;
    if (hasGroupSizes && group > positionIndex / PostingWriter.GROUP_LENGTH) {
      skipGroups(group);
    }
    positionBitOffset += isDecoded ? countSkippedBits() : countSkippedBitsInBitmap();
    positionIndex = index;
    return positionBitOffset;
  }

  /** Moves {@link #positionIndex} to the first posting of {@code group}. */
  private void skipGroups(int group) {
    positionIndex = group * PostingWriter.GROUP_LENGTH;
    positionBitOffset = (long) Byte.SIZE * positionStart;
    for (int earlier = 0; earlier < group; earlier++) {
      positionBitOffset += Bytes.getChar(positionPart, groupSizesStart + earlier * Character.BYTES);
    }
  }

  /** Returns the size of the positions from {@link #positionIndex} up to the current posting. */
  private long countSkippedBits() {
    long bitCount = 0;
    for (int position = positionIndex; position < index; position++) {
      bitCount += (long) readFrequency(position) * getPositionWidth(numbers[position]);
    }
    return bitCount;
  }

  /** It walks backward, because the number of posting {@link #positionIndex} is unknown. */
  private long countSkippedBitsInBitmap() {
    long bitCount = 0;
    int wordIndex = (currentNumber - bitmapStart) >>> 6;
    long word = words[wordIndex] & ~(-1L << currentNumber);
    for (int position = index - 1; position >= positionIndex; position--) {
      while (word == 0) {
        word = words[--wordIndex];
      }
      int bit = Long.SIZE - 1 - Long.numberOfLeadingZeros(word);
      word ^= 1L << bit;
      bitCount +=
          (long) readFrequency(position) * getPositionWidth(bitmapStart + (wordIndex << 6) + bit);
    }
    return bitCount;
  }

  @Override
  public void readPositions(IntArrayList positions) throws IOException {
    long bitOffset = seekPositions();
    int width = getPositionWidth(currentNumber);
    positions.clear();
    for (int remaining = getFrequency(); remaining > 0; remaining--, bitOffset += width) {
      positions.add((int) BitWriter.readBits(positionPart, bitOffset, width));
    }
  }

  @Override
  public void retainPositions(IntArrayList positions, int distance) throws IOException {
    long bitOffset = seekPositions();
    int width = getPositionWidth(currentNumber);
    long endOffset = bitOffset + (long) getFrequency() * width;
    int[] elements = positions.elements();
    int keptCount = 0;
    int stored = Integer.MIN_VALUE;
    for (int position = 0; position < positions.size(); position++) {
      int expected = elements[position] + distance;
      for (; stored < expected && bitOffset < endOffset; bitOffset += width) {
        stored = (int) BitWriter.readBits(positionPart, bitOffset, width);
      }
      elements[keptCount] = elements[position];
      keptCount += stored == expected ? 1 : 0;
    }
    positions.size(keptCount);
  }

  /** Lets {@link #copyPostings} skip the pages outside the documents that have a new number. */
  void limitCopiedRange(int[] newNumbers) {
    firstCopiedNumber = 0;
    lastCopiedNumber = newNumbers.length - 1;
    while (firstCopiedNumber < lastCopiedNumber && newNumbers[firstCopiedNumber] == END) {
      firstCopiedNumber++;
    }
    while (firstCopiedNumber < lastCopiedNumber && newNumbers[lastCopiedNumber] == END) {
      lastCopiedNumber--;
    }
  }

  /**
   * Passes the next postings to {@code sink} under their {@code newNumbers}, while those are below
   * {@code endNumber}, and returns the new number at which it stopped. It skips dropped documents.
   * {@code sink} may be null if {@code endNumber} is 0.
   */
  int copyPostings(Renumbering newNumbers, int endNumber, @Nullable PostingSink sink)
      throws IOException {
    while (true) {
      if (page < 0 || index == count) {
        if (page + 1 == pageCount) {
          return END;
        }
        loadPage(findPage(firstCopiedNumber));
        if (!isDecoded) {
          decodeWords();
        }
      }
      int newNumber = newNumbers.getNewNumber(numbers[index]);
      if (newNumber == END) {
        if (numbers[index] > lastCopiedNumber) {
          return END;
        }
        do {
          index++;
        } while (index < count && numbers[index] < firstCopiedNumber);
      } else if (newNumber < endNumber) {
        copyRun(newNumbers, endNumber, Objects.requireNonNull(sink));
      } else {
        return newNumber;
      }
    }
  }

  /** Copies consecutive postings, whose positions are one range of bits. */
  private void copyRun(Renumbering newNumbers, int endNumber, PostingSink sink) throws IOException {
    boolean hasPositions = list.positionBytes() > 0;
    long startOffset = hasPositions ? seekPositions() : 0;
    int[] targetNumbers = sink.numbers;
    int target = sink.count;
    int maxLength = Math.min(count - index, PostingSink.PAGE_LENGTH - target);
    int length = 0;
    for (int newNumber;
        length < maxLength
            && (newNumber = newNumbers.getNewNumber(numbers[index + length])) < endNumber;
        length++) {
      targetNumbers[target + length] = newNumber;
    }
    decodeFrequencies(sink.frequencies, target, length);
    sink.count += length;
    index += length;
    if (hasPositions) {
      sink.positions.copyBits(positionPart, startOffset, seekPositions());
    }
    sink.finishPostings();
  }
}
