package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.selector.Selector;
import java.math.BigInteger;
import java.time.Instant;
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
 * @param searchSelector the selector of a finished scan, with which the order confirms its
 *     suppression entry or, without one, searches for late leaves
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
    @Nullable Integer backupNumber,
    @Nullable String searchSelector) {
  /**
   * The releases before 0.3.0 compared strings as {@code _find} does, and counted nothing first.
   */
  boolean isExact() {
    return targetProduct != null;
  }

  /** The order must have a {@code selector} or a {@code searchSelector}. */
  Selector parseSelector() {
    byte[] json =
        Objects.requireNonNull(selector != null ? selector : searchSelector).getBytes(UTF_8);
    return isExact() ? Selector.parseExact(json) : Selector.parse(json);
  }

  /** Returns whether the order has a scan that is running or has succeeded. */
  boolean dependsOnScan() {
    return selector != null || (searchSelector != null && error == null);
  }

  /**
   * Returns the highest number of a backup that precedes this order by id. A release before 0.4.0
   * did not raise the backup counter, so its backup of the same second may follow its order.
   */
  int computeLastBackupNumber() {
    int number = ErasedIds.computeNumber(Instant.parse(receipt.createdAt()));
    return databaseInstance != null ? number : number - 1;
  }

  long resolveMatchLimit() {
    return maxMatchCount != null ? maxMatchCount : Long.MAX_VALUE;
  }

  boolean needsSuppressionEntry() {
    return Objects.equals(receipt.leavesOnly(), false);
  }

  /** See {@link Target#omitId}. */
  Order omitIds() {
    return new Order(
        receipt,
        targets.stream().map(Target::omitId).toList(),
        selector,
        since,
        error,
        maxMatchCount,
        isCountPending,
        targetProduct,
        databaseInstance,
        backupNumber,
        searchSelector);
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
        backupNumber,
        null);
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
        backupNumber,
        null);
  }

  /** Call it once {@code targets} are purged and the scan has reached {@code endToken}. */
  Order withScanEnd(String endToken, @Nullable Integer number) {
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
        number,
        null);
  }

  /** Call it once {@code targets} are purged. The counts and the product keep them. */
  Order withRestart(String newInstance) {
    return new Order(
        receipt,
        List.of(),
        selector != null ? selector : searchSelector,
        "0",
        error,
        maxMatchCount,
        isExact(),
        targetProduct,
        newInstance,
        null,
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
        backupNumber,
        selector);
  }

  Receipt createSavedReceipt(String time, DigestKey key) {
    return receipt.withSavedState(
        time, error, targetProduct == null ? null : key.digestTargets(targetProduct));
  }
}
