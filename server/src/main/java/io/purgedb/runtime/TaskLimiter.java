package io.purgedb.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs asynchronous tasks of one event loop in order, a limited number at a time. */
public final class TaskLimiter {
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private final ArrayDeque<Runnable> urgentQueue = new ArrayDeque<>(0);
  private final int maxRunningCount;
  private int runningCount;
  private boolean isDraining;

  public TaskLimiter(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  public int getQueuedCount() {
    return queue.size() + urgentQueue.size();
  }

  public boolean isIdle() {
    return runningCount == 0;
  }

  /** Runs {@code task} now if the limit allows it. The caller bounds the number of its tasks. */
  public <T> CompletableFuture<T> submitTask(Supplier<CompletableFuture<T>> task) {
    return submitTask(false, task);
  }

  /** As the other overload. An urgent task precedes the waiting tasks that are not urgent. */
  public <T> CompletableFuture<T> submitTask(
      boolean isUrgent, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<T> result =
        start
            .thenCompose(ignored -> task.get())
            .whenComplete(
                (value, failure) -> {
                  runningCount--;
                  drainQueue();
                });
    (isUrgent ? urgentQueue : queue).add(() -> start.complete(null));
    drainQueue();
    return result;
  }

  private void drainQueue() {
    if (!isDraining) {
      isDraining = true;
      while (runningCount < maxRunningCount && getQueuedCount() > 0) {
        runningCount++;
        (urgentQueue.isEmpty() ? queue : urgentQueue).remove().run();
      }
      isDraining = false;
    }
  }
}
