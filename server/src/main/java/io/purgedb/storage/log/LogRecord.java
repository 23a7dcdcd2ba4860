package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.encryption.LogKeys.Field;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record whose header checksum is valid, as a view of {@code bytes}. See {@link RecordFormat}.
 *
 * @param previousPosition the record that this one supersedes, or {@link #NO_POSITION}
 * @param offset the index of the record's first byte in {@code bytes}
 * @param headerSizeBytes the size up to and including the header checksum
 * @param keys decrypt the metadata and the payload; null if they are plaintext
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
    @Nullable LogKeys keys) {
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
        keys);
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
    return readField(Field.METADATA);
  }

  /** Returns the payload, which only {@link #isIntact} verifies. */
  public ByteBuf getPayload() {
    return readField(Field.PAYLOAD);
  }

  boolean hasNonce() {
    return bytes[offset] == RecordFormat.ENCRYPTED_CODE;
  }

  /** Requires {@link #hasNonce}. */
  long getNonce() {
    int nonceOffset = getMetadataOffset() - RecordFormat.KEY_ID_BYTES - RecordFormat.NONCE_BYTES;
    return ByteBuffer.wrap(bytes).getLong(nonceOffset)
        >>> (Long.SIZE - RecordFormat.NONCE_BYTES * Byte.SIZE);
  }

  /** Returns whether {@code field} is plaintext, or has the keys that encrypted it. */
  boolean hasKeys(Field field) {
    if (keys == null) {
      return true;
    }
    int keyId = ByteBuffer.wrap(bytes).getChar(getMetadataOffset() - RecordFormat.KEY_ID_BYTES);
    return keys.computeId(field, position, endPosition) == keyId;
  }

  int getMetadataOffset() {
    return offset + headerSizeBytes - RecordFormat.CHECKSUM_BYTES - metadataSizeBytes;
  }

  private ByteBuf readField(Field field) {
    int length = getFieldBytes(field);
    if (keys == null || length == 0) {
      int fieldOffset = getFieldOffset(field);
      return Unpooled.wrappedBuffer(bytes).setIndex(fieldOffset, fieldOffset + length);
    }
    byte[] plaintext = new byte[length];
    transformField(keys, field, plaintext, 0);
    return Unpooled.wrappedBuffer(plaintext);
  }

  /** Encrypts or decrypts {@code field} into {@code target}. */
  void transformField(LogKeys fieldKeys, Field field, byte[] target, int targetIndex) {
    int fieldOffset = getFieldOffset(field);
    fieldKeys.transformRange(
        field,
        getNonce(),
        position + fieldOffset - offset,
        bytes,
        fieldOffset,
        target,
        targetIndex,
        getFieldBytes(field));
  }

  private int getFieldOffset(Field field) {
    return field == Field.METADATA ? getMetadataOffset() : offset + headerSizeBytes;
  }

  private int getFieldBytes(Field field) {
    return field == Field.METADATA ? metadataSizeBytes : getPayloadSizeBytes();
  }

  /** Returns false for a gap, and if the payload is erased, torn or damaged. */
  public boolean isIntact() {
    return type != RecordType.GAP
        && (getPayloadSizeBytes() == 0
            || (RecordFormat.hasChecksum(bytes, offset + headerSizeBytes, getPayloadSizeBytes(), 0)
                && hasKeys(Field.PAYLOAD)));
  }

  int getPayloadSizeBytes() {
    return Math.max(0, getSizeBytes() - headerSizeBytes - RecordFormat.CHECKSUM_BYTES);
  }
}
