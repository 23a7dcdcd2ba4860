package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.purgedb.http.TestConnection.formatHead;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.http.TestConnection.Reply;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class HttpOverloadTest {
  private static final HttpLimits LIMITS =
      new HttpLimits(16_384, 8_192, Duration.ofSeconds(10), Duration.ofSeconds(16));

  private final CompletableFuture<Void> peerResponse = new CompletableFuture<>();
  private final AtomicInteger refusalCount = new AtomicInteger();

  @Test
  void movesConnectionsOffTheWorkerOnlyWhileItNeedsHeadroom() throws Exception {
    try (TestServer server = startServer()) {
      TestConnection client = server.connect();
      assertThat(readThreadName(client)).startsWith("http-test");

      // A connection moves after a response.
      server.needsHeadroom.set(true);
      readThreadName(client);
      assertThat(readThreadName(client)).startsWith("http-overflow");

      server.needsHeadroom.set(false);
      readThreadName(client);
      assertThat(readThreadName(client)).startsWith("http-test");
    }
  }

  @Test
  void shedsWritesThatWaitForAPeerAndMovesConnectionsOffTheWorker() throws Exception {
    try (TestServer server = startServer()) {
      List<TestConnection> clients = new ArrayList<>();
      while (refusalCount.get() < 10) {
        clients.add(sendWrite(server));
      }
      TestConnection reader = server.connect();
      do {
        clients.add(sendWrite(server));
      } while (!readThreadName(reader).startsWith("http-overflow"));
      peerResponse.complete(null);

      List<TestConnection> refusedClients = new ArrayList<>();
      for (TestConnection client : clients) {
        Reply reply = client.readReply();
        String threadName = client.readReply().getString("name");
        if (reply.status() == 201) {
          assertThat(threadName).doesNotStartWith("http-refusal");
        } else {
          assertThat(reply.getError()).isEqualTo("503 service_unavailable");
          assertThat(reply.headers()).containsKey("Retry-After");
          assertThat(threadName).startsWith("http-refusal");
          refusedClients.add(client);
        }
      }
      assertThat(refusedClients).hasSizeGreaterThanOrEqualTo(10);
      TestConnection client = refusedClients.getLast();
      while (!readThreadName(client).startsWith("http-test")) {
        Thread.sleep(50);
      }
      assertThat(client.sendRequest("GET", "/write").status()).isEqualTo(201);
    }
  }

  @Test
  void readsARefusedUploadToItsEnd() throws Exception {
    try (TestServer server = startServer()) {
      Reply reply;
      do {
        sendWrite(server);
        try (TestConnection uploader = server.connect()) {
          uploader.writeText(
              formatHead("PUT", "/upload", "Transfer-Encoding: chunked") + "0\r\n\r\n");
          reply = uploader.readReply();
        }
      } while (reply.status() != 503);
      peerResponse.complete(null);

      assertThat(reply.headers()).doesNotContainEntry("Connection", "close");
    }
  }

  private static TestConnection sendWrite(TestServer server) throws Exception {
    TestConnection client = server.connect();
    client.writeText(formatHead("GET", "/write") + formatHead("GET", "/thread"));
    Thread.sleep(5);
    return client;
  }

  private static String readThreadName(TestConnection client) throws IOException {
    return client.sendRequest("GET", "/thread").getString("name");
  }

  private TestServer startServer() throws IOException {
    RouteTable routes = new RouteTable();
    Handler write = _ -> peerResponse.thenApply(_ -> Response.createOk(201));
    routes.add(new Route(GET, "/write", Access.PUBLIC, 0, false, write, WorkClass.WRITE));
    Handler upload =
        new Handler() {
          @Override
          public int getMaxStreamedBytes(Request request) {
            return 1024;
          }

          @Override
          public CompletableFuture<Response> handle(Request request) {
            return completedFuture(Response.createOk(201));
          }
        };
    routes.add(new Route(PUT, "/upload", Access.PUBLIC, 0, false, upload, WorkClass.WRITE));
    routes.add(GET, "/thread", Access.PUBLIC, _ -> completedFuture(describeThread()));
    return new TestServer(routes, new InMemoryMetadataService(1), LIMITS);
  }

  /** While the writes wait, only a request that is pipelined behind a refusal gets here. */
  private Response describeThread() {
    refusalCount.incrementAndGet();
    return Response.serializeJson(200, Map.of("name", Thread.currentThread().getName()));
  }
}
