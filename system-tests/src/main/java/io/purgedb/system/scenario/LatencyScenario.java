package io.purgedb.system.scenario;

import io.purgedb.system.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A scenario that runs the main workload open loop, at a share of the capacity. */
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
  int documentCount = 1_000_000;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 128;

  @Option(names = "--rate", description = "Requests per second; 0 is --load-percent of --capacity.")
  int requestRate;

  @Option(
      names = "--capacity",
      description = "Requests per second; 0 derives it from --rate, or else measures it.")
  private double capacity;

  @Option(names = "--load-percent", description = "The rate as a share of the capacity.")
  int loadPercent = 70;

  @Option(names = "--connections", description = "The generator's connections per request class.")
  int connectionCount = 2048;

  private final List<String> missedConditions = new ArrayList<>();

  final int getRequestRate(TestCluster cluster) {
    return requestRate > 0 ? requestRate : (int) (getCapacity(cluster) * loadPercent / 100);
  }

  /** The first call measures the capacity, unless an option determines it. */
  final double getCapacity(TestCluster cluster) {
    if (capacity == 0 && requestRate > 0) {
      capacity = requestRate * 100.0 / loadPercent;
    } else if (capacity == 0) {
      JsonNode run =
          startBench(
                  cluster,
                  "capacity",
                  "--warmup=" + warmupSeconds,
                  "--duration=" + warmupSeconds,
                  "--verify=none")
              .waitForReport();
      capacity = run.required("requests_per_second").doubleValue();
      printProgress("Capacity: %,.0f requests/s".formatted(capacity));
    }
    return capacity;
  }

  final BenchRun startOpenLoop(TestCluster cluster, String name, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--rate=" + getRequestRate(cluster),
                "--connections=" + connectionCount,
                "--url-histograms"));
    arguments.addAll(List.of(options));
    return startBench(cluster, name, arguments.toArray(String[]::new));
  }

  final void printPhase(String name, Timeline timeline) {
    printProgress(name + ": " + timeline.formatSummary(maxReadP99Millis));
  }

  /** Prints the result. {@link #assertConditions} fails later if {@code isMet} is false. */
  final void checkCondition(boolean isMet, String description) {
    printProgress((isMet ? "met:    " : "MISSED: ") + description);
    if (!isMet) {
      missedConditions.add(description);
    }
  }

  final void checkReadLimit(String phaseName, Timeline timeline) {
    Map<Integer, Double> slowSeconds = timeline.findSlowSeconds(maxReadP99Millis);
    checkCondition(
        slowSeconds.isEmpty(),
        "%s: read p99 at most %.0f ms in every second; exceeded in %d of %d, first as index=ms %s"
            .formatted(
                phaseName,
                maxReadP99Millis,
                slowSeconds.size(),
                timeline.seconds().size(),
                slowSeconds.entrySet().stream().limit(8).toList()));
  }

  /** Checks that write and search p99 are at most twice their values in {@code healthy}. */
  final void checkSlowdown(String phaseName, Timeline timeline, Timeline healthy) {
    new TreeMap<>(Map.of("write", Timeline.WRITES, "search", Timeline.SEARCHES))
        .forEach(
            (name, operations) -> {
              double p99Millis = timeline.getP99Millis(operations);
              double healthyMillis = healthy.getP99Millis(operations);
              checkCondition(
                  timeline.countSuccesses(operations) > 0 && p99Millis <= 2 * healthyMillis,
                  "%s: %s p99 at most twice %.1f ms; it is %.1f ms"
                      .formatted(phaseName, name, healthyMillis, p99Millis));
              // A refusal is fast, so p99 alone would pass with any share of them.
              checkSuccessPercent(phaseName + ", " + name, timeline, operations, 99);
            });
  }

  final void checkSuccessPercent(
      String name, Timeline timeline, Predicate<String> operations, int minPercent) {
    long successCount = timeline.countSuccesses(operations);
    long totalCount = successCount + timeline.countFailures(operations);
    checkCondition(
        successCount > 0 && successCount * 100 >= totalCount * minPercent,
        "%s: %d%% must succeed; %,d of %,d did"
            .formatted(name, minPercent, successCount, totalCount));
  }

  final void assertConditions() {
    if (!isReportOnly && !missedConditions.isEmpty()) {
      throw new AssertionError(String.join("\n", missedConditions));
    }
  }

  final BenchRun startBench(TestCluster cluster, String name, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("--documents=" + documentCount, "--shards=" + shardCount));
    arguments.addAll(List.of(options));
    return new BenchRun(cluster.getDirectory(), name, cluster.getNodes(), arguments);
  }
}
