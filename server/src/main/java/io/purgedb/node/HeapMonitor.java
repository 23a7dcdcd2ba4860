package io.purgedb.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.runtime.memory.MemoryBudget;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Makes the large reservations of a {@link MemoryBudget} wait while garbage fills the heap.
 * Released memory is free only after a collection, and ZGC stalls every thread once the heap is
 * full. See journal/memory-budget.md. Thread-safe.
 */
final class HeapMonitor {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Within this many polls, the collector usually frees the heap without a request. */
  private static final int POLLS_BEFORE_COLLECTION = 50;

  private static final ThreadFactory THREADS = new DefaultThreadFactory("heap-monitor", true);

  private final long maxHeapBytes;
  private final long maxHeadroomBytes;
  private final LongSupplier getUsedBytes;
  private final Runnable collectGarbage;
  private final MemoryBudget budget;
  private final AtomicBoolean isPolling = new AtomicBoolean();
  private volatile long liveBytes;

  /** {@code collectGarbage} returns after a collection of the whole heap. */
  HeapMonitor(
      long maxHeapBytes, int workerCount, LongSupplier getUsedBytes, Runnable collectGarbage) {
    this.maxHeapBytes = maxHeapBytes;
    this.maxHeadroomBytes = workerCount * HeapSizer.HEADROOM_BYTES_PER_WORKER;
    this.getUsedBytes = getUsedBytes;
    this.collectGarbage = collectGarbage;
    this.budget = new MemoryBudget(maxHeapBytes, this::checkHeadroom);
  }

  static HeapMonitor createForProcess(int workerCount) {
    Runtime runtime = Runtime.getRuntime();
    return new HeapMonitor(
        runtime.maxMemory(),
        workerCount,
        () -> runtime.totalMemory() - runtime.freeMemory(),
        runtime::gc);
  }

  MemoryBudget getBudget() {
    return budget;
  }

  private boolean checkHeadroom() {
    if (hasHeadroom()) {
      return true;
    }
    if (isPolling.compareAndSet(false, true)) {
      THREADS.newThread(this::resumeAfterCollection).start();
    }
    return false;
  }

  /** Garbage may take at least half of what the live data leaves. */
  private boolean hasHeadroom() {
    long usedBytes = getUsedBytes.getAsLong();
    if (usedBytes < liveBytes) {
      liveBytes = usedBytes;
    }
    return maxHeapBytes - usedBytes >= Math.min(maxHeadroomBytes, (maxHeapBytes - liveBytes) / 2);
  }

  /** What a requested collection leaves counts as live, so the wait always ends. */
  private void resumeAfterCollection() {
    Thread collection = null;
    for (int pollCount = 0; !hasHeadroom(); pollCount++) {
      if (pollCount >= POLLS_BEFORE_COLLECTION && (collection == null || !collection.isAlive())) {
        collection = THREADS.newThread(this::measureLiveBytes);
        collection.start();
      }
      LockSupport.parkNanos(POLL_PERIOD_NANOS);
    }
    isPolling.set(false);
    budget.grantWaiters();
  }

  private void measureLiveBytes() {
    collectGarbage.run();
    liveBytes = getUsedBytes.getAsLong();
  }
}
