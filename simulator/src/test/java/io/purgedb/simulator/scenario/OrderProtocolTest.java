package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.Receipt.State;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.scenario.OrderSteps.Step;
import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders whose owner is delayed or crashes at a chosen step of the protocol. */
class OrderProtocolTest {
  private static final String SELECTOR = "{\"qzfield\":\"qzvalue\"}";
  private static final int SHARD_COUNT = 3;
  private static final int POLL_ORDER_METHOD_ID = 187;

  private ErasureFixture fixture;
  private List<String> ids;

  /** The node that runs the batches while it is reachable. */
  private int ownerId;

  private int otherId;

  @SeededTest
  void orderIsSavedWithoutAnOwnerThatCrashesAtAnyStep(long seed) {
    for (Step step : Step.values()) {
      startCluster(seed);
      CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, step);
      ErasureService.Scope scope = createScope(SELECTOR, ids.size(), seed % 2 == 0, Duration.ZERO);
      String orderId = submitOrder(ownerId, scope, false);
      waitUntilHeld(resumption);

      fixture.getNode(ownerId).crashProcess();

      assertThat(waitForState(orderId, State.SAVED).purgedCount())
          .as("%s", step)
          .isEqualTo(ids.size());
      assertThat(countPurged(ids)).isEqualTo(ids.size());
      ids.forEach(id -> assertThat(writeDocument(id, "{}")).isEqualTo(201));
      fixture.restartNode(ownerId);
      waitForState(orderId, State.ERASED);
      assertThat(fixture.findNodesWithMarker("qzvalue")).as("%s", step).isEmpty();
      assertThat(countPurged(ids)).isZero();
    }
  }

  @SeededTest
  void matchThatIsSavedAfterTheScanIsACountedTarget(long seed) {
    startCluster(seed);
    String orderId = submitOrderAndSaveMatchAfterScan(ids.size() + 1);

    assertThat(waitForState(orderId, State.SAVED).purgedCount()).isEqualTo(ids.size() + 1);
    assertThat(fixture.readDocument("late").leaves()).isEmpty();
    assertThat(writeDocument("late", "{}")).isEqualTo(403);
  }

  @SeededTest
  void orderThatExceedsItsBoundInPrepareHasNoEffect(long seed) {
    startCluster(seed);
    String orderId = submitOrderAndSaveMatchAfterScan(ids.size());

    Receipt receipt = waitForState(orderId, State.FAILED);

    assertThat(receipt.error()).contains("max_matches");
    assertThat(receipt.standing()).isFalse();
    assertThat(countPurged(ids) + countPurged(List.of("late")))
        .isEqualTo(receipt.purgedCount())
        .isZero();
    assertThat(writeDocument("later", SELECTOR)).isEqualTo(201);
  }

  @SeededTest
  void holdCountsOnlyTheDocumentsThatAnOverlappingOrderRetains(long seed) {
    for (Step step : List.of(Step.AFTER_SCAN, Step.AFTER_PREPARE, Step.BEFORE_APPLY)) {
      startCluster(seed);
      CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, step);
      String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
      waitUntilHeld(resumption);
      fixture.scheduler.schedule(Duration.ofSeconds(2).toNanos(), () -> resumption.complete(null));
      SimulatedNode node = fixture.getNode(otherId);
      LegalHoldService.HoldRequest request =
          new LegalHoldService.HoldRequest("case", "", "admin", seed % 2 == 0, ids, null, null);

      LegalHoldService.PlacedHold placed =
          fixture.callErasures(
              otherId,
              service ->
                  new LegalHoldService(
                          node.getWorkers().getFirst().getLoop(), node.metadata, service)
                      .placeHold(fixture.getDatabase(), request));

      fixture.scheduler.runUntil(() -> resumption.isDone());
      fixture.runForSeconds(2);
      assertThat(readReceipt(orderId).savedAt()).isNotNull();
      assertThat(placed.hold().matchedCount())
          .as("%s", step)
          .isEqualTo(ids.size() - countPurged(ids));
      assertThat(fixture.getDatabase().getHolds().findHold("case")).isEqualTo(placed.hold());
    }
  }

  @SeededTest
  void releaseCancelsAnUndecidedOrderThatLostItsRecord(long seed) {
    startCluster(seed);
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.AFTER_PREPARE);
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(resumption);
    fixture.saveEdit(otherId, new Edit.PurgeAll(HiddenIds.createId("erasure/receipt/" + orderId)));
    fixture.saveEdit(
        otherId, new Edit.PurgeAll(HiddenIds.createId("erasure/open/" + orderId + "/order")));

    Receipt receipt = releaseOrder(otherId, orderId);

    fixture.runForSeconds(10);
    assertThat(countPurged(ids)).isZero();
    assertThat(writeDocument("match", SELECTOR)).isEqualTo(201);
    assertThat(receipt.state()).isEqualTo(State.FAILED);
    // A released rule would exempt the new match, and a restore would omit the earlier ones.
    assertThat(fixture.readDocument("match").getWinner().exemptions()).isEmpty();
  }

  @SeededTest
  void undecidedOrderDelaysOnlyMatchingWrites(long seed) {
    startCluster(seed);
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.AFTER_PREPARE);
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(resumption);

    assertThat(writeDocument("match", SELECTOR)).isEqualTo(503);
    assertThat(writeDocument("other", "{}")).isEqualTo(201);
    assertThat(countPurged(ids)).isZero();
    assertThatThrownBy(() -> releaseOrder(otherId, orderId)).hasMessageContaining("running");
    resumption.complete(null);
    waitForState(orderId, State.SAVED);
    assertThat(writeDocument("match", SELECTOR)).isEqualTo(403);
  }

  @Test
  void expectedFailureUndecidedOrderAnswersAMatchWhileAnotherShardIsUnavailable() {
    startCluster(1);
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.BEFORE_PREPARE);
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(resumption);
    String id =
        IntStream.range(0, 100)
            .mapToObj(index -> "match" + index)
            .filter(each -> getShardIndex(each) != 0)
            .findFirst()
            .orElseThrow();

    // The step of shard 0 does not return, as if it had no quorum.
    fixture.runForSeconds(60);

    int status = writeDocument(id, SELECTOR);
    KnownBugs.expectFailure("J26", () -> assertThat(status).isIn(201, 403));
    resumption.complete(null);
    waitForState(orderId, State.SAVED);
    assertThat(writeDocument(id, SELECTOR)).isEqualTo(403);
  }

  private int getShardIndex(String id) {
    DatabaseInfo database = fixture.getDatabase();
    return database.getShard(database.computeKey(id.getBytes(UTF_8))).index();
  }

  @SeededTest
  void secondOwnerDecidesTheOpenBatchBeforeItPreparesAnother(long seed) {
    startCluster(seed);
    CompletableFuture<Void> first = fixture.steps.holdStep(ownerId, Step.AFTER_PREPARE);
    String firstId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(first);

    String secondId = submitOrderToSecondOwner();

    assertThat(waitForState(secondId, State.SAVED).purgedCount()).isOne();
    assertThat(readReceipt(firstId).purgedCount()).isEqualTo(ids.size());
    assertThat(fixture.steps.listSteps(otherId))
        .filteredOn(step -> step == Step.BEFORE_PREPARE || step == Step.AFTER_APPLY)
        .containsExactly(
            Step.BEFORE_PREPARE, Step.AFTER_APPLY, Step.BEFORE_PREPARE, Step.AFTER_APPLY);
  }

  @SeededTest
  void formerOwnerCannotCancelAnEnforcedOrder(long seed) {
    startCluster(seed);
    CompletableFuture<Void> first = fixture.steps.holdStep(ownerId, Step.AFTER_PREPARE);
    fixture.steps.exceedBoundInNextPrepare();
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(first);
    CompletableFuture<Void> second = fixture.steps.holdStep(otherId, Step.AFTER_APPLY);
    submitOrderToSecondOwner();
    waitUntilHeld(second);

    first.complete(null);
    fixture.runForSeconds(1);
    second.complete(null);

    assertThat(waitForState(orderId, State.ERASED).purgedCount()).isEqualTo(ids.size());
    assertThat(writeDocument("match", SELECTOR)).isEqualTo(403);
  }

  @SeededTest
  void delayedApplyRetainsDocumentsThatWereCreatedAfterTheRelease(long seed) {
    startCluster(seed);
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.BEFORE_APPLY);
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(resumption);
    waitForState(submitOrderToSecondOwner(), State.SAVED);
    releaseOrder(otherId, orderId);
    ids.forEach(id -> assertThat(writeDocument(id, SELECTOR)).isEqualTo(201));

    resumption.complete(null);

    waitForState(orderId, State.ERASED);
    assertThat(countPurged(ids)).isZero();
  }

  @SeededTest
  void orderIsNotSavedWhileOnlyOneCopyHasItsDecision(long seed) {
    startCluster(seed);
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.BEFORE_APPLY);
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitUntilHeld(resumption);

    fixture.network.isolate(ownerId);
    resumption.complete(null);
    fixture.runForSeconds(20);

    assertThat(fixture.steps.listSteps(ownerId)).doesNotContain(Step.AFTER_APPLY);
    assertThat(waitForState(orderId, State.SAVED).purgedCount())
        .isEqualTo(countPurged(ids))
        .isEqualTo(ids.size());
  }

  @SeededTest
  void orderByIdsRefusesItsIdsUntilItIsReleased(long seed) {
    startCluster(seed);
    List<String> targetIds = List.of(ids.getFirst(), "unknown");
    String orderId = submitOrder(ownerId, new ErasureService.IdScope(targetIds), true);

    assertThat(waitForState(orderId, State.ERASED).standingScope())
        .isEqualTo(Receipt.StandingScope.TARGETS);
    for (String id : targetIds) {
      assertThatThrownBy(() -> fixture.saveDocument(id, "{}")).hasMessageContaining(orderId);
    }

    Receipt released = releaseOrder(otherId, orderId);

    assertThat(released.standing()).isFalse();
    assertThat(released.releasedBy()).isEqualTo("officer");
    targetIds.forEach(id -> assertThat(writeDocument(id, "{}")).isEqualTo(201));
    assertThat(releaseOrder(ownerId, orderId)).isEqualTo(released);
  }

  @SeededTest
  void idStaysRefusedUntilEachOfItsOrdersIsReleased(long seed) {
    startCluster(seed);
    ErasureService.Scope scope = new ErasureService.IdScope(ids.subList(0, 1));
    String standingId = submitOrder(ownerId, scope, true);
    waitForState(submitOrder(otherId, scope, false), State.SAVED);
    waitForState(standingId, State.SAVED);

    assertThat(writeDocument(ids.getFirst(), "{}")).isEqualTo(403);
    releaseOrder(otherId, standingId);
    assertThat(writeDocument(ids.getFirst(), "{}")).isEqualTo(201);
  }

  @SeededTest
  void releaseReachesEveryShardAfterItsNodeCrashes(long seed) {
    startCluster(seed);
    String orderId = submitOrder(ownerId, createScope(SELECTOR), true);
    waitForState(orderId, State.ERASED);
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.BEFORE_RELEASE);
    fixture.callErasures(
        ownerId,
        service ->
            completedFuture(service.releaseOrder(fixture.getDatabase(), orderId, "officer")));
    waitUntilHeld(resumption);
    assertThat(readReceipt(orderId).standing()).isTrue();

    fixture.getNode(ownerId).crashProcess();
    fixture.runForSeconds(30);

    assertThat(readReceipt(orderId).releasedBy()).isEqualTo("officer");
    ids.forEach(id -> assertThat(writeDocument(id, SELECTOR)).isEqualTo(201));
  }

  @SeededTest
  void onlyTheTargetsOfAnErasedLeavesOnlyOrderStand(long seed) {
    startCluster(seed);
    String orderId =
        submitOrder(ownerId, createScope(SELECTOR, ids.size(), true, Duration.ZERO), true);

    assertThat(waitForState(orderId, State.ERASED).standingScope())
        .isEqualTo(Receipt.StandingScope.TARGETS);

    assertThat(fixture.findNodesWithMarker("qzvalue")).isEmpty();
    assertThat(writeDocument(ids.getFirst(), "{}")).isEqualTo(403);
    assertThat(writeDocument("match", SELECTOR)).isEqualTo(201);
  }

  @SeededTest
  void orderWhosePathCrossesAnArrayHasNoEffect(long seed) {
    startCluster(seed);
    fixture.saveDocument("array", "{\"qzids\":[{\"value\":\"MRN1\"}]}");
    fixture.saveDocument("object", "{\"qzids\":{\"value\":\"MRN1\"}}");
    String selector = "{\"qzids.value\":\"MRN1\"}";
    boolean isLeavesOnly = seed % 2 == 0;

    assertThatThrownBy(
            () ->
                submitOrder(
                    otherId, createScope(selector, 9, isLeavesOnly, Duration.ofSeconds(5)), true))
        .hasMessageContaining("{\"qzids\":{\"$elemMatch\":{\"value\":CONDITION}}}");
    String orderId =
        submitOrder(otherId, createScope(selector, 9, isLeavesOnly, Duration.ZERO), true);

    assertThat(waitForState(orderId, State.FAILED).error())
        .contains("$elemMatch")
        .doesNotContain("qzids");
    assertThat(countPurged(List.of("array", "object"))).isZero();
  }

  private void startCluster(long seed) {
    fixture = new ErasureFixture(seed, SHARD_COUNT);
    ids = fixture.saveDocuments("visit", 20, SELECTOR);
    fixture.saveDocument("second", "{\"second\":1}");
    DatabaseInfo database = fixture.getDatabase();
    List<Integer> holderIds = database.placement().get((int) (database.id() % SHARD_COUNT));
    ownerId = holderIds.getFirst();
    otherId = holderIds.get(1);
  }

  private String submitOrderAndSaveMatchAfterScan(int maxMatchCount) {
    CompletableFuture<Void> resumption = fixture.steps.holdStep(ownerId, Step.AFTER_SCAN);
    String orderId =
        submitOrder(ownerId, createScope(SELECTOR, maxMatchCount, false, Duration.ZERO), true);
    waitUntilHeld(resumption);
    assertThat(writeDocument("late", SELECTOR)).isEqualTo(201);
    resumption.complete(null);
    return orderId;
  }

  private String submitOrderToSecondOwner() {
    fixture.network.setFilter(
        (_, targetId, message) ->
            targetId != ownerId || Scenario.getMethodId(message) != POLL_ORDER_METHOD_ID);
    return submitOrder(otherId, createScope("{\"second\":1}"), true);
  }

  /** Also lets the other shards finish the step. */
  private void waitUntilHeld(CompletableFuture<Void> resumption) {
    fixture.scheduler.runUntil(() -> resumption.getNumberOfDependents() > 0);
    fixture.scheduler.runFor(Duration.ofMillis(200));
  }

  private static ErasureService.Scope createScope(String selector) {
    return createScope(selector, 100, false, Duration.ZERO);
  }

  private static ErasureService.Scope createScope(
      String selector, int maxMatchCount, boolean isLeavesOnly, Duration countTimeout) {
    return new ErasureService.SelectorScope(
        Selector.parseExact(selector.getBytes(UTF_8)), maxMatchCount, isLeavesOnly, countTimeout);
  }

  private String submitOrder(int nodeId, ErasureService.Scope scope, boolean isStanding) {
    ErasureService.Order order = new ErasureService.Order(scope, "case 17", "admin", isStanding);
    return fixture
        .callErasures(nodeId, service -> service.submitOrder(fixture.getDatabase(), order))
        .id();
  }

  private Receipt releaseOrder(int nodeId, String orderId) {
    return fixture.callErasures(
        nodeId, service -> service.releaseOrder(fixture.getDatabase(), orderId, "officer"));
  }

  private Receipt readReceipt(String orderId) {
    return fixture.callErasures(
        otherId, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  /** An erased order also counts as saved. */
  private Receipt waitForState(String orderId, State state) {
    Set<State> expectedStates = state == State.SAVED ? Set.of(state, State.ERASED) : Set.of(state);
    Receipt receipt = readReceipt(orderId);
    for (int pollCount = 0;
        !expectedStates.contains(receipt.state()) && pollCount < 1200;
        pollCount++) {
      fixture.scheduler.runFor(Duration.ofMillis(100));
      receipt = readReceipt(orderId);
    }
    assertThat(receipt.state()).as("%s", receipt).isIn(expectedStates);
    return receipt;
  }

  /** Returns the status of one attempt to create the document. */
  private int writeDocument(String id, String body) {
    Edit edit =
        new Edit.Update(
            id.getBytes(UTF_8), null, new Content(false, body.getBytes(UTF_8), new byte[0]));
    return fixture.callNode(
        otherId,
        () ->
            fixture
                .getNode(otherId)
                .getDocuments()
                .edit(fixture.getDatabase(), edit)
                .handle(
                    (_, failure) ->
                        failure == null
                            ? 201
                            : ((DatabaseException) DatabaseException.unwrap(failure)).getStatus()));
  }

  private long countPurged(List<String> documentIds) {
    return documentIds.stream()
        .map(
            id ->
                fixture.callNode(
                    otherId,
                    () ->
                        fixture
                            .getNode(otherId)
                            .getDocuments()
                            .read(fixture.getDatabase(), id.getBytes(UTF_8), false)))
        .filter(document -> document.leaves().isEmpty())
        .count();
  }
}
