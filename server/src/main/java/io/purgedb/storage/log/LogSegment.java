package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file that holds one range of the log: a {@link FileHeader}, then the bytes from {@code
 * basePosition}, which the file name states in hexadecimal. Unused bytes are zero, or in a reused
 * file the records of its former range.
 *
 * @param formerBasePosition the base position before the last reuse, or {@link
 *     LogRecord#NO_POSITION}
 */
record LogSegment(long basePosition, long capacityBytes, FileHandle file, long formerBasePosition) {

  private static final Pattern FILE_NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.segment");

  /**
   * Aligned writes of this size create page cache folios of this size. Each later write and sync
   * visits every block of its folio, so larger ones slow commits and erasure.
   */
  static final int ZEROS_PER_WRITE_BYTES = 64 << 10;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(ZEROS_PER_WRITE_BYTES);

  static boolean isSegmentFile(Path path) {
    return FILE_NAME.matcher(path.getFileName().toString()).matches();
  }

  static LogSegment open(FileSystem fileSystem, Path path) throws IOException {
    long basePosition = Long.parseLong(path.getFileName().toString(), 0, 16, 16);
    long sizeBytes;
    FileHeader header;
    try (FileHandle file = fileSystem.open(path)) {
      sizeBytes = file.getSize();
      header = FileHeader.read(file, path, 0);
    }
    return new LogSegment(
        basePosition,
        Math.max(0, sizeBytes - FileHeader.SIZE_BYTES),
        fileSystem.openMapped(path, sizeBytes),
        header == null ? LogRecord.NO_POSITION : header.startPosition());
  }

  /** Durably reassigns this retired segment to the range from {@code newBasePosition}. */
  LogSegment recycle(FileSystem fileSystem, Path directory, long salt, long newBasePosition)
      throws IOException {
    LogSegment recycled = new LogSegment(newBasePosition, capacityBytes, file, basePosition);
    new FileHeader(salt, basePosition, 0).write(file, 0);
    file.sync();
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
    long startOffset = toOffset(fromPosition);
    long endOffset = toOffset(toPosition);
    for (long offset = startOffset; offset < endOffset; ) {
      int length =
          (int)
              Math.min(ZEROS_PER_WRITE_BYTES - offset % ZEROS_PER_WRITE_BYTES, endOffset - offset);
      file.write(ZEROS.slice(0, length), offset);
      offset += length;
    }
  }
}
