package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.NodeLayout;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several nodes reboot together on former or empty data directories. */
@Order(3)
class RollbackTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  /** Three nodes have the default witness files, and four have only a node without a copy. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void shardRefusesServiceAfterARollbackToBeforeAnErasure(int nodeCount) {
    try (TestCluster cluster = TestCluster.startCluster(directory, nodeCount)) {
      List<TestNode> holders = cluster.getNodes().subList(0, 3);
      TestNode first = holders.getFirst();
      TestDatabase database = TestDatabase.createDatabase(cluster.getEndpoints(), 1);
      List<TestDocument> documents = database.createDocuments(first, "patient", 1);
      rebootNodes(
          holders,
          layout -> {
            if (nodeCount > holders.size()) {
              layout.moveWitnessIntoData();
            }
            layout.node().getFiles().saveBackup();
          });
      cluster.restoreNodes();
      eraseDocument(first, database, "patient0");
      database.recordErasure(documents);

      rebootNodes(holders, RollbackTest::mountBackup);

      Polling.waitUntil(
          "the report of the loss",
          () -> first.sendRequest("GET", "/_cluster/status", null),
          reply -> reply.body().toString().contains("lost saved changes"));
      first.sendRequest("GET", database.getPath("patient0"), null).expectStatus(503);
      rebootNodes(holders, NodeLayout::remountData);
      if (nodeCount > holders.size()) {
        // The fourth node may have cached the registrations of the backups, which no log has now.
        // This request accepts no shard's loss.
        Polling.waitUntil(
            "the metadata group",
            () -> {
              first.sendRequest("POST", "/_cluster/accept_loss?metadata_from=0", null);
              return first.sendRequest("GET", "/_up", null);
            },
            reply -> reply.status() == 200);
      }
      cluster.restoreNodes();
      database.assertContent(cluster.getNodes());
    }
  }

  @Test
  void divergedMetadataErasesNothingUntilTheOperatorSelectsAHistory() {
    try (TestCluster cluster = TestCluster.startCluster(directory, 3)) {
      List<TestNode> nodes = cluster.getNodes();
      TestNode forkNode = cluster.getNode(2);
      rebootNodes(
          nodes,
          layout -> {
            layout.moveWitnessIntoData();
            layout.node().getFiles().saveBackup();
          });
      TestDatabase latest = TestDatabase.createDatabase(cluster);
      latest.createDocuments(forkNode, "kept", 10);
      latest.assertContent(nodes);
      waitForConvergence(forkNode);
      rebootNodes(nodes, RollbackTest::mountBackup);
      TestDatabase fork = TestDatabase.createDatabase(cluster);
      fork.createDocuments(forkNode, "abandoned", 10);

      rebootNodes(nodes.subList(0, 2), NodeLayout::remountData);

      nodes.forEach(node -> waitForRefusal(node, "The metadata has diverged"));
      assertThat(forkNode.runCommand(1, "accept-loss", "--confirm")).contains("--metadata-from");
      forkNode.sendRequest("POST", "/_cluster/accept_loss?metadata_from=7", null).expectStatus(404);
      forkNode
          .sendRequest("POST", "/_cluster/accept_loss?metadata_from=0&database=a", null)
          .expectStatus(400);
      forkNode.runCommand(0, "accept-loss", "--confirm", "--metadata-from=0");
      cluster.restoreNodes();
      waitForConvergence(forkNode);
      latest.assertContent(nodes);
      forkNode.sendUntilDefinite("GET", fork.getPath("abandoned0"), null).expectStatus(404);
      forkNode.sendRequest("POST", "/_cluster/accept_loss?metadata_from=2", null).expectStatus(409);
    }
  }

  @Test
  void oneEmptyVoterAndOneThatIsDeclaredLostWaitForTheOperator() {
    try (TestCluster cluster = TestCluster.startCluster(directory, 3)) {
      TestNode intact = cluster.getNode(0);
      cluster.getNode(2).killProcess();
      rebootNodes(List.of(cluster.getNode(1)), NodeLayout::unmountData);
      Polling.waitUntil(
          "the declaration",
          () -> intact.sendRequest("POST", "/_cluster/declare_lost?node=2", null),
          reply -> reply.status() == 200 && reply.body().get("unreachable_nodes").isEmpty());

      waitForRefusal(cluster.getNode(1), "accept-loss");
      intact.runCommand(0, "accept-loss", "--confirm");

      assertThat(intact.sendUntilDefinite("PUT", "/after-loss", null).status()).isIn(201, 412);
    }
  }

  private static void eraseDocument(TestNode node, TestDatabase database, String id) {
    Object order = Map.of("reference", "case 17", "ids", List.of(id));
    String orderId =
        node.sendUntilDefinite("POST", database.getPath("_erasures"), order)
            .expectStatus(202)
            .get("id")
            .asString();
    Polling.waitUntil(
        "the state erased",
        () -> node.sendRequest("GET", database.getPath("_erasures/" + orderId), null),
        reply -> reply.body().path("state").asString("").equals("erased"));
  }

  private static void mountBackup(NodeLayout layout) {
    layout.unmountData();
    layout.node().getFiles().restoreBackup();
  }

  private static void rebootNodes(List<TestNode> nodes, Consumer<NodeLayout> changeFiles) {
    nodes.forEach(TestNode::killProcess);
    for (TestNode node : nodes) {
      node.getFiles().deleteMarkers();
      changeFiles.accept(new NodeLayout(node));
    }
    nodes.forEach(TestNode::startProcess);
    nodes.forEach(TestNode::waitUntilListening);
  }

  private static void waitForRefusal(TestNode node, String expectedText) {
    Polling.waitUntil(
        "a refusal with " + expectedText,
        () -> node.sendRequest("GET", "/_up", null),
        reply -> reply.status() == 503 && reply.body().toString().contains(expectedText));
  }

  private static void waitForConvergence(TestNode node) {
    Polling.waitUntil(
        "convergence",
        () -> node.sendRequest("GET", "/_cluster/status", null),
        reply -> reply.status() == 200 && reply.body().get("is_converged").asBoolean());
  }
}
