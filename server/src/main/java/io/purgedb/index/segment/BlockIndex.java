package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PackedLongs;
import java.nio.ByteBuffer;

/** The locations and first terms of the term blocks of a {@link Segment}. Immutable. */
final class BlockIndex {
  private static final int BLOCKS_PER_PREFIX = 8;
  private static final int MAX_LINEAR_SEARCH_LENGTH = 4;

  final PackedLongs offsets;
  final PackedLongs lengths;

  /** Has one more element than there are blocks, which is the number of terms. */
  final PackedLongs firstTermIndexes;

  private final PackedLongs separatorOffsets;

  /** For each block, the shortest prefix of its first term that exceeds every earlier term. */
  private final byte[] separators;

  /** The first eight bytes of some separators, which decide most steps of a search. */
  private final long[] prefixes;

  /** Reads the next five arrays of {@code metadata}. */
  BlockIndex(ByteBuffer metadata) {
    long[] storedOffsets = Segment.readLongs(metadata, metadata.getInt());
    offsets = new PackedLongs(storedOffsets.length, block -> storedOffsets[block]);
    lengths = Segment.readPackedInts(metadata);
    firstTermIndexes = Segment.readPackedInts(metadata);
    separatorOffsets = Segment.readPackedInts(metadata);
    separators = new byte[metadata.getInt() + Bytes.PADDING];
    metadata.get(separators, 0, separators.length - Bytes.PADDING);
    prefixes = new long[Math.ceilDiv(getCount(), BLOCKS_PER_PREFIX)];
    for (int block = 0; block < getCount(); block += BLOCKS_PER_PREFIX) {
      int offset = separatorOffsets.getInt(block);
      prefixes[block / BLOCKS_PER_PREFIX] =
          Bytes.getSortPrefix(separators, offset, separatorOffsets.getInt(block + 1) - offset);
    }
  }

  int getCount() {
    return offsets.getLength();
  }

  /** Returns the last block whose separator is at most the padded term, or 0. */
  int findBlock(byte[] term, int length) {
    long prefix = Bytes.getSortPrefix(term, 0, length);
    int block = 0;
    for (int step = Integer.highestOneBit(getCount()); step > 0; step >>>= 1) {
      int next = block + step;
      if (next < getCount()) {
        int order =
            step >= BLOCKS_PER_PREFIX
                ? Long.compareUnsigned(prefixes[next / BLOCKS_PER_PREFIX], prefix)
                : 0;
        block = order < 0 || (order == 0 && startsAtOrBefore(next, term, length)) ? next : block;
      }
    }
    return block;
  }

  /** As {@link #findBlock(byte[], int)}, if {@code startBlock} starts at or before the term. */
  int findLaterBlock(int startBlock, byte[] term, int length) {
    for (int block = startBlock; block < startBlock + MAX_LINEAR_SEARCH_LENGTH; block++) {
      if (!startsAtOrBefore(block + 1, term, length)) {
        return block;
      }
    }
    return findBlock(term, length);
  }

  /** Returns whether {@code block} exists, and its separator is at most the padded term. */
  boolean startsAtOrBefore(int block, byte[] term, int length) {
    if (block >= getCount()) {
      return false;
    }
    int offset = separatorOffsets.getInt(block);
    int separatorLength = separatorOffsets.getInt(block + 1) - offset;
    return Bytes.compare(separators, offset, separatorLength, term, 0, length) <= 0;
  }

  /** Returns the block that holds term number {@code termIndex}. */
  int findBlock(int termIndex) {
    int block = 0;
    for (int step = Integer.highestOneBit(getCount()); step > 0; step >>>= 1) {
      block +=
          block + step < getCount() && firstTermIndexes.getInt(block + step) <= termIndex
              ? step
              : 0;
    }
    return block;
  }

  long getHeapSizeBytes() {
    return offsets.getHeapSizeBytes()
        + lengths.getHeapSizeBytes()
        + firstTermIndexes.getHeapSizeBytes()
        + separatorOffsets.getHeapSizeBytes()
        + separators.length
        + 8L * prefixes.length;
  }
}
