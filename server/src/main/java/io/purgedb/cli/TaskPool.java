package io.purgedb.cli;

import io.purgedb.transfer.BlockingOperation;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a bounded number of tasks at once. Several threads may submit tasks. A task may wait for the
 * future of an earlier one. The first failure is thrown by the next call.
 */
final class TaskPool implements AutoCloseable {
  private static final int DEFAULT_TASK_COUNT = 8;

  private final int maxTaskCount;
  private final Semaphore permits;
  private final ExecutorService executor;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  TaskPool() {
    this(DEFAULT_TASK_COUNT);
  }

  TaskPool(int maxTaskCount) {
    this.maxTaskCount = maxTaskCount;
    permits = new Semaphore(maxTaskCount, true);
    executor = Executors.newFixedThreadPool(maxTaskCount);
  }

  <T> CompletableFuture<T> submitTask(BlockingOperation<T> task)
      throws IOException, InterruptedException {
    acquirePermit();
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
    for (int count = 0; count < maxTaskCount; count++) {
      acquirePermit();
    }
    permits.release(maxTaskCount);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void acquirePermit() throws IOException, InterruptedException {
    permits.acquire();
    Throwable failure = firstFailure.get();
    if (failure == null) {
      return;
    }
    permits.release();
    if (failure instanceof IOException expected) {
      throw expected;
    }
    throw new IllegalStateException("a task failed", failure);
  }
}
