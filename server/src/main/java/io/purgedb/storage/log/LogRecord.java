package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record whose header checksum is valid, as a view of {@code bytes}. See {@link RecordFormat}.
 *
 * @param previousPosition the record that this one supersedes, or {@link #NO_POSITION}
 * @param offset the index of the record's first byte in {@code bytes}
 * @param headerSizeBytes the size up to and including the header checksum
 * @param encryption decrypts the metadata and the payload; null if they are plaintext
 */
public record LogRecord(
    RecordType type,
    long position,
    long endPosition,
    long previousPosition,
    byte[] bytes,
    int offset,
    int headerSizeBytes,
    int metadataSizeBytes,
    @Nullable DirectoryEncryption encryption) {
  public static final long NO_POSITION = 0;

  static LogRecord createGap(long position, long endPosition) {
    return new LogRecord(
        RecordType.GAP, position, endPosition, NO_POSITION, new byte[0], 0, 0, 0, null);
  }

  /** Returns this record as a view of the same content at {@code newOffset} in {@code newBytes}. */
  LogRecord withBytes(byte[] newBytes, int newOffset) {
    return new LogRecord(
        type,
        position,
        endPosition,
        previousPosition,
        newBytes,
        newOffset,
        headerSizeBytes,
        metadataSizeBytes,
        encryption);
  }

  /** Returns this record with bytes of its own. */
  LogRecord copy() {
    return type == RecordType.GAP
        ? this
        : withBytes(Arrays.copyOfRange(bytes, offset, offset + getSizeBytes()), 0);
  }

  public int getSizeBytes() {
    return Math.toIntExact(endPosition - position);
  }

  /** Returns the start of the range that erasure overwrites, which extends to the end. */
  public long getPayloadPosition() {
    return position + headerSizeBytes;
  }

  public ByteBuf getMetadata() {
    return readField(getMetadataOffset(), metadataSizeBytes);
  }

  /** Returns the payload, which only {@link #isIntact} verifies. */
  public ByteBuf getPayload() {
    return readField(offset + headerSizeBytes, getPayloadSizeBytes());
  }

  /** Requires that the record is encrypted. */
  long getNonce() {
    return ByteBuffer.wrap(bytes).getLong(getMetadataOffset() - Long.BYTES);
  }

  int getMetadataOffset() {
    return offset + headerSizeBytes - RecordFormat.CHECKSUM_BYTES - metadataSizeBytes;
  }

  private ByteBuf readField(int startOffset, int length) {
    if (encryption == null || length == 0) {
      return Unpooled.wrappedBuffer(bytes).setIndex(startOffset, startOffset + length);
    }
    byte[] field = new byte[length];
    long nonce = getNonce();
    encryption
        .getLogCipher(nonce)
        .transformCopy(
            nonce, position + startOffset - offset, bytes, startOffset, field, 0, length);
    return Unpooled.wrappedBuffer(field);
  }

  /** Returns false for a gap, and if the payload is erased, torn or damaged. */
  public boolean isIntact() {
    return type != RecordType.GAP
        && (getPayloadSizeBytes() == 0
            || RecordFormat.hasChecksum(bytes, offset + headerSizeBytes, getPayloadSizeBytes(), 0));
  }

  private int getPayloadSizeBytes() {
    return Math.max(0, getSizeBytes() - headerSizeBytes - RecordFormat.CHECKSUM_BYTES);
  }
}
