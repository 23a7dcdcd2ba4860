package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.find.FindReader;
import io.purgedb.coordinator.find.FindRequest;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.Json;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.selector.Collation;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** In the JSON texts of these tests, an apostrophe stands for a quotation mark. */
class FindRoutesTest {
  private static final List<String> VALUES =
      List.of("null", "true", "-2.5", "1", "1.0", "10", "''", "'a'", "'A'", "'é'", "[1]", "[]");
  private static final List<String> OPERATORS =
      List.of("$eq", "$eq", "$eq", "$lt", "$lte", "$gt", "$gte", "$ne");

  private final QueryCluster cluster = new QueryCluster(3, 8);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
  private final Random random = new Random(1);

  @BeforeEach
  void addRoutes() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
  }

  @Test
  void pagesOfRandomQueriesEqualAFilterOfAllDocuments() {
    List<JsonNode> documents = new ArrayList<>();
    for (String id : QueryCluster.createIds("id", 150)) {
      ObjectNode document = (ObjectNode) parseJson("{}");
      Stream.of("a", "b", "c")
          .filter(_ -> random.nextInt(8) > 0)
          .forEach(name -> document.set(name, parseJson(pickElement(VALUES))));
      cluster.write(id, document.toString());
      documents.add(document.put("_id", id));
    }
    createIndex("{'index':{'fields':['a','b']}}");
    createIndex("{'index':{'fields':[{'b':'desc'},{'_id':'desc'}]}}");
    for (int round = 0; round < 200; round++) {
      String selector =
          pickElement(
                  List.of(
                      "{%1$s}",
                      "{%1$s,%2$s}",
                      "{%2$s,%3$s}",
                      "{%3$s}",
                      "{%4$s}",
                      "{%2$s,%4$s}",
                      "{'$and':[{%1$s},{%5$s}]}",
                      "{'$or':[{%1$s},{%2$s}]}",
                      "{'$or':[{%1$s},{%5$s}],%2$s}",
                      "{'$or':[{%4$s},{'_id':{'$in':['id100003','id100140',1]}}]}",
                      "{'a':{'$in':[1,'a',null]},%2$s}",
                      "{'_id':{'$beginsWith':'id10001'},%4$s}",
                      "{'$not':{%1$s}}",
                      "{%1$s,'b':{'$exists':false}}"))
              .formatted(
                  createComparison("a", VALUES),
                  createComparison("b", VALUES),
                  createComparison("c", VALUES),
                  createComparison("_id", List.of("'id100070'", "'id1001'", "null")),
                  createComparison("a", VALUES));
      List<String> sort =
          pickElement(List.of(List.of(), List.of("a", "b"), List.of("b"), List.of("_id")));
      boolean isDescending = !sort.isEmpty() && random.nextBoolean();
      Comparator<JsonNode> order = (_, _) -> 0;
      for (String name : sort) {
        order = order.thenComparing(document -> document.get(name), Collation.UNICODE);
      }
      List<String> expectedIds =
          documents.stream()
              .filter(Selector.parse(parseJson(selector))::matches)
              .filter(document -> sort.stream().allMatch(document::has))
              .sorted(order)
              .map(document -> document.get("_id").stringValue())
              .toList();
      String direction = isDescending ? "desc" : "asc";
      String query =
          "'selector':%s,'sort':%s"
              .formatted(
                  selector, sort.stream().map(n -> "{'" + n + "':'" + direction + "'}").toList());
      List<String> actualIds = readAllPages(query, 1 + random.nextInt(60));
      assertThat(sort.isEmpty() ? actualIds.stream().sorted().toList() : actualIds)
          .as(query)
          .isEqualTo(isDescending ? expectedIds.reversed() : expectedIds);
    }
  }

  @Test
  void alternativesAndPrefixesReadOnlyTheirIndexRanges() {
    cluster.write(QueryCluster.createIds("other", 200), "{\"name\":\"m\"}");
    cluster.write("a", "{\"name\":\"anna\"}");
    cluster.write("z", "{\"name\":\"zoe\"}");
    cluster.write("thai", "{\"name\":\"สเก\"}");
    cluster.write("cyrillic", "{\"name\":\"ми\u0306\"}");
    createIndex("{'index':{'fields':['name']}}");
    Map.of(
            "'_id':{'$in':['z','a','absent']}", List.of("a", "z"),
            "'$or':[{'_id':'a'},{'_id':'z'}]", List.of("a", "z"),
            "'_id':{'$beginsWith':'th'}", List.of("thai"),
            "'_id':{'$in':[]}", List.of(),
            "'name':{'$in':['zoe','anna']}", List.of("a", "z"),
            "'$or':[{'name':'anna'},{'name':{'$beginsWith':'z'}}]", List.of("a", "z"),
            "'name':{'$beginsWith':'สเ'}", List.of("thai"),
            "'name':{'$beginsWith':'ми'}", List.of("cyrillic"))
        .forEach(
            (selector, expectedIds) -> {
              JsonNode result =
                  findDocuments("{'selector':{" + selector + "},'execution_stats':true}");
              assertThat(getIds(result)).as(selector).isEqualTo(expectedIds);
              assertThat(result.at("/execution_stats/total_docs_examined").asInt())
                  .as(selector)
                  .isEqualTo(expectedIds.size());
            });
  }

  @Test
  void idIsNotBelowAnEmptyObject() {
    cluster.write("a", "{}");

    assertThat(getIds(findDocuments("{'selector':{'_id':{'$gt':null}}}"))).containsExactly("a");
    assertThat(getIds(findDocuments("{'selector':{'_id':{'$lt':{}}}}"))).isEmpty();
  }

  @Test
  void indexLookupLoadsOnlyMatchesAndFullScanWarns() {
    cluster.write(QueryCluster.createIds("other", 300), "{\"patient\":1}");
    cluster.write(List.of("a", "b", "c"), "{\"patient\":2}");
    String query = "{'selector':{'patient':2},'skip':1,'execution_stats':true}";
    JsonNode scan = findDocuments(query);
    assertThat(getIds(scan)).containsExactly("b", "c");
    assertThat(scan.get("warning").stringValue()).startsWith("No matching index found");

    createIndex("{'index':{'fields':['patient','date']},'ddoc':'d','name':'n'}");
    JsonNode lookup = findDocuments(query);
    assertThat(getIds(lookup)).containsExactly("b", "c");
    assertThat(lookup.has("warning")).isFalse();
    assertThat(lookup.at("/execution_stats/total_docs_examined").asInt()).isEqualTo(3);
    assertThat(sendPost("_explain", query).json().at("/index/name").stringValue()).isEqualTo("n");
    assertThat(getIds(findDocuments("{'selector':{'patient':2},'sort':['_id']}"))).hasSize(3);
  }

  @Test
  void resultReflectsEditsThatTheQueriedNodeMissed() {
    createIndex("{'index':{'fields':['patient']}}");
    cluster.write(List.of("a", "b", "c", "d", "_local/e"), "{\"patient\":2}");
    assertThat(getIds(findDocuments("{'selector':{'patient':2}}"))).hasSize(4);
    cluster.network.isolate(1);
    cluster.purge(List.of("a"));
    cluster.delete("b");
    cluster.write("c", "{\"patient\":3}");
    cluster.write("f", "{\"patient\":2}");
    cluster.network.heal();
    assertThat(getIds(findDocuments("{'selector':{'patient':2}}"))).containsExactly("d", "f");
    assertThat(getIds(findDocuments("{'selector':{}}"))).containsExactly("c", "d", "f");
  }

  @Test
  void queryIsAnsweredWhenTheCachedMetadataIsStale() {
    cluster.write("a", "{\"patient\":2}");
    DatabaseInfo withoutIndex = cluster.getDatabase();
    createIndex("{'index':{'fields':['patient']},'ddoc':'d','name':'n'}");
    DatabaseInfo withIndex = cluster.getDatabase();
    String query = "{\"selector\":{\"patient\":2},\"sort\":%s}";
    Reply sorted =
        new SimulatedClient(cluster.scheduler, routes, () -> withoutIndex)
            .sendPost("/patients/_find", query.formatted("[\"patient\"]"));
    assertThat(getIds(sorted.json())).containsExactly("a");

    assertThat(deleteIndex("d/json/n")).isEqualTo(200);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    Reply unsorted =
        new SimulatedClient(cluster.scheduler, routes, () -> withIndex)
            .sendPost("/patients/_find", query.formatted("[]"));
    assertThat(getIds(unsorted.json())).containsExactly("a");
    assertThat(unsorted.json().get("warning").stringValue()).startsWith("No matching index found");
  }

  @Test
  void longResultIsStreamed() {
    List<String> ids = QueryCluster.createIds("id", 100);
    cluster.write(ids, "{\"a\":1,\"text\":\"" + "x".repeat(60_000) + "\"}");
    Reply reply = sendPost("_find", "{'selector':{'a':1},'limit':1000,'fields':['_id']}");
    assertThat(reply.isChunked()).isTrue();
    assertThat(getIds(reply.json())).isEqualTo(ids);
  }

  @Test
  void truncatedKeysMatchExactlyAndRefuseASort() {
    String prefix = "xy".repeat(3000);
    createIndex("{'index':{'fields':['a']}}");
    cluster.write("first", "{\"a\":\"" + prefix + "2\"}");
    cluster.write("second", "{\"a\":\"" + prefix + "1\"}");
    assertThat(getIds(findDocuments("{'selector':{'a':{'$gt':'" + prefix + "1'}}}")))
        .containsExactly("first");
    assertThat(getIds(findDocuments("{'selector':{'a':{'$lt':'" + prefix + "2'}}}")))
        .containsExactly("second");
    assertThat(sendPost("_find", "{'selector':{},'sort':['a']}").status()).isEqualTo(400);
  }

  @Test
  void limitHidesNoMatchWithTheSameTruncatedKey() {
    createIndex("{'index':{'fields':['a','b']}}");
    for (int number = 0; number < 30; number++) {
      cluster.write("id" + number, "{\"a\":\"%s\",\"b\":%d}".formatted("xy".repeat(3000), number));
    }
    String query = "{'selector':{'b':{'$in':%s}},'sort':['a','b'],'limit':1}";

    assertThat(sendPost("_find", query.formatted("[0,9]")).status()).isEqualTo(400);
    assertThat(getIds(findDocuments(query.formatted("[10]")))).containsExactly("id10");
  }

  @Test
  void fieldsSelectNestedValues() {
    cluster.write("a", "{\"n\":{\"x\":1,\"y\":2},\"t\":[5,6],\"z\":0}");
    assertThat(
            findDocuments("{'selector':{},'fields':['_id','n.y','t','t.0','absent']}").get("docs"))
        .isEqualTo(parseJson("[{'_id':'a','n':{'y':2},'t':[5,6]}]"));
  }

  @Test
  void indexesAreCreatedListedSelectedAndDeleted() {
    String first = "{'index':{'fields':['a']},'ddoc':'d','name':'first'}";
    assertThat(createIndex(first))
        .isEqualTo(parseJson("{'result':'created','id':'_design/d','name':'first'}"));
    assertThat(createIndex(first).get("result").stringValue()).isEqualTo("exists");
    createIndex("{'index':{'fields':[{'b':'desc'}]},'ddoc':'_design/d','name':'second'}");
    assertThat(client.sendGet("/patients/_index").json())
        .isEqualTo(
            parseJson(
                """
                {'total_rows':3,'indexes':[
                 {'ddoc':null,'name':'_all_docs','type':'special','def':{'fields':[{'_id':'asc'}]}},
                 {'ddoc':'_design/d','name':'first','type':'json','def':{'fields':[{'a':'asc'}]}},
                 {'ddoc':'_design/d','name':'second','type':'json','def':{'fields':[{'b':'desc'}]}}]}
                """));
    String query = "{'selector':{'a':1,'b':{'$gt':1}},'use_index':['d','second']}";
    assertThat(sendPost("_explain", query).json().at("/index/name").stringValue())
        .isEqualTo("second");
    assertThat(client.sendGet("/patients/_design/d/_nouveau/first?q=a").status()).isEqualTo(404);

    assertThat(deleteIndex("_design/d/json/second")).isEqualTo(200);
    assertThat(deleteIndex("d/json/second")).isEqualTo(404);
    assertThat(findDocuments(query).get("warning").stringValue())
        .startsWith("_design/d, second was not used");
    assertThat(deleteIndex("d/json/first")).isEqualTo(200);
    assertThat(cluster.getDatabase().indexes()).isEmpty();
    assertThat(client.sendGet("/patients/_design_docs").json().get("rows")).isEmpty();
  }

  @Test
  void replicatedDesignDocumentDefinesItsSupportedIndexes() {
    JsonNode body =
        parseJson(
            """
            {'language':'query','views':{
             'whole':{'map':{'fields':{'a':'asc','b':'asc'},'partial_filter_selector':{}}},
             'malformed':{'map':{'fields':{'a':'up'}}}}}
            """);
    cluster.await(
        cluster.startEdit(
            new Edit.Replicate(
                "_design/d".getBytes(UTF_8),
                List.of(new Revision(1, 0, 1)),
                QueryCluster.createContent(body.toString()))));
    assertThat(cluster.getDatabase().indexes())
        .extracting(IndexDefinition::fields)
        .containsExactly(List.of("a", "b"));
  }

  @Test
  void invalidRequestsGetCouchDbErrors() {
    cluster.write("_design/js", "{\"views\":{\"v\":{\"map\":\"function (doc) {}\"}}}");
    for (String line :
        """
        _find missing_required_key {}
        _find invalid_selector_json {'selector':1}
        _find invalid_key {'selector':{},'unknown':'a'}
        _find invalid_non_neg_integer {'selector':{},'limit':-1}
        _find invalid_boolean {'selector':{},'conflicts':1}
        _find invalid_fields {'selector':{},'fields':'a'}
        _find invalid_sort_json {'selector':{},'sort':'a'}
        _find invalid_sort_dir {'selector':{},'sort':[{'a':1}]}
        _find unsupported_mixed_sort {'selector':{},'sort':['a',{'b':'desc'}]}
        _find no_usable_index {'selector':{},'sort':['a']}
        _find invalid_bookmark {'selector':{},'bookmark':'g1AAAABweJzLYWBgYMpg'}
        _find invalid_index_name {'selector':{},'use_index':1}
        _find invalid_index {'selector':{'a':1},'allow_fallback':false}
        _index missing_required_key {'index':1}
        _index invalid_index {'index':{'fields':[]}}
        _index invalid_index {'index':{'fields':['a']},'type':'text'}
        _index invalid_field_name {'index':{'fields':['a..b']}}
        _index invalid_design_doc {'index':{'fields':['a'],'partial_filter_selector':{'$b':1}}}
        _index invalid_ddoc_lang {'index':{'fields':['a']},'ddoc':'js'}
        """
            .lines()
            .toList()) {
      String[] columns = line.split(" ", 3);
      Reply reply = sendPost(columns[0], columns[2]);
      assertThat(reply.status()).as(line).isEqualTo(400);
      assertThat(reply.json().get("error").stringValue()).as(line).isEqualTo(columns[1]);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,99,false", "99,0,false", "0,1,false", "0,99,true", "99,0,true"})
  void documentWhoseIndexedValueChangesIsReturnedOnce(
      int oldValue, int newValue, boolean isSorted) {
    assertThat(findDuringUpdate(oldValue, newValue, isSorted)).hasSize(1);
  }

  @Test
  void documentThatStopsMatchingIsNotAppended() {
    assertThat(findDuringUpdate(99, -1, false)).isEmpty();
  }

  /** The first batch reads the values below 64. A value of -1 does not match. */
  @ParameterizedTest
  @CsvSource({
    "0, 25, p90=15, p10 p90 p20 p30 p70 p80",
    "0, 4, p90=15, p10 p90 p20 p30",
    "0, 4, p10=95, p20 p30 p70 p80",
    "0, 4, p10=75 p20=-1 p30=-1, p70 p10 p80 p90",
    "0, 4, p10=-1 p20=-1 p30=-1, p70 p80 p90",
    "1, 3, p90=15, p90 p20 p30",
    "1, 3, new=5, p10 p20 p30",
    "2, 25, p10=95 p90=5, p30 p70 p80 p10",
    "2, 25, p30=5, p20 p70 p80 p90",
    "4, 3, p10=11, p80 p90"
  })
  void sortedResultListsUpdatedDocumentsAtTheirNewValues(
      int skipCount, int limit, String updates, String expectedIds) {
    createIndex("{'index':{'fields':['a']}}");
    IntStream.of(10, 20, 30, 70, 80, 90).forEach(value -> writeValue("p" + value, value));

    List<Document> rows =
        readRows(
            openReader(true, skipCount, limit),
            () -> {
              for (String update : updates.split(" ", -1)) {
                String[] parts = update.split("=", 2);
                writeValue(parts[0], Integer.parseInt(parts[1]));
              }
            });

    assertThat(rows)
        .extracting(row -> new String(row.id(), UTF_8))
        .containsExactly(expectedIds.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateOutsideTheIndexRangeIsNotTestedByTheSelector(boolean isSorted) {
    createIndex("{'index':{'fields':['a']}}");
    String selector =
        "{'note':{'$regex':'y{900}'},'a':{'$in':" + IntStream.range(0, 100).boxed().toList() + "}}";
    String costlyBody = "{\"a\":-1,\"note\":\"" + "x".repeat(200_000) + "\"}";

    assertThat(
            readRows(
                openReader(selector, isSorted, 0, 25), () -> cluster.write("other", costlyBody)))
        .isEmpty();
  }

  @Test
  void sortedResultOmitsDocumentThatIsPurgedDuringTheScan() {
    createIndex("{'index':{'fields':['a']}}");
    writeValue("patient", 0);

    assertThat(readRows(openReader(true, 0, 25), () -> cluster.purge(List.of("patient"))))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeSortedResultIsStreamedInBoundedBatches(boolean growsDuringScan) {
    createIndex("{'index':{'fields':['a']}}");
    List<String> ids = QueryCluster.createIds("p", 100);
    String largeBody = "{\"a\":1,\"note\":\"" + "x".repeat(100_000) + "\"}";
    cluster.write(ids, growsDuringScan ? "{\"a\":1}" : largeBody);
    FindReader reader = openReader(true, 3, 1000);

    List<Document> rows = new ArrayList<>(cluster.await(reader.readBatch()));
    if (growsDuringScan) {
      cluster.write(ids, largeBody);
    }
    while (!reader.isFinished()) {
      List<Document> batch = cluster.await(reader.readBatch());
      assertThat(batch.size()).isLessThan(50);
      rows.addAll(batch);
    }

    assertThat(rows).extracting(row -> new String(row.id(), UTF_8)).isEqualTo(ids.subList(3, 100));
  }

  private List<Document> findDuringUpdate(int oldValue, int newValue, boolean isSorted) {
    createIndex("{'index':{'fields':['a']}}");
    writeValue("patient", oldValue);
    return readRows(openReader(isSorted, 0, 25), () -> writeValue("patient", newValue));
  }

  @ParameterizedTest
  @ValueSource(ints = {51, 1000})
  void streamedSortedResultFailsIfADocumentMovesBeforeSentRows(int limit) {
    FindReader reader = openStreamedReader(limit);

    Throwable failure =
        catchThrowable(() -> readStreamedRows(reader, () -> writeValue("patient", 0)));

    assertThat(failure).isNotNull().matches(error -> DatabaseException.hasStatus(error, 503));
  }

  @Test
  void streamedSortedResultFailsIfADocumentMovesFromBeyondTheFirstScan() {
    FindReader reader = openStreamedReader(45);
    cluster.write(QueryCluster.createIds("q", 20), "{\"a\":2}");

    Throwable failure =
        catchThrowable(
            () ->
                readStreamedRows(
                    reader,
                    () -> {
                      cluster.write(QueryCluster.createIds("p", 50), "{\"a\":-1}");
                      cluster.write(QueryCluster.createIds("q", 20), "{\"a\":-1}");
                      writeValue("patient", 0);
                    }));

    assertThat(failure).isNotNull().matches(error -> DatabaseException.hasStatus(error, 503));
  }

  @ParameterizedTest
  @CsvSource({"1000,51", "50,50"})
  void streamedSortedResultSucceedsDuringUpdatesThatHideNoRow(int limit, int expectedCount) {
    writeValue("unmatched", -1);
    List<String> ids = QueryCluster.createIds("p", 50);

    List<Document> rows =
        readStreamedRows(
            openStreamedReader(limit),
            () -> {
              writeValue("inserted", 0);
              writeValue("unmatched", 0);
              writeValue(ids.getFirst(), 0);
              writeValue(ids.getLast(), 98);
            });

    assertThat(rows).extracting(Document::key).doesNotHaveDuplicates().hasSize(expectedCount);
  }

  @Test
  void sortedResultReadsOnlyChangedDocumentsAgain() {
    createIndex("{'index':{'fields':['a']}}");
    writeValue("unchanged", 1);
    writeValue("updated", 2);
    FindReader reader = openReader(true, 0, 25);

    assertThat(cluster.await(reader.readBatch())).isEmpty();

    assertThat(reader.retainsDocuments()).isTrue();
    assertThat(readRows(reader, () -> writeValue("updated", 0)))
        .extracting(row -> new String(row.id(), UTF_8))
        .containsExactly("updated", "unchanged");
  }

  @Test
  void sortedResultOfSeveralPagesHasNoHeadBeforeItsRows() {
    createIndex("{'index':{'fields':['a']}}");
    writeValue("patient", 1);
    String values = IntStream.range(0, 100).boxed().toList().toString();

    Reply reply = sendPost("_find", "{'selector':{'a':{'$in':" + values + "}},'sort':['a']}");

    assertThat(reply.json().get("docs")).hasSize(1);
    assertThat(reply.isChunked()).isFalse();
  }

  /** The first batch skips 400 of 600 documents. Then later ones move before them. */
  @ParameterizedTest
  @ValueSource(ints = {200, 300, 390})
  void deepSkipOmitsExactlyThatManyDocuments(int movedCount) {
    createIndex("{'index':{'fields':['a']}}");
    cluster.write(QueryCluster.createIds("p", 600), "{\"a\":1}");
    List<String> movedIds = QueryCluster.createIds("q", movedCount);
    cluster.write(movedIds, "{\"a\":99}");

    List<Document> rows =
        readRows(openReader(true, 400, 1000), () -> cluster.write(movedIds, "{\"a\":0}"));

    assertThat(rows)
        .extracting(row -> new String(row.id(), UTF_8))
        .isEqualTo(QueryCluster.createIds("p", 600).subList(400 - movedCount, 600));
  }

  @ParameterizedTest
  @CsvSource({
    "p1,4,p1 p2 p3 p1",
    "p3,0,p1 p2",
    "p2,4,p1 p2 p3 p2",
    "p2,0,p1 p2 p3",
    "p2,2,p1 p2 p3",
    "p1,2,p1 p2 p3",
    "p3,2,p1 p2 p3"
  })
  void pageListsTheCurrentMatchesAfterTheBookmark(String id, int newValue, String expectedIds) {
    createIndex("{'index':{'fields':['a']}}");
    IntStream.rangeClosed(1, 3).forEach(value -> writeValue("p" + value, value));
    String query = "{'selector':{'a':{'$gte':0}},'sort':['a'],'limit':2,'bookmark':'%s'}";
    JsonNode firstPage = findDocuments(query.formatted("nil"));

    writeValue(id, newValue);

    List<String> ids = new ArrayList<>(getIds(firstPage));
    ids.addAll(getIds(findDocuments(query.formatted(firstPage.get("bookmark").stringValue()))));
    assertThat(String.join(" ", ids)).isEqualTo(expectedIds);
  }

  private FindReader openStreamedReader(int limit) {
    createIndex("{'index':{'fields':['a']}}");
    String largeBody = "{\"a\":1,\"note\":\"" + "x".repeat(100_000) + "\"}";
    cluster.write(QueryCluster.createIds("p", 50), largeBody);
    writeValue("patient", 99);
    return openReader(true, 0, limit);
  }

  /** Runs {@code update} after the first batch that has rows. */
  private List<Document> readStreamedRows(FindReader reader, Runnable update) {
    List<Document> rows = new ArrayList<>();
    while (rows.isEmpty()) {
      rows.addAll(cluster.await(reader.readBatch()));
    }
    update.run();
    rows.addAll(readRows(reader, () -> {}));
    return rows;
  }

  private void writeValue(String id, int value) {
    cluster.write(id, "{\"a\":" + value + "}");
  }

  private FindReader openReader(boolean isSorted, int skipCount, int limit) {
    // One batch reads at most 64 of these ranges.
    String selector = "{'a':{'$in':" + IntStream.range(0, 100).boxed().toList() + "}}";
    return openReader(selector, isSorted, skipCount, limit);
  }

  private FindReader openReader(String selector, boolean isSorted, int skipCount, int limit) {
    FindRequest request =
        new FindRequest(
            null,
            Selector.parse(parseJson(selector)),
            isSorted ? List.of(new SortField("a", false)) : List.of(),
            List.of(),
            false,
            null,
            skipCount,
            limit);
    return cluster.await(cluster.getQueries(1).openFind(cluster.getDatabase(), request));
  }

  /** Runs {@code update} after the next batch. */
  private List<Document> readRows(FindReader reader, Runnable update) {
    List<Document> rows = new ArrayList<>(cluster.await(reader.readBatch()));
    update.run();
    while (!reader.isFinished()) {
      rows.addAll(cluster.await(reader.readBatch()));
    }
    return rows;
  }

  private List<String> readAllPages(String query, int limit) {
    List<String> ids = new ArrayList<>();
    String bookmark = "nil";
    while (true) {
      JsonNode page =
          findDocuments("{%s,'limit':%d,'bookmark':'%s'}".formatted(query, limit, bookmark));
      ids.addAll(getIds(page));
      if (page.get("docs").size() < limit) {
        return ids;
      }
      bookmark = page.get("bookmark").stringValue();
    }
  }

  private String createComparison(String field, List<String> operands) {
    return "'%s':{'%s':%s}".formatted(field, pickElement(OPERATORS), pickElement(operands));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private JsonNode findDocuments(String body) {
    return requireSuccess(sendPost("_find", body), body);
  }

  private JsonNode createIndex(String body) {
    return requireSuccess(sendPost("_index", body), body);
  }

  private int deleteIndex(String path) {
    return client.sendDelete("/patients/_index/" + path).status();
  }

  private Reply sendPost(String endpoint, String body) {
    return client.sendPost("/patients/" + endpoint, body.replace('\'', '"'));
  }

  private static JsonNode requireSuccess(Reply reply, String body) {
    assertThat(reply.status()).as("%s: %s", body, reply.json()).isEqualTo(200);
    return reply.json();
  }

  private static JsonNode parseJson(String text) {
    return Json.parse(text.replace('\'', '"').getBytes(UTF_8));
  }

  private static List<String> getIds(JsonNode result) {
    return result.get("docs").valueStream().map(row -> row.get("_id").stringValue()).toList();
  }
}
