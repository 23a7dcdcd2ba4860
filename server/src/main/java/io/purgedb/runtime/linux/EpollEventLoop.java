package io.purgedb.runtime.linux;

import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.TaskScheduler;
import io.purgedb.runtime.scheduler.WorkClass;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An {@link EventLoop} that shares its thread with the Netty channels registered on it. */
public final class EpollEventLoop implements EventLoop, AutoCloseable {
  /**
   * Enough to keep an SSD's queue full. Further offloaded tasks of the same class wait in FIFO
   * order.
   */
  static final int MAX_RUNNING_OFFLOAD_COUNT = 64;

  private static final long CLOSE_TIMEOUT_SECONDS = 2;

  /** A read passes several loops, and waits this long at each; see journal/search-threads.md. */
  private static final long TASK_QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  private final PacedIoEventLoop nettyLoop;
  private final ExecutorService offloadExecutor;
  private final Consumer<Throwable> haltHandler;
  private final MemoryBudget memoryBudget;
  private final CpuBudget cpuBudget;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final TaskScheduler scheduler = new TaskScheduler(System::nanoTime, this::runTask);
  private final Map<WorkClass, OffloadQueue> offloadQueues = new EnumMap<>(WorkClass.class);
  private volatile boolean isClosed;

  /**
   * Creates a loop whose thread starts with the first task.
   *
   * @param name the prefix of the thread names
   * @param haltHandler stops the node; called on any thread
   */
  public EpollEventLoop(
      String name,
      Consumer<Throwable> haltHandler,
      MemoryBudget memoryBudget,
      CpuBudget cpuBudget) {
    this(name, haltHandler, memoryBudget, cpuBudget, TASK_QUANTUM_NANOS);
  }

  /** Creates a loop that shares its budgets with no other. */
  public EpollEventLoop(String name, Consumer<Throwable> haltHandler) {
    this(name, haltHandler, TASK_QUANTUM_NANOS);
  }

  EpollEventLoop(String name, Consumer<Throwable> haltHandler, long taskQuantumNanos) {
    this(
        name,
        haltHandler,
        new MemoryBudget(Runtime.getRuntime().maxMemory()),
        CpuBudget.createForProcess(),
        taskQuantumNanos);
  }

  private EpollEventLoop(
      String name,
      Consumer<Throwable> haltHandler,
      MemoryBudget memoryBudget,
      CpuBudget cpuBudget,
      long taskQuantumNanos) {
    this.cpuBudget = cpuBudget;
    this.memoryBudget = memoryBudget;
    this.haltHandler = haltHandler;
    ThreadFactory threads = new DefaultThreadFactory(name, true);
    nettyLoop =
        new PacedIoEventLoop(
            task ->
                threads.newThread(
                    () -> {
                      TimeSlices.requestShortSlice();
                      task.run();
                    }),
            scheduler,
            taskQuantumNanos);
    offloadExecutor =
        Executors.newCachedThreadPool(new DefaultThreadFactory(name + "-offload", true));
  }

  /** Lets this loop delay its polls only while {@code condition}, which runs on it, holds. */
  public void setPacingCondition(BooleanSupplier condition) {
    nettyLoop.pacingCondition = condition;
  }

  /** Returns an upper bound of how long the input that this loop now reads has waited. */
  public long getMaxInputAgeNanos(long nowNanos) {
    return nowNanos - nettyLoop.getPreviousPollNanos();
  }

  /** Returns the same thread as a Netty event loop, to register channels on. */
  public IoEventLoop getNettyLoop() {
    return nettyLoop;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public CpuBudget getCpuBudget() {
    return cpuBudget;
  }

  @Override
  public TaskScheduler getTaskScheduler() {
    return scheduler;
  }

  @Override
  public void executeRequest(WorkClass workClass, Runnable task) {
    scheduler.addRequest(workClass, task);
  }

  @Override
  public void execute(WorkClass workClass, Runnable task) {
    if (nettyLoop.inEventLoop()) {
      scheduler.addTask(workClass, task);
      return;
    }
    try {
      nettyLoop.execute(() -> execute(workClass, task));
    } catch (RejectedExecutionException rejection) {
      haltUnlessClosed(rejection);
    }
  }

  /**
   * Runs {@code task} once, after this iteration's I/O events and the queued tasks that fit its
   * quantum, and before the loop polls again. Call it on the loop.
   */
  public void executeAfterIteration(Runnable task) {
    if (!isClosed) {
      nettyLoop.executeAfterEventLoopIteration(() -> runTask(task));
    }
  }

  @Override
  public void executeAfterIteration(WorkClass workClass, Runnable task) {
    executeAfterIteration(() -> scheduler.runAs(workClass, task));
  }

  @Override
  public void schedule(WorkClass workClass, long delayNanos, Runnable task) {
    if (!isClosed) {
      nettyLoop.schedule(() -> execute(workClass, task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    OffloadQueue queue = offloadQueues.computeIfAbsent(getWorkClass(), OffloadQueue::new);
    queue.waitingOffloads.add(() -> queue.runOffloadedTask(task, future));
    queue.startWaitingOffload();
    return future;
  }

  @Override
  public void halt(Throwable cause) {
    haltHandler.accept(cause);
  }

  /**
   * Discards the queued tasks and timers, closes the registered channels, and waits briefly for the
   * offloaded tasks that are running. Call it from another thread.
   */
  @Override
  public void close() {
    isClosed = true;
    nettyLoop.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    try {
      nettyLoop.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      offloadExecutor.shutdown();
      offloadExecutor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void runTask(Runnable task) {
    if (isClosed) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      haltUnlessClosed(failure);
    }
  }

  private void haltUnlessClosed(Throwable failure) {
    if (!isClosed) {
      halt(failure);
    }
  }

  /** The offloaded tasks of one work class. */
  private final class OffloadQueue {
    private final WorkClass workClass;
    private final Queue<Runnable> waitingOffloads = new ArrayDeque<>();
    private int runningOffloadCount;

    OffloadQueue(WorkClass workClass) {
      this.workClass = workClass;
    }

    private void startWaitingOffload() {
      if (runningOffloadCount < MAX_RUNNING_OFFLOAD_COUNT && !waitingOffloads.isEmpty()) {
        runningOffloadCount++;
        offloadExecutor.execute(waitingOffloads.remove());
      }
    }

    private <T> void runOffloadedTask(Callable<T> task, CompletableFuture<T> future) {
      workClass.makeCurrent();
      try {
        T result = task.call();
        finishOffload(() -> future.complete(result));
      } catch (Exception failure) {
        finishOffload(() -> future.completeExceptionally(failure));
      } catch (Error error) {
        haltUnlessClosed(error);
      }
    }

    private void finishOffload(Runnable completion) {
      execute(
          () -> {
            runningOffloadCount--;
            startWaitingOffload();
            completion.run();
          });
    }
  }
}
