package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.selector.Selector;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Counts the matches of a selector in one scan, and purges nothing. */
final class MatchCounter {
  /** Up to this many matches are retained, which saves their order a second scan. */
  private static final int MAX_RETAINED_COUNT = 1024;

  private final TargetFinder finder;
  private final Selector selector;
  private final ChangeFeed scan;
  private final Set<Target> retainedTargets = new LinkedHashSet<>();
  private long matchCount;

  private MatchCounter(TargetFinder finder, Selector selector, ChangeFeed scan) {
    this.finder = finder;
    this.selector = selector;
    this.scan = scan;
  }

  /** Scans to the end, or until the count exceeds {@code maxMatchCount} or {@code isTimedOut}. */
  static CompletableFuture<MatchCounter> countMatches(
      TargetFinder finder, Selector selector, long maxMatchCount, BooleanSupplier isTimedOut) {
    return finder
        .openScan(selector, "0")
        .thenCompose(
            scan ->
                new MatchCounter(finder, selector, scan).continueScan(maxMatchCount, isTimedOut));
  }

  long getMatchCount() {
    return matchCount;
  }

  List<String> listSampleIds(int limit) {
    return retainedTargets.stream().limit(limit).map(Target::id).toList();
  }

  /** Returns {@code order} as counted, or unchanged if the scan is incomplete. */
  Order applyTo(Order order, DigestKey key) {
    if (!scan.isFinished()) {
      return order;
    }
    Order counted = order.withFinishedCount();
    return matchCount == retainedTargets.size()
        ? counted.withNextBatch(
            List.copyOf(retainedTargets), new String(scan.formatToken(), UTF_8), key)
        : counted;
  }

  private CompletableFuture<MatchCounter> continueScan(
      long maxMatchCount, BooleanSupplier isTimedOut) {
    if (scan.isFinished() || matchCount > maxMatchCount || isTimedOut.getAsBoolean()) {
      return completedFuture(this);
    }
    return finder
        .readMatches(scan, selector)
        .thenCompose(
            targets -> {
              targets.forEach(this::addMatch);
              return continueScan(maxMatchCount, isTimedOut);
            });
  }

  private void addMatch(Target target) {
    if (!retainedTargets.contains(target) && ++matchCount <= MAX_RETAINED_COUNT) {
      retainedTargets.add(target);
    }
  }
}
