package io.purgedb.runtime.scheduler;

import java.io.IOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The disk queue of a node. Commits, reads and {@link WorkClass#CONTROL} go to the device at once.
 * All other writes reach it in units of about {@link #WRITE_BACK_BYTES}, of which only a few are in
 * flight, so a commit waits behind a bounded number of bytes. Waiting units share the device by the
 * weights of their classes. While point reads need the device, catch-up and maintenance write one
 * unit at a time, and for half of the time. Thread-safe; the calls block.
 */
public final class DiskScheduler {
  /** A file's dirty bytes at which its writer must wait for their write-back. */
  public static final int WRITE_BACK_BYTES = 512 << 10;

  static final int MAX_RUNNING_WRITE_BACK_COUNT = 2;

  /** The fixed cost of an operation, in bytes. */
  private static final int OPERATION_COST_BYTES = 32 << 10;

  /** After a point read that blocks, background writes are paced for this long. */
  static final long PACING_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Keeps most of the bandwidth of a slow disk available. */
  static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The kinds of device operations. */
  public enum Operation {
    /** A blocking read, which the page cache may serve. */
    READ,
    /** A durable write to a log. */
    COMMIT,
    /** The sync that completes one commit of a group. */
    FLUSH,
    /** A write-back of dirty pages, without a flush of the device's cache. */
    WRITE_BACK,
    /** A write-back with a flush. */
    SYNC
  }

  /** A blocking system call. */
  @FunctionalInterface
  public interface DeviceCall {
    void run() throws IOException;
  }

  private record Waiter(long startTag, long arrivalIndex, CompletableFuture<Void> permit) {}

  private final LongSupplier clock;
  private final DiskStatistics statistics = new DiskStatistics();
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::startTag).thenComparingLong(Waiter::arrivalIndex));

  /** Start-time fair queuing: tags count bytes, divided by the weight of their class. */
  private final long[] finishTags = new long[WorkClass.values().length];

  private final LongConsumer sleeper;
  private final ReentrantLock pacingLock = new ReentrantLock(/* fair= */ true);
  private volatile long pacingEndNanos;

  private long currentTag;
  private long arrivalCount;
  private int runningCount;

  /** {@code clock} returns monotonic nanoseconds. */
  public DiskScheduler(LongSupplier clock) {
    this(clock, LockSupport::parkNanos);
  }

  DiskScheduler(LongSupplier clock, LongConsumer sleeper) {
    this.clock = clock;
    this.sleeper = sleeper;
    pacingEndNanos = clock.getAsLong();
  }

  public DiskStatistics getStatistics() {
    return statistics;
  }

  /**
   * Runs {@code call}, which transfers {@code sizeBytes}, in the class of the calling thread.
   * Commits count as writes.
   */
  public void runOperation(Operation operation, long sizeBytes, DeviceCall call)
      throws IOException {
    WorkClass workClass =
        operation == Operation.COMMIT || operation == Operation.FLUSH
            ? WorkClass.WRITE
            : WorkClass.getCurrent();
    boolean needsPermit =
        (operation == Operation.WRITE_BACK || operation == Operation.SYNC)
            && workClass != WorkClass.CONTROL;
    long arrivalNanos = clock.getAsLong();
    boolean isBackground = workClass == WorkClass.CATCH_UP || workClass == WorkClass.MAINTENANCE;
    if (operation == Operation.READ && workClass == WorkClass.READ) {
      pacingEndNanos = arrivalNanos + PACING_DURATION_NANOS;
    }
    if (!needsPermit || !isBackground || arrivalNanos - pacingEndNanos >= 0) {
      runCall(workClass, operation, sizeBytes, needsPermit, arrivalNanos, call);
      return;
    }
    pacingLock.lock();
    try {
      long runNanos = runCall(workClass, operation, sizeBytes, needsPermit, arrivalNanos, call);
      sleeper.accept(Math.min(runNanos, MAX_PAUSE_NANOS));
    } finally {
      pacingLock.unlock();
    }
  }

  /** Returns the duration of {@code call}. */
  private long runCall(
      WorkClass workClass,
      Operation operation,
      long sizeBytes,
      boolean needsPermit,
      long arrivalNanos,
      DeviceCall call)
      throws IOException {
    if (needsPermit) {
      requestPermit(workClass, sizeBytes).join();
    }
    long startNanos = needsPermit ? clock.getAsLong() : arrivalNanos;
    try {
      call.run();
    } finally {
      if (needsPermit) {
        releasePermit();
      }
    }
    long runNanos = clock.getAsLong() - startNanos;
    statistics.recordOperation(
        workClass, operation, sizeBytes, startNanos - arrivalNanos, runNanos);
    return runNanos;
  }

  /** Records a commit whose write-back, which began at {@code startNanos}, has finished. */
  public void recordCommit(long sizeBytes, long startNanos) {
    statistics.recordOperation(
        WorkClass.WRITE, Operation.COMMIT, sizeBytes, 0, clock.getAsLong() - startNanos);
  }

  synchronized CompletableFuture<Void> requestPermit(WorkClass workClass, long sizeBytes) {
    long startTag = Math.max(currentTag, finishTags[workClass.getIndex()]);
    finishTags[workClass.getIndex()] =
        startTag + (sizeBytes + OPERATION_COST_BYTES) / workClass.weight;
    Waiter waiter = new Waiter(startTag, arrivalCount++, new CompletableFuture<>());
    waiters.add(waiter);
    grantPermit();
    return waiter.permit;
  }

  synchronized void releasePermit() {
    runningCount--;
    grantPermit();
  }

  private void grantPermit() {
    if (runningCount < MAX_RUNNING_WRITE_BACK_COUNT && !waiters.isEmpty()) {
      Waiter waiter = waiters.remove();
      runningCount++;
      currentTag = waiter.startTag;
      waiter.permit.complete(null);
    }
  }
}
