package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import io.purgedb.model.Content;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.Bookmark;
import io.purgedb.testing.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ElementIndexAndAggregateTest {
  private final QueryCluster cluster = new QueryCluster(3, 8, true);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void writeDocuments() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    for (int number = 0; number < 120; number++) {
      cluster.write(
          "c" + number % 3 + ":" + number,
          toJson(
                  "{'identifier':[{'system':'mrn','value':'m%d'},{'system':'ward','value':%d}],'tags':%s,'date':'2026-0%d-%02d','fee':0.1}")
              .formatted(
                  number,
                  number % 4,
                  toJson(
                      List.of("['a','b']", "'a'", "[['a'],'c']", "[]", "{'[]':'a'}")
                          .get(number % 5)),
                  1 + number % 2,
                  1 + number / 5));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'identifier':{'$elemMatch':{'system':'mrn','value':'m7'}}}       | 1  | 1
          {'identifier':{'$elemMatch':{'system':'ward','value':'m7'}}}      | 0  | 1
          {'identifier':{'$elemMatch':{'value':{'$in':['m1','m2',3.0]}}}}   | 32 | 32
          {'tags':{'$all':['a','b']}}                                       | 24 | 24
          {'tags':{'$in':['a']}}                                            | 48 | 72
          {'tags':{'$elemMatch':{'$in':['a']}}}                             | 48 | 72
          {'$or':[{'tags':'a'},{'identifier':{'$elemMatch':{'value':'m0'}}}]} | 25 | 72
          {'tags':{'$elemMatch':{'$eq':['a']}}}                             | 24 | 121
          {'tags.[]':'a'}                                                   | 24 | 121
          {'identifier':{'$elemMatch':{'value':{'$gt':'m98'}}}}             | 1  | 121
          {'$not':{'identifier':{'$elemMatch':{'value':3}}}}                | 90 | 121
          """)
  void elementIndexGivesTheResultOfAFullScan(String selector, int count, int maxExaminedCount) {
    String body = "{'selector':" + selector + ",'limit':999,'execution_stats':true}";
    List<String> expectedIds = getIds(postQuery("_find", body));
    createElementIndex();

    JsonNode result = postQuery("_find", body);
    assertThat(getIds(result)).hasSize(count).containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(result.at("/execution_stats/total_docs_examined").asInt())
        .isEqualTo(maxExaminedCount);
    List<String> pagedIds = new ArrayList<>();
    String bookmark = "nil";
    do {
      result =
          postQuery(
              "_find", "{'selector':" + selector + ",'limit':7,'bookmark':'" + bookmark + "'}");
      bookmark = result.get("bookmark").stringValue();
    } while (pagedIds.addAll(getIds(result)));
    assertThat(pagedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(
            postQuery("_aggregate", "{'selector':" + selector + "}").at("/rows/0/count").asInt(0))
        .isEqualTo(count);
  }

  /** Release 0.4.0 ordered such an index by sort keys, which can have the length of a key. */
  @ParameterizedTest
  @ValueSource(ints = {9, 16, 40})
  void rejectsBookmarkWithASortKey(int entryLength) {
    createElementIndex();
    long indexId = cluster.getDatabase().indexes().getFirst().id();
    String bookmark = Bookmark.format(new Bookmark(indexId, new byte[entryLength]));

    Reply reply =
        client.sendPost(
            "/patients/_find", toJson("{'selector':{'tags':'a'},'bookmark':'" + bookmark + "'}"));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().get("error").stringValue()).isEqualTo("invalid_bookmark");
  }

  @Test
  void elementIndexReadsOnlyThePartitionAndFollowsPurges() {
    createElementIndex();
    cluster.purge(List.of("c0:0"));
    cluster.write("c0:12", "{}");

    JsonNode result =
        postQuery(
            "_partition/c0/_find",
            "{'selector':{'identifier':{'$elemMatch':{'value':0}}},'execution_stats':true}");

    assertThat(getIds(result)).hasSize(8).allMatch(id -> id.startsWith("c0:"));
    assertThat(result.at("/execution_stats/total_docs_examined").asInt()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aggregatesGroupsOfOnePartition(boolean hasIndex) {
    if (hasIndex) {
      postQuery("_index", "{'index':{'fields':['date']}}");
    }
    cluster.purge(List.of("c0:0", "c0:6"));
    cluster.delete("c0:117");
    cluster.write("c0:text", toJson("{'date':'2026-03-01','fee':'free'}"));

    JsonNode result =
        postQuery(
            "_partition/c0/_aggregate",
            """
            {'selector':{'date':{'$gte':'2026'}},'group_by':[{'field':'date','prefix':7},'absent'],
             'aggregates':{'fees':{'$sum':'fee'},'first':{'$min':'date'},'last':{'$max':'date'},'none':{'$min':'absent'}}}""");

    assertThat(result.get("rows").valueStream().map(row -> row.toString().replace("\"", "")))
        .containsExactly(
            "{key:[2026-01,null],count:18,fees:1.8,first:2026-01-03,last:2026-01-23,none:null}",
            "{key:[2026-02,null],count:19,fees:1.9,first:2026-02-01,last:2026-02-23,none:null}",
            "{key:[2026-03,null],count:1,fees:0,first:2026-03-01,last:2026-03-01,none:null}");
  }

  @Test
  void countsAllMatchesOfASelectorThatExceedsItsTimeSlice() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      for (var worker : cluster.getWorkers(nodeId)) {
        ((SimulatedEventLoop) worker.getLoop())
            .getProcess()
            .setOffloadInterceptor(
                (_, submission) ->
                    cluster.scheduler.schedule(Duration.ofMillis(210).toNanos(), submission));
      }
    }

    JsonNode result = postQuery("_aggregate", "{'selector':{'date':{'$regex':'2026'}}}");

    assertThat(result.at("/rows/0/count").asInt()).isEqualTo(120);
  }

  @Test
  void countsEachDocumentOnceWhileUpdatesMoveItsEntry() {
    postQuery("_index", "{'index':{'fields':['state']}}");
    List<String> ids = QueryCluster.createIds("moving:", 40);
    cluster.write(ids, toJson("{'state':0}"));
    for (int step = 1; step <= 20; step++) {
      Content content = QueryCluster.createContent(toJson("{'state':" + step * 7 % 8 + "}"));
      CompletableFuture<?> writes =
          Futures.collectAll(ids.stream().map(id -> cluster.startWrite(id, content)).toList());
      JsonNode result = postQuery("_aggregate", "{'selector':{'state':{'$in':[0,1,2,3,4,5,6,7]}}}");
      assertThat(result.at("/rows/0/count").asInt()).isEqualTo(40);
      cluster.await(writes);
    }
  }

  @Test
  void refusesInvalidDefinitionsAndOversizedKeys() {
    cluster.write("c0:large", toJson("{'note':'" + "x".repeat(2000) + "'}"));
    for (String members :
        List.of(
            "'group_by':'date'",
            "'group_by':[1]",
            "'group_by':[{'field':'date','prefix':0}]",
            "'group_by':['note']",
            "'aggregates':{'count':{'$sum':'fee'}}",
            "'aggregates':{'a':{'$avg':'fee'}}",
            "'aggregates':{'a':{'$sum':1}}",
            "'limit':1")) {
      Reply reply =
          client.sendPost("/patients/_aggregate", toJson("{'selector':{}," + members + "}"));
      assertThat(reply.status()).as(members).isEqualTo(400);
    }
  }

  @Test
  void pathContinuesIntoTheElementsOfAnArray() {
    cluster.write(
        "c9:a",
        toJson("{'day':1,'items':[{'code':'x','fee':1},{'code':'y','fee':2},{'code':'x'}]}"));
    cluster.write("c9:b", toJson("{'day':1,'items':[{'code':'x','fee':4}]}"));
    cluster.write("c9:c", toJson("{'day':2,'items':[]}"));
    String path = "/patients/_partition/c9/_aggregate";
    String fees = "'aggregates':{'sum':{'$sum':'items.fee'},'max':{'$max':'items.fee'}}";

    assertThat(
            client
                .sendPost(path, toJson("{'selector':{},'group_by':['day','items.code']}"))
                .json()
                .get("rows"))
        .hasToString(
            toJson(
                "[{'key':[1,'x'],'count':2},{'key':[1,'y'],'count':1},{'key':[2,null],'count':1}]"));
    assertThat(
            client
                .sendPost(path, toJson("{'selector':{},'group_by':['day']," + fees + "}"))
                .json()
                .get("rows"))
        .hasToString(
            toJson(
                "[{'key':[1],'count':2,'sum':7,'max':4},{'key':[2],'count':1,'sum':0,'max':null}]"));
    assertThat(
            client
                .sendPost(path, toJson("{'selector':{},'group_by':['items.code']," + fees + "}"))
                .status())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'fee':0.1}             | 400
          {'_id':{'$gt':null}}    | 400
          {'_id':'c0:3'}          | 200
          {'_id':{'$gt':'c0:3'}}  | 200
          {'_id':{'$lt':'c0:3'}}  | 200
          """)
  void scanOfAWholePartitionIsAFallback(String selector, int expectedStatus) {
    String path = "/patients/_partition/c0/_find";

    Reply strict =
        client.sendPost(path, toJson("{'selector':" + selector + ",'allow_fallback':false}"));
    Reply lenient = client.sendPost(path, toJson("{'selector':" + selector + "}"));

    assertThat(strict.status()).isEqualTo(expectedStatus);
    assertThat(lenient.json().has("warning")).isEqualTo(expectedStatus == 400);
  }

  @Test
  void listingsHaveOneRowOnEachLine() {
    for (Reply reply :
        List.of(
            client.sendGet("/patients/_all_docs?limit=2&include_docs=true"),
            client.sendPost("/patients/_all_docs", toJson("{'keys':['c0:0','c0:absent']}")),
            client.sendPost("/patients/_find", toJson("{'selector':{},'limit':2}")))) {
      List<String> lines = reply.text().lines().toList();

      assertThat(lines.getFirst()).endsWith("[");
      assertThat(lines.get(1)).startsWith("{").endsWith("},");
      assertThat(lines.get(2)).startsWith("{").endsWith("}");
      assertThat(lines.get(3)).isIn("]}", "],");
    }
  }

  @Test
  void sumOfExtremeNumbersIsRounded() {
    cluster.write("c0:large", toJson("{'fee':1e999999}"));

    Reply reply =
        client.sendPost(
            "/patients/_aggregate", toJson("{'selector':{},'aggregates':{'a':{'$sum':'fee'}}}"));

    assertThat(reply.json().at("/rows/0/count").asInt()).isEqualTo(121);
  }

  private void createElementIndex() {
    postQuery(
        "_index", "{'index':{'fields':['identifier.[].system','identifier.[].value','tags.[]']}}");
  }

  private JsonNode postQuery(String path, String body) {
    Reply reply = client.sendPost("/patients/" + path, toJson(body));
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
    return reply.json();
  }

  private static String toJson(String text) {
    return text.replace('\'', '"');
  }

  private static List<String> getIds(JsonNode result) {
    return result
        .get("docs")
        .valueStream()
        .map(document -> document.get("_id").stringValue())
        .toList();
  }
}
