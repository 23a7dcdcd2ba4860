package io.purgedb.runtime.linux;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.purgedb.runtime.scheduler.TaskScheduler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * An epoll loop that, while it is busy, polls at a fixed interval instead of waking for each event.
 * Senders then pay for no wake-up, and the messages of one interval share their system calls. A
 * lightly loaded loop reacts at once. See journal/request-path.md.
 */
final class PacedIoEventLoop extends SingleThreadIoEventLoop {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Pacing continues while the loop uses at least this share of a core. */
  private static final double MIN_UTILIZATION = 0.15;

  /** A few clients become slow and cheap under pacing, which then stays off for this long. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Up to this, tasks get as much time as the I/O before them, which prevents a receive livelock.
   */
  private static final long MAX_TASK_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  volatile BooleanSupplier pacingCondition = () -> true;

  private final TaskScheduler scheduler;
  private final long taskQuantumNanos;
  private long windowStartNanos = System.nanoTime();
  private long windowStartCpuNanos;
  private long suspendedUntilNanos = windowStartNanos;
  private long lastPollNanos;
  private long previousPollNanos;
  private long ioNanos;
  private boolean isPacing;

  PacedIoEventLoop(ThreadFactory threadFactory, TaskScheduler scheduler, long taskQuantumNanos) {
    super(null, threadFactory, EpollIoHandler.newFactory());
    this.scheduler = scheduler;
    this.taskQuantumNanos = taskQuantumNanos;
  }

  @Override
  protected int runIo() {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      startWindow(nowNanos);
    }
    long remainingNanos = lastPollNanos + POLL_INTERVAL_NANOS - nowNanos;
    if (isPacing && remainingNanos > 0 && !hasTasks()) {
      LockSupport.parkNanos(remainingNanos);
      nowNanos += remainingNanos;
    }
    previousPollNanos = lastPollNanos;
    lastPollNanos = nowNanos;
    // With queued tasks the poll does not block, so its duration is the time of the I/O handlers.
    boolean hasBacklog = scheduler.hasTasks();
    int eventCount = super.runIo();
    ioNanos = hasBacklog ? System.nanoTime() - nowNanos : 0;
    return eventCount;
  }

  /**
   * Returns when the poll before the latest one started. Input that the latest one found is newer.
   */
  long getPreviousPollNanos() {
    return previousPollNanos;
  }

  @Override
  protected boolean hasTasks() {
    return scheduler.hasTasks() || super.hasTasks();
  }

  /** Netty's queue only carries tasks from other threads and timers to the scheduler. */
  @Override
  protected void afterRunningAllTasks() {
    scheduler.runTasks(Math.max(taskQuantumNanos, Math.min(ioNanos, MAX_TASK_QUANTUM_NANOS)));
    super.afterRunningAllTasks();
  }

  private void startWindow(long nowNanos) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    boolean isBusy =
        cpuNanos - windowStartCpuNanos >= (nowNanos - windowStartNanos) * MIN_UTILIZATION;
    if (isPacing && !isBusy) {
      suspendedUntilNanos = nowNanos + SUSPENSION_NANOS;
    }
    isPacing = isBusy && nowNanos - suspendedUntilNanos >= 0 && pacingCondition.getAsBoolean();
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
  }
}
