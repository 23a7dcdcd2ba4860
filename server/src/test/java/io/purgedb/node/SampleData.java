package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The content of the archives of {@link FormatCompatibilityTest}. Released archives never change,
 * so a check of added content must skip those that predate it.
 *
 * @param database the database of this instance's requests
 */
record SampleData(LocalCluster cluster, String database) {
  /** The database with the content that release 0.2.0 added. */
  private static final String ERASED_DATABASE = "erased";

  private static final int COLD_KEY_COUNT = 24;
  private static final int SHARD_COUNT = 2;
  private static final int RECORD_COUNT = 60;
  private static final int REVS_LIMIT = 50;
  private static final int UPDATE_COUNT = 150;
  private static final String CHUNKED_ATTACHMENT = "0123456789".repeat(2_000);
  private static final String INLINE_ATTACHMENT = "A short note";
  private static final Map<String, String> MEMBER = LocalCluster.createBasicHeader("ann", "ann");

  SampleData(LocalCluster cluster) {
    this(cluster, "sample");
  }

  void writeAll() throws Exception {
    // This comes first, because a selector order compacts the logs.
    new SampleData(cluster, ERASED_DATABASE).writeErasedDatabase();
    cluster.createDatabase("_users");
    cluster.createUser("ann", "clinic");
    cluster.send(0, ADMIN, "PUT", "/sample?q=" + SHARD_COUNT, "").expectStatus(201);
    sendRequest("PUT", "_security", "{'members':{'roles':['clinic']}}", 200);
    sendRequest("PUT", "_revs_limit", String.valueOf(REVS_LIMIT), 200);
    sendRequest("PUT", "_design/search", "{'nouveau':{'text':{'fields':['*']}}}", 201);
    sendRequest(
        "POST", "_index", "{'index':{'fields':['rank','text']},'ddoc':'find','name':'rank'}", 200);
    String cursor =
        sendRequest("PUT", "_purge_consumers/mirror", "", 201).path("cursor").asString();
    sendRequest("PUT", "_local/mirror", "{'cursor':'%s'}".formatted(cursor), 201);
    for (int rank = 0; rank < RECORD_COUNT; rank++) {
      sendRequest(
          "PUT", "record" + rank, "{'rank':%d,'text':'Zoë word%d'}".formatted(rank, rank), 201);
    }
    for (String id : List.of("conflicted", "partly-purged")) {
      storeLeaf(id, "ba", 201);
      storeLeaf(id, "ca", 201);
    }
    storeLeaf("purged", "ba", 201);
    storeLeaf("recreated", "ba", 201);
    storeLeaf("deleted", "a", 201);
    sendRequest("DELETE", "deleted?rev=" + createRevision("a"), "", 200);
    String revision = sendRequest("PUT", "stemmed", "{}", 201).path("rev").asString();
    for (int count = 1; count <= UPDATE_COUNT; count++) {
      revision =
          sendRequest("PUT", "stemmed?rev=" + revision, "{'count':%d}".formatted(count), 201)
              .path("rev")
              .asString();
    }
    revision =
        sendRequest("PUT", "attached/chunked", CHUNKED_ATTACHMENT, 201).path("rev").asString();
    sendRequest("PUT", "attached/inline?rev=" + revision, INLINE_ATTACHMENT, 201);
    sendRequest(
        "POST",
        "_purge",
        "{'partly-purged':['%s'],'purged':['%s'],'recreated':'*','record0':'*'}"
            .formatted(createRevision("ca"), createRevision("ba")),
        201);
    sendRequest("PUT", "recreated", "{'text':'again'}", 201);
    // The purge consumer keeps this order at the state "saved".
    submitOrder("{'ids':['record1'],'reference':'case 17'}", "saved");
    checkAll();
  }

