package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Deletes files without leaving their content in the free blocks of the device. */
public final class FileEraser {
  private static final int ZEROS_PER_WRITE_BYTES = 256 << 10;

  /** Freeing a large file at once holds up every sync on a file system that discards blocks. */
  private static final int RELEASE_STEP_BYTES = 16 << 20;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(ZEROS_PER_WRITE_BYTES);

  private FileEraser() {}

  /** Durably overwrites {@code path} or its key, and deletes it, if it exists. Blocks. */
  public static void eraseFile(FileSystem fileSystem, Path path) throws IOException {
    if (!fileSystem.exists(path)) {
      return;
    }
    try (FileHandle file = fileSystem.openRaw(path)) {
      if (!fileSystem.tryDestroyKey(file)) {
        writeZeros(file, 0);
      }
      shrinkFile(file, 0);
    } catch (DiskFullException _) {
      // Only a copy-on-write file system needs space to overwrite, and there it erases nothing.
    }
    fileSystem.delete(path);
  }

  /**
   * Durably overwrites the bytes of {@code file} from {@code newSizeBytes}, and truncates it.
   * Blocks.
   */
  public static void eraseTail(FileHandle file, long newSizeBytes) throws IOException {
    if (file.getSize() > newSizeBytes) {
      writeZeros(file, newSizeBytes);
      shrinkFile(file, newSizeBytes);
      file.truncate(newSizeBytes);
    }
  }

  private static void writeZeros(FileHandle file, long startOffset) throws IOException {
    long sizeBytes = file.getSize();
    for (long offset = startOffset; offset < sizeBytes; offset += ZEROS_PER_WRITE_BYTES) {
      file.write(ZEROS.slice(0, (int) Math.min(ZEROS_PER_WRITE_BYTES, sizeBytes - offset)), offset);
    }
    file.sync();
  }

  /** Frees all but one step of the range from {@code startOffset}. */
  private static void shrinkFile(FileHandle file, long startOffset) throws IOException {
    for (long end = file.getSize() - RELEASE_STEP_BYTES;
        end > startOffset;
        end -= RELEASE_STEP_BYTES) {
      file.truncate(end);
      file.sync();
    }
  }
}
