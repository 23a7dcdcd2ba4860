package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the lists of a {@link PostingWriter}, one at a time. It reads only the needed pages. */
final class PostingReader implements PostingCursor {
  private static final byte[] NO_BYTES = {};

  private final Segment segment;
  private final RegionReader reader;
  private final byte[] lengthCodes;
  private final RegionWindow documentWindow;
  private final RegionWindow positionWindow;

  @SuppressWarnings("NullAway.Init") // Every use follows openList.
  private StoredPostings.Entry list;

  /** Holds the table from {@link #tableStart} on, if the list has several pages. */
  private byte[] table = NO_BYTES;

  /** Whether {@link #table} begins with the document parts. */
  private boolean hasContent;

  private int tableStart;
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
  private int documentPartEnd;
  private int frequencyWidth;
  private long frequencyBitOffset;
  private int[] numbers = {};

  /** A cursor decodes {@link #numbers} from a bitmap only to read all frequencies. */
  private boolean isDecoded;

  private int lastNumber;

  /** The current posting of the page. */
  private int index;

  private int currentNumber;

  // In a bitmap, the number of its first bit, and the postings before the word at countedOffset.
  private int bitmapStart;
  private int countedOffset;
  private int countedPostings;

  /** Is empty until a position of the page is needed. */
  private byte[] positionPart = NO_BYTES;

  /** The positions of posting {@link #positionIndex} start at {@link #positionBitOffset}. */
  private int positionIndex;

  /** Posting {@link #positionIndex} is the first from this number on. */
  private int positionNumber;

  private long positionBitOffset;

  PostingReader(Segment segment, RegionReader reader, int minReadBytes) {
    this.segment = segment;
    this.reader = reader;
    this.lengthCodes = segment.lengthCodes;
    this.documentWindow = new RegionWindow(segment, reader, minReadBytes);
    this.positionWindow = new RegionWindow(segment, reader, minReadBytes);
  }

  /**
   * Moves before the first posting of {@code newList}.
   *
   * @param content its verified document parts and table, if they have been read
   */
  void openList(StoredPostings.Entry newList, byte @Nullable [] content, boolean readsLaterLists)
      throws IOException {
    list = newList;
    pageCount = Math.max(1, list.pageCount());
    long tableOffset = getDocumentOffset() + list.documentBytes();
    hasContent = content != null;
    tableStart = hasContent ? list.documentBytes() : 0;
    if (content != null) {
      table = content;
    } else if (pageCount > 1) {
      table = reader.read(segment, tableOffset, list.getTableBytes());
    }
    documentLimit = readsLaterLists ? segment.sizeBytes : tableOffset;
    positionLimit = readsLaterLists ? segment.sizeBytes : getDocumentOffset();
    page = -1;
    lastNumber = -1;
  }

  private long getDocumentOffset() {
    return list.getDocumentOffset();
  }

  private int getEntryOffset(int tablePage) {
    return tableStart + PostingWriter.TABLE_ENTRY_BYTES * tablePage;
  }

  private int getLastNumber(int tablePage) {
    return tablePage < 0 ? -1 : Bytes.getInt(table, getEntryOffset(tablePage));
  }

  private long getDocumentEnd(int tablePage) {
    if (tablePage < 0 || pageCount == 1) {
      return getDocumentOffset() + (tablePage < 0 ? 0 : list.documentBytes());
    }
    return getDocumentOffset() + Bytes.getInt(table, getEntryOffset(tablePage) + 4);
  }

  private long getPositionEnd(int tablePage) {
    if (tablePage < 0 || pageCount == 1) {
      return list.offset() + (tablePage < 0 ? 0 : list.positionBytes());
    }
    return list.offset() + Bytes.getLong(table, getEntryOffset(tablePage) + 8);
  }

