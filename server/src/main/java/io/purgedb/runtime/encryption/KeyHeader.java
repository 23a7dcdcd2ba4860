package io.purgedb.runtime.encryption;

import io.purgedb.model.Checksums;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The first block of an encrypted file, which holds the only copies of its key. Each half starts
 * with the same entry: a magic number (8 bytes), the two components (8 and 40), and their CRC-32C
 * (4).
 *
 * @param writerId identifies the process that created the key; no other may encrypt with it. In a
 *     {@link PortableFile}, the id of the wrapping key
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyHeader(long writerId, byte[] wrappedKey) {
  /** A whole block, so that the content keeps its alignment, and no write of it tears the key. */
  static final int SIZE_BYTES = FileHandle.BLOCK_BYTES;

  /** Its last byte is the format version. */
  private static final long MAGIC = 0xF750_4442_454E_4301L;

  private static final int CHECKED_BYTES = 2 * Long.BYTES + FileKey.WRAPPED_BYTES;

  /** Returns null if {@code file} is not encrypted, or its key is destroyed or damaged. Blocks. */
  static @Nullable KeyHeader readFrom(FileHandle file) throws IOException {
    if (file.getSize() < SIZE_BYTES) {
      return null;
    }
    ByteBuffer block = ByteBuffer.allocate(SIZE_BYTES);
    file.read(block, 0);
    return parseBlock(block.array());
  }

  /** Like {@link #readFrom}, for the first bytes of a file. */
  static @Nullable KeyHeader parseBlock(byte[] bytes) {
    if (bytes.length < SIZE_BYTES) {
      return null;
    }
    ByteBuffer block = ByteBuffer.wrap(bytes);
    for (int offset = 0; offset < SIZE_BYTES; offset += SIZE_BYTES / 2) {
      if (block.position(offset).getLong() == MAGIC
          && block.getInt(offset + CHECKED_BYTES)
              == Checksums.computeCrc32c(bytes, offset, CHECKED_BYTES)) {
        KeyHeader header = new KeyHeader(block.getLong(), new byte[FileKey.WRAPPED_BYTES]);
        block.get(header.wrappedKey);
        return header;
      }
    }
    return null;
  }

  ByteBuffer encodeBlock() {
    ByteBuffer block = ByteBuffer.allocate(SIZE_BYTES);
    for (int offset = 0; offset < SIZE_BYTES; offset += SIZE_BYTES / 2) {
      block.position(offset).putLong(MAGIC).putLong(writerId);
      block.put(wrappedKey).putInt(Checksums.computeCrc32c(block.array(), offset, CHECKED_BYTES));
    }
    return block.clear();
  }
}
