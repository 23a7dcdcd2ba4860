package io.purgedb.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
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
  /** An idle connection with a waiting feed takes less than a tenth of this. */
  private static final int HEAP_BYTES_PER_CONNECTION = 96 << 10;

  public static final HttpLimits DEFAULT =
      new HttpLimits(
          computeMaxConnectionCount(), 8_192, Duration.ofSeconds(10), Duration.ofMinutes(2));

  /** Stays below the limit of open files, so that feeds cannot take every connection. */
  private static int computeMaxConnectionCount() {
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Math.clamp(
        Math.min(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION,
            descriptorCount - descriptorCount / 4),
        16_384,
        1 << 20);
  }

  public HttpLimits withIdleTimeout(Duration timeout) {
    return new HttpLimits(maxConnectionCount, maxInFlightRequestCount, memoryTimeout, timeout);
  }

  /** Bounds the waiting change feeds, so that they leave connections for other requests. */
  int getMaxFeedCount() {
    return maxConnectionCount - maxConnectionCount / 4;
  }
}
