package io.purgedb.runtime.scheduler;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one event loop among the work classes by stride scheduling: the queue with
 * the least measured time, divided by its weight, runs next. A queue saves at most one quantum
 * while it is empty. See journal/cpu-scheduler.md.
 *
 * <p>Each class has one FIFO queue for started work and one, with a lower weight, for new requests.
 * An overload therefore delays a request once, before it holds a lock or has an effect.
 *
 * <p>Only {@link #isCongested}, {@link #isOverloaded} and {@link #getStatistics} may be called from
 * other threads.
 */
public final class TaskScheduler {
  /** A task that has run for this long should continue in a new task. */
  public static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A delay counts only if it lasts for this long, since the queue behind one stall drains. */
  static final long STANDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long CONGESTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int REQUEST_WEIGHT_DIVISOR = 4;
  private static final int STRIDE_SCALE = 192;
  private static final long MIN_TASK_NANOS = 100;

  /** Bounds what a class loses when the process is paused during one of its tasks. */
  private static final long MAX_CHARGED_NANOS = 10 * QUANTUM_NANOS;

  private record Task(Runnable action, long queuedNanos) {}

  private static final class TaskQueue {
    final ArrayDeque<Task> tasks = new ArrayDeque<>();
    final WorkClass workClass;
    final long stride;

    /** May overflow, so only differences are compared. */
    long virtualTime;

    long lastPunctualNanos;
    long taskCount;
    long queueDelayNanos;
    long runNanos;

    TaskQueue(WorkClass workClass, int weightDivisor) {
      this.workClass = workClass;
      stride = (long) STRIDE_SCALE * weightDivisor / workClass.weight;
    }
  }

  private final LongSupplier clock;

  /** For each class, the queue of started work and then that of new requests. */
  private final TaskQueue[] queues = new TaskQueue[2 * WorkClass.values().length];

  private int nonEmptyQueueBits;
  private long virtualTime;
  private @Nullable TaskQueue chargedQueue;
  private long chargeStartNanos;
  private long nextOverloadCheckNanos;
  private volatile int congestedClassBits;
  private volatile int overloadedClassBits;

  /** {@code clock} returns monotonic nanoseconds. */
  public TaskScheduler(LongSupplier clock) {
    this.clock = clock;
    nextOverloadCheckNanos = clock.getAsLong();
    for (WorkClass workClass : WorkClass.values()) {
      queues[2 * workClass.getIndex()] = new TaskQueue(workClass, 1);
      // The queued control requests are refusals. Delaying them saves no work.
      int weightDivisor = workClass == WorkClass.CONTROL ? 1 : REQUEST_WEIGHT_DIVISOR;
      queues[2 * workClass.getIndex() + 1] = new TaskQueue(workClass, weightDivisor);
    }
  }

  /** Queues a step of started work. */
  public void addTask(WorkClass workClass, Runnable task) {
    addToQueue(2 * workClass.getIndex(), task);
  }

  /** Queues the first step of a request. */
  public void addRequest(WorkClass workClass, Runnable task) {
    addToQueue(2 * workClass.getIndex() + 1, task);
  }

  public boolean hasTasks() {
    return nonEmptyQueueBits != 0;
  }

  /**
   * Runs at least one task, if any is queued, and further ones until {@code durationNanos} pass.
   */
  public void runTasks(long durationNanos) {
    if (!hasTasks()) {
      return;
    }
    WorkClass previousClass = WorkClass.getCurrent();
    chargeStartNanos = clock.getAsLong();
    long deadlineNanos = chargeStartNanos + durationNanos;
    try {
      do {
        runNextTask();
      } while (hasTasks() && chargeStartNanos - deadlineNanos < 0);
    } finally {
      chargedQueue = null;
      previousClass.makeCurrent();
    }
    if (hasTasks() ? chargeStartNanos - nextOverloadCheckNanos >= 0 : congestedClassBits != 0) {
      updateOverload(chargeStartNanos);
    }
  }

  /** Runs {@code task} now, in {@code workClass} and at its expense. */
  public void runAs(WorkClass workClass, Runnable task) {
    TaskQueue previousQueue = chargedQueue;
    WorkClass previousClass = workClass.makeCurrent();
    switchChargedQueue(queues[2 * workClass.getIndex()]);
    try {
      task.run();
    } finally {
      switchChargedQueue(previousQueue);
      previousClass.makeCurrent();
    }
  }

  /** Returns whether the running task has used its quantum. */
  public boolean shouldYield() {
    return clock.getAsLong() - chargeStartNanos >= QUANTUM_NANOS;
  }

  /** Returns whether {@code workClass} or a higher class has a standing queue. */
  public boolean isCongested(WorkClass workClass) {
    return (congestedClassBits & 1 << workClass.getIndex()) != 0;
  }

  /** Returns whether new requests of {@code workClass} should be refused. */
  public boolean isOverloaded(WorkClass workClass) {
    return (overloadedClassBits & 1 << workClass.getIndex()) != 0;
  }

  /** On another thread, the result may lack the latest tasks. */
  public WorkStatistics getStatistics(WorkClass workClass) {
    TaskQueue started = queues[2 * workClass.getIndex()];
    TaskQueue requests = queues[2 * workClass.getIndex() + 1];
    return new WorkStatistics(
        started.taskCount + requests.taskCount,
        started.queueDelayNanos + requests.queueDelayNanos,
        started.runNanos + requests.runNanos);
  }

  private void addToQueue(int queueIndex, Runnable action) {
    TaskQueue queue = queues[queueIndex];
    long nowNanos = chargedQueue != null ? chargeStartNanos : clock.getAsLong();
    if (queue.tasks.isEmpty() && queue != chargedQueue) {
      // The upper bound cancels the time that the class used while no other class had work.
      queue.virtualTime =
          virtualTime
              + Math.clamp(
                  queue.virtualTime - virtualTime,
                  -QUANTUM_NANOS * queue.stride,
                  MAX_CHARGED_NANOS * queue.stride);
      queue.lastPunctualNanos = nowNanos;
    }
    nonEmptyQueueBits |= 1 << queueIndex;
    queue.tasks.add(new Task(action, nowNanos));
  }

  private void runNextTask() {
    int queueIndex = Integer.numberOfTrailingZeros(nonEmptyQueueBits);
    for (int bits = nonEmptyQueueBits & (nonEmptyQueueBits - 1); bits != 0; bits &= bits - 1) {
      int otherIndex = Integer.numberOfTrailingZeros(bits);
      if (getFinishTime(queues[otherIndex]) - getFinishTime(queues[queueIndex]) < 0) {
        queueIndex = otherIndex;
      }
    }
    TaskQueue queue = queues[queueIndex];
    Task task = queue.tasks.remove();
    if (queue.tasks.isEmpty()) {
      nonEmptyQueueBits &= ~(1 << queueIndex);
    }
    virtualTime += Math.max(0, queue.virtualTime - virtualTime);
    queue.virtualTime += MIN_TASK_NANOS * queue.stride;
    queue.taskCount++;
    queue.queueDelayNanos += chargeStartNanos - task.queuedNanos();
    chargedQueue = queue;
    queue.workClass.makeCurrent();
    task.action().run();
    switchChargedQueue(null);
  }

  /** Adds more than a queue can save, so that the heavier of two idle queues runs first. */
  private static long getFinishTime(TaskQueue queue) {
    return queue.virtualTime + 2 * QUANTUM_NANOS * queue.stride;
  }

  private void switchChargedQueue(@Nullable TaskQueue queue) {
    long nowNanos = clock.getAsLong();
    if (chargedQueue != null) {
      chargedQueue.runNanos += nowNanos - chargeStartNanos;
      chargedQueue.virtualTime +=
          Math.min(nowNanos - chargeStartNanos, MAX_CHARGED_NANOS) * chargedQueue.stride;
    }
    chargedQueue = queue;
    chargeStartNanos = nowNanos;
  }

  /** A class is overloaded at its limit, and the classes below it already at half of that. */
  private void updateOverload(long nowNanos) {
    boolean wasStalled = nowNanos - nextOverloadCheckNanos >= STANDING_INTERVAL_NANOS;
    nextOverloadCheckNanos = nowNanos + QUANTUM_NANOS;
    int congestedBits = 0;
    int classBits = 0;
    for (TaskQueue queue : queues) {
      Task oldest = queue.tasks.peek();
      long delayNanos = oldest == null ? 0 : nowNanos - oldest.queuedNanos();
      long maxDelayNanos = queue.workClass.maxQueueDelayNanos;
      if (delayNanos <= CONGESTION_DELAY_NANOS || (wasStalled && congestedClassBits == 0)) {
        queue.lastPunctualNanos = nowNanos;
      } else if (nowNanos - queue.lastPunctualNanos >= STANDING_INTERVAL_NANOS) {
        congestedBits |= -1 << queue.workClass.getIndex();
        if (delayNanos > maxDelayNanos / 2) {
          classBits |= (delayNanos > maxDelayNanos ? -1 : -2) << queue.workClass.getIndex();
        }
      }
    }
    if (classBits != overloadedClassBits || congestedBits != congestedClassBits) {
      congestedClassBits = congestedBits;
      overloadedClassBits = classBits;
    }
  }
}
