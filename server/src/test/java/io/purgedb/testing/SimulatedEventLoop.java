package io.purgedb.testing;

import io.purgedb.runtime.EventLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** An event loop of a {@link SimulatedProcess}. Offloaded tasks run in random order. */
public final class SimulatedEventLoop implements EventLoop {
  private final SimulatedProcess process;
  private final RandomGenerator random;

  SimulatedEventLoop(SimulatedProcess process, RandomGenerator random) {
    this.process = process;
    this.random = random;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public void execute(Runnable task) {
    process.schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    process.schedule(delayNanos, task);
  }

  @Override
  public long getNanos() {
    return process.getNanos();
  }

  @Override
  public long getEpochMillis() {
    return process.getEpochMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    schedule(
        process.drawOffloadDelayNanos(),
        () -> schedule(process.drawOffloadDelayNanos(), runOffloadedTask(task, future)));
    return future;
  }

  @Override
  public void halt(Throwable cause) {
    process.halt(cause);
  }

  /** Runs {@code task} and returns the action that passes its outcome to {@code future}. */
  private static <T> Runnable runOffloadedTask(Callable<T> task, CompletableFuture<T> future) {
    try {
      T result = task.call();
      return () -> future.complete(result);
    } catch (Exception exception) {
      return () -> future.completeExceptionally(exception);
    }
  }
}
