package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Checksums;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.encryption.LogKeys.Field;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The framing of a log record. Its version is that of the segment file.
 *
 * <pre>
 * byte     0xF7 if the record is encrypted; otherwise absent
 * byte     {@link RecordType} code, a value that UTF-8 text never contains
 * varint   metadata size
 * varint   payload size
 * varint   distance to the superseded record, or 0
 * 6 bytes  nonce, if the record is encrypted
 * char     the id of its keys, if the record is encrypted
 * bytes    metadata
 * int      CRC32C of the above, XOR a hash of the log's salt and the record's position
 * bytes    payload
 * int      CRC32C of the payload; absent if the payload is empty
 * </pre>
 *
 * <p>Erasure overwrites the last two fields and never the header, so zeros do not end a replay.
 *
 * <p>Encryption covers the metadata and the payload, at the offsets that are their log positions.
 * The checksums are those of the ciphertext, so they need no decryption. A record whose keys are
 * missing or have another id is invalid, as a damaged one is.
 */
public final class RecordFormat {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The largest size of the fields before the nonce or the metadata. */
  static final int MAX_PREFIX_BYTES = 1 + 1 + 5 + 5 + 10;

  static final byte ENCRYPTED_CODE = (byte) 0xF7;

  static final int NONCE_BYTES = 6;
  static final int KEY_ID_BYTES = Character.BYTES;

  private static final int MAX_FIELD_BYTES = 1 << 29;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final RecordType[] TYPES = RecordType.values();

  private RecordFormat() {}

  /** Appends the checksum of the heap buffer's bytes from {@code startIndex}, XOR {@code mask}. */
  public static void appendChecksum(ByteBuf buffer, int startIndex, int mask) {
    int length = buffer.writerIndex() - startIndex;
    buffer.writeInt(
        Checksums.computeCrc32c(buffer.array(), buffer.arrayOffset() + startIndex, length) ^ mask);
  }

  /** Returns whether the range is followed by its checksum, XOR {@code mask}. */
  public static boolean hasChecksum(byte[] bytes, int offset, int length, int mask) {
    return (int) INT_VIEW.get(bytes, offset + length)
        == (Checksums.computeCrc32c(bytes, offset, length) ^ mask);
  }

  /**
   * Appends a record to the heap buffer {@code target}, consuming both source buffers.
   *
   * @param isEncrypted whether the record stores {@code nonce}. Its fields stay in plaintext until
   *     {@link #encryptRecord}, because their segments may not exist yet
   */
  static void writeRecord(
      ByteBuf target,
      long salt,
      long position,
      RecordType type,
      long previousPosition,
      ByteBuf metadata,
      ByteBuf payload,
      boolean isEncrypted,
      long nonce) {
    if (Math.max(metadata.readableBytes(), payload.readableBytes()) > MAX_FIELD_BYTES) {
      throw new IllegalArgumentException("a record field exceeds " + MAX_FIELD_BYTES + " bytes");
    }
    int startIndex = target.writerIndex();
    if (isEncrypted) {
      target.writeByte(ENCRYPTED_CODE);
    }
    target.writeByte(type.code);
    Encoding.writeVarLong(target, metadata.readableBytes());
    Encoding.writeVarLong(target, payload.readableBytes());
    Encoding.writeVarLong(
        target, previousPosition == LogRecord.NO_POSITION ? 0 : position - previousPosition);
    if (isEncrypted) {
      target.writeShort((int) (nonce >>> Integer.SIZE)).writeInt((int) nonce);
      target.writeZero(KEY_ID_BYTES);
    }
    target.writeBytes(metadata);
    appendChecksum(target, startIndex, computeMask(salt, position));
    if (payload.isReadable()) {
      int payloadIndex = target.writerIndex();
      target.writeBytes(payload);
      appendChecksum(target, payloadIndex, 0);
    }
  }

  /** Encrypts, in place, a {@code record} from {@link #writeRecord} that {@code keys} cover. */
  static void encryptRecord(LogRecord record, LogKeys keys, long salt) {
    int keyId = keys.computeId(Field.PAYLOAD, record.position(), record.endPosition());
    if (keyId == LogKeys.NO_ID) {
      throw new IllegalStateException("the record at " + record.position() + " has no keys");
    }
    byte[] bytes = record.bytes();
    int offset = record.offset();
    int payloadOffset = offset + record.headerSizeBytes();
    int payloadBytes = record.getPayloadSizeBytes();
    ByteBuffer.wrap(bytes).putChar(record.getMetadataOffset() - KEY_ID_BYTES, (char) keyId);
    record.transformField(keys, Field.METADATA, bytes, record.getMetadataOffset());
    setChecksum(
        bytes,
        offset,
        record.headerSizeBytes() - CHECKSUM_BYTES,
        computeMask(salt, record.position()));
    if (payloadBytes > 0) {
      record.transformField(keys, Field.PAYLOAD, bytes, payloadOffset);
      setChecksum(bytes, payloadOffset, payloadBytes, 0);
    }
  }

