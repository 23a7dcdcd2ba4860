package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A purge, an update and a blocking hold between two batches of a response. */
class BatchBoundaryTest {
  private static final List<String> IDS = QueryCluster.createIds("a:", 60);
  private static final String PURGED_ID = IDS.get(56);
  private static final String UPDATED_ID = IDS.get(57);
  private static final String BLOCKED_ID = IDS.get(58);
  private static final String RECREATED_ID = IDS.get(59);
  private static final String PADDING = "x".repeat(200_000);

  private final QueryCluster cluster = new QueryCluster(3, 1, true);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void defineIndexes() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    client.sendPost("/patients/_index", "{\"index\":{\"fields\":[\"type\"]}}");
    cluster.write(
        "_design/v",
        """
        {"nouveau":{"text":{"fields":["code"],"value_fields":{"_id":"string"}}},
         "views":{
          "small":{"map":"function (doc) { emit(doc._id, doc.code); }"},
          "large":{"map":"function (doc) { emit(doc._id, [doc.code, doc.padding]); }"},
          "links":{"map":"function (doc) { emit(doc._id, {_id: 'a:100000', code: doc.code}); }"}}}""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          _all_docs?include_docs=true               | {}
          _changes?include_docs=true                | {}
          _find                                     | {'selector':{},'limit':99}
          _find                                     | {'selector':{'type':1},'limit':99}
          _find                                     | {'selector':{'type':1},'sort':['type'],'limit':99}
          _design/v/_view/small?include_docs=true   | {}
          _design/v/_view/links?include_docs=true   | {}
          _design/v/_nouveau/text?include_docs=true | {'q':'*:*','sort':'_id','limit':99}
          _design/v/_view/large                     | {}
          """)
  void aLaterBatchReflectsEveryChangeBeforeIt(String path, String body) {
    cluster.write(IDS.subList(0, 56), createBody("unchanged"));
    cluster.write(IDS.subList(56, 60), createBody("former"));
    AtomicBoolean hasPaused = new AtomicBoolean();

    SimulatedClient.Reply reply =
        client.sendPostWithPause(
            "/patients/_partition/a/" + path,
            body.replace('\'', '"'),
            () -> {
              hasPaused.set(true);
              cluster.purge(List.of(PURGED_ID, RECREATED_ID));
              cluster.write(List.of(UPDATED_ID, RECREATED_ID), createBody("current"));
              cluster.blockReads(BLOCKED_ID);
            });

    String text = reply.json().toString().replace(PADDING, "");
    assertThat(hasPaused).isTrue();
    assertThat(text)
        .doesNotContain("former", PURGED_ID, BLOCKED_ID)
        .contains(IDS.subList(0, 56))
        .contains(UPDATED_ID, "current");
  }

  /**
   * Each document has {@code rowCount} large rows with one key, and the number of others changes.
   */
  @ParameterizedTest
  @CsvSource({"false,1,0,1", "true,1,1,0", "false,4,3,1", "true,4,1,3"})
  void unchangedRowsOccurOnceIfTheirDocumentChangesOtherRows(
      boolean isDescending, int rowCount, int oldOtherCount, int newOtherCount) {
    cluster.write(
        "_design/rows",
        """
        {"views":{"v":{"map":"function (doc) { while (doc.otherCount--) emit(0); while (doc.rowCount--) emit(1, [doc.rowCount, doc.padding]); }"}}}""");
    List<String> ids = IDS.subList(0, 100 / rowCount / 2);
    String template = "{\"rowCount\":%d,\"otherCount\":%d,\"padding\":\"" + PADDING + "\"}";
    cluster.write(ids, template.formatted(rowCount, oldOtherCount));

    SimulatedClient.Reply reply =
        client.sendPostWithPause(
            "/patients/_partition/a/_design/rows/_view/v?key=1&descending=" + isDescending,
            "{}",
            () -> cluster.write(ids, template.formatted(rowCount, newOtherCount)));

    List<String> expected =
        ids.stream()
            .flatMap(id -> IntStream.range(0, rowCount).mapToObj(row -> id + "/" + row))
            .toList();
    assertThat(reply.isChunked()).isTrue();
    assertThat(reply.json().path("rows"))
        .extracting(row -> row.path("id").asString() + "/" + row.at("/value/0"))
        .isEqualTo(isDescending ? expected.reversed() : expected);
  }

  @Test
  void pendingIsPositiveIfAPartitionsBatchEndsAtItsSizeLimit() {
    cluster.write("_design/f", "{\"filters\":{\"typed\":\"function (doc) { return doc.type; }\"}}");
    String since = client.sendGet("/patients/_partition/a").json().path("update_seq").asString();
    cluster.write(IDS.subList(0, 7), "{}");
    for (String id : IDS.subList(7, 10)) {
      cluster.write(id, "{\"type\":1,\"padding\":\"" + "x".repeat(4_500_000) + "\"}");
    }

    JsonNode page =
        client
            .sendGet("/patients/_partition/a/_changes?filter=f/typed&limit=1&since=" + since)
            .json();

    assertThat(page.findValuesAsString("id")).containsExactly(IDS.get(7));
    assertThat(page.path("pending").asInt()).isPositive();
  }

  @Test
  void skipCountsNoBlockedDocument() {
    cluster.write(IDS.subList(0, 6), "{\"type\":1}");
    cluster.blockReads(IDS.get(1));
    List<String> visibleIds = IDS.stream().limit(6).filter(id -> !id.equals(IDS.get(1))).toList();

    for (String path :
        List.of(
            "_all_docs?end_key=\"a:z\"&start_key=\"a:\"",
            "_partition/a/_all_docs?include_docs=true",
            "_partition/a/_design/v/_view/small?include_docs=true")) {
      for (int skipCount = 0; skipCount <= visibleIds.size(); skipCount++) {
        assertThat(
                client
                    .sendGet("/patients/" + path + "&limit=2&skip=" + skipCount)
                    .json()
                    .findValuesAsString("id"))
            .as("%s with skip=%d", path, skipCount)
            .isEqualTo(visibleIds.stream().skip(skipCount).limit(2).toList());
      }
    }
    assertThat(client.sendGet("/patients/_changes?limit=0").json().path("pending").asInt())
        .isEqualTo(1);
  }

  private static String createBody(String code) {
    return "{\"type\":1,\"code\":\"" + code + "\",\"padding\":\"" + PADDING + "\"}";
  }
}
