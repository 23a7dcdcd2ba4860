package io.purgedb.cli;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The part of this machine that each node of a local cluster uses. */
record MachineShare(int workerCount, int processorCount, long heapMegabytes) {
  private static final int MAX_WORKER_COUNT = 8;
  private static final long MIN_HEAP_MEGABYTES = 256;
  private static final long MAX_HEAP_MEGABYTES = 8192;

  static MachineShare measure(int nodeCount) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return compute(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20, nodeCount);
  }

  /**
   * Gives half of the cores to workers, and a third of the memory to heaps. The rest is for disk
   * threads, clients, off-heap indexes and the page cache. The worker count is a power of two, so
   * that it divides the usual shard counts.
   */
  static MachineShare compute(int coreCount, long memoryMegabytes, int nodeCount) {
    return new MachineShare(
        Integer.highestOneBit(Math.clamp(coreCount / nodeCount / 2, 1, MAX_WORKER_COUNT)),
        Math.max(2, coreCount / nodeCount),
        Math.clamp(memoryMegabytes / 3 / nodeCount, MIN_HEAP_MEGABYTES, MAX_HEAP_MEGABYTES));
  }

  /** Returns the content of a node's {@code jvm.options}. */
  String toJvmOptions() {
    return "-Xmx" + heapMegabytes + "m\n-XX:ActiveProcessorCount=" + processorCount + "\n";
  }
}
