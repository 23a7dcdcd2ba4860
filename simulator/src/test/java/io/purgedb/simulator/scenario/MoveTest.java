package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.getState;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.admin.AdminService;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LostQuorums;
import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.CopyStatus.State;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.Sequences;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The first copy moves to a spare node, the target. */
class MoveTest {
  private static final int METHOD_ID_OFFSET = 1 + Long.BYTES;
  private static final int PULL_METHOD_ID = 4;

  private Scenario scenario;
  private SimulatedNode target;

  @SeededTest
  void cutOverWaitsForAPeerThatIsDown(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    preCopyWithoutCutOver();
    assertThat(hasMarker(target, revision)).isTrue();
    scenario.third.crashProcess();
    scenario.runForSeconds(3);
    target.metadata.setConnected(true);
    scenario.runForSeconds(10);

    assertThat(getMove().isCutOver()).isFalse();
    KnownRevision update = scenario.saveUpdate(scenario.first, revision);
    scenario.startNode(scenario.third);
    scenario.assertConvergesTo(update);
    assertThat(hasMarker(scenario.first, update)).isFalse();
  }

  @SeededTest
  void moveFinishesAlthoughEachRoundTakesSeveralPeriods(long seed) {
    createScenario(seed);
    scenario.saveUpdate(scenario.first, null);
    scenario.network.setLatency(Duration.ofMillis(400));
    startMove(false);
    scenario.runForSeconds(60);

    assertThat(getMove()).isNull();
    assertThat(getCopy(target).isServing()).isTrue();
  }

  @SeededTest
  void moveFinishesAlthoughSlowRoundsEndAtDifferentTimes(long seed) {
    createScenario(seed);
    scenario.saveUpdate(scenario.first, null);
    scenario.network.delayMessagesUnless(
        (sourceId, _, message) ->
            sourceId != target.id || Scenario.getMethodId(message) != PULL_METHOD_ID,
        Duration.ofMillis(3_200));
    // The first round with this peer takes half a round longer, which shifts all later ones.
    scenario.network.holdMessagesUnless(
        (sourceId, targetId, message) ->
            sourceId != target.id
                || targetId != scenario.third.id
                || Scenario.getMethodId(message) != PULL_METHOD_ID);
    startMove(false);
    scenario.scheduler.runUntil(scenario.network::hasHeldMessages);
    scenario.scheduler.runFor(Duration.ofMillis(1_600));
    scenario.network.releaseHeldMessages();
    scenario.runForSeconds(60);

    assertThat(getMove()).isNull();
    assertThat(getCopy(target).isServing()).isTrue();
  }

