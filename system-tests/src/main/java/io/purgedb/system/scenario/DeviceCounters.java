package io.purgedb.system.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The transfers of a block device since the boot, by all processes. */
record DeviceCounters(long nanos, long readCount, long readBytes, long writtenBytes) {
  private static final int SECTOR_BYTES = 512;

  /** Reads the counters of the device that holds {@code directory}. They are 0 if it has none. */
  static DeviceCounters readCounters(Path directory) {
    try {
      long device = (Long) Files.getAttribute(directory, "unix:dev");
      Path statistics =
          Path.of(
              "/sys/dev/block/%d:%d/stat"
                  .formatted((device >> 8) & 0xFFF, (device & 0xFF) | ((device >> 12) & ~0xFF)));
      if (!Files.exists(statistics)) {
        return new DeviceCounters(System.nanoTime(), 0, 0, 0);
      }
      String[] fields = Files.readString(statistics).strip().split(" +", -1);
      return new DeviceCounters(
          System.nanoTime(),
          Long.parseLong(fields[0]),
          Long.parseLong(fields[2]) * SECTOR_BYTES,
          Long.parseLong(fields[6]) * SECTOR_BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  String formatRatesSince(DeviceCounters start) {
    double seconds = (nanos - start.nanos) / 1e9;
    return "%,.0f reads/s, %,.0f MB/s read, %,.0f MB/s written"
        .formatted(
            (readCount - start.readCount) / seconds,
            (readBytes - start.readBytes) / seconds / 1e6,
            (writtenBytes - start.writtenBytes) / seconds / 1e6);
  }
}
