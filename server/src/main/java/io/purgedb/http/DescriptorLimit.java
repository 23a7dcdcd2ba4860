package io.purgedb.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps connections from taking the file descriptors that storage needs: a node that cannot open a
 * file stops. Runs on the accepting thread.
 */
final class DescriptorLimit {
  private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorLimit.class);
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_RESERVED_COUNT = 256;
  private static final int RESERVED_SHARE_DIVISOR = 8;

  private final long maxDescriptorCount;
  private final LongSupplier countOpenDescriptors;
  private long sampleNanos = System.nanoTime() - SAMPLE_PERIOD_NANOS;
  private long otherDescriptorCount;
  private boolean hasWarned;

  DescriptorLimit(long maxDescriptorCount, LongSupplier countOpenDescriptors) {
    this.maxDescriptorCount = maxDescriptorCount;
    this.countOpenDescriptors = countOpenDescriptors;
  }

  static DescriptorLimit createForProcess() {
    UnixOperatingSystemMXBean system =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return new DescriptorLimit(
        system.getMaxFileDescriptorCount(), system::getOpenFileDescriptorCount);
  }

  /** Returns how many connections may be open, given that {@code connectionCount} are. */
  long computeMaxConnectionCount(int connectionCount) {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= SAMPLE_PERIOD_NANOS) {
      sampleNanos = nowNanos;
      otherDescriptorCount = Math.max(0, countOpenDescriptors.getAsLong() - connectionCount);
    }
    long availableCount = maxDescriptorCount - otherDescriptorCount;
    long maxCount =
        availableCount - Math.max(MIN_RESERVED_COUNT, availableCount / RESERVED_SHARE_DIVISOR);
    if (connectionCount >= maxCount && !hasWarned) {
      hasWarned = true;
      LOGGER.warn(
          "the limit of {} open files allows no more than {} HTTP connections; raise it",
          maxDescriptorCount,
          connectionCount);
    }
    return maxCount;
  }
}
