package io.purgedb.http;

import static io.purgedb.http.TestConnection.formatHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.http.TestConnection.Reply;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class HttpServerTest extends HttpServerTestBase {
  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    StringBuilder requests = new StringBuilder(formatHead("GET", "/pending"));
    for (int index = 0; index < 500; index++) {
      requests.append(formatHead("GET", "/segments/" + index));
    }
    client.writeText(requests.toString());

    pendingResponses.take().complete(Response.createOk(202));

    assertThat(client.readReply().status()).isEqualTo(202);
    for (int index = 0; index < 500; index++) {
      assertThat(client.readReply().text()).isEqualTo("[\"segments\",\"" + index + "\"]\n");
    }
  }

  @Test
  void stopClosesIdleConnectionsAndAnswersTheRequestInFlight() throws Exception {
    TestConnection busyClient = startServer(HttpLimits.DEFAULT);
    TestConnection idleClient = server.connect();
    idleClient.sendRequest("GET", "/segments/idle");
    busyClient.writeText(formatHead("GET", "/pending"));
    CompletableFuture<Response> response = pendingResponses.take();

    Thread stopper = Thread.ofPlatform().start(server::stopServer);
    assertThat(idleClient.readToEnd()).isEmpty();
    response.complete(Response.createOk(202));

    assertThat(busyClient.readToEnd()).startsWith("HTTP/1.1 202").contains("Connection: close");
    stopper.join();
  }

  @Test
  void decodesPathSegmentsStrictly() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);

    for (String target :
        List.of(
            "/segments/a%2Fb+%2Bé",
            "//segments/a%2fb%20%2B%C3%A9/?x=/", "http://h/segments/a%2Fb+%2Bé")) {
      assertThat(client.sendRequest("GET", target).text()).isEqualTo("[\"segments\",\"a/b +é\"]\n");
    }
    for (String segment : List.of("%FF", "%C3", "%ED%A0%80", "%", "%4", "%zz", "a?b=%FF")) {
      assertThat(client.sendRequest("GET", "/segments/" + segment).getError())
          .isEqualTo("400 bad_request");
    }
  }

  @Test
  void keepsConnectionUsableAfterRefusalsAndHead() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);

    assertThat(client.sendJson("PUT", "/unknown/path", "{}").getError()).isEqualTo("404 not_found");
    assertThat(client.sendJson("POST", "/pending", "{}").getString("reason"))
        .isEqualTo("Only GET,HEAD allowed");
    assertThat(client.sendRequest("HEAD", "/segments/a").headers())
        .containsEntry("Content-Length", "17");
    assertThat(client.sendRequest("HEAD", "/stream").status()).isEqualTo(200);
    assertThat(client.sendJson("PUT", "/echo", "next").text()).isEqualTo("next");
  }

  @Test
  void hidesMessageOfUnexpectedException() throws Exception {
    Reply reply = startServer(HttpLimits.DEFAULT).sendRequest("GET", "/defect");

    assertThat(reply.getError()).isEqualTo("500 internal_server_error");
    assertThat(reply.text()).doesNotContain("content");
  }

  @Test
  void decodesChunkedGzipBody() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    String text = "患者".repeat(20_000);

    client.writeText(formatHead("PUT", "/echo", "tRANSFER-eNCODING: Chunked", GZIP));
    for (byte next : compressBytes(text.getBytes(UTF_8))) {
      client.writeChunk(new byte[] {next});
    }
    client.writeChunk(new byte[0]);

    assertThat(client.readReply().text()).isEqualTo(text);
  }

  @Test
  void refusesTruncatedGzipAndUnknownEncoding() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    byte[] compressed = compressBytes(new byte[100]);
    byte[] truncated = Arrays.copyOf(compressed, compressed.length - 4);

    assertThat(client.sendBody("PUT", "/echo", truncated, GZIP).status()).isEqualTo(400);
    assertThat(client.sendBody("PUT", "/echo", compressed, "Content-Encoding: br").status())
        .isEqualTo(415);
  }

  @Test
  void limitsBodySizeInEveryEncoding() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    byte[] oversized = new byte[MAX_BODY_BYTES + 1];

    assertThat(client.sendJson("PUT", "/echo", "x".repeat(MAX_BODY_BYTES)).status()).isEqualTo(200);
    assertThat(client.sendBody("PUT", "/echo", oversized, "A: b").status()).isEqualTo(413);
    assertThat(client.sendBody("PUT", "/echo", compressBytes(oversized), GZIP).status())
        .isEqualTo(413);
    client.writeText(formatHead("PUT", "/echo", CHUNKED));
    client.writeChunk(oversized);
    assertThat(client.readReply().getError()).isEqualTo("413 too_large");
  }

  @Test
  void deliversRefusalToClientThatFirstSendsWholeBody() throws Exception {
    Reply reply =
        startServer(HttpLimits.DEFAULT).sendBody("PUT", "/echo", new byte[16 << 20], "A: b");

    assertThat(reply.status()).isEqualTo(413);
    assertThat(reply.headers()).containsEntry("Connection", "close");
  }

  @Test
  void sendsContinueOnlyForAcceptableRequest() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);

    client.writeText(formatHead("PUT", "/echo", "Expect: 100-continue", "Content-Length: 2"));
    assertThat(client.readHead().status()).isEqualTo(100);
    client.writeText("ab");
    assertThat(client.readReply().text()).isEqualTo("ab");

    Reply refusal =
        client.sendRequest("PUT", "/echo", "Expect: 100-continue", "Content-Length: 300000");
    assertThat(refusal.status()).isEqualTo(413);
    assertThat(client.readToEnd()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "invalid\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        "PUT /echo HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\nxyz\r\n"
      })
  void closesConnectionAfterInvalidFraming(String request) throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);

    client.writeText(request + formatHead("GET", "/segments/a"));

    assertThat(client.readReply().getError()).isEqualTo("400 bad_request");
    assertThat(client.readToEnd()).isEmpty();
  }

  @Test
  void limitsRequestLineAndHeaders() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);

    assertThat(client.sendRequest("GET", "/segments/a?" + "x".repeat(60_000)).status())
        .isEqualTo(200);
    assertThat(client.sendRequest("GET", "/" + "x".repeat(70_000)).status()).isEqualTo(414);
    assertThat(server.connect().sendRequest("GET", "/", "A: " + "x".repeat(40_000)).status())
        .isEqualTo(431);
  }

  @Test
  void refusesRequestsAboveInFlightLimitUntilOneEnds() throws Exception {
    TestConnection first =
        startServer(new HttpLimits(10, 1, Duration.ofMinutes(1), Duration.ofMinutes(1)));
    TestConnection second = server.connect();
    first.writeText(formatHead("GET", "/pending"));
    CompletableFuture<Response> pending = pendingResponses.take();

    Reply refusal = second.sendRequest("GET", "/segments/a");
    assertThat(refusal.getError()).isEqualTo("503 service_unavailable");
    assertThat(refusal.headers()).containsKey("Retry-After");

    pending.complete(Response.createOk(200));
    first.readReply();
    assertThat(second.sendRequest("GET", "/segments/a").status()).isEqualTo(200);
  }

  @Test
  void countsFeedsApartFromRequestsInFlight() throws Exception {
    TestConnection client =
        startServer(new HttpLimits(4, 1, Duration.ofMinutes(1), Duration.ofMinutes(1)));
    for (int index = 0; index < 3; index++) {
      server.connect().writeText(formatHead("GET", "/pending"));
      pendingResponses.take().complete(createFeedResponse());
      pendingChunks.take();
    }
    assertThat(client.sendRequest("GET", "/segments/a").status()).isEqualTo(200);

    client.writeText(formatHead("GET", "/pending"));
    pendingResponses.take().complete(createFeedResponse());
    assertThat(client.readReply().text()).contains("3 open change feeds");
  }

  private Response createFeedResponse() {
    return Response.createStream(
        200,
        Response.JSON_CONTENT_TYPE,
        new BodySource() {
          @Override
          public CompletableFuture<byte[]> readChunk() {
            CompletableFuture<byte[]> chunk = new CompletableFuture<>();
            pendingChunks.add(chunk);
            return chunk;
          }

          @Override
          public boolean isFeed() {
            return true;
          }
        });
  }

  @Test
  void readsBodyOnceAbandonedUploadReleasesItsMemory() throws Exception {
    TestConnection first = startServer(HttpLimits.DEFAULT);
    TestConnection second = server.connect();
    startUpload(first).readHead();
    startUpload(second);

    first.close();

    second.readHead();
    second.writeText("x".repeat(MAX_BODY_BYTES));
    assertThat(second.readReply().text()).hasSize(MAX_BODY_BYTES);
  }

  @Test
  void refusesBodyAfterMemoryTimeout() throws Exception {
    startUpload(startServer(new HttpLimits(10, 10, Duration.ofMillis(10), Duration.ofMinutes(1))))
        .readHead();

    assertThat(server.connect().sendJson("PUT", "/echo", "x".repeat(MAX_BODY_BYTES)).getError())
        .isEqualTo("503 service_unavailable");
    assertThat(getStatistics(MemoryPool.REQUEST, WorkClass.CONTROL).waitingCount()).isZero();
  }

  @Test
  void servesOtherClassesAndClosesStalledClientsWhileUnreadQueriesFillTheirShare()
      throws Exception {
    int queryCount = 20;
    TestConnection client =
        startServer(new HttpLimits(100, queryCount, Duration.ofMinutes(1), Duration.ofHours(1)));
    for (int index = 0; index < queryCount; index++) {
      server.connect().writeText(formatHead("GET", "/query"));
    }

    sourceClosed.await();

    assertThat(getStatistics(MemoryPool.RESULT, WorkClass.QUERY).exhaustionCount()).isPositive();
    assertThat(client.sendRequest("GET", "/segments/a").status()).isEqualTo(200);
  }

  @Test
  void keepsRequestSlotsForEachWorkClass() throws Exception {
    TestConnection query =
        startServer(new HttpLimits(10, 1, Duration.ofMinutes(1), Duration.ofMinutes(1)));
    query.writeText(formatHead("GET", "/query"));
    query.readHead();

    assertThat(server.connect().sendRequest("GET", "/query").status()).isEqualTo(503);
    assertThat(server.connect().sendRequest("GET", "/segments/a").status()).isEqualTo(200);
  }

  private MemoryShare.Statistics getStatistics(MemoryPool pool, WorkClass workClass) {
    return server.memoryBudget.getShare(pool, workClass).getStatistics();
  }

  private static TestConnection startUpload(TestConnection client) throws IOException {
    client.writeText(
        formatHead("PUT", "/echo", "Expect: 100-continue", "Content-Length: " + MAX_BODY_BYTES));
    return client;
  }

  @Test
  void closesConnectionsAboveLimit() throws Exception {
    TestConnection first =
        startServer(new HttpLimits(1, 10, Duration.ofMinutes(1), Duration.ofMinutes(1)));

    assertThat(server.connect().readToEnd()).isEmpty();
    assertThat(first.sendRequest("GET", "/segments/a").status()).isEqualTo(200);
  }

  @Test
  void closesIdleConnectionsButNotOneThatAwaitsItsHandler() throws Exception {
    TestConnection waiting =
        startServer(new HttpLimits(10, 10, Duration.ofMinutes(1), Duration.ofSeconds(1)));
    waiting.writeText(formatHead("GET", "/pending"));
    CompletableFuture<Response> pending = pendingResponses.take();
    TestConnection partialHead = server.connect();
    partialHead.writeText("GET /segments/a HT");
    TestConnection partialBody = server.connect();
    partialBody.writeText(formatHead("PUT", "/echo", "Content-Length: 2") + "a");

    assertThat(server.connect().readToEnd()).isEmpty();
    assertThat(partialHead.readToEnd()).isEmpty();
    assertThat(partialBody.readToEnd()).isEmpty();

    pending.complete(Response.createOk(200));
    assertThat(waiting.readReply().status()).isEqualTo(200);
  }
}
