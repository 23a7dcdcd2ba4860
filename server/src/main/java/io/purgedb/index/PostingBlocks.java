package io.purgedb.index;

import java.util.Arrays;

/**
 * The full blocks of postings of a {@link WordBuffer}. The blocks of a term are in a backward
 * linked list of chunks, whose sizes double up to a limit, so nothing is ever copied and a reader
 * follows few links. A chunk is the address of the previous one, followed by its blocks.
 */
final class PostingBlocks {
  static final int POSTINGS_PER_BLOCK = 16;

  private static final int BLOCK_LENGTH = 4;
  private static final int MAX_CHUNK_BLOCK_COUNT = 32;
  private static final int PAGE_BITS = 11;
  private static final int PAGE_LENGTH = 1 << PAGE_BITS;

  private long[][] pages = new long[0][];
  private int pageCount;
  private int nextAddress;

  /**
   * Copies a term's block number {@code blockIndex} from {@code source}.
   *
   * @param address the result for the term's previous block
   * @return the address of the term's last chunk
   */
  int appendBlock(int address, int blockIndex, long[] source, int sourceOffset) {
    int firstIndex = getFirstBlockIndex(blockIndex);
    int chunk =
        blockIndex == firstIndex
            ? allocateChunk(address, Math.clamp(firstIndex, 1, MAX_CHUNK_BLOCK_COUNT))
            : address;
    long[] page = pages[chunk >>> PAGE_BITS];
    int offset = chunk % PAGE_LENGTH + 1 + (blockIndex - firstIndex) * BLOCK_LENGTH;
    for (int index = 0; index < BLOCK_LENGTH; index++) {
      page[offset + index] = source[sourceOffset + index];
    }
    return chunk;
  }

  /** Writes the postings of a term's {@code blockCount} blocks to {@code target} in order. */
  void readBlocks(int address, int blockCount, int[] target, int start) {
    int chunk = address;
    for (int endIndex = blockCount; endIndex > 0; ) {
      int firstIndex = getFirstBlockIndex(endIndex - 1);
      long[] page = pages[chunk >>> PAGE_BITS];
      int offset = chunk % PAGE_LENGTH;
      chunk = (int) page[offset];
      int count = (endIndex - firstIndex) * POSTINGS_PER_BLOCK;
      unpackPostings(page, offset + 1, count, target, start + firstIndex * POSTINGS_PER_BLOCK);
      endIndex = firstIndex;
    }
  }

  static void unpackPostings(long[] source, int offset, int count, int[] target, int start) {
    for (int index = 0; index < count; index++) {
      target[start + index] = (char) (source[offset + (index >>> 2)] >>> (index << 4));
    }
  }

  long getHeapSizeBytes() {
    return 8L * PAGE_LENGTH * pageCount;
  }

  /** Returns the first block of the chunk that holds block {@code blockIndex}. */
  private static int getFirstBlockIndex(int blockIndex) {
    return Math.max(Integer.highestOneBit(blockIndex), blockIndex & -MAX_CHUNK_BLOCK_COUNT);
  }

  private int allocateChunk(int previousAddress, int blockCount) {
    int length = 1 + blockCount * BLOCK_LENGTH;
    if (nextAddress + length > pageCount * PAGE_LENGTH) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount + 1);
      }
      nextAddress = pageCount * PAGE_LENGTH;
      pages[pageCount++] = new long[PAGE_LENGTH];
    }
    int address = nextAddress;
    nextAddress += length;
    pages[address >>> PAGE_BITS][address % PAGE_LENGTH] = previousAddress;
    return address;
  }
}
