package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new segment with zeros in steps, under a temporary name. One step runs at a time, and the
 * getters are valid between steps.
 */
final class LogSegmentBuilder {
  /** The name of a segment until all its zeros are durable. */
  static final String TEMPORARY_NAME = "segment.tmp";

  private final FileSystem fileSystem;
  private final Path directory;
  private final long salt;
  private final long capacityBytes;
  private @Nullable FileHandle file;
  private long filledBytes;

  LogSegmentBuilder(FileSystem fileSystem, Path directory, long salt, long capacityBytes) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.salt = salt;
    this.capacityBytes = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getFilledBytes() {
    return filledBytes;
  }

  /**
   * Writes up to {@code sizeBytes} of zeros. A failure leaves no file behind. Blocks.
   *
   * @return the durable segment for {@code basePosition}, or null if more steps are needed
   */
  @Nullable LogSegment fillZeros(long sizeBytes, long basePosition) throws IOException {
    Path temporaryPath = directory.resolve(TEMPORARY_NAME);
    if (file == null) {
      file = fileSystem.openMapped(temporaryPath, FileHeader.SIZE_BYTES + capacityBytes);
    }
    LogSegment segment =
        new LogSegment(
            basePosition,
            capacityBytes,
            file,
            LogRecord.NO_POSITION,
            /* areFormerKeysDestroyed= */ false,
            /* reuseFence= */ null,
            /* headers= */ null);
    try {
      if (filledBytes == 0) {
        new FileHeader(salt, 0, 0).write(file, 0);
      }
      long endBytes = Math.min(capacityBytes, filledBytes + sizeBytes);
      if (endBytes < capacityBytes && sizeBytes > LogSegment.ZEROS_PER_WRITE_BYTES) {
        // The next step then starts at an aligned file offset.
        endBytes -= (FileHeader.SIZE_BYTES + endBytes) % LogSegment.ZEROS_PER_WRITE_BYTES;
      }
      segment.writeZeros(basePosition + filledBytes, basePosition + endBytes);
      filledBytes = endBytes;
      if (filledBytes < capacityBytes) {
        return null;
      }
      file.sync();
      fileSystem.rename(temporaryPath, segment.getPath(directory));
    } catch (IOException failure) {
      deleteFile();
      throw failure;
    }
    fileSystem.syncDirectory(directory);
    return segment;
  }

  /** Closes and deletes the unfinished file. Blocks. */
  void deleteFile() throws IOException {
    if (file != null) {
      file.close();
      fileSystem.delete(directory.resolve(TEMPORARY_NAME));
    }
  }
}
