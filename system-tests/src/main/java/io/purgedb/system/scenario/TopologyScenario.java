package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Changes the nodes under the main workload, which goes through the two nodes that stay. */
@Command(
    name = "topology",
    description =
        "Grows a cluster from 3 to 6 nodes, restarts nodes in turn, replaces a dead node and shrinks to 3, under load.")
final class TopologyScenario extends ClusterScenario {
  private record Phase(String name, long startMillis, long endMillis) {}

  private static final int FINAL_NODE_INDEX = 6;
  private static final int COMMAND_TIMEOUT_MINUTES = 30;

  /** A search reads all files into memory, so larger runs omit it. */
  private static final int MAX_SEARCHED_DOCUMENT_COUNT = 50_000;

  private static final String RESTART_PHASE = "Rolling restart";

  @Option(names = "--documents", description = "Documents of 1.5 KB.")
  private int documentCount = 1_000_000;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 128;

  @Option(names = "--rate", description = "Requests per second, open loop.")
  private int requestRate = 20_000;

  @Option(
      names = "--warmup-seconds",
      description = "The load before the first change; its second half is the baseline.")
  private int warmupSeconds = 40;

  @Option(names = "--report-only", description = "Sets no condition on read p99.")
  private boolean isReportOnly;

  @Option(
      names = "--max-read-p99",
      description = "The limit for each second of the changes, in ms.")
  private double maxReadP99Millis = 50;

  private final List<Phase> phases = new ArrayList<>();

  @Override
  int getSpareNodeCount() {
    return FINAL_NODE_INDEX + 1 - getNodeCount();
  }

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    TestNode entryNode = cluster.getNode(0);
    // The generator's documents cannot be searched for in files, and these can.
    TestDatabase database = TestDatabase.createDatabase(cluster);
    List<TestDocument> documents = database.createDocuments(entryNode, "moved", 40);
    database.purgeDocuments(entryNode, documents.subList(0, 10));
    List<String> liveTerms = documents.subList(10, 40).stream().map(TestDocument::term).toList();

    BenchRun bench =
        new BenchRun(
            cluster.getDirectory(),
            "topology",
            cluster.getNodes().subList(0, 2),
            List.of(
                "--documents=" + documentCount,
                "--shards=" + shardCount,
                "--rate=" + requestRate,
                "--connections=2048",
                "--warmup=0",
                "--duration=" + BenchRun.MAX_RUN_SECONDS));
    bench.waitForSecond(warmupSeconds / 2);
    runPhase("Baseline", () -> bench.waitForSecond(warmupSeconds));
    runPhase(
        "Growth to 6 nodes",
        () ->
            runNodeCommand(
                cluster, "add", startNode(cluster), startNode(cluster), startNode(cluster)));
    assertThat(
            new ClusterAdmin(cluster)
                .readTopology()
                .required("nodes")
                .valueStream()
                .map(node -> node.required("copies").intValue()))
        .as("copies of each node")
        .hasSize(6)
        .allMatch(count -> count >= shardCount / 2);
    List<TestNode> leavingNodes = List.copyOf(cluster.getNodes().subList(3, 6));
    boolean searchesFiles = documentCount <= MAX_SEARCHED_DOCUMENT_COUNT;
    if (searchesFiles) {
      assertThat(findTerms(leavingNodes, liveTerms)).as("terms on the new nodes").isNotEmpty();
    }

    runPhase(
        RESTART_PHASE,
        () -> cluster.getNodes().subList(2, 6).forEach(TopologyScenario::restartNode));
    runPhase(
        "Replacement of a dead node",
        () -> {
          cluster.getNode(2).killProcess();
          runNodeCommand(cluster, "replace", "--lost", "2", startNode(cluster));
        });
    runPhase("Shrinking to 3 nodes", () -> runNodeCommand(cluster, "remove", "3", "4", "5"));
    leavingNodes.forEach(TestNode::killProcess);
    if (searchesFiles) {
      assertThat(findTerms(leavingNodes, liveTerms)).as("terms on the removed nodes").isEmpty();
    }

