package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.net.http.HttpClient;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The edge cases of {@code _purge}, including those in which CouchDB keeps or restores content. */
class PurgeSemanticsTest extends ThreeNodeTestBase {
  private static final String ID = "patient";
  private static final String LOW_REVISION = "1-" + "0".repeat(32);
  private static final String HIGH_REVISION = "1-" + "f".repeat(32);

  private TestNode node;

  @BeforeEach
  void selectNode() {
    node = cluster.getNode(0);
  }

  @Test
  void purgeOfAncestorKeepsTheLeafAndTheAncestorIsUnreadable() {
    TestDocument parent = database.saveDocument(node, ID);
    TestDocument leaf = database.saveDocument(node, ID);

    assertPurge(ID, List.of(parent.revision()), List.of(), List.of(leaf.revision()));

    database.assertContent(cluster.getNodes());
  }

  @Test
  void purgeThatMatchesNothingRemovesNothing() {
    TestDocument document = database.saveDocument(node, ID);
    TestDocument purged = database.saveDocument(node, "purged");
    database.purgeDocuments(node, List.of(purged));

    assertPurge(ID, List.of(HIGH_REVISION), List.of(), List.of(document.revision()));
    assertPurge(ID, List.of(), List.of(), List.of(document.revision()));
    assertPurge("unknown", List.of(HIGH_REVISION), List.of(), List.of());
    assertPurge(purged.id(), List.of(purged.revision()), List.of(), List.of());
    assertPurge("_local/unknown", List.of(HIGH_REVISION), List.of(), List.of());

    database.assertContent(cluster.getNodes());
  }

  @Test
  void revisionThatArrivesAfterItsPurgeIsRefused() {
    assertPurge(ID, List.of(HIGH_REVISION), List.of(), List.of());

    cluster
        .getNodes()
        .forEach(target -> replicateRevision(target, HIGH_REVISION).expectStatus(403));

    database.assertContent(cluster.getNodes());
  }

  @Test
  void purgedTombstoneIsMissingAndLeavesTheFeed() {
    String revision = node.putDocument(database.getPath(ID), Map.of());
    JsonNode deletion =
        node.sendUntilDefinite("DELETE", database.getPath(ID + "?rev=" + revision), null)
            .expectStatus(200);
    List<String> tombstone = List.of(deletion.required("rev").stringValue());
    assertThat(readDocument().expectStatus(404).path("reason").asString()).isEqualTo("deleted");

    assertPurge(ID, tombstone, tombstone, List.of());

    assertThat(readDocument().expectStatus(404).path("reason").asString()).isEqualTo("missing");
    database.assertContent(cluster.getNodes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfOneLeafAddsChangeForTheOther(boolean isWinnerPurged) {
    String purged = isWinnerPurged ? HIGH_REVISION : LOW_REVISION;
    String remaining = isWinnerPurged ? LOW_REVISION : HIGH_REVISION;
    replicateRevision(node, purged).expectStatus(201);
    replicateRevision(node, remaining).expectStatus(201);
    String token = readChanges("0").required("last_seq").stringValue();

    assertPurge(ID, List.of(purged), List.of(purged), List.of(remaining));

    assertThat(readDocument().expectStatus(200).path("_rev").asString()).isEqualTo(remaining);
    assertThat(readChanges(token).required("results").findValuesAsString("rev"))
        .contains(remaining)
        .doesNotContain(purged);
  }

  @Test
  void sameBodyGetsNewRevisionAfterPurge() {
    Object body = Map.of("notes", "same");
    List<String> first = List.of(node.putDocument(database.getPath(ID), body));
    assertPurge(ID, first, first, List.of());

    String second = node.putDocument(database.getPath(ID), body);

    assertThat(second).startsWith("2-").isNotIn(first);
    assertPurge(ID, first, List.of(), List.of(second));
  }

  @Test
  void optionsForStaleResultsReturnNoPurgedDocument() {
    TestDocument document = database.saveDocument(node, ID);
    database.assertContent(cluster.getNodes());
    TestNode laggingNode = cluster.getNode(2);
    laggingNode.pauseProcess();
    database.purgeDocuments(node, List.of(document));
    laggingNode.resumeProcess();

    String query = database.getQueryPath(document.term()) + "&update=false&stale=ok";
    assertThat(laggingNode.sendUntilDefinite("GET", query, null).expectStatus(200).required("hits"))
        .isEmpty();
    laggingNode.sendUntilDefinite("GET", database.getPath(ID + "?r=1"), null).expectStatus(404);
  }

  @Test
  void invalidOrUnauthorizedPurgeRemovesNothing() {
    TestDocument document = database.saveDocument(node, ID);
    List<String> revisions = List.of(document.revision());
    List<Object> invalidBodies =
        List.of(
            Map.of(ID, revisions, "other", List.of("malformed")),
            Map.of(ID, document.revision()),
            List.of(ID),
            Map.of(ID, Collections.nCopies(1_001, document.revision())),
            IntStream.rangeClosed(0, 10_000)
                .boxed()
                .collect(
                    Collectors.toMap(index -> index == 0 ? ID : "other" + index, _ -> revisions)));

    for (Object body : invalidBodies) {
      JsonNode error =
          node.sendUntilDefinite("POST", database.getPath("_purge"), body).expectStatus(400);
      assertThat(error.path("error").asString()).isEqualTo("bad_request");
    }
    try (HttpClient client = HttpEndpoint.createClient()) {
      new HttpEndpoint(client, node.getUrl(), "admin", "wrong")
          .sendRequest("POST", database.getPath("_purge"), Map.of(ID, revisions))
          .expectStatus(401);
    }

    database.assertContent(cluster.getNodes());
  }

  private void assertPurge(
      String id, List<String> named, List<String> expectedPurged, List<String> expectedRemaining) {
    JsonNode body =
        node.sendUntilDefinite("POST", database.getPath("_purge"), Map.of(id, named))
            .expectStatus(201);
    assertThat(body.required("purged").required(id).valueStream().map(JsonNode::stringValue))
        .containsExactlyElementsOf(expectedPurged);
    assertThat(body.required("remaining").required(id).valueStream().map(JsonNode::stringValue))
        .containsExactlyElementsOf(expectedRemaining);
  }

  private Reply replicateRevision(TestNode target, String revision) {
    return target.sendUntilDefinite(
        "PUT", database.getPath(ID + "?new_edits=false"), Map.of("_rev", revision));
  }

  private Reply readDocument() {
    return cluster.getNode(1).sendUntilDefinite("GET", database.getPath(ID), null);
  }

  private JsonNode readChanges(String token) {
    return node.sendUntilDefinite(
            "GET", database.getPath("_changes?style=all_docs&since=" + token), null)
        .expectStatus(200);
  }
}
