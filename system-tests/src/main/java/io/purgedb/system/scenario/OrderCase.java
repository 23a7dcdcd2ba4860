package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.RecordedOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import tools.jackson.databind.JsonNode;

/** A database of its own, and one selector order that matches half of its documents. */
final class OrderCase {
  private static final int MATCH_COUNT = 8;

  /** An order may wait 15 minutes for the next rewrite of the indexes. */
  private static final Duration RECEIPT_TIMEOUT = Duration.ofMinutes(20);

  final TestDatabase database;
  final Map<String, String> revisionByMatchId = new TreeMap<>();
  private final Map<String, String> revisionBySparedId = new TreeMap<>();
  private final String patient = "patient" + UUID.randomUUID().toString().replace("-", "");
  private boolean hasLiveDocuments;

  OrderCase(TestNode node) {
    database = TestDatabase.createDatabase(List.of(node.getEndpoint()), 4);
    for (int index = 0; index < MATCH_COUNT; index++) {
      String id = "match" + index;
      revisionByMatchId.put(id, node.putDocument(database.getPath(id), Map.of("patient", patient)));
      saveSparedDocument(node, "spared" + index);
    }
  }

  void recreateDatabase(TestNode node) {
    deleteDatabase(node);
    assertThat(node.sendUntilDefinite("PUT", "/" + database.getName() + "?q=4", Map.of()).status())
        .isIn(201, 412);
    revisionBySparedId.clear();
  }

  /**
   * Saves the ids of the matches as other patients. An order stands through a deletion, so one that
   * refuses an id is released.
   */
  void reuseMatchIds(TestNode node) {
    for (String id : revisionByMatchId.keySet()) {
      // No document has this parent, so the probe stores nothing.
      Reply probe =
          node.sendUntilDefinite(
              "PUT", database.getPath(id), Map.of("_rev", "1-" + "0".repeat(32)));
      if (probe.status() == 403) {
        Matcher orderId =
            RecordedOrder.ID_PATTERN.matcher(probe.body().required("reason").stringValue());
        assertThat(orderId.find()).as("an order id in %s", probe).isTrue();
        releaseOrder(node, orderId.group());
      }
      saveSparedDocument(node, id);
    }
  }

  /** The status is 409 until a running order has noticed the deletion. */
  private void releaseOrder(TestNode node, String orderId) {
    String path = database.getPath("_erasures/" + orderId + "/release");
    Polling.waitUntil(
            "the release of " + orderId,
            () -> node.sendUntilDefinite("POST", path, Map.of()),
            reply -> reply.status() != 409)
        .expectStatus(200);
  }

  void deleteDatabase(TestNode node) {
    hasLiveDocuments = false;
    assertThat(node.sendUntilDefinite("DELETE", "/" + database.getName(), null).status())
        .isIn(200, 404);
  }

  Reply submitOrder(TestNode node) {
    return node.sendUntilDefinite(
        "POST",
        database.getPath("_erasures"),
        Map.of("selector", Map.of("patient", patient), "reference", "overlap"));
  }

  /** Returns the first state of {@code order} that is not in {@code pendingStates}. */
  String waitForState(TestNode node, Reply order, String... pendingStates) {
    String path =
        database.getPath("_erasures/" + order.expectStatus(202).required("id").stringValue());
    return Polling.waitUntil(
            "the receipt " + path,
            RECEIPT_TIMEOUT,
            () -> node.sendUntilDefinite("GET", path, null).expectStatus(200),
            receipt -> !List.of(pendingStates).contains(receipt.required("state").stringValue()))
        .required("state")
        .stringValue();
  }

  void assertMatchesUnreadable(List<TestNode> nodes) {
    for (TestNode node : nodes) {
      for (String id : revisionByMatchId.keySet()) {
        Reply reply =
            node.sendUntilDefinite(
                "POST", database.getPath("_bulk_get"), Map.of("docs", List.of(Map.of("id", id))));
        assertThat(reply.expectStatus(200).toString()).as(reply.request()).doesNotContain(patient);
      }
    }
  }

  /** Requires that the order stands. */
  void assertMatchesRefused(List<TestNode> nodes) {
    for (TestNode node : nodes) {
      node.sendUntilDefinite("PUT", database.getPath("new"), Map.of("patient", patient))
          .expectStatus(403);
      for (String id : revisionByMatchId.keySet()) {
        node.sendUntilDefinite("PUT", database.getPath(id), Map.of()).expectStatus(403);
      }
    }
  }

  void assertMatchesErased(List<TestNode> nodes) {
    if (hasLiveDocuments) {
      assertThat(nodes)
          .as("nodes whose files hold a spared document")
          .anyMatch(
              node -> !node.getFiles().findFilesContaining("\"patient\":\"other\"").isEmpty());
    }
    for (TestNode node : nodes) {
      assertThat(node.getFiles().findFilesContaining(patient))
          .as("files of %s with %s", node, patient)
          .isEmpty();
    }
  }

  void assertOthersSpared(List<TestNode> nodes) {
    for (TestNode node : nodes) {
      revisionBySparedId.forEach(
          (id, revision) -> {
            JsonNode document =
                node.sendUntilDefinite("GET", database.getPath(id), null).expectStatus(200);
            assertThat(document.required("_rev").stringValue())
                .as("%s on %s", id, node)
                .isEqualTo(revision);
          });
    }
  }

  private void saveSparedDocument(TestNode node, String id) {
    revisionBySparedId.put(id, node.putDocument(database.getPath(id), Map.of("patient", "other")));
    hasLiveDocuments = true;
  }
}
