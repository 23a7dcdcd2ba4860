package io.purgedb.http;

import java.time.Duration;

/**
 * The bounds of one server. It closes excess connections at once, and answers excess requests with
 * 503.
 *
 * @param maxInFlightRequestCount applies to each work class
 * @param memoryTimeout how long a request may wait for memory before its handler starts
 * @param idleTimeout how long a connection may wait for its client: for a complete request head,
 *     for more of a request body, or for room in the socket
 */
public record HttpLimits(
    int maxConnectionCount,
    int maxInFlightRequestCount,
    Duration memoryTimeout,
    Duration idleTimeout) {
  public static final HttpLimits DEFAULT =
      new HttpLimits(16_384, 8_192, Duration.ofSeconds(10), Duration.ofMinutes(2));

  /** Bounds the waiting change feeds, so that they leave connections for other requests. */
  int getMaxFeedCount() {
    return maxConnectionCount - maxConnectionCount / 4;
  }
}
