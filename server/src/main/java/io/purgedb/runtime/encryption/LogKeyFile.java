package io.purgedb.runtime.encryption;

import static io.purgedb.runtime.io.FileHandle.BLOCK_BYTES;

import io.purgedb.model.Checksums;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores {@link LogKeys} twice, in {@code segment-keys.0} and {@code segment-keys.1}. A change
 * overwrites its slots in one file after the other, which needs no free space and always leaves an
 * intact copy. A destroyed key is therefore in no block of either file. Thread-safe. Blocks.
 *
 * <p>A slot has 128 bytes, which are zero while it is free: the format version (4), the start and
 * end positions (8 each), the wrapped metadata and payload keys (40 each; zeros if destroyed),
 * their CRC-32C (4), and zeros.
 */
public final class LogKeyFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogKeyFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_BYTES = 128;
  private static final int CHECKED_BYTES =
      Integer.BYTES + 2 * Long.BYTES + 2 * FileKey.WRAPPED_BYTES;

  /** The slots that a log can still use once its disk is full. */
  private static final int SPARE_SLOT_COUNT = 16;

  /** What one of the two files holds. An unreadable block has zeros in {@code content}. */
  private static final class Copy {
    final Path path;
    final BitSet unreadableBlocks = new BitSet();
    byte[] content = {};

    Copy(Path path) {
      this.path = path;
    }
  }

  private final FileSystem fileSystem;
  private final Path directory;
  private final DirectoryEncryption encryption;
  private final List<Copy> copies;
  private List<@Nullable RangeKey> slots = new ArrayList<>();

  /**
   * Reads the keys of the log in {@code directory}. Changes no file.
   *
   * @throws MissingKeyException if another directory key has wrapped them
   */
  public LogKeyFile(FileSystem fileSystem, Path directory, DirectoryEncryption encryption)
      throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.encryption = encryption;
    copies = listPaths(directory).stream().map(Copy::new).toList();
    readCopies();
    byte[] first = copies.getFirst().content;
    byte[] second = copies.getLast().content;
    for (int offset = 0; offset < Math.max(first.length, second.length); offset += SLOT_BYTES) {
      int blockIndex = offset / BLOCK_BYTES;
      if (copies.stream().allMatch(copy -> copy.unreadableBlocks.get(blockIndex))) {
        throw new IOException("cannot read offset " + offset + " of " + listPaths(directory));
      }
      // A crash may have left a destroyed key in the second copy. The log destroys it again.
      RangeKey key = parseSlot(first, offset, encryption);
      slots.add(key != null ? key : parseSlot(second, offset, encryption));
    }
  }

  public static List<Path> listPaths(Path directory) {
    return Stream.of("segment-keys.0", "segment-keys.1").map(directory::resolve).toList();
  }

  /** Returns the intact keys in {@code content}, which is one of the two files. */
  public static LogKeys parseKeys(byte[] content, DirectoryEncryption encryption)
      throws IOException {
    List<@Nullable RangeKey> keys = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += SLOT_BYTES) {
      keys.add(parseSlot(content, offset, encryption));
    }
    return collectKeys(keys);
  }

  public synchronized LogKeys getKeys() {
    return collectKeys(slots);
  }

  /**
   * Durably adds random keys for the ranges between the ascending {@code boundaryPositions}, and
   * returns them.
   *
   * @throws DiskFullException if neither file has enough slots; no key is added then
   */
  public synchronized LogKeys addKeys(long[] boundaryPositions) throws IOException {
    List<RangeKey> keys = new ArrayList<>();
    for (int index = 1; index < boundaryPositions.length; index++) {
      keys.add(
          new RangeKey(
              boundaryPositions[index - 1],
              boundaryPositions[index],
              encryption.generateFileKey(),
              encryption.generateFileKey()));
    }
    int keyCount = getKeys().listKeys().size() + keys.size();
    reserveSlots(keyCount);
    if (slots.size() < keyCount) {
      throw new DiskFullException(directory);
    }
    LogKeys added = new LogKeys(keys.stream());
    updateKeys(stored -> stored.concat(added));
    return added;
  }

  /** Extends the files for {@code keyCount} keys if encryption is on, unless the disk is full. */
  public synchronized void reserveSlots(int keyCount) throws IOException {
    if (encryption.hasWrappingKey() && slots.size() < keyCount + SPARE_SLOT_COUNT) {
      int blockCount = Math.ceilDiv((keyCount + SPARE_SLOT_COUNT) * SLOT_BYTES, BLOCK_BYTES);
      writeCopies(blockCount * BLOCK_BYTES);
      int sizeBytes = copies.stream().mapToInt(copy -> copy.content.length).max().orElseThrow();
      slots.addAll(Collections.nCopies(sizeBytes / SLOT_BYTES - slots.size(), null));
    }
  }

  /** Durably replaces the keys by the result of {@code change}, and destroys all others. */
  public synchronized void updateKeys(UnaryOperator<LogKeys> change) throws IOException {
    Map<FileKey, RangeKey> unassignedKeys = new LinkedHashMap<>();
    change.apply(getKeys()).listKeys().forEach(key -> unassignedKeys.put(key.metadataKey(), key));
    // A key never changes its slot, so that the copies can replace each other's damaged slots.
    slots.replaceAll(key -> key == null ? null : unassignedKeys.remove(key.metadataKey()));
    unassignedKeys.values().forEach(key -> slots.set(slots.indexOf(null), key));
    writeCopies(slots.size() * SLOT_BYTES);
  }

  /** Reads both files from the device, and rewrites their damaged blocks. */
  public synchronized void repairCopies() throws IOException {
    readCopies();
    writeCopies(slots.size() * SLOT_BYTES);
  }

  private static LogKeys collectKeys(List<@Nullable RangeKey> keys) {
    return new LogKeys(keys.stream().filter(Objects::nonNull));
  }

  private void readCopies() throws IOException {
    for (Copy copy : copies) {
      copy.content = new byte[0];
      copy.unreadableBlocks.clear();
      if (!fileSystem.exists(copy.path)) {
        continue;
      }
      try (FileHandle file = fileSystem.open(copy.path)) {
        // After a crash or a failed sync, the page cache may hold what the device lacks.
        file.syncAndDropCache();
        copy.content = new byte[(int) (file.getSize() / BLOCK_BYTES) * BLOCK_BYTES];
        byte[] block = new byte[BLOCK_BYTES];
        for (int offset = 0; offset < copy.content.length; offset += BLOCK_BYTES) {
          if (file.tryReadUncached(block, offset)) {
            System.arraycopy(block, 0, copy.content, offset, BLOCK_BYTES);
          } else {
            LOGGER.error("Cannot read offset {} of {}; check the disk", offset, copy.path);
            copy.unreadableBlocks.set(offset / BLOCK_BYTES);
          }
        }
      }
    }
  }

  /** Writes the blocks that differ. A full disk leaves a file shorter than {@code sizeBytes}. */
  private void writeCopies(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    for (int index = 0; index < slots.size(); index++) {
      RangeKey key = slots.get(index);
      if (key != null) {
        encodeSlot(key, content, index * SLOT_BYTES);
      }
    }
    // A write must not tear the only intact copy of a block.
    boolean isSecondDamaged = !copies.getLast().unreadableBlocks.isEmpty();
    for (Copy copy :
        isSecondDamaged || countKeys(copies.getLast()) < countKeys(copies.getFirst())
            ? copies.reversed()
            : copies) {
      if (!Arrays.equals(copy.content, content) || !copy.unreadableBlocks.isEmpty()) {
        writeCopy(copy, content);
      }
    }
  }

  private void writeCopy(Copy copy, byte[] content) throws IOException {
    int offset = 0;
    try (FileHandle file = fileSystem.open(copy.path)) {
      while (offset < content.length && tryWriteBlock(copy, file, content, offset)) {
        offset += BLOCK_BYTES;
      }
      file.sync();
    } catch (DiskFullException failure) {
      if (copy.content.length > 0) {
        throw new IOException("cannot overwrite the keys in " + copy.path, failure);
      }
      return;
    }
    if (copy.content.length == 0) {
      fileSystem.syncDirectory(directory);
    }
    copy.content = Arrays.copyOf(content, offset);
    copy.unreadableBlocks.clear();
  }

  /** Returns false if the block would extend the file, and the disk is full. */
  private static boolean tryWriteBlock(Copy copy, FileHandle file, byte[] content, int offset)
      throws IOException {
    int endOffset = offset + BLOCK_BYTES;
    boolean isNew = offset >= copy.content.length;
    try {
      if (isNew
          || copy.unreadableBlocks.get(offset / BLOCK_BYTES)
          || !Arrays.equals(copy.content, offset, endOffset, content, offset, endOffset)) {
        file.write(ByteBuffer.wrap(content, offset, BLOCK_BYTES), offset);
      }
      return true;
    } catch (DiskFullException failure) {
      if (!isNew) {
        throw failure;
      }
      return false;
    }
  }

  private static int countKeys(Copy copy) {
    int keyCount = 0;
    for (int offset = 0; offset < copy.content.length; offset += SLOT_BYTES) {
      keyCount += hasKey(copy.content, offset) ? 1 : 0;
    }
    return keyCount;
  }

  private static boolean hasKey(byte[] content, int offset) {
    return offset + SLOT_BYTES <= content.length
        && ByteBuffer.wrap(content).getInt(offset + CHECKED_BYTES)
            == Checksums.computeCrc32c(content, offset, CHECKED_BYTES);
  }

  private static void encodeSlot(RangeKey key, byte[] content, int offset) {
    ByteBuffer slot = ByteBuffer.wrap(content).position(offset).putInt(FORMAT_VERSION);
    slot.putLong(key.startPosition()).putLong(key.endPosition());
    slot.put(key.metadataKey().wrappedKey());
    if (key.payloadKey() != null) {
      slot.put(key.payloadKey().wrappedKey());
    }
    slot.putInt(offset + CHECKED_BYTES, Checksums.computeCrc32c(content, offset, CHECKED_BYTES));
  }

  /** Returns null if the slot is free or damaged. */
  private static @Nullable RangeKey parseSlot(
      byte[] content, int offset, DirectoryEncryption encryption) throws IOException {
    if (!hasKey(content, offset)) {
      return null;
    }
    ByteBuffer slot = ByteBuffer.wrap(content).position(offset);
    int version = slot.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "a segment key has format version %d, expected %d".formatted(version, FORMAT_VERSION));
    }
    long startPosition = slot.getLong();
    long endPosition = slot.getLong();
    FileKey metadataKey = readKey(slot, encryption);
    if (metadataKey == null) {
      throw encryption.createMissingKeyFailure();
    }
    return new RangeKey(startPosition, endPosition, metadataKey, readKey(slot, encryption));
  }

  private static @Nullable FileKey readKey(ByteBuffer slot, DirectoryEncryption encryption)
      throws MissingKeyException {
    byte[] wrappedKey = new byte[FileKey.WRAPPED_BYTES];
    slot.get(wrappedKey);
    StreamCipher cipher = encryption.unwrapFileKey(wrappedKey);
    return cipher == null ? null : new FileKey(cipher, wrappedKey);
  }
}
