package io.purgedb.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A database with a text index, and a model of its saved writes and purges. A request that gets no
 * verdict is repeated; the first verdict must agree with the model.
 */
public final class TestDatabase {
  private static final String DESIGN_ID = "_design/search";
  private static final int QUERY_LIMIT = 200;

  private final String path = "/test-" + UUID.randomUUID();
  private final Map<String, TestDocument> liveById = new TreeMap<>();
  private final Map<String, List<TestDocument>> historyById = new TreeMap<>();
  private int writeCount;

  private TestDatabase() {}

  /** Creates a database with 8 shards, and waits until every node answers queries of it. */
  public static TestDatabase createDatabase(TestCluster cluster) {
    return createDatabase(cluster.getEndpoints(), 8);
  }

  public static TestDatabase createDatabase(List<HttpEndpoint> endpoints, int shardCount) {
    return createDatabase(endpoints, shardCount, /* isPartitioned= */ false);
  }

  public static TestDatabase createDatabase(
      List<HttpEndpoint> endpoints, int shardCount, boolean isPartitioned) {
    TestDatabase database = new TestDatabase();
    // 412 and 409 follow an attempt that took effect without a verdict.
    createResource(
        endpoints.getFirst(),
        database.path + "?q=" + shardCount + "&partitioned=" + isPartitioned,
        Map.of(),
        412);
    Object design = Map.of("nouveau", Map.of("text", Map.of("fields", List.of("*"))));
    createResource(endpoints.getFirst(), database.getPath(DESIGN_ID), design, 409);
    for (HttpEndpoint endpoint : endpoints) {
      Polling.waitUntil(
          "the index on " + endpoint.getUrl(),
          () -> endpoint.sendRequest("GET", database.getQueryPath("*:*"), null),
          reply -> reply.status() == 200);
    }
    return database;
  }

  public static void createResource(
      HttpEndpoint endpoint, String path, Object body, int existsStatus) {
    Reply reply =
        Polling.waitUntil(
            "a status below 500", () -> endpoint.sendRequest("PUT", path, body), Reply::isDefinite);
    assertThat(reply.status()).as("%s", reply).isIn(201, existsStatus);
  }

  public String getName() {
    return path.substring(1);
  }

  /** Returns the path of a document or endpoint of this database. */
  public String getPath(String suffix) {
    return path + "/" + suffix;
  }

  public String getQueryPath(String query) {
    return getPath(DESIGN_ID + "/_nouveau/text?limit=" + QUERY_LIMIT + "&q=" + query);
  }

  /** Creates the documents {@code <idPrefix>0} to {@code <idPrefix><count - 1>}. */
  public List<TestDocument> createDocuments(TestNode node, String idPrefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> saveDocument(node, idPrefix + index))
        .toList();
  }

  public List<TestDocument> updateDocuments(TestNode node, List<TestDocument> documents) {
    return documents.stream().map(document -> saveDocument(node, document.id())).toList();
  }

  /** Updates the document if it is live, and otherwise creates it. */
  public TestDocument saveDocument(TestNode node, String id) {
    String term = "term" + writeCount++;
    Map<String, String> body = new HashMap<>(Map.of("notes", term));
    TestDocument live = liveById.get(id);
    if (live != null) {
      body.put("_rev", live.revision());
    }
    TestDocument document = new TestDocument(id, node.putDocument(getPath(id), body), term);
    liveById.put(id, document);
    historyById.computeIfAbsent(id, _ -> new ArrayList<>()).add(document);
    return document;
  }

  /** Purges the documents in one request that names their revisions. */
  public void purgeDocuments(TestNode node, List<TestDocument> documents) {
    Map<String, Object> body = new TreeMap<>();
    documents.forEach(document -> body.put(document.id(), List.of(document.revision())));
    sendPurge(node, body);
  }

  /** Purges the documents in one request with {@code "*"}. */
  public void purgeAllRevisions(TestNode node, List<TestDocument> documents) {
    Map<String, Object> body = new TreeMap<>();
    documents.forEach(document -> body.put(document.id(), "*"));
    sendPurge(node, body);
  }

  /** Removes from the model the documents that an erasure order has purged. */
  public void recordErasure(List<TestDocument> documents) {
    documents.forEach(document -> liveById.remove(document.id()));
  }

  private void sendPurge(TestNode node, Map<String, Object> body) {
    node.sendUntilDefinite("POST", getPath("_purge"), body).expectStatus(201);
    liveById.keySet().removeAll(body.keySet());
  }

  /** Requests a compaction of every reachable copy, and waits for its end. */
  public void compactCopies(TestNode node) {
    node.sendUntilDefinite("POST", getPath("_compact"), Map.of()).expectStatus(202);
    Polling.waitUntil(
        "the end of the compaction",
        () -> node.sendUntilDefinite("GET", path, null).expectStatus(200),
        info -> !info.required("compact_running").booleanValue());
  }

  /**
   * Asserts that listings, the change feed, queries and reads through each of {@code nodes} return
   * exactly the live revisions. Reads come last, since they repair the copies that they consult.
   */
  public void assertContent(List<TestNode> nodes) {
    List<String> expectedRows = liveById.values().stream().map(TestDatabase::formatRow).toList();
    for (TestNode node : nodes) {
      assertRows(node, getQueryPath("*:*"), "hits", "/rev", expectedRows);
      assertRows(node, getPath("_all_docs"), "rows", "/value/rev", expectedRows);
      assertRows(node, getPath("_changes"), "results", "/changes/0/rev", expectedRows);
    }
    for (TestNode node : nodes) {
      historyById.forEach((id, history) -> assertDocument(node, id, history));
    }
  }

  private void assertDocument(TestNode node, String id, List<TestDocument> history) {
    TestDocument live = liveById.get(id);
    Reply reply = node.sendUntilDefinite("GET", getPath(id + "?conflicts=true"), null);
    if (live == null) {
      assertThat(reply.expectStatus(404).path("reason").asString()).isEqualTo("missing");
    } else {
      assertThat(reply.expectStatus(200))
          .as(reply.request())
          .isEqualTo(JsonMapper.shared().valueToTree(live.toJson()));
    }
    for (TestDocument revision : history) {
      boolean isLive = revision.equals(live);
      node.sendUntilDefinite("GET", getPath(id + "?rev=" + revision.revision()), null)
          .expectStatus(isLive ? 200 : 404);
      List<String> expectedHits = isLive ? List.of(formatRow(revision)) : List.of();
      assertRows(node, getQueryPath(revision.term()), "hits", "/rev", expectedHits);
    }
  }

  private static void assertRows(
      TestNode node, String path, String arrayName, String revisionPointer, List<String> expected) {
    Reply reply = node.sendUntilDefinite("GET", path, null);
    JsonNode body = reply.expectStatus(200);
    List<String> actual =
        body.required(arrayName)
            .valueStream()
            .filter(row -> !row.required("id").stringValue().equals(DESIGN_ID))
            .map(
                row ->
                    row.required("id").stringValue()
                        + " "
                        + row.requiredAt(revisionPointer).stringValue())
            .toList();
    assertThat(actual).as(reply.request()).containsExactlyInAnyOrderElementsOf(expected);
    if (body.has("total_hits")) {
      assertThat(body.get("total_hits").asInt())
          .as(reply.request())
          .isEqualTo(body.get(arrayName).size());
    }
  }

  private static String formatRow(TestDocument document) {
    return document.id() + " " + document.revision();
  }
}