    JsonNode run = bench.stopAndWaitForReport();
    phases.forEach(phase -> printPhase(phase, selectSeconds(run, phase)));
    assertThat(
            new ClusterAdmin(cluster)
                .readTopology()
                .required("nodes")
                .valueStream()
                .filter(node -> node.required("voter").booleanValue())
                .map(node -> node.required("id").intValue()))
        .as("voters")
        .containsExactly(0, 1, FINAL_NODE_INDEX);
    database.assertContent(List.of(entryNode, cluster.getNode(FINAL_NODE_INDEX)));
    new ClusterAdmin(cluster).assertCopiesIdentical();
    for (Phase phase : phases.subList(1, phases.size())) {
      List<JsonNode> seconds = selectSeconds(run, phase);
      if (phase.name().equals(RESTART_PHASE)) {
        assertThat(countFailures(seconds)).as("failed requests in the rolling restart").isZero();
      }
      if (!isReportOnly) {
        assertThat(sortReadP99(seconds).getLast())
            .as("the worst read p99 of: %s", phase.name())
            .isLessThanOrEqualTo(maxReadP99Millis);
      }
    }
  }

  private void runPhase(String name, Runnable action) {
    printProgress(name);
    long startMillis = System.currentTimeMillis();
    action.run();
    phases.add(new Phase(name, startMillis, System.currentTimeMillis()));
  }

  /** Configures and starts the next node, and returns its {@code node.yaml}. */
  private static String startNode(TestCluster cluster) {
    int nodeId = cluster.getNodes().size();
    TestNode node = cluster.addSpareNode();
    String configFile = node.getDirectory().resolve("node.yaml").toString();
    // The replacement takes the zone of node 2.
    int zoneIndex = nodeId == FINAL_NODE_INDEX ? 2 : nodeId % 3;
    runCommand(
        cluster,
        List.of(
            "node",
            "configure",
            configFile,
            "--from=" + cluster.getNode(0).getDirectory().resolve("node.yaml"),
            "--id=" + nodeId,
            "--zone=zone" + zoneIndex));
    node.startProcess();
    return configFile;
  }

  private static void restartNode(TestNode node) {
    node.stopProcess();
    node.startProcess();
    node.waitUntilUp();
  }

  private static void runNodeCommand(TestCluster cluster, String name, String... arguments) {
    List<String> command =
        new ArrayList<>(List.of("node", name, "--url=" + cluster.getNode(0).getUrl()));
    command.addAll(List.of(arguments));
    runCommand(cluster, command);
  }

  private static void runCommand(TestCluster cluster, List<String> arguments) {
    Path logFile = cluster.getDirectory().resolve("commands.log");
    assertThat(
            Launcher.startCommand(logFile, arguments)
                .onExit()
                .orTimeout(COMMAND_TIMEOUT_MINUTES, TimeUnit.MINUTES)
                .join()
                .exitValue())
        .as(() -> Launcher.readFile(logFile))
        .isZero();
  }

  private static List<String> findTerms(List<TestNode> nodes, List<String> terms) {
    return nodes.stream()
        .flatMap(node -> node.getFiles().readAllFiles().values().stream())
        .flatMap(content -> terms.stream().filter(content::contains))
        .toList();
  }

  /** Returns the seconds of the generator's timeline that overlap {@code phase}. */
  private static List<JsonNode> selectSeconds(JsonNode run, Phase phase) {
    return run.required("timeline")
        .valueStream()
        .filter(second -> second.required("end_epoch_millis").longValue() > phase.startMillis())
        .filter(
            second -> second.required("end_epoch_millis").longValue() < phase.endMillis() + 1_000)
        .toList();
  }

  private static long countFailures(List<JsonNode> seconds) {
    return seconds.stream().mapToLong(second -> second.required("failures").longValue()).sum();
  }

  private static List<Double> sortReadP99(List<JsonNode> seconds) {
    return seconds.stream()
        .map(second -> second.required("read_p99_ms").doubleValue())
        .sorted()
        .toList();
  }

  private void printPhase(Phase phase, List<JsonNode> seconds) {
    List<Double> p99Values = sortReadP99(seconds);
    printProgress(
        "%s: %.1f s, %,d failures; read p99 %.1f ms in the median second, %.1f ms in the worst, over the limit in %d"
            .formatted(
                phase.name(),
                (phase.endMillis() - phase.startMillis()) / 1e3,
                countFailures(seconds),
                p99Values.get(p99Values.size() / 2),
                p99Values.getLast(),
                p99Values.stream().filter(value -> value > maxReadP99Millis).count()));
  }
}
