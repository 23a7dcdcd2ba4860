package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.purgedb.http.TestConnection.formatHead;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.testing.KnownBugs;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class ArrivalTrackerTest {
  private static final String WRITE_HEAD = formatHead("PUT", "/arrival", "Content-Length: 2");

  private final BlockingQueue<CompletableFuture<Response>> responses = new LinkedBlockingQueue<>();
  private TestServer server;

  @BeforeEach
  void startServer() throws IOException {
    RouteTable routes = new RouteTable();
    Handler reportArrival =
        request -> completedFuture(Response.serializeJson(200, request.getArrivalNanos()));
    routes.add(new Route(PUT, "/arrival", Access.PUBLIC, 2, false, reportArrival));
    routes.add(GET, "/pending", Access.PUBLIC, _ -> HttpServerTestBase.addPendingFuture(responses));
    routes.add(
        GET,
        "/block",
        Access.PUBLIC,
        _ -> completedFuture(HttpServerTestBase.addPendingFuture(responses).join()));
    server = new TestServer(routes, new InMemoryMetadataService(1), HttpLimits.DEFAULT);
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatAStalledLoopLeftUnreadCountsFromItsHead(boolean isBodyLate) throws Exception {
    assertThat(measureArrivalErrorNanos(1000, isBodyLate)).isNegative();
  }

  @Test
  void expectedFailureWriteThatAShortStallLeftUnreadCountsFromItsHead() throws Exception {
    long errorNanos = measureShortStallErrorNanos();

    KnownBugs.expectFailure("N163", () -> assertThat(errorNanos).isNegative());
  }

  /** Load can prolong a stall, so only a sample from a loop that ran for under 500 ms is valid. */
  private long measureShortStallErrorNanos() throws Exception {
    while (true) {
      stopServer();
      long startNanos = System.nanoTime();
      startServer();
      long errorNanos = measureArrivalErrorNanos(150, true);
      if (System.nanoTime() - startNanos < Duration.ofMillis(500).toNanos()) {
        return errorNanos;
      }
    }
  }

  /** Sends a write to a stalled loop. Returns its estimated arrival minus its head's send time. */
  private long measureArrivalErrorNanos(long stallMillis, boolean isBodyLate) throws Exception {
    TestConnection client = server.connect();
    client.sendJson("PUT", "/arrival", "{}");
    server.connect().writeText(formatHead("GET", "/block"));
    CompletableFuture<Response> stall = responses.take();
    client.writeText(WRITE_HEAD + (isBodyLate ? "" : "{}"));
    long sentNanos = System.nanoTime();
    Thread.sleep(stallMillis);

    client.writeText(isBodyLate ? "{}" : "");
    stall.complete(Response.createOk(200));

    return readArrivalNanos(client) - sentNanos;
  }

  @Test
  void writeThatFollowsTheResponsesOfAPipelineIsNotBackdated() throws Exception {
    TestConnection client = server.connect();
    client.writeText(formatHead("GET", "/pending") + WRITE_HEAD + "{}");
    CompletableFuture<Response> pending = responses.take();
    // The only loop responds after it has decoded the first write and stopped reading.
    server.connect().sendJson("PUT", "/arrival", "{}");
    client.writeText(WRITE_HEAD + "{}");
    long sentNanos = System.nanoTime();
    Thread.sleep(1000);
    long waitingNanos = System.nanoTime();
    Thread.sleep(3000);
    pending.complete(Response.createOk(200));
    client.readReply();
    assertThat(readArrivalNanos(client)).isLessThan(sentNanos);
    assertThat(readArrivalNanos(client)).isLessThan(sentNanos);

    client.writeText(WRITE_HEAD + "{}");

    assertThat(readArrivalNanos(client)).isGreaterThan(waitingNanos);
  }

  private static long readArrivalNanos(TestConnection client) throws IOException {
    return client.readReply().parseJson().asLong();
  }
}
