package io.purgedb.testing;

import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.WorkClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Event loops that pause and crash together and share a clock. A restart is a new process. */
public final class SimulatedProcess {
  private static final long HEAP_BYTES = 256 << 20;

  final MemoryBudget memoryBudget = new MemoryBudget(HEAP_BYTES);
  final CpuBudget cpuBudget = new CpuBudget(this::getNanos, /* coreCount= */ 2);
  BiConsumer<WorkClass, Runnable> offloadInterceptor = (_, submission) -> submission.run();

  private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

  private final Scheduler scheduler;
  private final String name;
  private final SplittableRandom random;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final List<Runnable> crashListeners = new ArrayList<>();
  private Consumer<Throwable> haltHandler;
  private long monotonicOffsetNanos;
  private long wallClockOffsetMillis = START_EPOCH_MILLIS;
  private long maxOffloadDelayNanos = Duration.ofMillis(2).toNanos();
  private LongSupplier writtenBytes = () -> 0;
  private long maxBytesPerSecond = Long.MAX_VALUE;
  private long chargedBytes;
  private long diskIdleNanos;
  private boolean isPaused;
  private boolean isCrashed;

  SimulatedProcess(Scheduler scheduler, String name) {
    this.scheduler = scheduler;
    this.name = name;
    this.random = scheduler.createRandom();
    this.monotonicOffsetNanos = random.nextLong(-(1L << 50), 1L << 50);
    this.haltHandler = cause -> scheduler.fail(new AssertionError(name + " halted", cause));
  }

  public SimulatedEventLoop createLoop() {
    return new SimulatedEventLoop(this, random.split());
  }

  public String getName() {
    return name;
  }

  public boolean isCrashed() {
    return isCrashed;
  }

  /** Discards all present and future tasks. The file system is crashed separately. */
  public void crash() {
    if (!isCrashed) {
      isCrashed = true;
      deferredTasks.clear();
      crashListeners.forEach(Runnable::run);
    }
  }

  /** Defers all tasks until {@link #resume}. The clocks keep running. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    scheduler.schedule(0, this::runDeferredTask);
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void jumpWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  /** Moves the monotonic clock forward. Timers that are already set do not fire earlier. */
  public void jumpMonotonicClock(Duration offset) {
    monotonicOffsetNanos += offset.toNanos();
  }

  /** Sets the upper bound of the delay before and after an offloaded task. Default: 2 ms. */
  public void setMaxOffloadDelay(Duration delay) {
    maxOffloadDelayNanos = delay.toNanos();
  }

  /** Passes the submission of each offloaded task to {@code interceptor}, which may defer it. */
  public void setOffloadInterceptor(BiConsumer<WorkClass, Runnable> interceptor) {
    offloadInterceptor = interceptor;
  }

  /** Delays each offloaded task that raises {@code counter} until a disk has written its bytes. */
  public void limitWriteRate(LongSupplier counter, long bytesPerSecond) {
    writtenBytes = counter;
    chargedBytes = counter.getAsLong();
    maxBytesPerSecond = bytesPerSecond;
  }

  /** Receives the cause when the process halts. The default handler fails the run. */
  public void setHaltHandler(Consumer<Throwable> handler) {
    haltHandler = handler;
  }

  public void addCrashListener(Runnable listener) {
    crashListeners.add(listener);
  }

  void halt(Throwable cause) {
    if (!isCrashed) {
      crash();
      haltHandler.accept(cause);
    }
  }

  long getNanos() {
    return scheduler.getNanos() + monotonicOffsetNanos;
  }

  long getEpochMillis() {
    return scheduler.getNanos() / 1_000_000 + wallClockOffsetMillis;
  }

  /** Returns a delay that is usually short and occasionally near the upper bound. */
  long drawOffloadDelayNanos() {
    return random.nextLong(1 + (maxOffloadDelayNanos >> random.nextInt(6)));
  }

  /** Returns how long the disk takes for the bytes that were written since the last call. */
  long chargeWrites() {
    long sizeBytes = writtenBytes.getAsLong() - chargedBytes;
    if (sizeBytes == 0) {
      return 0;
    }
    chargedBytes += sizeBytes;
    diskIdleNanos =
        Math.max(diskIdleNanos, scheduler.getNanos())
            + Duration.ofSeconds(sizeBytes).toNanos() / maxBytesPerSecond;
    return diskIdleNanos - scheduler.getNanos();
  }

  void schedule(long delayNanos, Runnable task) {
    if (isCrashed) {
      return;
    }
    scheduler.schedule(
        delayNanos,
        () -> {
          if (isCrashed) {
            return;
          }
          if (isPaused || !deferredTasks.isEmpty()) {
            deferredTasks.add(task);
          } else {
            runTask(task);
          }
        });
  }

  private void runDeferredTask() {
    if (!isPaused && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
      scheduler.schedule(0, this::runDeferredTask);
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (SimulatedCrashError _) {
      crash();
    } catch (RuntimeException | AssertionError exception) {
      halt(exception);
    }
  }
}
