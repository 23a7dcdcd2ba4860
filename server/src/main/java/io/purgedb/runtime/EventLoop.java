package io.purgedb.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread with its clock, timers and random source. Only {@link #execute} may be called from
 * other threads. A task that throws is a defect and stops the node.
 */
public interface EventLoop extends Executor {
  /** Queues {@code task} behind the tasks that are already queued. Thread-safe. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} on this loop after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Returns a monotonic time with an arbitrary origin. No safety property may depend on it. */
  long getNanos();

  /** Returns the wall-clock time, which may jump. For display and policy only. */
  long getEpochMillis();

  RandomGenerator getRandom();

  /**
   * Runs a blocking or long task on another thread and completes the result on this loop. Tasks may
   * run concurrently and finish in any order; they must not touch state that the loop mutates.
   */
  <T> CompletableFuture<T> offload(Callable<T> task);

  /** Stops the node because of a defect or an unrecoverable I/O error. */
  void halt(Throwable cause);

  /** Runs {@code task} on this loop repeatedly, with {@code periodNanos} between runs. */
  default void scheduleRepeatedly(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          task.run();
          scheduleRepeatedly(periodNanos, task);
        });
  }

  /** Returns a future that completes on this loop after {@code delayNanos}. */
  default CompletableFuture<Void> delay(long delayNanos) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    schedule(delayNanos, () -> future.complete(null));
    return future;
  }
}
