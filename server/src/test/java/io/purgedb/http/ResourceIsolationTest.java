package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.purgedb.http.TestConnection.formatHead;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Slow, idle and anonymous clients must leave connections, slots and memory for the others. */
@Timeout(120)
final class ResourceIsolationTest {
  private static final String LARGE_BODY = " ".repeat(16 << 10);

  private final Semaphore startedSteps = new Semaphore(0);
  private TestServer server;

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void refusesTooManyHeaders() throws IOException {
    startServer(10, 10);
    TestConnection client = server.connect();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(client.sendRequest("GET", "/", "a:b\r\n".repeat(200) + "c:d").status())
          .isEqualTo(200);
    }
    assertThat(client.sendRequest("GET", "/", "a:b\r\n".repeat(6000) + "c:d").status())
        .isEqualTo(431);
  }

  @Test
  void closesTheOldestConnectionThatRetainsALargeHeadButNoAdmittedRequest() throws IOException {
    startServer(1000, 10);
    String query = "?_=" + "x".repeat(60_000);
    TestConnection admitted = server.connect();
    admitted.writeText(
        formatHead("POST", "/db" + query, "Expect: 100-continue", "Content-Length: 2"));
    admitted.readHead();
    TestConnection oldest = sendAnonymousRequest("/" + query);

    for (int index = 0; index < 200; index++) {
      sendAnonymousRequest("/" + query);
    }

    assertThat(oldest.readToEnd()).isEmpty();
    admitted.writeText("{}");
    assertThat(admitted.readReply().status()).isEqualTo(200);
    assertThat(server.connect().sendRequest("GET", "/" + query).status()).isEqualTo(200);
  }

  @Test
  void newConnectionReplacesAnAnonymousOneAtTheLimit() throws IOException {
    startServer(4, 10);
    TestConnection authenticated = server.connect();
    authenticated.sendRequest("GET", "/");
    TestConnection oldest = sendAnonymousRequest("/");
    sendAnonymousRequest("/");
    sendAnonymousRequest("/");

    assertThat(server.connect().sendRequest("GET", "/").status()).isEqualTo(200);

    assertThat(oldest.readToEnd()).isEmpty();
    assertThat(authenticated.sendRequest("GET", "/").status()).isEqualTo(200);
  }

  @Test
  void unfinishedLoginBodiesBlockNeitherRevocationsNorLogins() throws IOException {
    startServer(100, 10);

    for (int index = 0; index < 40; index++) {
      assertThat(startAnonymousBody("/_session", LARGE_BODY.length())).isEqualTo(100);
    }

    assertThat(server.connect().sendJson("PUT", "/db/_security", LARGE_BODY).status())
        .isEqualTo(200);
    assertThat(server.connect().sendJson("POST", "/_session", LARGE_BODY).status()).isEqualTo(200);
  }

  @Test
  void unfinishedWritesOfMembersDoNotBlockPurges() throws IOException {
    startServer(10, 1);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.WRITE);
    share.createReservation().forceResize(share.getLimitBytes());
    assertThat(startAnonymousBody("/db", 2)).isEqualTo(100);
    assertThat(startAnonymousBody("/db", 2)).isEqualTo(503);

    assertThat(server.connect().sendJson("POST", "/db/_purge", LARGE_BODY).status()).isEqualTo(200);
  }

  @Test
  void waitingFeedsDoNotHoldTheMemoryOfTheirBodies() throws IOException {
    startServer(200, 10);

    for (int index = 0; index < 100; index++) {
      assertThat(openFeed(0)).isEqualTo(200);
    }

    assertThat(server.connect().sendJson("POST", "/db/_bulk_docs", " ".repeat(1 << 20)).status())
        .isEqualTo(200);
  }

  @Test
  void refusesAFeedWhoseStateDoesNotFit() throws IOException {
    startServer(100, 10);

    assertThat(openFeed(24 << 20)).isEqualTo(200);
    assertThat(openFeed(24 << 20)).isEqualTo(503);
    assertThat(openFeed(1 << 20)).isEqualTo(200);
    assertThat(server.connect().sendJson("POST", "/db/_bulk_docs", " ".repeat(8 << 20)).status())
        .isEqualTo(200);
  }

  @Test
  void waitingFeedsDoNotHoldTheirAttachmentBuffers() throws IOException {
    startServer(200, 10);

    for (int index = 0; index < 100; index++) {
      TestConnection client = server.connect();
      client.writeText(formatHead("POST", "/db/_changes?limit=" + (2 << 20)));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
  }

  @Test
  void queriesThatFillTheirSlotsAndMemoryDoNotBlockAdministration() throws IOException {
    startServer(10, 1);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.RESULT, WorkClass.QUERY);
    share.createReservation().forceResize(share.getLimitBytes());
    assertThat(startAnonymousBody("/db/_find", 2)).isEqualTo(100);

    assertThat(server.connect().sendRequest("GET", "/db/_backup").status()).isEqualTo(200);
    assertThat(server.connect().sendRequest("GET", "/db/_erasures/a").status()).isEqualTo(200);
  }

  @Test
  void runningVerificationStepsBlockNeitherQueriesNorBackups() throws Exception {
    startServer(100, 100);
    for (int index = 0; index < 20; index++) {
      server.connect().writeText(formatHead("POST", "/db/_verify"));
    }
    assertThat(startedSteps.tryAcquire(20, 1, TimeUnit.MINUTES)).isTrue();

    assertThat(server.connect().sendJson("POST", "/db/_find", "{}").status()).isEqualTo(200);
    assertThat(server.connect().sendRequest("GET", "/db/_backup").status()).isEqualTo(200);
  }

  @Test
  void oneAccountCannotTakeEveryConnection() throws IOException {
    startServer(4, 10);
    List<TestConnection> clients = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      clients.add(server.connect());
      assertThat(clients.getLast().sendRequest("GET", "/").status()).isEqualTo(200);
    }

    assertThat(startAnonymousBody("/_session", 2)).isEqualTo(100);

    assertThat(clients.remove(2).readToEnd()).isEmpty();
    for (TestConnection client : clients) {
      assertThat(client.sendRequest("GET", "/").status()).isEqualTo(200);
    }
  }

  private int openFeed(int stateBytes) throws IOException {
    TestConnection client = server.connect();
    client.writeText(
        formatHead(
                "POST",
                "/db/_changes?since=" + stateBytes,
                "Content-Length: " + LARGE_BODY.length())
            + LARGE_BODY);
    return client.readHead().status();
  }

  private TestConnection sendAnonymousRequest(String target) throws IOException {
    TestConnection client = server.connect();
    client.writeText("GET " + target + " HTTP/1.1\r\n\r\n");
    assertThat(client.readReply().status()).isEqualTo(401);
    return client;
  }

  /** Returns status 100 if the server waits for the body. */
  private int startAnonymousBody(String target, int sizeBytes) throws IOException {
    TestConnection client = server.connect();
    client.writeText(
        "POST %s HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(target, sizeBytes));
    return client.readHead().status();
  }

  private void startServer(int maxConnectionCount, int maxRequestCount) throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(1);
    metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                metadata.createDatabase("db", 1).id(),
                DatabaseInfo.SECURITY_PROPERTY,
                "{\"members\":{\"roles\":[\"_public\"]}}"))
        .join();
    Handler handler = _ -> completedFuture(Response.createOk(200));
    RouteTable routes = new RouteTable();
    routes.add(GET, "/", Access.USER, handler);
    routes.add(POST, "/_session", Access.PUBLIC, handler);
    routes.add(POST, "/{db}", Access.MEMBER, handler);
    routes.add(POST, "/{db}/_bulk_docs", Access.MEMBER, handler);
    routes.add(POST, "/{db}/_changes", Access.MEMBER, ResourceIsolationTest::createFeed);
    routes.add(POST, "/{db}/_purge", Access.DATABASE_ADMIN, handler);
    routes.add(POST, "/{db}/_find", Access.MEMBER, handler);
    routes.add(GET, "/{db}/_backup", Access.SERVER_ADMIN, handler);
    routes.add(GET, "/{db}/_erasures/{id}", Access.DATABASE_ADMIN, handler);
    routes.add(
        POST,
        "/{db}/_verify",
        Access.SERVER_ADMIN,
        _ -> {
          startedSteps.release();
          return new CompletableFuture<>();
        });
    routes.add(PUT, "/{db}/_security", Access.DATABASE_ADMIN, handler);
    server =
        new TestServer(
            routes,
            metadata,
            new HttpLimits(
                maxConnectionCount, maxRequestCount, Duration.ofMillis(10), Duration.ofHours(1)));
  }

  /** Returns a feed that sends one chunk, and then waits. */
  private static CompletableFuture<Response> createFeed(Request request) {
    request
        .getResources()
        .setFeedStateBytes(request.getParameters().getInt("since", 0, 0, Integer.MAX_VALUE));
    request
        .getResources()
        .setRowBufferBytes(request.getParameters().getInt("limit", 0, 0, Integer.MAX_VALUE));
    BodySource source =
        new BodySource() {
          private int readCount;

          @Override
          public CompletableFuture<byte[]> readChunk() {
            return readCount++ == 0 ? completedFuture(new byte[1]) : new CompletableFuture<>();
          }

          @Override
          public boolean isFeed() {
            return true;
          }
        };
    return completedFuture(Response.createStream(200, "text/plain", source));
  }
}
