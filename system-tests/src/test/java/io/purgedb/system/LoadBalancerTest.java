package io.purgedb.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.NodeLayout;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs HAProxy with {@code deploy/haproxy.cfg} in front of six nodes. */
class LoadBalancerTest {
  private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");
  private static final int NODE_COUNT = 6;
  private static final int SLOW_NODE_ID = 1;

  @Test
  void clientsLeaveSlowNodeAndKeepTheNodesThatServeSomeShards(@TempDir Path directory)
      throws IOException {
    assumeTrue(Files.isExecutable(HAPROXY), "%s is not installed".formatted(HAPROXY));
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, new ClusterOptions(NODE_COUNT, 2, 512, Map.of(), true))) {
      int basePort = TestCluster.reserveBasePort(1, 1);
      enableWeightPort(cluster.getNode(SLOW_NODE_ID), basePort + 1);
      TestDatabase database = TestDatabase.createDatabase(cluster.getEndpoints(), 8);
      Process haproxy = startHaproxy(cluster, basePort, basePort + 1);
      try {
        HttpEndpoint balancer = createEndpoint(basePort);
        Polling.waitUntil(
            "HAProxy",
            () -> balancer.sendRequest("GET", "/_up", null),
            reply -> reply.status() == 200);
        checkSlowNode(cluster, database, basePort);
        checkLostQuorum(cluster, database, basePort);
      } finally {
        haproxy.destroyForcibly().onExit().join();
      }
    }
  }

  private static void checkSlowNode(TestCluster cluster, TestDatabase database, int port) {
    HttpEndpoint keptConnection =
        Polling.waitUntil(
            "a connection to the node",
            () -> createEndpoint(port),
            endpoint -> readNodeId(endpoint, database) == SLOW_NODE_ID);

    cluster.getNetwork().setSendDelay(SLOW_NODE_ID, Duration.ofMillis(500));
    Polling.waitUntil(
        "the connection to move",
        () -> readNodeId(keptConnection, database),
        id -> id != SLOW_NODE_ID);
    Polling.waitUntil(
        "the cause in the status",
        () -> cluster.getNode(0).runCommand(0, "status"),
        output -> output.matches("(?s).*\n" + SLOW_NODE_ID + " +network +1 .*"));
    // In rotation, the node would get ten of these connections.
    Polling.waitUntil(
        "HAProxy to apply the weight",
        () ->
            IntStream.range(0, 60)
                .map(_ -> readNodeId(createEndpoint(port), database))
                .boxed()
                .toList(),
        nodeIds -> !nodeIds.contains(SLOW_NODE_ID));

    cluster.getNetwork().setSendDelay(SLOW_NODE_ID, Duration.ZERO);
    Polling.waitUntil(
        "new connections to return",
        () -> readNodeId(createEndpoint(port), database),
        id -> id == SLOW_NODE_ID);
  }

  private static void checkLostQuorum(TestCluster cluster, TestDatabase database, int port) {
    JsonNode shardNodeIds =
        cluster
            .getNode(0)
            .sendRequest("GET", database.getPath("_routing"), null)
            .expectStatus(200)
            .at("/shards/0");
    List<String> paths =
        IntStream.range(0, 40).mapToObj(index -> database.getPath("doc" + index)).toList();
    paths.forEach(path -> cluster.getNode(0).putDocument(path, Map.of()));
    cluster.getNode(shardNodeIds.get(0).intValue()).killProcess();
    cluster.getNode(shardNodeIds.get(1).intValue()).killProcess();

    for (TestNode node : cluster.getNodes().stream().filter(TestNode::isRunning).toList()) {
      Polling.waitUntil(
          node + " to notice the lost quorum",
          () ->
              paths.stream()
                  .parallel()
                  .map(path -> node.sendRequest("GET", path, null).status())
                  .toList(),
          statuses -> statuses.contains(503));
      node.waitUntilUp();
    }
    HttpEndpoint balancer = createEndpoint(port);
    Polling.waitUntil(
        "a read of another shard",
        () ->
            paths.stream()
                .parallel()
                .map(path -> balancer.sendRequest("GET", path, null))
                .map(Reply::status)
                .toList(),
        statuses -> statuses.contains(200));
  }

  /** Fails unless the request succeeds. */
  private static int readNodeId(HttpEndpoint endpoint, TestDatabase database) {
    return endpoint
        .sendRequest("GET", database.getPath("_routing"), null)
        .expectStatus(200)
        .required("node")
        .intValue();
  }

  private static HttpEndpoint createEndpoint(int port) {
    return new HttpEndpoint(
        HttpEndpoint.createClient(), "http://127.0.0.1:" + port, Launcher.USER, Launcher.PASSWORD);
  }

  private static void enableWeightPort(TestNode node, int port) {
    NodeLayout layout = new NodeLayout(node);
    node.stopProcess();
    layout.writeConfiguration(layout.readConfiguration().put("weight_port", port));
    node.startProcess();
    node.waitUntilUp();
  }

  /** Replaces the addresses, and removes TLS. Only the slow node has an agent. */
  private static Process startHaproxy(TestCluster cluster, int port, int weightPort)
      throws IOException {
    StringBuilder configuration =
        new StringBuilder(
            Files.readString(Launcher.CURRENT_CHECKOUT.resolve("deploy/haproxy.cfg"))
                .replace("bind :5984", "bind 127.0.0.1:" + port)
                .replace("maxconn 20000", "maxconn 400")
                .replaceAll(" check-ssl.*", "")
                .replaceAll("(?m)^ +server .*\n", ""));
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      configuration.append(
          "    server db%d %s %s%n"
              .formatted(
                  nodeId,
                  URI.create(cluster.getNode(nodeId).getUrl()).getAuthority(),
                  nodeId == SLOW_NODE_ID ? "agent-port " + weightPort : "no-agent-check"));
    }
    Path file = Files.writeString(cluster.getDirectory().resolve("haproxy.cfg"), configuration);
    return Launcher.startProgram(
        cluster.getDirectory().resolve("haproxy.log"),
        List.of(HAPROXY.toString(), "-f", file.toString()));
  }
}
