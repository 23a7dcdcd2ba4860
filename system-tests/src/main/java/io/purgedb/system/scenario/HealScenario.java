package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * One of three zones is cut off, so every shard keeps a quorum and has a copy that must catch up.
 */
@Command(
    name = "heal",
    description =
        "Heals a split of all shards under open-loop load, and checks read p99 in every second.")
final class HealScenario extends ClusterScenario {
  /**
   * Reads that were sent to a cut-off node during the split end just after the heal. The limit
   * applies to such a node after this time, and to the other nodes at once.
   */
  private static final long DRAIN_MILLIS = 2_000;

  @Option(names = "--nodes", description = "A multiple of 3.")
  private int nodeCount = 3;

  @Option(names = "--documents", description = "Documents of 1.5 KB.")
  private int documentCount = 1_000_000;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 128;

  @Option(
      names = "--rate",
      description = "Requests per second; 0 is 70%% of the measured capacity.")
  private int requestRate;

  @Option(
      names = "--warmup-seconds",
      description = "The load before the split, and before capacity is measured.")
  private int warmupSeconds = 20;

  @Option(names = "--split-seconds", description = "The duration of the split.")
  private int splitSeconds = 300;

  @Option(
      names = "--heal-seconds",
      description = "The load after the heal. Catch-up must end within it.")
  private int healSeconds = 180;

  @Option(
      names = "--no-limiter",
      description = "Removes the limit of catch-up, and implies --report-only.")
  private boolean isLimiterOff;

  @Option(
      names = "--report-only",
      description = "Sets no condition on read p99 or on the time to converge.")
  private boolean isReportOnly;

  @Option(
      names = "--max-read-p99",
      description = "The limit for each second after the heal, in ms.")
  private double maxReadP99Millis = 50;

  @Override
  int getNodeCount() {
    return nodeCount;
  }

  @Override
  Map<String, Object> getSettings() {
    return isLimiterOff ? Map.of("catch_up.rate_limited", false) : Map.of();
  }

  @Override
  void runScenario(TestCluster cluster) {
    int rate = requestRate > 0 ? requestRate : measureRate(cluster);
    int durationSeconds = warmupSeconds + splitSeconds + healSeconds;
    BenchRun bench =
        startBench(
            cluster,
            "heal",
            "--rate=" + rate,
            "--connections=2048",
            "--warmup=0",
            "--duration=" + durationSeconds);
    ClusterAdmin admin = new ClusterAdmin(cluster);

    bench.waitForSecond(warmupSeconds);
    long splitMillis = System.currentTimeMillis();
    cluster
        .getNetwork()
        .isolateNodes(
            IntStream.range(0, nodeCount).filter(HealScenario::isCutOff).boxed().toList());
    printProgress("Split at %,d requests/s".formatted(rate));
    bench.waitForSecond(warmupSeconds + splitSeconds);
    long healMillis = System.currentTimeMillis();
    cluster.getNetwork().healLinks();
    printProgress("Healed");
    long convergedMillis = admin.waitUntilCaughtUp();

    JsonNode run = bench.waitForReport();
    List<JsonNode> timeline = run.required("timeline").valueStream().toList();
    IntPredicate isConnected = index -> !isCutOff(index);
    long drainedMillis = healMillis + DRAIN_MILLIS;
    printPhase("Before the split", selectSeconds(timeline, 0, splitMillis), _ -> true);
    printPhase("Split, majority", selectSeconds(timeline, splitMillis, healMillis), isConnected);
    printPhase(
        "First 2 s, majority", selectSeconds(timeline, healMillis, drainedMillis), isConnected);
    printPhase(
        "First 2 s, returning nodes",
        selectSeconds(timeline, healMillis, drainedMillis),
        HealScenario::isCutOff);
    printPhase(
        "Rest of catch-up",
        selectSeconds(timeline, drainedMillis, convergedMillis + 1_000),
        _ -> true);
    printPhase(
        "After catch-up",
        selectSeconds(timeline, Math.max(drainedMillis, convergedMillis + 1_000), Long.MAX_VALUE),
        _ -> true);
    printProgress("Time to converge: %.1f s".formatted((convergedMillis - healMillis) / 1e3));
    admin.assertCopiesIdentical();
    if (!isReportOnly && !isLimiterOff) {
      assertThat(convergedMillis)
          .as("the end of catch-up; raise --heal-seconds")
          .isLessThan(getEndMillis(timeline.getLast()));
      assertThat(
              selectSeconds(timeline, healMillis, Long.MAX_VALUE).stream()
                  .filter(
                      second ->
                          getReadP99(
                                  second,
                                  getEndMillis(second) > drainedMillis ? _ -> true : isConnected)
                              > maxReadP99Millis))
          .as(
              "seconds with a read p99 above %s ms after the heal at %d",
              maxReadP99Millis, healMillis)
          .isEmpty();
    }
  }

  private int measureRate(TestCluster cluster) {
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
    return (int) (0.7 * capacity);
  }

  private static List<JsonNode> selectSeconds(
      List<JsonNode> timeline, long startMillis, long endMillis) {
    return timeline.stream()
        .filter(second -> getEndMillis(second) > startMillis)
        .filter(second -> getEndMillis(second) <= endMillis)
        .toList();
  }

  private static long getEndMillis(JsonNode second) {
    return second.required("end_epoch_millis").longValue();
  }

  private static boolean isCutOff(int nodeIndex) {
    return nodeIndex % ClusterOptions.ZONE_COUNT == 2;
  }

  /** Returns the highest read p99 of the selected nodes in that second. */
  private double getReadP99(JsonNode second, IntPredicate isSelected) {
    return IntStream.range(0, nodeCount)
        .filter(isSelected)
        .mapToDouble(index -> second.required("read_p99_ms_by_url").required(index).doubleValue())
        .max()
        .orElseThrow();
  }

  private void printPhase(String name, List<JsonNode> seconds, IntPredicate isSelected) {
    double[] p99Values =
        seconds.stream().mapToDouble(second -> getReadP99(second, isSelected)).sorted().toArray();
    if (p99Values.length > 0) {
      printProgress(
          "%s: %d s, %,d requests/s, %,d failures; read p99 %.1f ms in the median second, %.1f ms in the worst, over the limit in %d"
              .formatted(
                  name,
                  seconds.size(),
                  seconds.stream()
                          .mapToLong(second -> second.required("requests").longValue())
                          .sum()
                      / seconds.size(),
                  seconds.stream()
                      .mapToLong(second -> second.required("failures").longValue())
                      .sum(),
                  p99Values[p99Values.length / 2],
                  p99Values[p99Values.length - 1],
                  seconds.stream()
                      .filter(second -> getReadP99(second, isSelected) > maxReadP99Millis)
                      .count()));
    }
  }

  private BenchRun startBench(TestCluster cluster, String name, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("--documents=" + documentCount, "--shards=" + shardCount));
    arguments.addAll(List.of(options));
    return new BenchRun(cluster.getDirectory(), name, cluster.getNodes(), arguments);
  }
}
