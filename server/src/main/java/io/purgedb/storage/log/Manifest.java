package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file that names the start of the log, and the end of its segments. Each is a {@link
 * FileHeader} that is stored in two disk blocks. They are overwritten one after the other, which
 * needs no free space and always leaves a valid one. Thread-safe.
 */
record Manifest(Path path, FileHandle file) {
  static final String FILE_NAME = "manifest";
  private static final int SECOND_OFFSET = 4096;
  private static final int ALLOCATION_OFFSET = FileHeader.SIZE_BYTES;

  @Nullable FileHeader read() throws IOException {
    return readHeader(0);
  }

  void write(FileHeader header) throws IOException {
    writeHeader(header, 0);
  }

  /** Returns a position that the segment files have reached, or 0 before format 4. */
  long readAllocatedPosition() throws IOException {
    FileHeader header = readHeader(ALLOCATION_OFFSET);
    return header == null ? 0 : header.durablePosition();
  }

  void writeAllocatedPosition(long salt, long position) throws IOException {
    writeHeader(new FileHeader(salt, 0, position), ALLOCATION_OFFSET);
  }

  private @Nullable FileHeader readHeader(int offset) throws IOException {
    FileHeader first = FileHeader.read(file, path, offset);
    return first != null ? first : FileHeader.read(file, path, SECOND_OFFSET + offset);
  }

  private synchronized void writeHeader(FileHeader header, int offset) throws IOException {
    header.write(file, offset);
    file.sync();
    header.write(file, SECOND_OFFSET + offset);
    file.sync();
  }
}
