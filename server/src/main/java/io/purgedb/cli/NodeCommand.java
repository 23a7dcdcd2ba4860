package io.purgedb.cli;

import io.purgedb.cluster.CopyShares;
import io.purgedb.node.NodeConfig.Member;
import io.purgedb.node.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Lists and changes the nodes of a running cluster. */
@Command(
    name = "node",
    description = "List, add, remove and replace nodes.",
    subcommands = NodeConfigureCommand.class)
final class NodeCommand {
  private static final String PATH = "/_cluster/nodes";
  private static final String LOST_DESCRIPTION =
      "The node will never return: rebuild its copies from the other nodes, and do not wait for it.";
  private static final String NO_WAIT_DESCRIPTION = "Return once the change is accepted.";
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
  private static final int MAX_POLL_FAILURE_COUNT = 60;

  /** The options of every change. */
  static final class ChangeOptions {
    @Mixin ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--no-wait", description = NO_WAIT_DESCRIPTION)
    boolean returnsAtOnce;

    @Option(
        names = "--accept-loss",
        description = "With --lost: continue although purged documents may come back.")
    boolean acceptsLoss;
  }

  @Command(name = "list", description = "Show the nodes and the moves in progress.")
  void listNodes(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      printTopology(client.getJson(PATH));
    }
  }

  @Command(name = "add", description = "Add nodes and move copies to them.")
  void addNodes(
      @Mixin ChangeOptions options,
      @Parameters(arity = "1..*", paramLabel = "FILE", description = "A new node's node.yaml.")
          List<Path> configFiles)
      throws IOException, InterruptedException {
    changeNodes(options, configFiles, List.of(), false);
  }

  @Command(name = "remove", description = "Move the copies off nodes and remove them.")
  void removeNodes(
      @Mixin ChangeOptions options,
      @Option(names = "--lost", description = LOST_DESCRIPTION) boolean isLost,
      @Parameters(arity = "1..*", paramLabel = "ID", description = "A node id.")
          List<Integer> nodeIds)
      throws IOException, InterruptedException {
    changeNodes(options, List.of(), nodeIds, isLost);
  }

  @Command(name = "replace", description = "Move the copies of a node to a new node.")
  void replaceNode(
      @Mixin ChangeOptions options,
      @Option(names = "--lost", description = LOST_DESCRIPTION) boolean isLost,
      @Parameters(index = "0", paramLabel = "ID", description = "The id of the old node.")
          int nodeId,
      @Parameters(index = "1", paramLabel = "FILE", description = "The new node's node.yaml.")
          Path configFile)
      throws IOException, InterruptedException {
    changeNodes(options, List.of(configFile), List.of(nodeId), isLost);
  }

  @Command(name = "share", description = "Move copies off a slow or full node, or back to it.")
  void setShare(
      @Mixin ConnectionOptions connection,
      @Option(names = "--no-wait", description = NO_WAIT_DESCRIPTION) boolean returnsAtOnce,
      @Parameters(index = "0", paramLabel = "ID", description = "A node id.") int nodeId,
      @Parameters(
              index = "1",
              paramLabel = "PERCENT",
              description = "Its copies, from 0 to 100 percent of the mean.")
          int percent)
      throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      JsonNode topology =
          client.sendJson("POST", PATH + "/share", Map.of("node", nodeId, "percent", percent));
      printTopology(returnsAtOnce ? topology : waitUntilStable(client, topology));
    }
  }

  private static void changeNodes(
      ChangeOptions options, List<Path> configFiles, List<Integer> removedIds, boolean isLost)
      throws IOException, InterruptedException {
    List<Member> added = new ArrayList<>();
    for (Path configFile : configFiles) {
      added.add(NodeConfigFile.read(configFile).findLocalMember());
    }
    try (ApiClient client = options.connection.createClient()) {
      JsonNode topology =
          client.sendJson(
              "POST",
              PATH,
              Map.of(
                  "add",
                  added,
                  "remove",
                  removedIds,
                  "lost",
                  isLost,
                  "accept_loss",
                  options.acceptsLoss));
      printTopology(options.returnsAtOnce ? topology : waitUntilStable(client, topology));
    }
  }

  private static JsonNode waitUntilStable(ApiClient client, JsonNode initial)
      throws IOException, InterruptedException {
    System.out.println("The change is accepted, and continues if this command is interrupted.");
    JsonNode topology = initial;
    String printedProgress = "";
    int failureCount = 0;
    while (!topology.path("stable").asBoolean()) {
      String progress = describeProgress(topology);
      if (!progress.equals(printedProgress)) {
        System.out.println(progress);
        printedProgress = progress;
      }
      Thread.sleep(POLL_PERIOD);
      try {
        topology = client.getJson(PATH);
        failureCount = 0;
      } catch (IOException failure) {
        if (++failureCount == MAX_POLL_FAILURE_COUNT) {
          throw failure;
        }
      }
    }
    return topology;
  }

  private static String describeProgress(JsonNode topology) {
    long handoverCount =
        topology
            .path("moves")
            .valueStream()
            .filter(move -> move.path("phase").asString().equals("handover"))
            .count();
    List<String> departures =
        topology
            .path("nodes")
            .valueStream()
            .filter(node -> !node.path("state").asString().equals("active"))
            .map(node -> "; node " + node.path("id") + " is " + node.path("state").asString())
            .toList();
    return "Moves: %d queued, %d in pre-copy, %d in handover%s"
        .formatted(
            topology.path("queued_moves").asInt(),
            topology.path("moves").size() - handoverCount,
            handoverCount,
            String.join("", departures));
  }

  private static String describeShare(int percent) {
    return percent == CopyShares.FULL_PERCENT ? "" : " (share " + percent + "%)";
  }

  private static void printTopology(JsonNode topology) {
    String format = "%-6s %-28s %-12s %-8s %-6s %s%n";
    System.out.printf(format, "NODE", "ADDRESS", "ZONE", "STATE", "VOTER", "COPIES");
    for (JsonNode node : topology.path("nodes")) {
      System.out.printf(
          format,
          node.path("id"),
          node.path("host").asString() + ":" + node.path("port"),
          node.path("zone").asString(),
          node.path("state").asString(),
          node.path("voter").asBoolean() ? "yes" : "no",
          node.path("copies")
              + describeShare(node.path("share_percent").asInt(CopyShares.FULL_PERCENT)));
    }
    System.out.println(
        topology.path("stable").asBoolean()
            ? "No change is in progress."
            : describeProgress(topology));
  }
}
