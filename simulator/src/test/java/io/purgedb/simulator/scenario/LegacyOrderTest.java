package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.SimulatedFileSystem;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unfinished orders as earlier releases stored them. The JSON has ' for each double quote. */
class LegacyOrderTest {
  private static final String ORDER_ID = "01a31c5e0f2b0001c09a5e33b8f0";
  private static final int RESERVE_BYTES = 1 << 20;
  private static final String BODY = "{\"qzfield\":\"qzvalue\"}";
  private static final String SELECTOR = "'{\\'qzfield\\':\\'qzvalue\\'}'";

  private ErasureFixture fixture;

  @BeforeEach
  void startCluster() {
    fixture = new ErasureFixture(1, 2, 1, RESERVE_BYTES);
    fixture.saveDocuments("qzvisit", 3, BODY);
  }

  @Test
  void orderByIdsPurgesOnlyItsStoredEpochs() {
    fixture.purgeDocuments(1, List.of("qzvisit2"));
    fixture.saveDocument("qzvisit2", "{}");
    DocumentKey key = fixture.readDocument("qzvisit1").key();
    byte[] keyBytes = ByteBuffer.allocate(16).putLong(key.high()).putLong(key.low()).array();

    storeOrder(
        formatReceipt("'kind':'ids','state':'running','owed':[]", 3),
        "'targets':[{'id':'qzvisit0','epoch':0},{'id':'','epoch':0,'key':'%s'},{'id':'qzvisit2','epoch':0}],'selector':null"
            .formatted(Base64.getEncoder().withoutPadding().encodeToString(keyBytes)));

    assertErased(3);
    assertThat(fixture.readDocument("qzvisit2").leaves()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'kind':'selector',", "'kind':'selector','leaves_only':false,"})
  void selectorOrderContinuesAfterItsStoredTargets(String kindMembers) {
    DigestKey key = DigestKey.deriveForOrder(fixture.getDatabase().hashKey(), ORDER_ID);

    storeOrder(
        formatReceipt(kindMembers + "'state':'running','owed':[]", 1),
        "'targets':[{'id':'qzvisit0','epoch':0}],'selector':%s,'max_match_count':3,'target_product':%s"
            .formatted(SELECTOR, key.multiplyIds(BigInteger.ONE, List.of("qzvisit0"))));

    assertThat(assertErased(3).targetDigest())
        .isEqualTo(
            key.digestTargets(
                key.multiplyIds(BigInteger.ONE, List.of("qzvisit0", "qzvisit1", "qzvisit2"))));
  }

  @Test
  void selectorOrderCountsItsStoredTargetsTowardItsBound() {
    storeOrder(
        formatReceipt("'kind':'selector','state':'running','owed':[]", 1),
        "'targets':[{'id':'qzvisit0','epoch':0}],'selector':%s,'max_match_count':2"
            .formatted(SELECTOR));

    Receipt receipt = readFinalReceipt();

    assertThat(receipt.error()).contains("max_matches");
    assertThat(receipt.purgedCount()).isOne();
    assertThat(fixture.readDocument("qzvisit1").leaves()).hasSize(1);
  }

  @Test
  void rangeThatWasComparedByCollationFailsWithoutAnEffect() {
    List<String> names = List.of("Adams", "Álvarez", "Miller");
    names.forEach(name -> fixture.saveDocument(name, "{\"name\":\"" + name + "\"}"));

    storeOrder(
        formatReceipt("'kind':'selector','state':'running','owed':[]", 0),
        "'targets':[],'selector':'%s'"
            .formatted("{'name':{'$gte':'A','$lt':'b'}}".replace("'", "\\'")));

    Receipt receipt = readFinalReceipt();
    assertThat(receipt.error()).contains("collation");
    assertThat(receipt.erasedAt()).isNotNull();
    assertThat(names).allMatch(name -> fixture.readDocument(name).leaves().size() == 1);
  }

  @Test
  void savedOrderErasesItsRetainedSelector() {
    fixture.purgeDocuments(1, List.of("qzvisit0", "qzvisit1", "qzvisit2"));

    storeSavedSelectorOrder();

    Receipt receipt = readFinalReceipt();
    assertThat(receipt.savedAt()).isEqualTo("2027-01-06T10:00:01Z");
    assertThat(receipt.erasedAt()).isNotNull();
    assertFinished(receipt, 0);
  }

  @Test
  void savedOrderFailsWithASupersededMatchOnAFullDisk() {
    fixture.purgeDocuments(1, List.of("qzvisit1", "qzvisit2"));
    Revision match = fixture.readDocument("qzvisit0").leaves().getFirst().revision();
    fixture.runForSeconds(5);
    SimulatedFileSystem disk = fixture.getNode(2).disk;
    disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES * 3 / 4);
    fixture.runForSeconds(2);
    // The revision exceeds what a repair may take from the reserve.
    byte[] body = ("{\"text\":\"" + "x".repeat(RESERVE_BYTES) + "\"}").getBytes(UTF_8);
    // Its allocation in 2 KiB segments can exceed the timeout, so the edit must be idempotent.
    fixture.saveEdit(
        1,
        new Edit.Replicate(
            "qzvisit0".getBytes(UTF_8),
            List.of(new Revision(2, 0, 1), match),
            new Content(false, body, new byte[0])));

    storeSavedSelectorOrder();

    assertOnlyRepeatedOrderIsErased();
  }

  @Test
  void savedOrderFailsWithAnUnacknowledgedMatch() {
    fixture.purgeDocuments(1, List.of("qzvisit0", "qzvisit1", "qzvisit2"));
    fixture.waitForEqualCopies();
    fixture.network.setFilter(
        (sourceId, targetId, message) ->
            sourceId != 2
                && (targetId == 2
                    || Scenario.getMethodId(message) != CopyRuleTestBase.PROPOSE_METHOD_ID));
    SimulatedNode proposer = fixture.getNode(0);
    Edit create =
        new Edit.Update(
            "unsaved".getBytes(UTF_8), null, new Content(false, BODY.getBytes(UTF_8), new byte[0]));
    proposer.call(() -> proposer.getDocuments().edit(fixture.getDatabase(), create));
    fixture.scheduler.runFor(Duration.ofMillis(100));
    fixture.getNode(2).crashProcess();
    proposer.crashProcess();
    fixture.network.setFilter((_, _, _) -> true);
    fixture.restartNode(0);
    assertThat(fixture.readDocument("unsaved").leaves()).isEmpty();

    storeSavedSelectorOrder();
    fixture.restartNode(2);

    assertOnlyRepeatedOrderIsErased();
  }

  private void assertOnlyRepeatedOrderIsErased() {
    Receipt receipt = readFinalReceipt();
    assertThat(receipt.state()).isEqualTo(Receipt.State.FAILED);
    assertThat(receipt.error()).contains("Submit the order again");

    ErasureService.Scope scope =
        new ErasureService.SelectorScope(Selector.parseExact(BODY.getBytes(UTF_8)));
    Receipt repeated =
        fixture.callErasures(
            1, service -> service.submitOrder(fixture.getDatabase(), scope, "case", "admin"));

    assertThat(readFinalReceipt(repeated.id()).state()).isEqualTo(Receipt.State.ERASED);
    assertThat(fixture.findNodesWithMarker(BODY)).isEmpty();
  }

  @Test
  void savedOrderOfTheFirstReleaseIsErased() {
    storeOrder(
        formatReceipt("'state':'saved','saved_at':'2027-01-06T10:00:01Z','owed':[]", 0),
        "'targets':[],'selector':null");

    Receipt receipt = readFinalReceipt();

    assertThat(receipt.erasedAt()).isNotNull();
    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
    assertThat(receipt.standing()).isFalse();
  }

  private void storeSavedSelectorOrder() {
    storeOrder(
        formatReceipt(
            "'kind':'selector','leaves_only':true,'state':'saved','saved_at':'2027-01-06T10:00:01Z',"
                + "'owed':[{'node':1,'task':'await_orders','consumer':null,'shards':[0]}]",
            0),
        "'targets':[],'selector':null,'search_selector':" + SELECTOR);
  }

  private static String formatReceipt(String members, int targetCount) {
    return ("{'id':'%s','reference':'case','created_at':'2027-01-06T10:00:00Z',%s,'target_count':%s,"
            + "'matched_count':%s,'purged_count':0,'shards':[0,1],'error':null}")
        .formatted(ORDER_ID, members, targetCount, targetCount);
  }

  private void storeOrder(String receipt, String members) {
    storeHiddenDocument("erasure/receipt/" + ORDER_ID, receipt);
    storeHiddenDocument(
        "erasure/open/" + ORDER_ID + "/order",
        "{'receipt':%s,%s,'since':'0','error':null}".formatted(receipt, members));
  }

  private void storeHiddenDocument(String name, String json) {
    Content content = new Content(false, json.replace('\'', '"').getBytes(UTF_8), new byte[0]);
    fixture.saveEdit(
        1, new Edit.Replicate(HiddenIds.createId(name), List.of(new Revision(1, 0, 1)), content));
  }

  private Receipt readFinalReceipt() {
    return readFinalReceipt(ORDER_ID);
  }

  private Receipt readFinalReceipt(String orderId) {
    fixture.runForSeconds(60);
    return fixture.callErasures(1, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  private Receipt assertErased(int purgedCount) {
    Receipt receipt = readFinalReceipt();
    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
    assertFinished(receipt, purgedCount);
    return receipt;
  }

  private void assertFinished(Receipt receipt, int purgedCount) {
    assertThat(receipt.purgedCount()).isEqualTo(purgedCount);
    assertThat(receipt.standing()).isFalse();
    assertThat(fixture.findNodesWithMarker("qzvalue")).isEmpty();
    assertThat(fixture.findNodesWithMarker("qzvisit0")).isEmpty();
    assertThat(fixture.saveDocument("qzvisit1", BODY).revisions()).hasSize(1);
  }
}
