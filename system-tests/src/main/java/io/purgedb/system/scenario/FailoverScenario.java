package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Measures a healthy cluster, and then the two nodes that stay while the third one fails. */
@Command(
    name = "failover",
    description =
        "Pauses, resumes, kills and restarts a node under open-loop load, and checks read p99 in every second.")
final class FailoverScenario extends LatencyScenario {
  private record Phase(String name, long startMillis, long endMillis) {}

  private static final int FAILING_NODE_INDEX = 2;

  @Option(names = "--healthy-seconds", description = "The measured time without a fault.")
  private int healthySeconds = 60;

  @Option(
      names = "--fault-seconds",
      description = "The duration of each fault, and the least time after its end.")
  private int faultSeconds = 20;

  private final List<Phase> phases = new ArrayList<>();

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    measureHealthyCluster(cluster);
    BenchRun bench =
        startOpenLoop(cluster, "failover", "--warmup=0", "--duration=" + BenchRun.MAX_RUN_SECONDS);
    ClusterAdmin admin = new ClusterAdmin(cluster);
    TestNode node = cluster.getNode(FAILING_NODE_INDEX);
    bench.waitForSecond(warmupSeconds);
    runPhase("Paused", node::pauseProcess);
    runPhase(
        "Resumed",
        () -> {
          node.resumeProcess();
          admin.waitUntilCaughtUp();
        });
    runPhase("Killed", node::killProcess);
    runPhase(
        "Restarted",
        () -> {
          node.startProcess();
          node.waitUntilUp();
          admin.waitUntilCaughtUp();
        });

    JsonNode run = bench.stopAndWaitForReport();
    Timeline timeline = Timeline.parseRun(run);
    IntPredicate isStaying = index -> index != FAILING_NODE_INDEX;
    for (Phase phase : phases) {
      Timeline seconds = timeline.selectSeconds(phase.startMillis(), phase.endMillis());
      printPhase(phase.name() + ", other nodes", seconds.selectNodes(isStaying));
      printPhase(phase.name() + ", that node", seconds.selectNodes(isStaying.negate()));
    }
    admin.assertCopiesIdentical();
    assertThat(run.required("urls").valueStream().limit(FAILING_NODE_INDEX))
        .as("the nodes that stay have no failed request")
        .allMatch(url -> url.required("failures").isEmpty());
    checkReadLimit(
        "All faults, other nodes",
        timeline
            .selectSeconds(phases.getFirst().startMillis(), phases.getLast().endMillis() + 1_000)
            .selectNodes(isStaying));
    assertConditions();
  }

  private void measureHealthyCluster(TestCluster cluster) {
    JsonNode run =
        startOpenLoop(
                cluster,
                "healthy",
                "--warmup=" + warmupSeconds,
                "--duration=" + healthySeconds,
                "--verify=none")
            .waitForReport();
    printPhase("Healthy", Timeline.parseRun(run));
    run.required("operations")
        .forEachEntry(
            (name, operation) ->
                printProgress("Healthy, %s: %s".formatted(name, operation.required("latency_ms"))));
  }

  private void runPhase(String name, Runnable action) {
    printProgress(name);
    long startMillis = System.currentTimeMillis();
    action.run();
    long remainingMillis = startMillis + faultSeconds * 1_000L - System.currentTimeMillis();
    Polling.sleepFor(Duration.ofMillis(Math.max(0, remainingMillis)));
    phases.add(new Phase(name, startMillis, System.currentTimeMillis()));
  }
}
