package io.purgedb.coordinator.query;

import io.purgedb.model.DatabaseException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The position after which the next page of a query begins. Its text is the base64url form of a
 * CRC-32C of the rest (4 bytes), the index id (8) and the entry. It is valid on every node.
 *
 * @param entry the last index entry or document key that was returned
 */
public record Bookmark(long indexId, byte[] entry) {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** Throws a {@link DatabaseException} with status 400 unless {@link #format} returned it. */
  public static Bookmark parse(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException exception) {
      throw createError("it is malformed");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || buffer.getInt() != computeChecksum(bytes)) {
      throw createError("it is malformed");
    }
    return new Bookmark(buffer.getLong(), Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  static DatabaseException createError(String reason) {
    return new DatabaseException(400, "invalid_bookmark", "Invalid bookmark: " + reason + ".");
  }

  public String format() {
    byte[] bytes = new byte[HEADER_BYTES + entry.length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(0).putLong(indexId).put(entry);
    buffer.putInt(0, computeChecksum(bytes));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
