package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.getPurgeLog;
import static io.purgedb.simulator.scenario.Scenario.getState;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.replication.copy.CopyStatus.State;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ChangesEvaluator;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.segment.ArchiveRecords;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Restarts, power loss, and old, empty, damaged or full disks. */
class DiskFaultTest {
  @SeededTest
  void powerLossOfAllNodesRightAfterTheResponseLosesNothing(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    restartAllAfterPowerLoss(scenario);
    scenario.assertConvergesTo(revision);
    scenario.saveEdit(scenario.first, createPurge(revision));
    restartAllAfterPowerLoss(scenario);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void changeFeedResumesAtAnOldSequenceAfterManyReboots(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    long sequence = getCopy(scenario.first).store().getUpdateSequence();
    for (int count = 0; count < 40; count++) {
      scenario.saveEdit(scenario.first, scenario.createUpdate("other" + count + "zq", null));
      scenario.first.cutPower();
      scenario.startNode(scenario.first);
      scenario.awaitEqualCopies();
    }

    // A restart at 0 would return the same page forever.
    assertThat(
            getCopy(scenario.first)
                .worker()
                .getReplication()
                .clampSequence(getCopy(scenario.first).getShard(), sequence))
        .isEqualTo(sequence);
  }

  @SeededTest
  void restartedProcessServesAtOnceWhileAPeerIsDown(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.third.crashProcess();
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.first.crashProcess();
    scenario.startNode(scenario.first);
    assertThat(getState(scenario.first)).isEqualTo(State.SERVING);
    assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
  }

  @SeededTest
  void unreadableSectorIsRepairedFromThePeers(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.third, null);
    scenario.awaitEqualCopies();
    scenario.runForSeconds(3);
    long integrityId = getCopy(scenario.third).store().getIntegrityId();
    String marker = KnownRevision.getMarker(revision.content);
    SimulatedFileSystem disk = scenario.third.disk;
    for (Path path : disk.findFilesContaining(marker)) {
      disk.injectReadError(path, disk.readPlaintext(path).lastIndexOf(marker));
    }

    scenario.simulation.scheduler.await(getCopy(scenario.third).worker().getStore().compact());

    assertThat(getCopy(scenario.third).store().getIntegrityId()).isNotEqualTo(integrityId);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void oldDiskDoesNotRestoreAPurgedDocument(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.third, null);
    scenario.runForSeconds(2);
    SimulatedFileSystem.Snapshot oldDisk = scenario.third.disk.createSnapshot();
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.assertConvergesTo();
    assertThat(getPurgeLog(scenario.first).getRecordCount(0)).isZero();
    scenario.third.restoreDisk(oldDisk);
    scenario.startNode(scenario.third);
    assertThat(getState(scenario.third)).isEqualTo(State.RECOVERING);
    assertThat(scenario.readLeaves(scenario.third)).isEmpty();
    scenario.assertConvergesTo();
  }

