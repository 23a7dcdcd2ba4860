package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A saved purge is permanent. The documents cover most shards, so each node is a first copy. */
@Order(3)
class PurgeTest extends ThreeNodeTestBase {
  private TestNode laggingNode;
  private TestNode currentNode;
  private TestNode spareNode;
  private List<TestDocument> documents;

  /** Ensures that {@code laggingNode} stores every document, by leaving it in the only quorum. */
  @BeforeEach
  void createDocuments() {
    laggingNode = cluster.getNode(0);
    currentNode = cluster.getNode(1);
    spareNode = cluster.getNode(2);
    spareNode.pauseProcess();
    documents = database.createDocuments(laggingNode, "patient", 16);
    database.createDocuments(laggingNode, "retained", 4);
    spareNode.resumeProcess();
    database.assertContent(cluster.getNodes());
  }

  @Test
  void copyThatMissedPurgeNeverRestoresDocument() {
    laggingNode.killProcess();
    database.purgeDocuments(currentNode, documents.subList(0, 8));
    database.purgeAllRevisions(currentNode, documents.subList(8, 16));

    assertContentInEveryQuorum();
  }

  @Test
  void copyThatHoldsOnlyParentOfPurgedLeafNeverRestoresIt() {
    laggingNode.killProcess();
    database.purgeDocuments(currentNode, database.updateDocuments(currentNode, documents));

    assertContentInEveryQuorum();
  }

  @Test
  void compactionKeepsPurgesThatStoppedCopyStillNeeds() {
    laggingNode.killProcess();
    database.purgeDocuments(currentNode, documents);
    database.compactCopies(currentNode);

    assertContentInEveryQuorum();
  }

  @Test
  void oldDataDirectoryNeverRestoresDocument() {
    laggingNode.pauseProcess();
    laggingNode.getFiles().saveBackup();
    laggingNode.resumeProcess();
    database.purgeDocuments(currentNode, documents);
    database.compactCopies(currentNode);
    laggingNode.killProcess();
    laggingNode.getFiles().restoreBackup();

    cluster.restoreNodes();

    database.assertContent(cluster.getNodes());
    spareNode.killProcess();
    database.assertContent(List.of(laggingNode, currentNode));
  }

  @Test
  void pausedCopyNeverRestoresDocument() {
    laggingNode.pauseProcess();
    database.purgeDocuments(currentNode, database.updateDocuments(currentNode, documents));
    spareNode.killProcess();
    laggingNode.resumeProcess();

    database.assertContent(List.of(laggingNode, currentNode));
    cluster.restoreNodes();
    database.assertContent(cluster.getNodes());
  }

  @Test
  void editOfPurgedRevisionIsRefusedThroughEveryNode() {
    laggingNode.killProcess();
    database.purgeDocuments(currentNode, documents);
    spareNode.killProcess();
    laggingNode.startProcess();

    assertEditsAreRefused(laggingNode);
    assertEditsAreRefused(currentNode);
    spareNode.startProcess();
    assertEditsAreRefused(spareNode);
    database.assertContent(cluster.getNodes());
  }

  @Test
  void purgedIdCanBeRecreated() {
    laggingNode.killProcess();
    database.purgeDocuments(currentNode, documents.subList(0, 8));
    database.purgeAllRevisions(currentNode, documents.subList(8, 16));

    List<TestDocument> recreated = database.createDocuments(currentNode, "patient", 16);

    assertThat(recreated).allSatisfy(document -> assertThat(document.revision()).startsWith("2-"));
    assertContentInEveryQuorum();
  }

  @Test
  void purgedIdCanBeRecreatedThroughCopyThatMissedPurge() {
    laggingNode.killProcess();
    database.purgeDocuments(currentNode, documents);
    spareNode.killProcess();
    laggingNode.startProcess();

    database.createDocuments(laggingNode, "patient", 16);

    cluster.restoreNodes();
    database.assertContent(cluster.getNodes());
  }

  /** Restarts {@code laggingNode}, and checks the content with each peer as its only partner. */
  private void assertContentInEveryQuorum() {
    spareNode.killProcess();
    laggingNode.startProcess();
    database.assertContent(List.of(laggingNode, currentNode));

    currentNode.killProcess();
    spareNode.startProcess();
    database.assertContent(List.of(laggingNode, spareNode));

    currentNode.startProcess();
    database.assertContent(cluster.getNodes());
  }

  private void assertEditsAreRefused(TestNode node) {
    for (TestDocument document : documents) {
      String path = database.getPath(document.id());
      node.sendUntilDefinite("PUT", path, document.toJson()).expectStatus(409);
      // CouchDB answers 404 to the deletion of a missing document, whatever revision it names.
      node.sendUntilDefinite("DELETE", path + "?rev=" + document.revision(), null)
          .expectStatus(404);
    }
    Object replicatedRevisions =
        Map.of("new_edits", false, "docs", documents.stream().map(TestDocument::toJson).toList());
    JsonNode results =
        node.sendUntilDefinite("POST", database.getPath("_bulk_docs"), replicatedRevisions)
            .expectStatus(201);
    assertThat(results.valueStream().map(result -> result.path("error").asString()))
        .hasSameSizeAs(documents)
        .containsOnly("forbidden");
  }
}
