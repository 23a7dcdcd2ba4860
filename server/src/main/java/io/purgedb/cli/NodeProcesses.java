package io.purgedb.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The child processes of {@code dev}. Thread-safe. */
final class NodeProcesses {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final Path launcher;
  private final List<Process> processes = new ArrayList<>();
  private volatile boolean isStopping;

  /** Creates an empty set whose nodes are started through {@code launcher}, {@code bin/purgedb}. */
  NodeProcesses(Path launcher) {
    this.launcher = launcher;
  }

  /** Starts a node and appends its output to {@code logFile}. The process is the node's JVM. */
  synchronized Process startNode(Path configFile, Path logFile) throws IOException {
    if (isStopping) {
      throw new IOException("stopped before all nodes had started");
    }
    ProcessBuilder builder =
        new ProcessBuilder(launcher.toString(), "server", "--config", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("PURGEDB_SKIP_BUILD", "1");
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Sends SIGTERM to every node, and SIGKILL to those that have not exited after the timeout. */
  synchronized void stopAll() {
    isStopping = true;
    processes.forEach(Process::destroy);
    Instant deadline = Instant.now().plus(STOP_TIMEOUT);
    try {
      for (Process process : processes) {
        if (!process.waitFor(Duration.between(Instant.now(), deadline))) {
          process.destroyForcibly().waitFor(STOP_TIMEOUT);
        }
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
