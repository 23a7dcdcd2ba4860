package io.purgedb.runtime.scheduler;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one event loop among the work classes by stride scheduling: the queue with
 * the least measured time, divided by its weight, runs next. A queue saves at most one quantum
 * while it is empty. See journal/cpu-scheduler.md.
 *
 * <p>Each class has one FIFO queue, which holds only a few new requests at a time. The others wait
 * outside it, so requests start no faster than the started work finishes. An overload therefore
 * delays a request once, before it holds a lock or has an effect.
 *
 * <p>Only {@link #isOverloaded} and {@link #getStatistics} may be called from other threads.
 */
public final class TaskScheduler {
  /** A task that has run for this long should continue in a new task. */
  public static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A delay counts only if it lasts for this long, since the queue behind one stall drains. */
  static final long STANDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long CONGESTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The new requests that start in one pass over a short queue. */
  static final int REQUESTS_PER_PASS = 16;

  /**
   * A queue that other loops fill still starts one request for this many tasks. That is several
   * times the tasks of a request, so these requests cannot keep the queue long.
   */
  static final int MAX_TASKS_PER_REQUEST = 32;

  /**
   * About a quantum of writes. Without them, a backlog of long tasks, such as index batches, would
   * take nearly all the time of its class.
   */
  private static final int REQUESTS_PER_LONG_TASK = 6;

  private static final int STRIDE_SCALE = 192;
  private static final long MIN_TASK_NANOS = 100;

  /** Bounds what a class loses when the process is paused during one of its tasks. */
  private static final long MAX_CHARGED_NANOS = 10 * QUANTUM_NANOS;

  private record Task(Runnable action, long queuedNanos, boolean isRequest) {}

  private static final class TaskQueue {
    final ArrayDeque<Task> tasks = new ArrayDeque<>();
    final ArrayDeque<Task> waitingRequests = new ArrayDeque<>();
    final WorkClass workClass;
    long stride;

    /** May overflow, so only differences are compared. */
    long virtualTime;

    /** The new requests in {@link #tasks}. */
    int requestCount;

    long lastPunctualNanos;
    long taskCount;
    long queueDelayNanos;
    long runNanos;

    TaskQueue(WorkClass workClass) {
      this.workClass = workClass;
      stride = STRIDE_SCALE / workClass.weight;
    }

    void admitWaitingRequests() {
      admitRequestsUpTo(Math.max(REQUESTS_PER_PASS, tasks.size() / MAX_TASKS_PER_REQUEST));
    }

    void admitRequestsUpTo(int maxRequestCount) {
      while (!waitingRequests.isEmpty() && requestCount < maxRequestCount) {
        requestCount++;
        tasks.add(waitingRequests.remove());
      }
    }

    Task removeTask() {
      Task task = tasks.remove();
      if (task.isRequest()) {
        requestCount--;
        admitWaitingRequests();
      }
      return task;
    }

    long getDelayNanos(long nowNanos) {
      return Math.max(getAge(tasks.peek(), nowNanos), getAge(waitingRequests.peek(), nowNanos));
    }

    private static long getAge(@Nullable Task task, long nowNanos) {
      return task == null ? 0 : nowNanos - task.queuedNanos();
    }
  }

  private final LongSupplier clock;
  private final Executor taskRunner;

  /** By the index of the work class. */
  private final TaskQueue[] queues = new TaskQueue[WorkClass.values().length];

  private int nonEmptyQueueBits;
  private long virtualTime;
  private @Nullable TaskQueue chargedQueue;
  private long chargeStartNanos;
  private long nextOverloadCheckNanos;
  private boolean hasStandingQueue;
  private volatile int overloadedClassBits;

  /** {@code clock} returns monotonic nanoseconds. */
  public TaskScheduler(LongSupplier clock) {
    this(clock, Runnable::run);
  }

  /** {@code taskRunner} runs each queued task on the calling thread, and may handle its failure. */
  public TaskScheduler(LongSupplier clock, Executor taskRunner) {
    this.taskRunner = taskRunner;
    this.clock = clock;
    nextOverloadCheckNanos = clock.getAsLong();
    for (WorkClass workClass : WorkClass.values()) {
      queues[workClass.getIndex()] = new TaskQueue(workClass);
    }
  }

  /** Queues a step of started work. */
  public void addTask(WorkClass workClass, Runnable task) {
    addToQueue(workClass.getIndex(), task, false);
  }

  /** Queues the first step of a request. */
  public void addRequest(WorkClass workClass, Runnable task) {
    addToQueue(workClass.getIndex(), task, true);
  }

  /** Gives {@code workClass} the weight of {@code weightClass}, which may be itself. */
  public void setWeight(WorkClass workClass, WorkClass weightClass) {
    queues[workClass.getIndex()].stride = STRIDE_SCALE / weightClass.weight;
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
    if (hasTasks() ? chargeStartNanos - nextOverloadCheckNanos >= 0 : hasStandingQueue) {
      updateOverload(chargeStartNanos);
    }
  }

  /** Runs {@code task} now, in {@code workClass} and at its expense. */
  public void runAs(WorkClass workClass, Runnable task) {
    TaskQueue previousQueue = chargedQueue;
    WorkClass previousClass = workClass.makeCurrent();
    switchChargedQueue(queues[workClass.getIndex()]);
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

  /** Returns whether new requests of {@code workClass} should be refused. */
  public boolean isOverloaded(WorkClass workClass) {
    return (overloadedClassBits & 1 << workClass.getIndex()) != 0;
  }

  /** On another thread, the result may lack the latest tasks. */
  public WorkStatistics getStatistics(WorkClass workClass) {
    TaskQueue queue = queues[workClass.getIndex()];
    return new WorkStatistics(queue.taskCount, queue.queueDelayNanos, queue.runNanos);
  }

  private void addToQueue(int queueIndex, Runnable action, boolean isRequest) {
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
    (isRequest ? queue.waitingRequests : queue.tasks).add(new Task(action, nowNanos, isRequest));
    queue.admitWaitingRequests();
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
    Task task = queue.removeTask();
    if (queue.tasks.isEmpty()) {
      nonEmptyQueueBits &= ~(1 << queueIndex);
    }
    virtualTime += Math.max(0, queue.virtualTime - virtualTime);
    queue.virtualTime += MIN_TASK_NANOS * queue.stride;
    queue.taskCount++;
    queue.queueDelayNanos += chargeStartNanos - task.queuedNanos();
    chargedQueue = queue;
    queue.workClass.makeCurrent();
    long startNanos = chargeStartNanos;
    taskRunner.execute(task.action());
    switchChargedQueue(null);
    if (!task.isRequest() && chargeStartNanos - startNanos >= QUANTUM_NANOS / 2) {
      queue.admitRequestsUpTo(queue.requestCount + REQUESTS_PER_LONG_TASK);
    }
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
    boolean hadStandingQueue = hasStandingQueue;
    hasStandingQueue = false;
    int classBits = 0;
    for (TaskQueue queue : queues) {
      long delayNanos = queue.getDelayNanos(nowNanos);
      long maxDelayNanos = queue.workClass.maxQueueDelayNanos;
      if (delayNanos <= CONGESTION_DELAY_NANOS || (wasStalled && !hadStandingQueue)) {
        queue.lastPunctualNanos = nowNanos;
      } else if (nowNanos - queue.lastPunctualNanos >= STANDING_INTERVAL_NANOS) {
        hasStandingQueue = true;
        if (delayNanos > maxDelayNanos / 2) {
          classBits |= (delayNanos > maxDelayNanos ? -1 : -2) << queue.workClass.getIndex();
        }
      }
    }
    overloadedClassBits = classBits;
  }
}
