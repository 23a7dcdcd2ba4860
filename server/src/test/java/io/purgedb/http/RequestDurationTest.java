package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class RequestDurationTest {
  private static final Duration STALL = Duration.ofMillis(200);

  @Test
  void durationIncludesTheWaitBeforeTheLoopReadsTheRequest() throws Exception {
    CompletableFuture<Void> stallStart = new CompletableFuture<>();
    CompletableFuture<Long> stallEndNanos = new CompletableFuture<>();
    BlockingQueue<Duration> durations = new LinkedBlockingQueue<>();
    RouteTable routes = new RouteTable();
    routes.add(GET, "/quick", Access.PUBLIC, _ -> completedFuture(Response.createOk(200)));
    routes.add(
        GET,
        "/stall",
        Access.PUBLIC,
        _ -> {
          stallStart.complete(null);
          while (System.nanoTime() - stallEndNanos.join() < 0) {
            LockSupport.parkNanos(stallEndNanos.join() - System.nanoTime());
          }
          return completedFuture(Response.createOk(201));
        });
    routes.setObserver(
        (_, status, durationNanos) -> {
          if (status == 200) {
            durations.add(Duration.ofNanos(durationNanos));
          }
        });
    try (TestServer server =
        new TestServer(routes, new InMemoryMetadataService(1), HttpLimits.DEFAULT)) {
      TestConnection client = server.connect();
      client.sendRequest("GET", "/quick");
      durations.take();
      server.connect().writeText(TestConnection.formatHead("GET", "/stall"));
      stallStart.join();

      client.writeText(TestConnection.formatHead("GET", "/quick"));
      stallEndNanos.complete(System.nanoTime() + STALL.toNanos());

      assertThat(durations.take()).isGreaterThan(STALL.dividedBy(2));
    }
  }
}
