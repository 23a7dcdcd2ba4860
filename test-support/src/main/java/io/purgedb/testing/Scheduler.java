package io.purgedb.testing;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of all simulated processes on the calling thread, in simulated time. */
public final class Scheduler {
  private record Event(long timeNanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int result = Long.compare(timeNanos, other.timeNanos);
      return result != 0 ? result : Long.compare(order, other.order);
    }
  }

  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

  /** Every task takes this time, so that a task that requeues itself cannot stop the clock. */
  private static final long TASK_NANOS = 100;

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextOrder;
  private long traceHash;
  private @Nullable Throwable failure;

  public Scheduler(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public SimulatedProcess createProcess(String name) {
    return new SimulatedProcess(this, name);
  }

  /** Returns the event loop of a new process. */
  public SimulatedEventLoop createLoop() {
    return createProcess("process").createLoop();
  }

  public long getSeed() {
    return seed;
  }

  /** Returns an independent random source that derives from the seed. */
  public SplittableRandom createRandom() {
    return random.split();
  }

  public long getNanos() {
    return nowNanos;
  }

  /** Returns a hash of the times of all tasks and of the values given to {@link #trace}. */
  public long getTraceHash() {
    return traceHash;
  }

  public void trace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  /** Schedules a task that belongs to no process. Tasks with equal times run in call order. */
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextOrder++, task));
  }

  /** Makes the current run method throw after the current task. The first failure is kept. */
  public void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and throws after 10 simulated minutes. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_TIMEOUT);
  }

  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition is false after " + timeout + " with seed " + seed);
    }
  }

  /** Runs until {@code condition} holds or {@code timeout} elapses, and returns the condition. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    throwFailure();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return condition.getAsBoolean();
      }
      runEvent(events.remove());
    }
    return true;
  }

  /** Runs until {@code future} is done. Returns its value or throws its unchecked cause. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    try {
      return future.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw exception;
    }
  }

  private void runEvent(Event event) {
    nowNanos = Math.max(nowNanos + TASK_NANOS, event.timeNanos());
    trace(nowNanos);
    event.task().run();
    throwFailure();
  }

  private void throwFailure() {
    if (failure != null) {
      Throwable cause = failure;
      failure = null;
      throw new AssertionError("seed " + seed + " failed at " + nowNanos + " ns: " + cause, cause);
    }
  }
}
