package io.purgedb.erasure;

import java.util.Collection;
import java.util.Set;

/** The orders in one unfinished state that a node coordinates. */
public record OrderBacklog(Receipt.State state, int orderCount, long oldestAgeSeconds) {
  /** Each of {@code idSets} iterates in ascending order. */
  static OrderBacklog summarizeOrders(
      Receipt.State state, Collection<Set<String>> idSets, long nowMillis) {
    long oldestMillis =
        idSets.stream()
            .flatMap(orderIds -> orderIds.stream().limit(1))
            .mapToLong(OrderIds::getEpochMillis)
            .reduce(nowMillis, Math::min);
    return new OrderBacklog(
        state, idSets.stream().mapToInt(Set::size).sum(), (nowMillis - oldestMillis) / 1000);
  }
}