  @SeededTest
  void emptyDiskWaitsForTheOnlyHolderOfASavedWrite(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.third.crashProcess();
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.first.eraseDisk();
    scenario.startNode(scenario.first);
    // The holder answers the request for an incarnation, but the document does not arrive.
    scenario.network.holdMessagesContaining(KnownRevision.getMarker(revision.content));
    scenario.startNode(scenario.third);
    scenario.scheduler.runUntil(scenario.network::hasHeldMessages);
    scenario.runForSeconds(1);
    scenario.second.crashProcess();
    scenario.runForSeconds(10);
    assertThat(scenario.tryRead(scenario.first)).isFalse();
    assertThat(getCopy(scenario.first).status().awaitedNodeIds())
        .containsExactly(scenario.second.id);
    scenario.network.releaseHeldMessages();
    scenario.startNode(scenario.second);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void acknowledgementFromASinceLostDiskDoesNotCount(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode second = scenario.second;
    scenario.runForSeconds(2);
    Edit edit = scenario.createUpdate(ID, null);
    String marker = KnownRevision.getMarker(((Edit.Update) edit).content());
    // Only the second copy receives the proposal, and its responses are held.
    scenario.network.setFilter(
        (_, targetId, message) ->
            targetId == second.id || !new String(message, ISO_8859_1).contains(marker));
    scenario.network.holdMessagesUnless((sourceId, _, _) -> sourceId != second.id);
    CompletableFuture<EditRequest> response = scenario.client.sendEdit(scenario.first, edit);
    scenario.scheduler.runFor(Duration.ofMillis(12));
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.network.setFilter((_, _, _) -> true);
    // The blocked link hides the crash from the first node, whose call stays pending.
    scenario.network.isolate(second.id);
    second.eraseDisk();
    scenario.network.heal();
    scenario.startNode(second);
    scenario.scheduler.runUntil(second::hasRecovered);
    scenario.network.releaseHeldMessages();
    scenario.assertConvergesTo(scenario.scheduler.await(response).revision);
  }

  @SeededTest
  void rebootedCopyServesOnceItsDeadPeerIsDeclaredLost(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.third.crashProcess();
    scenario.first.cutPower();
    scenario.startNode(scenario.first);
    scenario.runForSeconds(5);
    assertThat(scenario.tryRead(scenario.second)).isFalse();
    scenario.third.declareLost();
    scenario.scheduler.runUntil(() -> getCopy(scenario.first).isServing());
    assertThat(scenario.readLeaves(scenario.second)).containsExactly(revision);
  }

  @SeededTest
  void declaredNodeThatStartsAgainAnswersNothingAndReceivesNoWrite(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    scenario.third.crashProcess();
    scenario.third.declareLost();
    scenario.runForSeconds(1);
    scenario.startNode(scenario.third);
    KnownRevision update = scenario.saveUpdate(scenario.first, revision);
    scenario.runForSeconds(5);
    assertThat(scenario.tryRead(scenario.third)).isFalse();
    assertThat(Scenario.hasMarker(scenario.third, update)).isFalse();
    scenario.second.crashProcess();
    assertThat(scenario.tryRead(scenario.first)).isFalse();
  }

  @SeededTest
  void flippedBitIsNeverServedAndIsRepairedFromPeers(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    flipBitInBody(scenario.first, revision);
    assertThat(scenario.readLeaves(scenario.first)).containsExactly(revision);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void writeSurvivesWhenACopyFindsADamagedArchiveAfterItsAcknowledgement(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode second = scenario.second;
    KnownRevision parent = null;
    // The history has an archive, and the next update does not replace it.
    for (int count = 0; count < 10; count++) {
      parent = scenario.saveUpdate(scenario.first, parent);
    }
    scenario.runForSeconds(5);
    Store store = getCopy(second).worker().getStore();
    DocumentKey key = scenario.simulation.history.getDocument(ID).key;
    ArchiveRecords archives = new ArchiveRecords(store, getCopy(second).getShard(), key);
    assertThat(archives.hasDamagedRecord()).isFalse();
    archives.flipBit(second.disk, Path.of("/data/worker0/store"));
    assertThat(archives.hasDamagedRecord()).isTrue();
    scenario.third.crashProcess();
    Edit.Update edit = (Edit.Update) scenario.createUpdate(ID, parent);
    String marker = KnownRevision.getMarker(edit.content());
    scenario.network.holdMessagesUnless((sourceId, _, _) -> sourceId != second.id);

    CompletableFuture<EditRequest> response = scenario.client.sendEdit(scenario.first, edit);
    scenario.scheduler.runUntil(() -> second.disk.containsText(marker));
    scenario.scheduler.await(second.call(store::awaitSync));
    scenario.scheduler.await(second.call(store::compact));
    scenario.scheduler.runUntil(() -> !store.isRewriting());
    assertThat(second.disk.findFilesContaining(marker))
        .noneMatch(path -> path.startsWith("/data/worker0/store"));
    // An index may have flushed the terms. It erases its files after the store reported the damage.
    scenario.scheduler.runUntil(() -> !second.disk.containsText(marker));
    assertThat(response).isNotDone();
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.network.releaseHeldMessages();

    EditRequest request = scenario.scheduler.await(response);
    assertThat(request.status).isEqualTo(201);
    scenario.startNode(scenario.third);
    scenario.assertConvergesTo(request.revision);
  }

  /**
   * The feed loads its rows in groups. Another reader finds the damage after the scan, but before
   * the last group. The client's checker requires every saved write in a feed at its head.
   */
  @SeededTest
  void changeFeedSkipsNoWriteWhenItsCopyFindsDamageDuringTheQuery(long seed) {
    Scenario scenario = new Scenario(seed);
    saveDocuments(scenario, "other", 80);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(5);
    ShardStore store = getCopy(scenario.first).store();
    DocumentKey key = scenario.simulation.cluster.getDatabase().computeKey(ID.getBytes(UTF_8));
    long integrityId = store.getIntegrityId();
    flipBitInBody(scenario.first, revision);
    SimulatedFileSystem disk = scenario.first.disk;
    disk.setCacheMissRate(1);
    long readCount = disk.getBlockingReadCount();

    CompletableFuture<Boolean> feed = scenario.client.followChanges(scenario.first, 1000);
    scenario.scheduler.runUntil(() -> disk.getBlockingReadCount() > readCount);
    store.load(key, true);
    scenario.scheduler.runUntil(() -> store.getIntegrityId() != integrityId);

    assertThat(feed).isNotDone();
    assertThat(scenario.scheduler.await(feed)).isTrue();
    scenario.assertConvergesTo(revision);
  }

  /**
   * A recovering copy confirms no changes, which also declines its answer. Here the copy serves
   * again before that check, because the feed then reads a further group slowly.
   */
  @SeededTest
  void changeFeedSkipsNoWriteWhenItsCopyIsRepairedDuringTheQuery(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode first = scenario.first;
    // The feed reads one batch, in groups of 2, 64 and 14 documents.
    saveDocuments(scenario, "other", 3);
    KnownRevision revision = null;
    // flipBitInBody cannot damage a marker that spans two segments.
    do {
      revision = scenario.saveUpdate(first, revision);
      scenario.runForSeconds(5);
    } while (first.disk.findFilesContaining(KnownRevision.getMarker(revision.content)).stream()
        .noneMatch(path -> path.startsWith("/data/worker0/store")));
    saveDocuments(scenario, "later", 76);
    scenario.runForSeconds(5);
    // A hedged request must not overtake the first copy's answer.
    int methodId = ChangesEvaluator.METHOD.method().id();
    scenario.network.delayMessagesUnless(
        (_, targetId, message) -> targetId == first.id || Scenario.getMethodId(message) != methodId,
        Duration.ofSeconds(2));
    scenario.network.holdMessagesContaining(KnownRevision.getMarker(revision.content));
    ShardStore store = getCopy(first).store();
    long integrityId = store.getIntegrityId();
    first.disk.setCacheMissRate(1);
    AtomicInteger readCount = new AtomicInteger();
    // The simulated client runs its queries in the class CONTROL.
    BiConsumer<WorkClass, Runnable> readDelay =
        (workClass, submission) -> {
          if (workClass == WorkClass.CONTROL) {
            readCount.incrementAndGet();
            scenario.scheduler.schedule(Duration.ofMillis(300).toNanos(), submission);
          } else {
            submission.run();
          }
        };
    first.getProcess().setOffloadInterceptor(readDelay);

    CompletableFuture<Boolean> feed = scenario.client.followChanges(first, 1000);
    scenario.scheduler.runUntil(() -> readCount.get() > 0);
    flipBitInBody(first, revision);
    first.getProcess().setOffloadInterceptor((_, submission) -> submission.run());
    store.load(scenario.simulation.history.getDocument(ID).key, true);
    scenario.scheduler.runUntil(() -> store.getIntegrityId() != integrityId);
    first.getProcess().setOffloadInterceptor(readDelay);
    scenario.scheduler.runUntil(() -> readCount.get() > 30);
    scenario.network.releaseHeldMessages();

    assertThat(feed).isNotDone();
    assertThat(scenario.scheduler.await(feed)).isTrue();
    scenario.network.delayMessagesUnless((_, _, _) -> true, Duration.ZERO);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void fullDisksRefuseWritesButSavePurgesAndRecover(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    List<SimulatedNode> nodes = scenario.simulation.cluster.nodes;
    nodes.forEach(node -> node.disk.setCapacityBytes(node.disk.getUsedBytes()));
    scenario.runForSeconds(2);
    assertThat(scenario.sendEdit(scenario.first, scenario.createUpdate(ID, revision)).status)
        .isEqualTo(507);
    scenario.saveEdit(scenario.first, createPurge(revision));
    nodes.forEach(node -> node.disk.cancelFaults());
    scenario.runForSeconds(2);
    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, null));
  }

  @SeededTest
  void purgeErasesBodiesTermsAndTheIdFromEveryFile(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision superseded = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);
    List<SimulatedNode> nodes = scenario.simulation.cluster.nodes;
    assertThat(nodes).allMatch(node -> node.disk.containsText(ID));
    assertThat(nodes).allMatch(node -> hasMarker(node, superseded));
    KnownRevision tip = scenario.saveUpdate(scenario.first, superseded);
    scenario.saveEdit(scenario.first, createPurge(tip));
    scenario.scheduler.runFor(ClusterConfig.ERASURE_DEADLINE);
    assertThat(nodes).noneMatch(node -> node.disk.containsText(ID));
    assertThat(nodes).noneMatch(node -> hasMarker(node, superseded) || hasMarker(node, tip));
  }

  private static void saveDocuments(Scenario scenario, String idPrefix, int documentCount) {
    for (int index = 0; index < documentCount; index++) {
      scenario.saveEdit(scenario.first, scenario.createUpdate(idPrefix + index + "zq", null));
    }
  }

  private static void flipBitInBody(SimulatedNode node, KnownRevision revision) {
    String marker = KnownRevision.getMarker(revision.content);
    SimulatedFileSystem disk = node.disk;
    assertThat(disk.findFilesContaining(marker)).isNotEmpty();
    for (Path path : disk.findFilesContaining(marker)) {
      disk.flipBit(path, disk.readPlaintext(path).lastIndexOf(marker));
    }
  }

  private static void restartAllAfterPowerLoss(Scenario scenario) {
    scenario.simulation.cluster.nodes.forEach(SimulatedNode::cutPower);
    scenario.simulation.cluster.nodes.forEach(scenario::startNode);
  }
}
