package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs the operator's commands against node processes. */
class AdministrationTest extends ThreeNodeTestBase {
  private String runCommand(int expectedExitCode, String... arguments) {
    return cluster.getNode(0).runCommand(expectedExitCode, arguments);
  }

  private void waitForStatus(String description, Predicate<JsonNode> condition) {
    Polling.waitUntil(
        description,
        () -> cluster.getNode(0).sendRequest("GET", "/_cluster/status", null),
        reply -> reply.status() == 200 && condition.test(reply.body()));
  }

  private void waitForConvergence() {
    waitForStatus("convergence", status -> status.get("is_converged").asBoolean());
  }

  @Test
  void expiresWhatAStoppedNodePinsAndVerifiesItsReseed() {
    List<TestDocument> documents = database.createDocuments(cluster.getNode(0), "secret", 20);
    waitForConvergence();
    assertThat(runCommand(0, "safe-to-stop", "2")).contains("Safe to stop [2]");
    cluster.getNode(2).killProcess();
    database.purgeAllRevisions(cluster.getNode(0), documents.subList(0, 10));

    assertThat(runCommand(1, "safe-to-stop", "1")).contains("no quorum", "no majority");
    assertThat(runCommand(0, "status")).contains("Unreachable nodes: [2]", "has not converged");
    assertThat(runCommand(0, "checkpoints", "list", "--all", "--consumer-node=2"))
        .contains("(node 2)  lagging", "Unreachable nodes: [2]");
    assertThat(runCommand(1, "verify"))
        .contains("Node 2 did not respond")
        .doesNotContain("identical");
    JsonNode membership =
        cluster.getNode(0).sendRequest("GET", "/_membership", null).expectStatus(200);
    assertThat(membership.get("all_nodes").toString())
        .isEqualTo("[\"node0@127.0.0.1\",\"node1@127.0.0.1\"]");
    assertThat(membership.get("cluster_nodes")).hasSize(3);

    assertThat(runCommand(0, "checkpoints", "expire", "--consumer-node=2")).contains("0 refused");
    waitForStatus(
        "an empty purge log", status -> status.at("/nodes/0/totals/purge_log_count").asInt() == 0);
    cluster.restoreNodes();
    waitForConvergence();
    assertThat(runCommand(0, "verify")).contains("identical").doesNotContain("secret");
    database.assertContent(cluster.getNodes());
  }

  @Test
  void slowQueryIsListedAndCancelledThroughAnotherNode() throws Exception {
    TestNode coordinator = cluster.getNode(1);
    for (int index = 0; index < 40; index++) {
      coordinator.putDocument(
          database.getPath("large" + index), Map.of("notes", "x".repeat(1 << 20)));
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    coordinator.getUrl()
                        + database.getPath("_all_docs?include_docs=true&end_key=%22secret%22")))
            .header("Authorization", coordinator.getEndpoint().getAuthorization())
            .build();

