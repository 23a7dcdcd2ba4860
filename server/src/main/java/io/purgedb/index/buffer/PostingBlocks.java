package io.purgedb.index.buffer;

import io.purgedb.index.postings.PostingList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The full blocks of postings of a {@link WordBuffer}. The blocks of a term are in a backward
 * linked list of chunks, whose sizes double up to a limit, so nothing is ever copied and a reader
 * follows few links. A chunk is the address of the previous one, followed by its blocks.
 */
final class PostingBlocks {
  static final int POSTINGS_PER_BLOCK = 16;

  private static final int BLOCK_LENGTH = 4;
  private static final int MAX_CHUNK_BLOCK_COUNT = 32;
  private static final int PAGE_BITS = 16;
  private static final int PAGE_LENGTH = 1 << PAGE_BITS;

  /** The first page grows up to the length of the others. */
  private long[][] pages = {new long[0]};

  private int pageCount = 1;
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

  /**
   * Follows the links of {@code count} terms side by side, to overlap their cache misses. It
   * overwrites both arrays.
   */
  void prefetchChunks(int[] addresses, int[] blockCounts, int count) {
    for (int activeCount = count; activeCount > 0; ) {
      int nextCount = 0;
      for (int index = 0; index < activeCount; index++) {
        addresses[nextCount] = addresses[index];
        int blockCount = blockCounts[index];
        blockCounts[nextCount] = getFirstBlockIndex(blockCount - 1);
        nextCount += -blockCount >>> 31;
      }
      activeCount = nextCount;
      for (int index = 0; index < activeCount; index++) {
        addresses[index] =
            (int) pages[addresses[index] >>> PAGE_BITS][addresses[index] % PAGE_LENGTH];
      }
    }
  }

  /** Returns a test of whether the {@code blockCount} blocks of a term hold a document number. */
  IntPredicate createProbe(int address, int blockCount) {
    IntArrayList chunks = new IntArrayList();
    IntArrayList counts = new IntArrayList();
    int chunk = address;
    for (int endIndex = blockCount; endIndex > 0; endIndex = getFirstBlockIndex(endIndex - 1)) {
      chunks.add(chunk);
      counts.add((endIndex - getFirstBlockIndex(endIndex - 1)) * POSTINGS_PER_BLOCK);
      chunk = (int) pages[chunk >>> PAGE_BITS][chunk % PAGE_LENGTH];
    }
    return number -> {
      for (int index = 0; index < chunks.size(); index++) {
        long[] page = pages[chunks.getInt(index) >>> PAGE_BITS];
        int offset = chunks.getInt(index) % PAGE_LENGTH + 1;
        if (getPosting(page, offset, 0) <= number) {
          return containsPosting(page, offset, counts.getInt(index), number);
        }
      }
      return false;
    };
  }

  /** Searches the {@code count} ascending postings that are packed from {@code offset} on. */
  static boolean containsPosting(long[] source, int offset, int count, int number) {
    int low = 0;
    for (int rest = count; rest > 1; rest -= rest / 2) {
      low += getPosting(source, offset, low + rest / 2) <= number ? rest / 2 : 0;
    }
    return count > 0 && getPosting(source, offset, low) == number;
  }

  private static int getPosting(long[] source, int offset, int index) {
    return (char) (source[offset + (index >>> 2)] >>> (index << 4));
  }

  /** {@code target} must have room for {@link PostingList#PADDING} more elements. */
  static void unpackPostings(long[] source, int offset, int count, int[] target, int start) {
    for (int index = 0; index < count; index += 4) {
      long packed = source[offset + (index >>> 2)];
      target[start + index] = (char) packed;
      target[start + index + 1] = (char) (packed >>> 16);
      target[start + index + 2] = (char) (packed >>> 32);
      target[start + index + 3] = (char) (packed >>> 48);
    }
  }

  long getHeapSizeBytes() {
    return 8L * (pages[0].length + PAGE_LENGTH * (pageCount - 1L));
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
    if (pageCount == 1 && nextAddress + length > pages[0].length) {
      pages[0] = Arrays.copyOf(pages[0], Math.min(PAGE_LENGTH, 2 * (nextAddress + length)));
    }
    int address = nextAddress;
    nextAddress += length;
    pages[address >>> PAGE_BITS][address % PAGE_LENGTH] = previousAddress;
    return address;
  }
}
