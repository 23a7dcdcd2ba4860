package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.admin.ClusterStatus;
import io.purgedb.admin.WaitingMove;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.ConfirmationProtocol;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The purge feed under faults. */
class PurgeFeedTest {
  private static final String NAME = "warehouse";
  private static final String CHECKPOINT = "external/" + NAME;
  private static final int FEED_READ_METHOD_ID = 106;

  private final List<String> deliveredIds = new ArrayList<>();
  private ErasureFixture fixture;
  private String cursor;

  @SeededTest
  void checkpointRetainsRecordsOnEveryCopyUntilTheCommit(long seed) {
    startCluster(seed, 3);
    assertThat(fixture.cluster.getCopies())
        .hasSize(9)
        .allMatch(copy -> copy.store().getPurgeLog().findCheckpoint(CHECKPOINT) != null);
    List<String> ids = purgeNewDocuments(0, "qzfirst");
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isEqualTo(3L * ids.size());
    consumeFeed(1);
    assertThat(deliveredIds).containsExactlyInAnyOrderElementsOf(ids);
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isZero();

    purgeNewDocuments(0, "qzsecond");
    fixture.callFeed(0, feed -> feed.unregisterConsumer(fixture.getDatabase(), NAME));
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isZero();
    assertReadFails(404);
  }

