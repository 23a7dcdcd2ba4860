package io.purgedb.script.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The time that a child process has used.
 *
 * @param callerNanos the CPU time of the thread that runs the functions
 * @param processNanos the CPU time of all threads, the JIT compiler's included
 * @param collectionNanos the duration of all garbage collections, which a busy machine extends
 */
record CallUsage(long callerNanos, long processNanos, long collectionNanos) {
  private static final long MAX_COLLECTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  static CallUsage measureUsage(long callerThreadId) {
    long collectionMillis = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      collectionMillis += collector.getCollectionTime();
    }
    return new CallUsage(
        ManagementFactory.getThreadMXBean().getThreadCpuTime(callerThreadId),
        SYSTEM.getProcessCpuTime(),
        TimeUnit.MILLISECONDS.toNanos(collectionMillis));
  }

  /**
   * Returns whether the heap has been nearly full since {@code start}. The collector then runs for
   * minutes without an {@link OutOfMemoryError}. Both measures are upper bounds of its CPU time.
   */
  boolean isThrashingSince(CallUsage start) {
    long otherThreadNanos = processNanos - start.processNanos - (callerNanos - start.callerNanos);
    return Math.min(otherThreadNanos, collectionNanos - start.collectionNanos)
        > MAX_COLLECTION_NANOS;
  }
}
