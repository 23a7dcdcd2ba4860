package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class DatabaseInfoTest {
  @Test
  void listsDatabasesByKeysAndByRange(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      cluster.startNodes().createDatabase("a");
      cluster.createDatabase("b");
      cluster.send(0, ADMIN, "PUT", "/b/id", "{}").expectStatus(201);

      JsonNode rows =
          cluster
              .send(0, ADMIN, "POST", "/_dbs_info", "{\"keys\":[\"b\",\"c\"]}")
              .expectStatus(200);
      assertThat(rows.at("/0/info/doc_count").intValue()).isEqualTo(1);
      assertThat(rows.path(1).toString()).isEqualTo("{\"key\":\"c\",\"error\":\"not_found\"}");
      rows = cluster.sendGet(0, ADMIN, "/_dbs_info?descending=true&limit=2").expectStatus(200);
      assertThat(rows.findValuesAsString("db_name")).containsExactly("b", "a");
      cluster.send(0, ADMIN, "POST", "/_dbs_info", "{\"keys\":[1]}").expectStatus(400);
    }
  }
}
