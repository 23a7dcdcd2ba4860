package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Which documents an erasure order selects, and which orders are refused, over HTTP. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class OrderValidationTest {
  private LocalCluster cluster;
  private int databaseCount;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1).startNodes();
  }

  @BeforeEach
  void createDatabase() throws Exception {
    cluster.createDatabase("db" + ++databaseCount);
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesABranchWithoutACondition() throws Exception {
    for (String selector :
        List.of(
            "{'$or':[{'patient':'p1'},{}]}",
            "{'$or':[{},{}]}",
            "{'$and':[{'type':'visit'},{}]}",
            "{'type':'visit','$and':[]}",
            "{'$nor':[]}",
            "{'$not':{'$or':[]}}",
            "{'$not':{'patient':{}}}",
            "{'patient':null}",
            "{'patient':{'$in':['p1',null]}}",
            "{'patient':{'$nin':[]}}",
            "{'patients':{'$elemMatch':{}}}",
            "{'patient':{'$beginsWith':''}}",
            "{'patient':{'$regex':'p1|'}}")) {
      sendRequest(
          "POST",
          "_erasures",
          "{'reference':'r','leaves_only':true,'selector':" + selector + "}",
          400);
    }
    for (String operand : List.of("{'$eq':{}}", "{'$eq':null}", "{'$regex':'^$'}", "[]")) {
      sendRequest(
          "POST",
          "_erasures?dry_run=true",
          "{'leaves_only':true,'selector':{'a':" + operand + "}}",
          200);
    }
    assertThat(listReferences("")).isEmpty();
  }

  @Test
  void refusesRepeatedMembersAndGarbledValues() throws Exception {
    for (String members :
        List.of(
            "'ids':['a'],'ids':['b']",
            "'ids':['a'],'dry_run':true,'dry_run':false",
            "'selector':{'date':{'$gte':1},'d\\u0061te':{'$lt':2}}",
            "'selector':{'$or':[{'a':1,'a':2}]}",
            "'selector':{'a':1},'max_matches':'5'",
            "'ids':['a'],'max_matches':5",
            "'ids':['a'],'standing':'false'",
            "'ids':['a ']",
            "'ids':['\\'a\\'']")) {
      sendRequest("POST", "_erasures", "{'reference':'r'," + members + "}", 400);
    }
    sendRequest("POST", "_erasures", "{'reference':'Az. \\uFFFD','ids':['a']}", 400);
    sendRequest(
        "POST", "_erasures?dry_run=true&dry_run=false", "{'reference':'r','ids':['a']}", 400);
    assertThat(listReferences("")).isEmpty();
  }

  @Test
  void purgesNothingAboveTheBoundUntilTheRequestRaisesIt() throws Exception {
    savePatients(IntStream.range(0, 1100).mapToObj(_ -> "p1").toList());
    String members = "'reference':'r','selector':{'patient':'p1'}";
    for (String bound : List.of("", ",'max_matches':1099")) {
      assertThat(sendRequest("POST", "_erasures", "{" + members + bound + "}", 400).toString())
          .contains("too_many_matches");
    }
    assertThat(listIds()).hasSize(1100);
    assertThat(runOrder(members + ",'max_matches':1100").path("purged_count").asInt())
        .isEqualTo(1100);
    assertThat(listIds()).isEmpty();
  }

  @Test
  void comparesCodePointsAfterNormalization() throws Exception {
    savePatients(
        List.of("p\\u0661", "p\\u001f1", "Viet", "p1", "Vi\\u1ec7t", "Vie\\u0302\\u0323t"));
    runOrder("'reference':'r','selector':{'patient':'p1'}");
    runOrder("'reference':'r','selector':{'patient':{'$in':['Vi\\u00ea\\u0323t','p1']}}");
    assertThat(listIds()).containsExactly("0", "1", "2");
  }

  @Test
  void filtersReceiptsByReferenceAndCountsUnknownIds() throws Exception {
    savePatients(List.of("p1"));
    assertThat(runOrder("'reference':'Ö','ids':['0','a']").path("unknown_count").asInt()).isOne();
    runOrder("'reference':'other','ids':['a']");
    assertThat(listReferences("?limit=1&reference=O%CC%88")).containsExactly("Ö");
    assertThat(listReferences("?reference=x")).isEmpty();
    sendRequest("GET", "_erasures?ref=x", "", 400);
    JsonNode preview = sendRequest("POST", "_erasures?dry_run=true", "{'ids':['0','a','b']}", 200);
    assertThat(preview.path("unknown_ids")).hasToString("[\"b\"]");
  }

  @Test
  void refusesAPathThatCrossesAnArrayAndNamesItsForm() throws Exception {
    sendRequest("PUT", "p1", "{'identifier':[{'value':'MRN1'}]}", 201);
    for (String path : List.of("_erasures", "_erasures?dry_run=true")) {
      assertThat(
              sendRequest(
                      "POST", path, "{'reference':'r','selector':{'identifier.value':'MRN1'}}", 400)
                  .path("reason")
                  .asString())
          .contains("{\"identifier\":{\"$elemMatch\":{\"value\":CONDITION}}}");
    }
    assertThat(listReferences("")).isEmpty();

    runOrder("'reference':'r','selector':{'identifier':{'$elemMatch':{'value':'MRN1'}}}");

    assertThat(listIds()).isEmpty();
  }

  @Test
  void erasedUserIsRefusedOnceTheOrderIsSaved() throws Exception {
    cluster.createDatabase("_users");
    Map<String, String> credentials = LocalCluster.createBasicHeader("ann", "secret");
    for (String scope : List.of("'ids':['org.couchdb.user:ann']", "'selector':{'name':'ann'}")) {
      String user = "{'type':'user','name':'ann','roles':[],'password':'secret'}";
      cluster
          .send(0, ADMIN, "PUT", "/_users/org.couchdb.user:ann", user.replace('\'', '"'))
          .expectStatus(201);
      cluster.sendGet(0, credentials, "/_receipt_key").expectStatus(200);
      String order = ("{'reference':'r','standing':false," + scope + "}").replace('\'', '"');

      String path =
          "/_users/_erasures/"
              + cluster
                  .send(0, ADMIN, "POST", "/_users/_erasures", order)
                  .expectStatus(202)
                  .path("id")
                  .asString();
      while (!cluster.sendGet(0, ADMIN, path).expectStatus(200).hasNonNull("saved_at")) {
        Thread.sleep(20);
      }

      cluster.sendGet(0, credentials, "/_receipt_key").expectStatus(401);
    }
  }

  @Test
  void releaseOfAnUnknownOrderIsNotFound() throws Exception {
    for (String orderId : List.of("x", "0".repeat(28))) {
      sendRequest("POST", "_erasures/" + orderId + "/release", "{}", 404);
    }
  }

  @Test
  void reportsTheStateOfEachId() throws Exception {
    savePatients(List.of("p1", "p2"));
    sendRequest("PUT", "tombstone", "{'_deleted':true}", 201);
    runOrder("'reference':'r','ids':['1']");
    JsonNode states = sendRequest("POST", "_id_states", "{'ids':['0','1','tombstone','x']}", 200);
    assertThat(states.findValuesAsString("state"))
        .containsExactly("live", "purged", "deleted", "unknown");
  }

  @Test
  void listsAndMeasuresUnfinishedOrders() throws Exception {
    runOrder("'reference':'first','ids':['a']");
    while (listReferences("?state=erased,failed").isEmpty()) {
      Thread.sleep(20);
    }
    sendRequest("PUT", "_purge_consumers/mirror", "{}", 201);
    runOrder("'reference':'second','ids':['b']");
    String lastId = runOrder("'reference':'third','ids':['c']").path("id").asString();
    assertThat(listReferences("?state=running,saved")).containsExactly("third", "second");
    assertThat(listReferences("?state=saved&before=" + lastId)).containsExactly("second");
    assertThat(listReferences("?state=erased,failed")).containsExactly("first");
    sendRequest("GET", "_erasures?state=done", "", 400);
    assertThat(cluster.sendGet(0, ADMIN, "/_node/_local/_prometheus").response().body())
        .containsPattern("purgedb_unfinished_orders\\{state=\"saved\"} [1-9]");
  }

  @Test
  void declaresErasureFieldsAndRefusesInvalidOnes() throws Exception {
    sendRequest("PUT", "_erasure_fields", "{'fields':['patient.id','visit','visit']}", 200);
    for (String body :
        List.of(
            "{}",
            "{'fields':'patient'}",
            "{'fields':[1]}",
            "{'fields':['']}",
            "{'fields':['$or']}",
            "{'fields':[],'other':1}",
            "{'fields':[" + "'a',".repeat(16) + "'b']}")) {
      sendRequest("PUT", "_erasure_fields", body, 400);
    }

    assertThat(sendRequest("GET", "_erasure_fields", "", 200))
        .hasToString("{\"fields\":[\"patient.id\",\"visit\"]}");
    sendRequest("PUT", "_erasure_fields", "{'fields':[]}", 200);
    assertThat(sendRequest("GET", "_erasure_fields", "", 200).path("fields")).isEmpty();
  }

  /** "Aa" and "BB" have equal hash codes. */
  @Test
  void repeatedSearchByReferenceFindsEarlierAndLaterOrders() throws Exception {
    for (String reference : List.of("Aa", "BB", "other")) {
      String id = runOrder("'reference':'" + reference + "','ids':['a']").path("id").asString();
      while (!sendRequest("GET", "_erasures/" + id, "", 200)
          .path("state")
          .asString()
          .equals("erased")) {
        Thread.sleep(20);
      }
      assertThat(listReferences("?reference=" + reference)).containsExactly(reference);
    }
    String lastId = runOrder("'reference':'Aa','ids':['b']").path("id").asString();

    assertThat(listReferences("?reference=Aa")).containsExactly("Aa", "Aa");
    assertThat(listReferences("?reference=Aa&limit=1")).containsExactly("Aa");
    assertThat(listReferences("?reference=Aa&before=" + lastId)).containsExactly("Aa");
    assertThat(listReferences("?reference=absent")).isEmpty();
  }

  @Test
  void signedReceiptNamesTheUserAndCommitsToItsTargets() throws Exception {
    savePatients(List.of("p1", "p2", "p1"));
    String publicKey =
        cluster.sendGet(0, ADMIN, "/_receipt_key").expectStatus(200).path("public_key").asString();
    for (String scope : List.of("'selector':{'patient':'p1'}", "'ids':['0','2']")) {
      ObjectNode receipt = (ObjectNode) runOrder("'reference':'Ö'," + scope);
      DigestKey key = DigestKey.parseHex(receipt.path("digest_key").asString());
      assertThat(receipt.path("target_digest").asString())
          .isEqualTo(key.digestTargets(key.multiplyIds(BigInteger.ONE, List.of("2", "0"))));
      assertThat(receipt.path("user").asString()).isEqualTo("admin");
      assertThat(ReceiptSigner.isAuthentic(receipt, publicKey)).isTrue();
      assertThat(ReceiptSigner.isAuthentic(receipt.put("user", "other"), publicKey)).isFalse();
    }
  }

  @Test
  void logsOrdersAndDeletionsWithTheirUserAndWithoutIds() throws Exception {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      runOrder("'reference':'r','ids':['qzpatient']");
      cluster
          .send(0, ADMIN, "DELETE", "/db" + databaseCount + "?erase_registry=true", "")
          .expectStatus(200);
    } finally {
      System.setErr(standardError);
    }
    String members = ",'user':'admin','database':'db" + databaseCount + "'";
    assertThat(log.toString(UTF_8).replace('"', '\''))
        .contains(
            "'erasure_order'" + members,
            "'delete_database'" + members + ",'erase_registry':'true','status':200")
        .doesNotContain("qzpatient");
  }

  private void savePatients(List<String> patients) throws Exception {
    String documents =
        IntStream.range(0, patients.size())
            .mapToObj(index -> "{'_id':'" + index + "','patient':'" + patients.get(index) + "'}")
            .collect(joining(","));
    sendRequest("POST", "_bulk_docs", "{'docs':[" + documents + "]}", 201);
  }

  /** Returns the receipt once the purges are saved. */
  private JsonNode runOrder(String members) throws Exception {
    String orderId =
        sendRequest("POST", "_erasures", "{" + members + "}", 202).path("id").asString();
    while (true) {
      JsonNode receipt = sendRequest("GET", "_erasures/" + orderId, "", 200);
      if (!receipt.path("state").asString().equals("running")) {
        return receipt;
      }
      Thread.sleep(20);
    }
  }

  private List<String> listIds() throws Exception {
    return sendRequest("GET", "_all_docs", "", 200).findValuesAsString("id");
  }

  private List<String> listReferences(String query) throws Exception {
    return sendRequest("GET", "_erasures" + query, "", 200).findValuesAsString("reference");
  }

  private JsonNode sendRequest(String method, String path, String body, int expectedStatus)
      throws Exception {
    return cluster
        .send(0, ADMIN, method, "/db" + databaseCount + "/" + path, body.replace('\'', '"'))
        .expectStatus(expectedStatus);
  }
}
