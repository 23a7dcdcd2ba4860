package io.purgedb.bench.hosts;

import io.purgedb.bench.hosts.HostSample.DiskCounters;
import io.purgedb.bench.report.CpuTicks;
import io.purgedb.bench.report.Histograms;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads this machine's counters from {@code /proc}. */
final class HostSampler {
  private static final int SECTOR_BYTES = 512;

  private final String host;
  private final @Nullable Path pidFile;
  private final @Nullable String deviceName;
  private final EchoNetwork echoes;
  private final Map<Path, Long> ticksByStatFile = new HashMap<>();
  private long previousMillis = System.currentTimeMillis();
  private CpuTicks previousTicks = CpuTicks.readTicks();
  private DiskCounters previousDisk;

  HostSampler(String host, @Nullable Path pidFile, @Nullable String deviceName, EchoNetwork echoes)
      throws IOException {
    this.host = host;
    this.pidFile = pidFile;
    this.deviceName = deviceName;
    this.echoes = echoes;
    previousDisk = readDiskCounters();
    sampleServer(new TreeMap<>());
  }

  HostSample takeSample() throws IOException {
    long nowMillis = System.currentTimeMillis();
    CpuTicks ticks = CpuTicks.readTicks();
    DiskCounters disk = readDiskCounters();
    Map<String, Long> ticksByThreadName = new TreeMap<>();
    HostSample sample =
        new HostSample(
            host,
            nowMillis,
            nowMillis - previousMillis,
            ticks.subtractTicks(previousTicks),
            sampleServer(ticksByThreadName),
            ticksByThreadName,
            disk.subtractCounters(previousDisk),
            Histograms.encodeHistogram(echoes.latencyMicros.getIntervalHistogram()),
            echoes.failureCount.getAndSet(0));
    previousMillis = nowMillis;
    previousTicks = ticks;
    previousDisk = disk;
    return sample;
  }

  /** Reads the pid each time, so that a restarted server is counted from its start. */
  private @Nullable Long sampleServer(Map<String, Long> ticksByThreadName) {
    if (pidFile == null) {
      return null;
    }
    try {
      Path process = Path.of("/proc", "" + Long.parseLong(Files.readString(pidFile).strip()));
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
        threads.forEach(thread -> sampleTask(thread, ticksByThreadName));
      }
      return sampleTask(process, new HashMap<>());
    } catch (IOException | NumberFormatException _) {
      // The server is stopped, or is writing the file.
      return 0L;
    }
  }

  /** Adds the new ticks of a process or thread to its name, and returns them. */
  private long sampleTask(Path directory, Map<String, Long> ticksByName) {
    Path statFile = directory.resolve("stat");
    String line;
    try {
      line = Files.readString(statFile);
    } catch (IOException _) {
      // It has ended.
      return 0;
    }
    int nameEnd = line.lastIndexOf(')');
    String name = line.substring(line.indexOf('(') + 1, nameEnd).replaceAll("[-#]?\\d+|-$", "");
    String[] fields = line.substring(nameEnd + 2).split(" ", -1);
    long totalTicks = Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
    long newTicks = Math.max(totalTicks - ticksByStatFile.getOrDefault(statFile, 0L), 0);
    ticksByStatFile.put(statFile, totalTicks);
    if (newTicks > 0) {
      ticksByName.merge(name, newTicks, Long::sum);
    }
    return newTicks;
  }

  private DiskCounters readDiskCounters() throws IOException {
    if (deviceName == null) {
      return new DiskCounters(0, 0, 0);
    }
    String[] fields =
        Files.readString(Path.of("/sys/class/block", deviceName, "stat")).strip().split(" +", -1);
    return new DiskCounters(
        Long.parseLong(fields[2]) * SECTOR_BYTES,
        Long.parseLong(fields[6]) * SECTOR_BYTES,
        Long.parseLong(fields[9]));
  }
}
