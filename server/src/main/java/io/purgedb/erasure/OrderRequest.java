package io.purgedb.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.model.ShardSplit;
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
 * @param sparesMatches true if the order only stores a released rule, which never applies to the
 *     documents that match it now; null otherwise
 * @param previewToken if not null, the order is cancelled unless its matches have this token
 */
record OrderRequest(
    OrderRecord order,
    List<Target> targets,
    @Nullable String selector,
    long maxMatchCount,
    @Nullable BigInteger targetProduct,
    @Nullable String databaseInstance,
    @Nullable Long holdVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean sparesMatches,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String previewToken) {
  OrderRequest(
      OrderRecord order,
      List<Target> targets,
      @Nullable String selector,
      long maxMatchCount,
      @Nullable BigInteger targetProduct,
      @Nullable String databaseInstance,
      @Nullable Long holdVersion) {
    this(
        order,
        targets,
        selector,
        maxMatchCount,
        targetProduct,
        databaseInstance,
        holdVersion,
        null,
        null);
  }

  OrderRequest withSparedMatches() {
    return new OrderRequest(
        order,
        targets,
        selector,
        maxMatchCount,
        targetProduct,
        databaseInstance,
        holdVersion,
        true,
        previewToken);
  }

  OrderRequest withPreviewToken(@Nullable String token) {
    return new OrderRequest(
        order,
        targets,
        selector,
        maxMatchCount,
        targetProduct,
        databaseInstance,
        holdVersion,
        sparesMatches,
        token);
  }

  boolean purgesMatches() {
    return sparesMatches == null;
  }

  long getHoldVersion() {
    return Objects.requireNonNullElse(holdVersion, 0L);
  }

  /**
   * Returns whether the order can run in {@code database}, which may have more shards. A selector
   * order then needs the {@link ReshardedOrders conversion} of its decision.
   */
  boolean isValidIn(DatabaseInfo database) {
    ShardSplit split = createSplit(database);
    return split.isIdentity()
        || (selector == null && ShardSplit.canSplit(split.shardCount(), split.newShardCount()));
  }

  /**
   * Returns at least how many of the order's counted targets are purged once the first {@code
   * endIndex} elements of {@code targets} are. After a reshard, those include further keys of
   * absent ids.
   */
  long countPurgedTargets(int endIndex) {
    OrderRecord.Outcome outcome = order.outcome();
    int furtherKeyCount =
        Math.clamp(targets.size() - (outcome.targetCount() - outcome.purgedCount()), 0, endIndex);
    return outcome.purgedCount() + endIndex - furtherKeyCount;
  }

  /** Returns a range of the targets, each under every key that it can have in {@code database}. */
  List<Target> listTargets(DatabaseInfo database, int startIndex, int endIndex) {
    ShardSplit split = createSplit(database);
    return targets.subList(startIndex, endIndex).stream()
        .flatMap(target -> target.listSuccessors(split).stream())
        .toList();
  }

  /** Returns the conversion from the keys of this request to those of {@code database}. */
  ShardSplit createSplit(DatabaseInfo database) {
    return new ShardSplit(
        database.hashKey(),
        Objects.requireNonNullElse(order.submission().shardCount(), database.getShardCount()),
        database.getShardCount());
  }

  /**
   * Returns the request with the shards of {@code database}, and {@code newTargets} for its keys.
   */
  OrderRequest convertRequest(DatabaseInfo database, List<Target> newTargets) {
    return new OrderRequest(
        order.withShardCount(database.getShardCount()),
        newTargets,
        selector,
        maxMatchCount,
        targetProduct,
        databaseInstance,
        holdVersion,
        sparesMatches,
        previewToken);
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
