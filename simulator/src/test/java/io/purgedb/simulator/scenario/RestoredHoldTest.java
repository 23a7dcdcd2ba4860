package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.erasure.LegalHoldService;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoredHoldTest extends RestoreTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAddsNoBranchOrDescendantToAHeldDocument(boolean isEdited) {
    startCluster(1);
    Revision root = saveDocument("a", null, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", saveDocument("a", root, "{\"edit\":1}"), "{\"edit\":2}");
    RestoreFixture.Backup later = restores.takeBackup();
    restores.restoreBackup(earlier);
    Revision held = isEdited ? saveDocument("a", root, "{\"evidence\":1}") : root;
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest("case", "", "admin", false, List.of("a"), null, null);
    fixture.callAnyNode(
        node ->
            new LegalHoldService(
                    node.getWorkers().getFirst().getLoop(),
                    node.metadata,
                    fixture.getErasures(node))
                .placeHold(cluster.getDatabase(), request));

    restores.restoreBackup(later);

    assertThat(readRevisions("a")).containsExactly(held);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void orderRetainsAHeldTargetThatTheRestoredBackupLacks(boolean hasSelector, boolean isReleased) {
    startCluster(1);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument("a", null, MATCH);
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest(
            "case",
            "",
            "admin",
            false,
            hasSelector ? List.of() : List.of("a"),
            hasSelector ? Selector.parseExact(MATCH.getBytes(UTF_8)) : null,
            null);
    fixture.callAnyNode(node -> openHolds(node).placeHold(cluster.getDatabase(), request));
    String orderId = saveSelectorOrder();
    fixture.waitForState(orderId, Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    fixture.callAnyNode(node -> openHolds(node).releaseHold(cluster.getDatabase(), "case"));
    restores.eraseDatabase();
    long id = restores.beginRestore(later, false);
    restores.uploadRegistry(id, later);
    restores.uploadDocuments(id, earlier);
    restores.finishRestore(id);
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.waitForState(orderId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
    if (isReleased) {
      fixture.callAnyNode(node -> openHolds(node).releaseHold(cluster.getDatabase(), "case"));
      fixture.waitForState(orderId, Receipt.State.ERASED);
    }
    restores.restoreBackup(later);

    assertThat(readRevisions("a")).isEqualTo(isReleased ? List.of() : List.of(held));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementOfAHoldRetainsAMissingTarget(boolean hasSelector) {
    RetainedTarget target = restoreWithoutHeldTarget(hasSelector);

    placeHold("replacement", hasSelector);
    releaseHold("case");
    scheduler.runFor(Duration.ofSeconds(30));
    restores.restoreBackup(target.backup());

    assertThat(readRevisions("a")).containsExactly(target.revision());
    releaseHold("replacement");
    fixture.waitForState(target.orderId(), Receipt.State.ERASED);
    assertThat(readRevisions("a")).isEmpty();
  }

  @Test
  void holdThatPrecededTheOrderAndCoveredNoTargetRetainsNoMissingOne() {
    RetainedTarget target = restoreWithoutHeldTarget(false);

    releaseHold("case");

    assertThat(fixture.waitForState(target.orderId(), Receipt.State.ERASED).error()).isNull();
  }

  @Test
  void releasedOrderForbidsWritesOfAMissingTargetUntilItsPurge() {
    RetainedTarget target = restoreWithoutHeldTarget(false);
    releaseOrder(target.orderId());

    assertRefused("a", "{}");

    releaseHold("case");
    fixture.waitForState(target.orderId(), Receipt.State.ERASED);
    assertThat(saveDocument("a", null, "{}")).isIn(readRevisions("a"));
  }

  private record RetainedTarget(String orderId, Revision revision, RestoreFixture.Backup backup) {}

  /** The hold "case" covers the target, and the hold "unrelated" covers nothing. */
  private RetainedTarget restoreWithoutHeldTarget(boolean hasSelector) {
    startCluster(1);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument("a", null, MATCH);
    placeHold("unrelated", List.of(), "{\"patient\":2}");
    placeHold("case", hasSelector);
    String orderId = saveSelectorOrder();
    fixture.waitForState(orderId, Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    releaseHold("case");
    releaseHold("unrelated");
    restores.eraseDatabase();
    long id = restores.beginRestore(later, false);
    restores.uploadRegistry(id, later);
    restores.uploadDocuments(id, earlier);
    restores.finishRestore(id);
    scheduler.runFor(Duration.ofSeconds(30));
    return new RetainedTarget(orderId, held, later);
  }

  private void placeHold(String name, boolean hasSelector) {
    placeHold(name, hasSelector ? List.of() : List.of("a"), hasSelector ? MATCH : null);
  }

  private void placeHold(String name, List<String> ids, String selector) {
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest(
            name,
            "",
            "admin",
            false,
            ids,
            selector == null ? null : Selector.parseExact(selector.getBytes(UTF_8)),
            null);
    fixture.callAnyNode(node -> openHolds(node).placeHold(cluster.getDatabase(), request));
  }

  private void releaseHold(String name) {
    fixture.callAnyNode(node -> openHolds(node).releaseHold(cluster.getDatabase(), name));
  }

  private LegalHoldService openHolds(SimulatedNode node) {
    return new LegalHoldService(
        node.getWorkers().getFirst().getLoop(), node.metadata, fixture.getErasures(node));
  }
}
