package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.find.FindReader;
import io.purgedb.coordinator.find.FindRequest;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.ConfirmationProtocol;
import io.purgedb.replication.sync.NoticeSource;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.DocumentLoader;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A scan passes a change only after a second copy has synced it. */
class UnsavedChangeTest {
  private static final byte[] ID = Scenario.ID.getBytes(UTF_8);

  private Scenario scenario;
  private SimulatedNode holder;
  private DatabaseInfo database;

  @SeededTest
  void deletionThatAFeedListedSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    assertThat(readFeed(ChangeFilter.NONE)).singleElement().matches(row -> !isLive(row.document()));
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void deletionThatAFilterRejectedSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    Selector selector =
        Selector.parseLazily("{\"_deleted\":{\"$exists\":false}}".getBytes(UTF_8), false);
    assertThat(readFeed(new ChangeFilter(null, selector, true))).isEmpty();
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void purgeThatHidARowSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedEdit(seed, _ -> new Edit.PurgeAll(ID, 0));
    assertThat(readFeed(ChangeFilter.NONE)).isEmpty();
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void deletionInABackupSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    StateScan.Request request = new StateScan.Request(StateScan.Scope.ALL, StateScan.Cursor.START);
    assertThat(runQuery(queries -> queries.readStates(database, 0, request)).documents())
        .isNotEmpty()
        .noneMatch(UnsavedChangeTest::isLive);
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void deletionThatAnExportOmittedSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    List<Document> rows =
        runQuery(queries -> queries.openRange(database, IdRange.ALL, 0, 10, true).readBatch());
    assertThat(rows).noneMatch(UnsavedChangeTest::isLive);
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void deletionThatFindOmittedSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    Selector selector = Selector.parseLazily("{}".getBytes(UTF_8), false);
    FindRequest request = new FindRequest(null, selector, List.of(), List.of(), true, null, 0, 10);
    List<Document> rows =
        runQuery(queries -> queries.openFind(database, request).thenCompose(FindReader::readBatch));
    assertThat(rows).isEmpty();
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void deletionThatAnIndexCountOmittedSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    IndexDefinition index = database.indexes().getFirst();
    assertThat(runQuery(queries -> queries.readIndexInfo(database, index)).documentCount())
        .isZero();
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void deletionThatASearchOmittedSurvivesTheLossOfItsCopy(long seed) {
    storeUnsavedDeletion(seed);
    // A search prefers the first copy.
    scenario.first.crashProcess();
    IndexDefinition index = database.indexes().getFirst();
    SearchHits hits =
        runQuery(
            queries ->
                queries.search(database, index.designDocumentId(), index.name(), "*:*", 10, null));
    assertThat(hits.totalCount()).isZero();
    scenario.startNode(scenario.first);
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void solePeerStoresTheDeletionBelowItsDiskReserve(long seed) {
    storeUnsavedDeletion(seed);
    scenario.first.crashProcess();
    long reserveBytes = scenario.simulation.cluster.config.worker().store().minFreeBytes();
    scenario.second.disk.setCapacityBytes(scenario.second.disk.getUsedBytes() + reserveBytes - 1);
    scenario.runForSeconds(3);
    assertThat(readFeed(ChangeFilter.NONE)).hasSize(1);
    scenario.second.disk.setCapacityBytes(SimulatedFileSystem.UNLIMITED_CAPACITY_BYTES);
    scenario.startNode(scenario.first);
    assertRemovedAfterDiskLoss();
  }

  @SeededTest
  void acknowledgedChangeNeedsNoSecondConfirmationAfterARestart(long seed) {
    saveWithoutSecondCopy(seed, SyncProtocol.FETCH.id());
    holder.crashProcess();
    scenario.startNode(holder);
    connectSecondCopyWithoutFetches();
    assertThat(readFeed(ChangeFilter.NONE)).hasSize(1);
  }

  @Test
  void feedListsASavedChangeThatNoPeerAcknowledgedOrCanStore() {
    saveWithoutSecondCopy(1, SyncProtocol.PULL.id());
    connectSecondCopyWithoutFetches();
    KnownBugs.expectFailure(
        "N62", () -> assertThatCode(() -> readFeed(ChangeFilter.NONE)).doesNotThrowAnyException());
  }

  @SeededTest
  void confirmationCallsACatchingUpPeerOnlyAfterTheCurrentPeerStalls(long seed) {
    scenario = new Scenario(seed);
    holder = scenario.first;
    database = scenario.simulation.cluster.getDatabase();
    // The full disk keeps the second copy in catch-up.
    scenario.second.disk.setCapacityBytes(scenario.second.disk.getUsedBytes());
    scenario.runForSeconds(5);
    KnownRevision revision = scenario.saveUpdate(holder, null);
    scenario.runForSeconds(5);
    assertThat(Scenario.getState(scenario.second)).isEqualTo(CopyStatus.State.CATCHING_UP);
    List<Integer> calledNodeIds = new ArrayList<>();
    scenario.network.setFilter(
        (sourceId, targetId, message) -> {
          int methodId = Scenario.getMethodId(message);
          if (methodId == ConfirmationProtocol.CONFIRM.id() && sourceId == holder.id) {
            calledNodeIds.add(targetId);
            return false;
          }
          // Neither a commit notice nor a cursor may confirm the change first.
          return methodId != NoticeSource.POLL_METHOD_ID
              && (methodId != SyncProtocol.PULL.id() || sourceId != scenario.third.id);
        });
    scenario.saveUpdate(holder, revision);

    ChangeFeed.Options options = new ChangeFeed.Options("0", 10, 1, false, ChangeFilter.NONE);
    var _ =
        holder.call(
            () ->
                holder
                    .getQueries()
                    .openChanges(database, options)
                    .thenCompose(ChangeFeed::readBatch));
    scenario.scheduler.runUntil(() -> !calledNodeIds.isEmpty());
    scenario.scheduler.runFor(Duration.ofMillis(500));
    assertThat(calledNodeIds).containsExactly(scenario.third.id);
    scenario.runForSeconds(1);
    assertThat(calledNodeIds).containsExactly(scenario.third.id, scenario.second.id);
  }

  /** Saves a document on the first and third copies, and then stops the third. */
  private void saveWithoutSecondCopy(long seed, int droppedMethodId) {
    scenario = new Scenario(seed);
    holder = scenario.first;
    database = scenario.simulation.cluster.getDatabase();
    scenario.network.isolate(scenario.second.id);
    dropCalls(droppedMethodId);
    scenario.saveUpdate(holder, null);
    scenario.runForSeconds(6);
    scenario.third.crashProcess();
  }

  /** The second copy then forms a quorum, but stores no fetched document, as on a full disk. */
  private void connectSecondCopyWithoutFetches() {
    dropCalls(SyncProtocol.FETCH.id());
    scenario.network.heal();
    scenario.runForSeconds(6);
    assertThat(Scenario.getCopy(scenario.second).getDigests())
        .isNotEqualTo(Scenario.getCopy(holder).getDigests());
  }

  private void dropCalls(int methodId) {
    scenario.network.setFilter((_, _, message) -> Scenario.getMethodId(message) != methodId);
  }

  private void storeUnsavedDeletion(long seed) {
    storeUnsavedEdit(seed, revision -> new Edit.Update(ID, revision, Content.TOMBSTONE));
  }

  /** Leaves an edit on the third copy alone. It passes barriers, but its peers cannot pull. */
  private void storeUnsavedEdit(long seed, Function<Revision, Edit> createEdit) {
    scenario = new Scenario(seed);
    holder = scenario.third;
    database = scenario.simulation.cluster.getDatabase();
    scenario.storeOnThirdOnly(createEdit.apply(scenario.saveUpdate(scenario.first, null).revision));
    scenario.network.setFilter(
        (_, targetId, message) ->
            targetId != holder.id || Scenario.getMethodId(message) != SyncProtocol.PULL.id());
    scenario.network.heal();
    scenario.runForSeconds(6);
  }

  private List<ChangeFeed.Row> readFeed(ChangeFilter filter) {
    ChangeFeed.Options options = new ChangeFeed.Options("0", 10, 1, false, filter);
    return runQuery(
            queries -> queries.openChanges(database, options).thenCompose(ChangeFeed::readBatch))
        .stream()
        .filter(row -> Arrays.equals(row.document().id(), ID))
        .toList();
  }

  private <T> T runQuery(Function<QueryService, CompletableFuture<T>> query) {
    return scenario.scheduler.await(holder.call(() -> query.apply(holder.getQueries())));
  }

  private void assertRemovedAfterDiskLoss() {
    holder.crashProcess();
    holder.eraseDisk();
    scenario.runForSeconds(2);
    SimulatedNode reader = scenario.second;
    Document document =
        scenario.scheduler.await(
            reader.call(() -> reader.getDocuments().read(database, ID, false)));
    assertThat(isLive(document)).as("the document is live on the other copies").isFalse();
  }

  private static boolean isLive(Document document) {
    return Arrays.equals(document.id(), ID) && DocumentLoader.hasLiveWinner(document);
  }
}
