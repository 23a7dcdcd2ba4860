package io.purgedb.model;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of files, frames and cursors. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Consumes the remaining bytes of {@code buffer}. */
  public static int computeCrc32c(ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer);
    return (int) checksum.getValue();
  }
}
