package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static io.purgedb.node.SampleData.createRevision;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.http.Json;
import io.purgedb.selector.Selector;
import java.math.BigInteger;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The content that release 0.3.0 added to {@link SampleData}. */
final class ThirdReleaseData {
  private static final int PARTITION_COUNT = 8;
  private static final String SELECTOR = "{\"patient\":\"p1\"}";

  /** Sibling leaves, enough for several leaf pages. */
  private static final List<String> PAGED_BRANCHES =
      "0123456789abcd".chars().mapToObj(digit -> (char) digit + "f").toList();

  private final LocalCluster cluster;
  private final SampleData covered;
  private final SampleData suppressed;
  private final SampleData partitioned;
  private final SampleData deleted;

  ThirdReleaseData(LocalCluster cluster) {
    this.cluster = cluster;
    covered = new SampleData(cluster, "covered");
    suppressed = new SampleData(cluster, "suppressed");
    partitioned = new SampleData(cluster, "partitioned");
    deleted = new SampleData(cluster, "deleted");
  }

  void writeAll() throws Exception {
    writeDeletedDatabase();
    writeSelectorOrder();
    writeCovers();
    writePartitions();
  }

  void checkAll(boolean hasLegacyEntry) throws Exception {
    checkDeletedDatabase();
    checkSuppressionEntry(hasLegacyEntry);
    checkReceipt();
    checkCovers();
    checkPartitions();
  }

  private void writeDeletedDatabase() throws Exception {
    cluster.createDatabase(deleted.database());
    deleted.storeLeaf("purged", "ba", 201);
    purgeRevision(deleted, "purged", "ba");
    deleted.sendRequest("DELETE", "", "", 200);
  }

  private void checkDeletedDatabase() throws Exception {
    deleted.sendRequest("GET", "", "", 404);
    cluster.createDatabase(deleted.database());
    deleted.storeLeaf("purged", "ba", 403);
    deleted.storeLeaf("other", "ba", 201);
  }

  private void writeSelectorOrder() throws Exception {
    cluster.createDatabase(suppressed.database());
    suppressed.storeLeaf("matched", "a", ",'patient':'p1'", 201);
    suppressed.storeLeaf("superseded", "a", ",'patient':'p1'", 201);
    suppressed.storeLeaf("superseded", "ba", 201);
    suppressed.storeLeaf("fenced", "a", 201);
    suppressed.submitOrder(
        "{'selector':%s,'reference':'case 20','standing':false}".formatted(SELECTOR), "erased");
    // Only the fence history of this leaf shows that its parent was superseded after the order.
    suppressed.storeLeaf("fenced", "ba", 201);
  }

  private void checkSuppressionEntry(boolean hasLegacyEntry) throws Exception {
    assertThat(suppressed.readResource("_all_docs").findValuesAsString("id"))
        .containsExactly("fenced", "superseded");
    suppressed.verifyCopies(1);
    suppressed.storeLeaf("superseded", "ca", ",'patient':'p1'", 403);
    suppressed.storeLeaf("superseded", "da", ",'patient':'p2'", 201);
    suppressed.storeLeaf("fenced", "ca", ",'patient':'p1'", hasLegacyEntry ? 201 : 403);
  }

  private void checkReceipt() throws Exception {
    String orderId = suppressed.readResource("_erasures").at("/erasures/0/id").asString();
    ObjectNode receipt = (ObjectNode) suppressed.readResource("_erasures/" + orderId);
    JsonNode receiptKey = cluster.sendGet(0, ADMIN, "/_receipt_key").expectStatus(200);
    assertThat(ReceiptSigner.isAuthentic(receipt, receiptKey.path("public_key").asString()))
        .isTrue();
    assertThat(receipt.path("user").asString()).isEqualTo("admin");
    DigestKey key = DigestKey.parseHex(receipt.path("digest_key").asString());
    assertThat(receipt.path("target_digest").asString())
        .isEqualTo(key.digestTargets(key.multiplyIds(BigInteger.ONE, List.of("matched"))));
    assertThat(receipt.path("selector_digest").asString())
        .isEqualTo(key.digestSelector(Selector.parseExact(Json.parse(SELECTOR.getBytes(UTF_8)))));
  }

  /** Writes a closed epoch, each kind of exact cover, and leaf pages. */
  private void writeCovers() throws Exception {
    cluster.createDatabase(covered.database());
    covered.storeLeaf("closed", "ba", 201);
    purgeRevision(covered, "closed", "ba");
    covered.storeLeaf("named", "cba", 201);
    purgeRevision(covered, "named", "ba");
    for (String digits : PAGED_BRANCHES) {
      covered.storeLeaf("paged", digits, ",'branch':'%s'".formatted(digits), 201);
    }
    covered.storeLeaf("paged", "ef", 201);
    purgeRevision(covered, "paged", "ef");
  }

  private void checkCovers() throws Exception {
    assertThat(covered.readResource("paged?open_revs=all").findValuesAsString("branch"))
        .containsExactlyInAnyOrderElementsOf(PAGED_BRANCHES);
    covered.verifyCopies(1);
    covered.storeLeaf("paged", "ef", 403);
    covered.storeLeaf("paged", "aef", 403);
    covered.storeLeaf("paged", "bdf", 201);
    covered.storeLeaf("named", "dba", 403);
    covered.storeLeaf("named", "dcba", 201);
    covered.storeLeaf("closed", "cba", 403);
    assertThat(covered.sendRequest("PUT", "closed", "{}", 201).path("rev").asString())
        .startsWith("3-");
  }

  private void writePartitions() throws Exception {
    partitioned.sendRequest("PUT", "?partitioned=true&q=4", "", 201);
    partitioned.sendRequest("PUT", "_design/search", "{'nouveau':{'text':{'fields':['*']}}}", 201);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      partitioned.sendRequest("PUT", "clinic" + index + ":visit", "{'text':'fever'}", 201);
    }
    checkPartitions();
  }

  private void checkPartitions() throws Exception {
    assertThat(partitioned.readResource("").at("/props/partitioned").asBoolean()).isTrue();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      String id = "clinic" + index + ":visit";
      assertThat(partitioned.readResource(id).path("text").asString()).isEqualTo("fever");
      for (String query : List.of("/_all_docs", "/_design/search/_nouveau/text?q=fever")) {
        JsonNode result = partitioned.readResource("_partition/clinic" + index + query);
        assertThat(result.findValuesAsString("id")).containsExactly(id);
      }
    }
  }

  private static void purgeRevision(SampleData database, String id, String digits)
      throws Exception {
    database.sendRequest(
        "POST", "_purge", "{'%s':['%s']}".formatted(id, createRevision(digits)), 201);
  }
}
