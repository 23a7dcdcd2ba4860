package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.backup.RestoreMonitor;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.coordinator.suppression.HistoryGap;
import io.purgedb.coordinator.suppression.PurgeTimeRecorder;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.Revision;
import io.purgedb.model.Verdict;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacedDatabaseTest {
  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private SuppressionFixture fixture;

  @SeededTest
  void readThatResolvedTheNameBeforeARestoreContinuesOnTheReplacement(long seed) {
    startCluster(seed);
    Revision revision = fixture.pushRevision("visit", SuppressionFixture.createContent("{}"));
    DatabaseInfo replaced = cluster.getDatabase();
    fixture.replaceDatabase(1, fixture.scanStates(StateScan.Scope.ALL));
    cluster
        .metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(),
                RestoreRules.REPLACED_PROPERTY,
                Long.toString(replaced.id())))
        .join();
    scheduler.runFor(Duration.ofSeconds(1));

    Document document =
        fixture.callAnyNode(
            node -> node.getDocuments().read(replaced, "visit".getBytes(UTF_8), false));

    assertThat(document.getWinner().revision()).isEqualTo(revision);
  }

  @SeededTest
  void frozenRestoreIsAbortedOnlyOnceItsHeartbeatsStop(long seed) {
    startCluster(seed);
    DatabaseInfo survivor = cluster.getDatabase();
    long stagingId = beginRestore().id();
    cluster.metadata.submit(RestoreRules.createFreezeCommand(stagingId)).join();
    startMonitor();

    for (String heartbeat : List.of("1", "2")) {
      cluster
          .metadata
          .submit(
              new MetadataCommand.SetDatabaseProperty(
                  stagingId, RestoreRules.HEARTBEAT_PROPERTY, heartbeat))
          .join();
      scheduler.runFor(Duration.ofMinutes(4));
      assertThat(RestoreRules.findReadOnlyIds(cluster.metadata.getCurrent()))
          .contains(survivor.id());
    }
    scheduler.runFor(Duration.ofMinutes(2));

    assertThat(RestoreRules.listStagingDatabases(cluster.metadata.getCurrent())).isEmpty();
    assertThat(fixture.pushRevision("visit", SuppressionFixture.createContent("{}"))).isNotNull();
  }

  @SeededTest
  void restoreWithoutAnyHeartbeatIsAborted(long seed) {
    startCluster(seed);
    beginRestore();
    startMonitor();

    scheduler.runFor(Duration.ofSeconds(330));

    assertThat(RestoreRules.listStagingDatabases(cluster.metadata.getCurrent())).isEmpty();
  }

  @SeededTest
  void purgeDuringARestoreRemovesALoadedDocumentOfALaterEpoch(long seed) {
    startCluster(seed);
    markRestored();
    DatabaseInfo staging = beginRestore();
    List<Document> backup = List.of(createRecreatedState("visit"), createRecreatedState("spared"));
    fixture.callBackups(backups -> backups.restoreDocuments(staging, 1, backup, false));
    purgeId("visit");
    List<Document> registry = fixture.scanStates(StateScan.Scope.REGISTRY_AND_HIDDEN);
    fixture.callBackups(backups -> backups.storeDocuments(staging, registry));

    fixture.callBackups(
        backups ->
            backups.coverErasedIds(
                staging, 1, backup.stream().map(RestoreMerge::createSubtreeEntry).toList()));

    assertThat(backup)
        .map(
            state ->
                fixture
                    .callAnyNode(node -> node.getDocuments().read(staging, state.id(), false))
                    .leaves()
                    .size())
        .containsExactly(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2000000000, 1"})
  void purgeAfterTheEndOfABackupKeepsItsRevisionOutOfTheNextBackup(
      int endNumber, int expectedLeafCount) {
    startCluster(1);
    markRestored();
    purgeId("visit");
    DatabaseInfo staging = beginRestore();
    List<Document> registry = fixture.scanStates(StateScan.Scope.REGISTRY);
    fixture.callBackups(backups -> backups.storeDocuments(staging, registry));
    Document state = createRecreatedState("visit");
    fixture.callBackups(backups -> backups.restoreDocuments(staging, 1, List.of(state), false));
    fixture.callBackups(
        backups ->
            backups.coverErasedIds(
                staging, endNumber, List.of(RestoreMerge.createSubtreeEntry(state))));

    fixture.callBackups(
        backups -> backups.restoreDocuments(staging, Integer.MAX_VALUE, List.of(state), false));

    assertThat(
            fixture
                .callAnyNode(node -> node.getDocuments().read(staging, state.id(), false))
                .leaves())
        .hasSize(expectedLeafCount);
  }

  @SeededTest
  void numbersOfAShortBackupDoNotOutrunTheClock(long seed) {
    startCluster(seed);
    fixture.callBackups(backups -> backups.allocateBackupNumber(cluster.getDatabase()));

    long endNumber =
        fixture.<Integer>callBackups(
            backups -> backups.allocateBackupNumber(cluster.getDatabase()));

    Instant now =
        Instant.ofEpochMilli(
            cluster.nodes.stream()
                .mapToLong(node -> node.getWorkers().getFirst().getLoop().getEpochMillis())
                .max()
                .orElseThrow());
    assertThat(endNumber)
        .isLessThanOrEqualTo(Instant.parse("2025-01-01T00:00:00Z").until(now).toSeconds() + 1);
  }

  @SeededTest
  void orderDuringARestoreRemovesEveryLoadedLeafOfAMatch(long seed) {
    startCluster(seed);
    Revision match =
        fixture.pushRevision("visit", SuppressionFixture.createContent("{\"patient\":1}"));
    fixture.pushRevision("visit", SuppressionFixture.createContent("{}"));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    fixture.pushRevision("visit", SuppressionFixture.createContent("{}"), match);
    DatabaseInfo staging = beginRestore();
    fixture.callBackups(backups -> backups.restoreDocuments(staging, 1, backup, false));
    fixture.saveOrder("{\"patient\":1}");
    List<Document> registry = fixture.scanStates(StateScan.Scope.REGISTRY);
    fixture.callBackups(backups -> backups.storeDocuments(staging, registry));

    fixture.callBackups(backups -> backups.recheckDocuments(staging, 1, backup));

    assertThat(
            fixture
                .callAnyNode(
                    node -> node.getDocuments().read(staging, "visit".getBytes(UTF_8), false))
                .leaves())
        .isEmpty();
  }

  @Test
  void orderInAnOriginalDatabaseAppliesToTheBackupOfAnotherCluster() {
    startCluster(1);
    List<Document> backup = List.of(createRecreatedState("visit"), createRecreatedState("spared"));
    ErasureService.Scope scope = new ErasureService.IdScope(List.of("visit"));
    Receipt receipt =
        fixture.callAnyNode(
            node ->
                fixture
                    .getErasures(node)
                    .submitOrder(cluster.getDatabase(), scope, "case 18", "admin"));
    fixture.waitForState(receipt.id(), Receipt.State.SAVED);

    fixture.replaceDatabase(1, backup);

    assertThat(fixture.readDocument("visit").leaves()).isEmpty();
    assertThat(fixture.readDocument("spared").leaves()).hasSize(1);
  }

  @Test
  void expectedFailurePurgeInAnOriginalDatabaseAppliesToTheBackupOfAnotherCluster() {
    startCluster(1);
    List<Document> backup = List.of(createRecreatedState("visit"));
    purgeId("visit");

    fixture.replaceDatabase(1, backup);

    List<Leaf> leaves = fixture.readDocument("visit").leaves();
    KnownBugs.expectFailure("N1", () -> assertThat(leaves).isEmpty());
  }

  @Test
  void expectedFailureRepeatedPurgeSparesADocumentThatAnotherClusterCreatedLater() {
    startCluster(1);
    purgeId("visit");
    purgeId("visit");

    fixture.replaceDatabase(2_000_000_000, List.of(createRecreatedState("visit")));

    List<Leaf> leaves = fixture.readDocument("visit").leaves();
    KnownBugs.expectFailure("N311", () -> assertThat(leaves).hasSize(1));
  }

  @Test
  void backupWithoutANumberDoesNotPrecedeEveryPurge() {
    startCluster(1);
    markRestored();
    purgeId("visit");

    fixture.replaceDatabase(0, List.of(createRecreatedState("visit")));

    assertThat(fixture.readDocument("visit").leaves()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-2000, 0", "0, 0", "1000, 1", "2000, 1"})
  void orderAppliesOnlyToAnEarlierBackupWithoutANumber(
      int backupOffsetMillis, int expectedLeafCount) {
    assertThat(restoreBackupWithoutANumber(backupOffsetMillis)).hasSize(expectedLeafCount);
  }

  /** Returns the leaves of an ordered id. The offset is from the order to the backup's header. */
  private List<Leaf> restoreBackupWithoutANumber(int backupOffsetMillis) {
    startCluster(1);
    Document state = createRecreatedState("visit");
    ErasureService.Scope scope = new ErasureService.IdScope(List.of("visit"));
    Receipt receipt =
        fixture.callAnyNode(
            node ->
                fixture
                    .getErasures(node)
                    .submitOrder(cluster.getDatabase(), scope, "case 18", "admin"));
    fixture.waitForState(receipt.id(), Receipt.State.SAVED);
    int endNumber =
        ErasedIds.computeNumber(Instant.parse(receipt.createdAt()).plusMillis(backupOffsetMillis));
    DatabaseInfo staging = beginRestore();
    List<Document> registry = fixture.scanStates(StateScan.Scope.REGISTRY_AND_HIDDEN);
    fixture.callBackups(backups -> backups.storeDocuments(staging, registry));
    fixture.callBackups(backups -> backups.restoreDocuments(staging, 0, List.of(state), false));
    fixture.callBackups(
        backups ->
            backups.coverErasedIds(
                staging, endNumber, List.of(RestoreMerge.createSubtreeEntry(state))));
    return fixture
        .callAnyNode(node -> node.getDocuments().read(staging, state.id(), false))
        .leaves();
  }

  /** Returns the state of {@code id} after another cluster has purged and created it. */
  private Document createRecreatedState(String id) {
    byte[] idBytes = id.getBytes(UTF_8);
    Document state = Document.createAbsent(cluster.getDatabase().computeKey(idBytes));
    for (Edit edit :
        List.of(
            new Edit.PurgeAll(idBytes),
            new Edit.Update(idBytes, null, SuppressionFixture.createContent("{}")))) {
      state = ((Verdict.Admitted) EditRules.evaluate(state, edit, 1)).mutation().applyTo(state);
    }
    return state;
  }

  @Test
  void restoredDatabaseWithTheIdOfARecreatedOneFollowsNoDeletion() {
    startCluster(1);
    purgeId("visit");
    fixture.recreateDatabase(fixture.deleteDatabase());
    assertThat(followsDeletion()).isTrue();

    markRestored();

    assertThat(followsDeletion()).isFalse();
    fixture.recreateDatabase(fixture.deleteDatabase());
    assertThat(followsDeletion()).isTrue();
  }

  private boolean followsDeletion() {
    return fixture.callAnyNode(
        node ->
            HistoryGap.followsDeletion(
                node.getWorkers().getFirst().getLoop(),
                node.getDocuments(),
                cluster.getDatabase()));
  }

  private void markRestored() {
    cluster
        .metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(), RestoreRules.INSTANCE_PROPERTY, "1"))
        .join();
  }

  private void purgeId(String id) {
    fixture.callAnyNode(
        node ->
            new PurgeTimeRecorder(node.getWorkers().getFirst().getLoop(), node.getDocuments())
                .edit(cluster.getDatabase(), new Edit.PurgeAll(id.getBytes(UTF_8))));
  }

  private DatabaseInfo beginRestore() {
    DatabaseInfo survivor = cluster.getDatabase();
    cluster
        .metadata
        .submit(
            new MetadataCommand.BeginRestore(
                survivor.name(), 1, survivor.hashKey(), 1, Map.of(), true))
        .join();
    scheduler.runFor(Duration.ofSeconds(1));
    return RestoreRules.getStagingDatabase(cluster.metadata.getCurrent(), survivor.name());
  }

  private void startMonitor() {
    new RestoreMonitor(fixture.callBackups(CompletableFuture::completedFuture), cluster.metadata)
        .scheduleChecks(cluster.nodes.getFirst().getWorkers().getFirst().getLoop());
  }

  private void startCluster(long seed) {
    scheduler = new Scheduler(seed);
    cluster =
        new SimulatedCluster(
            scheduler, ClusterConfig.createSingleShard(scheduler.createRandom()), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
  }
}
