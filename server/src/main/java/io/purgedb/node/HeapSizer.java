package io.purgedb.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.purgedb.runtime.linux.HeapPages;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the heap a little above its live data. ZGC would otherwise fill the maximum heap before it
 * collects, which takes that memory from the page cache and costs a page fault for each new page.
 * See journal/garbage-collector.md.
 */
public final class HeapSizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapSizer.class);
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  /** A few seconds of a busy worker's allocations. */
  static final long HEADROOM_BYTES_PER_WORKER = 512 << 20;

  private final HotSpotDiagnosticMXBean vm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long maxHeapBytes = Runtime.getRuntime().maxMemory();
  private final int workerCount;
  private long previousCommittedBytes;

  private HeapSizer(int workerCount) {
    this.workerCount = workerCount;
  }

  /** Adjusts the soft limit after each collection, unless the JVM's options have set it. */
  public static void start(int workerCount) {
    HeapSizer sizer = new HeapSizer(workerCount);
    VMOption.Origin origin = sizer.vm.getVMOption(OPTION_NAME).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      sizer.setLimit(0);
      for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
        ((NotificationEmitter) collector)
            .addNotificationListener((event, _) -> sizer.handleCollection(event), null, null);
      }
    }
  }

  /**
   * The headroom grows with {@code usedBytes}, because so does the cost of a collection. Two thirds
   * of the free heap remain for the allocations during a collection.
   */
  static long computeLimitBytes(long usedBytes, int workerCount, long maxHeapBytes) {
    long headroomBytes = Math.max(workerCount * HEADROOM_BYTES_PER_WORKER, usedBytes / 2);
    return usedBytes + Math.min(headroomBytes, (maxHeapBytes - usedBytes) / 3);
  }

  private void handleCollection(Notification event) {
    long usedBytes =
        GarbageCollectionNotificationInfo.from((CompositeData) event.getUserData())
            .getGcInfo()
            .getMemoryUsageAfterGc()
            .entrySet()
            .stream()
            .filter(pool -> pool.getKey().startsWith("ZGC"))
            .mapToLong(pool -> pool.getValue().getUsed())
            .sum();
    // The notification of a pause has no usage.
    if (usedBytes > 0) {
      setLimit(usedBytes);
      collapseNewPages();
    }
  }

  /** A node whose heap never reaches its headroom is too idle to gain from huge pages. */
  private void collapseNewPages() {
    long committedBytes = Runtime.getRuntime().totalMemory();
    if (committedBytes > Math.max(previousCommittedBytes, HEADROOM_BYTES_PER_WORKER)
        && Boolean.parseBoolean(vm.getVMOption("UseTransparentHugePages").getValue())) {
      previousCommittedBytes = committedBytes;
      boolean isComplete = HeapPages.tryCollapsePages();
      LOGGER.debug("The heap has {} bytes; all in huge pages: {}", committedBytes, isComplete);
    }
  }

  private void setLimit(long usedBytes) {
    vm.setVMOption(
        OPTION_NAME, Long.toString(computeLimitBytes(usedBytes, workerCount, maxHeapBytes)));
  }
}
