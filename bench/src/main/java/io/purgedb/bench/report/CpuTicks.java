package io.purgedb.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The disjoint times of all processors since the boot, from {@code /proc/stat}. */
public record CpuTicks(long busy, long idle, long ioWait, long steal) {
  public static final double TICKS_PER_SECOND = 100;

  public static CpuTicks readTicks() {
    try {
      String[] fields = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
      // user, nice, system, idle, iowait, irq, softirq, steal
      long[] ticks = Arrays.stream(fields, 1, 9).mapToLong(Long::parseLong).toArray();
      return new CpuTicks(
          ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[3], ticks[4], ticks[7]);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read /proc/stat", exception);
    }
  }

  public CpuTicks subtractTicks(CpuTicks earlier) {
    return new CpuTicks(
        busy - earlier.busy, idle - earlier.idle, ioWait - earlier.ioWait, steal - earlier.steal);
  }

  long computeTotal() {
    return busy + idle + ioWait + steal;
  }
}
