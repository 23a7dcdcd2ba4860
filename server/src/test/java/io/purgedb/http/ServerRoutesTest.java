package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.http.TestConnection.Reply;
import io.purgedb.http.document.DocumentRoutes;
import io.purgedb.http.query.QueryRoutes;
import io.purgedb.model.DatabaseException;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.transport.LeaseFence;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ServerRoutesTest {
  private final InMemoryMetadataService cluster = new InMemoryMetadataService(3);
  private final RouteTable routes = new RouteTable();
  private final StaleMetadataService metadata = new StaleMetadataService();
  private volatile String unavailabilityReason;
  private volatile boolean hasMajority = true;
  private TestServer server;
  private TestConnection client;

  /** Caches the state that the cluster had before any database was created, until a quorum read. */
  private final class StaleMetadataService implements MetadataService {
    private final LeaseFence leaseFence = new LeaseFence();
    private volatile ClusterMetadata cachedState = cluster.getCurrent();

    @Override
    public CompletableFuture<ClusterMetadata> readFromQuorum(DatabaseInfo database) {
      return readLatest().thenApply(state -> cachedState = state);
    }

    @Override
    public Set<Integer> listFencedNodeIds() {
      return getCurrent().listDepartedNodeIds();
    }

    @Override
    public VoterState getVoterState() {
      return VoterState.NON_VOTER;
    }

    @Override
    public CompletableFuture<Boolean> declareLost(int nodeId) {
      return CompletableFuture.completedFuture(false);
    }

    @Override
    public LeaseFence getLeaseFence() {
      return leaseFence;
    }

    @Override
    public ClusterMetadata getCurrent() {
      return cachedState;
    }

    @Override
    public void addListener(Consumer<ClusterMetadata> listener) {
      listener.accept(cachedState);
    }

    @Override
    public CompletableFuture<ClusterMetadata> readLatest() {
      return hasMajority
          ? cluster.readLatest()
          : CompletableFuture.failedFuture(DatabaseException.createUnavailable("no majority"));
    }

    @Override
    public CompletableFuture<ClusterMetadata> submit(MetadataCommand command) {
      return cluster.submit(command);
    }
  }

  @BeforeEach
  void startServer() throws IOException {

    new ServerRoutes(
            metadata,
            () -> CompletableFuture.completedFuture(Optional.ofNullable(unavailabilityReason)))
        .addTo(routes);
    new DatabaseRoutes(
            metadata,
            deleting -> metadata.submit(new MetadataCommand.FinishDeletion(deleting.id())),
            CompletableFuture::completedFuture)
        .addTo(routes);
    routes.add(
        HttpMethod.GET,
        "/{db}/_replaced",
        Access.SERVER_ADMIN,
        _ -> CompletableFuture.failedFuture(DatabaseException.createDatabaseNotFound()));
    // No test of this class is admitted to these handlers.
    new DocumentRoutes(new EditPipeline(null, System::nanoTime, List.of()), null).addTo(routes);
    new QueryRoutes(null, null, null).addTo(routes);
    server = new TestServer(routes, metadata, HttpLimits.DEFAULT);
    client = server.connect();
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void everyRouteExceptHealthCheckRefusesMissingAndWrongCredentials() throws IOException {
    cluster.createDatabase("a", 1);
    for (Route route : routes.getRoutes()) {
      for (String header : List.of("", "Authorization: Basic YWRtaW46d3Jvbmc=\r\n")) {
        String path = route.pattern().replaceAll("\\{\\w+}", "a");
        client.writeText(route.method() + " " + path + " HTTP/1.1\r\n" + header + "\r\n");
        Reply reply = route.method().name().equals("HEAD") ? client.readHead() : client.readReply();

        assertThat(reply.status())
            .as(route.toString())
            .isEqualTo(path.equals("/_up") || path.equals("/_live") ? 200 : 401);
        assertThat(reply.headers().containsKey("WWW-Authenticate"))
            .isEqualTo(reply.status() == 401);
      }
    }
  }

  @Test
  void cachedSecurityObjectGrantsAccessOnlyAfterAQuorumHasConfirmedIt() throws IOException {
    List<DatabaseInfo> databases =
        Stream.of("a", "b", "c").map(name -> cluster.createDatabase(name, 1)).toList();
    databases.forEach(each -> setSecurity(each, "{\"members\":{\"roles\":[\"_public\"]}}"));
    metadata.cachedState = cluster.getCurrent();
    setSecurity(databases.get(1), "{}");

    hasMajority = false;
    assertThat(getAnonymousStatus("/a")).isEqualTo(503);
    assertThat(client.sendRequest("HEAD", "/a").status()).isEqualTo(503);
    hasMajority = true;
    assertThat(getAnonymousStatus("/b")).isEqualTo(401);
    assertThat(getAnonymousStatus("/c")).isEqualTo(200);
  }

  private void setSecurity(DatabaseInfo database, String json) {
    cluster
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                database.id(), DatabaseInfo.SECURITY_PROPERTY, json))
        .join();
  }

  private int getAnonymousStatus(String path) throws IOException {
    client.writeText("HEAD " + path + " HTTP/1.1\r\n\r\n");
    return client.readHead().status();
  }

  @Test
  void describesServerAndHealth() throws IOException {
    assertThat(client.sendRequest("GET", "/").getString("couchdb")).isEqualTo("Welcome");
    assertThat(client.sendRequest("GET", "/_up").text()).isEqualTo("{\"status\":\"ok\"}\n");

    unavailabilityReason = "recovering";
    Reply reply = client.sendRequest("GET", "/_up");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.getString("reason")).isEqualTo("recovering");
    assertThat(client.sendRequest("GET", "/_live").status()).isEqualTo(200);
  }

  @Test
  void anonymousAndAuthenticatedCallersReadTheChangedUuid() throws IOException {
    String initialUuid = client.sendRequest("GET", "/").getString("uuid");
    assertThat(initialUuid).isEqualTo(cluster.getCurrent().clusterId());

    metadata.cachedState =
        cluster.submit(ServerUuid.createChangeCommand(cluster.getCurrent())).join();

    String changedUuid = client.sendRequest("GET", "/").getString("uuid");
    assertThat(changedUuid).matches("[0-9a-f]{32}").isNotEqualTo(initialUuid);
    client.writeText("GET / HTTP/1.1\r\n\r\n");
    assertThat(client.readReply().getString("uuid")).isEqualTo(changedUuid);
  }

  @Test
  void createsListsAndDeletesDatabases() throws IOException {
    assertThat(client.sendRequest("PUT", "/a%2Fb?q=128&n=3").status()).isEqualTo(201);
    assertThat(client.sendRequest("PUT", "/c/").status()).isEqualTo(201);
    assertThat(cluster.getCurrent().databases().get("a/b").getShardCount()).isEqualTo(128);
    assertThat(cluster.getCurrent().databases().get("c").getShardCount()).isEqualTo(8);
    assertThat(client.sendRequest("GET", "/_all_dbs").text()).isEqualTo("[\"a/b\",\"c\"]\n");
    assertThat(client.sendRequest("GET", "/_all_dbs?descending=true&limit=1").text())
        .isEqualTo("[\"c\"]\n");
    assertThat(client.sendRequest("GET", "/_all_dbs?endkey=%22c%22&inclusive_end=false").text())
        .isEqualTo("[\"a/b\"]\n");

    assertThat(client.sendRequest("HEAD", "/c").status()).isEqualTo(200);
    assertThat(client.sendRequest("DELETE", "/c").status()).isEqualTo(200);
    assertThat(client.sendRequest("HEAD", "/c").status()).isEqualTo(404);
  }

  @Test
  void refusesInvalidDatabaseRequests() throws IOException {
    cluster.createDatabase("a", 1);

    assertThat(client.sendRequest("PUT", "/a").getError()).isEqualTo("412 file_exists");
    assertThat(client.sendRequest("PUT", "/A").getError()).isEqualTo("400 illegal_database_name");
    for (String query : List.of("q=0", "q=x", "q=99999", "n=1", "partitioned=x", "placement=a:3")) {
      assertThat(client.sendRequest("PUT", "/b?" + query).status()).as(query).isEqualTo(400);
    }
    assertThat(client.sendRequest("DELETE", "/a/?rev=1-a").status()).isEqualTo(400);
    assertThat(cluster.getCurrent().databases()).containsOnlyKeys("a");
  }

  @Test
  void reportsMissingDatabaseOnlyIfMetadataGroupConfirms() throws IOException {
    assertThat(client.sendRequest("GET", "/a/b").getString("reason"))
        .isEqualTo("Database does not exist.");

    hasMajority = false;
    assertThat(client.sendRequest("GET", "/a/b").status()).isEqualTo(503);
  }

  @Test
  void requestThatLosesItsDatabaseGets503WhileTheNameExists() throws IOException {
    cluster.createDatabase("a", 1);
    metadata.cachedState = cluster.getCurrent();
    assertThat(client.sendRequest("GET", "/a/_replaced").status()).isEqualTo(503);
  }
}
