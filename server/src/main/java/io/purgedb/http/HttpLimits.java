package io.purgedb.http;

import java.time.Duration;

/**
 * The bounds of one server. It closes excess connections at once, and answers excess requests and
 * bytes with 503.
 *
 * @param maxInFlightBytes bounds the buffered request bodies and the responses that clients have
 *     not read yet
 * @param idleTimeout how long a connection may wait for its client: for a complete request head,
 *     for more of a request body, or for room in the socket
 */
public record HttpLimits(
    int maxConnectionCount,
    int maxInFlightRequestCount,
    long maxInFlightBytes,
    Duration idleTimeout) {
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          16_384,
          8_192,
          Math.max(96 << 20, Runtime.getRuntime().maxMemory() / 8),
          Duration.ofMinutes(2));

  /** Bounds the waiting change feeds, so that they leave connections for other requests. */
  int getMaxFeedCount() {
    return maxConnectionCount - maxConnectionCount / 4;
  }
}
