package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Deletes files without leaving their content in the free blocks of the device. */
public final class FileEraser {
  private static final int ZEROS_PER_WRITE_BYTES = 256 << 10;

  /** Limits the dirty pages, behind which the syncs of commits would queue. */
  private static final int ZEROS_PER_SYNC_BYTES = 4 << 20;

  /** Freeing a large file at once holds up every sync on a file system that discards blocks. */
  private static final int RELEASE_STEP_BYTES = 16 << 20;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(ZEROS_PER_WRITE_BYTES);

  private FileEraser() {}

  /** Overwrites {@code path} durably and deletes it, if it exists. Blocks. */
  public static void eraseFile(FileSystem fileSystem, Path path) throws IOException {
    if (!fileSystem.exists(path)) {
      return;
    }
    try (FileHandle file = fileSystem.open(path)) {
      long sizeBytes = file.getSize();
      for (long offset = 0; offset < sizeBytes; offset += ZEROS_PER_WRITE_BYTES) {
        int length = (int) Math.min(ZEROS_PER_WRITE_BYTES, sizeBytes - offset);
        file.write(ZEROS.slice(0, length), offset);
        if ((offset + ZEROS_PER_WRITE_BYTES) % ZEROS_PER_SYNC_BYTES == 0) {
          file.sync();
        }
      }
      file.sync();
      for (long end = sizeBytes - RELEASE_STEP_BYTES; end > 0; end -= RELEASE_STEP_BYTES) {
        file.truncate(end);
        file.sync();
      }
    } catch (DiskFullException _) {
      // Only a copy-on-write file system needs space to overwrite, and there it erases nothing.
    }
    fileSystem.delete(path);
  }
}
