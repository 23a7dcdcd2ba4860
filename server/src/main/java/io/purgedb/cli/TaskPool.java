package io.purgedb.cli;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a bounded number of tasks at once, for one submitting thread. A task may wait for the future
 * of an earlier one. The first failure is thrown by the next call.
 */
final class TaskPool implements AutoCloseable {
  private static final int MAX_TASK_COUNT = 8;

  private final Semaphore permits = new Semaphore(MAX_TASK_COUNT);
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_TASK_COUNT);
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  <T> CompletableFuture<T> submitTask(Retries.Operation<T> task)
      throws IOException, InterruptedException {
    permits.acquire();
    throwFailure();
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable failure) {
            firstFailure.compareAndSet(null, failure);
            result.completeExceptionally(failure);
          } finally {
            permits.release();
          }
        });
    return result;
  }

  void awaitTasks() throws IOException, InterruptedException {
    for (int count = 0; count < MAX_TASK_COUNT; count++) {
      permits.acquire();
      throwFailure();
    }
    permits.release(MAX_TASK_COUNT);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void throwFailure() throws IOException {
    Throwable failure = firstFailure.get();
    if (failure instanceof IOException expected) {
      throw expected;
    }
    if (failure != null) {
      throw new IllegalStateException("a task failed", failure);
    }
  }
}
