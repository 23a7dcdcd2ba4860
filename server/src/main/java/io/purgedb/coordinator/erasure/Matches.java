package io.purgedb.coordinator.erasure;

import io.purgedb.coordinator.proof.DigestKey;
import java.util.List;

/**
 * The result of a scan for one selector.
 *
 * @param matchCount exact unless it exceeds the requested bound, at which the scan ended
 * @param targets the first matches, at most {@link #MAX_TARGET_COUNT}
 * @param endToken the position in the change feed at which the scan ended
 */
record Matches(long matchCount, List<Target> targets, String endToken) {
  static final int MAX_TARGET_COUNT = 1024;

  /**
   * Returns {@code order} as counted. If {@code targets} has all matches, they are its first batch.
   */
  Order applyTo(Order order, DigestKey key) {
    Order counted = order.withFinishedCount();
    return matchCount == targets.size() ? counted.withNextBatch(targets, endToken, key) : counted;
  }
}
