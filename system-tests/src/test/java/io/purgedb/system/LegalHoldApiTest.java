package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Legal holds through HTTP and the command line. JSON literals have single quotes. */
class LegalHoldApiTest extends ThreeNodeTestBase {

  @TempDir private Path directory;
  private String name;

  @BeforeEach
  void createPartitionedDatabase() {
    name = database.getName() + "-partitioned";
    sendRequest("PUT", "?partitioned=true&q=2", null, 201);
    sendRequest(
        "PUT",
        "_design/search",
        "{'nouveau':{'text':{'fields':['*'],'value_fields':{'patient':'string'}}},'options':{'partitioned':false}}",
        201);
    sendRequest("PUT", "c1:a", "{'patient':'p1','year':2020}", 201);
    sendRequest("PUT", "c1:b", "{'patient':'p1','year':2010}", 201);
    sendRequest("PUT", "c2:c", "{'patient':'p2','year':2020,'codes':[{'value':1}]}", 201);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'ids':['c1:a']}",
        "{'partition':'c1'}",
        "{'selector':{'patient':'p1'}}",
        "{'selector':{'patient':'p1','year':{'$gt':2015}}}",
        "{'partition':'c1','selector':{'year':2020}}",
        "{'partition':'c1','selector':{'year':{'$gt':2015}}}"
      })
  void refusesEveryChangeOfAHeldDocumentUntilTheRelease(String hold) {
    String revision = sendRequest("GET", "c1:a", null, 200).required("_rev").stringValue();
    JsonNode placed = sendRequest("PUT", "_legal_holds/case-17", hold, 201);
    assertThat(sendRequest("PUT", "_legal_holds/case-17", hold, 201)).isEqualTo(placed);
    sendRequest("PUT", "_legal_holds/case-17", "{'ids':['c2:c']}", 409);

    assertThat(
            List.of(
                sendRequest("PUT", "c1:a?rev=" + revision, "{}", 403),
                sendRequest("PUT", "c1:a/scan?rev=" + revision, "{}", 403),
                sendRequest(
                    "PUT", "c1:a?new_edits=false", "{'_rev':'7-" + "a".repeat(32) + "'}", 403),
                sendRequest("DELETE", "c1:a?rev=" + revision, null, 403),
                sendRequest(
                        "POST",
                        "_bulk_docs",
                        "{'docs':[{'_id':'c1:a','_rev':'" + revision + "'}]}",
                        201)
                    .required(0),
                sendRequest("POST", "_purge", "{'c1:a':['" + revision + "']}", 403),
                sendRequest("POST", "_purge", "{'c2:c':'*','c1:a':'*'}", 403),
                sendRequest("DELETE", "", null, 403),
                sendRequest("DELETE", "?erase_registry=true", null, 403)))
        .allMatch(error -> error.required("reason").stringValue().contains("`case-17`"));
    assertThat(
            sendRequest("POST", "_id_states", "{'ids':['c1:a','c2:c']}", 200)
                .findValues("legal_holds"))
        .hasToString("[[\"case-17\"]]");
    sendRequest("GET", "c2:c", null, 200);
    sendRequest("POST", "_purge", "{'c2:c':'*'}", 201);
    sendRequest("PUT", "c1:new", "{'patient':'p1','year':2020}", 201);

    sendRequest("DELETE", "_legal_holds/case-17", null, 200);
    sendRequest("GET", "_legal_holds/case-17", null, 404);
    sendRequest("POST", "_purge", "{'c1:a':'*'}", 201);
  }

  @Test
  void refusesInvalidHoldsAndStoresNone() {
    for (String body :
        List.of(
            "{}",
            "[]",
            "{'ids':[]}",
            "{'ids':[1]}",
            "{'ids':['_design/search']}",
            "{'ids':['c1:a ']}",
            "{'ids':['c1:a'],'partition':'c1'}",
            "{'ids':['c1:a'],'block_read':true}",
            "{'ids':['c1:a'],'block_reads':'yes'}",
            "{'selector':{}}",
            "{'selector':{'patient':null}}",
            "{'selector':{'codes.value':1}}",
            "{'partition':'c1:'}",
            "{'partition':null}")) {
      sendRequest("PUT", "_legal_holds/case", body, 400);
    }
    sendRequest("PUT", "_legal_holds/case%2017", "{'partition':'c1'}", 400);
    assertThat(sendRequest("GET", "_legal_holds", null, 200).required("legal_holds")).isEmpty();

    String ids =
        IntStream.range(0, 5000)
            .mapToObj(index -> "'c1:" + index + "'")
            .collect(Collectors.joining(","));
    sendRequest("PUT", "_legal_holds/case", "{'ids':['c1:a'," + ids + "]}", 400);
    sendRequest(
        "PUT",
        "_legal_holds/case",
        "{'reference':'" + "語".repeat(1024) + "','ids':[" + ids + "]}",
        201);
  }

  @Test
  void blocksTheReadsOfMembersAndEveryQuery() {
    HttpEndpoint nurse = createUser("nurse");
    HttpEndpoint owner = createUser("owner");
    sendRequest(
        "PUT", "_security", "{'members':{'names':['nurse']},'admins':{'names':['owner']}}", 200);
    saveScan("c1:scan", "p1");
    sendRequest(
        "PUT",
        "_design/report",
        "{'options':{'partitioned':false},'views':{'patients':{'map':'function(doc){emit(doc.patient)}','reduce':'_count'}}}",
        201);
    sendRequest(nurse, "PUT", "_legal_holds/case", "{'partition':'c1'}", 401);
    sendRequest(
        owner, "PUT", "_legal_holds/case", "{'selector':{'patient':'p1'},'block_reads':true}", 201);

    for (String path :
        List.of("c1:a", "c1:a?open_revs=all", "_partition/c1/c1:a", "c1:scan/scan")) {
      sendRequest(nurse, "GET", path, null, 403);
    }
    assertThat(
            sendRequest(nurse, "POST", "_bulk_get", "{'docs':[{'id':'c1:a'},{'id':'c2:c'}]}", 200)
                .toString())
        .contains("forbidden", "p2")
        .doesNotContain("p1");
    assertThat(runQueries(nurse))
        .allSatisfy(
            result ->
                assertThat(result).containsAnyOf("c2:c", "p2").doesNotContain("c1:", "\"p1\""));
    assertThat(sendRequest(nurse, "GET", "_partition/c1/_changes", null, 200).required("results"))
        .isEmpty();
    sendRequest(nurse, "GET", "_design/report/_view/patients?group=true", null, 403);
    sendRequest(
        nurse, "GET", "_design/search/_nouveau/text?q=*:*&counts=%5B%22patient%22%5D", null, 403);
    sendRequest(owner, "GET", "c1:a", null, 200);

    sendRequest(owner, "DELETE", "_legal_holds/case", null, 401);
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    assertThat(runQueries(nurse))
        .allSatisfy(result -> assertThat(result).containsAnyOf("c1:a", "\"p1\""));
  }

  @Test
  void revealsNoWordOfABlockedDocumentInCountsOrScores() {
    sendRequest("PUT", "c1:d", "{'note':'asthma gout'}", 201);
    sendRequest("PUT", "c2:e", "{'note':'asthma eczema'}", 201);
    sendRequest("PUT", "_legal_holds/case", "{'ids':['c1:d'],'block_reads':true}", 201);

    for (String query : List.of("%s", "%s&limit=0", "p2+OR+%s&limit=1")) {
      assertThat(searchText(query.formatted("gout")).required("total_hits"))
          .isEqualTo(searchText(query.formatted("absent")).required("total_hits"));
    }
    assertThat(searchText("asthma").required("hits"))
        .isEqualTo(searchText("eczema").required("hits"));
  }

  @Test
  void pagesThroughTheHitsThatFollowManyBlockedOnes() {
    String documents =
        IntStream.range(0, 550)
            .mapToObj(
                index ->
                    index < 400
                        ? "{'_id':'c1:%d','note':'gout gout'}".formatted(index)
                        : "{'_id':'c2:%d','note':'mild gout'}".formatted(index))
            .collect(Collectors.joining(","));
    sendRequest("POST", "_bulk_docs", "{'docs':[" + documents + "]}", 201);
    sendRequest("PUT", "_legal_holds/case", "{'partition':'c1','block_reads':true}", 201);

    JsonNode first = searchText("gout&limit=10");
    JsonNode second =
        searchText("gout&limit=200&bookmark=" + first.required("bookmark").stringValue());

    assertThat(first.required("total_hits").asInt()).isEqualTo(100);
    assertThat(first.required("total_hits_relation").stringValue()).startsWith("GREATER");
    assertThat(second.required("total_hits").asInt()).isEqualTo(150);
    assertThat(Stream.of(first, second).flatMap(page -> page.findValuesAsString("id").stream()))
        .hasSize(150)
        .doesNotHaveDuplicates()
        .allMatch(id -> id.startsWith("c2:"));
  }

  @Test
  void revealsNoKeyOfABlockedDocumentInOffsetsOrStatistics() {
    defineView("emit(doc.patient)");
    sendRequest("PUT", "_legal_holds/case", "{'partition':'c1','block_reads':true}", 201);

    JsonNode page = sendRequest("GET", "_design/report/_view/rows?startkey=%22p2%22", null, 200);

    assertThat(List.of(page.required("offset"), page.required("total_rows")))
        .allMatch(JsonNode::isNull);
    assertThat(sendRequest("GET", "_all_docs?startkey=%22c2%22", null, 200).toString())
        .contains("\"offset\":null");
    assertThat(
            sendRequest("POST", "_find", "{'selector':{'year':2010},'execution_stats':true}", 200)
                .toString())
        .doesNotContain("total_keys_examined", "total_docs_examined");
  }

  @Test
  void namesNoBlockedDocumentInTheFailureOfAView() {
    defineView("if (doc.year == 2010) for (var row = 0; row <= 1e4; row++) emit()");
    sendRequest("PUT", "_legal_holds/case", "{'ids':['c1:b'],'block_reads':true}", 201);

    // The status must not reveal the blocked document either.
    assertThat(sendRequest("GET", "_design/report/_view/rows", null, 200).required("rows"))
        .isEmpty();

    sendRequest("PUT", "c2:d", "{'year':2010}", 201);
    assertThat(sendRequest("GET", "_design/report/_view/rows", null, 500).toString())
        .contains("rows")
        .doesNotContain("c1:b", "c2:d");
  }

  private void defineView(String statements) {
    sendRequest(
        "PUT",
        "_design/report",
        "{'options':{'partitioned':false},'views':{'rows':{'map':'function(doc){%s}'}}}"
            .formatted(statements),
        201);
  }

  private JsonNode searchText(String query) {
    return sendRequest("GET", "_design/search/_nouveau/text?q=" + query, null, 200);
  }

  private List<String> runQueries(HttpEndpoint user) {
    return Stream.of(
            sendRequest(user, "GET", "_all_docs", null, 200),
            sendRequest(
                user, "GET", "_design/report/_view/patients?reduce=false&limit=1", null, 200),
            sendRequest(user, "GET", "_changes?include_docs=true", null, 200),
            sendRequest(user, "GET", "_design/search/_nouveau/text?q=*:*", null, 200),
            sendRequest(
                user, "GET", "_design/search/_nouveau/text?q=*:*&include_docs=true", null, 200),
            sendRequest(user, "POST", "_find", "{'selector':{'year':2020}}", 200),
            sendRequest(
                user,
                "POST",
                "_aggregate",
                "{'selector':{'year':2020},'group_by':['patient']}",
                200))
        .map(JsonNode::toString)
        .toList();
  }

  @Test
  void orderRetainsAHeldDocumentThroughARestoreAndErasesItAfterTheRelease() throws IOException {
    TestNode node = cluster.getNode(1);
    String backup = directory.resolve("backup").toString();
    node.runCommand(0, "backup", name, backup);
    saveScan("c1:qzheldid", "QZPATIENT");
    sendRequest("PUT", "c2:other", "{'patient':'QZPATIENT','note':'QZOTHER'}", 201);
    sendRequest(
        "PUT", "_legal_holds/case", "{'partition':'c1','selector':{'patient':'QZPATIENT'}}", 201);

    String receiptPath =
        "_erasures/"
            + sendRequest(
                    "POST",
                    "_erasures",
                    "{'selector':{'patient':'QZPATIENT'},'reference':'case 18'}",
                    202)
                .required("id")
                .stringValue();
    Path idFile = Files.writeString(directory.resolve("ids.txt"), "c1:qzheldid");
    assertThat(node.runCommand(0, "erase", name, idFile.toString(), "--reference=case 19"))
        .contains("retains 1 documents");
    JsonNode receipt = waitForState(receiptPath, "held");
    assertThat(receipt.required("purged_count").intValue()).isEqualTo(1);
    assertThat(receipt.required("legal_holds")).hasToString("[\"case\"]");
    assertThat(cluster.getNodes())
        .as("nodes whose files hold the held document")
        .anyMatch(each -> !each.getFiles().findFilesContaining("qzheldid").isEmpty());
    assertNoFileContains("QZOTHER");

    node.runCommand(0, "restore", backup, "--replace");
    assertThat(
            sendRequest("GET", "c1:qzheldid?attachments=true", null, 200)
                .requiredAt("/_attachments/scan/data")
                .stringValue())
        .isEqualTo(encodeScan("QZPATIENT"));
    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.restoreNodes();
    sendRequest("POST", "_purge", "{'c1:qzheldid':'*'}", 403);
    node.sendUntilDefinite("DELETE", "/" + name + "/_legal_holds/case", null);

    for (JsonNode order : sendRequest("GET", "_erasures", null, 200).required("erasures")) {
      assertThat(
              waitForState("_erasures/" + order.required("id").stringValue(), "erased")
                  .required("retained_count")
                  .intValue())
          .isZero();
    }
    List.of("QZPATIENT", "qzheldid").forEach(this::assertNoFileContains);
  }

  @Test
  void restoreTakesTheHoldsFromTheRegistryExport() {
    TestNode node = cluster.getNode(1);
    String backup = directory.resolve("backup").toString();
    String registry = directory.resolve("registry").toString();
    node.runCommand(0, "backup", name, backup);
    sendRequest("PUT", "_legal_holds/case", "{'ids':['c1:a']}", 201);
    String receiptPath =
        "_erasures/"
            + sendRequest(
                    "POST", "_erasures", "{'selector':{'patient':'p1'},'reference':'case 18'}", 202)
                .required("id")
                .stringValue();
    waitForState(receiptPath, "held");
    String time =
        node.runCommand(0, "export-registry", name, registry)
            .replaceAll("(?s).*?(\\d{4}-\\S+Z).*", "$1");
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    sendRequest("DELETE", "?erase_registry=true", null, 200);

    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);

    sendRequest("GET", "c1:b", null, 404);
    sendRequest("POST", "_purge", "{'c1:a':'*'}", 403);
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    sendRequest("GET", "c1:a", null, 404);
  }

  private void assertNoFileContains(String marker) {
    for (TestNode node : cluster.getNodes()) {
      assertThat(node.getFiles().findFilesContaining(marker)).as("files with " + marker).isEmpty();
    }
  }

  private JsonNode waitForState(String receiptPath, String state) {
    return Polling.waitUntil(
        "the state " + state,
        () -> sendRequest("GET", receiptPath, null, 200),
        receipt -> receipt.required("state").stringValue().equals(state));
  }

  private void saveScan(String id, String patient) {
    sendRequest(
        "PUT",
        id,
        "{'patient':'%s','_attachments':{'scan':{'content_type':'image/png','data':'%s'}}}"
            .formatted(patient, encodeScan(patient)),
        201);
  }

  private static String encodeScan(String patient) {
    return Base64.getEncoder().encodeToString(patient.repeat(50_000).getBytes(UTF_8));
  }

  private HttpEndpoint createUser(String user) {
    TestNode node = cluster.getNode(0);
    node.sendUntilDefinite("PUT", "/_users", null);
    node.putDocument(
        "/_users/org.couchdb.user:" + user,
        Map.of("name", user, "password", "correct horse", "type", "user", "roles", List.of()));
    return node.getEndpoint().withCredentials(user, "correct horse");
  }

  private JsonNode sendRequest(String method, String path, String body, int expectedStatus) {
    return sendRequest(cluster.getNode(0).getEndpoint(), method, path, body, expectedStatus);
  }

  private JsonNode sendRequest(
      HttpEndpoint user, String method, String path, String body, int expectedStatus) {
    return user.sendRequest(
            method,
            "/" + name + "/" + path,
            body == null ? null : JsonMapper.shared().readTree(body.replace('\'', '"')))
        .expectStatus(expectedStatus);
  }
}
