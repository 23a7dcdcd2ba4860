package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The work of a partition's query on a JSON index does not depend on the other partitions. */
class PartitionIndexTest {
  private final QueryCluster cluster = new QueryCluster(3, 1, true);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void pagesExamineOnlyThePartition(String direction) {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    client.sendPost("/patients/_index", "{\"index\":{\"fields\":[\"age\"]}}");
    List<String> ids = List.of("b:3", "b:1", "b:2");
    for (String id : ids) {
      String body = "{\"age\":" + ids.indexOf(id) + "}";
      cluster.write(id, body);
      for (String partition : List.of("a", "b1", "c")) {
        cluster.write(QueryCluster.createIds(partition + id.substring(1), 20), body);
      }
    }
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    List<String> receivedIds = new ArrayList<>();
    String bookmark = "nil";
    for (int pageIndex = 0; pageIndex < 3; pageIndex++) {
      JsonNode page =
          client
              .sendPost(
                  "/patients/_partition/b/_find",
                  """
                  {"selector":{"age":{"$gte":0}},"sort":[{"age":"%s"}],"limit":2,"bookmark":"%s","execution_stats":true}"""
                      .formatted(direction, bookmark))
              .json();
      receivedIds.addAll(page.findValuesAsString("_id"));
      bookmark = page.path("bookmark").asString();
      assertThat(page.at("/execution_stats/total_docs_examined").asInt())
          .isEqualTo(page.path("docs").size());
    }
    assertThat(receivedIds).isEqualTo(direction.equals("asc") ? ids : ids.reversed());
  }
}
