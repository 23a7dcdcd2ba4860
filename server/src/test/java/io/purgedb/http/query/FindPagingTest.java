package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Compares the pages of {@code _find} with a model, while documents change between them. */
class FindPagingTest {
  private record Row(String id, int value) {}

  private static final int PAGE_SIZE = 5;

  private final QueryCluster cluster = new QueryCluster(3, 8);
  private final Random random = new Random(1);
  private final Map<String, Row> rowsById = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"a,asc", "a,desc", "_id,asc", "_id,desc"})
  void matchThatKeepsItsSortKeyIsReturnedExactlyOnce(String field, String direction) {
    sendPost("_index", "{'index':{'fields':['a']}}");
    List<String> ids = QueryCluster.createIds("id", 100);
    ids.forEach(this::writeRandomValue);
    Set<String> stableIds = new HashSet<>(ids);
    Comparator<Row> ascending =
        Comparator.<Row>comparingInt(row -> field.equals("a") ? row.value : 0)
            .thenComparing(Row::id);
    Comparator<Row> order = direction.equals("asc") ? ascending : ascending.reversed();
    List<Row> returnedRows = new ArrayList<>();
    String bookmark = "nil";
    for (int rowCount = PAGE_SIZE; rowCount == PAGE_SIZE; ) {
      JsonNode page =
          sendPost(
              "_find",
              "{'selector':{},'sort':[{'%s':'%s'}],'limit':%d,'bookmark':'%s'}"
                  .formatted(field, direction, PAGE_SIZE, bookmark));
      List<Row> rows =
          page.get("docs")
              .valueStream()
              .map(row -> new Row(row.get("_id").stringValue(), row.get("a").intValue()))
              .toList();
      assertThat(rows)
          .isEqualTo(
              rowsById.values().stream()
                  .filter(
                      row ->
                          returnedRows.isEmpty() || order.compare(row, returnedRows.getLast()) > 0)
                  .sorted(order)
                  .limit(PAGE_SIZE)
                  .toList());
      returnedRows.addAll(rows);
      rowCount = rows.size();
      bookmark = page.get("bookmark").stringValue();

      for (int count = 0; count < 4; count++) {
        String id = count == 0 ? returnedRows.getLast().id : ids.get(random.nextInt(ids.size()));
        Row previous = rowsById.remove(id);
        if (previous != null && random.nextInt(4) == 0) {
          cluster.purge(List.of(id));
        } else {
          writeRandomValue(id);
        }
        if (previous == null
            || !rowsById.containsKey(id)
            || order.compare(previous, rowsById.get(id)) != 0) {
          stableIds.remove(id);
        }
      }
    }
    assertThat(returnedRows.stream().map(Row::id).filter(stableIds::contains))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(stableIds);
  }

  private void writeRandomValue(String id) {
    Row row = new Row(id, random.nextInt(10));
    rowsById.put(id, row);
    cluster.write(id, "{\"a\":" + row.value + "}");
  }

  /** Sends {@code body}, in which an apostrophe stands for a quotation mark, to a random node. */
  private JsonNode sendPost(String endpoint, String body) {
    int nodeId = random.nextInt(3);
    RouteTable routes = new RouteTable();
    new QueryRoutes(
            cluster.getQueries(nodeId),
            cluster.createAttachmentService(nodeId),
            cluster.createPipeline(nodeId))
        .addTo(routes);
    return new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase)
        .sendPost("/patients/" + endpoint, body.replace('\'', '"'))
        .json();
  }
}
