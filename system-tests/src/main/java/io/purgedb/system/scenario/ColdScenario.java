package io.purgedb.system.scenario;

import io.purgedb.system.harness.PageCacheLimiter;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The main workload on data of which the page cache holds only a part, during compaction. */
@Command(
    name = "cold",
    description = "Checks latency on data larger than the page cache, also through a heal.")
final class ColdScenario extends LatencyScenario {
  private static final Duration EVICTION_PERIOD = Duration.ofMillis(500);
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(1);
  private static final int CUT_OFF_NODE_INDEX = 2;

  /** Reads that were sent to the cut-off node during the split end within this time. */
  private static final long DRAIN_MILLIS = 2_000;

  @Option(names = "--cache-percent", description = "The cached share of each node's files.")
  private int cachePercent = 20;

  @Option(names = "--keys", description = "The key distribution: zipfian or uniform.")
  private String keyDistribution = "zipfian";

  @Option(names = "--workload", description = "The generator's data set: clinical or plain.")
  private String workload = "clinical";

  @Option(
      names = "--max-update-seconds",
      description = "The limit of the updates that start compaction.")
  private int maxUpdateSeconds = 3_600;

  @Option(names = "--steady-seconds", description = "The measured load before the split.")
  private int steadySeconds = 60;

  @Option(names = "--split-seconds", description = "The duration of the split; 0 omits the heal.")
  private int splitSeconds = 60;

  @Option(names = "--heal-seconds", description = "The load after the heal.")
  private int healSeconds = 60;

  private final Queue<Double> cachedShares = new ConcurrentLinkedQueue<>();
  private final Queue<Double> compactingShares = new ConcurrentLinkedQueue<>();

  ColdScenario() {
    documentCount = 5_000_000;
    requestRate = 16_300;
  }

  /** The default has the same effect on a machine whose memory is smaller than its data. */
  @Override
  Map<String, Object> getSettings() {
    return Map.of("storage.compression_threshold", "0KiB");
  }

  @Override
  boolean needsProxies() {
    return splitSeconds > 0;
  }

