package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The record headers of a segment that has no live record. It reads as that segment with every
 * payload erased, so replay and the eraser's links are unchanged. Immutable and thread-safe.
 *
 * <pre>
 * {@link FileHeader}  its positions are the base and the end of the segment
 * int[]   the file offset of each block, and the size of the file
 * int     CRC32C of those offsets
 * blocks  each covers an equal range of the segment, with runs of: unsigned short offset in that
 *         range, unsigned short length, bytes. All other bytes of the range are zero.
 * </pre>
 *
 * <p>A block has no checksum, because each header has its own.
 */
final class HeaderFile {
  static final int RUN_PREFIX_BYTES = 2 * Character.BYTES;

  private static final int MAX_BLOCK_RANGE_BYTES = 32 << 10;
  private static final int MIN_BLOCK_COUNT = 8;

  private final FileHandle file;
  private final int blockRangeBytes;
  private final int[] blockOffsets;

  private HeaderFile(FileHandle file, long capacityBytes, int[] blockOffsets) {
    this.file = file;
    this.blockRangeBytes = computeBlockRangeBytes(capacityBytes);
    this.blockOffsets = blockOffsets;
  }

  /** Returns null if the offsets in {@code file} are damaged, or if it is truncated. Blocks. */
  static @Nullable HeaderFile openFile(FileHandle file, long capacityBytes) throws IOException {
    int[] blockOffsets = new int[countBlocks(capacityBytes) + 1];
    int tableBytes = blockOffsets.length * Integer.BYTES;
    ByteBuffer table = ByteBuffer.allocate(tableBytes + RecordFormat.CHECKSUM_BYTES);
    long sizeBytes = file.getSize();
    if (sizeBytes < FileHeader.SIZE_BYTES + table.capacity()) {
      return null;
    }
    file.read(table, FileHeader.SIZE_BYTES);
    table.flip().asIntBuffer().get(blockOffsets);
    return RecordFormat.hasChecksum(table.array(), 0, tableBytes, 0)
            && blockOffsets[blockOffsets.length - 1] == sizeBytes
        ? new HeaderFile(file, capacityBytes, blockOffsets)
        : null;
  }

  static int computeBlockRangeBytes(long capacityBytes) {
    return Math.clamp(capacityBytes / MIN_BLOCK_COUNT, 1, MAX_BLOCK_RANGE_BYTES);
  }

  static int countBlocks(long capacityBytes) {
    return (int) Math.ceilDiv(capacityBytes, computeBlockRangeBytes(capacityBytes));
  }

  long getSizeBytes() {
    return blockOffsets[blockOffsets.length - 1];
  }

  /** Fills the heap buffer {@code target} from {@code segmentOffset}. Blocks. */
  void readRange(ByteBuffer target, long segmentOffset) throws IOException {
    byte[] blocks = allocateBlocks(segmentOffset, target.remaining());
    file.read(ByteBuffer.wrap(blocks), blockOffsets[getBlockIndex(segmentOffset)]);
    decodeBlocks(
        blocks,
        segmentOffset,
        target.array(),
        target.arrayOffset() + target.position(),
        target.remaining());
  }

  /** See {@link FileHandle#tryReadCached}. */
  boolean tryReadCached(byte[] target, int length, long segmentOffset) {
    byte[] blocks = allocateBlocks(segmentOffset, length);
    if (blocks.length > 0
        && !file.tryReadCached(blocks, blocks.length, blockOffsets[getBlockIndex(segmentOffset)])) {
      return false;
    }
    decodeBlocks(blocks, segmentOffset, target, 0, length);
    return true;
  }

  private byte[] allocateBlocks(long segmentOffset, int length) {
    int endOffset = blockOffsets[getBlockIndex(segmentOffset + length - 1) + 1];
    return new byte[endOffset - blockOffsets[getBlockIndex(segmentOffset)]];
  }

  private void decodeBlocks(
      byte[] blocks, long segmentOffset, byte[] target, int targetOffset, int length) {
    Arrays.fill(target, targetOffset, targetOffset + length, (byte) 0);
    int firstIndex = getBlockIndex(segmentOffset);
    int lastIndex = getBlockIndex(segmentOffset + length - 1);
    ByteBuffer runs = ByteBuffer.wrap(blocks);
    for (int index = firstIndex; index <= lastIndex; index++) {
      runs.limit(blockOffsets[index + 1] - blockOffsets[firstIndex]);
      runs.position(blockOffsets[index] - blockOffsets[firstIndex]);
      while (runs.remaining() >= RUN_PREFIX_BYTES) {
        int offsetInBlock = runs.getChar();
        int runLength = runs.getChar();
        if (runLength > runs.remaining() || offsetInBlock + runLength > blockRangeBytes) {
          // The rest of the damaged block reads as zeros, and so as a gap.
          break;
        }
        int runStart = (int) ((long) index * blockRangeBytes - segmentOffset) + offsetInBlock;
        int start = Math.max(0, runStart);
        int end = Math.min(length, runStart + runLength);
        if (start < end) {
          System.arraycopy(
              blocks,
              runs.position() + start - runStart,
              target,
              targetOffset + start,
              end - start);
        }
        runs.position(runs.position() + runLength);
      }
    }
  }

  private int getBlockIndex(long segmentOffset) {
    return (int) (segmentOffset / blockRangeBytes);
  }
}
