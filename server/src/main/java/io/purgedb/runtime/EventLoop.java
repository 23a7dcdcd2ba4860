package io.purgedb.runtime;

import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.TaskScheduler;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One thread with its clock, timers and random source. Only the {@code execute} methods and {@link
 * #isOverloaded} may be called from other threads. Tasks, timers and offloaded tasks inherit the
 * {@link WorkClass} of the calling thread, and run in order only within a class. A task that throws
 * is a defect and stops the node.
 */
public interface EventLoop extends Executor {
  /** Queues {@code task} behind the queued tasks of {@code workClass}. */
  void execute(WorkClass workClass, Runnable task);

  @Override
  default void execute(Runnable task) {
    execute(getWorkClass(), task);
  }

  /**
   * Runs a short {@code task}, which only passes on a request or a result, without waiting for the
   * queue of the current class, but at its expense.
   */
  default void executeHandoff(Runnable task) {
    WorkClass workClass = getWorkClass();
    execute(WorkClass.READ, () -> runAs(workClass, task));
  }

  /** Queues the first step of a request, which yields to the started work of its class. */
  void executeRequest(WorkClass workClass, Runnable task);

  /**
   * Runs {@code task} before the loop writes the messages of this iteration. Call it on the loop.
   */
  default void executeAfterIteration(WorkClass workClass, Runnable task) {
    execute(workClass, task);
  }

  /** Queues {@code task} after at least {@code delayNanos}. */
  void schedule(WorkClass workClass, long delayNanos, Runnable task);

  default void schedule(long delayNanos, Runnable task) {
    schedule(getWorkClass(), delayNanos, task);
  }

  TaskScheduler getTaskScheduler();

  /** Returns the budget that the loops of this node share. Thread-safe. */
  MemoryBudget getMemoryBudget();

  /**
   * Starts {@code task} once the current class has reserved {@code sizeBytes} in {@code pool}: now,
   * or later on this loop. The bytes are released when its future completes.
   */
  default <T> CompletableFuture<T> runWithMemory(
      MemoryPool pool, long sizeBytes, Supplier<CompletableFuture<T>> task) {
    MemoryShare.Reservation reservation =
        getMemoryBudget().getShare(pool, getWorkClass()).createReservation();
    return reservation
        .awaitResize(sizeBytes, this)
        .thenCompose(_ -> task.get())
        .whenComplete((_, _) -> reservation.release());
  }

  /** Returns the budget that the loops of this node share. Thread-safe. */
  CpuBudget getCpuBudget();

  /**
   * Starts {@code task}, which may occupy another thread for long, in the turn of its tenant: now,
   * or later on this loop. Fails with status 503 if the query is cancelled first.
   */
  default <T> CompletableFuture<T> runLongQuery(
      QueryTicket ticket, Supplier<CompletableFuture<T>> task) {
    return getCpuBudget()
        .submitTask(
            new CpuBudget.AccountId(CpuBudget.Purpose.QUERY, ticket.tenantId()),
            ticket.isContinuation(),
            this::executeHandoff,
            () -> {
              ticket.checkNotCancelled();
              return task.get();
            });
  }

  default WorkClass getWorkClass() {
    return WorkClass.getCurrent();
  }

  /** Runs {@code task} now, in {@code workClass} and at its expense. */
  default void runAs(WorkClass workClass, Runnable task) {
    getTaskScheduler().runAs(workClass, task);
  }

  /** Returns whether the running task should continue in a new task. */
  default boolean shouldYield() {
    return getTaskScheduler().shouldYield();
  }

  /** Returns whether a standing queue requires the refusal of new requests of {@code workClass}. */
  default boolean isOverloaded(WorkClass workClass) {
    return getTaskScheduler().isOverloaded(workClass);
  }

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
