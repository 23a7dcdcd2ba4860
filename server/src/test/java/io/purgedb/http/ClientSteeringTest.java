package io.purgedb.http;

import static io.purgedb.http.ClientSteering.FULL_LIFETIME_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.cluster.load.LoadReport;
import java.io.IOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientSteeringTest extends HttpServerTestBase {
  private final ClientSteering steering = new ClientSteering();
  private final SplittableRandom random = new SplittableRandom(1);
  private TestConnection client;

  @BeforeEach
  void connectClient() throws IOException {
    client = startServer(HttpLimits.DEFAULT);
  }

  @Test
  void closeRateIsInverselyProportionalToTheWeight() {
    steering.applyLoad(createLoad(100, false), 100_000, 0);
    assertThat(countCloses(FULL_LIFETIME_NANOS / 1000)).isZero();

    steering.applyLoad(createLoad(100, true), 100_000, 0);
    assertThat(countCloses(FULL_LIFETIME_NANOS / 1000)).isBetween(70L, 130L);

    steering.applyLoad(createLoad(10, false), 100_000, 0);
    assertThat(countCloses(FULL_LIFETIME_NANOS / 1000)).isBetween(900L, 1100L);
  }

  @Test
  void limitsTheClosesOfClientsThatComeBack() {
    steering.applyLoad(createLoad(1, false), 50, 0);
    assertThat(countCloses(FULL_LIFETIME_NANOS)).isEqualTo(150);

    steering.applyLoad(createLoad(1, false), 50, FULL_LIFETIME_NANOS / 20);
    assertThat(countCloses(FULL_LIFETIME_NANOS)).isBetween(7L, 8L);
  }

  @Test
  void responseHasTheWeightAndIsCompleteBeforeTheClose() throws IOException {
    assertThat(client.sendRequest("GET", "/segments/a").headers())
        .doesNotContainKey("purgedb-weight");
    server.applyLoad(createLoad(1, false));

    TestConnection.Reply reply;
    do {
      reply = client.sendRequest("GET", "/segments/a");
      assertThat(reply.text()).contains("segments");
      assertThat(reply.headers()).containsEntry("purgedb-weight", "1");
    } while (!reply.headers().containsKey("connection"));

    assertThat(reply.headers()).containsEntry("connection", "close");
    assertThat(client.readToEnd()).isEmpty();
  }

  /** The second connection measures several lifetimes, by how often it is closed. */
  @Test
  void keepsConnectionWithPipelinedRequests() throws Exception {
    client.writeText(
        TestConnection.formatHead("GET", "/pending")
            + TestConnection.formatHead("GET", "/segments/a"));
    CompletableFuture<Response> firstResponse = pendingResponses.take();
    server.applyLoad(createLoad(1, false));
    for (int closeCount = 0; closeCount < 5; closeCount++) {
      TestConnection other = server.connect();
      while (!other.sendRequest("GET", "/segments/a").headers().containsKey("connection")) {
        server.applyLoad(createLoad(1, false));
      }
    }

    firstResponse.complete(Response.createOk(200));

    assertThat(client.readReply().headers()).doesNotContainKey("connection");
    assertThat(client.readReply().text()).contains("segments");
  }

  private long countCloses(long elapsedNanos) {
    return IntStream.range(0, 100_000)
        .filter(_ -> steering.shouldClose(elapsedNanos, random))
        .count();
  }

  private static ClusterLoad createLoad(int weight, boolean isReturning) {
    LoadReport report =
        new LoadReport(
            new LoadReport.Delays(0, 0, 0),
            LoadReport.QueryLoad.IDLE,
            null,
            weight,
            0,
            isReturning,
            10,
            0);
    return new ClusterLoad(0, Map.of(0, report), true);
  }
}
