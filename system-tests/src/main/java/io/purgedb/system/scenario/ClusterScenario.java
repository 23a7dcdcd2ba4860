package io.purgedb.system.scenario;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.NodeFiles;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Option;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A scenario on its own cluster. The cluster's files are deleted unless the scenario fails. */
abstract class ClusterScenario implements Callable<Integer> {
  @Option(names = "--data-dir", description = "The parent of the cluster's new directory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--workers", description = "Workers per node.")
  private int workerCount = 2;

  @Option(names = "--heap-megabytes", description = "The maximum heap of each node.")
  int heapMegabytes = 8192;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting of node.yaml, by its dotted name.")
  private Map<String, String> settingOverrides = new TreeMap<>();

  private final long startNanos = System.nanoTime();
  private volatile String lastProgressText = "";

  int getNodeCount() {
    return 3;
  }

  /** Returns the number of nodes that the scenario adds. */
  int getSpareNodeCount() {
    return 0;
  }

  /** Returns the settings of {@code node.yaml} that differ from their defaults. */
  Map<String, Object> getSettings() {
    return Map.of();
  }

  /**
   * Returns whether the scenario blocks links. The proxies cost CPU and add to every round trip.
   */
  boolean needsProxies() {
    return true;
  }

  /** Returns whether the scenario injects a {@link DeviceFault}. */
  boolean needsLoopDisks() {
    return false;
  }

  /** Returns the checkout or release that the nodes run first. */
  Path getInitialRelease() {
    return Launcher.getCheckout();
  }

  /** Runs before the first node starts. */
  void prepareStart() {}

  abstract void runScenario(TestCluster cluster);

  @Override
  public final Integer call() throws IOException {
    prepareStart();
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(parentDirectory.toAbsolutePath()), "purgedb-scenario-");
    Map<String, Object> settings = new TreeMap<>(getSettings());
    settingOverrides.forEach(
        (name, value) -> settings.put(name, YAMLMapper.shared().readTree(value)));
    ClusterOptions options =
        new ClusterOptions(
            getNodeCount(), workerCount, heapMegabytes, settings, needsProxies(), needsLoopDisks());
    printProgress(
        "Starting %d nodes in %s, with the settings %s"
            .formatted(getNodeCount(), directory, options.settings()));
    try (TestCluster cluster =
        TestCluster.startCluster(directory, options, getSpareNodeCount(), getInitialRelease())) {
      try {
        runScenario(cluster);
      } catch (AssertionError failure) {
        throw new AssertionError(describeFailure(failure, cluster), failure);
      }
    }
    NodeFiles.deleteTree(directory);
    printProgress("PASSED");
    return 0;
  }

  final double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private String describeFailure(AssertionError failure, TestCluster cluster) {
    StringBuilder text =
        new StringBuilder(failure.getMessage() + "; last step: " + lastProgressText);
    for (TestNode node : cluster.getNodes()) {
      node.readLog()
          .lines()
          .filter(line -> line.contains("ERROR"))
          .reduce((_, later) -> later)
          .ifPresent(line -> text.append("; last error of %s: %s".formatted(node, line)));
    }
    return text.toString();
  }

  final void printProgress(String text) {
    lastProgressText = text;
    System.out.printf("%7.1f s  %s%n", getElapsedSeconds(), text);
  }
}
