package io.purgedb.runtime;

import io.purgedb.runtime.scheduler.TenantIds;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs asynchronous tasks of one event loop in order, a limited number at a time. */
public final class TaskLimiter {
  /** In the order of their turns. No queue is empty. */
  private final SequencedMap<Long, ArrayDeque<Runnable>> queuesByTenantId = new LinkedHashMap<>();

  private final ArrayDeque<Runnable> urgentQueue = new ArrayDeque<>(0);
  private final int maxRunningCount;
  private int queuedCount;
  private int runningCount;
  private boolean isDraining;

  public TaskLimiter(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  public int getQueuedCount() {
    return queuedCount;
  }

  public boolean isIdle() {
    return runningCount == 0;
  }

  /** Runs {@code task} now if the limit allows it. The caller bounds the number of its tasks. */
  public <T> CompletableFuture<T> submitTask(Supplier<CompletableFuture<T>> task) {
    return submitTask(TenantIds.ALL, false, task);
  }

  /**
   * As the other overload. The tenants take turns, and an urgent task precedes all waiting tasks
   * that are not urgent.
   */
  public <T> CompletableFuture<T> submitTask(
      long tenantId, boolean isUrgent, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<T> result =
        start
            .thenCompose(ignored -> task.get())
            .whenComplete(
                (value, failure) -> {
                  runningCount--;
                  drainQueue();
                });
    // A task that can start now needs no queue of its tenant.
    boolean skipsTurns = isUrgent || (queuedCount == 0 && runningCount < maxRunningCount);
    (skipsTurns ? urgentQueue : queuesByTenantId.computeIfAbsent(tenantId, _ -> new ArrayDeque<>()))
        .add(() -> start.complete(null));
    queuedCount++;
    drainQueue();
    return result;
  }

  private void drainQueue() {
    if (!isDraining) {
      isDraining = true;
      while (runningCount < maxRunningCount && getQueuedCount() > 0) {
        runningCount++;
        queuedCount--;
        (urgentQueue.isEmpty() ? takeNextTurn() : urgentQueue.remove()).run();
      }
      isDraining = false;
    }
  }

  private Runnable takeNextTurn() {
    Map.Entry<Long, ArrayDeque<Runnable>> first = queuesByTenantId.pollFirstEntry();
    if (first.getValue().size() > 1) {
      queuesByTenantId.putLast(first.getKey(), first.getValue());
    }
    return first.getValue().remove();
  }
}
