package io.purgedb.system.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.PeerClusters;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Checks the promises of {@code docs/guide/standby.md}. */
@Command(
    name = "regions",
    description =
        "Measures the lag of a standby cluster, and checks clients on both clusters through link cuts, kills, promotions and failback.")
final class RegionsScenario extends LatencyScenario {
  private static final String DATABASE = "patients";
  private static final String PATH = "/" + DATABASE;
  private static final int CLIENT_COUNT = 16;
  private static final double MAX_LAG_SECONDS = 5;
  private static final double MAX_PROMOTION_SECONDS = 60;

  @Option(
      names = "--round-trip-millis",
      description = "The delay of the link between the clusters.")
  private int roundTripMillis = 80;

  @Option(names = "--lag-seconds", description = "For how long the lag is measured.")
  private int lagSeconds = 60;

  @Option(names = "--fault-seconds", description = "The duration of each fault.")
  private int faultSeconds = 10;

  private final List<RegionClient> clients = new ArrayList<>();
  private final List<TestNode> nodes = new ArrayList<>();

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster east) {
    try (TestCluster west = east.startSecondCluster("west");
        PeerClusters peers = new PeerClusters(east, west, Duration.ofMillis(roundTripMillis))) {
      nodes.addAll(east.getNodes());
      nodes.addAll(west.getNodes());

      east.getNode(0).sendUntilDefinite("PUT", PATH, null).expectStatus(201);
      addStandby(east, west, DATABASE);
      runPlannedPromotions(east, west, peers);
      runForcedPromotion(east, west, peers);
      promoteStandby(east, DATABASE);
      clients.forEach(client -> client.checkLatestState(east.getNodes()));
      printProgress(
          "Checked %,d edits"
              .formatted(clients.stream().mapToInt(RegionClient::getEditCount).sum()));
      new ClusterAdmin(east).assertCopiesIdentical();
      measureLag(east, west);
      assertConditions();
    }
  }

  private void measureLag(TestCluster east, TestCluster west) {
    startOpenLoop(east, "load", "--warmup=0", "--duration=1", "--verify=none").waitForReport();
    addStandby(east, west, "bench");
    BenchRun bench =
        startOpenLoop(
            east,
            "lag",
            "--warmup=" + warmupSeconds,
            "--duration=" + BenchRun.MAX_RUN_SECONDS,
            "--verify=none");
    bench.waitForSecond(1);
    List<Double> lags = new ArrayList<>();
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      tasks.startRepeating(
          Duration.ofMillis(50),
          () -> lags.add(readStatus(west, "bench").required("lag_seconds").asDouble()));
      Polling.sleepFor(Duration.ofSeconds(lagSeconds));
    }
    JsonNode run = bench.stopAndWaitForReport();
    checkLagMetric(east);
    checkLagMetric(west);
    Collections.sort(lags);
    double p99Seconds = lags.get(lags.size() * 99 / 100);
    checkCondition(
        p99Seconds <= MAX_LAG_SECONDS,
        "lag p99 at most %.0f s at %,.0f requests/s; p50 %.2f s, p99 %.2f s, maximum %.2f s"
            .formatted(
                MAX_LAG_SECONDS,
                run.required("requests_per_second").asDouble(),
                lags.get(lags.size() / 2),
                p99Seconds,
                lags.getLast()));
    long expectedCount = countDocuments(east, "bench");
    promoteStandby(west, "bench");
    assertThat(countDocuments(west, "bench"))
        .as("doc_count after the promotion")
        .isEqualTo(expectedCount);
  }

  private void runPlannedPromotions(TestCluster east, TestCluster west, PeerClusters peers) {
    try (BackgroundTasks _ = startClients(nodes)) {
      printProgress("Cutting the link, and expiring a killed node of each cluster");
      peers.cutLink();
      for (TestCluster cluster : List.of(east, west)) {
        cluster.getNode(0).killProcess();
        new ClusterAdmin(cluster).expirePeer(0);
      }
      String receiptPath = erasePatient(east, "waiting-patient", "ids", List.of("waiting-patient"));
      waitForState(east, receiptPath, "saved");
      east.restoreNodes();
      west.restoreNodes();
      Polling.sleepFor(Duration.ofSeconds(faultSeconds));
      waitForState(east, receiptPath, "saved");
      peers.healLink();
      waitForState(east, receiptPath, "erased");

      clients.forEach(RegionClient::resetLongestEdit);
      for (TestCluster standby : List.of(west, east)) {
        promoteStandby(standby, DATABASE);
        Polling.sleepFor(Duration.ofSeconds(faultSeconds));
      }
      printProgress(
          "The longest edit during the planned promotions took %d ms"
              .formatted(
                  clients.stream()
                      .mapToLong(client -> client.resetLongestEdit().toMillis())
                      .max()
                      .orElseThrow()));
    }
  }

  private void runForcedPromotion(TestCluster east, TestCluster west, PeerClusters peers) {
    String unsentReceiptPath;
    try (BackgroundTasks _ = startClients(nodes)) {
      waitForState(
          east, erasePatient(east, "erased-patient", "ids", List.of("erased-patient")), "erased");
      peers.cutLink();
      unsentReceiptPath =
          erasePatient(east, "unsent-patient", "selector", Map.of("patient", "unsent-patient"));
      waitForState(east, unsentReceiptPath, "saved");
      Polling.sleepFor(Duration.ofSeconds(faultSeconds));
    }
    printProgress("Killing the primary cluster");
    east.getNodes().forEach(TestNode::killProcess);
    Instant time =
        Instant.parse(readStatus(west, DATABASE).required("complete_through").asString());
    assertThat(west.getNode(0).runCommand(1, "standby", "promote", DATABASE, "--force"))
        .contains(time.toString());
    promoteStandby(west, DATABASE, "--force", "--confirm-time=" + time);
    clients.forEach(client -> client.checkStateSince(west.getNodes(), time));
    west.getNode(1).sendUntilDefinite("GET", PATH + "/erased-patient", null).expectStatus(404);
    west.getNode(1).sendUntilDefinite("PUT", PATH + "/erased-patient", Map.of()).expectStatus(403);
    west.getNode(1).putDocument(PATH + "/match", Map.of("patient", "unsent-patient"));

    try (BackgroundTasks _ = startClients(west.getNodes())) {
      east.restoreNodes();
      peers.healLink();
      printProgress("Waiting for the former primary to rejoin");
      Polling.waitUntil(
          "the rejoin", () -> readStatus(east, DATABASE), RegionsScenario::isCompleteStandby);
    }
    waitForState(west, unsentReceiptPath, "erased");
    west.getNode(1).sendUntilDefinite("GET", PATH + "/match", null).expectStatus(404);
    clients.forEach(client -> client.checkLatestState(west.getNodes()));
  }

  private BackgroundTasks startClients(List<TestNode> reachableNodes) {
    BackgroundTasks tasks = new BackgroundTasks();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      RegionClient client = new RegionClient(PATH, "client" + clients.size());
      clients.add(client);
      tasks.startRepeating(Duration.ofMillis(100), () -> client.editDocument(reachableNodes));
    }
    return tasks;
  }

  /** The alert rules need this series, which exists only with a standby. */
  private static void checkLagMetric(TestCluster cluster) {
    assertThat(cluster.getNodes())
        .map(
            node ->
                node.getEndpoint()
                    .sendBytes("GET", "/_node/_local/_prometheus", BodyPublishers.noBody()))
        .map(response -> new String(response.body(), UTF_8))
        .anyMatch(metrics -> metrics.contains("\npurgedb_standby_lag_seconds{database=\"bench\","));
  }

  private void addStandby(TestCluster primary, TestCluster standby, String database) {
    double startSeconds = getElapsedSeconds();
    primary.getNode(0).runCommand(0, "standby", "add", database);
    Polling.waitUntil(
        "the first copy",
        Duration.ofHours(1),
        () -> readStatus(standby, database),
        RegionsScenario::isCompleteStandby);
    printProgress(
        "The first copy of %s took %.1f s".formatted(database, getElapsedSeconds() - startSeconds));
  }

  private void promoteStandby(TestCluster standby, String database, String... options) {
    double startSeconds = getElapsedSeconds();
    standby
        .getNode(0)
        .runCommand(
            0,
            Stream.concat(Stream.of("standby", "promote", database), Stream.of(options))
                .toArray(String[]::new));
    countDocuments(standby, database);
    double seconds = getElapsedSeconds() - startSeconds;
    checkCondition(
        seconds <= MAX_PROMOTION_SECONDS,
        "%s serves within %.0f s of a %s promotion; it took %.1f s"
            .formatted(
                database,
                MAX_PROMOTION_SECONDS,
                options.length == 0 ? "planned" : "forced",
                seconds));
  }

  /** Creates a document of {@code patient}, orders its erasure, and returns the receipt's path. */
  private static String erasePatient(
      TestCluster primary, String patient, String scopeName, Object scope) {
    Map<String, String> body = Map.of("patient", patient);
    TestNode node = primary.getNode(1);
    node.sendUntilDefinite("PUT", PATH + "/" + patient, body);
    // A standby that is connected receives the document meanwhile.
    Polling.sleepFor(Duration.ofSeconds(1));
    Reply reply =
        node.sendUntilDefinite(
            "POST", PATH + "/_erasures", Map.of(scopeName, scope, "reference", "regions"));
    return PATH + "/_erasures/" + reply.expectStatus(202).required("id").asString();
  }

  private static void waitForState(TestCluster cluster, String receiptPath, String state) {
    Polling.waitUntil(
        "the state " + state,
        () -> cluster.getNode(1).sendRequest("GET", receiptPath, null).body(),
        receipt -> receipt.path("state").asString().equals(state));
  }

  private static long countDocuments(TestCluster cluster, String database) {
    return cluster
        .getNode(1)
        .sendUntilDefinite("GET", "/" + database, null)
        .expectStatus(200)
        .required("doc_count")
        .asLong();
  }

  private static JsonNode readStatus(TestCluster cluster, String database) {
    return cluster
        .getNode(1)
        .sendUntilDefinite("GET", "/_standbys", null)
        .expectStatus(200)
        .required("standbys")
        .valueStream()
        .filter(status -> status.required("database").asString().equals(database))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isCompleteStandby(JsonNode status) {
    return status.required("phase").asString().equals("standby")
        && status.hasNonNull("complete_through");
  }
}
