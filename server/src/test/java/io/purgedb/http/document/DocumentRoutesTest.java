package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.HttpLimits;
import io.purgedb.http.RouteTable;
import io.purgedb.http.TestConnection;
import io.purgedb.http.TestConnection.Reply;
import io.purgedb.http.TestServer;
import io.purgedb.model.DatabaseException;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.replication.copy.Refusals;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class DocumentRoutesTest {
  private static final String INSERT_CONFLICT =
      """
      {'docs':[{'_id':'a','_revisions':{'start':2,'ids':['<b>','<a>']},'v':1},
               {'_id':'a','_revisions':{'start':2,'ids':['<c>','<a>']},'v':2}],'new_edits':false}
      """;

  private final InMemoryDocumentService service = new InMemoryDocumentService();
  private TestServer server;
  private TestConnection client;

  @BeforeEach
  void startServer() throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    metadata.createDatabase("db", 8);
    RouteTable routes = new RouteTable();
    AttachmentService attachments =
        new AttachmentService(service, null, AttachmentService.Sizes.DEFAULT);
    new DocumentRoutes(TestPipelines.createPipeline(service, attachments), attachments)
        .addTo(routes);
    server = new TestServer(routes, metadata, HttpLimits.DEFAULT);
    client = server.connect();
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void roundTripsNumbersAndEscapesVerbatim() throws IOException {
    String members = "'n':" + "9".repeat(5000) + ",'x':1.10e400,'s':'é\\u0000\\ud83d\\ude00'";

    Reply written = send("PUT", "/db/a", "{" + members + "}");

    String revision = written.getString("rev");
    assertReply(written, 201, "{'ok':true,'id':'a','rev':'" + revision + "'}");
    assertThat(written.headers()).containsEntry("ETag", "\"" + revision + "\"");
    assertReply(get("/db/a"), 200, "{'_id':'a','_rev':'" + revision + "'," + members + "}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b", "pä-患者-😀", "a+b c", "a?b#c&d=%20", "\"\\\n\u0001", "_design/x"})
  void roundTripsId(String id) throws IOException {
    String path = "/db/" + URLEncoder.encode(id, UTF_8);

    assertThat(send("PUT", path, "{}").getString("id")).isEqualTo(id);
    assertThat(get(path).getString("_id")).isEqualTo(id);
  }

  @Test
  void acceptsDesignDocumentPathAndRefusesOtherReservedIds() throws IOException {
    assertThat(send("PUT", "/db/_design/x", "{}").getString("id")).isEqualTo("_design/x");
    assertThat(send("PUT", "/db/_x", "{}").getError()).isEqualTo("400 illegal_docid");
    assertThat(get("/db/" + "x".repeat(DocumentIds.MAX_SIZE_BYTES + 1)).getError())
        .isEqualTo("400 illegal_docid");
    assertThat(get("/db/_bulk_docs").getError()).isEqualTo("405 method_not_allowed");
  }

  @Test
  void takesRevisionFromBodyQueryOrHeaderUnlessTheyDiffer() throws IOException {
    String first = send("POST", "/db", "{'_id':'a'}").getString("rev");
    String second = send("PUT", "/db/a", "{'_rev':'" + first + "'}").getString("rev");
    String third = send("PUT", "/db/a?rev=" + second, "{}").getString("rev");
    String ifMatch = "If-Match: \"" + third + "\"";

    assertThat(send("PUT", "/db/a", "{}").getError()).isEqualTo("409 conflict");
    assertThat(send("PUT", "/db/a?rev=" + third, "{'_rev':'" + first + "'}").status())
        .isEqualTo(400);
    assertThat(client.sendRequest("DELETE", "/db/a?rev=" + first, ifMatch).status()).isEqualTo(400);
    assertThat(client.sendRequest("DELETE", "/db/a", ifMatch).getString("rev")).startsWith("4-");
  }

  @Test
  void distinguishesMissingDeletedAndConflictingDocuments() throws IOException {
    String revision = send("PUT", "/db/a", "{'v':1}").getString("rev");
    assertThat(client.sendRequest("DELETE", "/db/a").status()).isEqualTo(409);
    assertThat(client.sendRequest("DELETE", expand("/db/a?rev=1-<a>")).status()).isEqualTo(409);
    assertThat(client.sendRequest("DELETE", "/db/b?rev=" + revision).status()).isEqualTo(404);

    String tombstone = client.sendRequest("DELETE", "/db/a?rev=" + revision).getString("rev");

    assertReply(get("/db/a"), 404, "{'error':'not_found','reason':'deleted'}");
    assertReply(get("/db/b"), 404, "{'error':'not_found','reason':'missing'}");
    assertReply(
        get("/db/a?rev=" + tombstone),
        200,
        "{'_id':'a','_rev':'" + tombstone + "','_deleted':true}");
    assertThat(get("/db/a?rev=" + revision).getString("reason")).isEqualTo("missing");
    assertThat(get("/db/a?latest=true&rev=" + revision).getString("_rev")).isEqualTo(tombstone);
  }

  @Test
  void answersNotModifiedOnlyForPlainCurrentRevision() throws IOException {
    String header = "If-None-Match: " + send("PUT", "/db/a", "{}").headers().get("ETag");

    assertThat(client.sendRequest("GET", "/db/a", header).status()).isEqualTo(304);
    assertThat(client.sendRequest("GET", "/db/a?conflicts=true", header).status()).isEqualTo(200);
    assertThat(client.sendRequest("HEAD", "/db/a", "If-None-Match: \"x\"").status()).isEqualTo(200);
  }

  @Test
  void rendersHistoryAndConflictsOfReplicatedRevisions() throws IOException {
    assertReply(send("POST", "/db/_bulk_docs", INSERT_CONFLICT), 201, "[]");

    assertReply(
        get("/db/a?revs=true&meta=true"),
        200,
        "{'_id':'a','_rev':'2-<c>','v':2,'_revisions':{'start':2,'ids':['<c>','<a>']},"
            + "'_revs_info':[{'rev':'2-<c>','status':'available'},"
            + "{'rev':'1-<a>','status':'missing'}],'_conflicts':['2-<b>']}");
    assertThat(get("/db/a?revs=yes").getError()).isEqualTo("400 query_parse_error");
  }

  @Test
  void limitsDocumentSize() throws IOException {
    String value = "x".repeat(DocumentParser.MAX_BODY_BYTES - "{'v':''}".length());

    assertThat(send("PUT", "/db/a", "{'v':'" + value + "'}").status()).isEqualTo(201);
    assertThat(get("/db/a").getString("v")).hasSameSizeAs(value);
    assertThat(send("PUT", "/db/b", "{'v':'x" + value + "'}").getError())
        .isEqualTo("413 document_too_large");
  }

  @Test
  void checksContentTypeAndCharset() throws IOException {
    assertThat(postWithContentType("{'v':'é'}", "Application/JSON ; charset=\"utf-8\""))
        .isEqualTo(201);
    assertThat(postWithContentType("{}", "application/json; charset=ISO-8859-1")).isEqualTo(201);
    assertThat(postWithContentType("{'v':'é'}", "application/json;charset=latin1")).isEqualTo(415);
    assertThat(postWithContentType("{}", "text/plain")).isEqualTo(415);
    assertThat(postWithContentType("{}", "")).isEqualTo(415);
  }

  @Test
  void reportsBulkResultsInRequestOrder() throws IOException {
    Reply reply = send("POST", "/db/_bulk_docs", "{'docs':[{'_id':'z'},{'_id':'z','v':1},{}]}");

    JsonNode rows = reply.parseJson();
    assertThat(reply.status()).isEqualTo(201);
    assertThat(rows.get(0).get("rev")).isEqualTo(get("/db/z").parseJson().get("_rev"));
    assertThat(rows.get(1).get("error").stringValue()).isEqualTo("conflict");
    assertThat(rows.get(2).get("id").stringValue()).matches("[0-9a-f]{32}");
    assertReply(send("POST", "/db/_bulk_docs", "{'docs':[]}"), 201, "[]");
  }

  @Test
  void storesNothingFromInvalidBatch() throws IOException {
    for (String body :
        List.of(
            "{}",
            "{'docs':{}}",
            "{'docs':[{'_id':'a'},7]}",
            "{'docs':[{'_id':'a'}],'docs':[]}",
            "{'docs':[{'_id':'a'}]} x",
            "{'docs':[{'_id':'a','_rev':'1-<a>'},{'_id':'b'}],'new_edits':false}")) {
      assertThat(send("POST", "/db/_bulk_docs", body).status()).as(body).isEqualTo(400);
    }
    String tooMany = "{'docs':[" + "{},".repeat(BulkDocsHandler.MAX_DOCUMENT_COUNT) + "{}]}";
    assertThat(send("POST", "/db/_bulk_docs", tooMany).status()).isEqualTo(413);
    for (String value : List.of("'1-<a>'", "['invalid']", "['*']", "null", "[],'a':[]")) {
      assertThat(send("POST", "/db/_purge", "{'a':'*','b':" + value + "}").getError())
          .as(value)
          .isEqualTo("400 bad_request");
    }
    assertThat(service.documents).isEmpty();
  }

  @Test
  void answers503IfBatchMayBePartlyStored() throws IOException {
    service.failuresById.put("unknown", DatabaseException.createUnavailable("no quorum"));
    service.failuresById.put("refused", DatabaseException.createForbidden("refused"));

    assertThat(send("POST", "/db/_bulk_docs", "{'docs':[{},{'_id':'unknown'}]}").status())
        .isEqualTo(503);
    assertThat(send("POST", "/db/_purge", "{'refused':'*','unknown':'*'}").status()).isEqualTo(503);
    assertThat(send("POST", "/db/_purge", "{'a':'*','refused':'*'}").status()).isEqualTo(503);
    assertThat(send("POST", "/db/_purge", "{'refused':'*'}").status()).isEqualTo(403);
  }

  @Test
  void failureOfOneDocumentStatesTheOutcomeOfTheBatch() throws IOException {
    service.failuresById.put(
        "shed", new DatabaseException(503, "node_overloaded", "Node 6 is overloaded."));
    service.failuresById.put(
        "unstored", DatabaseException.createUnavailable("Nothing was stored."));

    assertThat(send("PUT", "/db/shed", "{}").getError()).isEqualTo("503 service_unavailable");
    for (String id : List.of("shed", "unstored")) {
      var reply = send("POST", "/db/_bulk_docs", "{'docs':[{},{'_id':'" + id + "'}]}");
      assertThat(reply.getError()).isEqualTo("503 service_unavailable");
      assertThat(reply.getString("reason")).endsWith("Any subset of `docs` may be stored.");
    }
  }

  @Test
  void spentRetryBudgetHasTheDocumentedErrorName() throws IOException {
    service.failuresById.put(
        "frozen", Refusals.createOverloaded("A restore is replacing the database."));

    for (var reply :
        List.of(send("POST", "/db/_purge", "{'frozen':'*'}"), send("PUT", "/db/frozen", "{}"))) {
      assertThat(reply.getError()).isEqualTo("503 service_unavailable");
      assertThat(reply.getString("reason")).contains("A restore is replacing the database.");
    }
  }

  @Test
  void reportsPurgedAndRemainingLeaves() throws IOException {
    send("POST", "/db/_bulk_docs", INSERT_CONFLICT);

    assertReply(
        send("POST", "/db/_purge", "{'a':['2-<c>'],'_local/b':[]}"),
        201,
        "{'purge_seq':null,'purged':{'a':['2-<c>'],'_local/b':[]},"
            + "'remaining':{'a':['2-<b>'],'_local/b':[]}}");
    assertReply(
        send("POST", "/db/_purge", "{'a':'*'}"),
        201,
        "{'purge_seq':null,'purged':{'a':['2-<b>']},'remaining':{'a':[]}}");
    assertThat(get("/db/a").getString("reason")).isEqualTo("missing");
    assertThat(
            send("POST", "/db/_bulk_docs", INSERT_CONFLICT).parseJson().findValuesAsString("error"))
        .containsExactly("forbidden", "forbidden");
  }

  @Test
  void refusesAnAmbiguousPurgeBeforeItsFirstEffect() throws IOException {
    for (String query : List.of("dry_run=true", "rev=1-a", "w=2&selector=x")) {
      assertThat(send("POST", "/db/_purge?" + query, "{'a':'*'}").getError())
          .as(query)
          .isEqualTo("400 bad_request");
    }
    for (String member :
        List.of(
            "'b':['+1-<a>']",
            "'b':['01-<a>']",
            "'b':['\u0661-<a>']",
            "'b':['1-<a> ']",
            "'b':' *'",
            "'\\u0061':[]",
            "'\\ud800':'*'",
            "'':'*'")) {
      assertThat(send("POST", "/db/_purge", "{'a':'*'," + member + "}").status())
          .as(member)
          .isEqualTo(400);
    }
    assertThat(service.documents).isEmpty();
    assertThat(send("POST", "/db/_purge?w=1", "{'a':'*'}").status()).isEqualTo(201);
  }

  @Test
  void replicationRefusesEachUnsupportedDocumentInItsOwnRow() throws IOException {
    List<String> unsupportedMembers =
        List.of(
            "'_rev':'1-abc'",
            "'_rev':'0-1'",
            "'_rev':'2-<a>','_revisions':{'start':2,'ids':['<a>','x']}",
            "'_rev':'1-<a>','_unknown':1",
            "'_attachments':{'_id':{'data':'"
                + "A".repeat(BulkBodySplitter.MAX_ELEMENT_BYTES)
                + "'}},'_rev':'1-<a>'",
            "'text':'\\ud83d','_rev':'1-<a>'",
            "'deep':" + "[".repeat(2000) + "]".repeat(2000) + ",'_rev':'1-<a>'",
            "'_rev':'1-<a>','text':'" + "x".repeat(DocumentParser.MAX_BODY_BYTES) + "'");
    for (String members : unsupportedMembers) {
      service.documents.clear();
      String documents =
          "{'docs':[{'_id':'a','_rev':'1-<a>'}, {"
              + members
              + ",'_id':'b'},{'_id':'c','_rev':'1-<a>'}]";
      assertThat(send("POST", "/db/_bulk_docs", documents + "}").status()).isIn(400, 413);
      assertThat(service.documents).isEmpty();

      Reply reply = send("POST", "/db/_bulk_docs", documents + ",'new_edits':false}");

      assertThat(reply.status()).as(reply.text()).isEqualTo(201);
      assertThat(reply.text())
          .startsWith(expand("[{'id':'b',"))
          .containsOnlyOnce(expand("'error':'forbidden'"));
      assertThat(service.documents).hasSize(2);
    }
    assertReply(
        send("POST", "/db/_revs_diff", "{'a':['1-<a>','1-abc']}"),
        200,
        "{'a':{'missing':['1-abc']}}");
  }

  @Test
  void storesHistoryWithARepeatedHash() throws IOException {
    String history = "'_revisions':{'start':3,'ids':['<a>','<b>','<a>']}";
    assertReply(
        send("POST", "/db/_bulk_docs", "{'new_edits':false,'docs':[{'_id':'a'," + history + "}]}"),
        201,
        "[]");
    assertReply(get("/db/a?revs=true"), 200, "{'_id':'a','_rev':'3-<a>'," + history + "}");
  }

  @Test
  void refusesLocalSequenceParameter() throws IOException {
    send("PUT", "/db/a", "{}");
    assertThat(get("/db/a?local_seq=true").getError()).isEqualTo("400 query_parse_error");
    assertThat(get("/db/a?local_seq=false").status()).isEqualTo(200);
  }

  @Test
  void limitsIdsPerPurge() throws IOException {
    String members =
        IntStream.range(0, PurgeHandler.MAX_ID_COUNT)
            .mapToObj(index -> "'" + index + "':'*'")
            .collect(Collectors.joining(","));

    assertThat(send("POST", "/db/_purge", "{" + members + ",'x':'*'}").status()).isEqualTo(400);
    assertThat(service.documents).isEmpty();
    assertThat(send("POST", "/db/_purge", "{" + members + "}").status()).isEqualTo(201);
    assertThat(service.documents).hasSize(PurgeHandler.MAX_ID_COUNT);
  }

  @Test
  void storesBulkBodyAbove64MebibytesWhoseOptionsFollowItsDocuments() throws IOException {
    String body =
        "{'warning':['docs'],'\\u0064ocs' : [" + formatLargeDocuments(70) + "],'new_edits':false}";

    assertReply(send("POST", "/db/_bulk_docs", body), 201, "[]");

    assertThat(service.documents).hasSize(70);
    assertThat(get("/db/d69").getString("_rev")).isEqualTo(expand("1-<a>"));
  }

  @Test
  void storesNothingOfSpooledBodyWithInvalidEnd() throws IOException {
    String start = "{'docs':[" + formatLargeDocuments(6);
    for (String end : List.of(",]}", ",7]}", "}}", "]} x", "", "],'docs':[]}", ",{'_x':1}]}")) {
      assertThat(
              send("POST", "/db/_bulk_docs", start.replace("'_rev':'1-<a>',", "") + end).status())
          .as(end)
          .isEqualTo(400);
    }
    assertThat(send("POST", "/db/_bulk_docs", start + ",x]}").getString("reason"))
        .startsWith("docs[6]: Invalid JSON at byte " + (expand(start).length() + 1));
    assertThat(service.documents).isEmpty();
  }

  /** Returns documents of 1 MiB whose strings hold structural characters. */
  private static String formatLargeDocuments(int count) {
    String text = "x".repeat(1 << 20) + "]},\\'{\\\\";
    return IntStream.range(0, count)
        .mapToObj(index -> "{'_id':'d" + index + "','_rev':'1-<a>','v':[1,'" + text + "']}")
        .collect(Collectors.joining(","));
  }

  private int postWithContentType(String json, String contentType) throws IOException {
    byte[] body = expand(json).getBytes(UTF_8);
    return client.sendBody("POST", "/db", body, "Content-Type: " + contentType).status();
  }

  private Reply get(String target) throws IOException {
    return client.sendRequest("GET", target);
  }

  private Reply send(String method, String target, String json) throws IOException {
    return client.sendJson(method, target, expand(json));
  }

  private static void assertReply(Reply reply, int expectedStatus, String expectedJson) {
    assertThat(reply.text()).isEqualTo(expand(expectedJson) + "\n");
    assertThat(reply.status()).isEqualTo(expectedStatus);
  }

  /** Replaces apostrophes with quotes, and a digit in angle brackets with a hash of that digit. */
  private static String expand(String text) {
    return text.replace('\'', '"').replaceAll("<([a-f])>", "$1".repeat(32));
  }
}
