package io.purgedb.index.buffer;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The postings of a {@link WordBuffer} without positions, which only searches need. A posting is a
 * document number (16 bits), a lower bound of its first position (8) and its frequency (8). The
 * postings of a term are in a backward linked list of chunks, whose sizes double up to a limit. A
 * chunk is the address of the last posting of the previous one, followed by its own postings.
 */
final class BufferPostings {
  /** A higher frequency is stored as this one. */
  static final int MAX_FREQUENCY = 255;

  /** The unit of the bound of the first position. */
  static final int POSITION_STEP = 4;

  private static final int MIN_CHUNK_LENGTH = 4;
  private static final int MAX_CHUNK_LENGTH = 256;

  private final IntPages chunks = new IntPages();

  /** By term id: the address of the last posting (32), the count (16), the last number + 1 (16). */
  private long[] states = {};

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  BufferPostings() {
    // The prefetch for a new term reads address 0.
    chunks.allocateRange(1);
  }

  /**
   * Adds the occurrences from {@code position} on in document {@code number}, which is at least
   * that of all earlier ones.
   */
  void addOccurrences(int[] termIds, int start, int end, int number, int position, int endId) {
    states = LongArrays.grow(states, endId);
    long[] termStates = states;
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += termStates[termIds[index]];
    }
    for (int index = start; index < end; index++) {
      sum += chunks.getElement((int) (termStates[termIds[index]] >>> 32));
    }
    prefetchSum = sum;
    for (int index = start; index < end; index++) {
      long state = termStates[termIds[index]];
      int address = (int) (state >>> 32);
      int count = (char) (state >>> 16);
      // A branch on whether the document has the term already would often be mispredicted.
      int isNew = ((char) state - (number + 1)) >>> 31;
      if (((count - getFirstIndex(count)) | (isNew ^ 1)) == 0) {
        int chunk = chunks.allocateRange(1 + Math.clamp(count, MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH));
        chunks.getPage(chunk)[chunk & IntPages.OFFSET_MASK] = address;
        address = chunk;
      }
      address += isNew;
      int[] page = chunks.getPage(address);
      int positionBound = Math.min(0xFF, (position + index - start) / POSITION_STEP);
      int posting =
          page[address & IntPages.OFFSET_MASK] | (-isNew & (number << 16 | positionBound << 8));
      page[address & IntPages.OFFSET_MASK] = posting + (((posting & 0xFF) - MAX_FREQUENCY) >>> 31);
      termStates[termIds[index]] =
          (long) address << 32 | (long) (count + isNew) << 16 | (number + 1);
    }
  }

  /** Returns a copy of the postings of a term, in ascending order. */
  int[] readPostings(int termId) {
    long state = states[termId];
    int[] postings = new int[(char) (state >>> 16)];
    int address = (int) (state >>> 32);
    for (int endIndex = postings.length; endIndex > 0; ) {
      int firstIndex = getFirstIndex(endIndex - 1);
      int[] page = chunks.getPage(address);
      int chunkOffset = (address & IntPages.OFFSET_MASK) - (endIndex - firstIndex);
      System.arraycopy(page, chunkOffset + 1, postings, firstIndex, endIndex - firstIndex);
      address = page[chunkOffset];
      endIndex = firstIndex;
    }
    return postings;
  }

  /** Returns the first posting of the chunk that holds posting {@code index}. */
  private static int getFirstIndex(int index) {
    return Math.max(Integer.highestOneBit(index & -MIN_CHUNK_LENGTH), index & -MAX_CHUNK_LENGTH);
  }

  long getHeapSizeBytes() {
    return chunks.getHeapSizeBytes() + 8L * states.length;
  }
}
