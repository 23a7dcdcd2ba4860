package io.purgedb.erasure;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts to purge the retained targets of an order have recorded for {@link
 * MissingTargets}. The lists hold keyed hashes, are sorted and only grow.
 *
 * @param unrelatedHoldHashes the holds by selector or partition that covered no target
 * @param missingStateHashes only release 0.6.0 adds to it, and needs it after a rollback
 * @param revertedStateHashes as {@code missingStateHashes}
 */
record HoldFindings(
    List<Long> unrelatedHoldHashes, List<Long> missingStateHashes, List<Long> revertedStateHashes) {
  HoldFindings {
    unrelatedHoldHashes = unrelatedHoldHashes.stream().sorted().distinct().toList();
    missingStateHashes = missingStateHashes.stream().sorted().distinct().toList();
    revertedStateHashes = revertedStateHashes.stream().sorted().distinct().toList();
  }

  static @Nullable HoldFindings mergeFindings(
      @Nullable HoldFindings first, @Nullable HoldFindings second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return new HoldFindings(
        concatenateLists(first.unrelatedHoldHashes, second.unrelatedHoldHashes),
        concatenateLists(first.missingStateHashes, second.missingStateHashes),
        concatenateLists(first.revertedStateHashes, second.revertedStateHashes));
  }

  private static List<Long> concatenateLists(List<Long> first, List<Long> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
