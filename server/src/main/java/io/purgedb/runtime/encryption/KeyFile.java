package io.purgedb.runtime.encryption;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.purgedb.model.Checksums;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a {@link DirectoryKey} twice, in {@code key.0} and {@code key.1}. They are overwritten in
 * place one after the other, which needs no free space and always leaves an intact one. Blocks.
 *
 * <p>Each is one block: the format version (4 bytes), the id of the wrapping key in hexadecimal
 * (16), the wrapped key (40), the CRC-32C of these (4), and zeros.
 */
record KeyFile(FileSystem fileSystem, Path directory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int WRAPPED_KEY_OFFSET = Integer.BYTES + 16;
  private static final int CHECKSUM_OFFSET =
      WRAPPED_KEY_OFFSET + DirectoryKey.SIZE_BYTES + WrappingKey.OVERHEAD_BYTES;

  /** Returns the stored key, or null if both copies are absent. Changes no file. */
  @Nullable DirectoryKey readKey(List<WrappingKey> wrappingKeys) throws IOException {
    boolean exists = false;
    List<String> requiredIds = new ArrayList<>();
    for (Path path : listPaths()) {
      exists |= fileSystem.exists(path);
      byte[] content = readIntactCopy(path);
      if (content == null) {
        continue;
      }
      for (WrappingKey wrappingKey : wrappingKeys) {
        byte[] secret =
            wrappingKey.unwrapKey(Arrays.copyOfRange(content, WRAPPED_KEY_OFFSET, CHECKSUM_OFFSET));
        if (secret != null) {
          return new DirectoryKey(secret);
        }
      }
      requiredIds.add(
          new String(content, Integer.BYTES, WRAPPED_KEY_OFFSET - Integer.BYTES, US_ASCII));
    }
    if (!exists) {
      return null;
    }
    if (requiredIds.isEmpty()) {
      throw new MissingKeyException(
          "%s is encrypted, but its files key.0 and key.1 are both damaged, missing or unreadable"
              .formatted(directory));
    }
    throw new MissingKeyException(
        "%s is encrypted under the wrapping key with id %s, but %s"
            .formatted(
                directory,
                requiredIds.getFirst(),
                wrappingKeys.isEmpty()
                    ? "neither encryption.key_file nor encryption.key_command is set"
                    : "the configured keys have the ids "
                        + wrappingKeys.stream().map(WrappingKey::computeId).toList()));
  }

  /** Durably makes both copies hold {@code key} under {@code wrappingKey}. */
  void writeKey(DirectoryKey key, WrappingKey wrappingKey) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(FileHandle.BLOCK_BYTES).putInt(FORMAT_VERSION);
    content.put(wrappingKey.computeId().getBytes(US_ASCII)).put(wrappingKey.wrapKey(key.secret));
    content.putInt(Checksums.computeCrc32c(content.array(), 0, CHECKSUM_OFFSET));

    record Copy(Path path, byte @Nullable [] content) {}
    List<Copy> copies = new ArrayList<>();
    for (Path path : listPaths()) {
      if (fileSystem.exists(path)) {
        // After a crash or a failed sync, the page cache may hold what the device lacks.
        try (FileHandle file = fileSystem.open(path)) {
          file.syncAndDropCache();
        }
      }
      copies.add(new Copy(path, readIntactCopy(path)));
    }
    fileSystem.syncDirectory(directory);
    // A write must not tear the only intact copy.
    copies.sort(Comparator.comparing(copy -> copy.content() != null));
    for (Copy copy : copies) {
      if (!Arrays.equals(copy.content(), content.array())) {
        writeCopy(copy.path(), content.clear());
      }
    }
  }

  private void writeCopy(Path path, ByteBuffer content) throws IOException {
    if (!fileSystem.exists(path)) {
      AtomicFile.createUnlinking(fileSystem, path, ".tmp").replaceContent(content);
      return;
    }
    try (FileHandle file = fileSystem.open(path)) {
      file.write(content, 0);
      file.sync();
    }
  }

  private byte @Nullable [] readIntactCopy(Path path) throws IOException {
    if (!fileSystem.exists(path)) {
      return null;
    }
    ByteBuffer content = ByteBuffer.allocate(FileHandle.BLOCK_BYTES);
    try (FileHandle file = fileSystem.open(path)) {
      try {
        file.read(content, 0);
      } catch (IOException failure) {
        LOGGER.error("Cannot read {}: {}", path, failure.toString());
        return null;
      }
    }
    if (content.getInt(CHECKSUM_OFFSET)
        != Checksums.computeCrc32c(content.array(), 0, CHECKSUM_OFFSET)) {
      return null;
    }
    if (content.getInt(0) != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, expected %d"
              .formatted(path, content.getInt(0), FORMAT_VERSION));
    }
    return content.array();
  }

  private List<Path> listPaths() {
    return Stream.of("key.0", "key.1").map(directory::resolve).toList();
  }
}
