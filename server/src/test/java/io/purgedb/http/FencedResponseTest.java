package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.TenantIds;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests whose caller loses its rights after the admission. */
class FencedResponseTest {
  private static final String PUBLIC_SECURITY = "{\"members\":{\"roles\":[\"_public\"]}}";

  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo database = metadata.createDatabase("db", 1);

  @ParameterizedTest
  @CsvSource({"true, 503", "false, 200"})
  void responseIsWithheldOnlyIfTheRightsWereRevoked(boolean isRevoked, int expectedStatus)
      throws IOException {
    setSecurity(PUBLIC_SECURITY);
    RouteTable routes = new RouteTable();
    routes.add(
        GET,
        "/{db}/{id}",
        Access.MEMBER,
        _ -> {
          setSecurity(isRevoked ? "{\"members\":{\"names\":[\"other\"]}}" : PUBLIC_SECURITY);
          metadata.getLeaseFence().raiseTo(metadata.getCurrent().version());
          return completedFuture(Response.createOk(200));
        });

    try (TestServer server = new TestServer(routes, metadata, HttpLimits.DEFAULT)) {
      TestConnection connection = server.connect();
      connection.writeText("GET /db/a HTTP/1.1\r\nHost: localhost\r\n\r\n");

      assertThat(connection.readReply().status()).isEqualTo(expectedStatus);
    }
  }

  @Test
  void requestThatWaitedForTheCpuBudgetIsAuthorizedAgain() throws IOException {
    setSecurity(PUBLIC_SECURITY);
    CpuBudget.AccountId accountId =
        new CpuBudget.AccountId(CpuBudget.Purpose.PURGE, TenantIds.NO_DATABASE);
    AtomicReference<CpuBudget> budget = new AtomicReference<>();
    RouteTable routes = new RouteTable();
    routes.add(
        GET,
        "/{db}/{id}",
        Access.MEMBER,
        request -> {
          request.getResources().awaitCpuBalance(accountId, Duration.ofHours(1).toNanos());
          CompletableFuture<?> wait = request.getResources().awaitCpuBalance(accountId, 1);
          setSecurity("{\"members\":{\"names\":[\"other\"]}}");
          // The pacing ends with the other tenant's requests.
          IntStream.range(0, 100).forEach(_ -> budget.get().finishPeriod(0));
          return wait.thenApply(_ -> Response.createOk(200));
        });

    try (TestServer server = new TestServer(routes, metadata, HttpLimits.DEFAULT)) {
      budget.set(server.cpuBudget);
      IntStream.range(0, 100)
          .forEach(_ -> server.cpuBudget.recordSampledRequest(TenantIds.encodeDatabase(1)));
      server.cpuBudget.finishPeriod(Duration.ofSeconds(1).toNanos());
      TestConnection connection = server.connect();
      connection.writeText("GET /db/a HTTP/1.1\r\nHost: localhost\r\n\r\n");

      assertThat(connection.readReply().status()).isEqualTo(401);
    }
  }

  private void setSecurity(String json) {
    metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                database.id(), DatabaseInfo.SECURITY_PROPERTY, json))
        .join();
  }
}
