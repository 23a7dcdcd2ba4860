package io.purgedb.http;

import java.util.concurrent.CompletableFuture;

/**
 * A request or response body that its consumer reads chunk by chunk, which gives backpressure. The
 * consumer has at most one read pending. A future may complete on any thread.
 */
@FunctionalInterface
public interface BodySource {
  /** Returns the next bytes, or an empty array at the end of the body. */
  CompletableFuture<byte[]> readChunk();

  /**
   * Releases the source. The server calls it exactly once for a response body, on the connection's
   * loop: at the end, after a failure, or when the client disconnects, even with a read pending.
   */
  default void close() {}

  /** Returns whether this response body mostly waits, and so is not a request in flight. */
  default boolean isFeed() {
    return false;
  }

  /** Returns true if the next chunk is known to be the empty one. */
  default boolean isExhausted() {
    return false;
  }
}
