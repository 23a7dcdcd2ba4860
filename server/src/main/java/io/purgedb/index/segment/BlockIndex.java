package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PackedLongs;
import java.nio.ByteBuffer;

/** The locations and first terms of the term blocks of a {@link Segment}. Immutable. */
final class BlockIndex {
  private static final int BLOCKS_PER_PREFIX = 8;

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
        if (order == 0) {
          int offset = separatorOffsets.getInt(next);
          order =
              Bytes.compare(
                  separators, offset, separatorOffsets.getInt(next + 1) - offset, term, 0, length);
        }
        block = order <= 0 ? next : block;
      }
    }
    return block;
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
