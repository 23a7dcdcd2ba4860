package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.model.DocumentKey;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A search of several copies of one database.
 *
 * @param afterKey only hits above it are returned, but all are counted
 * @param isCancelled whether a search for a phrase should stop reading documents
 */
public record SearchRequest(
    long indexId,
    Query query,
    @Nullable DocumentKey afterKey,
    HitLimits hitLimits,
    BooleanSupplier isCancelled) {
  public SearchRequest(
      long indexId, Query query, @Nullable DocumentKey afterKey, HitLimits hitLimits) {
    this(indexId, query, afterKey, hitLimits, () -> false);
  }

  /** Decides how many hits each copy returns. It may be called on other threads. */
  @FunctionalInterface
  public interface HitLimits {
    /**
     * Returns the limit for the shard index {@code shard} if the searched copies that share its
     * index have {@code matchCount} matches together. A higher {@code matchCount} must not raise
     * the limit.
     */
    int getHitLimit(int shard, long matchCount);
  }
}
