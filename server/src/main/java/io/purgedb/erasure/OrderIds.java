package io.purgedb.erasure;

import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.HexFormat;

/**
 * The ids of orders: 12 hexadecimal digits of the time, so that receipts sort by age, 4 of the
 * accepting node, and 12 random ones. Before 0.3.0 the node's digits were random too.
 */
final class OrderIds {
  private OrderIds() {}

  static String generateId(EventLoop loop, int nodeId) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(loop.getEpochMillis(), 12)
        + hex.toHexDigits(nodeId, 4)
        + hex.toHexDigits(loop.getRandom().nextLong(), 12);
  }

  static boolean isValid(String text) {
    return text.matches("[0-9a-f]{28}");
  }

  /** Returns the id with which {@code name} starts. */
  static String getPrefix(String name) {
    return name.substring(0, 28);
  }

  static String formatCreationTime(String orderId) {
    return Instant.ofEpochMilli(getEpochMillis(orderId)).toString();
  }

  static long getEpochMillis(String orderId) {
    return HexFormat.fromHexDigitsToLong(orderId, 0, 12);
  }

  static int getAcceptingNodeId(String orderId) {
    return HexFormat.fromHexDigits(orderId, 12, 16);
  }
}
