package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** Follows the documented upgrade to a {@link NextReleaseBuild}, with a rollback on the way. */
@Command(
    name = "rolling-upgrade",
    description =
        "Upgrades and rolls back one node at a time under open-loop load, and raises the feature level.")
final class RollingUpgradeScenario extends LatencyScenario {
  /** A time in which a load balancer would send no request to the node. */
  private record Restart(int nodeIndex, long startMillis, long endMillis) {}

  private final List<Restart> restarts = new ArrayList<>();

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    Path currentRelease = Launcher.CURRENT_CHECKOUT;
    Path nextRelease = cluster.getDirectory().resolve("next-release");
    try {
      NextReleaseBuild.buildRelease(nextRelease);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    BenchRun bench =
        startOpenLoop(cluster, "upgrade", "--warmup=0", "--duration=" + BenchRun.MAX_RUN_SECONDS);
    bench.waitForSecond(warmupSeconds);
    long startMillis = System.currentTimeMillis();

    restartNode(cluster, 0, nextRelease);
    assertThat(cluster.getNode(0).runCommand(1, "feature-level", "--raise"))
        .contains("Upgrade all nodes first");
    restartNode(cluster, 0, currentRelease);
    for (int nodeIndex = 0; nodeIndex < cluster.getNodes().size(); nodeIndex++) {
      restartNode(cluster, nodeIndex, nextRelease);
    }
    TestNode node = cluster.getNode(1);
    assertThat(node.readLog()).doesNotContain(NextReleaseBuild.LOG_LINES.getFirst());
    printProgress("Raising the feature level");
    assertThat(node.runCommand(0, "feature-level", "--raise"))
        .contains("has feature level " + NextReleaseBuild.LEVEL);
    Polling.waitUntil(
        "the new message and record format",
        node::readLog,
        log -> NextReleaseBuild.LOG_LINES.stream().allMatch(log::contains));
    runWhileStopped(
        cluster,
        1,
        () -> {
          node.startProcess(currentRelease);
          node.waitUntilListeningOrExited();
          assertThat(node.isRunning()).as("the former release runs").isFalse();
          assertThat(node.readLog())
              .contains("has feature level 8, but this release supports 6 to 7");
          node.startProcess(nextRelease);
        });

    Timeline timeline = Timeline.parseRun(bench.stopAndWaitForReport());
    new ClusterAdmin(cluster).assertCopiesIdentical();
    for (int nodeIndex = 0; nodeIndex < cluster.getNodes().size(); nodeIndex++) {
      checkRunningNode(timeline, nodeIndex, startMillis);
    }
    assertConditions();
  }

  private void restartNode(TestCluster cluster, int nodeIndex, Path release) {
    printProgress("Restarting node %d from %s".formatted(nodeIndex, release));
    runWhileStopped(cluster, nodeIndex, () -> cluster.getNode(nodeIndex).startProcess(release));
  }

  private void runWhileStopped(TestCluster cluster, int nodeIndex, Runnable startAction) {
    TestNode node = cluster.getNode(nodeIndex);
    Polling.waitUntil(
        node + " to be safe to stop",
        () -> node.sendUntilDefinite("GET", "/_cluster/safe_to_stop?nodes=" + nodeIndex, null),
        reply -> reply.expectStatus(200).required("is_safe").booleanValue());
    long startMillis = System.currentTimeMillis();
    node.stopProcess();
    startAction.run();
    node.waitUntilUp();
    restarts.add(new Restart(nodeIndex, startMillis, System.currentTimeMillis()));
  }

  /** Omits the seconds that overlap a restart of the node. */
  private void checkRunningNode(Timeline timeline, int nodeIndex, long startMillis) {
    Timeline running =
        timeline
            .selectSeconds(startMillis, Long.MAX_VALUE)
            .selectNodes(index -> index == nodeIndex);
    for (Restart restart : restarts) {
      if (restart.nodeIndex() == nodeIndex) {
        running = running.removeSeconds(restart.startMillis(), restart.endMillis());
      }
    }
    printPhase("Node " + nodeIndex + " while running", running);
    checkSuccessPercent(
        "Node " + nodeIndex + " while running", running, Timeline.ALL_OPERATIONS, 100);
  }
}
