package io.purgedb.bench.hosts;

import io.purgedb.bench.report.CpuTicks;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one machine did since its previous sample.
 *
 * @param serverTicks null on a machine without a server
 * @param ticksByThreadName of the server; a name lacks its numbers
 * @param echoHistogram the compressed round trips to other machines, in microseconds
 */
public record HostSample(
    String host,
    long endEpochMillis,
    long durationMillis,
    CpuTicks cpuTicks,
    @Nullable Long serverTicks,
    Map<String, Long> ticksByThreadName,
    DiskCounters disk,
    byte[] echoHistogram,
    long echoFailureCount) {

  /** {@code busyMillis} is the time with a request in flight. */
  public record DiskCounters(long readBytes, long writtenBytes, long busyMillis) {
    DiskCounters subtractCounters(DiskCounters earlier) {
      return new DiskCounters(
          readBytes - earlier.readBytes,
          writtenBytes - earlier.writtenBytes,
          busyMillis - earlier.busyMillis);
    }
  }
}
