package io.purgedb.index.buffer;

import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.TermRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * Turns the tokens of a {@link WordBuffer} into postings with positions, by a counting sort. It
 * visits the documents in their new order, so each term's postings come out sorted.
 */
final class TokenInverter extends TermIterator {
  /** Documents are cut into slices, so that a slice and an offset in it fit one integer. */
  private static final int SLICE_BITS = 12;

  private static final int SLICE_LENGTH = 1 << SLICE_BITS;
  private static final int WIDTH_BITS = 8;

  private static final int PREFETCH_COUNT = 64;

  /** Positions above their widths, on their way to a sink. */
  private final long[] positions = new long[2048];

  /**
   * The ends of the next terms. Reading them together overlaps the cache misses of their records.
   */
  private final int[] nextTermEnds = new int[PREFETCH_COUNT];

  private final TermRecords records;
  private final int[] sortedRecords;

  /** By term id, the end of its range of {@link #occurrences}. */
  private final int[] termEnds;

  private final int[] occurrences;

  /** By slice: its first position (32), its document's new number (24) and position width (8). */
  private final long[] slices;

  private int recordIndex;
  private int occurrenceIndex;
  private int occurrenceEnd;

  TokenInverter(TermTable table, IntPages tokens, int[] tokenStarts, int[] newNumbers) {
    records = table.createRecords();
    sortedRecords = records.sortRecords(0, records.getCount());
    termEnds = new int[table.getEndId()];
    LongArrayList sliceList = new LongArrayList(newNumbers.length);
    IntArrayList tokenRanges = new IntArrayList(2 * newNumbers.length);
    for (int number : listInNewOrder(newNumbers)) {
      int start = tokenStarts[number];
      int end = tokenStarts[number + 1];
      int width = LengthCodes.getPositionWidth(LengthCodes.encodeLength(end - start));
      for (int token = start; token < end; token = tokenRanges.topInt()) {
        sliceList.add(
            (long) (token - start) << 32 | (long) newNumbers[number] << WIDTH_BITS | width);
        int pageEnd = (token | IntPages.OFFSET_MASK) + 1;
        tokenRanges.add(token);
        tokenRanges.add(Math.min(end, Math.min(token + SLICE_LENGTH, pageEnd)));
      }
    }
    slices = sliceList.elements();
    occurrences = new int[countOccurrences(tokens, tokenRanges)];
    for (int slice = 0; slice < sliceList.size(); slice++) {
      int start = tokenRanges.getInt(2 * slice);
      int length = tokenRanges.getInt(2 * slice + 1) - start;
      distributeSlice(slice, tokens.getPage(start), start & IntPages.OFFSET_MASK, length);
    }
  }

  static int[] listInNewOrder(int[] newNumbers) {
    int[] numbers = new int[newNumbers.length];
    Arrays.fill(numbers, -1);
    for (int number = 0; number < newNumbers.length; number++) {
      if (newNumbers[number] != PostingCursor.END) {
        numbers[newNumbers[number]] = number;
      }
    }
    return Arrays.stream(numbers).filter(number -> number >= 0).toArray();
  }

  /** Sets each element of {@link #termEnds} to the start of its range, and returns the total. */
  private int countOccurrences(IntPages tokens, IntArrayList tokenRanges) {
    for (int index = 0; index < tokenRanges.size(); index += 2) {
      int start = tokenRanges.getInt(index);
      int length = tokenRanges.getInt(index + 1) - start;
      countSlice(tokens.getPage(start), start & IntPages.OFFSET_MASK, length);
    }
    int totalCount = 0;
    for (int record : sortedRecords) {
      int id = records.getValue(record);
      int count = termEnds[id];
      termEnds[id] = totalCount;
      totalCount += count;
    }
    return totalCount;
  }

  private void countSlice(int[] termIds, int offset, int length) {
    for (int index = 0; index < length; index++) {
      termEnds[termIds[offset + index]]++;
    }
  }

  private void distributeSlice(int slice, int[] termIds, int offset, int length) {
    for (int index = 0; index < length; index++) {
      occurrences[termEnds[termIds[offset + index]]++] = slice << SLICE_BITS | index;
    }
  }

  /** Returns the number of occurrences for each field hash. */
  Long2IntMap countTokensByField(TermTable table) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    int start = 0;
    for (int record : sortedRecords) {
      int id = records.getValue(record);
      counts.addTo(table.getFieldHash(id), termEnds[id] - start);
      start = termEnds[id];
    }
    return counts;
  }

  int getTermId() {
    return records.getValue(sortedRecords[recordIndex - 1]);
  }

  @Override
  public boolean advanceTerm() {
    if (recordIndex == sortedRecords.length) {
      return false;
    }
    if (recordIndex % PREFETCH_COUNT == 0) {
      for (int index = 0;
          index < Math.min(PREFETCH_COUNT, sortedRecords.length - recordIndex);
          index++) {
        nextTermEnds[index] = termEnds[records.getValue(sortedRecords[recordIndex + index])];
      }
    }
    occurrenceIndex = occurrenceEnd;
    occurrenceEnd = nextTermEnds[recordIndex % PREFETCH_COUNT];
    records.exposeTerm(sortedRecords[recordIndex++], this);
    nextNumber = getNumber(occurrenceIndex);
    return true;
  }

  private int getNumber(int index) {
    return index == occurrenceEnd
        ? PostingCursor.END
        : (int) slices[occurrences[index] >>> SLICE_BITS] >>> WIDTH_BITS;
  }

  @Override
  public void copyPostings(int endNumber, PostingSink sink) throws IOException {
    int frequency = 0;
    while (nextNumber < endNumber) {
      frequency = copyOccurrences(frequency == 0 ? endNumber : nextNumber + 1, frequency, sink);
      if (frequency == 0) {
        sink.finishPostings();
      }
    }
  }

  /**
   * Copies occurrences until the page or {@link #positions} is full, without a branch on whether
   * one starts a posting.
   *
   * @param startFrequency the occurrences of the current posting that have been copied
   * @return the same for the next call
   */
  private int copyOccurrences(int endNumber, int startFrequency, PostingSink sink) {
    int[] numbers = sink.numbers;
    int[] frequencies = sink.frequencies;
    int frequency = startFrequency;
    int previous = nextNumber;
    int target = sink.count;
    int start = occurrenceIndex;
    int count = 0;
    for (int maxCount = Math.min(positions.length, occurrenceEnd - start);
        count < maxCount;
        count++) {
      int occurrence = occurrences[start + count];
      long slice = slices[occurrence >>> SLICE_BITS];
      int number = (int) slice >>> WIDTH_BITS;
      int isNew = (previous - number) >>> 31;
      if (number >= endNumber || target + isNew == PostingSink.PAGE_LENGTH) {
        break;
      }
      target += isNew;
      frequency = (frequency & (isNew - 1)) + 1;
      previous = number;
      numbers[target] = number;
      frequencies[target] = frequency;
      positions[count] =
          ((slice >>> 32) + (occurrence & (SLICE_LENGTH - 1))) << WIDTH_BITS | (slice & 0xFF);
    }
    sink.positions.appendWithWidths(positions, count);
    occurrenceIndex += count;
    nextNumber = getNumber(occurrenceIndex);
    sink.count = nextNumber == previous ? target : target + 1;
    return nextNumber == previous ? frequency : 0;
  }
}