  void checkAll() throws Exception {
    cluster.sendGet(0, MEMBER, "/sample/record2").expectStatus(200);
    assertThat(readResource("_revs_limit").asInt()).isEqualTo(REVS_LIMIT);
    assertThat(readResource("").path("doc_del_count").asInt()).isEqualTo(1);
    assertThat(readResource("_all_docs?include_docs=true").path("rows")).hasSize(RECORD_COUNT + 5);
    assertThat(readResource("_changes").path("results")).hasSize(RECORD_COUNT + 6);

    assertThat(readResource("conflicted?conflicts=true").at("/_conflicts/0").asString())
        .isEqualTo(createRevision("ba"));
    assertThat(readResource("partly-purged?open_revs=all").findValuesAsString("_rev"))
        .containsExactly(createRevision("ba"));
    assertThat(sendRequest("GET", "deleted", "", 404).path("reason").asString())
        .isEqualTo("deleted");
    assertThat(sendRequest("GET", "purged", "", 404).path("reason").asString())
        .isEqualTo("missing");
    assertThat(readResource("recreated").path("text").asString()).isEqualTo("again");
    JsonNode history = readResource("stemmed?revs=true").path("_revisions");
    assertThat(history.path("start").asInt()).isEqualTo(UPDATE_COUNT + 1);
    assertThat(history.path("ids").size()).isBetween(REVS_LIMIT, UPDATE_COUNT);
    assertThat(cluster.sendGet(1, ADMIN, "/sample/attached/chunked").response().body())
        .isEqualTo(CHUNKED_ATTACHMENT);
    assertThat(cluster.sendGet(2, ADMIN, "/sample/attached/inline").response().body())
        .isEqualTo(INLINE_ATTACHMENT);

    assertThat(readResource("_design/search/_nouveau/text?q=zo%C3%AB").path("total_hits").asInt())
        .isEqualTo(RECORD_COUNT - 2);
    assertThat(
            sendRequest("POST", "_find", "{'selector':{'rank':{'$lt':4}},'sort':['rank']}", 200)
                .findValuesAsString("_id"))
        .containsExactly("record2", "record3");

    assertThat(readResource("_erasures").at("/erasures/0/reference").asString())
        .isEqualTo("case 17");
    for (String query : List.of("", "?limit=1", "?descending=true")) {
      JsonNode listing = readResource("_local_docs" + query);
      assertThat(listing.findValuesAsString("id")).containsExactly("_local/mirror");
      assertThat(List.of(listing.path("total_rows").asInt(), listing.path("offset").asInt()))
          .containsExactly(1, 0);
    }
    String cursor = readResource("_local/mirror").path("cursor").asString();
    assertThat(
            readResource("_purge_consumers/mirror/purges?cursor=" + cursor)
                .path("ids")
                .valueStream()
                .map(JsonNode::asString))
        .contains("partly-purged", "purged", "recreated", "record0", "record1");
    verifyCopies(SHARD_COUNT);
  }

  /** Checks that the stored covers and histories still decide edits. */
  void checkEdits() throws Exception {
    storeLeaf("partly-purged", "ca", 403);
    storeLeaf("purged", "dba", 403);
    storeLeaf("recreated", "ba", 403);
    sendRequest(
        "PUT",
        "stemmed?rev=" + readResource("stemmed").path("_rev").asString(),
        "{'text':'later'}",
        201);
    assertThat(readResource("_design/search/_nouveau/text?q=later").findValuesAsString("id"))
        .containsExactly("stemmed");
    cluster.createDatabase("later");
  }

  /** Checks the content that release 0.2.0 added. */
  void checkSecondRelease(boolean isLegacy) throws Exception {
    new SampleData(cluster, ERASED_DATABASE).checkErasedDatabase(isLegacy);
  }

  /** Leaves cold keys, a finished and an unfinished selector order, and an advanced feed cursor. */
  private void writeErasedDatabase() throws Exception {
    cluster.createDatabase(database);
    for (int index = 0; index < COLD_KEY_COUNT; index++) {
      storeLeaf("cold" + index, "ba", 201);
    }
    submitOrder(
        "{'selector':{'_id':{'$gte':'cold'}},'leaves_only':true,'reference':'case 18'}", "erased");
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      while (listStoreFileNames(nodeId).stream().noneMatch(name -> name.endsWith(".registry"))) {
        Thread.sleep(20);
      }
    }

