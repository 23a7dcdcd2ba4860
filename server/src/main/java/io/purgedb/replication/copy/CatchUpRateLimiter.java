package io.purgedb.replication.copy;

import java.util.concurrent.CompletableFuture;

/** Delays the fetches of one catch-up step. */
@FunctionalInterface
public interface CatchUpRateLimiter {
  /** Completes, in the step's work class, when {@code copy} may fetch {@code itemCount} items. */
  CompletableFuture<Void> acquirePermits(ShardCopy copy, int itemCount);
}
