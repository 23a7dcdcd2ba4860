package io.purgedb.runtime.linux;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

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

  /** A lone client becomes slow and cheap under pacing, which then stays off for this long. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long taskQuantumNanos;
  private long windowStartNanos = System.nanoTime();
  private long windowStartCpuNanos;
  private long suspendedUntilNanos = windowStartNanos;
  private long lastPollNanos;
  private long taskDeadlineNanos;
  private int olderTaskCount;
  private boolean isFirstTask;
  private boolean isPacing;

  PacedIoEventLoop(ThreadFactory threadFactory, long taskQuantumNanos) {
    super(null, threadFactory, EpollIoHandler.newFactory());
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
    lastPollNanos = nowNanos;
    int eventCount = super.runIo();
    taskDeadlineNanos = System.nanoTime() + taskQuantumNanos;
    isFirstTask = true;
    return eventCount;
  }

  /**
   * Runs the tasks that were queued before this phase, and those that they queue until the quantum
   * ends. Netty's own limit is checked only every 64 tasks, so a chain of background steps would
   * keep the loop from its sockets for that long. A limit on the older tasks too would let a busy
   * loop accept requests faster than it finishes them.
   */
  @Override
  protected @Nullable Runnable pollTask() {
    if (isFirstTask) {
      isFirstTask = false;
      olderTaskCount = Math.max(1, pendingTasks());
    }
    if (olderTaskCount > 0) {
      olderTaskCount--;
    } else if (System.nanoTime() - taskDeadlineNanos >= 0) {
      return null;
    }
    return super.pollTask();
  }

  private void startWindow(long nowNanos) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    boolean isBusy =
        cpuNanos - windowStartCpuNanos >= (nowNanos - windowStartNanos) * MIN_UTILIZATION;
    if (isPacing && !isBusy) {
      suspendedUntilNanos = nowNanos + SUSPENSION_NANOS;
    }
    isPacing = isBusy && nowNanos - suspendedUntilNanos >= 0;
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
  }
}
