package io.purgedb.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A queue of tasks, which start while the count and the bytes in flight are below their limits. The
 * thread that finishes a task starts the next. Thread-safe.
 */
public final class InFlightWindow<T> {
  private final int maxCount;
  private final int maxBytes;
  private final ToIntFunction<T> getSizeBytes;
  private final Consumer<T> startTask;

  /** Lets one thread at a time start tasks, without recursion if they finish synchronously. */
  private final AtomicInteger drainRequestCount = new AtomicInteger();

  // Guarded by this.
  private final Deque<T> queue = new ArrayDeque<>();
  private int inFlightCount;
  private long inFlightBytes;

  /** {@code startTask} must not throw, and must lead to one call of {@link #finishTask}. */
  public InFlightWindow(
      int maxCount, int maxBytes, ToIntFunction<T> getSizeBytes, Consumer<T> startTask) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.getSizeBytes = getSizeBytes;
    this.startTask = startTask;
  }

  public synchronized void enqueueLast(T task) {
    queue.addLast(task);
  }

  public synchronized void enqueueFirst(T task) {
    queue.addFirst(task);
  }

  public synchronized void clearQueue() {
    queue.clear();
  }

  public synchronized boolean isIdle() {
    return inFlightCount == 0 && queue.isEmpty();
  }

  /** Starts the queued tasks that the limits permit. */
  public void drainQueue() {
    if (drainRequestCount.getAndIncrement() == 0) {
      do {
        for (T task = takeNextTask(); task != null; task = takeNextTask()) {
          startTask.accept(task);
        }
      } while (drainRequestCount.decrementAndGet() > 0);
    }
  }

  public void finishTask(T task) {
    synchronized (this) {
      inFlightCount--;
      inFlightBytes -= getSizeBytes.applyAsInt(task);
    }
    drainQueue();
  }

  private synchronized @Nullable T takeNextTask() {
    T task = inFlightCount < maxCount && inFlightBytes < maxBytes ? queue.poll() : null;
    if (task != null) {
      inFlightCount++;
      inFlightBytes += getSizeBytes.applyAsInt(task);
    }
    return task;
  }
}
