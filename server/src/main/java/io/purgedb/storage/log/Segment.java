package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file that holds one range of the log: a {@link FileHeader}, then the bytes from {@code
 * basePosition}, which the file name states in hexadecimal. Unused bytes are zero.
 */
record Segment(long basePosition, long capacityBytes, FileHandle file) {

  private static final Pattern FILE_NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.segment");

  /**
   * Aligned writes of this size create page cache folios of this size. Each later write and sync
   * visits every block of its folio, so larger ones slow commits and erasure.
   */
  static final int ZEROS_PER_WRITE_BYTES = 64 << 10;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(ZEROS_PER_WRITE_BYTES);

  /** Limits the dirty pages, behind which the syncs of commits would queue. */
  private static final int ZEROS_PER_SYNC_BYTES = 4 << 20;

  static boolean isSegmentFile(Path path) {
    return FILE_NAME.matcher(path.getFileName().toString()).matches();
  }

  static Segment open(FileSystem fileSystem, Path path) throws IOException {
    long basePosition = Long.parseLong(path.getFileName().toString(), 0, 16, 16);
    long sizeBytes;
    try (FileHandle file = fileSystem.open(path)) {
      sizeBytes = file.getSize();
    }
    return new Segment(
        basePosition,
        Math.max(0, sizeBytes - FileHeader.SIZE_BYTES),
        fileSystem.openMapped(path, sizeBytes));
  }

  /** Durably reassigns this wiped segment to the range from {@code newBasePosition}. */
  Segment recycle(FileSystem fileSystem, Path directory, long newBasePosition) throws IOException {
    Segment recycled = new Segment(newBasePosition, capacityBytes, file);
    fileSystem.rename(getPath(directory), recycled.getPath(directory));
    fileSystem.syncDirectory(directory);
    return recycled;
  }

  void delete(FileSystem fileSystem, Path directory) throws IOException {
    file.close();
    fileSystem.delete(getPath(directory));
  }

  Path getPath(Path directory) {
    return directory.resolve("%016x.segment".formatted(basePosition));
  }

  long getEndPosition() {
    return basePosition + capacityBytes;
  }

  long toOffset(long position) {
    return position - basePosition + FileHeader.SIZE_BYTES;
  }

  void writeZeros(long fromPosition, long toPosition) throws IOException {
    long startOffset = toOffset(fromPosition);
    long endOffset = toOffset(toPosition);
    long syncOffset = startOffset + ZEROS_PER_SYNC_BYTES;
    for (long offset = startOffset; offset < endOffset; ) {
      if (offset >= syncOffset) {
        file.sync();
        syncOffset = offset + ZEROS_PER_SYNC_BYTES;
      }
      int length =
          (int)
              Math.min(ZEROS_PER_WRITE_BYTES - offset % ZEROS_PER_WRITE_BYTES, endOffset - offset);
      file.write(ZEROS.slice(0, length), offset);
      offset += length;
    }
  }
}
