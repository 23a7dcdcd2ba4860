package io.purgedb.system.scenario;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The operator's requests and commands, sent through node 0. */
record ClusterAdmin(TestCluster cluster) {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration STATUS_PERIOD = Duration.ofMillis(500);
  private static final int CONFIRMING_STATUS_COUNT = 6;

  /** Returns the totals of each reachable node. */
  List<JsonNode> listNodeTotals() {
    return getStatus()
        .required("nodes")
        .valueStream()
        .map(node -> node.path("totals"))
        .filter(JsonNode::isObject)
        .toList();
  }

  /**
   * Returns the time, in epoch milliseconds, since which the cluster reports convergence. One
   * report does not suffice: just after a heal, a copy may not yet know that it lags.
   */
  long waitUntilCaughtUp() {
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    long convergedMillis = 0;
    for (int confirmedCount = 0;
        confirmedCount < CONFIRMING_STATUS_COUNT;
        Polling.sleepFor(STATUS_PERIOD)) {
      JsonNode status = getStatus();
      if (!status.required("is_converged").booleanValue()) {
        confirmedCount = 0;
        if (System.nanoTime() > deadlineNanos) {
          throw new AssertionError("timeout waiting for convergence: " + status.path("nodes"));
        }
      } else if (confirmedCount++ == 0) {
        convergedMillis = System.currentTimeMillis();
      }
    }
    return convergedMillis;
  }

  /**
   * Waits for convergence, and requires that {@code bin/purgedb verify} then finds no difference.
   */
  void assertCopiesIdentical() {
    waitUntilCaughtUp();
    Path logFile = cluster.getDirectory().resolve("verify.log");
    Process verify =
        Launcher.startCommand(logFile, List.of("verify", "--url=" + cluster.getNode(0).getUrl()));
    if (verify.onExit().join().exitValue() != 0) {
      throw new AssertionError("verify failed:\n" + Launcher.readFile(logFile));
    }
  }

  /**
   * Expires the checkpoints that the reachable nodes keep for the node, and returns their count.
   */
  int expirePeer(int nodeIndex) {
    return expireCheckpoints(nodeIndex == 0 ? 1 : 0, "consumer_node=" + nodeIndex);
  }

  /** Expires the checkpoints of the node's indexes, and returns their count. */
  int expireIndexes(int nodeIndex) {
    return listIndexConsumers().stream()
        .map(consumer -> consumer.required("consumer").stringValue())
        .distinct()
        .mapToInt(name -> expireCheckpoints(0, "node=" + nodeIndex + "&consumer=" + name))
        .sum();
  }

  /** Returns the summary of the checkpoints of each index on each node. */
  List<JsonNode> listIndexConsumers() {
    return readResource("/_cluster/checkpoints?summary_only=true")
        .required("summary")
        .valueStream()
        .filter(consumer -> consumer.required("consumer").stringValue().startsWith("index/"))
        .toList();
  }

  JsonNode readTopology() {
    return readResource("/_cluster/nodes");
  }

  private int expireCheckpoints(int coordinatorIndex, String filter) {
    Reply reply =
        cluster
            .getNode(coordinatorIndex)
            .sendUntilDefinite("POST", "/_cluster/checkpoints/expire?" + filter, Map.of());
    // A node that is joining or leaving may have no checkpoint.
    return reply.status() == 404 ? 0 : reply.expectStatus(200).required("expired_count").intValue();
  }

  private JsonNode getStatus() {
    return readResource("/_cluster/status");
  }

  private JsonNode readResource(String path) {
    return cluster.getNode(0).sendUntilDefinite("GET", path, null).expectStatus(200);
  }
}
