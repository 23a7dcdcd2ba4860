package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class DatabaseDeletionTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3).withWorkerCounts(2, 3, 1).startNodes();
  }

  @AfterAll
  static void closeCluster() throws Exception {
    cluster.close();
  }

  @Test
  void recreatedDatabaseInheritsOnlyThePurges() throws Exception {
    createDatabaseWithPurge("/inherited");
    sendRequest("PUT", "/inherited/_security", "{\"members\":{\"names\":[\"ann\"]}}", 200);
    for (int round = 0; round < 2; round++) {
      JsonNode previous = sendRequest("GET", "/inherited", "", 200);
      sendRequest("DELETE", "/inherited/", "", 200);
      assertThat(sendRequest("GET", "/_all_dbs", "", 200).toString()).doesNotContain("inherited");
      sendRequest("GET", "/_deleted%2Finherited", "", 404);
      sendRequest("DELETE", "/_deleted%2Finherited?erase_registry=true", "", 404);
      sendRequest("DELETE", "/inherited", "", 404);
      assertThat(sendRequest("PUT", "/inherited?q=5", "", 409).toString()).contains("q=3");
      sendRequest("PUT", "/inherited", "", 201);

      JsonNode current = sendRequest("GET", "/inherited", "", 200);
      assertThat(current.path("doc_count").asInt()).isZero();
      assertThat(current.path("instance_start_time"))
          .isNotEqualTo(previous.path("instance_start_time"))
          .isEqualTo(
              sendRequest("POST", "/inherited/_ensure_full_commit", "", 201)
                  .path("instance_start_time"));
      assertThat(sendRequest("GET", "/inherited/_changes", "", 200).path("results")).isEmpty();
      assertThat(sendRequest("GET", "/inherited/_security", "", 200).toString())
          .doesNotContain("ann");
      assertThat(pushRevisions("/inherited")).containsExactly("kept");
    }
  }

  @Test
  void eraseRegistryAppliesDuringAndAfterTheDeletion() throws Exception {
    createDatabaseWithPurge("/during");
    createDatabaseWithPurge("/after");
    sendRequest("DELETE", "/after", "", 200);
    for (String path : List.of("/during", "/after")) {
      sendRequest("DELETE", path + "?erase_registry=true", "", 200);
      sendRequest("DELETE", path + "?erase_registry=true", "", 404);
      sendRequest("PUT", path + "?q=1", "", 201);
      assertThat(pushRevisions(path)).containsExactly("kept", "purged");
    }
  }

  @Test
  void ambiguousDeletionHasNoEffectAndOneWithoutPurgesRetainsNothing() throws Exception {
    sendRequest("PUT", "/plain?q=1", "", 201);
    for (String target :
        List.of(
            "//plain",
            "/plain//",
            "/plain?id=a",
            "/plain?erase_registry=yes",
            "/plain?erase_registry=false&erase_registry=true")) {
      sendRequest("DELETE", target, "", 400);
    }
    sendRequest("DELETE", "/plain", "{\"_id\":\"a\"}", 400);
    sendRequest("DELETE", "/plain", "", 200);
    sendRequest("PUT", "/plain?q=2", "", 201);
  }

  @Test
  void retainsThePurgesWhileANodeIsDown() throws Exception {
    sendRequest("PUT", "/degraded?q=3", "", 201);
    pushRevisions("/degraded");
    cluster.getNode(2).close();
    sendRequest("POST", "/degraded/_purge", "{\"purged\":\"*\"}", 201);
    sendRequest("DELETE", "/degraded", "", 200);
    sendRequest("PUT", "/degraded", "", 201);
    cluster.startNode(2);
    assertThat(pushRevisions("/degraded")).containsExactly("kept");
  }

  @Test
  void recreatedDatabaseRefusesMatchesUntilTheirOrderIsReleased() throws Exception {
    sendRequest("PUT", "/suppressed?q=3", "", 201);
    pushMatch("earlier", 201, "a");
    sendRequest("DELETE", "/suppressed/earlier?rev=1-" + "a".repeat(32), "", 200);
    String receiptPath =
        "/suppressed/_erasures/"
            + sendRequest(
                    "POST",
                    "/suppressed/_erasures",
                    "{\"selector\":{\"patient\":\"p1\"},\"reference\":\"case\"}",
                    202)
                .path("id")
                .asString();
    while (sendRequest("GET", receiptPath, "", 200).path("saved_at").isNull()) {
      Thread.sleep(20);
    }
    for (int round = 0; round < 2; round++) {
      sendRequest("DELETE", "/suppressed", "", 200);
      sendRequest("PUT", "/suppressed", "", 201);

      pushMatch("earlier", 403, "b", "a");
      pushMatch("new", 403, "c", "b", "a");
    }
    sendRequest("POST", receiptPath + "/release", "{}", 200);

    pushMatch("new", 201, "c", "b", "a");
    pushMatch("new", 201, "d", "a");
  }

  /** Replicates a revision whose history repeats each of {@code digits} as a hash, newest first. */
  private static void pushMatch(String id, int expectedStatus, String... digits) throws Exception {
    List<String> hashes = Stream.of(digits).map(digit -> "\"" + digit.repeat(32) + "\"").toList();
    String body =
        """
        {"patient":"p1","_rev":"%1$d-%2$s","_revisions":{"start":%1$d,"ids":%3$s}}
        """
            .formatted(digits.length, digits[0].repeat(32), hashes);
    sendRequest("PUT", "/suppressed/" + id + "?new_edits=false", body, expectedStatus);
  }

  private static void createDatabaseWithPurge(String path) throws Exception {
    sendRequest("PUT", path + "?q=3", "", 201);
    assertThat(pushRevisions(path)).containsExactly("kept", "purged");
    sendRequest("POST", path + "/_purge", "{\"purged\":\"*\"}", 201);
  }

  /** Replicates two revisions, and returns the ids that the database then has. */
  private static List<String> pushRevisions(String path) throws Exception {
    String body =
        """
        {"new_edits":false,"docs":[{"_id":"kept","_rev":"1-%1$s"},{"_id":"purged","_rev":"1-%1$s"}]}
        """
            .formatted("a".repeat(32));
    sendRequest("POST", path + "/_bulk_docs", body, 201);
    return sendRequest("GET", path + "/_all_docs", "", 200).findValuesAsString("id");
  }

  private static JsonNode sendRequest(String method, String path, String body, int expectedStatus)
      throws Exception {
    return cluster.send(0, ADMIN, method, path, body).expectStatus(expectedStatus);
  }
}
