package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Checksums;
import io.purgedb.model.Encoding;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The framing of a log record. Its version is that of the segment file.
 *
 * <pre>
 * byte     {@link RecordType} code, a value that UTF-8 text never contains
 * varint   metadata size
 * varint   payload size
 * varint   distance to the superseded record, or 0
 * bytes    metadata
 * int      CRC32C of the above, XOR a hash of the log's salt and the record's position
 * bytes    payload
 * int      CRC32C of the payload; absent if the payload is empty
 * </pre>
 *
 * <p>Erasure overwrites the last two fields and never the header, so zeros do not end a replay.
 */
public final class RecordFormat {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The largest size of the fields before the metadata. */
  static final int MAX_PREFIX_BYTES = 1 + 5 + 5 + 10;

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

  /** Appends a record to the heap buffer {@code target}, consuming both source buffers. */
  static void writeRecord(
      ByteBuf target,
      long salt,
      long position,
      RecordType type,
      long previousPosition,
      ByteBuf metadata,
      ByteBuf payload) {
    if (Math.max(metadata.readableBytes(), payload.readableBytes()) > MAX_FIELD_BYTES) {
      throw new IllegalArgumentException("a record field exceeds " + MAX_FIELD_BYTES + " bytes");
    }
    int startIndex = target.writerIndex();
    target.writeByte(type.code);
    Encoding.writeVarLong(target, metadata.readableBytes());
    Encoding.writeVarLong(target, payload.readableBytes());
    Encoding.writeVarLong(
        target, previousPosition == LogRecord.NO_POSITION ? 0 : position - previousPosition);
    target.writeBytes(metadata);
    appendChecksum(target, startIndex, computeMask(salt, position));
    if (payload.isReadable()) {
      int payloadIndex = target.writerIndex();
      target.writeBytes(payload);
      appendChecksum(target, payloadIndex, 0);
    }
  }

  /** Returns the size of a record that has neither a payload nor a superseded record. */
  static int computeUnlinkedHeaderBytes(int metadataBytes) {
    int sizeFieldBytes =
        Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(metadataBytes | 1), 7);
    return 1 + sizeFieldBytes + 1 + 1 + metadataBytes + CHECKSUM_BYTES;
  }

  static boolean isTypeCode(byte code) {
    return code >= RecordType.COMMIT.code && code <= RecordType.PAGE.code;
  }

  /**
   * Decodes the prefix at {@code offset} without verifying it, or returns null if it is invalid.
   */
  static @Nullable LogRecord parseUnverified(byte[] bytes, int offset, int length, long position) {
    if (length == 0 || !isTypeCode(bytes[offset])) {
      return null;
    }
    int limit = offset + Math.min(length, MAX_PREFIX_BYTES);
    int payloadSizeOffset = Encoding.skipVarLong(bytes, offset + 1, limit);
    int distanceOffset = Encoding.skipVarLong(bytes, payloadSizeOffset, limit);
    int metadataOffset = Encoding.skipVarLong(bytes, distanceOffset, limit);
    if (metadataOffset > limit) {
      return null;
    }
    long metadataSize = Encoding.readVarLong(bytes, offset + 1);
    long payloadSize = Encoding.readVarLong(bytes, payloadSizeOffset);
    long distance = Encoding.readVarLong(bytes, distanceOffset);
    if ((metadataSize | payloadSize) < 0 || Math.max(metadataSize, payloadSize) > MAX_FIELD_BYTES) {
      return null;
    }
    int headerSize = metadataOffset - offset + (int) metadataSize + CHECKSUM_BYTES;
    return new LogRecord(
        TYPES[bytes[offset] - RecordType.COMMIT.code],
        position,
        position + headerSize + (payloadSize == 0 ? 0 : payloadSize + CHECKSUM_BYTES),
        distance == 0 ? LogRecord.NO_POSITION : position - distance,
        bytes,
        offset,
        headerSize,
        (int) metadataSize);
  }

  static boolean hasValidHeader(LogRecord record, long salt) {
    return wasWrittenAt(record, salt, record.position());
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
  static LogRecord parseIntact(byte[] bytes, int offset, int sizeBytes, long position, long salt) {
    LogRecord record = parseUnverified(bytes, offset, sizeBytes, position);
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
