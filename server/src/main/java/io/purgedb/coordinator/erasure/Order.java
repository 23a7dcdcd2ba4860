package io.purgedb.coordinator.erasure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The confidential part of an erasure order. A target is stored here before it is purged.
 *
 * @param receipt its counts include {@code targets}, and count them as not purged
 * @param targets every id of an order by ids, or the latest batch of a selector's matches
 * @param selector its JSON text, or null if there is nothing left to scan
 * @param since the position in the change feed after {@code targets}
 * @param error see {@link Receipt#error}
 */
record Order(
    Receipt receipt,
    List<Target> targets,
    @Nullable String selector,
    String since,
    @Nullable String error) {
  Order withNextBatch(List<Target> nextTargets, String nextSince) {
    long count = receipt.targetCount() + nextTargets.size();
    return new Order(
        receipt.withCounts(count, count, receipt.targetCount()),
        nextTargets,
        selector,
        nextSince,
        null);
  }

  Order withFinishedScan(@Nullable String scanError) {
    return new Order(receipt, List.of(), null, since, scanError);
  }
}
