package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.erasure.LegalHoldService;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.LegalHold;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Scripts the races of legal holds that the random simulation reaches rarely or never. */
class LegalHoldTest extends RestoreTestBase {
  private static final Selector SELECTOR = Selector.parseExact(MATCH.getBytes(UTF_8));

  @SeededTest
  void copiesThatLackAHoldAdmitNoPurge(long seed) {
    startCluster(seed);
    Revision revision = saveDocument("a", null, MATCH);
    cluster.nodes.subList(1, 3).forEach(node -> node.metadata.setConnected(false));
    placeHold("case", "a");

    SimulatedNode staleNode = cluster.nodes.get(1);
    CompletableFuture<EditResult> purge =
        staleNode.call(
            () ->
                staleNode
                    .getDocuments()
                    .edit(cluster.getDatabase(), new Edit.PurgeAll("a".getBytes(UTF_8))));
    scheduler.runUntil(purge::isDone);

    assertThat(purge).isCompletedExceptionally();
    assertThat(readRevisions("a")).containsExactly(revision);
  }

  @SeededTest
  void peersRefuseAPurgeThatStartedBeforeTheHold(long seed) {
    startCluster(seed);
    Revision revision = saveDocument("a", null, MATCH);
    DatabaseInfo withoutHold = cluster.getDatabase();
    SimulatedNode staleNode = cluster.nodes.get(1);
    staleNode.metadata.setConnected(false);
    placeHold("case", "a");

    CompletableFuture<EditResult> purge =
        staleNode.call(
            () ->
                staleNode.getDocuments().edit(withoutHold, new Edit.PurgeAll("a".getBytes(UTF_8))));
    scheduler.runUntil(purge::isDone);

    assertThat(readRevisions("a")).containsExactly(revision);
  }

  @SeededTest
  void orderDefersTheMatchesOfCopiesThatLackAHold(long seed) {
    startCluster(seed);
    Revision revision = saveDocument("a", null, MATCH);
    saveDocument("b", null, MATCH);
    cluster.nodes.forEach(node -> node.metadata.setConnected(false));
    LegalHold hold =
        new LegalHold(
            "case",
            "",
            "",
            "",
            false,
            1,
            HoldScope.createForIds(cluster.getDatabase().hashKey(), List.of("a")));
    cluster
        .metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(),
                LegalHoldRules.PROPERTY_PREFIX + "case",
                hold.formatJson()))
        .join();
    scheduler.schedule(
        Duration.ofSeconds(3).toNanos(),
        () -> cluster.nodes.forEach(node -> node.metadata.setConnected(true)));

    Receipt receipt = fixture.waitForState(saveSelectorOrder(), Receipt.State.HELD);

    assertThat(readRevisions("a")).containsExactly(revision);
    assertThat(readRevisions("b")).isEmpty();
    assertThat(receipt.retainedCount()).isEqualTo(1);
    assertThat(receipt.legalHolds()).containsExactly("case");
  }

  @SeededTest
  void orderPurgesARetainedTargetAfterItsLastHoldWhileANodeIsDown(long seed) {
    startCluster(seed);
    Revision revision = saveDocument("a", null, MATCH);
    placeHold("first", "a");
    placeHold("second");
    cluster.network.isolate(2);
    String orderId = saveIdOrder("a");

    releaseHold("first");
    assertThat(readRevisions("a")).containsExactly(revision);
    releaseHold("second");

    assertThat(readRevisions("a")).isEmpty();
    cluster.network.heal();
    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).purgedCount()).isEqualTo(1);
  }

  @SeededTest
  void replacementKeepsTheHeldRevisionsThatItsBackupLacks(long seed) {
    startCluster(seed);
    Revision parent = saveDocument("updated", null, "{}");
    RestoreFixture.Backup backup = restores.takeBackup();
    // The history is stemmed, so nothing relates the held revision to that of the backup.
    for (int count = 0; count < 20; count++) {
      parent = saveDocument("updated", parent, MATCH);
    }
    Revision created = saveDocument("created", null, MATCH);
    saveDocument("discarded", null, "{}");
    placeHold("case");
    String orderId = saveSelectorOrder();

    restores.restoreBackup(backup);

    assertThat(readRevisions("updated")).containsExactly(parent);
    assertThat(readRevisions("created")).containsExactly(created);
    assertThat(readRevisions("discarded")).isEmpty();
    assertThatThrownBy(() -> purgeId("created")).hasMessageContaining("`case`");
    releaseHold("case");
    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).purgedCount()).isEqualTo(2);
    assertThat(readRevisions("updated")).isEmpty();
  }

  @SeededTest
  void restoreIntoANewClusterKeepsTheHoldsAndTheRetainedTargets(long seed) {
    startCluster(seed);
    Revision revision = saveDocument("a", null, MATCH);
    saveDocument("b", null, "{}");
    placeHold("case", "a", "b");
    List<String> orderIds = List.of(saveSelectorOrder(), saveIdOrder("b"));
    RestoreFixture.Backup backup = restores.takeBackup();
    releaseHold("case");
    restores.eraseDatabase();

    restores.restoreBackup(backup);

    assertThat(readRevisions("a")).containsExactly(revision);
    assertThatThrownBy(() -> purgeId("b")).hasMessageContaining("`case`");
    releaseHold("case");
    orderIds.forEach(orderId -> fixture.waitForState(orderId, Receipt.State.ERASED));
    assertThat(readRevisions("a")).isEmpty();
    assertThat(readRevisions("b")).isEmpty();
  }

  /** Without {@code ids}, the hold has {@link #SELECTOR}. */
  private void placeHold(String name, String... ids) {
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest(
            name, "", "admin", false, List.of(ids), ids.length == 0 ? SELECTOR : null, null);
    callHoldService(holds -> holds.placeHold(cluster.getDatabase(), request));
  }

  private void releaseHold(String name) {
    boolean hasPurgedTargets =
        callHoldService(holds -> holds.releaseHold(cluster.getDatabase(), name));
    assertThat(hasPurgedTargets).isTrue();
  }

  private <T> T callHoldService(Function<LegalHoldService, CompletableFuture<T>> request) {
    SimulatedNode node = cluster.nodes.getFirst();
    return scheduler.await(
        node.call(
            () ->
                request.apply(
                    new LegalHoldService(
                        node.getWorkers().getFirst().getLoop(),
                        node.metadata,
                        fixture.getErasures(node)))));
  }
}
