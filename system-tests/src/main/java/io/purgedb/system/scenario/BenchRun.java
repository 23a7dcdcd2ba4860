package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A process of the load generator, which checks every answer. */
final class BenchRun {
  /** The {@code --duration} of a run that {@link #stopLoad} ends. */
  static final int MAX_RUN_SECONDS = 86_400;

  private final Path logFile;
  private final Path reportFile;
  private final Path stopFile;
  private final Process process;

  /**
   * Starts the generator on {@code nodes}. Its files in {@code directory} start with {@code name}.
   */
  BenchRun(Path directory, String name, List<TestNode> nodes, List<String> options) {
    logFile = directory.resolve(name + ".log");
    reportFile = directory.resolve(name + ".json");
    stopFile = directory.resolve(name + ".stop");
    List<String> arguments =
        new ArrayList<>(List.of("bench", "--json=" + reportFile, "--stop-file=" + stopFile));
    if (options.stream().noneMatch(option -> option.startsWith("--workload="))) {
      arguments.add("--workload=plain");
    }
    arguments.addAll(options);
    nodes.forEach(node -> arguments.add(node.getUrl()));
    process = Launcher.startCommand(logFile, arguments);
    System.out.println("The generator logs to " + logFile);
  }

  void waitForSecond(int second) {
    Launcher.waitForBenchSecond(process, logFile, second);
  }

  JsonNode waitForReport() {
    assertThat(process.onExit().join().exitValue()).as(() -> Launcher.readFile(logFile)).isZero();
    return JsonMapper.shared().readTree(reportFile).required("run");
  }

  /** Ends the run before its duration. The generator still verifies the documents. */
  void stopLoad() {
    try {
      Files.createFile(stopFile);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  JsonNode stopAndWaitForReport() {
    stopLoad();
    return waitForReport();
  }
}
