package io.purgedb.coordinator.erasure;

import io.purgedb.coordinator.proof.DigestKey;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an order needs until it is saved. It has only keys and hashes, except for the selector of a
 * {@code leaves_only} order.
 *
 * @param order the first record, whose counts include {@code targets} as not purged
 * @param targets the documents to purge, before any batch
 * @param selector the JSON text of the rule's selector, or null for an order by ids
 * @param maxMatchCount the bound on the matches of {@code selector}
 * @param targetProduct {@link DigestKey#multiplyIds} of the counted targets, or null for an order
 *     without digests
 * @param databaseInstance identifies the database that accepted the order; null if that is unknown
 * @param holdVersion that of the legal holds which preceded the order; null before 0.5.0
 */
record OrderRequest(
    OrderRecord order,
    List<Target> targets,
    @Nullable String selector,
    long maxMatchCount,
    @Nullable BigInteger targetProduct,
    @Nullable String databaseInstance,
    @Nullable Long holdVersion) {
  long getHoldVersion() {
    return Objects.requireNonNullElse(holdVersion, 0L);
  }

  /** The order must have a selector. */
  ScanRequest createScanRequest() {
    return new ScanRequest(
        order.getId(),
        Objects.requireNonNull(selector),
        order.submission().isLeavesOnly(),
        Math.clamp(maxMatchCount, 0, ErasureService.MAX_TARGET_COUNT),
        order.submission().partition(),
        getHoldVersion());
  }

  /** Returns the outcome once {@code targets} are purged. */
  OrderRecord.Outcome computeOutcome(DigestKey key) {
    return order
        .outcome()
        .withAllPurged(0, targetProduct == null ? null : key.digestTargets(targetProduct));
  }
}
