package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.model.Edit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ScopedCountTest {
  private final QueryCluster cluster = new QueryCluster(3, 1, true);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void writeDocuments() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write(List.of("_design/a", "a:x", "m:1", "m:2", "m:3", "z:x"), "{}");
  }

  @Test
  void countsOfAPartitionIgnoreWritesToOthers() {
    for (int writer = 0; writer < 8; writer++) {
      writeContinuously((writer % 2 == 0 ? "a" : "z") + writer, 0);
    }
    for (int round = 0; round < 100; round++) {
      assertThat(readJson("_partition/m").path("doc_count").asInt()).isEqualTo(3);
      assertCounts("_partition/m/_all_docs?skip=1&descending=" + (round % 2 == 0), 3, 1);
    }
  }

  @Test
  void offsetEndsAtTotalRows() {
    assertCounts("_design_docs?skip=9", 1, 1);
    assertCounts("_partition/m/_all_docs?skip=9", 3, 3);
  }

  private void writeContinuously(String partition, int number) {
    byte[] id = (partition + ":" + number).getBytes(UTF_8);
    cluster
        .startEdit(new Edit.Update(id, null, QueryCluster.createContent("{}")))
        .thenRun(() -> writeContinuously(partition, number + 1));
  }

  private void assertCounts(String path, int expectedRowCount, int expectedOffset) {
    JsonNode listing = readJson(path);
    assertThat(List.of(listing.path("total_rows").asInt(), listing.path("offset").asInt()))
        .containsExactly(expectedRowCount, expectedOffset);
  }

  private JsonNode readJson(String path) {
    return client.sendGet("/patients/" + path).json();
  }
}
