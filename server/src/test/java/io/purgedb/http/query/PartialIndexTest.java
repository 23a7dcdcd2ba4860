package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** In the JSON texts of these tests, an apostrophe stands for a quotation mark. */
class PartialIndexTest {
  private static final String FILTER = "{'c':{'$eq':true}}";
  private static final String QUERY = "{'selector':{'age':{'$gt':0}},'use_index':'d'%s}";

  private final QueryCluster cluster = new QueryCluster(3, 2);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void storeDocuments() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write("a", quoteJson("{'age':3,'c':true,'n':1}"));
    cluster.write("b", quoteJson("{'age':2,'c':false,'n':1,'codes':[0,2]}"));
    cluster.write("c", quoteJson("{'age':1,'c':true,'codes':[1]}"));
    cluster.write("d", quoteJson("{'c':true,'n':2}"));
  }

  /** As in CouchDB 3.3.1, the filter applies only if the query names the index and can use it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          ca; {'selector':{'age':{'$gt':0}},'use_index':'d'}
          ac; {'selector':{},'use_index':['d','age'],'sort':[{'age':'desc'}]}
          abc; {'selector':{'age':{'$gt':0}}}
          abcd; {'selector':{},'use_index':'d'}
          abc; {'selector':{'age':{'$gt':0}},'use_index':['d','both']}
          a; {'selector':{'age':{'$gt':0},'n':1},'use_index':['d','both']}
          ab; {'selector':{'n':1},'use_index':'d'}
          a; {'selector':{'n':1},'use_index':['d','n']}
          """)
  void replicatedIndexRestrictsTheRows(String expectedIds, String query) {
    replicateViews(
        formatView("age", "'age':'asc'", FILTER),
        formatView("both", "'age':'asc','n':'asc'", FILTER),
        formatView("n", "'n':'asc'", FILTER),
        formatView("full", "'n':'asc'", "{}"));
    assertThat(joinIds(sendPost("_find", query))).isEqualTo(expectedIds);
  }

  @Test
  void filterIsThatOfTheIndexWhichHasTheOrder() {
    replicateViews(
        formatView("age", "'age':'asc'", FILTER), formatView("n", "'n':'asc'", "{'c':false}"));

    assertThat(joinIds(sendPost("_find", QUERY.formatted(",'sort':['n']")))).isEqualTo("b");
  }

  @Test
  void filterMayHaveCouchDbsNormalizedForm() {
    replicateViews(formatView("i", "'age':'asc'", "{'codes':{'$elemMatch':{'':{'$gt':1}}}}"));
    assertThat(joinIds(sendPost("_find", QUERY.formatted("")))).isEqualTo("b");
  }

  @Test
  void unsupportedFilterFailsTheQuery() {
    replicateViews(formatView("i", "'age':'asc'", "{'name':{'$regex':'(?!a)'}}"));
    assertThat(sendPost("_find", QUERY.formatted("")).path("error").asString())
        .isEqualTo("bad_arg");
  }

  @Test
  void filterAppliesToEveryPageOfAFullScan() {
    String oversizedView = "'padding':'" + "x".repeat(16 << 10) + "'";
    replicateViews(formatView("i", "'age':'asc'", FILTER), oversizedView);
    assertThat(cluster.getDatabase().indexes()).isEmpty();
    JsonNode page = sendPost("_find", QUERY.formatted(",'limit':1"));
    assertThat(joinIds(page)).isEqualTo("a");
    assertThat(joinIds(sendPost("_find", QUERY.formatted(",'bookmark':" + page.get("bookmark")))))
        .isEqualTo("c");
  }

  @Test
  void indexIsCreatedListedAndReplaced() {
    String index =
        "{'ddoc':'d','name':'i','index':{'fields':['age'],'partial_filter_selector':{'c':%s}}}";
    assertThat(sendPost("_index", index.formatted(true)).path("result").asString())
        .isEqualTo("created");
    assertThat(sendPost("_index", index.formatted(true)).path("result").asString())
        .isEqualTo("exists");
    assertThat(
            client.sendGet("/patients/_index").json().at("/indexes/1/def/partial_filter_selector"))
        .hasToString("{\"c\":true}");
    assertThat(joinIds(sendPost("_find", QUERY.formatted(",'allow_fallback':false"))))
        .isEqualTo("ca");
    assertThat(sendPost("_index", index.formatted(false)).path("result").asString())
        .isEqualTo("created");
    assertThat(joinIds(sendPost("_find", QUERY.formatted("")))).isEqualTo("b");
  }

  private static String formatView(String name, String fields, String filter) {
    return "'%s':{'map':{'fields':{%s},'partial_filter_selector':%s}}"
        .formatted(name, fields, filter);
  }

  private void replicateViews(String... views) {
    String body = quoteJson("{'language':'query','views':{" + String.join(",", views) + "}}");
    cluster.await(
        cluster.startEdit(
            new Edit.Replicate(
                "_design/d".getBytes(UTF_8),
                List.of(new Revision(1, 0, 1)),
                QueryCluster.createContent(body))));
  }

  private JsonNode sendPost(String endpoint, String body) {
    return client.sendPost("/patients/" + endpoint, quoteJson(body)).json();
  }

  private static String joinIds(JsonNode result) {
    return String.join("", result.findValuesAsString("_id"));
  }

  private static String quoteJson(String text) {
    return text.replace('\'', '"');
  }
}
