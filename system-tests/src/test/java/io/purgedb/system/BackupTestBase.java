package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three small nodes, with a new database and the path of its backup for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class BackupTestBase {
  Path directory;
  TestCluster cluster;
  TestNode node;

  TestDatabase database;
  String name;
  String backup;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) {
    directory = temporaryDirectory;
    cluster = TestCluster.startCluster(directory, ClusterOptions.THREE_SMALL_NODES);
    node = cluster.getNode(0);
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void createDatabase() {
    cluster.restoreNodes();
    database = TestDatabase.createDatabase(cluster.getEndpoints(), 2);
    name = database.getName();
    backup = directory.resolve(name + ".backup").toString();
  }

  JsonNode sendRequest(String method, String suffix, Object body, int expectedStatus) {
    return node.sendUntilDefinite(method, database.getPath(suffix), body)
        .expectStatus(expectedStatus);
  }

  byte[] sendBytes(String method, String path, byte[] body) throws Exception {
    HttpResponse<byte[]> response = sendBinaryRequest(node, method, path, body);
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body();
  }

  static HttpResponse<byte[]> sendBinaryRequest(
      TestNode target, String method, String path, byte[] body) {
    String credentials = Launcher.USER + ":" + Launcher.PASSWORD;
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(target.getUrl() + path))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient client = HttpEndpoint.createClient()) {
      return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }
  }

  /** Returns the path of the receipt. */
  String submitOrder(Object selector) {
    return "_erasures/"
        + sendRequest(
                "POST", "_erasures", Map.of("selector", selector, "reference", "case 18"), 202)
            .path("id")
            .asString();
  }

  /** Returns the final receipt of an order for {@code id}. */
  JsonNode eraseId(String id) {
    Object order = Map.of("ids", List.of(id), "reference", "case 18", "standing", false);
    String orderId = sendRequest("POST", "_erasures", order, 202).path("id").asString();
    return waitForReceipt("_erasures/" + orderId, "erased");
  }

  JsonNode waitForReceipt(String path, String expectedState) {
    return Polling.waitUntil(
        "the state " + expectedState,
        () -> sendRequest("GET", path, null, 200),
        receipt -> receipt.path("state").asString().equals(expectedState));
  }

  void deleteDatabase() {
    assertThat(node.sendUntilDefinite("DELETE", "/" + name, null).status()).isIn(200, 404);
  }

  void waitUntilIndexed() {
    for (TestNode each : cluster.getNodes()) {
      each.sendUntilDefinite("GET", database.getQueryPath("*:*"), null).expectStatus(200);
    }
  }

  /** {@code liveId} shows that the search can find a document. */
  void waitUntilErased(String liveId, List<String> markers) {
    assertThat(cluster.getNodes())
        .anyMatch(each -> !each.getFiles().findFilesContaining(liveId).isEmpty());
    for (TestNode each : cluster.getNodes()) {
      Polling.waitUntil(
          "the erasure of " + markers + " on " + each,
          () ->
              each.getFiles().readAllFiles().entrySet().stream()
                  .filter(file -> markers.stream().anyMatch(file.getValue()::contains))
                  .map(Map.Entry::getKey)
                  .toList(),
          List::isEmpty);
    }
  }

  static Object createSecurity(String member) {
    return Map.of("members", Map.of("names", List.of(member)));
  }

  /** Returns a document with an attachment of several chunks. */
  static Object createAttachment(String marker) {
    String text =
        IntStream.range(0, 100_000).mapToObj(index -> marker + index).collect(Collectors.joining());
    String data = Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    return Map.of(
        "_attachments", Map.of("file", Map.of("content_type", "text/plain", "data", data)));
  }

  static String parseTime(String output) {
    return output.substring(output.lastIndexOf(' ') + 1, output.lastIndexOf('.'));
  }

  /** Sends the requests of an empty backup's restore up to its last, and returns its id. */
  long uploadEmptyBackup() throws Exception {
    sendBytes(
        "PUT",
        "/_restores?replace=true",
        sendBytes("GET", database.getPath("_backup"), new byte[0]));
    long id =
        node.sendUntilDefinite("GET", "/_restores", null).expectStatus(200).path(name).asLong();
    sendRestoreRequest("finish", id, 409);

    Polling.waitUntil(
        "the merge of the registry",
        () -> sendRestoreRequest("status", id, 200).path("phase").asString(),
        "RECEIVING_REGISTRY"::equals);
    sendRestoreRequest("finish_registry", id, 200);
    return id;
  }

  JsonNode sendRestoreRequest(String step, long id, int expectedStatus) {
    return node.sendUntilDefinite("PUT", "/_restores/" + step + "?id=" + id, null)
        .expectStatus(expectedStatus);
  }
}
