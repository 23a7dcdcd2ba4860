package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.model.DatabaseException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Collects a request body in one array, and reserves its growth beyond the expected size. */
final class BufferedBody extends BodyReceiver {
  private static final byte[] NO_BYTES = {};
  private static final int MAX_INLINE_SIZE_BYTES = 64 << 10;
  private static final int INFLATE_BUFFER_BYTES = 16 << 10;

  private final IntConsumer reserveBytes;
  private final boolean isCompressed;
  private byte[] bytes;
  private int size;

  BufferedBody(
      int expectedSizeBytes,
      int maxSizeBytes,
      @Nullable String contentEncoding,
      IntConsumer reserveBytes) {
    super(maxSizeBytes);
    this.reserveBytes = reserveBytes;
    isCompressed = contentEncoding != null && !contentEncoding.equalsIgnoreCase("identity");
    if (isCompressed
        && !"gzip".equalsIgnoreCase(contentEncoding)
        && !"x-gzip".equalsIgnoreCase(contentEncoding)) {
      throw new DatabaseException(415, "bad_content_type", "Content-Encoding must be gzip.");
    }
    bytes = expectedSizeBytes == 0 ? NO_BYTES : new byte[expectedSizeBytes];
  }

  @Override
  boolean isReady() {
    return true;
  }

  @Override
  void consume(ByteBuf content, boolean isLast) {
    int length = content.readableBytes();
    if (length > 0) {
      ensureCapacity(size + length);
      content.readBytes(bytes, size, length);
      size += length;
    }
  }

  /** Returns whether decompressing or parsing the body could delay other requests of the loop. */
  boolean needsBackgroundThread() {
    return isCompressed || size > MAX_INLINE_SIZE_BYTES;
  }

  /** Returns the decompressed body. Call it once, after the last content. */
  byte[] decode(@Nullable String expectedMd5) {
    if (expectedMd5 != null) {
      MessageDigest digest = AttachmentUpload.createMd5();
      digest.update(bytes, 0, size);
      ContentMd5.checkDigest(expectedMd5, digest);
    }
    if (isCompressed && size > 0) {
      decompressBody();
    }
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private void decompressBody() {
    InputStream compressed = new ByteArrayInputStream(bytes, 0, size);
    bytes = NO_BYTES;
    size = 0;
    byte[] buffer = new byte[INFLATE_BUFFER_BYTES];
    try (InputStream input = StrictGzipStream.openStream(compressed)) {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        checkSize((long) size + length, maxSizeBytes);
        consume(Unpooled.wrappedBuffer(buffer, 0, length), false);
      }
    } catch (IOException exception) {
      throw DatabaseException.createBadRequest("The request body is not valid gzip data.");
    }
  }

  private void ensureCapacity(int minCapacity) {
    if (minCapacity > bytes.length) {
      int capacity = Math.clamp(2L * bytes.length, minCapacity, maxSizeBytes);
      reserveBytes.accept(capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }
}
