package io.purgedb.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Measures the user and system CPU time of a set of processes. Pid files are read at each sample,
 * so a restarted node is counted from its start.
 */
public final class CpuMeter {
  private final List<Long> pids;
  private final List<Path> clusterDirectories;
  private final Map<Long, Duration> lastTotalsByPid = new HashMap<>();

  /** Each of {@code clusterDirectories} contains files {@code node<i>/pid}. */
  public CpuMeter(List<Long> pids, List<Path> clusterDirectories) {
    this.pids = List.copyOf(pids);
    this.clusterDirectories = List.copyOf(clusterDirectories);
  }

  /** Returns whether any sample has found a running process. */
  public boolean hasProcesses() {
    return !lastTotalsByPid.isEmpty();
  }

  /** Returns the CPU time used since the previous call. */
  public Duration sampleCpuTime() {
    Duration used = Duration.ZERO;
    for (long pid : listPids()) {
      Duration total =
          ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration()).orElse(null);
      if (total != null) {
        used = used.plus(total.minus(lastTotalsByPid.getOrDefault(pid, Duration.ZERO)));
        lastTotalsByPid.put(pid, total);
      }
    }
    return used;
  }

  private Set<Long> listPids() {
    Set<Long> allPids = new HashSet<>(pids);
    for (Path clusterDirectory : clusterDirectories) {
      try (DirectoryStream<Path> nodes = Files.newDirectoryStream(clusterDirectory, "node*")) {
        for (Path node : nodes) {
          if (Files.isDirectory(node)) {
            addPid(allPids, node.resolve("pid"));
          }
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(
            "cannot read the pid files in " + clusterDirectory, exception);
      }
    }
    return allPids;
  }

  private static void addPid(Set<Long> allPids, Path pidFile) throws IOException {
    try {
      allPids.add(Long.parseLong(Files.readString(pidFile).strip()));
    } catch (NoSuchFileException | NumberFormatException _) {
      // The node is stopped, or is writing the file; a later sample includes its CPU time.
    }
  }
}
