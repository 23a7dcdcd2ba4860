package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.attachment.AttachmentUpload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An upload whose body arrives after a purge or an erasure order. */
@Timeout(120)
final class StalledUploadTest {

  private static final String DOCUMENT_PART =
      "--B\r\nContent-Type: application/json\r\n\r\n"
          + "{\"patient\":\"p1\",\"_attachments\":{\"scan\":{\"follows\":true,\"length\":4}}}";
  private static final String ATTACHMENT_PART = "\r\n--B\r\n\r\nscan\r\n--B--";
  private static final String HEADERS =
      " HTTP/1.1\r\nHost: localhost\r\nAuthorization: " + ADMIN.get("Authorization") + "\r\n";
  private static final String LONG_POLL_REQUEST =
      "GET /db/_changes?feed=longpoll&heartbeat=100" + HEADERS + "\r\n";
  private static final String WRITE_REQUEST =
      "PUT /db/visit"
          + HEADERS
          + "Connection: close\r\nContent-Length: 16\r\n\r\n{\"patient\":\"p1\"}";

  @Test
  void uploadThatPrecedesASelectorOrderCreatesNoMatch(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      Files.writeString(cluster.getConfigFile(0), "erasure_deadline: 2s\n", APPEND);
      cluster.startNodes().createDatabase("db");
      try (Socket upload = startUpload(cluster);
          BufferedReader response =
              new BufferedReader(new InputStreamReader(upload.getInputStream(), UTF_8))) {
        assertThat(response.readLine()).isEqualTo("HTTP/1.1 100 Continue");
        assertThat(response.readLine()).isEmpty();
        erasePatient(cluster);
        upload.getOutputStream().write(ATTACHMENT_PART.getBytes(UTF_8));
        assertThat(response.readLine()).startsWith("HTTP/1.1 ");
      }

      int status = cluster.sendGet(0, ADMIN, "/db/visit").getStatus();

      assertThat(status).isEqualTo(404);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedUploadLeavesNoChunk(boolean isMultipart, @TempDir Path directory) throws Exception {
    String scan = "qzscan".repeat(2000);
    String json = "{\"patient\":\"p1\",\"_attachments\":{\"scan\":{%s}}}";
    String body =
        isMultipart
            ? "--B\r\n\r\n"
                + json.formatted("\"follows\":true")
                + "\r\n--B\r\n\r\n"
                + scan
                + "\r\n--B--"
            : json.formatted(
                "\"data\":\"" + Base64.getEncoder().encodeToString(scan.getBytes(UTF_8)) + "\"");
    String head =
        "PUT /db/visit"
            + HEADERS
            + "Expect: 100-continue\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(
                    isMultipart ? "multipart/related; boundary=B" : "application/json",
                    body.length());
    assertRefusedWithoutChunk(directory, head, body, "{\"patient\":\"p1\"}");
  }

  @Test
  void refusedSingleAttachmentLeavesNoChunk(@TempDir Path directory) throws Exception {
    String head =
        "PUT /db/visit/scan" + HEADERS + "Expect: 100-continue\r\nContent-Length: 12000\r\n\r\n";
    assertRefusedWithoutChunk(directory, head, "qzscan".repeat(2000), "{\"_id\":\"visit\"}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadThatIsRefusedForItsDigestLeavesNoChunk(boolean isMultipart, @TempDir Path directory)
      throws Exception {
    String scan = "qzscan".repeat(400_000);
    String digest =
        Base64.getEncoder()
            .encodeToString(AttachmentUpload.createMd5().digest(scan.getBytes(UTF_8)));
    String body =
        isMultipart
            ? DOCUMENT_PART.replace(",\"length\":4", "") + ATTACHMENT_PART.replace("scan", scan)
            : scan;
    String head =
        (isMultipart ? "PUT /db/visit" : "PUT /db/visit/scan")
            + HEADERS
            + "Expect: 100-continue\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(
                    isMultipart ? "multipart/related; boundary=B" : "image/png", body.length());
    assertRefusedWithoutChunk(
        directory, head, body, "{\"_attachments.scan.digest\":\"md5-" + digest + "\"}");
  }

  @Test
  @Timeout(120)
  void abortedUploadLeavesNoChunk(@TempDir Path directory) throws Exception {
    String scan = "qzscan".repeat(100_000);
    String head = "PUT /db/visit/scan" + HEADERS + "Content-Length: " + (scan.length() + 1);
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      cluster.startNodes().createDatabase("db");
      try (Socket upload = openSocket(cluster)) {
        upload.getOutputStream().write((head + "\r\n\r\n" + scan).getBytes(UTF_8));
        while (!containsScan(directory)) {
          Thread.sleep(50);
        }
      }

      while (containsScan(directory)) {
        Thread.sleep(200);
      }
      assertThat(cluster.sendGet(0, ADMIN, "/db/visit").getStatus()).isEqualTo(404);
    }
  }

