package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.NodeLayout;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved writes and purges survive SIGKILL. */
@Order(3)
class CrashTest extends ThreeNodeTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void savedChangesSurviveKillOfAnyNode(int nodeIndex) {
    TestNode killedNode = cluster.getNode(nodeIndex);
    saveWritesAndPurges(killedNode);

    killedNode.killProcess();
    database.assertContent(List.of(cluster.getNode(nodeIndex + 1), cluster.getNode(nodeIndex + 2)));

    killedNode.startProcess();
    database.assertContent(List.of(killedNode));
  }

  /** The final quorum consists of the restarted node and a node that never received the changes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void killedNodeRecoversSavedChangesFromItsOwnDisk(int nodeIndex) {
    TestNode holder = cluster.getNode(nodeIndex);
    TestNode otherHolder = cluster.getNode(nodeIndex + 1);
    TestNode laggingNode = cluster.getNode(nodeIndex + 2);
    List<TestDocument> earlyDocuments = database.createDocuments(holder, "early", 8);
    laggingNode.killProcess();
    saveWritesAndPurges(holder);
    database.purgeDocuments(holder, earlyDocuments);

    holder.killProcess();
    otherHolder.killProcess();
    holder.startProcess();
    laggingNode.startProcess();

    database.assertContent(List.of(laggingNode, holder));
  }

  @Test
  void savedChangesSurviveKillOfAllNodes() {
    saveWritesAndPurges(cluster.getNode(0));

    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.getNodes().forEach(TestNode::startProcess);

    database.assertContent(cluster.getNodes());
  }

  @Test
  void savedDatabaseSurvivesTheReturnOfANodeToItsFormerDirectory() {
    TestNode laggingNode = cluster.getNode(0);
    TestNode movedNode = cluster.getNode(1);
    TestNode holder = cluster.getNode(2);
    movedNode.killProcess();
    new NodeLayout(movedNode).moveToSecondPath();
    cluster.restoreNodes();
    laggingNode.killProcess();
    holder.sendUntilDefinite("PUT", "/first?q=1", null);
    holder.putDocument("/first/saved", Map.of());
    movedNode.killProcess();
    holder.killProcess();

    new NodeLayout(movedNode).returnToFirstPath();
    List.of(laggingNode, movedNode).forEach(TestNode::startProcess);
    List.of(laggingNode, movedNode).forEach(TestNode::waitUntilListening);
    assertThat(laggingNode.sendRequest("PUT", "/second?q=1", null).isDefinite()).isFalse();

    cluster.restoreNodes();
    laggingNode.sendUntilDefinite("PUT", "/second?q=1", null);
    for (TestNode node : cluster.getNodes()) {
      node.sendUntilDefinite("GET", "/first/saved", null).expectStatus(200);
      assertThat(
              node.sendUntilDefinite("GET", "/second/_all_docs", null)
                  .expectStatus(200)
                  .required("rows"))
          .isEmpty();
    }
  }

  private void saveWritesAndPurges(TestNode node) {
    List<TestDocument> created = database.createDocuments(node, "patient", 24);
    List<TestDocument> updated = database.updateDocuments(node, created.subList(0, 12));
    database.purgeDocuments(node, updated.subList(0, 6));
    database.purgeAllRevisions(node, created.subList(12, 18));
    database.saveDocument(node, "last");
  }
}
