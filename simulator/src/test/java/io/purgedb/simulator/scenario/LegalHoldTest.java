package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Scripts the races of legal holds that the random simulation reaches rarely or never. */
class LegalHoldTest extends RestoreTestBase {
  private static final Selector SELECTOR = Selector.parseExact(MATCH.getBytes(UTF_8));

  private int holdNodeId;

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
    // The first copy of this shard scans it, and its node runs the batch.
    DatabaseInfo database = cluster.getDatabase();
    int shardIndex = (int) (database.id() % database.getShardCount());
    SimulatedNode staleNode = cluster.nodes.get(database.placement().get(shardIndex).getFirst());
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(String::valueOf)
            .filter(
                id ->
                    database.getShard(database.computeKey(id.getBytes(UTF_8))).index()
                        == shardIndex)
            .toList();
    Revision revision = saveDocument(ids.get(0), null, MATCH);
    saveDocument(ids.get(1), null, MATCH);
    staleNode.execute(() -> fixture.getErasures(staleNode));
    staleNode.metadata.setConnected(false);
    SimulatedNode node = cluster.nodes.get((staleNode.id + 1) % 3);
    holdNodeId = node.id;
    placeHold("case", ids.get(0));
    scheduler.schedule(
        Duration.ofSeconds(20).toNanos(), () -> staleNode.metadata.setConnected(true));

    String orderId =
        scheduler
            .await(
                node.call(
                    () ->
                        fixture
                            .getErasures(node)
                            .submitOrder(
                                cluster.getDatabase(),
                                new ErasureService.SelectorScope(SELECTOR),
                                "",
                                "")))
            .id();
    Receipt receipt = fixture.waitForState(orderId, Receipt.State.HELD);

    assertThat(readRevisions(ids.get(0))).containsExactly(revision);
    assertThat(readRevisions(ids.get(1))).isEmpty();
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
  void receiptNamesAHoldThatIsPlacedAfterItsOrder(long seed) {
    startCluster(seed);
    saveDocument("a", null, MATCH);
    placeHold("first", "a");
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);

    placeHold("second");

