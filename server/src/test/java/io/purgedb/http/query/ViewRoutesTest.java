package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewRoutesTest {
  private final QueryCluster cluster = new QueryCluster(3, 4, true);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void defineViews() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    String views =
        "\"views\":{\"rows\":{\"reduce\":\"_count\",\"map\":\"function (doc) { for (var row = 0; row < doc.count; row++) emit(row, doc.value); }\"}}";
    cluster.write("_design/global", "{\"options\":{\"partitioned\":false}," + views + "}");
    cluster.write("_design/local", "{" + views + "}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesThroughRowsGroupsAndKeys(boolean isDescending) {
    cluster.write(List.of("a:1", "a:2", "b:1"), "{\"count\":9000}");
    String path = "/patients/_design/global/_view/rows?descending=" + isDescending;
    List<Integer> keys = IntStream.range(0, 9000).boxed().toList();
    List<Integer> ordered = isDescending ? keys.reversed() : keys;

    for (String body : List.of("{}", "{\"keys\":" + keys + "}")) {
      assertThat(listNumbers(client.sendPost(path + "&reduce=false&skip=8200", body), "key"))
          .isEqualTo(ordered.stream().flatMap(key -> Stream.of(key, key, key)).skip(8200).toList());
      SimulatedClient.Reply groups = client.sendPost(path + "&group=true", body);
      assertThat(listNumbers(groups, "key")).isEqualTo(body.contains("keys") ? keys : ordered);
      assertThat(listNumbers(groups, "value")).containsOnly(3);
    }
  }

  @Test
  void aPartitionQueryNeitherCountsNorIncludesOtherPartitions() {
    cluster.write("a:1", "{\"count\":1,\"value\":{\"_id\":\"b:1\"}}");
    cluster.write(List.of("b:1", "c:1", "d:1", "e:1", "f:1", "g:1"), "{\"count\":1}");

    assertThat(
            client
                .sendGet(
                    "/patients/_partition/a/_design/local/_view/rows?reduce=false&include_docs=true")
                .json()
                .toString())
        .isEqualTo(
            "{\"total_rows\":1,\"offset\":0,\"rows\":[{\"id\":\"a:1\",\"key\":0,\"value\":{\"_id\":\"b:1\"},\"doc\":null}]}");
  }

  @Test
  void aChangedFunctionAppliesToTheNextQuery() {
    cluster.write("a:1", "{\"count\":2}");
    assertThat(
            listNumbers(client.sendGet("/patients/_partition/a/_design/local/_view/rows"), "value"))
        .containsExactly(2);

    cluster.write(
        "_design/local", "{\"views\":{\"rows\":{\"map\":\"function (doc) { emit(1, 7); }\"}}}");

    assertThat(
            listNumbers(client.sendGet("/patients/_partition/a/_design/local/_view/rows"), "value"))
        .containsExactly(7);
  }

  @Test
  void failsWhileTheRowsOfADocumentExceedTheirSizeLimit() {
    String id = "a:" + "x".repeat(1000);
    String path = "/patients/_design/global/_view/rows";
    cluster.write(id, "{\"count\":10000}");
    assertThat(client.sendGet(path).json().toString()).contains("script_error", "bytes");

    cluster.write(id, "{\"count\":3}");
    assertThat(listNumbers(client.sendGet(path), "value")).containsExactly(3);
  }

  @Test
  void indexesEveryDocumentOfABatchWhoseRowsExceedTheBatchSize() {
    cluster.write(
        IntStream.range(0, 5).mapToObj(index -> "a:" + index + "x".repeat(1000)).toList(),
        "{\"size\":600}");
    cluster.write(
        "_design/large",
        "{\"views\":{\"rows\":{\"reduce\":\"_count\",\"map\":\"function (doc) { while (doc.size--) emit(); }\"}}}");

    assertThat(
            listNumbers(client.sendGet("/patients/_partition/a/_design/large/_view/rows"), "value"))
        .containsExactly(3000);
  }

  @Test
  void aFailureInAnotherPartitionOfTheShardFailsNoQuery() {
    List<String> partitions = List.of("b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m");
    cluster.write(partitions.stream().map(name -> name + ":1").toList(), "{\"count\":2}");
    cluster.write("a:1", "{\"count\":10001}");
    String path = "/patients/_partition/%s/_design/local/_view/rows";

    assertThat(client.sendGet(path.formatted("a")).status()).isEqualTo(500);
    for (String name : partitions) {
      assertThat(listNumbers(client.sendGet(path.formatted(name)), "value")).containsExactly(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "startkey_docid=a:2&endkey_docid=a:3, 2323",
    "startkey_docid=a:3&endkey_docid=a:1&descending=true&inclusive_end=false, 3232",
    "startkey_docid=a:3&endkey_docid=a:2, ''"
  })
  void documentIdsBoundEachOfTheKeys(String query, String expectedSuffixes) {
    cluster.write(List.of("a:1", "a:2", "a:3", "a:4"), "{\"count\":2}");

    SimulatedClient.Reply reply =
        client.sendPost(
            "/patients/_design/global/_view/rows?reduce=false&" + query, "{\"keys\":[0,1]}");

    assertThat(reply.status()).isEqualTo(200);
    assertThat(String.join("", reply.json().findValuesAsString("id")).replace("a:", ""))
        .isEqualTo(expectedSuffixes);
  }

  @Test
  void failuresThatStopTheMappingOfAPartitionStopNoOther() {
    cluster.write(List.of("a:1", "a:2", "a:3"), "{\"count\":10001}");
    String path = "/patients/_partition/%s/_design/local/_view/rows";
    assertThat(client.sendGet(path.formatted("a")).status()).isEqualTo(500);

    for (char name = 'b'; name <= 'm'; name++) {
      cluster.write(name + ":1", "{\"count\":2}");
      assertThat(listNumbers(client.sendGet(path.formatted(name)), "value")).containsExactly(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"_sum // total", "_sum;", "_sum/* total */"})
  void builtInReducerMayPrecedeOtherText(String reduce) {
    defineReducer(reduce);
    cluster.write(List.of("a:1", "a:2"), "{\"key\":1,\"value\":4}");

    assertThat(listNumbers(client.sendGet("/patients/_design/sums/_view/rows"), "value"))
        .containsExactly(8);
  }

  @Test
  void reducerWithACommentGetsItsView() {
    byte[] id = "_design/sums".getBytes(UTF_8);
    Content design = QueryCluster.createContent(createDesign("_count // rows"));
    DocumentService pipeline = cluster.createPipeline(0).bindCaller(EditCaller.UNNAMED_ADMIN);
    String path = "/patients/_design/sums/_view/rows";
    cluster.write("a:1", "{}");

    cluster.await(
        pipeline.edit(
            cluster.getDatabase(),
            new Edit.Replicate(id, List.of(Revision.parse("1-" + "a".repeat(32))), design)));

    assertThat(listNumbers(client.sendGet(path), "value")).containsExactly(1);
  }

  @Test
  void valueThatCannotBeAddedFailsOnlyItsGroup() {
    defineReducer("_sum");
    cluster.write(List.of("a:1", "b:1", "c:1"), "{\"key\":1,\"value\":4}");
    cluster.write(List.of("a:2", "b:2", "c:2"), "{\"key\":2,\"value\":4}");
    cluster.write("d:2", "{\"key\":2}");
    cluster.write(List.of("a:3", "b:3", "c:3"), "{\"key\":3,\"value\":{\"fee\":1}}");
    cluster.write("d:3", "{\"key\":3,\"value\":{\"fee\":{\"net\":1}}}");
    String path = "/patients/_design/sums/_view/rows";

    assertThat(client.sendGet(path + "?group=true").json().findValues("value"))
        .extracting(value -> value.path("error").asString(value.toString()))
        .containsExactly("12", "builtin_reduce_error", "builtin_reduce_error");
    assertThat(client.sendGet(path).json().at("/rows/0/value/error").asString())
        .isEqualTo("builtin_reduce_error");
  }

  private void defineReducer(String reduce) {
    cluster.write("_design/sums", createDesign(reduce));
  }

  private static String createDesign(String reduce) {
    return """
        {"options":{"partitioned":false},
         "views":{"rows":{"map":"function (doc) { emit(doc.key, doc.value); }","reduce":"%s"}}}"""
        .formatted(reduce);
  }

  private static List<Integer> listNumbers(SimulatedClient.Reply reply, String name) {
    return reply.json().path("rows").valueStream().map(row -> row.path(name).asInt()).toList();
  }
}
