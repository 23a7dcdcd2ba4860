package io.purgedb.system.scenario;

import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One of three nodes loses its disk, and recovers every shard from the other two. */
@Command(
    name = "rebuild",
    description =
        "Empties a node under open-loop load, and checks its rebuild rate and read p99 in every second.")
final class RebuildScenario extends LatencyScenario {
  private static final int EMPTIED_NODE_INDEX = 2;
  private static final double MEAN_DOCUMENT_MEGABYTES = 0.0015;

  @Option(names = "--min-rebuild-rate", description = "In megabytes of JSON per second.")
  private int minRebuildRate = 400;

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    BenchRun bench =
        startOpenLoop(cluster, "rebuild", "--warmup=0", "--duration=" + BenchRun.MAX_RUN_SECONDS);
    TestNode node = cluster.getNode(EMPTIED_NODE_INDEX);
    bench.waitForSecond(warmupSeconds);
    node.killProcess();
    node.getFiles().deleteData();
    node.startProcess();
    node.waitUntilListening();
    long startMillis = System.currentTimeMillis();
    printProgress("Restarted with an empty directory");
    ClusterAdmin admin = new ClusterAdmin(cluster);
    long convergedMillis = admin.waitUntilCaughtUp();
    double durationSeconds = (convergedMillis - startMillis) / 1e3;
    printProgress("Time to converge: %.1f s".formatted(durationSeconds));

    Timeline rebuild =
        Timeline.parseRun(bench.stopAndWaitForReport())
            .selectNodes(index -> index != EMPTIED_NODE_INDEX)
            .selectSeconds(startMillis, Long.MAX_VALUE);
    printPhase("From the restart, other nodes", rebuild);
    admin.assertCopiesIdentical();
    double rebuildRate = documentCount * MEAN_DOCUMENT_MEGABYTES / durationSeconds;
    checkCondition(
        rebuildRate >= minRebuildRate,
        "rebuild at %d MB/s or more; it ran at %.0f".formatted(minRebuildRate, rebuildRate));
    checkReadLimit("From the restart, other nodes", rebuild);
    assertConditions();
  }
}