  @SeededTest
  void cursorSurvivesTheLossOfEachCopy(long seed) {
    startCluster(seed, 3);
    List<String> ids = new ArrayList<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      int survivorId = (nodeId + 1) % 3;
      ids.addAll(purgeNewDocuments(nodeId, "before" + nodeId + "-"));
      readAndCommit(survivorId);
      fixture.getNode(nodeId).eraseDisk();
      readAndCommit(survivorId);
      fixture.restartNode(nodeId);
      fixture.waitForEqualCopies();
      ids.addAll(purgeNewDocuments(nodeId, "after" + nodeId + "-"));
      fixture.runForSeconds(1);
      consumeFeed(nodeId);
      assertThat(deliveredIds).containsAll(ids);
    }
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isZero();
  }

  @SeededTest
  void cursorSurvivesAMove(long seed) {
    startCluster(seed, 3);
    List<String> ids = purgeNewDocuments(0, "moved");
    fixture.replaceNode(0);
    fixture.waitForEqualCopies();
    consumeFeed(3);
    assertThat(deliveredIds).containsAll(ids);
    // A read passes the new copy's records only once the answering copy has applied them.
    fixture.runForSeconds(2);
    consumeFeed(3);
    fixture.runForSeconds(10);
    // The cursor passes the new copy's records only once the answering copy has pulled them.
    readAndCommit(3);
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isZero();
  }

  @SeededTest
  void backlogSurvivesTheMoveOfEveryCopy(long seed) {
    startClusterWithConsumedPurges(seed);
    List<String> ids = purgeNewDocuments(0, "moved");
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      readAndCommit(nodeId);
      fixture.replaceNode(nodeId, nodeId + 3);
      fixture.runForSeconds(30);
    }

    consumeFeed(3);

    assertThat(deliveredIds).containsAll(ids);
    assertMovesFinish();
  }

  @SeededTest
  void consumerThatAlwaysHasABacklogFollowsTheMoveOfEveryCopy(long seed) {
    startClusterWithSpareNodes(seed);
    List<String> ids = new ArrayList<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      consumeFeed(nodeId);
      ids.addAll(purgeNewDocuments(nodeId, "moved" + nodeId + "-"));
      readAndCommit(nodeId);
      fixture.replaceNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }

    consumeFeed(3);

    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void consumerFollowsSelectorOrdersDuringTheMoveOfEveryCopy(long seed) {
    fixture = new ErasureFixture(seed, 2, 3);
    cursor = fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
    SplittableRandom random = fixture.scheduler.createRandom();
    List<String> ids = new ArrayList<>();
    fixture.network.setLatency(Duration.ofMillis(random.nextInt(10)));
    int readPeriod = 1 + random.nextInt(6);
    boolean readsToHead = random.nextBoolean();
    int patientNumber = 0;
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      int clientNodeId = nodeId == 0 ? 2 : 3;
      fixture.replaceNode(nodeId, nodeId + 3);
      for (int roundCount = 0; hasMoves(); roundCount++) {
        if (roundCount < 40) {
          patientNumber += random.nextInt(4) > 0 ? 1 : 0;
          submitSelectorOrder(clientNodeId, patientNumber, random, ids);
        }
        fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(10))));
        if (random.nextInt(readPeriod) == 0) {
          if (readsToHead) {
            consumeFeed(clientNodeId);
          } else {
            readAndCommit(clientNodeId);
          }
        }
      }
    }

    fixture.runForSeconds(10);
    consumeFeed(3);

    assertThat(deliveredIds)
        .containsAll(
            ids.stream().filter(id -> fixture.readDocument(id).leaves().isEmpty()).toList());
  }

  @SeededTest
  void secondMoveWaitsForTheBacklogAfterARestartOfTheNewCopy(long seed) {
    List<String> ids = startWaitingMove(seed);
    fixture.getNode(3).crashProcess();
    fixture.restartNode(3);
    fixture.runForSeconds(10);
    // The cursor still has a sequence of node 0.
    readAndCommit(1);
    fixture.runForSeconds(30);

    assertThat(Scenario.getPurgeLog(fixture.getNode(3)).findCheckpoint(CHECKPOINT).sequence())
        .isZero();
    assertThat(listWaitingMoves()).hasSize(1);
    consumeFeed(1);
    assertThat(deliveredIds).containsAll(ids);
    assertMovesFinish();
  }

  @SeededTest
  void expiryOfTheConsumerEndsTheWaitOfAMove(long seed) {
    startWaitingMove(seed);
    fixture.expireCheckpoints(1, CHECKPOINT);
    assertMovesFinish();
  }

  @SeededTest
  void removalOfTheConsumerEndsTheWaitOfAMove(long seed) {
    startWaitingMove(seed);
    fixture.callFeed(1, feed -> feed.unregisterConsumer(fixture.getDatabase(), NAME));
    assertMovesFinish();
  }

  @SeededTest
  void lossOfTheSourceEndsTheWaitOfAMove(long seed) {
    startWaitingMove(seed);
    fixture.replaceLostNode(1, 5);
    assertMovesFinish();
  }

  @SeededTest
  void lostCopyIsReplacedAtOnceAndTheBacklogSurvivesOnTheLastOriginalCopy(long seed) {
    List<String> ids = startWaitingMove(seed);
    fixture.replaceLostNode(2, 5);
    fixture.runForSeconds(60);

    assertThat(fixture.getDatabase().placement().getFirst()).contains(1, 3).doesNotContain(2);
    consumeFeed(3);
    assertThat(deliveredIds).containsAll(ids);
    assertMovesFinish();
  }

  @Test
  void moveWaitsForTheBacklogWhileTheMovesOfLostCopiesAreQueued() {
    List<String> ids = startWaitingMove(1);
    InMemoryMetadataService metadata = fixture.cluster.metadata;
    List<NodeInfo> added = List.of(new NodeInfo(5, "", "node5", 1, false));
    metadata.submit(new ChangeNodes(added, List.of(), false)).join();
    // Node 5 gets more copies than it can hand over at a time.
    metadata.createDatabase("other", 48);
    fixture.runForSeconds(1);

    fixture.getNode(5).crashProcess();
    metadata.submit(new ChangeNodes(List.of(), List.of(5), true)).join();
    fixture.scheduler.runUntil(() -> !metadata.getCurrent().assignsCopiesTo(5));

    assertThat(fixture.getDatabase().placement().getFirst()).containsExactlyInAnyOrder(1, 2, 3);
    consumeFeed(3);
    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void backlogSurvivesTheLossOfEveryNodeInTurn(long seed) {
    startClusterWithConsumedPurges(seed);
    List<String> ids = new ArrayList<>(purgeNewDocuments(0, "unread"));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      if (seed % 2 == 0) {
        ids.add("unread-after-" + nodeId);
        fixture.purgeDocuments(nodeId, List.of(ids.getLast()));
        readAndCommit(nodeId);
      }
      fixture.replaceLostNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }

    consumeFeed(3);

    assertThat(deliveredIds).containsAll(ids);
    fixture.runForSeconds(10);
    consumeFeed(3);
    fixture.runForSeconds(10);
    assertThat(fixture.findNodesWithMarker("unread")).doesNotContain(3, 4, 5);
  }

  @SeededTest
  void transferredBacklogIsReadWhileTheLastFormerCopyIsDown(long seed) {
    startClusterWithConsumedPurges(seed);
    List<String> ids = purgeNewDocuments(0, "unread");
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      fixture.replaceLostNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }
    fixture.getNode(2).crashProcess();
    fixture.runForSeconds(5);

    PurgeFeed.Batch batch =
        fixture.callFeed(3, feed -> feed.readBatch(fixture.getDatabase(), NAME, cursor, 10_000));

    assertThat(batch.ids()).containsAll(ids);
  }

  @Test
  void longBacklogOfANewConsumerSurvivesAMoveAndTwoLosses() {
    startClusterWithConsumedPurges(1);
    fixture.callFeed(0, feed -> feed.unregisterConsumer(fixture.getDatabase(), NAME));
    cursor = fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
    List<String> ids = IntStream.range(0, 2500).mapToObj(index -> "unread" + index).toList();
    fixture.purgeDocuments(0, ids);
    fixture.moveCopies(0, 3);
    for (int nodeId = 1; nodeId < 3; nodeId++) {
      fixture.replaceLostNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }

    PurgeFeed.Batch batch =
        fixture.callFeed(3, feed -> feed.readBatch(fixture.getDatabase(), NAME, cursor, 10_000));

    assertThat(batch.ids()).containsAll(ids);
  }

  @SeededTest
  void consumersShareOneTransferOfTheirBacklog(long seed) {
    startClusterWithConsumedPurges(seed);
    String otherCursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), "other"));
    List<String> ids = purgeNewDocuments(0, "unread");
    readAndCommit(0);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.replaceLostNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }

    assertThat(countRetainedRecords()).isEqualTo(3L * ids.size());
    consumeFeed(3);
    assertThat(deliveredIds).containsAll(ids);
    PurgeFeed.Batch batch =
        fixture.callFeed(
            3, feed -> feed.readBatch(fixture.getDatabase(), "other", otherCursor, 10_000));
    assertThat(batch.ids()).containsAll(ids);
  }

  @SeededTest
  void receiptWaitsForTheTransferredIdOfItsOrder(long seed) {
    startClusterWithConsumedPurges(seed);
    fixture.saveDocument("qzpatient", "{}");
    saveOrder(List.of("qzpatient"));
    purgeNewDocuments(0, "unread");
    // The audit of the new copy starts before the transfer.
    fixture.network.delayMessagesUnless(
        (_, _, message) -> Scenario.getMethodId(message) != FEED_READ_METHOD_ID,
        Duration.ofSeconds(8));
    int lostId = fixture.getDatabase().placement().getFirst().getLast();
    fixture.replaceLostNode(lostId, 3);
    assertMovesFinish();
    fixture.network.delayMessagesUnless((_, _, _) -> true, Duration.ZERO);

    for (int readCount = 0; readCount < 3; readCount++) {
      readAndCommit(3);
    }
    fixture.runForSeconds(30);

    assertThat(deliveredIds).contains("qzpatient");
    assertThat(fixture.findNodesWithMarker("qzpatient")).contains(3);
    assertThat(listOrderStates()).containsExactly(Receipt.State.SAVED);
    consumeFeed(3);
    fixture.runForSeconds(30);
    assertThat(listOrderStates()).containsExactly(Receipt.State.ERASED);
    assertThat(fixture.findNodesWithMarker("qzpatient")).isSubsetOf(lostId);
  }

  @SeededTest
  void diskFromBeforeTheEndOfATransferSkipsNoId(long seed) {
    startClusterWithConsumedPurges(seed);
    List<String> ids = purgeNewDocuments(0, "unread");
    int lostId = fixture.getDatabase().placement().getFirst().getFirst();
    fixture.replaceLostNode(lostId, 3);
    SimulatedNode target = fixture.getNode(3);
    fixture.scheduler.runUntil(
        () ->
            fixture.getDatabase().placement().getFirst().contains(target.id)
                && target.getCopies().stream().anyMatch(SimulatedCopy::isServing));
    PurgeLog log = Scenario.getPurgeLog(target);
    if (seed % 2 == 0) {
      long sequence = log.getSequence();
      fixture.scheduler.runUntil(() -> log.getSequence() > sequence);
      fixture.scheduler.await(Scenario.getCopy(target).store().awaitSync());
    }
    SimulatedFileSystem.Snapshot oldDisk = target.disk.createSnapshot();
    assertMovesFinish();
    fixture.replaceLostNode((lostId + 1) % 3, 4);
    assertMovesFinish();
    fixture.replaceLostNode((lostId + 2) % 3, 5);
    assertMovesFinish();

    target.restoreDisk(oldDisk);
    fixture.restartNode(target.id);
    fixture.waitForEqualCopies();
    consumeFeed(4);

    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void consumerThatHasCaughtUpSurvivesTheLossOfEveryNodeInTurn(long seed) {
    startClusterWithConsumedPurges(seed);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.replaceLostNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }

    fixture.purgeDocuments(3, List.of("later"));
    consumeFeed(3);

    assertThat(deliveredIds).contains("later");
  }

  @SeededTest
  void noMoveWaitsInAShardWithoutPurges(long seed) {
    startClusterWithSpareNodes(seed);
    moveEveryCopy();

    fixture.purgeDocuments(3, List.of("later"));
    consumeFeed(3);

    assertThat(deliveredIds).containsOnly("later");
  }

  @SeededTest
  void noMoveWaitsForAConsumerThatHasCaughtUp(long seed) {
    startClusterWithConsumedPurges(seed);
    moveEveryCopy();

    List<String> ids = List.of("later");
    fixture.purgeDocuments(3, ids);

    consumeFeed(3);

    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void orderDeliversIdsThatWereAlreadyPurged(long seed) {
    startCluster(seed, 1);
    List<String> ids = purgeNewDocuments(0, "repeated");
    fixture.runForSeconds(2);
    consumeFeed(0);
    deliveredIds.clear();

    saveOrder(ids);
    consumeFeed(0);

    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void resumedOrderDeliversIdsWithoutARevision(long seed) {
    startCluster(seed, 1);
    List<String> ids = IntStream.range(0, 300).mapToObj(index -> "unknown" + index).toList();

    fixture.callErasures(
        0,
        service ->
            service.submitOrder(
                fixture.getDatabase(), new ErasureService.IdScope(ids), "case 1", "admin"));
    fixture.getNode(0).crashProcess();
    fixture.runForSeconds(30);
    consumeFeed(1);

    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void repeatedOrderDoesNotHideThePurgeThatACopyMissed(long seed) {
    startCluster(seed, 1);
    SimulatedNode issuer = fixture.getNode(fixture.getDatabase().placement().getFirst().getFirst());
    SimulatedNode peer = fixture.getNode((issuer.id + 1) % 3);
    fixture.saveDocument("missed", "{}");
    fixture.waitForEqualCopies();
    fixture.network.isolate(issuer.id);
    // The isolated copy has a leaf of only the first id.
    List<String> ids = List.of(seed % 2 == 0 ? "missed" : "unseen");
    for (int orderCount = 0; orderCount < 2; orderCount++) {
      fixture.callErasures(
          peer.id,
          service ->
              service.submitOrder(
                  fixture.getDatabase(), new ErasureService.IdScope(ids), "case 1", "admin"));
      fixture.runForSeconds(2);
    }
    PurgeRecord secondRecord =
        fixture.callNode(peer.id, () -> Scenario.getPurgeLog(peer).read(0, 1000)).stream()
            .filter(record -> record.state().covers().orderIds().size() == 2)
            .findFirst()
            .orElseThrow();

    SimulatedCopy copy = Scenario.getCopy(issuer);
    Replication replication = copy.worker().getReplication();
    fixture.callNode(
        issuer.id,
        () ->
            new CopyWriter(copy.worker().getStore(), replication.getContext(), null)
                .merge(
                    replication.findCopy(copy.getShard()),
                    secondRecord.state(),
                    secondRecord.id(),
                    MergePolicy.RESTORE));
    fixture.network.heal();
    fixture.waitForEqualCopies();
    fixture.runForSeconds(2);
    consumeFeed(issuer.id);

    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void feedContinuesPastARepeatedOrderAndAReboot(long seed) {
    startCluster(seed, 1);
    List<String> ids = fixture.saveDocuments("repeated", 3, "{}");
    saveOrder(ids);
    consumeFeed(0);
    assertThat(deliveredIds).containsAll(ids);
    deliveredIds.clear();

    saveOrder(ids);
    int nodeId = (int) (seed % 3);
    fixture.getNode(nodeId).cutPower();
    fixture.restartNode(nodeId);
    fixture.waitForEqualCopies();
    List<String> laterIds = purgeNewDocuments(0, "later");
    consumeFeed(0);

    assertThat(deliveredIds).containsAll(laterIds).doesNotContainAnyElementsOf(ids);
  }

  @SeededTest
  void recordWithoutAnIdIsReadFromAPeer(long seed) {
    startCluster(seed, 1);
    List<Integer> nodeIds = fixture.getDatabase().placement().getFirst();
    int issuerId = nodeIds.getFirst();
    fixture.network.isolate(issuerId);
    List<String> ids = IntStream.range(0, 20).mapToObj(index -> "qzunseen" + index).toList();
    fixture.purgeDocuments(nodeIds.getLast(), ids);
    nodeIds.subList(1, 3).forEach(nodeId -> fixture.expireCheckpoints(nodeId, "peer/0"));
    fixture.network.heal();
    fixture.waitForEqualCopies();
    fixture.runForSeconds(2);
    assertThat(fixture.findNodesWithMarker("qzunseen"))
        .containsExactlyInAnyOrderElementsOf(nodeIds.subList(1, 3));

    readAndCommit(issuerId);
    assertThat(deliveredIds).isEmpty();
    fixture.runForSeconds(10);
    consumeFeed(issuerId);
    assertThat(deliveredIds).containsAll(ids);
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isZero();
  }

  @SeededTest
  void newConsumerDoesNotWaitForTheIdsOfAnInheritedRegistry(long seed) {
    fixture = new ErasureFixture(seed, 1);
    purgeNewDocuments(0, "former");
    SuppressionFixture databases = new SuppressionFixture(fixture.cluster);
    databases.recreateDatabase(databases.deleteDatabase());
    cursor = fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
    fixture.getNode(2).crashProcess();

    fixture.purgeDocuments(0, List.of("later"));
    consumeFeed(0);

    assertThat(deliveredIds).containsOnly("later");
  }

  @SeededTest
  void newConsumerDoesNotWaitForAnUnconfirmedInheritedRegistry(long seed) {
    fixture = new ErasureFixture(seed, 1);
    purgeNewDocuments(0, "former");
    SuppressionFixture databases = new SuppressionFixture(fixture.cluster);
    DatabaseInfo deleted = databases.deleteDatabase();
    fixture.network.setFilter(
        (_, _, message) -> Scenario.getMethodId(message) != SyncProtocol.PULL.id());
    databases.recreateDatabase(deleted);
    cursor = fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
    fixture.network.setFilter((_, _, _) -> true);
    fixture.getNode(2).crashProcess();
    fixture.runForSeconds(10);

    fixture.purgeDocuments(0, List.of("later"));
    consumeFeed(0);

    assertThat(deliveredIds).containsOnly("later");
  }

  @SeededTest
  void lossOfTheOnlyIdOnAnOldDiskIsGone(long seed) {
    assertLossOfTheOnlyIdIsGone(seed, false);
  }

  @SeededTest
  void lossOfTheOnlyIdOnAnEmptyDiskIsGone(long seed) {
    assertLossOfTheOnlyIdIsGone(seed, true);
  }

  @SeededTest
  void idsAreCollectedFromAllCopiesIfEachLacksOne(long seed) {
    startCluster(seed, 1);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      purgeWithIdOnOneCopy(nodeId, "qzonly" + nodeId);
    }

    consumeFeed(0);

    assertThat(deliveredIds).contains("qzonly0", "qzonly1", "qzonly2");
    fixture.runForSeconds(10);
    assertThat(countRetainedRecords()).isZero();
  }

  @SeededTest
  void feedReportsNoHeadWhileTheOnlyHolderOfAnIdIsDown(long seed) {
    startCluster(seed, 1);
    purgeWithIdOnOneCopy(2, "qzonly");
    fixture.getNode(2).crashProcess();

    assertThatThrownBy(() -> consumeFeed(0)).hasFieldOrPropertyWithValue("status", 503);

    fixture.restartNode(2);
    consumeFeed(0);
    assertThat(deliveredIds).containsOnly("qzonly");
  }

  @SeededTest
  void feedContinuesAfterADiskLossIfOneCopyHasEveryId(long seed) {
    startCluster(seed, 1);
    List<Integer> nodeIds = fixture.getDatabase().placement().getFirst();
    purgeWithIdOnOneCopy(nodeIds.getLast(), "qzonly");
    fixture.getNode(nodeIds.get(1)).eraseDisk();
    fixture.restartNode(nodeIds.get(1));
    fixture.waitForEqualCopies();

    consumeFeed(0);

    assertThat(deliveredIds).containsOnly("qzonly");
  }

  @SeededTest
  void purgeThatOnlyOneCopyHoldsIsNotDeliveredDuringAPeersReseed(long seed) {
    startCluster(seed, 1);
    List<Integer> nodeIds = fixture.getDatabase().placement().getFirst();
    SimulatedNode holder = fixture.getNode(nodeIds.getFirst());
    SimulatedNode proposer = fixture.getNode(nodeIds.get(1));
    storeProposalOnOneCopy(holder.id, proposer, "qzonly");
    fixture.expireCheckpoints(holder.id, "peer/1");
    // A background scan of the holder would make the proposer store the purge.
    fixture.network.setFilter(
        (_, _, message) -> Scenario.getMethodId(message) != ConfirmationProtocol.CONFIRM.id());
    fixture.network.heal();
    fixture.network.isolate(nodeIds.getLast());
    PurgeLog log = Scenario.getPurgeLog(holder);
    fixture.scheduler.runUntil(() -> !log.findCheckpoint("peer/1").isExpired());
    proposer.getProcess().pause();

    assertThat(Scenario.getPurgeLog(proposer).getRecordCount(0)).isZero();
    SimulatedCopy copy = Scenario.getCopy(holder);
    assertThat(copy.worker().getReplication().isPurgeReplicated(copy.getShard(), log.getSequence()))
        .isFalse();
  }

  @SeededTest
  void recordThatACopyLostBeforeItHeardOfTheConsumerIsReadFromAPeer(long seed) {
    fixture = new ErasureFixture(seed, 1);
    List<Integer> nodeIds = fixture.getDatabase().placement().getFirst();
    SimulatedNode issuer = fixture.getNode(nodeIds.getFirst());
    int otherId = nodeIds.get(1);
    issuer.metadata.setConnected(false);
    cursor = fixture.callFeed(otherId, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
    // The cut-off peer pins the record, and reads it after the damage.
    fixture.network.isolate(nodeIds.getLast());
    fixture.purgeDocuments(otherId, List.of("qzdamaged"));
    fixture.runForSeconds(5);
    long integrityId = Scenario.getCopy(issuer).store().getIntegrityId();
    for (Path path : issuer.disk.findFilesContaining("qzdamaged")) {
      issuer.disk.flipBit(path, issuer.disk.readPlaintext(path).lastIndexOf("qzdamaged"));
    }
    fixture.network.heal();
    fixture.scheduler.runUntil(
        () -> Scenario.getCopy(issuer).store().getIntegrityId() != integrityId);
    issuer.metadata.setConnected(true);
    fixture.waitForEqualCopies();

    consumeFeed(otherId);

    assertThat(deliveredIds).contains("qzdamaged");
  }

  @SeededTest
  void cursorOfVersion1Continues(long seed) {
    startCluster(seed, 1);
    // The token, followed by zeros for the issuer, the required copies and three sequences.
    ByteBuffer bytes = ByteBuffer.allocate(21).put(Base64.getUrlDecoder().decode(cursor), 0, 9);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.put(0, (byte) 1).array(), 0, 17);
    cursor =
        Base64.getUrlEncoder().encodeToString(bytes.putInt(17, (int) checksum.getValue()).array());
    List<String> ids = purgeNewDocuments(0, "qzfirst");

    consumeFeed(0);

    assertThat(deliveredIds).containsExactlyInAnyOrderElementsOf(ids);
  }

  @SeededTest
  void expiredConsumerMustReseed(long seed) {
    startCluster(seed, 3);
    purgeNewDocuments(0, "missed");
    IntStream.range(0, 3).forEach(nodeId -> fixture.expireCheckpoints(nodeId, CHECKPOINT));
    assertReadFails(410);
    assertThatThrownBy(() -> commitCursor(0)).hasFieldOrPropertyWithValue("status", 410);

    fixture.callFeed(0, feed -> feed.unregisterConsumer(fixture.getDatabase(), NAME));
    String reseededCursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
    assertReadFails(410);
    cursor = reseededCursor;
    List<String> ids = purgeNewDocuments(0, "later");
    consumeFeed(0);
    assertThat(deliveredIds).containsAll(ids);
  }

  @SeededTest
  void consumerThatOneCopyExpiredContinues(long seed) {
    startCluster(seed, 3);
    List<String> ids = purgeNewDocuments(0, "qzfirst");
    fixture.expireCheckpoints(0, CHECKPOINT);
    fixture.runForSeconds(10);
    consumeFeed(0);
    assertThat(deliveredIds).containsAll(ids);
    assertThat(fixture.cluster.getCopies())
        .noneMatch(copy -> copy.store().getPurgeLog().findCheckpoint(CHECKPOINT).isExpired());
  }

  @SeededTest
  void truncatedOrMalformedCursorIsRefused(long seed) {
    startCluster(seed, 3);
    String firstCursor = cursor;
    purgeNewDocuments(0, "qzfirst");
    fixture.runForSeconds(2);
    consumeFeed(0);
    fixture.runForSeconds(10);
    cursor = firstCursor;
    assertReadFails(410);
    cursor = firstCursor.substring(4);
    assertReadFails(400);
  }

  private void startClusterWithSpareNodes(long seed) {
    fixture = new ErasureFixture(seed, 1, 3);
    cursor = fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
  }

  /** A new copy reseeds from the registry only if the purge log has discarded records. */
  private void startClusterWithConsumedPurges(long seed) {
    startClusterWithSpareNodes(seed);
    purgeNewDocuments(0, "consumed");
    fixture.runForSeconds(2);
    consumeFeed(0);
    fixture.runForSeconds(10);
  }

  /** Replaces node 0 by node 3, starts to replace node 1 by node 4, and returns the unread ids. */
  private List<String> startWaitingMove(long seed) {
    startClusterWithConsumedPurges(seed);
    List<String> ids = purgeNewDocuments(0, "moved");
    fixture.moveCopies(0, 3);
    fixture.replaceNode(1, 4);
    fixture.runForSeconds(30);
    assertThat(listWaitingMoves())
        .containsExactly(
            new WaitingMove(fixture.getDatabase().name(), 0, 1, 4, List.of(CHECKPOINT)));
    return ids;
  }

  private void moveEveryCopy() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.replaceNode(nodeId, nodeId + 3);
      assertMovesFinish();
    }
  }

  private void assertMovesFinish() {
    fixture.runForSeconds(60);
    assertThat(fixture.cluster.findDivergence()).isNull();
    assertThat(listWaitingMoves()).isEmpty();
  }

  private List<WaitingMove> listWaitingMoves() {
    return fixture
        .scheduler
        .await(fixture.getNode(3).callAdmin(admin -> admin.collectReport(ClusterStatus::create)))
        .waitingMoves();
  }

  private void assertLossOfTheOnlyIdIsGone(long seed, boolean isDiskEmpty) {
    startCluster(seed, 1);
    SimulatedNode holder = fixture.getNode((int) (seed % 3));
    SimulatedFileSystem.Snapshot oldDisk = holder.disk.createSnapshot();
    purgeWithIdOnOneCopy(holder.id, "qzonly");
    if (isDiskEmpty) {
      holder.eraseDisk();
    } else {
      holder.restoreDisk(oldDisk);
    }
    fixture.restartNode(holder.id);
    fixture.waitForEqualCopies();
    assertThat(fixture.findNodesWithMarker("qzonly")).isEmpty();

    assertThatThrownBy(() -> consumeFeed(0)).hasFieldOrPropertyWithValue("status", 410);
  }

  /**
   * Only the node {@code holderId} stores the proposal of a purge of {@code id}. The proposer
   * learns its key in a reseed, and the third copy from the proposer.
   */
  private void purgeWithIdOnOneCopy(int holderId, String id) {
    SimulatedNode proposer = fixture.getNode((holderId + 1) % 3);
    int thirdId = (holderId + 2) % 3;
    storeProposalOnOneCopy(holderId, proposer, id);
    fixture.expireCheckpoints(holderId, "peer/" + Scenario.getCopy(proposer).status().copyIndex());
    fixture.network.heal();
    fixture.network.block(holderId, thirdId);
    fixture.waitForEqualCopies();
    fixture.network.heal();
    fixture.runForSeconds(10);
    assertThat(fixture.findNodesWithMarker(id)).containsExactly(holderId);
  }

  /** Leaves the network partitioned. */
  private void storeProposalOnOneCopy(int holderId, SimulatedNode proposer, String id) {
    fixture.network.isolate(3 - holderId - proposer.id);
    fixture.network.blockOneWay(holderId, proposer.id);
    Edit purge = new Edit.PurgeAll(id.getBytes(UTF_8), 0);
    CompletableFuture<?> response =
        proposer.call(() -> proposer.getDocuments().edit(fixture.getDatabase(), purge));
    fixture.scheduler.runUntil(response::isDone);
  }

  private void startCluster(long seed, int shardCount) {
    fixture = new ErasureFixture(seed, shardCount);
    cursor = fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
  }

  private List<String> purgeNewDocuments(int nodeId, String idPrefix) {
    List<String> ids = fixture.saveDocuments(idPrefix, 30, "{}");
    fixture.purgeDocuments(nodeId, ids);
    return ids;
  }

  private void saveOrder(List<String> ids) {
    fixture.callErasures(
        0,
        service ->
            service.submitOrder(
                fixture.getDatabase(), new ErasureService.IdScope(ids), "case 1", "admin"));
    fixture.runForSeconds(2);
  }

  private List<Receipt.State> listOrderStates() {
    return fixture
        .callErasures(
            3, service -> service.listReceipts(fixture.getDatabase(), null, ReceiptFilter.NONE, 9))
        .stream()
        .map(Receipt::state)
        .toList();
  }

  private boolean hasMoves() {
    return !fixture.getDatabase().moves().isEmpty();
  }

  /** Also starts concurrent writes of matches, and adds those that are saved to {@code ids}. */
  private void submitSelectorOrder(
      int nodeId, int patientNumber, SplittableRandom random, List<String> ids) {
    byte[] json = ("{\"patient\":" + patientNumber + "}").getBytes(UTF_8);
    Content content = new Content(false, json, new byte[0]);
    SimulatedNode node = fixture.getNode(nodeId);
    for (int index = 0; index < 6; index++) {
      String id = "record" + random.nextLong();
      fixture.scheduler.schedule(
          random.nextLong(1 << random.nextInt(28)),
          () ->
              node.call(
                      () ->
                          node.getDocuments()
                              .edit(
                                  fixture.getDatabase(),
                                  new Edit.Update(id.getBytes(UTF_8), null, content)))
                  .thenRun(() -> ids.add(id)));
    }
    fixture.callErasures(
        nodeId,
        service ->
            service.submitOrder(
                fixture.getDatabase(),
                new ErasureService.SelectorScope(Selector.parseExact(json)),
                "case 1",
                "admin"));
  }

  private void consumeFeed(int nodeId) {
    boolean hasMore = true;
    while (hasMore) {
      hasMore = readAndCommit(nodeId);
    }
  }

  private boolean readAndCommit(int nodeId) {
    PurgeFeed.Batch batch =
        fixture.callFeed(nodeId, feed -> feed.readBatch(fixture.getDatabase(), NAME, cursor, 6));
    assertThat(batch.ids()).hasSizeLessThanOrEqualTo(6);
    deliveredIds.addAll(batch.ids());
    cursor = batch.cursor();
    commitCursor(nodeId);
    return batch.hasMore();
  }

  private void commitCursor(int nodeId) {
    fixture.callFeed(
        nodeId,
        feed -> feed.commitCheckpoint(fixture.getDatabase(), NAME, cursor).thenApply(_ -> true));
  }

  private void assertReadFails(int status) {
    assertThatThrownBy(
            () ->
                fixture.callFeed(1, feed -> feed.readBatch(fixture.getDatabase(), NAME, cursor, 6)))
        .hasFieldOrPropertyWithValue("status", status);
  }

  private long countRetainedRecords() {
    return fixture.cluster.getCopies().stream()
        .mapToLong(copy -> copy.store().getPurgeLog().getRecordCount(0))
        .sum();
  }
}
