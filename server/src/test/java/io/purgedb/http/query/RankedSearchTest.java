package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import io.purgedb.index.RankingModel;
import io.purgedb.model.Edit;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class RankedSearchTest {
  private static final String INDEX_PATH = "/_design/search/_nouveau/text";
  private static final String DESIGN =
      """
      {"nouveau":{"text":{"fields":["*"],"default_analyzer":"simple_asciifolding",
        "value_fields":{"age":"double","born":"string","tags.code":"string","_id":"string"}}}}""";

  private QueryCluster cluster;
  private SimulatedClient client;

  private void startCluster(int nodeCount, int shardCount, boolean isPartitioned) {
    cluster = new QueryCluster(nodeCount, shardCount, isPartitioned);
    RouteTable routes = new RouteTable();
    client = new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write("_design/search", DESIGN);
  }

  private void writePatients() {
    startCluster(3, 8, false);
    cluster.write(
        "a",
        """
        {"name":"Zoë Müller","age":42,"born":"1983-02-01","tags":[{"code":"x"},{"code":["y","x"]}]}""");
    cluster.write(
        "b",
        """
        {"name":"Søren Muller","age":-0.5,"born":"2025-06-30","tags":{"code":"y"}}""");
    cluster.write(
        "c",
        """
        {"name":"Łukasz Miller","age":[7,100],"tags":{"code":true}}""");
    cluster.write(
        "d",
        """
        {"name":"Άγγελος مُحَمَّد Schwarzenbäckerstraße","age":"42","born":"1983-02-02"}""");
  }

  @ParameterizedTest
  @CsvSource({"3,8", "5,32"})
  void ranksWithTheStatisticsOfAllShardsAfterPurges(int nodeCount, int shardCount) {
    startCluster(nodeCount, shardCount, false);
    RankingModel model = new RankingModel(new SplittableRandom(1));
    List<RankingModel.Entry> entries = writeEntries(model, "id", 400);
    cluster.purge(entries.subList(300, 400).stream().map(RankingModel.Entry::id).toList());

    for (int limit = 1; limit <= 60; limit++) {
      RankingModel.Search search = model.drawSearch();
      Map<String, Double> expected = RankingModel.computeScores(search, entries.subList(0, 300));
      JsonNode page = searchIndex(search.createText(), "limit", "" + limit);
      assertThat(page.get("total_hits").asInt()).isEqualTo(expected.size());
      RankingModel.verifyHits(getScores(page), expected, limit);
    }
  }

  @Test
  void pagesVisitEachUnchangedMatchOnceWhileTheStatisticsChange() {
    startCluster(3, 8, false);
    writeEntries(new RankingModel(new SplittableRandom(2)), "id", 200);
    String query = "w2 OR w5 OR \"w1 w3\"";
    for (String sort : List.of("relevance", "-<score>", "<doc>", "[\"-age\",\"<score>\"]")) {
      List<String> expectedIds = getIds(searchIndex(query, "sort", sort, "limit", "1000"));
      List<String> ids = new ArrayList<>();
      JsonNode page = searchIndex(query, "sort", sort, "limit", "17");
      while (ids.addAll(getIds(page))) {
        cluster.write(QueryCluster.createIds(sort + ids.size() + "-", 20), "{\"note\":\"other\"}");
        page =
            searchIndex(
                query, "sort", sort, "limit", "17", "bookmark", page.get("bookmark").stringValue());
      }
      assertThat(ids).as(sort).hasSizeGreaterThan(100).isEqualTo(expectedIds);
    }
  }

  @Test
  void otherPartitionsAndPurgedDocumentsChangeNoByteOfAResponse() {
    startCluster(3, 1, true);
    RankingModel model = new RankingModel(new SplittableRandom(3));
    writeEntries(model, "own:", 50);
    Supplier<List<JsonNode>> readPages =
        () ->
            Stream.of("w1 OR w4", "w1-w2", "w3~1", "w2*", "NOT w2", "*:*")
                .map(query -> searchIndex(query, "partition", "own", "counts", "_id"))
                .toList();
    List<JsonNode> expected = readPages.get();

    writeEntries(model, "other:", 100);
    cluster.purge(
        writeEntries(model, "own:purged", 50).stream().map(RankingModel.Entry::id).toList());

    assertThat(readPages.get()).isEqualTo(expected).noneMatch(page -> page.get("hits").isEmpty());
  }

  @Test
  void countOfAFrequentPhraseIsExactOrMarkedAsALowerBound() {
    startCluster(3, 4, false);
    for (int batch = 0; batch < 26; batch++) {
      cluster.write(QueryCluster.createIds(batch + "-", 1000), "{\"note\":\"chest pain today\"}");
    }
    cluster.write("best", "{\"note\":\"chest pain\"}");
    cluster.write("reversed", "{\"note\":\"pain pain chest chest\"}");

    JsonNode ranked = searchIndex("chest-pain");
    assertThat(ranked.get("total_hits_relation").stringValue())
        .isEqualTo("GREATER_THAN_OR_EQUAL_TO");
    assertThat(ranked.get("total_hits").asInt()).isBetween(1001, 26_001);
    assertThat(getIds(ranked)).hasSize(25).startsWith("best").doesNotContain("reversed");
    for (JsonNode page :
        List.of(
            searchIndex("chest-pain", "limit", "0"), searchIndex("chest-pain", "sort", "<doc>"))) {
      assertThat(page.get("total_hits_relation").stringValue()).isEqualTo("EQUAL_TO");
      assertThat(page.get("total_hits").asInt()).isEqualTo(26_001);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          muller                            | _id                 | ab
          MÜLLER AND zoe                    | _id                 | a
          soren lukasz                      | _id                 | bc
          αγγελος AND محمد                  | _id                 | d
          schwarzenbackerstrasse            | _id                 | d
          miller~1 NOT zoe                  | relevance           | cb
          age:42                            | _id                 | a
          age:[7 TO 42]                     | _id                 | ac
          age:{7 TO 42}                     | _id                 | ''
          age:[-Infinity TO 0} OR _id:d     | "-_id<string>"      | db
          NOT age:[* TO *]                  | _id                 | d
          born:[1983-02-01 TO "1983-02-02"} | _id                 | a
          born:[1983 TO 1984] NOT zoe       | _id                 | d
          *:*                               | age<double>         | bcad
          *:*                               | "-age"              | cabd
          *:*                               | ["-tags.code","-born"] | bacd
          """)
  void matchesAndSorts(String query, String sort, String expectedIds) {
    writePatients();

    assertThat(String.join("", getIds(searchIndex(query, "sort", sort)))).isEqualTo(expectedIds);
  }

  @Test
  void facetsCountAllMatchesWhateverTheLimit() {
    writePatients();

    JsonNode page =
        client
            .sendPost(
                "/patients" + INDEX_PATH,
                """
                {"q":"*:*","limit":1,"sort":["-age","born"],"counts":["tags.code"],"top_n":2,
                 "ranges":{"age":[{"label":"young","min":-1,"max":42,"max_inclusive":false},
                                  {"label":"old","min":42},{"label":"none","min":8,"max":9}]}}""")
            .json();

    assertThat(page.get("counts")).hasToString("{\"tags.code\":{\"y\":2,\"true\":1}}");
    assertThat(page.get("ranges")).hasToString("{\"age\":{\"young\":2,\"old\":2,\"none\":0}}");
    assertThat(page.at("/hits/0/order").toString().replace("\"", ""))
        .isEqualTo("[{@type:double,value:100.0},{@type:null,value:null},{@type:string,value:c}]");
  }

  @Test
  void highlightsMatchesInEscapedFragments() {
    startCluster(3, 2, false);
    cluster.write(
        "a",
        """
        {"name":"<b>Zo\\u00eb</b> & Müller.","zh":"有糖尿病史","other":"chest",
         "note":["pain one two three chest, pain four five six seven Chest pain!","none"]}""");

    JsonNode page =
        searchIndex(
            "zoe OR mull* OR \"chest pain\" OR (糖尿病 NOT four)",
            "highlight_fields",
            "[\"name\",\"note\",\"zh\",\"other\"]",
            "highlight_number",
            "5",
            "highlight_size",
            "22",
            "highlight_pre_tag",
            "\"(\"",
            "highlight_post_tag",
            ")");

    assertThat(page.at("/hits/0").has("doc")).isFalse();
    assertThat(page.at("/hits/0/highlights"))
        .hasToString(
            """
            {"name":["&lt;b&gt;(Zoë)&lt;/b&gt; &amp; (Müller)."],\
            "note":["three (chest, pain) four","six seven (Chest pain)!"],"zh":["有(糖尿病)史"],"other":[]}""");
  }

  @Test
  void refusesInvalidParametersWithTheirCause() {
    writePatients();
    String bookmark = searchIndex("zoe muller").get("bookmark").stringValue();
    for (List<String> example :
        List.of(
            List.of("name:[a TO b]", "limit", "1", "value_fields"),
            List.of("age:[a TO b]", "limit", "1", "expected a number"),
            List.of("age:[1 2]", "limit", "1", "expected TO"),
            List.of("age:4*", "limit", "1", "no words"),
            List.of("zoe", "sort", "name", "value_fields"),
            List.of("zoe", "sort", "age<string>", "type `string`"),
            List.of("zoe", "sort", "[1]", "`sort`"),
            List.of("zoe", "counts", "age", "type `string`"),
            List.of("zoe", "ranges", "{\"born\":[{\"label\":\"a\"}]}", "type `double`"),
            List.of("zoe", "ranges", "{\"age\":[{\"label\":\"a\",\"min\":\"1\"}]}", "`min`"),
            List.of("zoe", "ranges", "{\"age\":[{\"label\":\"a\",\"from\":1}]}", "`from`"),
            List.of("zoe", "top_n", "0", "`top_n`"),
            List.of("zoe", "bookmark", bookmark, "another `q`"))) {
      Reply reply = sendSearch(example.get(0), example.get(1), example.get(2));
      assertThat(reply.status()).as("%s", example).isEqualTo(400);
      assertThat(reply.json().get("reason").stringValue()).contains(example.get(3));
    }
    for (String design :
        List.of(
            DESIGN.replace("double", "int"),
            DESIGN.replace("simple_", ""),
            DESIGN.replace("default_analyzer", "analyzer"),
            DESIGN.replace("born", "a..b"))) {
      Edit edit =
          new Edit.Update("_design/bad".getBytes(UTF_8), null, QueryCluster.createContent(design));
      assertThat(cluster.awaitFailure(cluster.startEdit(edit)).getError())
          .isEqualTo("invalid_design_doc");
    }
  }

  private List<RankingModel.Entry> writeEntries(RankingModel model, String prefix, int count) {
    List<RankingModel.Entry> entries =
        QueryCluster.createIds(prefix, count).stream().map(model::drawEntry).toList();
    entries.forEach(entry -> cluster.write(entry.id(), entry.createBody()));
    return entries;
  }

  private JsonNode searchIndex(String query, String... namesAndValues) {
    Reply reply = sendSearch(query, namesAndValues);
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
    return reply.json();
  }

  private Reply sendSearch(String query, String... namesAndValues) {
    StringBuilder uri =
        new StringBuilder("/patients" + INDEX_PATH + "?q=" + URLEncoder.encode(query, UTF_8));
    for (int index = 0; index < namesAndValues.length; index++) {
      uri.append(index % 2 == 0 ? '&' : '=')
          .append(URLEncoder.encode(namesAndValues[index], UTF_8));
    }
    return client.sendGet(uri.toString());
  }

  private static List<String> getIds(JsonNode page) {
    return List.copyOf(getScores(page).keySet());
  }

  private static Map<String, Double> getScores(JsonNode page) {
    Map<String, Double> scores = new LinkedHashMap<>();
    for (JsonNode hit : page.get("hits")) {
      assertThat(scores.put(hit.get("id").stringValue(), hit.at("/order/0/value").asDouble(0)))
          .isNull();
    }
    return scores;
  }
}