  @SeededTest
  void targetWaitsForTheLastWriteOfTheOutgoingCopy(long seed) {
    createScenario(seed);
    preCopyWithoutCutOver();
    scenario.network.isolate(scenario.third.id);
    scenario.network.isolate(target.id);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    // The outgoing copy is now the only holder of the saved write.
    scenario.second.eraseDisk();
    scenario.first.crashProcess();
    advanceMove();
    target.metadata.setConnected(true);
    scenario.network.heal();
    scenario.startNode(scenario.second);
    scenario.runForSeconds(10);

    assertThat(scenario.tryRead(scenario.third)).isFalse();
    scenario.first.start();
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void oldDiskWithStaleMetadataDoesNotRecoverFromTheFormerHolder(long seed) {
    createScenario(seed);
    ClusterMetadata oldState = scenario.simulation.cluster.metadata.getCurrent();
    SimulatedFileSystem.Snapshot oldDisk = scenario.second.disk.createSnapshot();
    scenario.first.metadata.setConnected(false);
    startMove(true);
    scenario.scheduler.runUntil(() -> getMove() == null);
    scenario.network.isolate(scenario.third.id);
    KnownRevision revision = scenario.saveUpdate(scenario.second, null);
    target.crashProcess();
    scenario.second.restoreDisk(oldDisk);
    scenario.second.metadata.rollBack(oldState);
    scenario.network.heal();
    scenario.startNode(scenario.second);
    scenario.runForSeconds(10);

    assertThat(getState(scenario.second)).isEqualTo(State.RECOVERING);
    Stream.of(scenario.first, scenario.second).forEach(node -> node.metadata.setConnected(true));
    scenario.startNode(target);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void oldDiskWithStaleMetadataWaitsForTheSuccessorOfALostNode(long seed) {
    assertRecoveryWaitsForSuccessor(seed, false);
  }

  @SeededTest
  void oldDiskWaitsForTheSuccessorOfALostNodeAfterARestart(long seed) {
    assertRecoveryWaitsForSuccessor(seed, true);
  }

  @SeededTest
  void copyThatRecoveredBeforeAnyHolderKnewOfTheCutOverKeepsServing(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    // The target only answers requests, because the recovery needs it as a witness.
    target.metadata.setConnected(false);
    scenario.first.crashProcess();
    startMove(true);
    scenario.first.declareLost();
    scenario.runForSeconds(1);
    scenario.second.cutPower();
    scenario.startNode(scenario.second);
    scenario.scheduler.runUntil(() -> getCopy(scenario.second).isServing());
    target.crashProcess();
    Stream.of(scenario.second, scenario.third).forEach(node -> node.metadata.setConnected(false));
    advanceMove();
    assertThat(getMove().isCutOver()).isTrue();
    scenario.runForSeconds(1);

    Stream.of(scenario.second, scenario.third).forEach(node -> node.metadata.setConnected(true));
    scenario.runForSeconds(1);

    assertThat(scenario.readLeaves(scenario.second)).containsExactly(revision);
  }

  @SeededTest
  void oldDiskWhoseMetadataMarksBothPeersLostDoesNotRecoverAlone(long seed) {
    createScenario(seed, 2);
    SimulatedCluster cluster = scenario.simulation.cluster;
    SimulatedNode otherTarget = cluster.nodes.get(3);
    SimulatedFileSystem.Snapshot oldDisk = scenario.second.disk.createSnapshot();
    List<SimulatedNode> lostNodes = List.of(scenario.first, scenario.third);
    lostNodes.forEach(SimulatedNode::crashProcess);
    List<NodeInfo> added =
        Stream.of(target, otherTarget)
            .map(node -> new NodeInfo(node.id, "", node.toString(), 1, false))
            .toList();
    ClusterMetadata stateBeforeCutOver =
        cluster
            .metadata
            .submit(new ChangeNodes(added, List.of(scenario.first.id, scenario.third.id), true))
            .join();
    acceptLossOfTwoNodes();
    scenario.scheduler.runUntil(() -> getMove() == null);
    scenario.network.isolate(otherTarget.id);
    KnownRevision revision = scenario.saveUpdate(scenario.second, null);
    // After the restore, the target is the only holder of the saved write.
    target.crashProcess();
    // Without its marker, the copy cannot tell that it lost state.
    scenario.second.cutPower();
    scenario.second.restoreDisk(oldDisk);
    scenario.second.metadata.rollBack(stateBeforeCutOver);
    scenario.runForSeconds(10);
    scenario.network.heal();
    scenario.startNode(scenario.second);
    scenario.runForSeconds(2);
    scenario.second.metadata.setConnected(true);
    scenario.runForSeconds(10);
    assertThat(scenario.tryRead(otherTarget)).isFalse();
    assertThat(getState(scenario.second)).isEqualTo(State.RECOVERING);
    scenario.startNode(target);
    lostNodes.forEach(SimulatedNode::start);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void acceptedLossEndsTheLostQuorumAndChangesTheUuid(long seed) {
    createScenario(seed, 2);
    SimulatedCluster cluster = scenario.simulation.cluster;
    List.of(scenario.first, scenario.third).forEach(SimulatedNode::crashProcess);
    List<NodeInfo> added =
        List.of(new NodeInfo(3, "", "n3", 1, false), new NodeInfo(4, "", "n4", 1, false));
    cluster
        .metadata
        .submit(new ChangeNodes(added, List.of(scenario.first.id, scenario.third.id), true))
        .join();
    assertThat(LostQuorums.listNodeIds(cluster.metadata.getCurrent(), cluster.getDatabase()))
        .hasSize(2);
    String uuid = ServerUuid.computeUuid(cluster.metadata.getCurrent());

    acceptLossOfTwoNodes();
    assertThat(LostQuorums.listNodeIds(cluster.metadata.getCurrent(), cluster.getDatabase()))
        .isEmpty();
    assertThat(ServerUuid.computeUuid(cluster.metadata.getCurrent())).isNotEqualTo(uuid);
  }

  @SeededTest
  void copyWhosePeersAreBothLostRecoversOnceItsMetadataIsCurrent(long seed) {
    createScenario(seed, 2);
    SimulatedCluster cluster = scenario.simulation.cluster;
    // The write is saved without the third copy, so the second has synced it.
    scenario.third.crashProcess();
    KnownRevision revision = scenario.saveUpdate(scenario.second, null);
    List<SimulatedNode> lostNodes = List.of(scenario.first, scenario.third);
    scenario.first.crashProcess();
    lostNodes.forEach(SimulatedNode::markLost);
    scenario.second.cutPower();
    List<NodeInfo> added =
        List.of(new NodeInfo(3, "", "n3", 1, false), new NodeInfo(4, "", "n4", 1, false));
    cluster
        .metadata
        .submit(new ChangeNodes(added, List.of(scenario.first.id, scenario.third.id), true))
        .join();
    scenario.startNode(scenario.second);
    acceptLossOfTwoNodes();
    scenario.scheduler.runUntil(() -> getMove() == null);
    assertThat(scenario.readLeaves(target)).containsExactly(revision);
  }

  @SeededTest
  void lostNodeThatStillRunsIsNoPartOfAQuorum(long seed) {
    createScenario(seed);
    scenario.saveUpdate(scenario.first, null);
    scenario.first.metadata.setConnected(false);
    target.crashProcess();
    startMove(true);
    scenario.third.crashProcess();
    scenario.runForSeconds(1);
    assertThat(scenario.tryRead(scenario.first)).isFalse();
    assertThat(scenario.tryRead(scenario.second)).isFalse();
  }

  @SeededTest
  void lostNodeThatStillRunsCannotReturnAPurgedDocument(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.first.metadata.setConnected(false);
    scenario.network.isolate(scenario.first.id);
    startMove(true);
    scenario.scheduler.runUntil(() -> getMove() == null);
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(target, createPurge(revision));
    // The former holder and the third copy agree on the purged revision.
    scenario.second.crashProcess();
    target.crashProcess();
    scenario.network.heal();
    scenario.runForSeconds(2);

    assertThat(scenario.tryRead(scenario.first)).isFalse();
    scenario.first.metadata.setConnected(true);
    Stream.of(scenario.second, target).forEach(scenario::startNode);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void preCopyIsDiscardedIfTheSourceReachesItsIncarnation(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    preCopyWithoutCutOver();
    int recoveryCount = 20;
    for (int count = 0; count < recoveryCount; count++) {
      scenario.first.cutPower();
      scenario.startNode(scenario.first);
      scenario.scheduler.runUntil(() -> getCopy(scenario.first).isServing());
    }
    target.metadata.setConnected(true);
    scenario.assertConvergesTo(revision);

    assertThat(Sequences.getIncarnation(getCopy(target).store().getUpdateSequence(0)))
        .isGreaterThan(1 + recoveryCount);
  }

  @SeededTest
  void moveFinishesAfterAPeerLosesAnIncarnationThatNoHolderRecorded(long seed) {
    createScenario(seed);
    SimulatedNode third = scenario.third;
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    preCopyWithoutCutOver();
    // The third copy takes incarnations 2 and 3, but only the target can pull from it.
    scenario.network.holdMessagesUnless(
        (sourceId, destinationId, message) ->
            !isPullRequest(message)
                || sourceId == target.id
                || (sourceId != third.id && destinationId != third.id));
    for (int count = 0; count < 2; count++) {
      third.cutPower();
      scenario.startNode(third);
      scenario.runForSeconds(10);
      assertThat(getState(third)).isEqualTo(State.RECOVERING);
    }
    // Its peers know only incarnation 1, so the empty disk takes incarnation 2.
    third.eraseDisk();
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.startNode(third);
    target.metadata.setConnected(true);

    scenario.assertConvergesTo(revision);
    assertThat(getMove()).isNull();
  }

  @SeededTest
  void targetReportsNoLossAfterItsSourceIsRemovedAsLost(long seed) {
    KnownRevision revision = recoverTargetWithoutSource(seed);
    scenario.first.markLost();
    scenario.simulation.cluster.metadata.submit(
        new ChangeNodes(List.of(), List.of(scenario.first.id), true));
    scenario.scheduler.runUntil(() -> getCopy(target).isServing());

    assertThat(getTargetStatus().hasLostState()).isFalse();
    assertThat(scenario.readLeaves(target)).containsExactly(revision);
  }

  @SeededTest
  void targetReportsNoLossAfterItsMoveEndsDuringAReseed(long seed) {
    KnownRevision revision = recoverTargetWithoutSource(seed);
    scenario.network.isolate(scenario.third.id);
    scenario.expireCheckpoint(scenario.second, "peer/0");
    scenario.scheduler.runUntil(
        () -> !Scenario.getPurgeLog(scenario.second).findCheckpoint("peer/0").isExpired());
    scenario.network.block(target.id, scenario.second.id);
    advanceMove();
    scenario.runForSeconds(1);
    assertThat(getTargetStatus().state()).isEqualTo(CopyStatus.State.RESEEDING);
    scenario.network.heal();
    scenario.scheduler.runUntil(() -> getCopy(target).isServing());

    assertThat(getTargetStatus().hasLostState()).isFalse();
    scenario.second.eraseDisk();
    Stream.of(scenario.first, scenario.second).forEach(SimulatedNode::start);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void diskLossBeforeTheCutOverIsNoLossOfTheTarget(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(1);
    // Without the third copy, the pre-copy does not end.
    scenario.third.crashProcess();
    restartTargetOnEmptyDisk();
    startMove(false);
    scenario.runForSeconds(1);
    assertThat(getTargetStatus().hasLostState()).isFalse();
    restartTargetOnEmptyDisk();
    assertThat(getTargetStatus().hasLostState()).isFalse();

    scenario.startNode(scenario.third);
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void diskLossJustBeforeTheCutOverIsNoLossOfTheTarget(long seed) {
    createScenario(seed);
    scenario.saveUpdate(scenario.first, null);
    // Without the third copy, the target registers its directory but cannot cut over.
    scenario.third.crashProcess();
    startMove(false);
    scenario.runForSeconds(5);
    target.metadata.setConnected(false);
    scenario.startNode(scenario.third);
    scenario.runForSeconds(5);
    target.cutPower();
    target.eraseDisk();
    advanceMove();
    scenario.second.eraseDisk();
    target.metadata.setConnected(true);
    Stream.of(target, scenario.second).forEach(SimulatedNode::start);
    scenario.runForSeconds(30);

    assertThat(scenario.tryRead(scenario.third)).isTrue();
  }

  @SeededTest
  void restartedSourceStillProvesThatTheEmptiedTargetNeverVoted(long seed) {
    KnownRevision revision = emptyTargetAndPeerAfterCutOver(seed, SimulatedNode::crashProcess);

    assertThat(scenario.readLeaves(scenario.third)).containsExactly(revision);
  }

  @SeededTest
  void emptiedTargetIsNoLossAfterARebootOfTheSource(long seed) {
    KnownRevision revision = emptyTargetAndPeerAfterCutOver(seed, SimulatedNode::cutPower);

    assertThat(scenario.readLeaves(scenario.third)).containsExactly(revision);
  }

  @SeededTest
  void snapshotOfTheSourceDoesNotHideTheLossOfATargetThatVoted(long seed) {
    createScenario(seed);
    preCopyWithoutCutOver();
    advanceMove();
    scenario.runForSeconds(2);
    SimulatedFileSystem.Snapshot beforePull = scenario.first.disk.createSnapshot();
    // The source's witnesses miss the pull, and the target cannot finish the move.
    scenario.network.setFilter(
        (sourceId, _, message) -> sourceId != scenario.first.id || !Scenario.isRequest(message));
    scenario.simulation.cluster.metadata.setAvailability(true, false);
    target.metadata.setConnected(true);
    scenario.scheduler.runUntil(
        () ->
            getTargetStatus().state() == CopyStatus.State.SERVING
                && listAwaitedNodeIds().isEmpty());
    scenario.first.cutPower();
    scenario.first.restoreDisk(beforePull);
    scenario.network.isolate(scenario.third.id);
    scenario.saveUpdate(target, null);
    Stream.of(target, scenario.second).forEach(SimulatedNode::eraseDisk);
    scenario.network.setFilter((_, _, _) -> true);
    scenario.network.heal();
    scenario.simulation.cluster.metadata.setAvailability(true, true);
    Stream.of(scenario.first, scenario.second, target).forEach(SimulatedNode::start);
    scenario.runForSeconds(30);

    assertThat(scenario.tryRead(scenario.third)).isFalse();
  }

  @SeededTest
  void holderWithMetadataFromBeforeItsCutOverKeepsItsLoss(long seed) {
    createScenario(seed);
    startMove(false);
    ClusterMetadata stateBeforeCutOver = scenario.simulation.cluster.metadata.getCurrent();
    scenario.scheduler.runUntil(() -> getMove() == null);
    KnownRevision revision = scenario.saveUpdate(target, null);
    // No peer can prove the loss, so only the marker does.
    scenario.network.isolate(target.id);
    target.crashProcess();
    target.metadata.rollBack(stateBeforeCutOver);
    restartTargetOnEmptyDisk();
    assertThat(getTargetStatus().hasLostState()).isTrue();
    target.metadata.setConnected(true);
    scenario.runForSeconds(5);
    assertThat(getTargetStatus().hasLostState()).isTrue();

    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void sourceThatRebootsOnAnEmptyDirectoryIsTheSecondLoss(long seed) {
    purgeOnSourceAndSecondBeforeCutOver(seed, 1);

    scenario.first.unmountDirectory();

    assertRefusalUntilRemount();
  }

  @SeededTest
  void sourceThatRebootsOnAnOldDirectoryIsTheSecondLoss(long seed) {
    SimulatedFileSystem.Snapshot oldDirectory = purgeOnSourceAndSecondBeforeCutOver(seed, 1);

    scenario.first.mountOtherDirectory(oldDirectory);

    assertRefusalUntilRemount();
  }

  @SeededTest
  void declaringTheSourceLostAfterAnotherLossNeedsAcceptance(long seed) {
    KnownRevision revision = stopSourceAndEraseSecondAfterCutOver(seed);
    int sourceId = scenario.first.id;

    assertThatThrownBy(() -> callAdmin(admin -> admin.declareLost(sourceId, false)))
        .hasMessageContainingAll("records/0", "--accept-loss");
    assertThatThrownBy(() -> callAdmin(admin -> admin.checkLossOfNodes(List.of(sourceId))))
        .hasMessageContainingAll("records/0", "--accept-loss");

    callAdmin(admin -> admin.declareLost(sourceId, true));
    scenario.scheduler.runUntil(() -> getMove() == null && getCopy(scenario.second).isServing());
    assertThat(scenario.readLeaves(target)).containsExactly(revision);
  }

  @SeededTest
  void targetInheritsTheLossOfASourceThatWasDeclaredLost(long seed) {
    stopSourceAndEraseSecondAfterCutOver(seed);

    scenario.first.declareLost();
    scenario.runForSeconds(10);

    assertThat(getTargetStatus().hasUnacceptedLoss()).isTrue();
    assertThat(scenario.tryRead(scenario.third)).isFalse();
  }

  @SeededTest
  void lossOfTheTargetAndAPeerAfterTheCutOverRefusesService(long seed) {
    purgeOnSourceAndSecondBeforeCutOver(seed, 2);
    target.crashProcess();
    target.markLost();
    scenario
        .simulation
        .cluster
        .metadata
        .submit(
            new ChangeNodes(List.of(new NodeInfo(3, "", "n3", 1, false)), List.of(target.id), true))
        .join();
    scenario.second.unmountDirectory();
    scenario.network.heal();
    Stream.of(scenario.first, scenario.second).forEach(SimulatedNode::start);
    scenario.runForSeconds(20);

    assertThat(scenario.tryRead(scenario.third)).isFalse();
    assertThat(getCopy(scenario.second).status().hasUnacceptedLoss()).isTrue();

    scenario.second.remountDirectory();
    scenario.startNode(scenario.second);
    target.start();
    scenario.assertConvergesTo();
  }

  private KnownRevision stopSourceAndEraseSecondAfterCutOver(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    preCopyWithoutCutOver();
    scenario.first.crashProcess();
    advanceMove();
    target.metadata.setConnected(true);
    scenario.second.eraseDisk();
    scenario.startNode(scenario.second);
    scenario.runForSeconds(5);
    return revision;
  }

  /** Leaves both nodes without power. Returns the source's directory from before any write. */
  private SimulatedFileSystem.Snapshot purgeOnSourceAndSecondBeforeCutOver(
      long seed, int spareCount) {
    createScenario(seed, spareCount);
    scenario.runForSeconds(1);
    SimulatedFileSystem.Snapshot oldDirectory = scenario.first.disk.createSnapshot();
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    preCopyWithoutCutOver();
    scenario.network.isolate(scenario.third.id);
    scenario.network.isolate(target.id);
    scenario.saveEdit(scenario.first, createPurge(revision));
    Stream.of(scenario.first, scenario.second).forEach(SimulatedNode::cutPower);
    advanceMove();
    target.metadata.setConnected(true);
    return oldDirectory;
  }

  private void assertRefusalUntilRemount() {
    scenario.second.unmountDirectory();
    scenario.network.heal();
    Stream.of(scenario.first, scenario.second).forEach(SimulatedNode::start);
    scenario.runForSeconds(10);
    assertThat(scenario.tryRead(scenario.third)).isFalse();
    assertThat(getTargetStatus().hasUnacceptedLoss()).isTrue();

    scenario.second.remountDirectory();
    scenario.startNode(scenario.second);
    scenario.assertConvergesTo();
  }

  private <T> void callAdmin(Function<AdminService, CompletableFuture<T>> request) {
    scenario.scheduler.await(scenario.third.callAdmin(request));
  }

  /**
   * After the cut-over, the target loses its disk and syncs from both peers. The source is down.
   */
  private KnownRevision recoverTargetWithoutSource(long seed) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    preCopyWithoutCutOver();
    scenario.first.crashProcess();
    advanceMove();
    target.metadata.setConnected(true);
    scenario.runForSeconds(5);
    restartTargetOnEmptyDisk();
    assertThat(getTargetStatus().hasLostState()).isTrue();
    assertThat(listAwaitedNodeIds()).containsExactly(scenario.first.id);
    return revision;
  }

  private void restartTargetOnEmptyDisk() {
    target.eraseDisk();
    target.start();
    scenario.runForSeconds(5);
  }

  /** Unlike {@link Scenario#getCopy}, this also finds an incoming copy. */
  private CopyStatus getTargetStatus() {
    ShardId shard = getCopy(scenario.second).getShard();
    return target
        .getWorkers()
        .get(shard.getWorkerIndex(target.getWorkers().size()))
        .getReplication()
        .findCopyStatus(shard);
  }

  private List<Integer> listAwaitedNodeIds() {
    return getTargetStatus().awaitedNodeIds();
  }

  private static boolean isPullRequest(byte[] message) {
    return Scenario.isRequest(message) && message[METHOD_ID_OFFSET] == PULL_METHOD_ID;
  }

  /** With {@code isRestarted}, the new placement reaches the old disk's node while it is down. */
  private void assertRecoveryWaitsForSuccessor(long seed, boolean isRestarted) {
    createScenario(seed);
    SimulatedFileSystem.Snapshot oldDisk = scenario.second.disk.createSnapshot();
    startMove(true);
    ClusterMetadata stateBeforeCutOver = scenario.simulation.cluster.metadata.getCurrent();
    scenario.scheduler.runUntil(() -> getMove() == null);
    scenario.network.isolate(scenario.third.id);
    KnownRevision revision = scenario.saveUpdate(scenario.second, null);
    // After the restore, the target is the only holder of the saved write.
    target.crashProcess();
    scenario.second.restoreDisk(oldDisk);
    scenario.second.metadata.rollBack(stateBeforeCutOver);
    scenario.runForSeconds(10);
    scenario.network.heal();
    scenario.startNode(scenario.second);
    scenario.runForSeconds(2);
    if (isRestarted) {
      scenario.second.crashProcess();
    }
    scenario.second.metadata.setConnected(true);
    if (isRestarted) {
      scenario.startNode(scenario.second);
    }
    scenario.runForSeconds(10);

    assertThat(scenario.tryRead(scenario.third)).isFalse();
    assertThat(getState(scenario.second)).isEqualTo(State.RECOVERING);
    scenario.startNode(target);
    scenario.assertConvergesTo(revision);
  }

  private void createScenario(long seed) {
    createScenario(seed, 1);
  }

  private void createScenario(long seed, int spareCount) {
    scenario =
        new Scenario(
            seed,
            random -> {
              ClusterConfig base = ClusterConfig.createSingleShard(random);
              return new ClusterConfig(
                  3, spareCount, 1, 1, base.revsLimit(), base.routing(), base.worker());
            });
    target = scenario.simulation.cluster.nodes.getLast();
  }

  private void startMove(boolean isSourceLost) {
    NodeInfo added = new NodeInfo(target.id, "", "target", 1, false);
    scenario
        .simulation
        .cluster
        .metadata
        .submit(new ChangeNodes(List.of(added), List.of(scenario.first.id), isSourceLost))
        .join();
  }

  /** Returns a saved revision that the third copy missed at first. */
  private KnownRevision emptyTargetAndPeerAfterCutOver(
      long seed, Consumer<SimulatedNode> stopSource) {
    createScenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.third.crashProcess();
    startMove(false);
    scenario.runForSeconds(5);
    target.metadata.setConnected(false);
    scenario.startNode(scenario.third);
    scenario.runForSeconds(5);
    target.cutPower();
    target.eraseDisk();
    advanceMove();
    scenario.runForSeconds(2);
    stopSource.accept(scenario.first);
    scenario.first.start();
    scenario.runForSeconds(2);
    scenario.second.eraseDisk();
    target.metadata.setConnected(true);
    Stream.of(target, scenario.second).forEach(SimulatedNode::start);
    scenario.runForSeconds(30);
    return revision;
  }

  /** The target cannot submit the cut-over while it is cut off from the metadata group. */
  private void preCopyWithoutCutOver() {
    startMove(false);
    target.metadata.setConnected(false);
    scenario.runForSeconds(5);
  }

  private void advanceMove() {
    DatabaseInfo database = scenario.simulation.cluster.getDatabase();
    scenario.simulation.cluster.metadata.submit(
        new AdvanceMoves(List.of(new AdvanceMoves.Step(database.id(), getMove()))));
  }

  private Move getMove() {
    return scenario.simulation.cluster.getDatabase().moves().get(0);
  }

  private void acceptLossOfTwoNodes() {
    SimulatedCluster cluster = scenario.simulation.cluster;
    scenario.scheduler.runUntil(
        () -> cluster.getCopies().stream().anyMatch(copy -> copy.status().hasUnacceptedLoss()));
    scenario.second.metadata.setFenceDelay(Duration.ofMinutes(1));
    assertThatThrownBy(
            () ->
                scenario.scheduler.await(
                    scenario.second.callAdmin(admin -> admin.acceptLoss(null, false))))
        .hasMessageContaining("--confirm-stopped");
    assertThat(scenario.tryRead(scenario.second)).isFalse();
    scenario.scheduler.await(
        scenario.second.callAdmin(admin -> admin.acceptLoss(null, false, true)));
  }
}
