package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.FeatureLevels;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/**
 * Follows the documented upgrade from the previous release. Each restart must rebuild the node's
 * text indexes without a failed or wrong search, and each mixed cluster must erase documents.
 */
@Command(
    name = "release-upgrade",
    description =
        "Upgrades the previous release one node at a time under open-loop load, with a rollback, and raises the feature level.")
final class ReleaseUpgradeScenario extends RollingRestartScenario {
  private static final Duration SEARCH_PERIOD = Duration.ofMillis(20);
  private static final int STABLE_DOCUMENT_COUNT = 16;
  private static final int ATTACHMENT_BYTES = 20_000;

  @Parameters(
      paramLabel = "OLD_CHECKOUT",
      description = "A built checkout of the previous release.")
  private Path oldCheckout = Path.of("");

  private int stepCount;

  @Override
  Path getInitialRelease() {
    return oldCheckout.toAbsolutePath();
  }

  @Override
  Map<String, Object> getSettings() {
    return Map.of("encryption", Map.of());
  }

  @Override
  void runScenario(TestCluster cluster) {
    Path oldRelease = getInitialRelease();
    Path newRelease = Launcher.CURRENT_CHECKOUT;
    TestNode node = cluster.getNode(0);
    TestDatabase database = TestDatabase.createDatabase(cluster);
    List<TestDocument> stable = database.createDocuments(node, "stable", STABLE_DOCUMENT_COUNT);
    BenchRun bench =
        startOpenLoop(cluster, "upgrade", "--warmup=0", "--duration=" + BenchRun.MAX_RUN_SECONDS);
    bench.waitForSecond(warmupSeconds);
    long startMillis = System.currentTimeMillis();

    runStep(cluster, database, stable, 0, newRelease);
    assertThat(node.runCommand(1, "feature-level", "--raise")).contains("Upgrade all nodes first");
    runStep(cluster, database, stable, 1, newRelease);
    runStep(cluster, database, stable, 2, newRelease);
    // This node has written its files while no node of the previous release ran.
    runStep(cluster, database, stable, 0, oldRelease);
    runStep(cluster, database, stable, 0, newRelease);

    printProgress("Raising the feature level");
    int level = FeatureLevels.SUPPORTED.max();
    assertThat(node.runCommand(0, "feature-level", "--raise"))
        .contains("has feature level " + level);
    changeDocuments(cluster, database);
    runWhileStopped(
        cluster,
        0,
        () -> {
          node.startProcess(oldRelease);
          node.waitUntilListeningOrExited();
          assertThat(node.isRunning()).as("the previous release runs").isFalse();
          assertThat(node.readLog())
              .contains("has feature level " + level + ", but this release supports");
          node.startProcess(newRelease);
        });
    database.assertContent(cluster.getNodes());
    finishRun(cluster, bench, startMillis);
  }

  /** Restarts one node, and searches through each running node until its indexes are rebuilt. */
  private void runStep(
      TestCluster cluster,
      TestDatabase database,
      List<TestDocument> stable,
      int nodeIndex,
      Path release) {
    TestNode restarted = cluster.getNode(nodeIndex);
    try (BackgroundTasks searches = new BackgroundTasks()) {
      cluster.getNodes().stream()
          .filter(node -> !node.equals(restarted))
          .forEach(node -> startSearches(searches, node, database, stable));
      restartNode(cluster, nodeIndex, release);
      startSearches(searches, restarted, database, stable);
      changeDocuments(cluster, database);
      waitUntilSafeToStop(cluster, (nodeIndex + 1) % cluster.getNodes().size());
    }
    database.assertContent(List.of(restarted));
  }

  private static void startSearches(
      BackgroundTasks tasks, TestNode node, TestDatabase database, List<TestDocument> stable) {
    AtomicInteger searchCount = new AtomicInteger();
    tasks.startRepeating(
        SEARCH_PERIOD,
        () -> {
          TestDocument expected = stable.get(searchCount.getAndIncrement() % stable.size());
          Reply reply = node.sendRequest("GET", database.getQueryPath(expected.term()), null);
          assertThat(reply.expectStatus(200).required("hits").findValuesAsString("id"))
              .as(reply.request())
              .containsExactly(expected.id());
        });
  }

  /**
   * Through each node: updates a document, purges one, and erases one by id and one by selector.
   */
  private void changeDocuments(TestCluster cluster, TestDatabase database) {
    List<String> receiptPaths = new ArrayList<>();
    for (TestNode node : cluster.getNodes()) {
      List<TestDocument> documents =
          database.updateDocuments(
              node, database.createDocuments(node, "step" + stepCount++ + "-", 4));
      database.purgeDocuments(node, documents.subList(0, 1));
      receiptPaths.add(submitOrder(node, database, "ids", List.of(documents.get(1).id())));
      receiptPaths.add(
          submitOrder(node, database, "selector", Map.of("notes", documents.get(2).term())));
      database.recordErasure(documents.subList(1, 3));
    }
    for (String path : receiptPaths) {
      JsonNode receipt =
          Polling.waitUntil(
              "the erasure of " + path,
              () -> cluster.getNode(0).sendUntilDefinite("GET", path, null).expectStatus(200),
              current -> current.required("state").stringValue().equals("erased"));
      assertThat(receipt.required("purged_count").asInt()).as("%s", receipt).isEqualTo(1);
    }
    cluster.getNodes().forEach(node -> checkLargeAttachment(cluster, node, database));
  }

  /** Under a standing selector order, the chunks of an attachment carry their write's mutation. */
  private void checkLargeAttachment(TestCluster cluster, TestNode node, TestDatabase database) {
    String id = "scan" + stepCount++;
    String path = database.getPath(id + "/image");
    byte[] content = new byte[ATTACHMENT_BYTES];
    new Random(stepCount).nextBytes(content);
    assertThat(
            node.getEndpoint()
                .sendBytes("PUT", path, BodyPublishers.ofByteArray(content))
                .statusCode())
        .as("status of PUT %s through %s", path, node)
        .isEqualTo(201);
    for (TestNode reader : cluster.getNodes()) {
      assertThat(reader.getEndpoint().sendBytes("GET", path, BodyPublishers.noBody()).body())
          .as("%s through %s", path, reader)
          .isEqualTo(content);
    }
    node.sendRequest("POST", database.getPath("_purge"), Map.of(id, "*")).expectStatus(201);
  }

  private static String submitOrder(
      TestNode node, TestDatabase database, String memberName, Object value) {
    return database.getPath(
        "_erasures/"
            + node.sendRequest(
                    "POST",
                    database.getPath("_erasures"),
                    Map.of(memberName, value, "reference", "upgrade"))
                .expectStatus(202)
                .required("id")
                .stringValue());
  }
}
