package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.Receipt.State;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Selector;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Orders that share audits, rewrites and scans. */
class ConcurrentOrderTest {
  private static final int ORDER_COUNT = 40;

  private final Set<String> erasedReferences = new HashSet<>();
  private ErasureFixture fixture;

  @SeededTest
  void eachOrderOfAStreamIsErasedOnlyOnceItsBytesAreGone(long seed) {
    startCluster(seed);
    RandomGenerator random = fixture.scheduler.createRandom();
    for (int index = 0; index < ORDER_COUNT; index++) {
      submitOrder(random.nextInt(3), index, random.nextInt(3) == 0);
      fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(400)));
      checkErasedOrders();
    }
    waitUntilAllAreErased();
  }

  @SeededTest
  void blockedOrdersNameTheStoppedNodeAndSurviveTheirCoordinator(long seed) {
    startCluster(seed);
    fixture.getNode(2).crashProcess();
    IntStream.range(0, ORDER_COUNT).forEach(index -> submitOrder(0, index, index % 8 == 0));
    fixture.runForSeconds(20);
    assertThat(listReceipts())
        .hasSize(ORDER_COUNT)
        .allMatch(
            receipt ->
                receipt
                    .owed()
                    .contains(new Obligation(2, Obligation.Task.RESPOND, null, receipt.shards())));
    fixture.getNode(0).crashProcess();
    fixture.restartNode(0);
    fixture.restartNode(2);
    waitUntilAllAreErased();
  }

  @SeededTest
  void selectorAboveALimitFailsNoOtherOrderOfItsScan(long seed) {
    startCluster(seed);
    fixture.saveDocument("long", "{\"notes\":\"" + "a".repeat(60_000) + "\"}");
    List<ErasureService.Scope> scopes =
        Stream.concat(
                Stream.of(
                    "{\"notes\":{\"$regex\":\"b{900}c{900}\"}}",
                    "{\"patient\":{\"$exists\":true}}"),
                IntStream.range(0, 6).mapToObj(ConcurrentOrderTest::formatBody))
            .map(ConcurrentOrderTest::createScope)
            .toList();
    fixture.callErasures(
        0,
        service ->
            Futures.collectAll(
                scopes.stream()
                    .map(
                        scope -> service.submitOrder(fixture.getDatabase(), scope, "case", "admin"))
                    .toList()));
    fixture.runForSeconds(60);
    assertThat(listReceipts())
        .filteredOn(receipt -> receipt.state() == State.FAILED)
        .extracting(Receipt::purgedCount)
        .containsExactly(0L, 0L);
    assertThat(
            IntStream.range(0, ORDER_COUNT)
                .filter(index -> fixture.readDocument(formatMarker(index)).leaves().isEmpty()))
        .containsExactly(0, 1, 2, 3, 4, 5);
  }

  @SeededTest
  void scanAndPrepareUseTheCurrentPlacementAfterEveryCopyHasMoved(long seed) {
    fixture = new ErasureFixture(seed, 1, 3);
    fixture.saveDocument(formatMarker(0), formatBody(0));
    DatabaseInfo former = fixture.getDatabase();
    IntStream.range(0, 3).forEach(nodeId -> fixture.moveCopies(nodeId, nodeId + 3));
    ErasureService.Scope scope =
        new ErasureService.SelectorScope(Selector.parseExact(formatBody(0).getBytes(UTF_8)));

    String orderId =
        fixture
            .callErasures(3, service -> service.submitOrder(former, scope, "case", "admin"))
            .id();
    fixture.runForSeconds(8);

    assertThat(
            fixture.callErasures(3, service -> service.readReceipt(former, orderId)).purgedCount())
        .isOne();
  }

  private void startCluster(long seed) {
    fixture = new ErasureFixture(seed, 3);
    IntStream.range(0, ORDER_COUNT)
        .forEach(index -> fixture.saveDocument(formatMarker(index), formatBody(index)));
    fixture.runForSeconds(5);
  }

  private void submitOrder(int nodeId, int index, boolean usesSelector) {
    ErasureService.Scope scope =
        usesSelector
            ? createScope(formatBody(index))
            : new ErasureService.IdScope(List.of(formatMarker(index)));
    fixture.callErasures(
        nodeId, service -> service.submitOrder(fixture.getDatabase(), scope, "" + index, "admin"));
  }

  private void waitUntilAllAreErased() {
    for (int pollCount = 0;
        erasedReferences.size() < ORDER_COUNT && pollCount < 1200;
        pollCount++) {
      fixture.scheduler.runFor(Duration.ofMillis(100));
      checkErasedOrders();
    }
    assertThat(listReceipts()).filteredOn(receipt -> receipt.state() != State.ERASED).isEmpty();
    assertThat(erasedReferences).hasSize(ORDER_COUNT);
  }

  private void checkErasedOrders() {
    for (Receipt receipt : listReceipts()) {
      if (receipt.state() == State.ERASED && erasedReferences.add(receipt.reference())) {
        assertThat(fixture.findNodesWithMarker(formatMarker(Integer.parseInt(receipt.reference()))))
            .as("%s", receipt)
            .isEmpty();
      }
    }
  }

  private List<Receipt> listReceipts() {
    return fixture.callErasures(
        1, service -> service.listReceipts(fixture.getDatabase(), null, ReceiptFilter.NONE, 100));
  }

  private static ErasureService.Scope createScope(String selector) {
    return new ErasureService.SelectorScope(
        Selector.parseExact(selector.getBytes(UTF_8)), 5, true, Duration.ZERO);
  }

  private static String formatBody(int index) {
    return "{\"patient\":\"" + formatMarker(index) + "\"}";
  }

  private static String formatMarker(int index) {
    return "qz" + index + "patient";
  }
}
