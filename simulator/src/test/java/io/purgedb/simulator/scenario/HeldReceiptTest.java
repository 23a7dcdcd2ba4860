package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.Receipt.State;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the receipt of an order states while legal holds retain its targets, and afterwards. */
class HeldReceiptTest extends RestoreTestBase {
  @SeededTest
  void releaseOfOneHoldEndsTheStateHeldUntilItsTargetsAreErased(long seed) {
    startCluster(seed);
    saveDocument("a", null, "{\"notes\":\"qzreleased\"}");
    saveDocument("b", null, "{}");
    placeHold("first", List.of("a"), null);
    placeHold("second", List.of("b"), null);
    String orderId = submitOrder(new ErasureService.IdScope(List.of("a", "b")));
    assertThat(fixture.waitForState(orderId, State.HELD).retainedCount()).isEqualTo(2);
    cluster.network.isolate(2);
    fixture.excludedNode = cluster.nodes.get(2);

    releaseHold("first");
    scheduler.runFor(Duration.ofSeconds(20));

    Receipt saved = readReceipt(orderId);
    assertThat(saved.state()).isEqualTo(State.SAVED);
    assertThat(saved.heldAt()).isNull();
    assertThat(saved.owed()).extracting(Obligation::node).contains(2);
    cluster.network.heal();
    Receipt held = fixture.waitForState(orderId, State.HELD);
    assertThat(held.state()).isEqualTo(State.HELD);
    assertThat(held.retainedCount()).isEqualTo(1);
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText("qzreleased"));
  }

  @Test
  void runningReceiptCountsNoRetainedTargetAsPurged() {
    startCluster(1);
    saveDocument("0", null, "{}");
    placeHold("case", List.of("0"), null);
    List<String> ids = IntStream.range(0, 4096 + 512).mapToObj(String::valueOf).toList();
    String orderId = submitOrder(new ErasureService.IdScope(ids));

    Receipt receipt = readReceipt(orderId);
    for (; receipt.state() == State.RUNNING; receipt = readReceipt(orderId)) {
      assertThat(receipt.purgedCount()).isLessThan(4096);
    }

    assertThat(receipt.purgedCount()).isEqualTo(ids.size() - 1);
    assertThat(receipt.retainedCount()).isEqualTo(1);
  }

  @SeededTest
  void releaseOfAHoldWaitsForAFailedOrderThatTheListOfHeldOrdersHas(long seed) {
    startCluster(seed);
    saveDocument("a", null, MATCH);
    RestoreFixture.Backup backup = restores.takeBackup();
    placeHold("case", List.of("a"), null);
    String orderId = submitOrder(new ErasureService.SelectorScope(parseSelector(MATCH), 1, true));
    fixture.waitForState(orderId, State.HELD);
    restores.restoreBackup(backup);
    fixture.waitForState(orderId, State.FAILED);

    ReceiptFilter filter = new ReceiptFilter(null, Set.of(State.SAVED, State.HELD));
    List<Receipt> waiting =
        callErasures(erasures -> erasures.listReceipts(cluster.getDatabase(), null, filter, 10));
    releaseHold("case");

    assertThat(waiting).extracting(Receipt::id).containsExactly(orderId);
    assertThat(readRevisions("a")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orderWaitsForTheMetadataOfEveryNodeIfItsHoldHadAPlainSelector(boolean isPlain) {
    startCluster(1);
    saveDocument("witness", null, MATCH);
    placeHold(
        "case",
        List.of(),
        parseSelector(isPlain ? "{\"_id\":{\"$beginsWith\":\"witness\"}}" : MATCH));
    String orderId = submitOrder(new ErasureService.IdScope(List.of("witness")));
    fixture.waitForState(orderId, State.HELD);
    SimulatedNode laggingNode = cluster.nodes.get(2);
    laggingNode.metadata.setConnected(false);

    releaseHold("case");
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(readReceipt(orderId).state()).isEqualTo(isPlain ? State.SAVED : State.ERASED);
    laggingNode.metadata.setConnected(true);
    fixture.waitUntilErased(orderId);
  }

  private static Selector parseSelector(String json) {
    return Selector.parseExact(json.getBytes(UTF_8));
  }

  private String submitOrder(ErasureService.Scope scope) {
    return callErasures(erasures -> erasures.submitOrder(cluster.getDatabase(), scope, "", ""))
        .id();
  }

  private Receipt readReceipt(String orderId) {
    return callErasures(erasures -> erasures.readReceipt(cluster.getDatabase(), orderId));
  }

  private void placeHold(String name, List<String> ids, Selector selector) {
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest(name, "", "admin", false, ids, selector, null);
    callErasures(erasures -> openHolds(erasures).placeHold(cluster.getDatabase(), request));
  }

  private void releaseHold(String name) {
    boolean hasPurgedTargets =
        callErasures(erasures -> openHolds(erasures).releaseHold(cluster.getDatabase(), name));
    assertThat(hasPurgedTargets).isTrue();
  }

  private LegalHoldService openHolds(ErasureService erasures) {
    SimulatedNode node = cluster.nodes.getFirst();
    return new LegalHoldService(node.getWorkers().getFirst().getLoop(), node.metadata, erasures);
  }

  private <T> T callErasures(Function<ErasureService, CompletableFuture<T>> request) {
    SimulatedNode node = cluster.nodes.getFirst();
    return scheduler.await(node.call(() -> request.apply(fixture.getErasures(node))));
  }
}