    String cursor =
        sendRequest("PUT", "_purge_consumers/mirror", "", 201).path("cursor").asString();
    storeLeaf("consumed", "a", 201);
    sendRequest("POST", "_purge", "{'consumed':'*'}", 201);
    cursor =
        readResource("_purge_consumers/mirror/purges?cursor=" + cursor).path("cursor").asString();
    sendRequest("PUT", "_local/mirror", "{'cursor':'%s'}".formatted(cursor), 201);
    sendRequest("PUT", "matched", "{'patient':'p1'}", 201);
    sendRequest("PUT", "spared", "{'patient':'p2'}", 201);
    submitOrder("{'selector':{'patient':'p1'},'reference':'case 19'}", "saved");
  }

  private void checkErasedDatabase(boolean isLegacy) throws Exception {
    assertThat(readResource("_all_docs").findValuesAsString("id")).containsExactly("spared");
    for (int index = 0; index < COLD_KEY_COUNT; index++) {
      storeLeaf("cold" + index, "ba", 403);
    }
    JsonNode receipts = readResource("_erasures");
    assertThat(receipts.findValuesAsString("kind")).containsExactly("selector", "selector");
    assertThat(receipts.findValuesAsString("state"))
        .containsExactly(isLegacy ? "failed" : "saved", "erased");
    assertThat(receipts.findValuesAsString("matched_count"))
        .containsExactly("1", String.valueOf(COLD_KEY_COUNT));

    String cursor = readResource("_local/mirror").path("cursor").asString();
    assertThat(Base64.getUrlDecoder().decode(cursor)[0]).isGreaterThanOrEqualTo((byte) 2);
    JsonNode batch = readResource("_purge_consumers/mirror/purges?cursor=" + cursor);
    assertThat(batch.path("ids").valueStream().map(JsonNode::asString)).contains("matched");
    verifyCopies(1);

    sendRequest("DELETE", "_purge_consumers/mirror", "", 200);
    while (!readResource("_erasures").at("/erasures/0/erased_at").isString()) {
      Thread.sleep(20);
    }
    waitForLatestOrder(isLegacy ? "failed" : "erased");
  }

  private List<String> listStoreFileNames(int nodeId) throws IOException {
    try (Stream<Path> paths =
        Files.list(cluster.getConfigFile(nodeId).resolveSibling("data/worker0/store"))) {
      return paths.map(path -> path.getFileName().toString()).toList();
    }
  }

  void submitOrder(String body, String expectedState) throws Exception {
    sendRequest("POST", "_erasures", body, 202);
    waitForLatestOrder(expectedState);
  }

  private void waitForLatestOrder(String expectedState) throws Exception {
    while (!readResource("_erasures").at("/erasures/0/state").asString().equals(expectedState)) {
      Thread.sleep(20);
    }
  }

  /** Reads every stored record and index of every copy. */
  void verifyCopies(int shardCount) throws Exception {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        int checkedCount = 0;
        for (String cursor = "0"; cursor != null; ) {
          JsonNode step =
              sendRequest(
                  "POST",
                  "_verify?shard=%d&node=%d&cursor=%s".formatted(shardIndex, nodeId, cursor),
                  "",
                  200);
          assertThat(step.path("differences")).isEmpty();
          checkedCount += step.path("checked_count").asInt();
          cursor = step.path("next_cursor").isNull() ? null : step.path("next_cursor").asString();
        }
        assertThat(checkedCount).isPositive();
      }
    }
  }

  /** {@code digits} has the hexadecimal digit that each revision's hash repeats, newest first. */
  static String createRevision(String digits) {
    return digits.length() + "-" + digits.substring(0, 1).repeat(32);
  }

  void storeLeaf(String id, String digits, int expectedStatus) throws Exception {
    storeLeaf(id, digits, "", expectedStatus);
  }

  /** {@code bodyMembers} has a comma before each member. */
  void storeLeaf(String id, String digits, String bodyMembers, int expectedStatus)
      throws Exception {
    String hashes =
        IntStream.range(0, digits.length())
            .mapToObj(index -> digits.substring(index, index + 1).repeat(32))
            .collect(Collectors.joining("','"));
    sendRequest(
        "PUT",
        id + "?new_edits=false",
        "{'_rev':'%s','_revisions':{'start':%d,'ids':['%s']}%s}"
            .formatted(createRevision(digits), digits.length(), hashes, bodyMembers),
        expectedStatus);
  }

  JsonNode readResource(String path) throws Exception {
    return sendRequest("GET", path, "", 200);
  }

  /** Sends {@code body} with double quotes for its single ones. Repeats a query after a 503. */
  JsonNode sendRequest(String method, String path, String body, int expectedStatus)
      throws Exception {
    boolean isQuery = method.equals("GET") || path.equals("_find") || path.startsWith("_verify");
    while (true) {
      LocalCluster.Reply reply =
          cluster.send(0, ADMIN, method, "/" + database + "/" + path, body.replace('\'', '"'));
      if (!isQuery || reply.getStatus() != 503) {
        return reply.expectStatus(expectedStatus);
      }
      Thread.sleep(20);
    }
  }
}
