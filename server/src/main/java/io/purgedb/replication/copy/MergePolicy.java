package io.purgedb.replication.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a merge of a peer's document.
 *
 * @param mayUseReserve whether a small amount may be stored below the disk reserve
 * @param rateLimiter delays the fetches of catch-up; null for all other merges
 */
public record MergePolicy(boolean mayUseReserve, @Nullable CatchUpRateLimiter rateLimiter) {
  public static final MergePolicy DEFAULT = new MergePolicy(false, null);
  public static final MergePolicy USING_RESERVE = new MergePolicy(true, null);

  /** Completes when {@code copy} may fetch {@code itemCount} more documents or chunks. */
  public CompletableFuture<Void> acquirePermits(ShardCopy copy, int itemCount) {
    return rateLimiter == null
        ? completedFuture(null)
        : rateLimiter.acquirePermits(copy, itemCount);
  }
}
