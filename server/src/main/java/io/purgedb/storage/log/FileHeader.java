package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The header of every file of a store: int magic number, int format version, the three components
 * as longs, and the CRC32C of all that. The size and the first two fields are the same in every
 * version.
 *
 * @param salt a random number that identifies the log
 * @param startPosition in a manifest or snapshot, where replay starts; in a reused segment, its
 *     former base position; in a header file, its base position; otherwise 0
 * @param durablePosition in a manifest or snapshot, a position that the log is known to reach; in a
 *     header file, its end position; in a segment, {@link #FORMER_KEYS_DESTROYED} or 0
 */
public record FileHeader(long salt, long startPosition, long durablePosition) {
  public static final int SIZE_BYTES = 36;

  /** Marks a reused segment whose former records were all encrypted. */
  static final long FORMER_KEYS_DESTROYED = 1;

  static final int START_POSITION_OFFSET = 16;

  private static final int MAGIC = 0x50474442;

  /**
   * Each version only adds encodings, so it reads the earlier ones unchanged. Version 2 adds
   * registry files and their state records. Version 3 adds padded commit records and cover fields.
   */
  private static final int FORMAT_VERSION = 5;

  private static final int MIN_FORMAT_VERSION = 1;

  /**
   * Returns the header at {@code offset}, or null if it is missing or damaged.
   *
   * @throws IOException also if the header is valid and names an unsupported format version
   */
  public static @Nullable FileHeader read(FileHandle file, Path path, long offset)
      throws IOException {
    if (file.getSize() < offset + SIZE_BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
    file.read(buffer, offset);
    buffer.flip();
    if (!RecordFormat.hasChecksum(buffer.array(), 0, SIZE_BYTES - RecordFormat.CHECKSUM_BYTES, 0)
        || buffer.getInt() != MAGIC) {
      return null;
    }
    int version = buffer.getInt();
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, but this build reads %d to %d"
              .formatted(path, version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    return new FileHeader(buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  public void write(FileHandle file, long offset) throws IOException {
    ByteBuf buffer = Unpooled.wrappedBuffer(new byte[SIZE_BYTES]).clear();
    buffer.writeInt(MAGIC).writeInt(FORMAT_VERSION);
    buffer.writeLong(salt).writeLong(startPosition).writeLong(durablePosition);
    RecordFormat.appendChecksum(buffer, 0, 0);
    file.write(buffer.nioBuffer(), offset);
  }
}
