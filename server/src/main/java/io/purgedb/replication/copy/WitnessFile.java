package io.purgedb.replication.copy;

import io.purgedb.model.Checksums;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's witness on its own machine, outside the worker's directory; see {@link
 * RollbackWitnesses}. All methods block, and one call runs at a time.
 *
 * <p>The file has two slots of 4 KiB, which are overwritten in turn, so that a torn write leaves
 * the previous counter and a full disk refuses none. A slot starts with the format version (4
 * bytes), the counter (8) and their CRC-32C (4).
 */
final class WitnessFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_COUNT = 2;
  private static final int SLOT_BYTES = 4096;
  private static final int CHECKED_BYTES = Integer.BYTES + Long.BYTES;

  private final FileSystem fileSystem;
  private final Path directory;
  private final Path path;
  private long counter;
  private int nextSlotIndex;
  private boolean isAllocated;
  private boolean isFailing;

  /** Reads the file, or creates it and {@code directory}. */
  WitnessFile(FileSystem fileSystem, Path directory, String fileName) throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    path = directory.resolve(fileName);
    fileSystem.createDirectories(directory);
    try (FileHandle file = fileSystem.open(path)) {
      allocateSlots(file);
      for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
        file.read(slot, (long) slotIndex * SLOT_BYTES);
        long stored = slot.getLong(Integer.BYTES);
        if (stored > counter && slot.rewind().equals(encodeSlot(stored))) {
          counter = stored;
          nextSlotIndex = (slotIndex + 1) % SLOT_COUNT;
        }
      }
    } catch (DiskFullException exception) {
      // A node with a full disk must start, because only its purges and deletions free space.
      reportFailure(exception);
    }
  }

  long getCounter() {
    return counter;
  }

  /** Returns the highest counter, which is durable. */
  long raiseCounter(long newCounter) throws IOException {
    if (newCounter > counter) {
      try (FileHandle file = fileSystem.open(path)) {
        allocateSlots(file);
        file.write(encodeSlot(newCounter), (long) nextSlotIndex * SLOT_BYTES);
        file.sync();
      } catch (IOException exception) {
        reportFailure(exception);
        throw exception;
      }
      isFailing = false;
      counter = newCounter;
      nextSlotIndex = (nextSlotIndex + 1) % SLOT_COUNT;
    }
    return counter;
  }

  private void allocateSlots(FileHandle file) throws IOException {
    if (!isAllocated) {
      long sizeBytes = file.getSize();
      if (sizeBytes < SLOT_COUNT * SLOT_BYTES) {
        file.write(ByteBuffer.allocate(SLOT_COUNT * SLOT_BYTES - (int) sizeBytes), sizeBytes);
      }
      file.sync();
      fileSystem.syncDirectory(directory);
      isAllocated = true;
    }
  }

  private void reportFailure(IOException exception) {
    if (!isFailing) {
      LOGGER.warn("Receipts wait until {} can be written: {}", path, exception.toString());
    }
    isFailing = true;
  }

  private static ByteBuffer encodeSlot(long slotCounter) {
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).putInt(FORMAT_VERSION).putLong(slotCounter);
    return slot.putInt(Checksums.computeCrc32c(slot.array(), 0, CHECKED_BYTES)).rewind();
  }
}
