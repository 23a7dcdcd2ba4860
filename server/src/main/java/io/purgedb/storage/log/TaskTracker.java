package io.purgedb.storage.log;

import java.util.concurrent.CompletableFuture;

/** Tells when the tasks that were running at some moment have finished. Not thread-safe. */
final class TaskTracker {
  /** Counts the tasks that started between two calls of {@link #awaitRunningTasks}. */
  private static final class TaskGroup {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    int referenceCount = 1;

    void releaseReference() {
      if (--referenceCount == 0) {
        completion.complete(null);
      }
    }
  }

  private TaskGroup currentGroup = new TaskGroup();
  private CompletableFuture<Void> earlierTasks = CompletableFuture.completedFuture(null);

  <T> CompletableFuture<T> trackTask(CompletableFuture<T> task) {
    TaskGroup group = currentGroup;
    group.referenceCount++;
    return task.whenComplete((_, _) -> group.releaseReference());
  }

  CompletableFuture<Void> awaitRunningTasks() {
    TaskGroup group = currentGroup;
    currentGroup = new TaskGroup();
    group.releaseReference();
    earlierTasks = CompletableFuture.allOf(earlierTasks, group.completion);
    return earlierTasks;
  }
}