    try (HttpClient client = HttpEndpoint.createClient();
        InputStream unreadBody = client.send(request, BodyHandlers.ofInputStream()).body()) {
      JsonNode task =
          Polling.waitUntil("a slow query", this::listQueryTasks, tasks -> !tasks.isEmpty())
              .getFirst();
      assertThat(task.get("route").asString()).isEqualTo("GET /{db}/_all_docs");
      assertThat(task.get("database").asString()).isEqualTo(database.getName());
      assertThat(task.toString()).doesNotContain("secret");
      String path = "/_active_tasks/" + task.get("id").asString();

      cluster.getNode(0).sendRequest("DELETE", path, null).expectStatus(200);

      assertThatIOException().isThrownBy(unreadBody::readAllBytes);
      Polling.waitUntil(
          "the log entry", coordinator::readLog, log -> log.contains("cancelled=true"));
      assertThat(coordinator.readLog().lines().filter(line -> line.contains("Slow query")))
          .noneMatch(line -> line.contains("secret"));
      cluster.getNode(0).sendRequest("DELETE", path, null).expectStatus(404);
    }
  }

  private List<JsonNode> listQueryTasks() {
    return cluster
        .getNode(0)
        .sendRequest("GET", "/_active_tasks", null)
        .expectStatus(200)
        .valueStream()
        .filter(task -> task.get("type").asString().equals("query"))
        .toList();
  }

  @Test
  void everyCommandReportsAPausedNode() {
    database.createDocuments(cluster.getNode(0), "saved", 20);
    waitForConvergence();
    cluster.getNode(2).pauseProcess();

    assertThat(runCommand(1, "verify")).contains("Node 2 did not respond");
    assertThat(runCommand(0, "status")).contains("Unreachable nodes: [2]");
    assertThat(runCommand(1, "safe-to-stop", "1")).contains("no quorum");
    assertThat(runCommand(0, "checkpoints", "list")).contains("Unreachable nodes: [2]");
    assertThat(runCommand(0, "node", "list")).contains("No change is in progress");
    assertThat(runCommand(0, "accept-loss", "--confirm", "--confirm-stopped")).contains("0 copies");
  }

  @Test
  void releasesTheCopiesAndVotersThatWaitForALostNode() {
    database.createDocuments(cluster.getNode(0), "saved", 10);
    assertThat(runCommand(1, "declare-lost", "2", "--confirm")).contains("Node 2 still responds");
    for (TestNode node : cluster.getNodes()) {
      node.killProcess();
      node.getFiles().deleteMarkers();
    }
    cluster.getNode(2).getFiles().deleteData();
    List<TestNode> survivors = cluster.getNodes().subList(0, 2);
    survivors.forEach(TestNode::startProcess);
    waitForStatus("both survivors", status -> status.get("unreachable_nodes").size() == 1);
    assertThat(runCommand(0, "status"))
        .contains(
            "its disk is not provably current; must sync from nodes", "voters have no majority");
    JsonNode tasks =
        cluster.getNode(0).sendRequest("GET", "/_active_tasks", null).expectStatus(200);
    assertThat(tasks.findValuesAsString("type")).contains("recovery");

    // Copies with peers wait for those, not for this command.
    assertThat(runCommand(0, "accept-loss", "--confirm")).contains("0 copies");
    assertThat(runCommand(2, "declare-lost", "2")).contains("--confirm");
    assertThat(runCommand(0, "declare-lost", "2", "--confirm")).contains("voters [0, 1] stopped");
    survivors.forEach(TestNode::waitUntilUp);
    database.assertContent(survivors);
    assertThat(cluster.getNode(1).sendUntilDefinite("PUT", "/after-loss", null).status())
        .isIn(201, 412);
    waitForStatus(
        "a measured time to converge",
        status -> status.at("/nodes/0/totals/convergence/last_duration_seconds").isNumber());
  }

  @Test
  void declaredDirectoryRefusesToStartAndAnEmptyOneRejoins() {
    database.createDocuments(cluster.getNode(0), "saved", 10);
    TestNode lost = cluster.getNode(2);
    lost.killProcess();
    runCommand(0, "declare-lost", "2", "--confirm");

    lost.startProcess();
    Polling.waitUntil("the exit of the declared node", lost::isRunning, isRunning -> !isRunning);
    assertThat(lost.readLog()).contains("the data_directory of node 2 was declared lost");

    lost.getFiles().deleteData();
    lost.startProcess();
    lost.waitUntilUp();
    waitForConvergence();
    database.assertContent(cluster.getNodes());
  }

  @Test
  void refusesInvalidArguments() {
    TestNode node = cluster.getNode(0);
    for (String path :
        List.of(
            "/_cluster/checkpoints/expire",
            "/_cluster/checkpoints/expire?consumer=index/ids&databse=x",
            "/_cluster/declare_lost?node=x",
            "/_cluster/declare_lost",
            database.getPath("_verify?node=0&shard=8"))) {
      node.sendRequest("POST", path, null).expectStatus(400);
    }
    node.sendRequest("POST", "/_cluster/checkpoints/expire?consumer=index/ids", Map.of("shard", 1))
        .expectStatus(400);
    node.sendRequest("GET", "/_cluster/safe_to_stop?nodes=1,", null).expectStatus(400);
    assertThat(runCommand(1, "safe-to-stop", "7")).contains("Node 7 is not a member");
    assertThat(runCommand(1, "verify", "--database=absent")).contains("does not exist");
    assertThat(runCommand(1, "status", "--user=other")).contains("401");
  }
}
