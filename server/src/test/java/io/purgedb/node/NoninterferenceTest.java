package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.node.RandomQueries.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A user's responses to random queries do not change when only documents change that it may not
 * read. All documents share one shard. The property {@code noninterference.seed} selects other
 * queries and documents.
 */
final class NoninterferenceTest extends SingleNodeTestBase {
  private static final long SEED = Long.getLong("noninterference.seed", 1);
  private static final int QUERY_COUNT = 300;
  private static final String PARTITION_PATH = "/_partition/c1";

  /** A duration, and the sequences and sizes of the shard. */
  private static final String SHARD_MEMBERS = "execution_time_ms|seq|last_seq|update_seq";

  private RandomQueries generator;

  @BeforeEach
  void defineIndexes() throws Exception {
    generator = new RandomQueries(SEED);
    sendJson(
        "PUT",
        "/_security",
        "{'members':{'roles':['staff']},'partitions':{'readers':['read:{partition}']}}",
        200);
    putDocument("/_design/app", RandomQueries.DESIGN_DOCUMENT);
    for (String fields : List.of("'code'", "'code','age'", "'_id','age'", "'tags.[]'")) {
      sendJson("POST", "/_index", "{'index':{'fields':[" + fields + "]}}", 200);
    }
    writeDocuments(
        IntStream.range(0, 30).mapToObj(index -> "c1:r" + index).toList(),
        id -> generator.createDocument(id, false));
  }

  @Test
  void otherPartitionsChangeNoResponse() throws Exception {
    Map<String, String> reader = cluster.createUser("reader", "read:c1");
    List<String> hiddenIds =
        IntStream.range(0, 120)
            .mapToObj(index -> List.of("c0", "c2", "c10", "c").get(index % 4) + ":r" + index)
            .toList();
    List<Query> queries = generator.createQueries(PARTITION_PATH, hiddenIds, QUERY_COUNT);

    assertUnchangedResponses(reader, queries, hiddenIds, 8, SHARD_MEMBERS);
  }

  @Test
  void onlyASelectorOrderThatCoversAPartitionChangesItsPurgeDiff() throws Exception {
    Map<String, String> reader = cluster.createUser("device", "read:c1");
    String path = PARTITION_PATH + "/_purge_diff";
    String body = "{'c1:unused':[{'start':1,'ids':['%s'],'doc':null}]}".formatted("0".repeat(32));

    saveSelectorOrder("/_partition/c2");
    assertThat(sendAs(reader, "POST", path, body).expectStatus(200).propertyNames()).isEmpty();

    saveSelectorOrder(PARTITION_PATH);
    assertThat(sendAs(reader, "POST", path, body).expectStatus(200).propertyNames())
        .containsExactly("c1:unused");
  }

  private void saveSelectorOrder(String prefix) throws Exception {
    String order = "{'reference':'case','selector':{'patient':'p1'}}";
    String id = sendJson("POST", prefix + "/_erasures", order, 202).path("id").stringValue();
    String path = prefix + "/_erasures/" + id;
    while (sendJson("GET", path, "", 200).path("state").stringValue().equals("running")) {
      Thread.sleep(20);
    }
  }

  @Test
  void blockedDocumentsChangeNoResponse() throws Exception {
    Map<String, String> member = cluster.createUser("member", "staff");
    sendJson("PUT", "/_legal_holds/case", "{'selector':{'isHidden':true},'block_reads':true}", 201);
    List<String> hiddenIds =
        IntStream.range(0, 120).mapToObj(index -> "c1:r" + index + "h").toList();
    List<Query> queries = new ArrayList<>();
    for (String prefix : List.of("", PARTITION_PATH)) {
      queries.addAll(generator.createQueries(prefix, hiddenIds, QUERY_COUNT / 2));
    }

    // The manual lets `pending` tell whether a change follows.
    assertUnchangedResponses(member, queries, hiddenIds, 1, SHARD_MEMBERS + "|pending");
  }

  @Test
  void blockedDocumentChangesNoDocumentCount() throws Exception {
    Map<String, String> member = cluster.createUser("auditor", "staff");
    sendJson("PUT", "/_legal_holds/case", "{'selector':{'isHidden':true},'block_reads':true}", 201);
    List<Integer> expectedCounts = readDocumentCounts(member);
    assertThat(expectedCounts).allMatch(count -> count >= 30);

    putDocument("/c1:hidden", "{'isHidden':true}");
    sendAs(member, "GET", "/c1:hidden", "").expectStatus(403);

    assertThat(readDocumentCounts(member)).isEqualTo(expectedCounts);
    JsonNode info = sendAs(member, "GET", "/_design/app/_nouveau_info/text", "").expectStatus(200);
    assertThat(info.at("/search_index/num_docs").isNull()).isTrue();
  }

  private List<Integer> readDocumentCounts(Map<String, String> user) throws Exception {
    List<Integer> counts = new ArrayList<>();
    for (String path : List.of("", PARTITION_PATH)) {
      counts.add(sendAs(user, "GET", path, "").expectStatus(200).path("doc_count").intValue());
    }
    return counts;
  }

  /** The map functions exceed a limit on the first {@code failureCount} of {@code hiddenIds}. */
  private void assertUnchangedResponses(
      Map<String, String> user,
      List<Query> queries,
      List<String> hiddenIds,
      int failureCount,
      String ignoredNames)
      throws Exception {
    Pattern ignored = Pattern.compile("\"(" + ignoredNames + ")\":(\"[^\"]*\"|\\d+)");
    List<String> expected = new ArrayList<>();
    for (Query query : queries) {
      expected.add(sendQuery(user, query, ignored));
    }
    assertThat(expected)
        .filteredOn(each -> each.contains("c1:r"))
        .hasSizeGreaterThan(queries.size() / 3);

    writeDocuments(hiddenIds.subList(0, failureCount), generator::createUnmappableDocument);
    writeDocuments(
        hiddenIds.subList(failureCount, hiddenIds.size()),
        id -> generator.createDocument(id, true));

    for (int index = 0; index < queries.size(); index++) {
      assertThat(sendQuery(user, queries.get(index), ignored))
          .as("seed %d: %s", SEED, queries.get(index))
          .isEqualTo(expected.get(index));
    }
  }

  private String sendQuery(Map<String, String> user, Query query, Pattern ignored)
      throws Exception {
    LocalCluster.Reply reply = sendAs(user, "POST", query.path(), query.body());
    // Status 503 is a legal answer while an index opens or the node is busy.
    while (reply.getStatus() == 503) {
      Thread.sleep(20);
      reply = sendAs(user, "POST", query.path(), query.body());
    }
    return reply.getStatus() + ignored.matcher(reply.response().body().strip()).replaceAll("");
  }

  private void writeDocuments(List<String> ids, UnaryOperator<String> createDocument)
      throws Exception {
    String documents = ids.stream().map(createDocument).collect(Collectors.joining(","));
    assertThat(
            sendJson("POST", "/_bulk_docs", "{'docs':[" + documents + "]}", 201)
                .findValues("error"))
        .isEmpty();
  }
}
