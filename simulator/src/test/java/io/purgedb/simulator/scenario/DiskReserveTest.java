package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.replication.sync.ConfirmationProtocol;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Erasure while nodes have less free space than their disk reserve. */
class DiskReserveTest {
  private static final int RESERVE_BYTES = 1 << 20;
  private static final String BODY = "{\"notes\":\"qzasthma\"}";

  /** Exceeds what a repair may take from the reserve. */
  private static final String LARGE_BODY = "{\"text\":\"" + "x".repeat(RESERVE_BYTES / 3) + "\"}";

  private ErasureFixture fixture;
  private List<String> ids;

  @SeededTest
  void orderByIdsBecomesErased(long seed) {
    startCluster(seed, 0, 1, 2);
    assertRefused(() -> fixture.saveDocument("other", "{}"));
    assertErased(new ErasureService.IdScope(ids));
  }

  @SeededTest
  void orderBySelectorBecomesErased(long seed) {
    startCluster(seed, 0, 1, 2);
    assertErased(
        new ErasureService.SelectorScope(
            Selector.parseExact(BODY.getBytes(UTF_8)), 10, true, Duration.ZERO));
  }

  @SeededTest
  void orderCannotTakeTheSpaceOfPurges(long seed) {
    startCluster(seed, 0, 1, 2);
    // An order stores about 60 bytes for each id, so this one needs half of the reserve.
    List<String> manyIds =
        IntStream.range(0, RESERVE_BYTES / 120).mapToObj(index -> "x" + index).toList();
    assertRefused(() -> submitOrder(new ErasureService.IdScope(manyIds)));
    assertErased(new ErasureService.IdScope(ids));
  }

  @Test
  void orderWhoseDecisionExceedsTheFreeSpaceIsCancelled() {
    Receipt receipt = runOrderWithManyMatches(16 << 10);

    assertThat(receipt.state()).isEqualTo(Receipt.State.FAILED);
    assertThat(receipt.error()).contains("no space");
    assertThat(receipt.purgedCount()).isZero();
    assertThat(countLeaves(ids.getFirst())).isOne();
    // A blocked rule would refuse this edit of a match.
    fixture.purgeDocuments(0, ids.subList(0, 1));
    assertThat(countLeaves(ids.getFirst())).isZero();
  }

  @Test
  void orderWhoseDecisionTakesTheLastFreeSpaceEnds() {
    Receipt receipt = runOrderWithManyMatches(RESERVE_BYTES * 3 / 4);

    assertThat(receipt.state()).isNotEqualTo(Receipt.State.RUNNING);
  }

  @SeededTest
  void copyThatMissedAWriteAdvancesItsPurgeCheckpoint(long seed) {
    startCluster(seed, 2);
    fixture.saveDocument("missed", "{}");
    fixture.purgeDocuments(0, ids.subList(0, 1));
    fixture.runForSeconds(20);

    assertThat(Scenario.getPurgeLog(fixture.getNode(0)).getRecordCount(0)).isZero();
  }

  @SeededTest
  void copyThatMissedAWriteConfirmsAnOrderByIds(long seed) {
    startCluster(seed, 2);
    fixture.saveDocument("missed", "{}");

    assertErased(new ErasureService.IdScope(ids));
    assertThat(fixture.findNodesWithMarker("qzpatient")).isEmpty();
  }

  @SeededTest
  void copyThatMissedAWriteConfirmsAnOrderBySelector(long seed) {
    startCluster(seed, 2);
    // The document exceeds what a repair may take from the reserve.
    fixture.saveDocument("missed", "{\"text\":\"" + "x".repeat(RESERVE_BYTES / 3) + "\"}");
    String orderId =
        submitOrder(new ErasureService.SelectorScope(Selector.parseExact(BODY.getBytes(UTF_8))))
            .id();
    fixture.runForSeconds(120);

    Receipt receipt =
        fixture.callErasures(0, service -> service.readReceipt(fixture.getDatabase(), orderId));

    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
  }

  @SeededTest
  void copyThatMissedAWriteFormsAQuorumForItsReadAndItsPurge(long seed) {
    startCluster(seed, 2);
    List<String> missedIds = fixture.saveDocuments("missed", 3, "{}");
    // A background scan would make the copy store the documents.
    fixture.network.setFilter(
        (_, _, message) -> Scenario.getMethodId(message) != ConfirmationProtocol.CONFIRM.id());
    fixture.getNode(1).crashProcess();

    fixture.purgeDocuments(0, missedIds.subList(0, 1));
    fixture.purgeDocuments(2, missedIds.subList(1, 2));

    assertThat(missedIds).map(this::countLeaves).containsExactly(0, 0, 1);
  }

