package io.purgedb.http.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.PendingLosses;
import io.purgedb.http.HttpLimits;
import io.purgedb.http.Json;
import io.purgedb.http.RouteTable;
import io.purgedb.http.TestConnection;
import io.purgedb.http.TestServer;
import io.purgedb.model.DatabaseException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

final class TopologyRoutesTest {
  private static final String PATH = "/_cluster/nodes";

  private final InMemoryMetadataService cluster = new InMemoryMetadataService(3);
  private TestServer server;
  private TestConnection client;

  @BeforeEach
  void startServer() throws IOException {
    RouteTable routes = new RouteTable();
    new TopologyRoutes(
            cluster,
            nodeIds ->
                nodeIds.contains(1)
                    ? CompletableFuture.failedFuture(
                        new DatabaseException(409, "conflict", "A second loss."))
                    : CompletableFuture.completedFuture(null),
            command -> PendingLosses.changeNodes(cluster, command))
        .addTo(routes);
    SettingsRoutes.addTo(routes, cluster);
    cluster.createDatabase("db", 128);
    server = new TestServer(routes, cluster, HttpLimits.DEFAULT);
    client = server.connect();
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void reportsTheProgressOfARepeatedReplacement() throws IOException {
    assertThat(getTopology().required("stable").booleanValue()).isTrue();
    String body = "{\"add\":[{\"id\":3,\"host\":\"n3\",\"port\":1}],\"remove\":[2],\"lost\":true}";

    assertThat(client.sendJson("POST", PATH, body).status()).isEqualTo(202);
    assertThat(client.sendJson("POST", PATH, body).status()).isEqualTo(202);

    JsonNode topology = getTopology();
    assertThat(topology.required("stable").booleanValue()).isFalse();
    assertThat(topology.required("moves").size() + topology.required("queued_moves").intValue())
        .isEqualTo(128);
    assertThat(topology.at("/moves/0").toString())
        .isEqualTo("{\"db\":\"db\",\"shard\":0,\"from\":2,\"to\":3,\"phase\":\"pre_copy\"}");
    assertThat(topology.at("/nodes/2/state").stringValue()).isEqualTo("lost");
  }

  @Test
  void shareStartsMovesOnceAnotherNodeCanTakeCopies() throws IOException {
    String body = "{\"node\":1,\"percent\":50}";
    assertThat(client.sendJson("POST", PATH + "/share", body).status()).isEqualTo(409);
    client.sendJson("POST", PATH, "{\"add\":[{\"id\":3,\"host\":\"n3\",\"port\":1}]}");
    int queuedCount = getTopology().required("queued_moves").intValue();

    assertThat(client.sendJson("POST", PATH + "/share", body).status()).isEqualTo(202);

    assertThat(getTopology().at("/nodes/1/share_percent").intValue()).isEqualTo(50);
    assertThat(getTopology().required("queued_moves").intValue()).isGreaterThan(queuedCount);
    assertThat(client.sendJson("POST", PATH + "/share", "{\"node\":9,\"percent\":50}").status())
        .isEqualTo(404);
    assertThat(client.sendJson("POST", PATH + "/share", "{\"node\":1,\"percent\":101}").status())
        .isEqualTo(400);
  }

  @Test
  void settingsChangeOnlyIfAllAreValid() throws IOException {
    String path = "/_cluster/settings";
    String defaults = client.sendRequest("GET", path).text();

    for (String invalid :
        List.of("\"placement_width\":3", "\"read_mode\":true", "\"stearing\":\"on\"")) {
      TestConnection.Reply reply =
          client.sendJson("POST", path, "{\"steering\":\"off\"," + invalid + "}");
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.text()).contains("expected one of");
    }
    assertThat(client.sendRequest("GET", path).text()).isEqualTo(defaults);

    client.sendJson("POST", path, "{\"steering\":\"off\",\"placement_width\":8}");
    assertThat(client.sendRequest("GET", path).text())
        .contains("\"steering\":\"off\"", "\"placement_width\":8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          400 | {"remove":2}
          400 | {"remove":["2"]}
          400 | {"delete":[2]}
          400 | {"remove":[2],"lost":"yes"}
          400 | {"add":[3]}
          400 | {"add":[{"id":3,"port":1}]}
          400 | {"add":[{"id":3,"host":"","port":1}]}
          400 | {"add":[{"id":3,"host":"n3","port":70000}]}
          400 | {"add":[{"id":1e30,"host":"n3","port":1}]}
          404 | {"remove":[7]}
          409 | {"remove":[2]}
          409 | {"add":[{"id":2,"host":"other","port":1}]}
          """)
  void refusedChangeLeavesTheMetadataUnchanged(int expectedStatus, String body) throws IOException {
    long version = cluster.getCurrent().version();

    assertThat(client.sendJson("POST", PATH, body).status()).isEqualTo(expectedStatus);
    assertThat(cluster.getCurrent().version()).isEqualTo(version);
  }

  @Test
  void secondLossNeedsItsAcceptance() throws IOException {
    String body = "{\"add\":[{\"id\":3,\"host\":\"n3\",\"port\":1}],\"remove\":[1],\"lost\":true";

    assertThat(client.sendJson("POST", PATH, body + "}").status()).isEqualTo(409);
    assertThat(getTopology().required("stable").booleanValue()).isTrue();
    assertThat(client.sendJson("POST", PATH, body + ",\"accept_loss\":true}").status())
        .isEqualTo(202);
  }

  private JsonNode getTopology() throws IOException {
    return Json.parse(client.sendRequest("GET", PATH).text().getBytes(UTF_8));
  }
}
