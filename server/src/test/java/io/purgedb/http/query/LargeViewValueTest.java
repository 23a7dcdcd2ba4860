package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Rows and reductions above the 128 KiB that a batch takes from each of 64 shards. */
class LargeViewValueTest {
  private static final String PATH = "/patients/_design/v/_view/v?";
  private static final int LARGE_BYTES = 140_000;
  private static final List<String> IDS = QueryCluster.createIds("d", 24);

  private final QueryCluster cluster = new QueryCluster(6, 64);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void writeDocuments() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    for (int index = 0; index < IDS.size(); index++) {
      cluster.write(IDS.get(index), "{\"number\":" + index + "}");
    }
  }

  @Test
  void queryWithALimitOfOneTransfersOneLargeRow() {
    defineView("emit(doc.number, 'x'.repeat(" + LARGE_BYTES + "))", "_count");
    AtomicInteger largeMessageCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, _, message) -> {
          largeMessageCount.addAndGet(message.length / LARGE_BYTES);
          return true;
        });

    JsonNode rows = queryView("reduce=false&limit=1");

    assertThat(rows.findValuesAsString("id")).containsExactly(IDS.getFirst());
    assertThat(rows.path(0).path("value").stringValue()).hasSize(LARGE_BYTES);
    assertThat(largeMessageCount.get()).isLessThanOrEqualTo(1);
  }

  @Test
  void returnsLargeAndSmallRowsInOrder() {
    defineView(
        "emit(doc.number, 'x'.repeat(doc.number % 4 < 2 ? " + LARGE_BYTES + " : 1))", "_count");

    JsonNode rows = queryView("reduce=false");

    assertThat(rows.findValuesAsString("id")).isEqualTo(IDS);
    for (JsonNode row : rows) {
      assertThat(row.path("value").stringValue())
          .hasSize(row.path("key").intValue() % 4 < 2 ? LARGE_BYTES : 1);
    }
    assertThat(queryView("reduce=false&descending=true&skip=3&endkey=4").findValuesAsString("id"))
        .isEqualTo(IDS.subList(4, 21).reversed());
    assertThat(queryView("reduce=false&keys=[99,5,2,5,0]").findValuesAsString("key"))
        .containsExactly("5", "2", "5", "0");
  }

  @Test
  void combinesLargeAndSmallReductionsOfEachGroup() {
    defineView(
        "emit([doc.number % 2, doc.number], {count: 1, zeros: Array(doc.number % 3 ? 1 : 70000).fill(0)})",
        "_sum");

    assertThat(queryView("").findValuesAsString("count")).containsExactly("24");
    assertThat(queryView("descending=true").findValuesAsString("count")).containsExactly("24");
    assertThat(queryView("group_level=1&startkey=[0,5]&endkey=[1,10]").findValuesAsString("count"))
        .containsExactly("9", "5");
    assertThat(
            queryView("group_level=1&descending=true&startkey=[1,10]&endkey=[0,5]")
                .findValuesAsString("count"))
        .containsExactly("5", "9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_sum", "function (keys, values) { return Object.assign({}, ...values); }"})
  void refusesAReductionThatGrowsWithItsInput(String reduce) {
    defineView("emit(doc.number, {[doc._id + 'x'.repeat(48000)]: 1})", reduce);

    assertThat(queryView("endkey=19").path(0).path("value")).hasSize(20);
    SimulatedClient.Reply reply = client.sendGet(PATH);
    assertThat(reply.status()).isEqualTo(500);
    assertThat(reply.json().path("error").stringValue()).isEqualTo("reduce_overflow_error");
  }

  private void defineView(String mapBody, String reduce) {
    cluster.write(
        "_design/v",
        "{\"views\":{\"v\":{\"map\":\"function (doc) { %s; }\",\"reduce\":\"%s\"}}}"
            .formatted(mapBody, reduce));
  }

  private JsonNode queryView(String parameters) {
    SimulatedClient.Reply reply = client.sendGet(PATH + parameters);
    assertThat(reply.status()).as("%s", reply.json().path("reason")).isEqualTo(200);
    return reply.json().path("rows");
  }
}