  private static boolean containsScan(Path directory) throws IOException {
    return LocalCluster.readAllFiles(directory).values().stream()
        .anyMatch(text -> text.contains("qzscan"));
  }

  private static void assertRefusedWithoutChunk(
      Path directory, String head, String body, String selector) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      assertUploadIsRefused(cluster, head, body, selector);
    }

    assertThat(containsScan(directory)).isFalse();
  }

  private static void assertUploadIsRefused(
      LocalCluster cluster, String head, String body, String selector) throws Exception {
    Files.writeString(cluster.getConfigFile(0), "erasure_deadline: 2s\n", APPEND);
    cluster.startNodes().createDatabase("db");
    try (Socket upload = openSocket(cluster);
        BufferedReader response =
            new BufferedReader(new InputStreamReader(upload.getInputStream(), UTF_8))) {
      upload.getOutputStream().write((head + body.substring(0, 8000)).getBytes(UTF_8));
      assertThat(response.readLine()).isEqualTo("HTTP/1.1 100 Continue");
      assertThat(response.readLine()).isEmpty();
      eraseMatches(cluster, selector);
      upload.getOutputStream().write(body.substring(8000).getBytes(UTF_8));
      assertThat(response.readLine()).startsWith("HTTP/1.1 403");
    }
  }

  @Test
  void pipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      Files.writeString(cluster.getConfigFile(0), "erasure_deadline: 2s\n", APPEND);
      cluster.startNodes().createDatabase("db");
      String requests = LONG_POLL_REQUEST + WRITE_REQUEST;
      try (Socket socket = openSocket(cluster);
          BufferedReader response =
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
        // One TLS record holds both requests, so the node decodes them together.
        socket.getOutputStream().write(requests.getBytes(UTF_8));
        assertThat(response.readLine()).startsWith("HTTP/1.1 200");
        erasePatient(cluster);
        cluster.send(0, ADMIN, "PUT", "/db/other", "{}").expectStatus(201);

        assertThat(
                response
                    .lines()
                    .filter(line -> line.startsWith("HTTP/1.1 "))
                    .findFirst()
                    .orElseThrow())
            .startsWith("HTTP/1.1 403");
      }
      assertThat(cluster.sendGet(0, ADMIN, "/db/visit").getStatus()).isEqualTo(404);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadPipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch(
      boolean sendsLaterBytes, @TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      Files.writeString(cluster.getConfigFile(0), "erasure_deadline: 2s\n", APPEND);
      cluster.startNodes().createDatabase("db");
      try (Socket socket = openSocket(cluster);
          BufferedReader response =
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
        // The node does not read the connection while the second request is queued.
        socket.getOutputStream().write(LONG_POLL_REQUEST.repeat(2).getBytes(UTF_8));
        assertThat(response.readLine()).startsWith("HTTP/1.1 200");
        socket.getOutputStream().write(WRITE_REQUEST.getBytes(UTF_8));
        erasePatient(cluster);
        if (sendsLaterBytes) {
          socket.getOutputStream().write("\r\n".getBytes(UTF_8));
        }
        cluster.send(0, ADMIN, "PUT", "/db/other", "{}").expectStatus(201);
        assertThat(response.lines().filter(line -> line.startsWith("HTTP/1.1 ")).limit(2))
            .hasSize(2);
      }

      int status = cluster.sendGet(0, ADMIN, "/db/visit").getStatus();

      assertThat(status).isEqualTo(404);
    }
  }

  @Test
  void purgeDuringTheJsonPartLeavesNoChunk(@TempDir Path directory) throws Exception {
    String body =
        DOCUMENT_PART.replace(",\"length\":4", "")
            + ATTACHMENT_PART.replace("scan", "qzscan".repeat(2000));
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      cluster.startNodes().createDatabase("db");
      cluster.send(0, ADMIN, "PUT", "/db/visit", "{}").expectStatus(201);

      assertThat(
              sendSlowBody(
                  cluster, "PUT /db/visit", "multipart/related; boundary=B", body, "visit", 2000))
          .contains("A purge of the document overlapped");
    }

    assertThat(containsScan(directory)).isFalse();
  }

  /** Purges {@code purgedId} between the head and {@code body}, and returns the response. */
  private static String sendSlowBody(
      LocalCluster cluster,
      String target,
      String contentType,
      String body,
      String purgedId,
      long delayMillis)
      throws Exception {
    String head =
        target
            + HEADERS
            + "Connection: close\r\nContent-Type: %s\r\n".formatted(contentType)
            + "Expect: 100-continue\r\nContent-Length: %d\r\n\r\n".formatted(body.length());
    try (Socket upload = openSocket(cluster);
        BufferedReader response =
            new BufferedReader(new InputStreamReader(upload.getInputStream(), UTF_8))) {
      upload.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(response.readLine()).isEqualTo("HTTP/1.1 100 Continue");
      assertThat(response.readLine()).isEmpty();
      Thread.sleep(delayMillis);
      cluster
          .send(0, ADMIN, "POST", "/db/_purge", "{\"" + purgedId + "\":\"*\"}")
          .expectStatus(201);
      upload.getOutputStream().write(body.getBytes(UTF_8));
      return response.readAllAsString();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"patient\":\"p1\"}", "{\"_attachments.other.length\":1}"})
  void retryOutlastsAFailedAttempt(String selector, @TempDir Path directory) throws Exception {
    assertThat(sendRetryDuringFailedUpload(directory, selector)).isEqualTo("HTTP/1.1 201");
  }

  @Test
  void uploadThatMatchesNoRuleIsStoredFromTheSpool(@TempDir Path directory) throws Exception {
    String scan =
        IntStream.range(0, 500_000).mapToObj(Integer::toString).collect(Collectors.joining());
    try (LocalCluster cluster = new LocalCluster(directory, 3)) {
      cluster.startNodes().createDatabase("db");
      eraseMatches(cluster, "{\"_attachments.scan.length\":1}");

      cluster.send(0, ADMIN, "PUT", "/db/visit/scan", scan).expectStatus(201);

      assertThat(cluster.sendGet(1, ADMIN, "/db/visit/scan").response().body()).isEqualTo(scan);
    }
  }

  /**
   * The only valid order is "purge, then create", and the new revision must not be the purged one.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PUT /db/visit|{}|0",
        "PUT /db/visit|{}|300",
        "POST /db|{\"_id\":\"visit\"}|300",
        "POST /db/_bulk_docs|{\"docs\":[{\"_id\":\"visit\"}]}|300"
      })
  void creationThatOverlapsAPurgeFollowsIt(
      String target, String body, long delayMillis, @TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      String purgedRevision = createVisit(cluster);

      String response =
          sendSlowBody(cluster, target, "application/json", body, "visit", delayMillis);

      assertCreatedAfterPurge(cluster, response, purgedRevision);
    }
  }

  @Test
  void pipelinedCreationThatOverlapsAPurgeFollowsIt(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      String purgedRevision = createVisit(cluster);
      cluster.createDatabase("idle");
      try (Socket socket = openSocket(cluster);
          BufferedReader response =
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
        socket
            .getOutputStream()
            .write((LONG_POLL_REQUEST.replace("/db/", "/idle/") + WRITE_REQUEST).getBytes(UTF_8));
        assertThat(response.readLine()).startsWith("HTTP/1.1 200");

        cluster.send(0, ADMIN, "POST", "/db/_purge", "{\"visit\":\"*\"}").expectStatus(201);
        cluster.send(0, ADMIN, "PUT", "/idle/other", "{}").expectStatus(201);

        assertCreatedAfterPurge(cluster, response.readAllAsString(), purgedRevision);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true,409", "false,403"})
  void editOfTheRevisionThatAnOverlappingPurgeRemovedIsRefused(
      boolean isNewEdit, int expectedStatus, @TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      String body = "{\"_rev\":\"" + createVisit(cluster) + "\"}";

      String response =
          sendSlowBody(
              cluster,
              "PUT /db/visit?new_edits=" + isNewEdit,
              "application/json",
              body,
              "visit",
              0);

      assertThat(response).startsWith("HTTP/1.1 " + expectedStatus);
      cluster.sendGet(0, ADMIN, "/db/visit").expectStatus(404);
    }
  }

  /** Starts {@code cluster}, and returns the revision of its only document. */
  private static String createVisit(LocalCluster cluster) throws Exception {
    cluster.startNodes().createDatabase("db");
    return cluster
        .send(0, ADMIN, "PUT", "/db/visit", "{}")
        .expectStatus(201)
        .required("rev")
        .asString();
  }

  private static void assertCreatedAfterPurge(
      LocalCluster cluster, String response, String purgedRevision) throws Exception {
    JsonNode leaves =
        cluster.sendGet(0, ADMIN, "/db/visit?open_revs=all&revs=true").expectStatus(200);
    assertThat(leaves).hasSize(1);
    assertThat(leaves.at("/0/ok/_revisions/ids")).hasSize(1);
    assertThat(response)
        .contains("HTTP/1.1 201", leaves.requiredAt("/0/ok/_rev").asString())
        .doesNotContain(purgedRevision);
    cluster.sendGet(0, ADMIN, "/db/visit?rev=" + purgedRevision).expectStatus(404);
    cluster
        .send(0, ADMIN, "PUT", "/db/visit?new_edits=false", "{\"_rev\":\"" + purgedRevision + "\"}")
        .expectStatus(403);
  }

  /**
   * An upload overlaps an order with {@code selector} unless that is empty, and fails during its
   * retry. Returns the retry's status line.
   */
  private static String sendRetryDuringFailedUpload(Path directory, String selector)
      throws Exception {
    String scan = "qzscan".repeat(100_000);
    String head = "PUT /db/visit/scan" + HEADERS + "Content-Length: " + scan.length() + "\r\n";
    String wrongDigestHeader = "Content-MD5: " + Base64.getEncoder().encodeToString(new byte[16]);
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      Files.writeString(cluster.getConfigFile(0), "erasure_deadline: 2s\n", APPEND);
      cluster.startNodes().createDatabase("db");
      try (Socket attempt = openSocket(cluster);
          BufferedReader response =
              new BufferedReader(new InputStreamReader(attempt.getInputStream(), UTF_8))) {
        attempt
            .getOutputStream()
            .write((head + wrongDigestHeader + "\r\nExpect: 100-continue\r\n\r\n").getBytes(UTF_8));
        assertThat(response.readLine()).isEqualTo("HTTP/1.1 100 Continue");
        assertThat(response.readLine()).isEmpty();
        if (!selector.isEmpty()) {
          eraseMatches(cluster, selector);
        }
        try (Socket retry = openSocket(cluster)) {
          retry
              .getOutputStream()
              .write((head + "\r\n" + scan.substring(0, scan.length() - 1)).getBytes(UTF_8));
          // With a rule, the retry stores no chunk before its last byte.
          while (selector.isEmpty() && !containsScan(directory)) {
            Thread.sleep(50);
          }
          attempt.getOutputStream().write(scan.getBytes(UTF_8));
          assertThat(response.readLine()).startsWith("HTTP/1.1 400");
          retry.getOutputStream().write('n');
          return new String(retry.getInputStream().readNBytes(12), UTF_8);
        }
      }
    }
  }

  private static Socket openSocket(LocalCluster cluster) throws Exception {
    Socket socket =
        cluster
            .client
            .sslContext()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0));
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static Socket startUpload(LocalCluster cluster) throws Exception {
    Socket socket = openSocket(cluster);
    String request =
        String.join(
            "\r\n",
            "PUT /db/visit HTTP/1.1",
            "Host: localhost",
            "Authorization: " + ADMIN.get("Authorization"),
            "Expect: 100-continue",
            "Content-Type: multipart/related; boundary=B",
            "Content-Length: " + (DOCUMENT_PART.length() + ATTACHMENT_PART.length()),
            "",
            DOCUMENT_PART);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static void erasePatient(LocalCluster cluster) throws Exception {
    eraseMatches(cluster, "{\"patient\":\"p1\"}");
  }

  private static void eraseMatches(LocalCluster cluster, String selector) throws Exception {
    String order = "{\"selector\":" + selector + ",\"reference\":\"r\"}";
    JsonNode receipt = cluster.send(0, ADMIN, "POST", "/db/_erasures", order).expectStatus(202);
    String path = "/db/_erasures/" + receipt.required("id").asString();
    while (!receipt.path("state").asString("").equals("erased")) {
      Thread.sleep(50);
      receipt = cluster.sendGet(0, ADMIN, path).expectStatus(200);
    }
  }
}
