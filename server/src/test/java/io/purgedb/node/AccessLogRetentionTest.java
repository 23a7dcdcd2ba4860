package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The access log of a database that does not serve, or was created again. */
@Timeout(120)
final class AccessLogRetentionTest {
  @Test
  void settingAndEntriesOutliveADeletion(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).startNodes()) {
      cluster.createDatabase("db");
      cluster.send(0, ADMIN, "PUT", "/db/_access_log", "{\"enabled\":true}").expectStatus(200);
      cluster.send(0, ADMIN, "PUT", "/db/record", "{}").expectStatus(201);
      while (searchLog(cluster).isEmpty()) {
        Thread.sleep(20);
      }

      cluster.send(0, ADMIN, "DELETE", "/db", "").expectStatus(200);
      assertThat(searchLog(cluster)).hasSize(1);
      cluster.sendGet(0, ADMIN, "/db/record").expectStatus(404);
      cluster.createDatabase("db");

      assertThat(searchLog(cluster)).hasSize(1);
      assertThat(cluster.sendGet(0, ADMIN, "/db/_access_log").expectStatus(200).toString())
          .isEqualTo("{\"enabled\":true}");

      cluster.send(0, ADMIN, "DELETE", "/db", "").expectStatus(200);
      cluster.send(0, ADMIN, "PUT", "/db?q=3&partitioned=true", "").expectStatus(201);
      assertThat(searchLog(cluster)).as("after a creation with other options").hasSize(1);

      String entry = searchLog(cluster).get(0).stringValue();
      Files.writeString(
          cluster.getConfigFile(0).resolveSibling("data/access-log/2000-01-01.jsonl"),
          entry.replace("\"db\"", "\"former\"") + "\n");
      assertThat(searchLog(cluster).toString()).as("the page of the first file").contains("former");
    }
  }

  private static JsonNode searchLog(LocalCluster cluster) throws Exception {
    return cluster
        .send(0, ADMIN, "POST", "/db/_access_log/_search", "{\"node\":0,\"id\":\"record\"}")
        .expectStatus(200)
        .required("lines");
  }
}
