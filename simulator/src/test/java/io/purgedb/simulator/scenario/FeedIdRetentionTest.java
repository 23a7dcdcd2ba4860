package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.coordinator.erasure.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An order delivers the ids without a revision to the purge feed, and stores none of them. */
class FeedIdRetentionTest {
  private static final int PROPOSE_METHOD_ID = 1;
  private static final String CONSUMER = "cache";

  private ErasureFixture fixture;

  @SeededTest
  void orderIsNotErasedWhileAnotherOrderStoresItsId(long seed) {
    fixture = new ErasureFixture(seed, 3);
    var cursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    blockPurgesOfNewDocument("blocked");
    submitOrder("qzpatient", "blocked");
    String orderId = submitOrder("qzpatient");

    for (int secondCount = 0; readState(orderId) != Receipt.State.ERASED; secondCount++) {
      assertThat(secondCount).isLessThan(120);
      if (secondCount == 40) {
        fixture.network.setFilter((_, _, _) -> true);
      }
      var previous = cursor;
      var next =
          fixture
              .callFeed(1, feed -> feed.readBatch(fixture.getDatabase(), CONSUMER, previous, 100))
              .cursor();
      fixture.callFeed(
          1,
          feed ->
              feed.commitCheckpoint(fixture.getDatabase(), CONSUMER, next).thenApply(_ -> true));
      cursor = next;
      fixture.runForSeconds(1);
    }

    assertThat(fixture.findNodesWithMarker("qzpatient")).isEmpty();
  }

  @SeededTest
  void stalledOrderRetainsNoIdThatItsConsumerHasCommitted(long seed) {
    fixture = new ErasureFixture(seed, 3);
    if (seed % 2 == 0) {
      fixture.purgeDocuments(1, List.of("qzpatient"));
      fixture.runForSeconds(30);
    }
    var cursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    blockPurgesOfNewDocument("blocked");
    String orderId = submitOrder("qzpatient", "blocked");
    if (seed % 4 < 2) {
      fixture.getNode(1).crashProcess();
      fixture.restartNode(1);
    }

    List<String> deliveredIds = new ArrayList<>();
    for (int secondCount = 0; secondCount < 90; secondCount++) {
      var previous = cursor;
      var batch =
          fixture.callFeed(
              1, feed -> feed.readBatch(fixture.getDatabase(), CONSUMER, previous, 100));
      deliveredIds.addAll(batch.ids());
      fixture.callFeed(
          1,
          feed ->
              feed.commitCheckpoint(fixture.getDatabase(), CONSUMER, batch.cursor())
                  .thenApply(_ -> true));
      cursor = batch.cursor();
      fixture.runForSeconds(1);
    }

    assertThat(readState(orderId)).isEqualTo(Receipt.State.RUNNING);
    assertThat(deliveredIds).contains("qzpatient");
    assertThat(fixture.findNodesWithMarker("qzpatient")).isEmpty();
  }

  private void blockPurgesOfNewDocument(String id) {
    fixture.saveDocument(id, "{}");
    long idHash = fixture.getDatabase().computeKey(id.getBytes(UTF_8)).low();
    String text = new String(ByteBuffer.allocate(Long.BYTES).putLong(idHash).array(), ISO_8859_1);
    fixture.network.setFilter(
        (_, _, message) ->
            Scenario.getMethodId(message) != PROPOSE_METHOD_ID
                || !new String(message, ISO_8859_1).contains(text));
  }

  private String submitOrder(String... ids) {
    ErasureService.Scope scope = new ErasureService.IdScope(List.of(ids));
    return fixture
        .callErasures(1, service -> service.submitOrder(fixture.getDatabase(), scope, "", ""))
        .id();
  }

  private Receipt.State readState(String orderId) {
    return fixture
        .callErasures(1, service -> service.readReceipt(fixture.getDatabase(), orderId))
        .state();
  }
}
