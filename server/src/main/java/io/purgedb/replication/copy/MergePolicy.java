package io.purgedb.replication.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a merge of a peer's document.
 *
 * @param mayUseReserve whether a small amount may be stored below the disk reserve
 * @param rateLimiter delays the fetches of catch-up; null for all other merges
 * @param isRestore whether the document comes from a backup, so that no peer can confirm its stamps
 */
public record MergePolicy(
    boolean mayUseReserve, @Nullable CatchUpRateLimiter rateLimiter, boolean isRestore) {
  public static final MergePolicy DEFAULT = new MergePolicy(false, null);
  public static final MergePolicy USING_RESERVE = new MergePolicy(true, null);
  public static final MergePolicy RESTORE = new MergePolicy(false, null, true);

  public MergePolicy(boolean mayUseReserve, @Nullable CatchUpRateLimiter rateLimiter) {
    this(mayUseReserve, rateLimiter, false);
  }

  /** Completes when {@code copy} may fetch {@code itemCount} more documents or chunks. */
  public CompletableFuture<Void> acquirePermits(ShardCopy copy, int itemCount) {
    return rateLimiter == null
        ? completedFuture(null)
        : rateLimiter.acquirePermits(copy, itemCount);
  }
}
