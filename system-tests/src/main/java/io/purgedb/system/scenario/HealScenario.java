package io.purgedb.system.scenario;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.TestCluster;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One of three zones is cut off, so every shard keeps a quorum and has a copy that must catch up.
 */
@Command(
    name = "heal",
    description =
        "Heals a split of all shards under open-loop load, and checks read p99 in every second.")
final class HealScenario extends LatencyScenario {
  /**
   * Reads that were sent to a cut-off node during the split end just after the heal. The limit
   * applies to such a node after this time, and to the other nodes at once.
   */
  private static final long DRAIN_MILLIS = 2_000;

  /** The write requests among all requests of the workload in docs/reference/benchmark.md. */
  private static final double WRITE_SHARE = 38.1 / 161.31;

  @Option(names = "--nodes", description = "A multiple of 3.")
  private int nodeCount = 3;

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
    int durationSeconds = warmupSeconds + splitSeconds + healSeconds;
    BenchRun bench = startOpenLoop(cluster, "heal", "--warmup=0", "--duration=" + durationSeconds);
    ClusterAdmin admin = new ClusterAdmin(cluster);

    bench.waitForSecond(warmupSeconds);
    long splitMillis = System.currentTimeMillis();
    cluster
        .getNetwork()
        .isolateNodes(
            IntStream.range(0, nodeCount).filter(HealScenario::isCutOff).boxed().toList());
    printProgress("Split at %,d requests/s".formatted(getRequestRate(cluster)));
    bench.waitForSecond(warmupSeconds + splitSeconds);
    long healMillis = System.currentTimeMillis();
    cluster.getNetwork().healLinks();
    printProgress("Healed");
    long convergedMillis = admin.waitUntilCaughtUp();

    Timeline timeline = Timeline.parseRun(bench.waitForReport());
    IntPredicate isConnected = index -> !isCutOff(index);
    long drainedMillis = healMillis + DRAIN_MILLIS;
    Timeline firstSeconds = timeline.selectSeconds(healMillis, drainedMillis);
    printPhase("Before the split", timeline.selectSeconds(0, splitMillis));
    printPhase(
        "Split, majority",
        timeline.selectSeconds(splitMillis, healMillis).selectNodes(isConnected));
    printPhase("First 2 s, majority", firstSeconds.selectNodes(isConnected));
    printPhase("First 2 s, returning nodes", firstSeconds.selectNodes(HealScenario::isCutOff));
    printPhase("Rest of catch-up", timeline.selectSeconds(drainedMillis, convergedMillis + 1_000));
    printPhase(
        "After catch-up",
        timeline.selectSeconds(Math.max(drainedMillis, convergedMillis + 1_000), Long.MAX_VALUE));
    printProgress("Time to converge: %.1f s".formatted((convergedMillis - healMillis) / 1e3));
    admin.assertCopiesIdentical();
    checkMajority(
        timeline.selectSeconds(splitMillis, healMillis).selectNodes(isConnected), cluster);
    checkReadLimit("First 2 s, majority", firstSeconds.selectNodes(isConnected));
    checkReadLimit(
        "From 2 s after the heal", timeline.selectSeconds(drainedMillis, Long.MAX_VALUE));
    checkCondition(
        convergedMillis < timeline.getEndMillis(), "catch-up ends within --heal-seconds");
    checkSuccesses(
        "After the heal, majority",
        timeline.selectSeconds(healMillis, Long.MAX_VALUE).selectNodes(isConnected),
        cluster);
    if (!isLimiterOff) {
      assertConditions();
    }
  }

  private void checkMajority(Timeline split, TestCluster cluster) {
    checkReadLimit("Split, majority", split);
    checkSuccesses("Split, majority", split, cluster);
    // A write that still waits for a connection has neither succeeded nor failed.
    double offeredCount = WRITE_SHARE * getRequestRate(cluster) * split.seconds().size();
    long savedCount = split.countSuccesses(Timeline.WRITES);
    checkCondition(
        savedCount >= 0.9 * offeredCount,
        "Split, majority: 90%% of %,.0f offered writes must be saved; %,d were"
            .formatted(offeredCount, savedCount));
  }

  private void checkSuccesses(String phaseName, Timeline timeline, TestCluster cluster) {
    checkSuccessPercent(phaseName + ", purges", timeline, Timeline.PURGES, 100);
    checkSuccessPercent(phaseName + ", writes", timeline, Timeline.WRITES, 90);
    if (getRequestRate(cluster) <= getCapacity(cluster) / 2) {
      checkSuccessPercent(phaseName + ", all requests", timeline, Timeline.ALL_OPERATIONS, 100);
    }
  }

  private static boolean isCutOff(int nodeIndex) {
    return nodeIndex % ClusterOptions.ZONE_COUNT == 2;
  }
}