  @Override
  void runScenario(TestCluster cluster) {
    updateUntilCompacting(cluster);
    int durationSeconds =
        warmupSeconds + steadySeconds + (splitSeconds > 0 ? splitSeconds + healSeconds : 0);
    BenchRun bench =
        startOpenLoop(
            cluster,
            "cold",
            "--workload=" + workload,
            "--phase=run",
            "--keys=" + keyDistribution,
            "--verify=none",
            "--warmup=0",
            "--duration=" + durationSeconds);
    // The generator first reads every document.
    bench.waitForSecond(1);
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      for (TestNode node : cluster.getNodes()) {
        evictExcess(node);
        tasks.startRepeating(EVICTION_PERIOD, () -> cachedShares.add(evictExcess(node)));
      }
      tasks.startRepeating(SAMPLE_PERIOD, () -> compactingShares.add(getCompactingShare(cluster)));
      observeSteadyPhase(cluster, bench);
      if (splitSeconds > 0) {
        runHeal(cluster, bench);
      }
      JsonNode run = bench.waitForReport();
      printProgress(
          "Control: echo p99 %.1f ms, steal time %.2f%%"
              .formatted(
                  run.requiredAt("/control/echo_ms/p99").doubleValue(),
                  run.requiredAt("/control/steal_percent").doubleValue()));
      checkSteadyPhase(
          Timeline.parseRun(run).selectIndexes(warmupSeconds, warmupSeconds + steadySeconds));
    }
    new ClusterAdmin(cluster).assertCopiesIdentical();
    assertConditions();
  }

  private double evictExcess(TestNode node) {
    return PageCacheLimiter.evictExcess(node.getFiles(), cachePercent / 100.0);
  }

  private void updateUntilCompacting(TestCluster cluster) {
    BenchRun bench =
        startBench(
            cluster,
            "updates",
            "--workload=" + workload,
            "--keys=uniform",
            "--verify=none",
            "--warmup=0",
            "--connections=" + connectionCount,
            "--duration=" + BenchRun.MAX_RUN_SECONDS);
    bench.waitForSecond(1);
    printProgress("Loaded %,d documents".formatted(documentCount));
    for (int second = 1; second < maxUpdateSeconds && getCompactingShare(cluster) < 1; second++) {
      bench.waitForSecond(second + 1);
    }
    bench.stopAndWaitForReport();
  }

  /** Returns the share of the nodes on which a compaction runs. */
  private double getCompactingShare(TestCluster cluster) {
    long nodeCount =
        cluster
            .getNode(0)
            .sendUntilDefinite("GET", "/_active_tasks", null)
            .expectStatus(200)
            .valueStream()
            .filter(task -> task.required("type").stringValue().equals("database_compaction"))
            .map(task -> task.required("node"))
            .distinct()
            .count();
    return (double) nodeCount / getNodeCount();
  }

  private void observeSteadyPhase(TestCluster cluster, BenchRun bench) {
    bench.waitForSecond(warmupSeconds);
    cachedShares.clear();
    compactingShares.clear();
    DeviceCounters startCounters = DeviceCounters.readCounters(cluster.getDirectory());
    bench.waitForSecond(warmupSeconds + steadySeconds);
    printProgress(
        "%,d MB on node 0; %.0f%% cached before each eviction; compacting %.0f%% of the time; device: %s"
            .formatted(
                cluster.getNode(0).getFiles().measureDataBytes() / 1_000_000,
                100 * computeMean(cachedShares),
                100 * computeMean(compactingShares),
                DeviceCounters.readCounters(cluster.getDirectory())
                    .formatRatesSince(startCounters)));
    checkCondition(computeMean(compactingShares) > 0, "compaction runs during the measurement");
  }

  private void checkSteadyPhase(Timeline timeline) {
    printPhase("Before the split", timeline);
    checkP99("read", timeline, Timeline.READS, 25);
    checkP99("write", timeline, Timeline.WRITES, 50);
    checkP99(
        "search and phrase", timeline, Set.of("query", "phrase", "common_phrase")::contains, 100);
    checkSuccessPercent("all requests", timeline, Timeline.ALL_OPERATIONS, 100);
  }

  private void runHeal(TestCluster cluster, BenchRun bench) {
    cluster.getNetwork().isolateNodes(List.of(CUT_OFF_NODE_INDEX));
    bench.waitForSecond(warmupSeconds + steadySeconds + splitSeconds);
    long healMillis = System.currentTimeMillis();
    cluster.getNetwork().healLinks();
    long convergedMillis = new ClusterAdmin(cluster).waitUntilCaughtUp();
    Timeline heal =
        Timeline.parseRun(bench.waitForReport()).selectSeconds(healMillis, Long.MAX_VALUE);
    Timeline drained = heal.selectSeconds(healMillis + DRAIN_MILLIS, Long.MAX_VALUE);
    printPhase("From 2 s after the heal", drained);
    printProgress("Time to converge: %.1f s".formatted((convergedMillis - healMillis) / 1e3));
    checkReadLimit(
        "After the heal, majority", heal.selectNodes(index -> index != CUT_OFF_NODE_INDEX));
    checkReadLimit("From 2 s after the heal", drained);
    checkCondition(convergedMillis < heal.getEndMillis(), "catch-up ends within --heal-seconds");
  }

  private void checkP99(
      String name, Timeline timeline, Predicate<String> operations, int limitMillis) {
    double p99Millis = timeline.getP99Millis(operations);
    checkCondition(
        timeline.countSuccesses(operations) > 0 && p99Millis <= limitMillis,
        "%s p99 at most %d ms; it is %.1f ms".formatted(name, limitMillis, p99Millis));
  }

  private static double computeMean(Queue<Double> samples) {
    return samples.stream().mapToDouble(sample -> sample).average().orElse(Double.NaN);
  }
}
