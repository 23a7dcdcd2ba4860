package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that holds one range of the log: a {@link FileHeader}, then the bytes from {@code
 * basePosition}, which the file name states in hexadecimal. Unused bytes are zero, or in a reused
 * file the records of its former range.
 *
 * @param formerBasePosition the base position before the last reuse, or {@link
 *     LogRecord#NO_POSITION}
 * @param areFormerKeysDestroyed whether all former records are unreadable, and need no zeros
 * @param reuseFence guards the former records; null if there are none, as after recovery
 * @param headers if not null, the segment is <em>stripped</em>, and {@code file} has that format
 */
record LogSegment(
    long basePosition,
    long capacityBytes,
    FileHandle file,
    long formerBasePosition,
    boolean areFormerKeysDestroyed,
    @Nullable OverwriteFence reuseFence,
    @Nullable HeaderFile headers) {
  /**
   * Aligned writes of this size create page cache folios of this size. Each later write and sync
   * visits every block of its folio, so larger ones slow commits and erasure.
   */
  static final int ZEROS_PER_WRITE_BYTES = 64 << 10;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(ZEROS_PER_WRITE_BYTES);

  static Path getPath(Path directory, long basePosition, boolean isStripped) {
    return directory.resolve(
        "%016x.%s".formatted(basePosition, isStripped ? "headers" : "segment"));
  }

  Path getPath(Path directory) {
    return getPath(directory, basePosition, isStripped());
  }

  boolean isStripped() {
    return headers != null;
  }

  long getStoredBytes() {
    return headers == null ? capacityBytes : headers.getSizeBytes();
  }

  SegmentRange toRange() {
    return new SegmentRange(basePosition, getEndPosition(), getStoredBytes(), isStripped());
  }

  /** Fills the heap buffer {@code target} from {@code position}. Blocks. */
  void readRange(ByteBuffer target, long position) throws IOException {
    if (headers == null) {
      file.read(target, toOffset(position));
    } else {
      headers.readRange(target, position - basePosition);
    }
  }

  boolean tryReadCached(byte[] target, int length, long position) {
    return headers == null
        ? file.tryReadCached(target, length, toOffset(position))
        : headers.tryReadCached(target, length, position - basePosition);
  }

  long getEndPosition() {
    return basePosition + capacityBytes;
  }

  boolean isReused() {
    return formerBasePosition != LogRecord.NO_POSITION;
  }

  long toFormerPosition(long position) {
    return position - basePosition + formerBasePosition;
  }

  long toOffset(long position) {
    return position - basePosition + FileHeader.SIZE_BYTES;
  }

  void writeZeros(long fromPosition, long toPosition) throws IOException {
    writeZeros(fromPosition, toPosition, /* clearsBadBlocks= */ true);
  }

  /** Returns false if an unreadable block was skipped; see {@link FileHandle#tryWrite}. */
  boolean writeZeros(long fromPosition, long toPosition, boolean clearsBadBlocks)
      throws IOException {
    boolean isComplete = true;
    long startOffset = toOffset(fromPosition);
    long endOffset = toOffset(toPosition);
    for (long offset = startOffset; offset < endOffset; ) {
      int length =
          (int)
              Math.min(ZEROS_PER_WRITE_BYTES - offset % ZEROS_PER_WRITE_BYTES, endOffset - offset);
      if (clearsBadBlocks) {
        file.write(ZEROS.slice(0, length), offset);
      } else {
        isComplete &= file.tryWrite(ZEROS.slice(0, length), offset);
      }
      offset += length;
    }
    return isComplete;
  }
}