    scheduler.runFor(Duration.ofSeconds(3));
    assertThat(fixture.waitForState(orderId, Receipt.State.HELD).legalHolds())
        .containsExactly("first", "second");
  }

  @SeededTest
  void targetOfAReleasedOrderAcceptsNoWriteBeforeItsPurge(long seed) {
    startCluster(seed);
    Revision revision = saveDocument("a", null, MATCH);
    placeHold("case", "a");
    String orderId = seed % 2 == 0 ? saveIdOrder("a") : saveSelectorOrder();
    releaseOrder(orderId);
    assertThatThrownBy(() -> saveDocument("a", revision, "{}")).hasMessageContaining("`case`");

    // The order polls the holds once a second, so the edit usually precedes its purge.
    cluster.metadata.submit(
        new MetadataCommand.SetDatabaseProperty(
            cluster.getDatabase().id(), LegalHoldRules.PROPERTY_PREFIX + "case", null));
    assertThatThrownBy(() -> saveDocument("a", revision, "{}"))
        .matches(failure -> DatabaseException.hasStatus(failure, 409));
    Revision created = saveDocument("a", null, "{}");

    fixture.waitForState(orderId, Receipt.State.ERASED);
    assertThat(readRevisions("a")).containsExactly(created);
  }

  @SeededTest
  void onlyTheFirstShardStoresTheDeferredTargetsOfOtherShards(long seed) {
    startCluster(seed);
    IntStream.range(0, 20).forEach(index -> saveDocument("visit" + index, null, MATCH));
    placeHold("case");
    saveSelectorOrder();

    RestoreFixture.Backup backup = restores.takeBackup();
    assertThat(listDeferredKeys(backup.rules().getFirst())).hasSize(20);
    assertOnlyOwnDeferredKeys(backup.rules().subList(1, backup.rules().size()));
    releaseHold("case");
    restores.eraseDatabase();

    // The backup has read the other shards before the order.
    restores.restoreBackup(
        new RestoreFixture.Backup(
            backup.source(), backup.number(), backup.rules().subList(0, 1), backup.states()));

    List<RuleBatch> restoredRules = restores.takeBackup().rules();
    assertOnlyOwnDeferredKeys(restoredRules.subList(1, restoredRules.size()));
    assertThat(IntStream.range(0, 20))
        .allMatch(index -> readRevisions("visit" + index).size() == 1);
  }

  @SeededTest
  void holdCoversTheTombstoneThatItCounts(long seed) {
    startCluster(seed);
    saveEdit(
        new Edit.Update(
            "p1-a".getBytes(UTF_8), saveDocument("p1-a", null, "{}"), Content.TOMBSTONE));
    Selector selector =
        Selector.parseExact(
            "{\"_id\":{\"$beginsWith\":\"p1-\"},\"draft\":{\"$exists\":false}}".getBytes(UTF_8));
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest("case", "", "admin", false, List.of(), selector, null);

    LegalHoldService.PlacedHold placed =
        callHoldService(holds -> holds.placeHold(cluster.getDatabase(), request));

    assertThat(placed.hold().matchedCount()).isOne();
    assertThatThrownBy(() -> purgeId("p1-a")).hasMessageContaining("`case`");
  }

  @SeededTest
  void overlappingRequestsForTheSameHoldSucceed(long seed) {
    startCluster(seed);
    List<CompletableFuture<LegalHoldService.PlacedHold>> placements =
        cluster.nodes.stream()
            .map(
                node ->
                    node.call(
                        () ->
                            new LegalHoldService(
                                    node.getWorkers().getFirst().getLoop(),
                                    node.metadata,
                                    fixture.getErasures(node))
                                .placeHold(
                                    cluster.getDatabase(),
                                    new LegalHoldService.HoldRequest(
                                        "case",
                                        "",
                                        "admin" + node.id,
                                        false,
                                        List.of(),
                                        SELECTOR,
                                        null))))
            .toList();

    assertThat(placements.stream().map(placement -> scheduler.await(placement).hold()).toList())
        .containsOnly(cluster.getDatabase().getHolds().findHold("case"));
  }

  private void assertOnlyOwnDeferredKeys(List<RuleBatch> batches) {
    for (RuleBatch batch : batches) {
      assertThat(listDeferredKeys(batch))
          .allMatch(key -> cluster.getDatabase().getShard(key).index() == batch.shardIndex());
    }
  }

  private static List<DocumentKey> listDeferredKeys(RuleBatch batch) {
    return batch.rules().stream().flatMap(rule -> rule.deferredTargets().keys().stream()).toList();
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
  void restoreOmitsAnEarlierMatchOfAFormerlyRetainedTarget(long seed) {
    startCluster(seed);
    RestoreFixture.Backup empty = restores.takeBackup();
    saveDocument("a", null, MATCH);
    RestoreFixture.Backup earlier = restores.takeBackup();
    restores.restoreBackup(empty);
    saveDocument("a", null, "{\"patient\":1,\"again\":true}");
    placeHold("case", "a");
    String orderId = saveSelectorOrder();
    releaseHold("case");
    fixture.waitForState(orderId, Receipt.State.ERASED);
    releaseOrder(orderId);
    Revision laterRevision = saveDocument("a", null, MATCH);
    RestoreFixture.Backup later = restores.takeBackup();

    restores.restoreBackup(later);
    assertThat(readRevisions("a")).containsExactly(laterRevision);

    assertThat(restores.restoreBackup(earlier, "a").keptIds()).isEmpty();
    assertThat(readRevisions("a")).isEmpty();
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

  @SeededTest
  void orderKeepsItsTargetsIfAnAcceptedMetadataLossDropsTheirHolds(long seed) {
    startCluster(seed);
    List<String> ids = List.of("a", "b");
    ids.forEach(id -> saveDocument(id, null, MATCH));
    ClusterMetadata stateWithoutHolds = cluster.metadata.getCurrent();
    ids.forEach(id -> placeHold("case-" + id, id));
    String orderId = saveSelectorOrder();
    fixture.waitForState(orderId, Receipt.State.HELD);

    cluster.metadata.acceptLossSince(stateWithoutHolds);
    scheduler.runFor(Duration.ofSeconds(10));
    placeHold("case-a", "a");
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(ids).allMatch(id -> readRevisions(id).size() == 1);
    placeHold("case-b", "b");
    ids.forEach(id -> releaseHold("case-" + id));
    fixture.waitForState(orderId, Receipt.State.ERASED);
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
    SimulatedNode node = cluster.nodes.get(holdNodeId);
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
