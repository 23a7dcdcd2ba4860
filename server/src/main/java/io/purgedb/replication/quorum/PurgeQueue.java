package io.purgedb.replication.quorum;

import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs a worker's purges of one document in sequence. Concurrent ones would invalidate each other's
 * proposals, and each would be evaluated again after every other.
 */
public final class PurgeQueue {
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Map<DocumentKey, Queue<CompletableFuture<Void>>> waitersByKey = new HashMap<>();

  public PurgeQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts {@code purge} once the earlier purges of {@code key} have succeeded, or one failed. */
  public <R> CompletableFuture<R> submitPurge(
      DocumentKey key, Supplier<CompletableFuture<R>> purge) {
    boolean isFirst = !waitersByKey.containsKey(key);
    Queue<CompletableFuture<Void>> waiters =
        waitersByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(0));
    CompletableFuture<Void> permit = new CompletableFuture<>();
    CompletableFuture<R> result = permit.thenCompose(_ -> purge.get());
    result.whenComplete((_, failure) -> releaseWaiters(key, waiters, failure != null));
    if (isFirst) {
      permit.complete(null);
    } else {
      waiters.add(permit);
      loop.schedule(QUEUE_TIMEOUT_NANOS, () -> permit.complete(null));
    }
    return result;
  }

  /** A failure releases all {@code waiters}, so that their timeouts do not accumulate. */
  private void releaseWaiters(
      DocumentKey key, Queue<CompletableFuture<Void>> waiters, boolean hasFailed) {
    if (hasFailed || waiters.isEmpty()) {
      waitersByKey.remove(key, waiters);
      waiters.forEach(this::grantPermit);
      waiters.clear();
    } else {
      grantPermit(waiters.remove());
    }
  }

  private void grantPermit(CompletableFuture<Void> permit) {
    loop.execute(() -> permit.complete(null));
  }
}
