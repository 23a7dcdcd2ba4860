package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.Json;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import io.purgedb.http.document.DocumentRoutes;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import java.net.URLEncoder;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class QueryRoutesTest {
  private static final String SEARCH_PATH = "/patients/_design/search/_nouveau/text";
  private static final String SEARCH_DESIGN = "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}";
  private static final List<Normalizer.Form> NORMAL_FORMS =
      List.of(Normalizer.Form.NFC, Normalizer.Form.NFD);

  private final QueryCluster cluster = new QueryCluster(3, 8);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void writeDocuments() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write(List.of("a", "b", "c", "d", "e"), "{\"note\":\"asthma\"}");
    cluster.delete("e");
  }

  @Test
  void rangeRowsHaveCouchDbFormat() {
    assertJson(
        client.sendGet("/patients/_all_docs?startkey=%22b%22&skip=1&limit=1&include_docs=true"),
        """
        {"total_rows":4,"offset":2,"rows":[{"id":"c","key":"c","value":{"rev":"<c>"},
          "doc":{"_id":"c","_rev":"<c>","note":"asthma"}}]}
        """);
    assertJson(
        client.sendGet("/patients/_all_docs?limit=0"),
        "{\"total_rows\":4,\"offset\":0,\"rows\":[]}");
    assertThat(getIds(client.sendGet("/patients/_all_docs?key=%22b%22"), "rows"))
        .containsExactly("b");
  }

  @Test
  void searchPageIsNotEmptyWhileAnUnchangedMatchRemains() {
    cluster.write("_design/paging", "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}");
    QueryCluster.createIds("changing", 20).forEach(id -> toggleMatch(id, null, true));

    for (int round = 0; round < 30; round++) {
      Reply page =
          client.sendGet(
              "/patients/_design/paging/_nouveau/text?q=asthma&limit=1&include_docs=true");
      assertThat(getIds(page, "hits")).hasSize(1);
    }
  }

  @Test
  void phraseSearchWaitsForTheMemoryOfItsHits() {
    cluster.write("_design/search", SEARCH_DESIGN);
    cluster.write("coded", "{\"note\":\"J45.909\"}");
    for (MemoryPool pool : List.of(MemoryPool.REQUEST, MemoryPool.TRANSFER)) {
      MemoryShare share = client.loop().getMemoryBudget().getShare(pool, WorkClass.QUERY);
      MemoryShare.Reservation otherSearches = share.createReservation();
      otherSearches.forceResize(share.getLimitBytes());
      cluster.scheduler.schedule(TimeUnit.SECONDS.toNanos(3), otherSearches::release);
    }

    Reply reply = client.sendGet(SEARCH_PATH + "?q=J45.909&limit=10000");

    assertThat(reply.status()).isEqualTo(200);
    assertThat(getIds(reply, "hits")).containsExactly("coded");
  }

  private void toggleMatch(String id, Revision parent, boolean isMatch) {
    String body = isMatch ? "{\"note\":\"asthma\"}" : "{}";
    cluster
        .startEdit(new Edit.Update(id.getBytes(UTF_8), parent, QueryCluster.createContent(body)))
        .thenAccept(result -> toggleMatch(id, result.revisions().getFirst(), !isMatch));
  }

  @Test
  void postBodyHoldsParametersAndTheUrlTakesPrecedence() {
    Reply reply =
        client.sendPost(
            "/patients/_all_docs?limit=5",
            "{\"start_key\":\"d\",\"endkey\":\"a\",\"inclusive_end\":false,\"descending\":true,\"limit\":1}");
    assertThat(getIds(reply, "rows")).containsExactly("d", "c", "b");
  }

  @Test
  void keysMarkDeletedUnknownAndLocalIds() {
    cluster.write("_local/a", "{}");
    assertJson(
        client.sendPost(
            "/patients/_all_docs?include_docs=true",
            "{\"keys\":[\"e\",\"x\",7,\"_local/a\",\"a\"]}"),
        """
        {"total_rows":4,"offset":null,"rows":[
          {"id":"e","key":"e","value":{"rev":"<e>","deleted":true},"doc":null},
          {"key":"x","error":"not_found"},{"key":7,"error":"not_found"},
          {"key":"_local/a","error":"not_found"},
          {"id":"a","key":"a","value":{"rev":"<a>"},"doc":{"_id":"a","_rev":"<a>","note":"asthma"}}]}
        """);
    assertThat(getIds(client.sendPost("/patients/_all_docs", "{\"keys\":[]}"), "rows")).isEmpty();
  }

  @Test
  void keysOfAnyTypeAreDecodedSkippedAndLimited() {
    assertJson(
        client.sendPost(
            "/patients/_all_docs",
            """
            { "keys": [ "b", [ 1, {} ] , "\\u0061", "c" ], "startkey": null,
              "descending": true, "skip": 1, "limit": 2 }
            """),
        """
        {"total_rows":4,"offset":null,"rows":[
          {"id":"a","key":"a","value":{"rev":"<a>"}},{"key":[1,{}],"error":"not_found"}]}
        """);
  }

  @Test
  void longResultsAreChunkedAndWhole() {
    List<String> ids = QueryCluster.createIds("id", 1500);
    cluster.write(ids, "{}");
    Reply range = client.sendGet("/patients/_all_docs?startkey=%22id%22");
    String keys = new String(Json.serialize(ids), UTF_8);
    Reply keyed = client.sendPost("/patients/_all_docs?descending=true", "{\"keys\":" + keys + "}");
    Reply changes = client.sendGet("/patients/_changes");
    assertThat(List.of(range, keyed, changes)).allMatch(Reply::isChunked);
    assertThat(getIds(range, "rows")).isEqualTo(ids);
    assertThat(getIds(keyed, "rows")).isEqualTo(ids.reversed());
    assertThat(getIds(changes, "results")).hasSize(1505).containsAll(ids);
  }

  @Test
  void changeRowsListLeavesAndMarkDeletions() {
    String since = client.sendGet("/patients").json().get("update_seq").stringValue();
    Revision loser = new Revision(1, 0, 1);
    cluster.await(
        cluster.startEdit(
            new Edit.Replicate(
                "a".getBytes(UTF_8), List.of(loser), QueryCluster.createContent("{}"))));
    Reply reply =
        client.sendGet(
            "/patients/_changes?style=all_docs&include_docs=true&conflicts=true&seq_interval=2&since="
                + since);
    since = reply.json().get("last_seq").stringValue();
    assertJson(
        reply,
        """
        {"results":[{"seq":null,"id":"a","changes":[{"rev":"<a>"},{"rev":"%s"}],
          "doc":{"_id":"a","_rev":"<a>","note":"asthma","_conflicts":["%s"]}}],
         "last_seq":"%s","pending":0}
        """
            .formatted(loser, loser, since));
    cluster.delete("b");
    JsonNode json = client.sendGet("/patients/_changes?since=%22" + since + "%22").json();
    assertThat(json.get("results")).hasSize(1);
    assertThat(json.at("/results/0/deleted").booleanValue()).isTrue();
    assertThat(json.at("/results/0/seq")).isEqualTo(json.get("last_seq"));
    assertThat(client.sendGet("/patients/_changes?limit=0").json().get("pending").asInt())
        .isGreaterThanOrEqualTo(5);
  }

  @Test
  void searchReturnsHitsOr404() {
    assertThat(client.sendGet(SEARCH_PATH + "?q=asthma").status()).isEqualTo(404);
    cluster.write("_design/search", SEARCH_DESIGN);
    cluster.write("b", "{\"note\":\"Asthma in Köln\"}");
    Reply reply = client.sendPost(SEARCH_PATH, "{\"q\":\"asthma AND köln\",\"sort\":\"<doc>\"}");
    String bookmark = reply.json().get("bookmark").stringValue();
    assertJson(
        reply,
        """
        {"total_hits":1,"total_hits_relation":"EQUAL_TO","bookmark":"%s","hits":[{"id":"b","rev":"<b>",
          "order":[{"@type":"string","value":"b"}],"fields":{}}]}
        """
            .formatted(bookmark));
    assertJson(
        client.sendGet(SEARCH_PATH + "?q=asthma&limit=0&include_docs=true"),
        "{\"total_hits\":4,\"total_hits_relation\":\"EQUAL_TO\",\"bookmark\":\"nil\",\"hits\":[]}");
    assertJson(
        client.sendPost(SEARCH_PATH, "{\"q\":\"köln\",\"sort\":\"<doc>\",\"include_docs\":true}"),
        """
        {"total_hits":1,"total_hits_relation":"EQUAL_TO","bookmark":"%s","hits":[{"id":"b","rev":"<b>",
          "order":[{"@type":"string","value":"b"}],"fields":{},
          "doc":{"_id":"b","_rev":"<b>","note":"Asthma in Köln"}}]}
        """
            .formatted(bookmark));
  }

  @Test
  void searchBookmarksVisitEachHitOnce() {
    cluster.write("_design/search", SEARCH_DESIGN);
    cluster.write(QueryCluster.createIds("id", 300), "{\"note\":\"fever\"}");
    List<String> expectedIds = getIds(client.sendGet(SEARCH_PATH + "?q=fever&limit=999"), "hits");
    for (String options : List.of("limit=1", "limit=37", "limit=200&include_docs=true")) {
      List<String> ids = new ArrayList<>();
      String bookmark = "";
      Reply page;
      do {
        page = client.sendGet(SEARCH_PATH + "?q=fever&" + options + "&bookmark=" + bookmark);
        assertThat(page.json().get("total_hits").asInt()).isEqualTo(300);
        bookmark = page.json().get("bookmark").stringValue();
      } while (ids.addAll(getIds(page, "hits")));
      assertThat(ids).as(options).hasSize(300).isEqualTo(expectedIds);
    }
  }

  @Test
  void searchFindsAccentedAndNonLatinNamesInEitherNormalForm() {
    cluster.write("_design/search", SEARCH_DESIGN);
    List<String> names =
        List.of("José", "Nguyễn", "Йорданов", "Άγγελος", "김민준", "王小明", "ガンダ", "محمد");
    for (String name : names) {
      for (Normalizer.Form form : NORMAL_FORMS) {
        cluster.write(form + name, "{\"name\":\"Dr. " + Normalizer.normalize(name, form) + "\"}");
      }
    }
    for (String name : names) {
      for (Normalizer.Form form : NORMAL_FORMS) {
        for (String term :
            List.of(name, name.toUpperCase(Locale.ROOT), name.substring(0, 2) + "*")) {
          String query = URLEncoder.encode("name:" + Normalizer.normalize(term, form), UTF_8);
          assertThat(getIds(client.sendGet(SEARCH_PATH + "?q=" + query), "hits"))
              .as("%s in %s", term, form)
              .containsExactlyInAnyOrder("NFC" + name, "NFD" + name);
        }
      }
    }
  }

  @Test
  void unsupportedSearchSyntaxGets400WithItsOffset() {
    cluster.write("_design/search", SEARCH_DESIGN);
    for (String query :
        List.of("\"a b", "age:[1 TO 2]", "age:>5", "a~3", "a*b", "-a", "a && b", "(a")) {
      Reply reply = client.sendGet(SEARCH_PATH + "?q=" + URLEncoder.encode(query, UTF_8));
      assertThat(reply.status()).as(query).isEqualTo(400);
      assertThat(reply.json().get("reason").stringValue()).startsWith("Invalid query at offset");
    }
  }

  @Test
  void searchIndexInformationCountsIndexedDocuments() {
    String path = "/patients/_design/search/_nouveau_info/text";
    assertThat(client.sendGet(path).status()).isEqualTo(404);
    cluster.write("_design/search", SEARCH_DESIGN);
    cluster.purge(List.of("a"));
    JsonNode info = client.sendGet(path).json();
    assertThat(info.get("name").stringValue()).isEqualTo("_design/search/text");
    assertThat(info.at("/search_index/num_docs").asInt()).isEqualTo(3);
    assertThat(info.at("/search_index/building").asBoolean()).isFalse();
  }

  @Test
  void databaseInformationCountsDocuments() {
    JsonNode info = client.sendGet("/patients").json();
    assertThat(info.get("db_name").stringValue()).isEqualTo("patients");
    assertThat(info.get("doc_count").asInt()).isEqualTo(4);
    assertThat(info.get("doc_del_count").asInt()).isEqualTo(1);
    assertThat(info.get("cluster")).hasToString("{\"q\":8,\"n\":3,\"w\":2,\"r\":2}");
    assertThat(client.sendPost("/patients/_compact", "").status()).isEqualTo(202);
  }

  @Test
  void allDocsAcceptsCouchDbBoundsAndReportsUpdateSequence() {
    for (String query :
        List.of("startkey=%22c%22&endkey=%7B%7D", "startkey=null&startkey_docid=c")) {
      assertThat(getIds(client.sendGet("/patients/_all_docs?" + query), "rows"))
          .containsExactly("c", "d");
    }
    String token =
        client
            .sendGet("/patients/_all_docs?update_seq=true")
            .json()
            .get("update_seq")
            .stringValue();
    cluster.write("f", "{}");
    assertThat(getIds(client.sendGet("/patients/_changes?since=" + token), "results"))
        .containsExactly("f");
  }

  @Test
  void rowsIncludeTheDataOfInlineAndChunkedAttachments() {
    AttachmentService attachments = cluster.createAttachmentService(1);
    new DocumentRoutes(
            TestPipelines.createPipeline(cluster.getQueries(1).getDocumentService(), attachments),
            attachments)
        .addTo(routes);
    String data = "MDEy".repeat(20);
    String body =
        "{\"_id\":\"b2\",\"note\":\"scan\",\"_attachments\":{\"x\":{\"data\":\"%s\"},\"y\":{\"data\":\"YQ==\"}}}"
            .formatted(data);
    assertThat(client.sendPost("/patients/_bulk_docs", "{\"docs\":[" + body + "]}").status())
        .isEqualTo(201);
    cluster.write("_design/search", SEARCH_DESIGN);
    for (String path :
        List.of("/patients/_all_docs?", "/patients/_changes?", SEARCH_PATH + "?q=scan&")) {
      assertThat(
              client
                  .sendGet(path + "include_docs=true&attachments=true")
                  .json()
                  .findValuesAsString("data"))
          .as(path)
          .containsExactly(data, "YQ==");
    }
  }

  @Test
  void textIndexOnAnArrayIndexIsRefusedWithTheValidPath() {
    assertThatThrownBy(
            () ->
                cluster.write(
                    "_design/a", "{\"nouveau\":{\"t\":{\"fields\":[\"name.0.family\"]}}}"))
        .hasStackTraceContaining("use `name.family`");
  }

  @Test
  void invalidParametersGet400() {
    for (String suffix :
        List.of(
            "_all_docs?limit=-1",
            "_all_docs?startkey=a",
            "_all_docs?startkey=%22b%22&endkey=%22a%22",
            "_all_docs?keys=1",
            "_all_docs?keys=[]&key=%22a%22",
            "_changes?since=x",
            "_changes?seq_interval=0",
            "_changes?filter=patients",
            "_changes?feed=unknown",
            "_all_docs?key=1",
            "_all_docs?reduce=true",
            "_all_docs?group_level=1",
            "_design/search/_nouveau/text",
            "_design/search/_nouveau/text?q=a&bookmark=x",
            "_design/search/_nouveau/text?q=a&limit=10001",
            "_design/search/_nouveau/text?q=a&sort=[1]")) {
      assertThat(client.sendGet("/patients/" + suffix).status()).as(suffix).isEqualTo(400);
    }
  }

  /** In {@code expectedJson}, an id in angle brackets stands for that document's revision. */
  private void assertJson(Reply reply, String expectedJson) {
    String text = expectedJson;
    for (String id : cluster.revisions.keySet()) {
      text = text.replace("<" + id + ">", cluster.revisions.get(id).toString());
    }
    assertThat(reply.json()).isEqualTo(Json.parse(text.getBytes(UTF_8)));
    assertThat(reply.status()).isEqualTo(200);
  }

  private static List<String> getIds(Reply reply, String member) {
    return reply.json().get(member).valueStream().map(row -> row.get("id").stringValue()).toList();
  }
}
