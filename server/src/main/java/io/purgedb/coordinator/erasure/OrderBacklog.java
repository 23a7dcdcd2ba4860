package io.purgedb.coordinator.erasure;

import java.util.HexFormat;
import java.util.SortedSet;

/** The orders in one unfinished state that a node coordinates. */
public record OrderBacklog(Receipt.State state, int orderCount, long oldestAgeSeconds) {
  static OrderBacklog summarizeOrders(
      Receipt.State state, SortedSet<String> orderIds, long nowMillis) {
    long oldestMillis =
        orderIds.isEmpty() ? nowMillis : HexFormat.fromHexDigitsToLong(orderIds.first(), 0, 12);
    return new OrderBacklog(state, orderIds.size(), Math.max(0, nowMillis - oldestMillis) / 1000);
  }
}
