package io.purgedb.coordinator.erasure;

import io.purgedb.coordinator.proof.DigestKey;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The confidential part of an erasure order. A target is stored here before it is purged.
 *
 * @param receipt its counts include {@code targets}, and count them as not purged
 * @param targets every id of an order by ids, or the latest batch of a selector's matches
 * @param selector its JSON text, or null if there is nothing left to scan
 * @param since the position in the change feed after {@code targets}
 * @param error see {@link Receipt#error}
 * @param maxMatchCount the bound on the matches of {@code selector}, or null for none
 * @param isCountPending true until the matches are known to be within the bound; null before 0.3.0
 * @param targetProduct {@link DigestKey#multiplyIds} of all targets so far; null before 0.3.0
 * @param databaseInstance identifies the database that the order counts and scans; null before
 *     0.4.0
 * @param backupNumber the number for the order's suppression entry, once its scan has ended
 */
record Order(
    Receipt receipt,
    List<Target> targets,
    @Nullable String selector,
    String since,
    @Nullable String error,
    @Nullable Long maxMatchCount,
    @Nullable Boolean isCountPending,
    @Nullable BigInteger targetProduct,
    @Nullable String databaseInstance,
    @Nullable Integer backupNumber) {
  long resolveMatchLimit() {
    return maxMatchCount != null ? maxMatchCount : Long.MAX_VALUE;
  }

  boolean needsSuppressionEntry() {
    return Objects.equals(receipt.leavesOnly(), false);
  }

  Order withFinishedCount() {
    return new Order(
        receipt,
        targets,
        selector,
        since,
        error,
        maxMatchCount,
        false,
        targetProduct,
        databaseInstance,
        backupNumber);
  }

  /** Takes about 20 microseconds for each of {@code nextTargets}. */
  Order withNextBatch(List<Target> nextTargets, String nextSince, DigestKey key) {
    long count = receipt.targetCount() + nextTargets.size();
    return new Order(
        receipt.withCounts(count, count, receipt.targetCount()),
        nextTargets,
        selector,
        nextSince,
        null,
        maxMatchCount,
        isCountPending,
        targetProduct == null
            ? null
            : key.multiplyIds(targetProduct, nextTargets.stream().map(Target::id).toList()),
        databaseInstance,
        backupNumber);
  }

  /** Call it once {@code targets} are purged and the scan has reached {@code endToken}. */
  Order withBackupNumber(int number, String endToken) {
    return new Order(
        receipt,
        List.of(),
        selector,
        endToken,
        error,
        maxMatchCount,
        isCountPending,
        targetProduct,
        databaseInstance,
        number);
  }

  /** Call it once {@code targets} are purged. The counts and the product keep them. */
  Order withRestart(String newInstance) {
    return new Order(
        receipt,
        List.of(),
        selector,
        "0",
        error,
        maxMatchCount,
        true,
        targetProduct,
        newInstance,
        null);
  }

  Order withFinishedScan(@Nullable String scanError) {
    return new Order(
        receipt,
        List.of(),
        null,
        since,
        scanError,
        maxMatchCount,
        false,
        targetProduct,
        databaseInstance,
        backupNumber);
  }

  Receipt createSavedReceipt(String time, DigestKey key) {
    return receipt.withSavedState(
        time, error, targetProduct == null ? null : key.digestTargets(targetProduct));
  }
}
