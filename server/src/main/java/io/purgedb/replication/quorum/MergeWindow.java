package io.purgedb.replication.quorum;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the bytes of the bulk merges that one worker has started and not yet synced, to what its
 * disk writes in a fraction of a second. The eraser waits for the same commits, and a copy refuses
 * purges once it is a second late.
 */
final class MergeWindow {
  private record Waiter(
      long sizeBytes, long deadlineNanos, WorkClass workClass, CompletableFuture<Void> start) {}

  /** Small merges of many shards share a commit, however long that takes. */
  private static final long MIN_WINDOW_BYTES = 128 << 10;

  /** A faster merge widens the window by its size, and one of twice this duration halves it. */
  private static final long TARGET_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Keeps a merge within the timeout of its caller. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long windowBytes = MIN_WINDOW_BYTES;
  private long runningBytes;

  MergeWindow(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code merge}, which completes after its sync, in the order of the calls. */
  <T> CompletableFuture<T> runMerge(long sizeBytes, Supplier<CompletableFuture<T>> merge) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    if (waiters.isEmpty() && hasRoom(sizeBytes)) {
      runningBytes += sizeBytes;
      start.complete(null);
    } else {
      waiters.add(
          new Waiter(sizeBytes, loop.getNanos() + MAX_WAIT_NANOS, loop.getWorkClass(), start));
      loop.schedule(MAX_WAIT_NANOS, this::startWaiters);
    }
    return start.thenCompose(
        _ -> {
          long startNanos = loop.getNanos();
          return start
              .thenCompose(_ -> merge.get())
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      resizeWindow(sizeBytes, loop.getNanos() - startNanos);
                    }
                    runningBytes -= sizeBytes;
                    startWaiters();
                  });
        });
  }

  private boolean hasRoom(long sizeBytes) {
    return runningBytes == 0 || runningBytes + sizeBytes <= windowBytes;
  }

  private void resizeWindow(long sizeBytes, long durationNanos) {
    if (durationNanos > 2 * TARGET_DURATION_NANOS) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
    } else if (durationNanos < TARGET_DURATION_NANOS && !waiters.isEmpty()) {
      windowBytes += sizeBytes;
    }
  }

  private void startWaiters() {
    while (!waiters.isEmpty()
        && (hasRoom(waiters.element().sizeBytes)
            || loop.getNanos() - waiters.element().deadlineNanos >= 0)) {
      Waiter waiter = waiters.remove();
      runningBytes += waiter.sizeBytes;
      loop.execute(waiter.workClass, () -> waiter.start.complete(null));
    }
  }
}
