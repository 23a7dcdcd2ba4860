package io.purgedb.system.scenario;

import io.purgedb.system.harness.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Tasks on virtual threads. The first failure stops the repeating ones, and is thrown on close. */
final class BackgroundTasks implements AutoCloseable {
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private volatile boolean isStopped;

  void startTask(Runnable task) {
    tasks.add(
        CompletableFuture.runAsync(task, Thread::startVirtualThread)
            .whenComplete((_, failure) -> stopAfterFailure(failure)));
  }

  /** Runs {@code task} once per {@code period} on average, or without pauses while it is behind. */
  void startRepeating(Duration period, Runnable task) {
    startTask(
        () -> {
          for (long dueNanos = System.nanoTime(); !isStopped; dueNanos += period.toNanos()) {
            Polling.sleepFor(Duration.ofNanos(dueNanos - System.nanoTime()));
            task.run();
          }
        });
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Waits for all tasks, after it has stopped the repeating ones. */
  @Override
  public void close() {
    isStopped = true;
    try {
      tasks.forEach(CompletableFuture::join);
    } catch (CompletionException failure) {
      throw new AssertionError("a background task failed: " + failure.getCause(), failure);
    }
  }

  private void stopAfterFailure(@Nullable Throwable failure) {
    if (failure != null) {
      isStopped = true;
    }
  }
}