  /** Returns the first later page that ends at or after {@code number}, or else the last page. */
  private int findPage(int number) {
    int low = page + 1;
    int high = pageCount - 1;
    if (low >= high || getLastNumber(low) >= number) {
      return low;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLastNumber(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void loadPage(int newPage) throws IOException {
    page = newPage;
    int start;
    if (list.pageCount() == 0) {
      documentPart = list.block();
      start = (int) list.offset();
      documentPartEnd = start + list.documentBytes();
    } else {
      long offset = getDocumentEnd(page - 1);
      long endOffset = getDocumentEnd(page);
      start =
          hasContent
              ? (int) (offset - getDocumentOffset())
              : documentWindow.loadRegion(offset, endOffset, documentLimit);
      documentPart = hasContent ? table : documentWindow.bytes;
      documentPartEnd = start + (int) (endOffset - offset) - Integer.BYTES;
    }
    count = Byte.toUnsignedInt(documentPart[start]) + 1;
    gapWidth = Byte.toUnsignedInt(documentPart[start + 1]);
    frequencyWidth = documentPart[start + 2];
    frequencyBitOffset = (long) Byte.SIZE * (start + PostingWriter.HEADER_BYTES);
    gapOffset = start + PostingWriter.HEADER_BYTES + ((count * frequencyWidth + 7) >>> 3);
    index = 0;
    positionPart = NO_BYTES;
    isDecoded = false;
    bitmapStart = (getLastNumber(page - 1) + 1) & -Long.SIZE;
  }

  private void decodeNumbers() {
    if (numbers.length < count) {
      numbers = new int[Math.min(PostingSink.PAGE_LENGTH, 2 * count)];
    }
    int[] target = numbers;
    byte[] bytes = documentPart;
    int number = getLastNumber(page - 1);
    if (gapWidth == PostingWriter.BITMAP) {
      int base = bitmapStart;
      int position = 0;
      for (int offset = gapOffset; offset < documentPartEnd; offset += Long.BYTES) {
        for (long word = Bytes.getLong(bytes, offset); word != 0; word &= word - 1) {
          target[position++] = base + Long.numberOfTrailingZeros(word);
        }
        base += Long.SIZE;
      }
    } else {
      int width = gapWidth;
      long bitOffset = (long) Byte.SIZE * gapOffset;
      for (int position = 0; position < count; position++, bitOffset += width) {
        number += 1 + (int) BitWriter.readBits(bytes, bitOffset, width);
        target[position] = number;
      }
    }
    lastNumber = target[count - 1];
    isDecoded = true;
  }

  /** Adds the postings of a newly opened list. */
  void addDocumentsTo(DocumentSet.Builder documents) throws IOException {
    int lastPage = findPage(documents.end - 1);
    documentLimit = getDocumentEnd(lastPage);
    for (int next = findPage(documents.start); next <= lastPage; next++) {
      loadPage(next);
      if (gapWidth == PostingWriter.BITMAP) {
        documents.addBitmap(
            documentPart, gapOffset, (documentPartEnd - gapOffset) / Long.BYTES, bitmapStart);
      } else {
        decodeNumbers();
        documents.addNumbers(numbers, count);
      }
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

  private int getWordOffset(int number) {
    return gapOffset + ((number - bitmapStart) >>> 6) * Long.BYTES;
  }

  private int advanceInBitmap(int target) {
    byte[] bytes = documentPart;
    int offset = getWordOffset(target);
    long laterBits = Bytes.getLong(bytes, offset) & -1L << target;
    while (laterBits == 0) {
      offset += Long.BYTES;
      laterBits = Bytes.getLong(bytes, offset);
    }
    for (; countedOffset < offset; countedOffset += Long.BYTES) {
      countedPostings += Long.bitCount(Bytes.getLong(bytes, countedOffset));
    }
    index = countedPostings + Long.bitCount(Bytes.getLong(bytes, offset) ^ laterBits);
    currentNumber =
        bitmapStart + (offset - gapOffset) * Byte.SIZE + Long.numberOfTrailingZeros(laterBits);
    return currentNumber;
  }

  /** Moves to the page with the first posting from {@code target} on, or returns false. */
  private boolean advancePage(int target) throws IOException {
    if (page + 1 < pageCount) {
      loadPage(findPage(target));
      if (gapWidth == PostingWriter.BITMAP) {
        currentNumber = bitmapStart;
        countedOffset = gapOffset;
        countedPostings = 0;
        lastNumber =
            bitmapStart
                + (documentPartEnd - gapOffset) * Byte.SIZE
                - 1
                - Long.numberOfLeadingZeros(
                    Bytes.getLong(documentPart, documentPartEnd - Long.BYTES));
      } else {
        decodeNumbers();
      }
    }
    return target <= lastNumber;
  }

  @Override
  public int getFrequency() {
    return readFrequency(index);
  }

  @Override
  public void addFrequencies(int start, int end, int[] sums) throws IOException {
    for (int next = start; next < end && advanceTo(next) < end; next = lastNumber + 1) {
      if (!isDecoded) {
        decodeNumbers();
      }
      int[] pageNumbers = numbers;
      byte[] bytes = documentPart;
      int width = frequencyWidth;
      long bitOffset = frequencyBitOffset + (long) index * width;
      int position = index;
      for (; position < count && pageNumbers[position] < end; position++, bitOffset += width) {
        sums[pageNumbers[position] - start] +=
            1 + (int) BitWriter.readBits(bytes, bitOffset, width);
      }
      index = position - 1;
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
      int start = documentPartEnd;
      if (list.pageCount() > 0) {
        start =
            positionWindow.loadRegion(
                getPositionEnd(page - 1), getPositionEnd(page), positionLimit);
      }
      positionPart = list.pageCount() > 0 ? positionWindow.bytes : documentPart;
      positionBitOffset = (long) Byte.SIZE * start;
      positionIndex = 0;
      positionNumber = bitmapStart;
    }
    positionBitOffset += isDecoded ? countSkippedBits() : countSkippedBitsInBitmap();
    positionIndex = index;
    positionNumber = currentNumber;
    return positionBitOffset;
  }

  /** Returns the size of the positions from {@link #positionIndex} up to the current posting. */
  private long countSkippedBits() {
    long bitCount = 0;
    for (int position = positionIndex; position < index; position++) {
      bitCount += (long) readFrequency(position) * getPositionWidth(numbers[position]);
    }
    return bitCount;
  }

  private long countSkippedBitsInBitmap() {
    long bitCount = 0;
    int position = positionIndex;
    for (int start = positionNumber; position < index; start = (start | 63) + 1) {
      int base = start & -Long.SIZE;
      long word = Bytes.getLong(documentPart, getWordOffset(start)) & -1L << start;
      word &= currentNumber - base < Long.SIZE ? ~(-1L << currentNumber) : -1;
      for (; word != 0; word &= word - 1) {
        bitCount +=
            (long) readFrequency(position++)
                * getPositionWidth(base + Long.numberOfTrailingZeros(word));
      }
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

  /**
   * Passes the next postings to {@code sink} under their {@code newNumbers}, while those are below
   * {@code endNumber}, and returns the new number at which it stopped. It skips dropped documents.
   * {@code sink} may be null if {@code endNumber} is 0.
   */
  int copyPostings(int[] newNumbers, int endNumber, @Nullable PostingSink sink) throws IOException {
    while (true) {
      if (page < 0 || index == count) {
        if (page + 1 == pageCount) {
          return END;
        }
        loadPage(page + 1);
        decodeNumbers();
      }
      int newNumber = newNumbers[numbers[index]];
      if (newNumber == END) {
        index++;
      } else if (newNumber < endNumber) {
        copyRun(newNumbers, endNumber, Objects.requireNonNull(sink));
      } else {
        return newNumber;
      }
    }
  }

  /** Copies consecutive postings, whose positions are one range of bits. */
  private void copyRun(int[] newNumbers, int endNumber, PostingSink sink) throws IOException {
    boolean hasPositions = list.positionBytes() > 0;
    long startOffset = hasPositions ? seekPositions() : 0;
    long endOffset = startOffset;
    int[] targetNumbers = sink.numbers;
    int[] targetFrequencies = sink.frequencies;
    int target = sink.count;
    int position = index;
    int endPosition = Math.min(count, position + PostingSink.PAGE_LENGTH - target);
    for (; position < endPosition && newNumbers[numbers[position]] < endNumber; position++) {
      int frequency = readFrequency(position);
      targetNumbers[target] = newNumbers[numbers[position]];
      targetFrequencies[target++] = frequency;
      endOffset += (long) frequency * getPositionWidth(numbers[position]);
    }
    index = position;
    positionIndex = position;
    positionBitOffset = endOffset;
    sink.count = target;
    sink.positions.copyBits(positionPart, startOffset, hasPositions ? endOffset : startOffset);
    sink.finishPostings();
  }
}
