package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;

/** Follows the documented upgrade to a {@link NextReleaseBuild}, with a rollback on the way. */
@Command(
    name = "rolling-upgrade",
    description =
        "Upgrades and rolls back one node at a time under open-loop load, and raises the feature level.")
final class RollingUpgradeScenario extends RollingRestartScenario {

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

    finishRun(cluster, bench, startMillis);
  }
}
