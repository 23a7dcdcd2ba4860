package io.purgedb.cluster.raft;

import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A file of zeros that supplies the space with which the {@link StateFile}s of its directory are
 * replaced on a full disk. Without that, no voter could start a term. All methods block.
 */
public final class StateFileReserve {
  /** The reserve has this much beyond the largest file, and grows in steps of this size. */
  private static final long MARGIN_BYTES = 256 << 10;

  /** Covers the key and the last block of a file, and new blocks of its directory. */
  private static final long OVERHEAD_BYTES = 5L * FileHandle.BLOCK_BYTES;

  private static final String FILE_NAME = "reserve";

  private StateFileReserve() {}

  /** Gives {@code directory} a reserve, as far as it fits. The other methods create none. */
  public static void createFile(FileSystem fileSystem, Path directory) throws IOException {
    try {
      fileSystem.createDirectories(directory);
      fileSystem.openRaw(directory.resolve(FILE_NAME)).close();
      fileSystem.syncDirectory(directory);
    } catch (DiskFullException _) {
      // The node must start on a full disk, and the next start repeats this.
    }
    allocateSpace(fileSystem, directory, 0);
  }

  /** Extends the reserve for a file of {@code fileBytes}, as far as it fits. */
  static void allocateSpace(FileSystem fileSystem, Path directory, long fileBytes)
      throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!fileSystem.exists(path)) {
      return;
    }
    long targetBytes = (1 + Math.ceilDiv(fileBytes, MARGIN_BYTES)) * MARGIN_BYTES;
    try (FileHandle file = fileSystem.openRaw(path)) {
      if (file.getSize() < targetBytes) {
        // Each write is at the current end, because another file may release space meanwhile.
        while (file.getSize() < targetBytes) {
          file.write(ByteBuffer.allocate(FileHandle.BLOCK_BYTES), file.getSize());
        }
        file.sync();
      }
    } catch (DiskFullException _) {
      // The next replacement of a file continues.
    }
  }

  /**
   * Frees the space for one file of {@code fileBytes}, and no more, since other programs may take
   * it. Returns false if the reserve is absent or empty.
   */
  static boolean releaseSpace(FileSystem fileSystem, Path directory, long fileBytes)
      throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!fileSystem.exists(path)) {
      return false;
    }
    try (FileHandle file = fileSystem.openRaw(path)) {
      long sizeBytes = file.getSize();
      file.truncate(Math.max(0, sizeBytes - fileBytes - OVERHEAD_BYTES));
      file.sync();
      return sizeBytes > 0;
    }
  }
}
