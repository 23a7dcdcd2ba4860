package io.purgedb.http;

import org.jspecify.annotations.Nullable;

/** Is told of each response, on the connection's loop. It must not block. */
@FunctionalInterface
public interface RequestObserver {
  /**
   * Records one response.
   *
   * @param route null if the request matched none
   * @param durationNanos from the arrival of the request's head to the response's last byte, or to
   *     the start of a feed
   */
  void observeResponse(@Nullable Route route, int status, long durationNanos);
}
