package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.runtime.scheduler.RunningQueries;
import io.purgedb.runtime.scheduler.Tenant;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Scans without a match in one database, beside queries of another. */
@Timeout(120)
class FairShareTest {

  private static final int SCAN_COUNT = 24;

  private final BlockingQueue<CompletableFuture<Boolean>> batches = new LinkedBlockingQueue<>();
  private TestServer server;

  @BeforeEach
  void startServer() throws IOException {
    RouteTable routes = new RouteTable();
    routes.add(GET, "/{db}/_scan", Access.MEMBER, _ -> startScan());
    routes.add(GET, "/{db}/_short", Access.MEMBER, _ -> completedFuture(Response.createOk(200)));
    routes.add(GET, "/{db}/_partition/{partition}/_scan", Access.MEMBER, _ -> startScan());
    routes.add(
        GET,
        "/{db}/_design/{name}/_view/{view}",
        Access.MEMBER,
        _ -> {
          batches.add(new CompletableFuture<>());
          return new CompletableFuture<>();
        });
    InMemoryMetadataService metadata = new InMemoryMetadataService(1);
    metadata.createDatabase("large", 1);
    metadata.createDatabase("small", 1);
    metadata.submit(new MetadataCommand.CreateDatabase("clinics", 1, true)).join();
    server = new TestServer(routes, metadata, HttpLimits.DEFAULT);
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void endlessScansFailNoQueryOfAnotherDatabase() throws Exception {
    for (int index = 0; index < SCAN_COUNT; index++) {
      sendScan();
    }
    batches.take().complete(false);
    TestConnection connection = server.connect();

    try (var executor = Executors.newSingleThreadExecutor()) {
      var reply = executor.submit(() -> connection.sendRequest("GET", "/small/_short"));
      while (!reply.isDone()) {
        batches.take().complete(false);
      }
      assertThat(reply.get().status()).isEqualTo(200);
    }
  }

  /** F612. */
  @Test
  void queriesThatWaitForAViewFailNoOtherQueryOfTheirTenant() throws Exception {
    for (int index = 0; index < SCAN_COUNT; index++) {
      server.connect().writeText(TestConnection.formatHead("GET", "/large/_design/a/_view/b"));
    }
    batches.take();

    assertThat(server.connect().sendRequest("GET", "/large/_short").status()).isEqualTo(200);
  }

  @Test
  void tenantOfAPartitionedDatabaseIsThePartition() throws Exception {
    server.connect().writeText(TestConnection.formatHead("GET", "/clinics/_partition/north/_scan"));
    batches.take();
    server.queryNanos.set(TimeUnit.SECONDS.toNanos(2));

    assertThat(server.runningQueries.listSlowQueries())
        .extracting(RunningQueries.Description::tenant)
        .containsExactly(new Tenant("admin", "clinics", "north"));
  }

  @Test
  void slowScanIsListedAndEndsWhenCancelled() throws Exception {
    TestConnection connection = sendScan();
    CompletableFuture<Boolean> batch = batches.take();
    assertThat(server.runningQueries.listSlowQueries()).isEmpty();
    server.queryNanos.set(TimeUnit.SECONDS.toNanos(2));
    assertThat(server.runningQueries.listSlowQueries())
        .containsExactly(
            new RunningQueries.Description(
                0, new Tenant("admin", "large"), "GET /{db}/_scan", 2000));

    assertThat(server.runningQueries.cancelQuery(0)).isTrue();
    batch.complete(false);

    assertThat(connection.readToEnd()).startsWith("HTTP/1.1 200").endsWith("[\r\n");
    assertThat(batches).isEmpty();
  }

  @Test
  void scansOfOneTenantTakeTurnsWithLimitedPermits() {
    RunningQueries queries = server.runningQueries;
    var scans =
        Stream.generate(() -> queries.startQuery(new Tenant("first", "large"), "GET", "/"))
            .limit(RunningQueries.MAX_SCAN_COUNT + 1)
            .toList();
    var permits = scans.stream().map(RunningQueries.Query::awaitScanPermit).toList();
    assertThat(permits.getLast()).isNotDone();
    assertThat(queries.isBelowFairShare(new Tenant("first", "large"))).isFalse();
    assertThat(queries.isBelowFairShare(new Tenant("second", "large"))).isTrue();
    assertThat(queries.startQuery(new Tenant("second", "large"), "GET", "/").awaitScanPermit())
        .isDone();

    CompletableFuture<Void> nextPermit = scans.getFirst().awaitScanPermit();

    assertThat(permits.getLast()).isDone();
    assertThat(nextPermit).isNotDone();
    scans.getLast().finishQuery();
    assertThat(nextPermit).isDone();
  }

  @Test
  void noTenantIsExemptFromAnOverloadByManyEqualTenants() {
    for (int index = 0; index < 100; index++) {
      server.runningQueries.startQuery(new Tenant("user" + index, "large"), "GET", "/");
    }

    assertThat(server.runningQueries.isBelowFairShare(new Tenant("new", "large"))).isFalse();
  }

  private TestConnection sendScan() throws IOException {
    TestConnection connection = server.connect();
    connection.writeText(TestConnection.formatHead("GET", "/large/_scan"));
    return connection;
  }

  private CompletableFuture<Response> startScan() {
    AtomicBoolean isStarted = new AtomicBoolean();
    return RowStream.createResponse(
        writer -> {
          if (!isStarted.getAndSet(true)) {
            writer.beginArray();
            return completedFuture(false);
          }
          return HttpServerTestBase.addPendingFuture(batches);
        });
  }
}
