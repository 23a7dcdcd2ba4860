package io.purgedb.cluster.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.raft.StateFile.CorruptFileException;
import io.purgedb.model.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a {@link StateFile}, big-endian. A small value is stored as a CRC-32C of the rest
 * of the file (4 bytes), the version 1 (4), and the value.
 *
 * <p>A large value and each later change are <em>frames</em>: a CRC-32C of the next three fields
 * (4), the version 2 (4), the size of the body (4), the body, and zeros up to a multiple of 4 KiB,
 * so that a torn write damages no earlier frame.
 */
final class StateFileFormat {
  private static final int PLAIN_VERSION = 1;
  private static final int FRAME_VERSION = 2;
  private static final int PLAIN_HEADER_BYTES = 8;
  private static final int FRAME_HEADER_BYTES = 12;
  private static final int BLOCK_BYTES = 4096;

  private StateFileFormat() {}

  static ByteBuffer encodePlain(byte[] body) {
    ByteBuf content = Unpooled.buffer().writeInt(0).writeInt(PLAIN_VERSION).writeBytes(body);
    return content.setInt(0, computeChecksum(content)).nioBuffer();
  }

  static ByteBuffer encodeFrame(byte[] body) {
    ByteBuf frame = Unpooled.buffer(getFrameSize(body.length));
    frame.writeInt(0).writeInt(FRAME_VERSION).writeInt(body.length).writeBytes(body);
    return frame.setInt(0, computeChecksum(frame)).writeZero(frame.writableBytes()).nioBuffer();
  }

  /** Returns the value and the changes in {@code content}, without a torn last change. */
  static List<ByteBuf> decodeBodies(Path path, ByteBuf content) throws IOException {
    if (content.readableBytes() < PLAIN_HEADER_BYTES) {
      throw new CorruptFileException(path, "it has only " + content.readableBytes() + " bytes");
    }
    if (findBody(content, 0) != null) {
      return decodeFrames(path, content);
    }
    int actualChecksum = computeChecksum(content);
    int expectedChecksum = content.readInt();
    if (actualChecksum != expectedChecksum) {
      throw new CorruptFileException(
          path, "its checksum is %08x, expected %08x".formatted(actualChecksum, expectedChecksum));
    }
    int version = content.readInt();
    if (version != PLAIN_VERSION) {
      throw new IOException(path + " has format version " + version + ", expected 1 or 2");
    }
    return List.of(content);
  }

  private static List<ByteBuf> decodeFrames(Path path, ByteBuf content) throws IOException {
    List<ByteBuf> bodies = new ArrayList<>();
    int expectedOffset = 0;
    for (int offset = 0;
        offset < content.writerIndex();
        offset = Math.max(expectedOffset, offset + BLOCK_BYTES)) {
      ByteBuf body = findBody(content, offset);
      if (body != null) {
        if (offset != expectedOffset) {
          throw new CorruptFileException(path, "the frame at " + expectedOffset + " is damaged");
        }
        bodies.add(body);
        expectedOffset += getFrameSize(body.readableBytes());
      }
    }
    return bodies;
  }

  private static @Nullable ByteBuf findBody(ByteBuf content, int offset) {
    int maxBodyBytes = content.writerIndex() - offset - FRAME_HEADER_BYTES;
    if (maxBodyBytes < 0 || content.getInt(offset + Integer.BYTES) != FRAME_VERSION) {
      return null;
    }
    int bodyBytes = content.getInt(offset + PLAIN_HEADER_BYTES);
    return bodyBytes >= 0
            && bodyBytes <= maxBodyBytes
            && content.getInt(offset)
                == computeChecksum(content.slice(offset, FRAME_HEADER_BYTES + bodyBytes))
        ? content.slice(offset + FRAME_HEADER_BYTES, bodyBytes)
        : null;
  }

  private static int getFrameSize(int bodyBytes) {
    return Math.ceilDiv(FRAME_HEADER_BYTES + bodyBytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  private static int computeChecksum(ByteBuf content) {
    return Checksums.computeCrc32c(
        content.nioBuffer(Integer.BYTES, content.writerIndex() - Integer.BYTES));
  }
}
