package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read during which the node learns that the lease of its admission was void. */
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

  private void setSecurity(String json) {
    metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                database.id(), DatabaseInfo.SECURITY_PROPERTY, json))
        .join();
  }
}
