package io.purgedb.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.SubmissionPublisher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Searches every file of every node for the bytes of attachments, before and after a purge. */
class AttachmentErasureTest {
  private static final int LARGE_SIZE_BYTES = 3 << 20;
  private static final int SMALL_SIZE_BYTES = 1 << 10;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;
  private TestDatabase database;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.startCluster(directory, ClusterOptions.THREE_SMALL_NODES);
    database = TestDatabase.createDatabase(cluster.getEndpoints(), 2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void purgeErasesCurrentSupersededAndAbandonedUploadsOnEveryNode() {
    String revision = putAttachment("purged/scan", "SUPERSEDED", LARGE_SIZE_BYTES);
    revision = putAttachment("purged/scan?rev=" + revision, "CURRENT", LARGE_SIZE_BYTES);
    revision = putAttachment("purged/note?rev=" + revision, "INLINE", SMALL_SIZE_BYTES);
    List<String> purgedNames = List.of("SUPERSEDED", "CURRENT", "INLINE", "ABANDONED");
    try (SubmissionPublisher<ByteBuffer> body = new SubmissionPublisher<>()) {
      String path = database.getPath("purged/partial?rev=" + revision);
      CompletableFuture.runAsync(
          () ->
              cluster
                  .getNode(0)
                  .getEndpoint()
                  .sendBytes("PUT", path, BodyPublishers.fromPublisher(body)));
      Polling.waitUntil("the start of the upload", body::hasSubscribers, isStarted -> isStarted);
      body.submit(ByteBuffer.wrap(createBytes("ABANDONED", LARGE_SIZE_BYTES)));
      cluster.getNodes().forEach(node -> waitUntilFilesHold(node, purgedNames, purgedNames));
      cluster.getNode(0).killProcess();
    }
    putAttachment("retained/scan", "RETAINED", LARGE_SIZE_BYTES);

    cluster
        .getNode(1)
        .sendUntilDefinite("POST", database.getPath("_purge"), Map.of("purged", List.of(revision)))
        .expectStatus(201);
    cluster
        .getNodes()
        .subList(1, 3)
        .forEach(node -> waitUntilFilesHold(node, purgedNames, List.of()));
    cluster.restoreNodes();

    for (TestNode node : cluster.getNodes()) {
      waitUntilFilesHold(node, purgedNames, List.of());
      waitUntilFilesHold(node, List.of("RETAINED"), List.of("RETAINED"));
      node.sendUntilDefinite("GET", database.getPath("purged/scan"), null).expectStatus(404);
      assertDownload(node, "retained/scan", createBytes("RETAINED", LARGE_SIZE_BYTES));
    }
    cluster.getNode(0).runCommand(0, "verify");
  }

  @Test
  void onlyAnUploadWithTheRightDigestReachesTheFiles() throws Exception {
    byte[] accepted = createBytes("ACCEPTED", LARGE_SIZE_BYTES);
    String digest =
        Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(accepted));

    assertThat(putWithDigest(createBytes("REFUSED", LARGE_SIZE_BYTES), digest)).isEqualTo(400);
    assertThat(putWithDigest(accepted, digest)).isEqualTo(201);

    for (TestNode node : cluster.getNodes()) {
      waitUntilFilesHold(node, List.of("ACCEPTED", "REFUSED"), List.of("ACCEPTED"));
      assertDownload(node, "chart/scan", accepted);
    }
  }

  private int putWithDigest(byte[] bytes, String digest) throws Exception {
    HttpEndpoint endpoint = cluster.getNode(1).getEndpoint();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(endpoint.getUrl() + database.getPath("chart/scan")))
            .header("Authorization", endpoint.getAuthorization())
            .header("Content-MD5", digest)
            .PUT(BodyPublishers.ofByteArray(bytes))
            .build();
    try (HttpClient client = HttpEndpoint.createClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void largeAttachmentSurvivesTheLossOfEachDiskInTurn() {
    int sizeBytes = 64 << 20;
    putAttachment("scan/pages", "LARGE", sizeBytes);
    for (TestNode node : cluster.getNodes()) {
      node.killProcess();
      node.getFiles().deleteData();
      cluster.restoreNodes();
    }
    assertDownload(cluster.getNode(0), "scan/pages", createBytes("LARGE", sizeBytes));
  }

  private String putAttachment(String path, String name, int sizeBytes) {
    HttpResponse<byte[]> response =
        cluster
            .getNode(1)
            .getEndpoint()
            .sendBytes(
                "PUT",
                database.getPath(path),
                BodyPublishers.ofByteArray(createBytes(name, sizeBytes)));
    JsonNode body = JsonMapper.shared().readTree(response.body());
    assertThat(response.statusCode()).as("%s", body).isEqualTo(201);
    return body.required("rev").stringValue();
  }

  private void assertDownload(TestNode node, String path, byte[] expected) {
    HttpResponse<byte[]> response =
        Polling.waitUntil(
            "a status other than 503",
            () ->
                node.getEndpoint()
                    .sendBytes("GET", database.getPath(path), BodyPublishers.noBody()),
            next -> next.statusCode() != 503);
    assertThat(Arrays.mismatch(response.body(), expected)).as("first wrong offset").isEqualTo(-1);
  }

  private static void waitUntilFilesHold(TestNode node, List<String> names, List<String> expected) {
    Polling.waitUntil(
        expected + " of " + names + " in the files of " + node,
        () -> {
          Collection<String> contents = node.getFiles().readAllFiles().values();
          return names.stream()
              .filter(
                  name -> contents.stream().anyMatch(content -> content.contains("<" + name + ":")))
              .toList();
        },
        expected::equals);
  }

  /** Repeats a marker with its offset, so that every chunk is distinct and can be found. */
  private static byte[] createBytes(String name, int sizeBytes) {
    StringBuilder text = new StringBuilder();
    while (text.length() < sizeBytes) {
      text.append("<" + name + ":" + text.length() + ">");
    }
    return text.toString().getBytes(US_ASCII);
  }
}
