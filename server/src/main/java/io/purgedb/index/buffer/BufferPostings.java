package io.purgedb.index.buffer;

/**
 * The postings of a {@link WordBuffer} without positions, which only searches need. A posting is a
 * document number (16 bits), a lower bound of its first position (8) and its frequency (8).
 *
 * <p>A term's <em>record</em> holds its last block of postings, so that adding one takes one memory
 * access. Its earlier blocks are in a backward linked list of chunks, whose sizes double up to a
 * limit. A chunk is the address of the previous one, followed by its blocks.
 */
final class BufferPostings {
  /** A higher frequency is stored as this one. */
  static final int MAX_FREQUENCY = 255;

  /** The unit of the bound of the first position. */
  static final int POSITION_STEP = 4;

  // A record is the address of the last chunk, the counts, and the last block.
  private static final int COUNTS = 1;
  private static final int BLOCK = 2;
  private static final int BLOCK_LENGTH = 6;
  private static final int RECORD_LENGTH = BLOCK + BLOCK_LENGTH;

  /** The counts are the earlier blocks above this many bits for the postings of the last one. */
  private static final int COUNT_BITS = 3;

  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final int MAX_CHUNK_BLOCK_COUNT = 64;

  /** By term id. */
  private final IntPages records = new IntPages();

  private final IntPages chunks = new IntPages();

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /**
   * Adds the occurrences from {@code position} on in document {@code number}, which is at least
   * that of all earlier ones.
   */
  void addOccurrences(int[] termIds, int start, int end, int number, int position, int endId) {
    while (records.getSize() < endId * RECORD_LENGTH) {
      records.allocateRange(RECORD_LENGTH);
    }
    long sum = 0;
    for (int index = start; index < end; index++) {
      int address = termIds[index] * RECORD_LENGTH;
      sum += records.getElement(address) ^ records.getElement(address + RECORD_LENGTH - 1);
    }
    prefetchSum = sum;
    for (int index = start; index < end; index++) {
      int[] page = records.getPage(termIds[index] * RECORD_LENGTH);
      int record = termIds[index] * RECORD_LENGTH & IntPages.OFFSET_MASK;
      int count = page[record + COUNTS] & COUNT_MASK;
      // A branch on whether the document has the term already would often be mispredicted.
      int last = page[record + BLOCK + count - 1];
      int isNew = (-(last >>> 16 ^ number) | (count - 1)) >>> 31;
      count += isNew;
      if (count > BLOCK_LENGTH) {
        moveBlock(page, record);
        count = 1;
      }
      int positionBound = Math.min(0xFF, (position + index - start) / POSITION_STEP);
      int posting = (last & (isNew - 1)) | (-isNew & (number << 16 | positionBound << 8));
      page[record + COUNTS] += isNew;
      page[record + BLOCK + count - 1] = posting + (((posting & 0xFF) - MAX_FREQUENCY) >>> 31);
    }
  }

  private void moveBlock(int[] page, int record) {
    int blockIndex = page[record + COUNTS] >>> COUNT_BITS;
    int firstIndex = getFirstBlockIndex(blockIndex);
    if (blockIndex == firstIndex) {
      int chunk =
          chunks.allocateRange(1 + BLOCK_LENGTH * Math.clamp(firstIndex, 1, MAX_CHUNK_BLOCK_COUNT));
      chunks.getPage(chunk)[chunk & IntPages.OFFSET_MASK] = page[record];
      page[record] = chunk;
    }
    int offset =
        (page[record] & IntPages.OFFSET_MASK) + 1 + (blockIndex - firstIndex) * BLOCK_LENGTH;
    System.arraycopy(page, record + BLOCK, chunks.getPage(page[record]), offset, BLOCK_LENGTH);
    page[record + COUNTS] = (blockIndex + 1) << COUNT_BITS;
  }

  /** Returns a copy of the postings of a term, in ascending order. */
  int[] readPostings(int termId) {
    int[] page = records.getPage(termId * RECORD_LENGTH);
    int record = termId * RECORD_LENGTH & IntPages.OFFSET_MASK;
    int endIndex = page[record + COUNTS] >>> COUNT_BITS;
    int count = page[record + COUNTS] & COUNT_MASK;
    int[] postings = new int[endIndex * BLOCK_LENGTH + count];
    System.arraycopy(page, record + BLOCK, postings, endIndex * BLOCK_LENGTH, count);
    for (int chunk = page[record]; endIndex > 0; chunk = chunks.getElement(chunk)) {
      int firstIndex = getFirstBlockIndex(endIndex - 1);
      System.arraycopy(
          chunks.getPage(chunk),
          (chunk & IntPages.OFFSET_MASK) + 1,
          postings,
          firstIndex * BLOCK_LENGTH,
          (endIndex - firstIndex) * BLOCK_LENGTH);
      endIndex = firstIndex;
    }
    return postings;
  }

  /** Returns the first block of the chunk that holds block {@code index}. */
  private static int getFirstBlockIndex(int index) {
    return Math.max(Integer.highestOneBit(index), index & -MAX_CHUNK_BLOCK_COUNT);
  }

  long getHeapSizeBytes() {
    return chunks.getHeapSizeBytes() + records.getHeapSizeBytes();
  }
}
