package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import io.purgedb.model.Checksums;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unit of transmission after the handshake. Integers are big-endian, and the format version is
 * the {@link io.purgedb.model.FeatureLevels feature level}.
 *
 * <pre>
 * int32  payload length
 * int32  CRC32C of the payload
 * payload: int8 channel index, and any number of (int32 length, message); none in a heartbeat
 * </pre>
 */
final class Frame {
  /** Senders bound their pages in bytes, so only a single document can come near this size. */
  static final int MAX_MESSAGE_BYTES = 1 << 30;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int INITIAL_CAPACITY_BYTES = 16 << 10;
  private static final int FULL_BYTES = 256 << 10;
  private static final int MAX_PAYLOAD_BYTES = FULL_BYTES + Integer.BYTES + MAX_MESSAGE_BYTES;

  private Frame() {}

  static ByteBuf allocate(int channelIndex) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(INITIAL_CAPACITY_BYTES)
        .writerIndex(HEADER_BYTES)
        .writeByte(channelIndex);
  }

  /** Returns whether the next message must start a new frame. */
  static boolean isFull(ByteBuf frame) {
    return frame.writerIndex() >= FULL_BYTES;
  }

  /**
   * Appends the output of {@code encoder}. Leaves {@code frame} unchanged if the encoder throws, or
   * if the message exceeds {@link #MAX_MESSAGE_BYTES}, in which case it returns false.
   */
  static boolean appendMessage(ByteBuf frame, Consumer<ByteBuf> encoder) {
    int lengthIndex = frame.writerIndex();
    int endIndex = lengthIndex;
    try {
      encoder.accept(frame.writeInt(0));
      int length = frame.writerIndex() - lengthIndex - Integer.BYTES;
      if (length > MAX_MESSAGE_BYTES) {
        return false;
      }
      frame.setInt(lengthIndex, length);
      endIndex = frame.writerIndex();
      return true;
    } finally {
      frame.writerIndex(endIndex);
    }
  }

  /**
   * Turns {@code frame} into one that has only its last message, which starts at {@code
   * lengthIndex}, without copying it. The result takes ownership of {@code frame}.
   */
  static ByteBuf sliceLastMessage(ByteBuf frame, int lengthIndex) {
    frame.setByte(lengthIndex - 1, frame.getByte(HEADER_BYTES));
    return frame.readerIndex(lengthIndex - 1 - HEADER_BYTES).slice();
  }

  /** Writes the header of {@code frame}, and returns {@code frame}. */
  static ByteBuf finish(ByteBuf frame) {
    int length = frame.writerIndex() - HEADER_BYTES;
    return frame
        .setInt(0, length)
        .setInt(Integer.BYTES, computeChecksum(frame, HEADER_BYTES, length));
  }

  /** Consumes one frame of {@code input} and returns its payload, or null if it is incomplete. */
  static @Nullable ByteBuf readPayload(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int startIndex = input.readerIndex();
    int length = input.getInt(startIndex);
    if (length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new CorruptedFrameException(
          "payload length " + length + " is outside 0 to " + MAX_PAYLOAD_BYTES);
    }
    int missingBytes = HEADER_BYTES + length - input.readableBytes();
    if (missingBytes > 0) {
      // One allocation for a large frame, instead of a copy for every 4 MB that arrive.
      input.ensureWritable(missingBytes);
      return null;
    }
    int expectedChecksum = input.getInt(startIndex + Integer.BYTES);
    int actualChecksum = computeChecksum(input, startIndex + HEADER_BYTES, length);
    if (actualChecksum != expectedChecksum) {
      throw new CorruptedFrameException(
          "payload checksum is " + actualChecksum + ", expected " + expectedChecksum);
    }
    return input.skipBytes(HEADER_BYTES).readSlice(length);
  }

  /** Limits the readable bytes of {@code payload} to its next message, and returns their end. */
  static int enterMessage(ByteBuf payload) {
    int length = payload.readInt();
    return payload.writerIndex(payload.readerIndex() + length).writerIndex();
  }

  private static int computeChecksum(ByteBuf buffer, int index, int length) {
    return Checksums.computeCrc32c(buffer.internalNioBuffer(index, length));
  }
}
