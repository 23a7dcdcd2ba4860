package io.purgedb.shard;

import io.purgedb.model.Checksums;
import io.purgedb.model.DatabaseException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The position after which the next page of a query begins. Its text is the base64url form of a
 * CRC-32C of the rest (4 bytes), the index id (8) and the entry. It is valid on every node.
 *
 * @param entry the last index entry that was returned, or the position of the last hit
 */
public record Bookmark(long indexId, byte[] entry) {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** The text for the start of the results. */
  private static final String NONE = "nil";

  /** Returns null for the start of the results, and throws status 400 for a malformed text. */
  public static @Nullable Bookmark parse(@Nullable String text) {
    if (text == null || text.isEmpty() || text.equals(NONE)) {
      return null;
    }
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

  public static DatabaseException createError(String reason) {
    return new DatabaseException(400, "invalid_bookmark", "Invalid bookmark: " + reason + ".");
  }

  public static String format(@Nullable Bookmark bookmark) {
    if (bookmark == null) {
      return NONE;
    }
    byte[] bytes = new byte[HEADER_BYTES + bookmark.entry.length];
    ByteBuffer buffer =
        ByteBuffer.wrap(bytes).putInt(0).putLong(bookmark.indexId).put(bookmark.entry);
    buffer.putInt(0, computeChecksum(bytes));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static int computeChecksum(byte[] bytes) {
    return Checksums.computeCrc32c(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
  }
}
