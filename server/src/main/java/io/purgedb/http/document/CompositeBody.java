package io.purgedb.http.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.http.BodySource;
import io.purgedb.http.Response;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A response body of rendered bytes, between which the data of attachments is streamed. */
final class CompositeBody implements BodySource {
  private static final byte[] NO_BYTES = {};

  private final Queue<BodySource> sources = new ArrayDeque<>();

  /** The bytes that follow {@link #sources}. */
  private ByteArrayOutputStream tail = new ByteArrayOutputStream();

  private long appendedBytes;
  private @Nullable Supplier<CompletableFuture<Boolean>> producer;

  void appendBytes(byte[] bytes) {
    tail.writeBytes(bytes);
    appendedBytes += bytes.length;
  }

  /** Returns the total size of the rendered bytes, which excludes the streamed sources. */
  long getAppendedBytes() {
    return appendedBytes;
  }

  void appendText(String text) {
    appendBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  void appendSource(BodySource source) {
    Queue<byte[]> pending = new ArrayDeque<>(List.of(takeTail()));
    sources.add(() -> completedFuture(Objects.requireNonNullElse(pending.poll(), NO_BYTES)));
    sources.add(source);
  }

  /** Appends the Base64 form of {@code source}. */
  void appendBase64(BodySource source) {
    appendSource(new Base64Source(source));
  }

  /** {@code nextBatch} runs whenever the body is drained. It returns true after its last append. */
  void setProducer(Supplier<CompletableFuture<Boolean>> nextBatch) {
    producer = nextBatch;
  }

  /** Returns a response, which has a length if nothing is streamed. */
  Response toResponse(String contentType) {
    return sources.isEmpty() && producer == null
        ? Response.create(200, contentType, takeTail())
        : Response.createStream(200, contentType, this);
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    BodySource source = sources.peek();
    if (source != null) {
      return source
          .readChunk()
          .thenCompose(
              bytes -> {
                if (bytes.length > 0) {
                  return completedFuture(bytes);
                }
                sources.remove();
                return readChunk();
              });
    }
    if (tail.size() > 0 || producer == null) {
      return completedFuture(takeTail());
    }
    return producer
        .get()
        .thenCompose(
            isLast -> {
              if (isLast) {
                producer = null;
              }
              return readChunk();
            });
  }

  private byte[] takeTail() {
    byte[] bytes = tail.toByteArray();
    tail = new ByteArrayOutputStream();
    return bytes;
  }

  /** Encodes whole groups of three bytes, so that only the end has padding. */
  private static final class Base64Source implements BodySource {
    private final BodySource source;
    private byte[] remainder = NO_BYTES;

    Base64Source(BodySource source) {
      this.source = source;
    }

    @Override
    public CompletableFuture<byte[]> readChunk() {
      return source
          .readChunk()
          .thenCompose(
              bytes -> {
                byte[] input =
                    ByteBuffer.allocate(remainder.length + bytes.length)
                        .put(remainder)
                        .put(bytes)
                        .array();
                int length = bytes.length == 0 ? input.length : input.length - input.length % 3;
                remainder = Arrays.copyOfRange(input, length, input.length);
                return length == 0 && bytes.length > 0
                    ? readChunk()
                    : completedFuture(
                        Base64.getEncoder().encode(ByteBuffer.wrap(input, 0, length)).array());
              });
    }
  }
}
