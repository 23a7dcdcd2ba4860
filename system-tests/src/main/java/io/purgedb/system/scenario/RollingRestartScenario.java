package io.purgedb.system.scenario;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A scenario that restarts one node at a time, in which no request to a running node may fail. */
abstract class RollingRestartScenario extends LatencyScenario {
  /** A time in which a load balancer would send no request to the node. */
  private record Restart(int nodeIndex, long startMillis, long endMillis) {}

  private final List<Restart> restarts = new ArrayList<>();

  @Override
  boolean needsProxies() {
    return false;
  }

  /** Stops {@code bench}, and checks the copies and the requests since {@code startMillis}. */
  final void finishRun(TestCluster cluster, BenchRun bench, long startMillis) {
    Timeline timeline = Timeline.parseRun(bench.stopAndWaitForReport());
    new ClusterAdmin(cluster).assertCopiesIdentical();
    for (int nodeIndex = 0; nodeIndex < cluster.getNodes().size(); nodeIndex++) {
      checkRunningNode(timeline, nodeIndex, startMillis);
    }
    assertConditions();
  }

  final void restartNode(TestCluster cluster, int nodeIndex, Path release) {
    printProgress("Restarting node %d from %s".formatted(nodeIndex, release));
    runWhileStopped(cluster, nodeIndex, () -> cluster.getNode(nodeIndex).startProcess(release));
  }

  final void runWhileStopped(TestCluster cluster, int nodeIndex, Runnable startAction) {
    TestNode node = cluster.getNode(nodeIndex);
    waitUntilSafeToStop(cluster, nodeIndex);
    long startMillis = System.currentTimeMillis();
    node.stopProcess();
    startAction.run();
    node.waitUntilUp();
    restarts.add(new Restart(nodeIndex, startMillis, System.currentTimeMillis()));
  }

  static void waitUntilSafeToStop(TestCluster cluster, int nodeIndex) {
    TestNode node = cluster.getNode(nodeIndex);
    Polling.waitUntil(
        node + " to be safe to stop",
        () -> node.sendUntilDefinite("GET", "/_cluster/safe_to_stop?nodes=" + nodeIndex, null),
        reply -> reply.expectStatus(200).required("is_safe").booleanValue());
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