  private static void setChecksum(byte[] bytes, int offset, int length, int mask) {
    INT_VIEW.set(bytes, offset + length, Checksums.computeCrc32c(bytes, offset, length) ^ mask);
  }

  /** Returns the size of a record that has neither a payload nor a superseded record. */
  static int computeUnlinkedHeaderBytes(int metadataBytes) {
    int sizeFieldBytes =
        Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(metadataBytes | 1), 7);
    return 1 + sizeFieldBytes + 1 + 1 + metadataBytes + CHECKSUM_BYTES;
  }

  /** Returns whether a record can start with {@code code}. */
  static boolean isStartCode(byte code) {
    return code == ENCRYPTED_CODE || isTypeCode(code);
  }

  private static boolean isTypeCode(byte code) {
    return code >= RecordType.COMMIT.code && code <= RecordType.PAGE.code;
  }

  /**
   * Decodes the prefix at {@code offset} without verifying it, or returns null if it is invalid.
   *
   * @param keys null if {@link #encryptRecord} has not run yet
   */
  static @Nullable LogRecord parseUnverified(
      byte[] bytes, int offset, int length, long position, @Nullable LogKeys keys) {
    boolean isEncrypted = length > 1 && bytes[offset] == ENCRYPTED_CODE;
    int typeOffset = isEncrypted ? offset + 1 : offset;
    if (length == 0 || !isTypeCode(bytes[typeOffset])) {
      return null;
    }
    int limit = offset + Math.min(length, MAX_PREFIX_BYTES);
    int payloadSizeOffset = Encoding.skipVarLong(bytes, typeOffset + 1, limit);
    int distanceOffset = Encoding.skipVarLong(bytes, payloadSizeOffset, limit);
    int prefixEndOffset = Encoding.skipVarLong(bytes, distanceOffset, limit);
    if (prefixEndOffset > limit) {
      return null;
    }
    long metadataSize = Encoding.readVarLong(bytes, typeOffset + 1);
    long payloadSize = Encoding.readVarLong(bytes, payloadSizeOffset);
    long distance = Encoding.readVarLong(bytes, distanceOffset);
    if ((metadataSize | payloadSize) < 0 || Math.max(metadataSize, payloadSize) > MAX_FIELD_BYTES) {
      return null;
    }
    int metadataOffset =
        isEncrypted ? prefixEndOffset + NONCE_BYTES + KEY_ID_BYTES : prefixEndOffset;
    int headerSize = metadataOffset - offset + (int) metadataSize + CHECKSUM_BYTES;
    return new LogRecord(
        TYPES[bytes[typeOffset] - RecordType.COMMIT.code],
        position,
        position + headerSize + (payloadSize == 0 ? 0 : payloadSize + CHECKSUM_BYTES),
        distance == 0 ? LogRecord.NO_POSITION : position - distance,
        bytes,
        offset,
        headerSize,
        (int) metadataSize,
        isEncrypted ? keys : null);
  }

  static boolean hasValidHeader(LogRecord record, long salt) {
    return wasWrittenAt(record, salt, record.position()) && record.hasKeys(Field.METADATA);
  }

  /** Returns whether the header checksum of {@code record} is the one for {@code position}. */
  static boolean wasWrittenAt(LogRecord record, long salt, long position) {
    return hasChecksum(
        record.bytes(),
        record.offset(),
        record.headerSizeBytes() - CHECKSUM_BYTES,
        computeMask(salt, position));
  }

  /** Returns the intact record of exactly {@code sizeBytes} at {@code offset}, or a gap. */
  static LogRecord parseIntact(
      byte[] bytes, int offset, int sizeBytes, long position, long salt, @Nullable LogKeys keys) {
    LogRecord record = parseUnverified(bytes, offset, sizeBytes, position, keys);
    return record != null
            && record.endPosition() == position + sizeBytes
            && hasValidHeader(record, salt)
            && record.isIntact()
        ? record
        : LogRecord.createGap(position, position + sizeBytes);
  }

  private static int computeMask(long salt, long position) {
    return (int) HashCommon.murmurHash3(salt ^ position);
  }
}
