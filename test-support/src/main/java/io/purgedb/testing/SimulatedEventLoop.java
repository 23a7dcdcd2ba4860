package io.purgedb.testing;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.TaskScheduler;
import io.purgedb.runtime.scheduler.WorkClass;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** An event loop of a {@link SimulatedProcess}. Offloaded tasks run in random order. */
public final class SimulatedEventLoop implements EventLoop {
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final TaskScheduler scheduler;
  private long taskCostNanos;
  private long busyUntilNanos;

  SimulatedEventLoop(SimulatedProcess process, RandomGenerator random) {
    this.process = process;
    this.random = random;
    scheduler = new TaskScheduler(process::getNanos);
    busyUntilNanos = process.getNanos();
  }

  /**
   * Makes each queued task occupy the loop for {@code cost}, so that a seed reproduces an overload.
   */
  public void setTaskCost(Duration cost) {
    taskCostNanos = cost.toNanos();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return process.memoryBudget;
  }

  @Override
  public CpuBudget getCpuBudget() {
    return process.cpuBudget;
  }

  @Override
  public TaskScheduler getTaskScheduler() {
    return scheduler;
  }

  @Override
  public void execute(WorkClass workClass, Runnable task) {
    scheduler.addTask(workClass, task);
    scheduleNextTask();
  }

  @Override
  public void executeRequest(WorkClass workClass, Runnable task) {
    scheduler.addRequest(workClass, task);
    scheduleNextTask();
  }

  @Override
  public void schedule(WorkClass workClass, long delayNanos, Runnable task) {
    process.schedule(
        delayNanos,
        () -> {
          scheduler.addTask(workClass, task);
          scheduler.runTasks(0);
        });
  }

  private void scheduleNextTask() {
    busyUntilNanos = Math.max(busyUntilNanos, getNanos()) + taskCostNanos;
    process.schedule(busyUntilNanos - getNanos(), () -> scheduler.runTasks(0));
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
    WorkClass workClass = getWorkClass();
    Runnable execution =
        () -> {
          long delayNanos = process.drawOffloadDelayNanos();
          Runnable completion = runOffloadedTask(task, future);
          schedule(delayNanos + process.chargeWrites(), completion);
        };
    process.offloadInterceptor.accept(
        workClass, () -> schedule(workClass, process.drawOffloadDelayNanos(), execution));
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
