package io.purgedb.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object whose {@code results} are the bodies of responses, which start one after the other.
 */
public final class ResultSequence implements BodySource {
  private static final String HEADER = "{\"results\":[";

  private final Iterator<Supplier<CompletableFuture<Response>>> queries;

  /** Goes with the next bytes, so that a failure of the first query sets the status. */
  private String separator = HEADER;

  private volatile @Nullable BodySource source;
  private boolean isExhausted;

  public ResultSequence(Iterator<Supplier<CompletableFuture<Response>>> queries) {
    this.queries = queries;
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    BodySource current = source;
    if (current != null) {
      return current
          .readChunk()
          .thenCompose(
              chunk -> {
                if (chunk.length > 0) {
                  return prependSeparator(chunk, chunk.length, "");
                }
                close();
                separator = ",";
                return readChunk();
              });
    }
    if (queries.hasNext()) {
      return queries
          .next()
          .get()
          .thenCompose(
              response -> {
                source = response.source;
                return response.source != null
                    ? readChunk()
                    : prependSeparator(response.body, response.bodySizeBytes, ",");
              });
    }
    String trailer = isExhausted ? "" : (separator.equals(HEADER) ? HEADER : "") + "]}\n";
    isExhausted = true;
    return completedFuture(trailer.getBytes(UTF_8));
  }

  @Override
  public void close() {
    BodySource current = source;
    source = null;
    if (current != null) {
      current.close();
    }
  }

  private CompletableFuture<byte[]> prependSeparator(
      byte[] bytes, int length, String nextSeparator) {
    byte[] prefix = separator.getBytes(UTF_8);
    separator = nextSeparator;
    return completedFuture(
        ByteBuffer.allocate(prefix.length + length).put(prefix).put(bytes, 0, length).array());
  }
}
