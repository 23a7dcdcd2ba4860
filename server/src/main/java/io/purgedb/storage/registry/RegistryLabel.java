package io.purgedb.storage.registry;

import io.netty.buffer.ByteBuf;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a registry file without the log. It follows the file header: int handle, long first
 * sequence, long id, int entry count, long last sequence, and the CRC32C of all that. It is written
 * after the rest of the file is synced, so a file that has one is complete.
 *
 * @param shardHandle the number by which the log names the file's copy
 * @param firstSequence the sequence of the first entry
 */
public record RegistryLabel(
    int shardHandle, long firstSequence, RegistryFile.Descriptor descriptor) {
  private static final int CONTENT_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;
  static final int SIZE_BYTES = CONTENT_BYTES + RecordFormat.CHECKSUM_BYTES;

  /** Returns the label of {@code file}, or null if it is missing or damaged. */
  public static @Nullable RegistryLabel read(FileHandle file) throws IOException {
    if (file.getSize() < FileHeader.SIZE_BYTES + SIZE_BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
    file.read(buffer, FileHeader.SIZE_BYTES);
    buffer.flip();
    if (!RecordFormat.hasChecksum(buffer.array(), 0, CONTENT_BYTES, 0)) {
      return null;
    }
    return new RegistryLabel(
        buffer.getInt(),
        buffer.getLong(),
        new RegistryFile.Descriptor(buffer.getLong(), buffer.getInt(), buffer.getLong()));
  }

  void write(FileHandle file) throws IOException {
    ByteBuf buffer = Log.createBuffer().writeInt(shardHandle).writeLong(firstSequence);
    buffer.writeLong(descriptor.id()).writeInt(descriptor.entryCount());
    buffer.writeLong(descriptor.lastSequence());
    RecordFormat.appendChecksum(buffer, 0, 0);
    file.write(buffer.nioBuffer(), FileHeader.SIZE_BYTES);
  }
}
