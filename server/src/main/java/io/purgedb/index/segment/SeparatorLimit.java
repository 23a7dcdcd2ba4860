package io.purgedb.index.segment;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** Bounds the separators of a {@link BlockIndex}, which stay in the heap. */
final class SeparatorLimit {
  private static final int BYTES_PER_BLOCK = 64;
  private static final int BYTES_PER_TERM = 16;
  private static final int BLOCK_BYTES_PER_BYTE = 64;

  /**
   * A file is worth a rebuild only above this size of its metadata, and this multiple of the limit.
   */
  private static final int MIN_CHECKED_METADATA_BYTES = 256 << 10;

  private static final int MAX_EXCESS_FACTOR = 4;

  /** The element sizes of the arrays that start the metadata of a {@link Segment}. */
  private static final int[] ELEMENT_SIZES = {36, 4, 8, 8, 4, 4, 4, 1};

  private static final int ORDINALS_INDEX = 1;
  private static final int BLOCK_OFFSETS_INDEX = 3;

  private SeparatorLimit() {}

  /** Returns the most bytes of separators that may follow these blocks. */
  static long computeMaxBytes(long blockCount, long termCount, long sizeBytes) {
    return blockCount * BYTES_PER_BLOCK
        + termCount * BYTES_PER_TERM
        + sizeBytes / BLOCK_BYTES_PER_BYTE;
  }

  /**
   * Makes the index be rebuilt if the segment in term order is from a release without the limit,
   * and could exhaust the heap. It reads only the lengths of the arrays. Blocks.
   */
  static void checkFile(Path path, FileHandle file, long metadataOffset, int metadataBytes)
      throws IOException {
    if (metadataBytes < MIN_CHECKED_METADATA_BYTES) {
      return;
    }
    long[] lengths = new long[ELEMENT_SIZES.length];
    long offset = metadataOffset + Long.BYTES + Integer.BYTES;
    for (int index = 0; index < lengths.length; index++) {
      if (offset + Integer.BYTES > metadataOffset + metadataBytes) {
        throw new CorruptIndexException(path, "an array exceeds the metadata", null);
      }
      ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      file.read(length, offset);
      lengths[index] = Integer.toUnsignedLong(length.getInt(0));
      offset += Integer.BYTES + lengths[index] * ELEMENT_SIZES[index];
    }
    long separatorBytes = lengths[lengths.length - 1];
    if (separatorBytes
        > MAX_EXCESS_FACTOR
            * computeMaxBytes(
                lengths[BLOCK_OFFSETS_INDEX], lengths[ORDINALS_INDEX], metadataOffset)) {
      throw new CorruptIndexException(
          path, "its separators would take " + separatorBytes + " bytes of heap", null);
    }
  }
}
