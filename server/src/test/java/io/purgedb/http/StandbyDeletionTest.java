package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class StandbyDeletionTest {
  @Test
  void deletionDistinguishesAStandbyFromAMissingDatabase() throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    DatabaseInfo database = metadata.createDatabase("db", 1);
    metadata
        .submit(
            new MetadataCommand.ChangeLink(
                database, new DatabaseState.Linked("link", 1, LinkPhase.STANDBY, 0, 0), null))
        .join();
    RouteTable routes = new RouteTable();
    new DatabaseRoutes(metadata, null, null).addTo(routes);

    try (TestServer server = new TestServer(routes, metadata, HttpLimits.DEFAULT)) {
      assertThat(server.connect().sendRequest("DELETE", "/db").parseJson().toString())
          .contains("\"error\":\"standby\"");
      assertThat(server.connect().sendRequest("DELETE", "/other").parseJson().toString())
          .contains("\"error\":\"not_found\"");
    }
  }
}
