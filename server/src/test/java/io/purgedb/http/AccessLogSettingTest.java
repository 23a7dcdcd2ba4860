package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.http.security.AccessLogRoutes;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class AccessLogSettingTest {
  @Test
  void formerPrimaryNamesTheEntriesThatItLacks() throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    DatabaseInfo database = metadata.createDatabase("db", 1);
    metadata
        .submit(
            new MetadataCommand.ChangeLink(
                database, new DatabaseState.Linked("link", 1, LinkPhase.STANDBY, 0, 0), null))
        .join();
    metadata.submit(FormerDisks.createReplacementCommand(2)).join();
    RouteTable routes = new RouteTable();
    new AccessLogRoutes(metadata, null).addTo(routes);

    try (TestServer server = new TestServer(routes, metadata, HttpLimits.DEFAULT)) {
      assertThat(server.connect().sendRequest("GET", "/db/_access_log").parseJson())
          .hasToString("{\"enabled\":false,\"former_disk_nodes\":[2],\"has_peer_entries\":true}");
    }
  }
}