  @SeededTest
  void readSucceedsIfItsRepairExceedsTheReserve(long seed) {
    startCluster(seed, 2);
    List<String> missedIds =
        fixture.saveDocuments("missed", 1, "{\"text\":\"" + "x".repeat(RESERVE_BYTES / 3) + "\"}");
    fixture.getNode(1).crashProcess();

    Throwable failure = catchThrowable(() -> countLeaves(missedIds.getFirst()));

    assertThat(failure == null || DatabaseException.hasStatus(failure, 503)).isTrue();
    KnownBugs.expectFailure("N81", () -> assertThat(failure).isNull());
  }

  @SeededTest
  void readOfAnAcknowledgedStateNeedsNoRepairSpace(long seed) {
    startCluster(seed, 2);
    fixture.saveDocument("missed", LARGE_BODY);
    fixture.runForSeconds(5);
    fixture.getNode(1).crashProcess();
    fixture.runForSeconds(5);

    assertThat(countLeaves("missed")).isOne();
  }

  @SeededTest
  void readOfAnAcknowledgedStateNeedsNoRepairSpaceAfterARestartOfItsHolder(long seed) {
    startCluster(seed, 2);
    fixture.saveDocument("missed", LARGE_BODY);
    fixture.runForSeconds(5);
    fixture.getNode(1).crashProcess();
    fixture.getNode(0).crashProcess();
    fixture.getNode(0).start();
    fixture.runForSeconds(5);

    assertThat(countLeaves("missed")).isOne();
  }

  @SeededTest
  void readReturnsNoUnsavedStateThatItCannotRepair(long seed) {
    startCluster(seed, 2);
    fixture.network.blockOneWay(0, 1);
    Edit edit =
        new Edit.Update(
            "missed".getBytes(UTF_8),
            null,
            new Content(false, LARGE_BODY.getBytes(UTF_8), new byte[0]));
    SimulatedNode proposer = fixture.getNode(1);
    SimulatedCopy holder = Scenario.getCopy(fixture.getNode(0));
    long sequence = holder.store().getUpdateSequence();
    var _ = proposer.call(() -> proposer.getDocuments().edit(fixture.getDatabase(), edit));
    fixture.scheduler.runUntil(() -> holder.store().getUpdateSequence() > sequence);
    proposer.cutPower();
    fixture.runForSeconds(5);

    assertThatThrownBy(() -> countLeaves("missed"))
        .matches(failure -> DatabaseException.hasStatus(failure, 503));
  }

  /** The decision of the order has about 128 KiB, and each disk has {@code freeBytes}. */
  private Receipt runOrderWithManyMatches(int freeBytes) {
    fixture = new ErasureFixture(1, 1, 0, RESERVE_BYTES);
    ids = fixture.saveDocuments("qzpatient", 4096, BODY);
    fixture.runForSeconds(30);
    fixture.cluster.nodes.forEach(
        node -> node.disk.setCapacityBytes(node.disk.getUsedBytes() + freeBytes));
    fixture.runForSeconds(2);
    String orderId =
        submitOrder(
                new ErasureService.SelectorScope(
                    Selector.parseExact(BODY.getBytes(UTF_8)), ids.size(), false, Duration.ZERO))
            .id();
    fixture.runForSeconds(30);
    return fixture.callErasures(0, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  private int countLeaves(String id) {
    return fixture
        .callNode(
            2,
            () ->
                fixture
                    .getNode(2)
                    .getDocuments()
                    .read(fixture.getDatabase(), id.getBytes(UTF_8), false))
        .leaves()
        .size();
  }

  private void startCluster(long seed, int... fullNodeIds) {
    fixture = new ErasureFixture(seed, 1, 0, RESERVE_BYTES);
    ids = fixture.saveDocuments("qzpatient", 3, BODY);
    fixture.runForSeconds(5);
    for (int nodeId : fullNodeIds) {
      SimulatedFileSystem disk = fixture.getNode(nodeId).disk;
      disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES * 3 / 4);
    }
    fixture.runForSeconds(2);
  }

  private Receipt submitOrder(ErasureService.Scope scope) {
    return fixture.callErasures(
        0, service -> service.submitOrder(fixture.getDatabase(), scope, "case 17", "admin"));
  }

  private void assertErased(ErasureService.Scope scope) {
    String orderId = submitOrder(scope).id();
    fixture.runForSeconds(120);
    Receipt receipt =
        fixture.callErasures(0, service -> service.readReceipt(fixture.getDatabase(), orderId));
    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
    assertThat(fixture.findNodesWithMarker("qzasthma")).isEmpty();
  }

  private static void assertRefused(ThrowingCallable request) {
    assertThatThrownBy(request).matches(failure -> DatabaseException.hasStatus(failure, 507));
  }
}
