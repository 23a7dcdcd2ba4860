package io.purgedb.shard;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Starts the overlapping queries of one worker together. They then share a barrier, a catch-up of
 * the index and a confirmation, and find their code in the CPU cache. Batches begin when two
 * queries overlap, and continue while each has several. So those of one client start at once. See
 * journal/search-batches.md.
 */
final class QueryBatcher {
  /** Batches start at its multiples, and so at the same time on all workers of a node. */
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final EventLoop loop;
  private List<Runnable> waitingStarts = new ArrayList<>();

  /** Includes the waiting queries. */
  private int unfinishedCount;

  private boolean isScheduled;

  QueryBatcher(EventLoop loop) {
    this.loop = loop;
  }

  /** The result of {@code query} must complete on the loop. */
  <T> CompletableFuture<T> submitQuery(Supplier<CompletableFuture<T>> query) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<T> result =
        start.thenCompose(_ -> query.get()).whenComplete((_, _) -> unfinishedCount--);
    if (unfinishedCount++ == 0 && !isScheduled) {
      start.complete(null);
      return result;
    }
    scheduleBatch();
    WorkClass workClass = loop.getWorkClass();
    waitingStarts.add(() -> loop.runAs(workClass, () -> start.complete(null)));
    return result;
  }

  private void scheduleBatch() {
    if (!isScheduled) {
      isScheduled = true;
      long delayNanos = INTERVAL_NANOS - Math.floorMod(loop.getNanos(), INTERVAL_NANOS);
      // As a hand-off, the batch does not wait in the queue of one of its classes.
      loop.schedule(WorkClass.READ, delayNanos, this::startBatch);
    }
  }

  private void startBatch() {
    List<Runnable> starts = waitingStarts;
    waitingStarts = new ArrayList<>();
    isScheduled = false;
    if (starts.size() > 1) {
      scheduleBatch();
    }
    starts.forEach(Runnable::run);
  }
}
