package io.purgedb.system.scenario;

import io.purgedb.system.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A scenario that runs the main workload open loop, by default at 70% of the capacity. */
abstract class LatencyScenario extends ClusterScenario {
  @Option(
      names = "--warmup-seconds",
      description = "The load before the first fault, and before capacity is measured.")
  int warmupSeconds = 20;

  @Option(names = "--report-only", description = "Sets no condition on latency or on durations.")
  boolean isReportOnly;

  @Option(names = "--max-read-p99", description = "The limit for each second, in ms.")
  double maxReadP99Millis = 50;

  @Option(names = "--documents", description = "Documents of 1.5 KB.")
  private int documentCount = 1_000_000;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 128;

  @Option(
      names = "--rate",
      description = "Requests per second; 0 is 70%% of the measured capacity.")
  private int requestRate;

  /** Returns the rate of the open loop. The first call measures it unless it is given. */
  final int getRequestRate(TestCluster cluster) {
    if (requestRate == 0) {
      JsonNode run =
          startBench(
                  cluster,
                  "capacity",
                  "--warmup=" + warmupSeconds,
                  "--duration=" + warmupSeconds,
                  "--verify=none")
              .waitForReport();
      double capacity = run.required("requests_per_second").doubleValue();
      printProgress("Capacity: %,.0f requests/s".formatted(capacity));
      requestRate = (int) (0.7 * capacity);
    }
    return requestRate;
  }

  final BenchRun startOpenLoop(TestCluster cluster, String name, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("--rate=" + getRequestRate(cluster), "--connections=2048"));
    arguments.addAll(List.of(options));
    return startBench(cluster, name, arguments.toArray(String[]::new));
  }

  final void printPhase(String name, Timeline timeline) {
    printProgress(name + ": " + timeline.formatSummary(maxReadP99Millis));
  }

  private BenchRun startBench(TestCluster cluster, String name, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("--documents=" + documentCount, "--shards=" + shardCount));
    arguments.addAll(List.of(options));
    return new BenchRun(cluster.getDirectory(), name, cluster.getNodes(), arguments);
  }
}
