package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.RestoredOrders;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.HeldLeaf;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.selector.Selector;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoredHoldTest extends HoldRestoreTestBase {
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

  /** How the restored backup differs from the held document. */
  enum RestoredState {
    PURGED_ID,
    ANCESTOR,
    OTHER_TREE
  }

  /** The registry has no leaf markers, like an export from before feature level 6. */
  @ParameterizedTest
  @CsvSource({
    "PURGED_ID,false",
    "ANCESTOR,false",
    "OTHER_TREE,false",
    "ANCESTOR,true",
    "OTHER_TREE,true"
  })
  void selectorHoldRetainsATargetWhoseHeldRevisionIsMissing(
      RestoredState state, boolean hasIdHold) {
    startCluster(1);
    RestoreFixture.Backup empty = restores.takeBackup();
    Revision root = saveDocument("a", null, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    if (state == RestoredState.PURGED_ID) {
      purgeId("a");
    } else if (state == RestoredState.OTHER_TREE) {
      restores.restoreBackup(empty);
    }
    Revision held = saveDocument("a", state == RestoredState.ANCESTOR ? root : null, MATCH);
    placeHold("case", true);
    if (hasIdHold) {
      placeHold("ids", false);
    }
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    restoreInNewDatabase(earlier, later);

    if (hasIdHold) {
      releaseHold("ids");
    }
    placeHold("replacement", true);
    releaseHold("case");
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.waitForState(orderId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
    restores.restoreBackup(later);
    assertThat(readRevisions("a")).containsExactly(held);
    releaseHold("replacement");
    fixture.waitForState(orderId, Receipt.State.ERASED);
    assertThat(readRevisions("a")).isEmpty();
  }

  @Test
  void releaseOfAHoldPurgesItsRestoredTargetWhileAnotherIsMissing() {
    startCluster(1);
    Revision intact = saveDocument("intact", null, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", null, MATCH);
    placeHold("case", true);
    placeHold("ids", List.of("intact"), null);
    String orderId = saveOrder(new ErasureService.IdScope(List.of("a", "intact")));
    fixture.waitForState(orderId, Receipt.State.HELD);
    restoreInNewDatabase(earlier, restores.takeBackup());
    assertThat(readRevisions("intact")).containsExactly(intact);

    releaseHold("ids");

    assertThat(readRevisions("intact")).isEmpty();
    assertThat(fixture.waitForState(orderId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
  }

  @Test
  void laterHoldThatCoveredNoTargetRetainsNoMissingOne() {
    startCluster(1);
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", null, MATCH);
    placeHold("case", false);
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);
    placeHold("unrelated", List.of(), "{\"patient\":2}");
    scheduler.runFor(Duration.ofSeconds(30));
    restoreInNewDatabase(earlier, restores.takeBackup());

    releaseHold("case");

    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unrelatedHoldRetainsNoTargetThatWasRevertedBeforeItsOrder(boolean isRestoredAgain) {
    startCluster(1);
    releaseOrder(saveSelectorOrder());
    Revision root = saveDocument("a", null, MATCH);
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", root, MATCH);
    restores.restoreBackup(earlier);
    placeHold("case", true);
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);
    if (isRestoredAgain) {
      restores.restoreBackup(restores.takeBackup());
    }
    placeHold("unrelated", List.of(), "{\"patient\":2}");
    scheduler.runFor(Duration.ofSeconds(30));

    releaseHold("case");

    assertThat(readRevisions("a")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void secondOrderSparesAMissingTargetUntilItsHoldEnds(boolean isByIds, boolean hasSelectorHold) {
    RetainedTarget target = restoreWithoutHeldTarget(hasSelectorHold);

    String secondId = isByIds ? saveIdOrder("a") : saveSelectorOrder();
    fixture.waitForState(secondId, isByIds ? Receipt.State.HELD : Receipt.State.ERASED);
    scheduler.runFor(Duration.ofSeconds(30));
    restores.restoreBackup(target.backup());
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(readRevisions("a")).containsExactly(target.revision());
    releaseHold("case");
    fixture.waitForState(target.orderId(), Receipt.State.ERASED);
    assertThat(fixture.waitForState(secondId, Receipt.State.ERASED).error()).isNull();
    assertThat(readRevisions("a")).isEmpty();
    restores.restoreBackup(target.backup());
    assertThat(readRevisions("a")).isEmpty();
  }

  @Test
  void secondOrderRetainsAMissingTargetAfterAPromotion() {
    restoreWithoutHeldTarget(false);
    cluster
        .metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(),
                DatabaseProperty.PROMOTION_VERSION.getPropertyName(),
                "1"))
        .join();
    scheduler.runFor(Duration.ofSeconds(30));

    String secondId = saveIdOrder("a");

    assertThat(fixture.waitForState(secondId, Receipt.State.SAVED).retainedCount()).isEqualTo(1);
  }

  @Test
  void missingTargetWithoutALeafMarkerRefusesWritesAndFurtherPurges() {
    startCluster(1);
    Revision root = saveDocument("a", null, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", root, MATCH);
    placeHold("case", true);
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);
    releaseOrder(orderId);
    restoreInNewDatabase(earlier, restores.takeBackup());

    assertThat(pushRevision("a", "{}", root)).isNull();
    assertThat(fixture.waitForState(saveIdOrder("a"), Receipt.State.SAVED).retainedCount())
        .isEqualTo(1);
  }

  @Test
  void secondOrderSparesNoIntactTargetInTheShardOfAMissingOne() {
    startCluster(1);
    DatabaseInfo database = cluster.getDatabase();
    ShardId shard = database.getShard(database.computeKey("a".getBytes(UTF_8)));
    String missingId = findIdInShard(shard.index());
    Revision root = saveDocument("a", null, MATCH);
    RestoreFixture.Backup oldest = restores.takeBackup();
    saveDocument("a", root, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument(missingId, null, "{}");
    placeHold("case", List.of("a", missingId), null);
    fixture.waitForState(
        saveOrder(new ErasureService.IdScope(List.of("a", missingId))), Receipt.State.HELD);
    restoreInNewDatabase(earlier, restores.takeBackup());
    saveSelectorOrder();

    restoreInNewDatabase(oldest, restores.takeBackup());

    assertThat(readRevisions("a")).isEmpty();
  }

  @Test
  void secondOrderOmitsAnEarlierRevisionOfATargetThatWasNeverMissing() {
    startCluster(1);
    Revision root = saveDocument("a", null, MATCH);
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", root, "{\"patient\":2}");
    placeHold("case", false);
    fixture.waitForState(saveIdOrder("a"), Receipt.State.HELD);
    saveSelectorOrder();

    restoreInNewDatabase(earlier, restores.takeBackup());

    assertThat(readRevisions("a")).isEmpty();
  }

  @Test
  void holdThatRetainedOnlyAMissingTargetDoesNotRetainItsRestoredRevision() {
    RetainedTarget target = restoreWithoutHeldTarget(false);
    placeHold("later", List.of(), "{\"patient\":3}");
    scheduler.runFor(Duration.ofSeconds(30));
    restores.restoreBackup(target.backup());
    scheduler.runFor(Duration.ofSeconds(30));

    releaseHold("case");

    assertThat(readRevisions("a")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.LEVEL_6, FeatureLevels.LEVEL_7})
  void selectorHoldRetainsARevertedTargetOfAnotherHold(int featureLevel) {
    startCluster(1);
    setFeatureLevel(featureLevel);
    Revision root = saveDocument("a", null, "{}");
    saveDocument("b", null, MATCH);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument("a", root, MATCH);
    placeHold("case", true);
    placeHold("ids", false);
    fixture.waitForState(saveSelectorOrder(), Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    restoreInNewDatabase(earlier, later);

    releaseHold("ids");
    restores.restoreBackup(later);

    assertThat(readRevisions("a")).containsExactly(held);
  }

  @Test
  void raiseOfTheFeatureLevelRecordsTheHeldLeaves() {
    startCluster(1);
    setFeatureLevel(FeatureLevels.LEVEL_6);
    saveDocument("a", null, MATCH);
    placeHold("case", false);
    fixture.waitForState(saveIdOrder("a"), Receipt.State.HELD);
    assertThat(listHeldLeaves()).isEmpty();

    setFeatureLevel(FeatureLevels.LEVEL_7);
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(listHeldLeaves()).hasSize(1);
  }

  @Test
  void restoreAtFeatureLevel6StoresNoHeldLeaf() {
    startCluster(1);
    saveDocument("a", null, MATCH);
    placeHold("case", false);
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);
    RestoreFixture.Backup backup = restores.takeBackup();
    setFeatureLevel(FeatureLevels.LEVEL_6);

    restoreInNewDatabase(backup, backup);

    assertThat(listHeldLeaves()).isEmpty();
    releaseHold("case");
    fixture.waitForState(orderId, Receipt.State.ERASED);
    assertThat(readRevisions("a")).isEmpty();
  }

  /** The first backup lacks the target, or has an earlier revision if the order had deferred it. */
  @ParameterizedTest
  @EnumSource(names = {"BEFORE_APPLY", "AFTER_APPLY"})
  void orderThatRepeatsItsPurgesRetainsAMissingTarget(OrderSteps.Step step) {
    startCluster(1);
    String id = findIdInShard(0);
    Revision root = step == OrderSteps.Step.AFTER_APPLY ? saveDocument(id, null, "{}") : null;
    saveDocument("unheld", null, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument(id, root, MATCH);
    placeHold("case", true);
    List<CompletableFuture<Void>> resumptions =
        cluster.nodes.stream().map(node -> fixture.steps.holdStep(node.id, step)).toList();
    ErasureService.Scope scope = new ErasureService.IdScope(List.of(id, "unheld"));
    String orderId =
        fixture
            .callAnyNode(
                node ->
                    fixture
                        .getErasures(node)
                        .submitOrder(cluster.getDatabase(), scope, "case 18", "admin"))
            .id();
    scheduler.runUntil(
        () -> resumptions.stream().anyMatch(each -> each.getNumberOfDependents() > 0));
    RestoreFixture.Backup later = restores.takeBackup();
    resumptions.forEach(resumption -> resumption.complete(null));
    fixture.waitForState(orderId, Receipt.State.HELD);

    restoreInNewDatabase(earlier, later);

    assertThat(fixture.waitForState(orderId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
    assertThat(readRevisions("unheld")).isEmpty();
    restores.restoreBackup(later);
    assertThat(readRevisions(id)).containsExactly(held);
    releaseHold("case");
    fixture.waitForState(orderId, Receipt.State.ERASED);
    assertThat(readRevisions(id)).isEmpty();
  }

  private String findIdInShard(int shardIndex) {
    DatabaseInfo database = cluster.getDatabase();
    return IntStream.range(0, 100)
        .mapToObj(index -> "missing" + index)
        .filter(
            id -> database.getShard(database.computeKey(id.getBytes(UTF_8))).index() == shardIndex)
        .findFirst()
        .orElseThrow();
  }

  private List<HeldLeaf> listHeldLeaves() {
    return restores.takeBackup().rules().stream()
        .flatMap(batch -> batch.rules().stream())
        .flatMap(rule -> rule.deferredTargets().heldLeaves().stream())
        .toList();
  }

  private void setFeatureLevel(int level) {
    cluster
        .metadata
        .submit(FeatureLevelCommands.createLevelChange(cluster.metadata.getCurrent(), level))
        .join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfAMissingTargetIsForbiddenUntilItsHoldEnds(boolean namesRevision) {
    RetainedTarget target = restoreWithoutHeldTarget(false);
    byte[] id = "a".getBytes(UTF_8);
    Edit purge =
        namesRevision ? new Edit.Purge(id, List.of(target.revision())) : new Edit.PurgeAll(id);

    assertThatThrownBy(() -> saveEdit(purge))
        .matches(failure -> DatabaseException.hasStatus(failure, 403))
        .hasMessageContaining(target.orderId());

    restores.restoreBackup(target.backup());
    assertThat(readRevisions("a")).containsExactly(target.revision());
    releaseHold("case");
    assertThat(saveEdit(purge).remaining()).isEmpty();
  }

  @Test
  void secondOrderSparesAMissingTargetAfterTheReleaseOfAHoldOnItsRestoredConflict() {
    startCluster(1);
    RestoreFixture.Backup empty = restores.takeBackup();
    saveDocument("a", null, "{\"patient\":2}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    restores.restoreBackup(empty);
    Revision held = saveDocument("a", null, MATCH);
    placeHold("case", true);
    fixture.waitForState(saveIdOrder("a"), Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    restoreInNewDatabase(earlier, later);
    placeHold("second", List.of(), "{\"patient\":2}");
    String secondId = saveIdOrder("a");
    fixture.waitForState(secondId, Receipt.State.HELD);

    releaseHold("second");

    assertThat(fixture.waitForState(secondId, Receipt.State.HELD).legalHolds()).contains("case");
    restores.restoreBackup(later);
    assertThat(readRevisions("a")).containsExactly(held);
    releaseHold("case");
    fixture.waitForState(secondId, Receipt.State.ERASED);
    assertThat(readRevisions("a")).isEmpty();
  }

  @Test
  void selectorOrderThatMatchesTheRestoredRevisionRetainsAMissingTarget() {
    startCluster(1);
    Revision root = saveDocument("a", null, MATCH);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument("a", root, "{\"patient\":2}");
    placeHold("case", List.of(), "{\"patient\":2}");
    fixture.waitForState(saveIdOrder("a"), Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    restoreInNewDatabase(earlier, later);

    String secondId = saveSelectorOrder();

    assertThat(fixture.waitForState(secondId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
    restores.restoreBackup(later);
    assertThat(readRevisions("a")).containsExactly(held);
    releaseHold("case");
    fixture.waitForState(secondId, Receipt.State.ERASED);
    assertThat(readRevisions("a")).isEmpty();
  }

  /** A copy of the new database gets the rule of the last order first. */
  @Test
  void laterSelectorSparesAMissingTargetThatAFurtherOrderRetainsIntact() {
    startCluster(1);
    String earlierBody = "{\"patient\":2}";
    Revision root = saveDocument("a", null, earlierBody);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument("a", root, MATCH);
    placeHold("case", false);
    saveSelectorOrder();
    RestoreFixture.Backup later = restores.takeBackup();
    restoreInNewDatabase(earlier, later);
    saveSelectorOrder();
    saveOrder(new ErasureService.SelectorScope(Selector.parseExact(earlierBody.getBytes(UTF_8))));
    RestoreFixture.Backup registry = restores.takeBackup();
    List<RuleBatch> reversedRules =
        registry.rules().stream()
            .map(batch -> new RuleBatch(batch.shardIndex(), batch.rules().reversed()))
            .toList();

    restoreInNewDatabase(
        later,
        new RestoreFixture.Backup(
            registry.source(), registry.number(), reversedRules, registry.states()));

    assertThat(readRevisions("a")).containsExactly(held);
  }

  @Test
  void orderThatWasRunningAtTheExportRetainsAMissingTarget() {
    startCluster(1);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Revision held = saveDocument("a", null, MATCH);
    placeHold("case", true);
    String orderId = saveIdOrder("a");
    fixture.waitForState(orderId, Receipt.State.HELD);
    RestoreFixture.Backup later = restores.takeBackup();
    releaseHold("case");
    fixture.waitForState(orderId, Receipt.State.ERASED);
    // The erased receipt names no hold, like that of a running order.
    List<Document> runningReceipts =
        restores.scanStates(StateScan.Scope.ERASURE_RECORDS).stream()
            .filter(RegistryRecords::isReceipt)
            .map(
                receipt ->
                    RestoredOrders.resetIfSavedAfter(
                        receipt, Instant.EPOCH, later.source().hashKey()))
            .toList();

    restoreInNewDatabase(
        earlier,
        new RestoreFixture.Backup(later.source(), later.number(), later.rules(), runningReceipts));

    restores.restoreBackup(later);
    assertThat(readRevisions("a")).containsExactly(held);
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
    restoreInNewDatabase(earlier, later);
    return new RetainedTarget(orderId, held, later);
  }

  private void placeHold(String name, boolean hasSelector) {
    placeHold(name, hasSelector ? List.of() : List.of("a"), hasSelector ? MATCH : null);
  }
}
