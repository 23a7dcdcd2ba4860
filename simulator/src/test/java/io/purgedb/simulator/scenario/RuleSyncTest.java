package io.purgedb.simulator.scenario;

import static io.purgedb.replication.copy.SyncProtocol.FETCH;
import static io.purgedb.replication.copy.SyncProtocol.PULL;
import static io.purgedb.simulator.scenario.RuleSyncFixture.MATCH;
import static io.purgedb.simulator.scenario.RuleSyncFixture.OTHER;
import static io.purgedb.simulator.scenario.RuleSyncFixture.rejectCalls;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.Refetches;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.rule.Rule;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Anti-entropy, recovery and queries, when one copy holds an unsaved match of an erasure rule. */
class RuleSyncTest {
  private static final String ID = "visit";

  private RuleSyncFixture fixture;
  private SimulatedNetwork network;
  private SimulatedNode first;
  private SimulatedNode second;
  private SimulatedNode third;

  @SeededTest
  void copyRefetchesTheParentOfADroppedLeafAfterARestart(long seed) {
    Revision parent = saveOrderWithoutThird(seed);
    network.setFilter(rejectCalls(FETCH, third, null));
    network.heal();
    fixture.runForSeconds(15);
    assertThat(fixture.listStoredRevisions(third, ID)).isEmpty();
    assertThat(fixture.scheduler.await(fixture.startQuery(third, ID))).isNull();

    fixture.restartNode(third);

    fixture.assertConvergesTo(ID, parent);
    fixture.scheduler.runFor(ClusterConfig.ERASURE_DEADLINE);
    assertThat(third.disk.findFilesContaining("qzerased")).isEmpty();
  }

  @SeededTest
  void copyRefetchesMoreParentsThanItCanList(long seed) {
    startCluster(seed);
    List<Edit.Replicate> matches = new ArrayList<>();
    for (int index = 0; index < Refetches.MAX_KEY_COUNT + 4; index++) {
      Revision parent = fixture.saveWrite(second, ID + index, null, OTHER);
      matches.add(fixture.createWrite(ID + index, parent, MATCH));
    }
    fixture.awaitIdleCopies();
    fixture.storeOnOneCopy(third, matches);
    assertThat(fixture.saveOrder()).isEmpty();
    network.setFilter(rejectCalls(FETCH, third, null));
    network.heal();
    fixture.scheduler.runUntil(() -> countDocuments(third) == 0);

    fixture.restartNode(third);
    fixture.stopFaults();

    fixture.awaitIdleCopies();
    assertThat(countDocuments(third)).isEqualTo(matches.size());
  }

  @SeededTest
  void cursorDoesNotPassAMatchWhileItsSourceLacksTheRule(long seed) {
    Revision parent = saveOrderWithoutThird(seed);
    network.setFilter(rejectCalls(PULL, third, null));
    network.heal();
    fixture.runForSeconds(15);

    fixture.assertConvergesTo(ID, parent);
    assertThat(fixture.scheduler.await(fixture.startQuery(third, ID))).containsExactly(parent);
  }

  @SeededTest
  void cursorDoesNotPassAMatchThatWasFetchedBeforeTheRule(long seed) {
    startCluster(seed);
    Revision parent = fixture.storeUnsavedMatch(third, ID);
    network.holdMessagesContaining("qzerased");
    reconnectNode(third);
    fixture.runForSeconds(1);
    assertThat(network.hasHeldMessages()).isTrue();
    assertThat(fixture.saveOrder()).isEmpty();

    fixture.assertConvergesTo(ID, parent);
    assertThat(fixture.scheduler.await(fixture.startQuery(third, ID))).containsExactly(parent);
  }

  @SeededTest
  void sourceSendsNoDocumentToACopyThatLacksItsRule(long seed) {
    startCluster(seed);
    network.isolate(third.id);
    Revision revision = fixture.saveWrite(second, ID, null, MATCH);
    network.holdMessagesUnless(rejectCalls(FETCH, third, null));
    reconnectNode(third);
    fixture.runForSeconds(1);
    assertThat(network.hasHeldMessages()).isTrue();
    network.setFilter(rejectCalls(PULL, third, null));
    Rule rule = fixture.createRule(MATCH);
    fixture.storeRule(rule, first, second);

    network.releaseHeldMessages();
    fixture.runForSeconds(1);

    assertThat(fixture.listStoredRevisions(third, ID)).isEmpty();
    fixture.storeRule(rule.withPhase(RulePhase.CANCELLED), first, second);
    fixture.assertConvergesTo(ID, revision);
  }

  @SeededTest
  void reseedTransfersTheRulesOfATruncatedPurgeLog(long seed) {
    Revision parent = saveOrderWithoutThird(seed);
    for (SimulatedNode node : List.of(first, second)) {
      Replication replication = node.getWorkers().getFirst().getReplication();
      fixture.scheduler.await(
          node.call(() -> replication.expireCheckpoint(fixture.shard, "peer/2")));
      fixture.scheduler.runUntil(() -> Scenario.getPurgeLog(node).getRecordCount(0) == 0);
    }

    fixture.assertConvergesTo(ID, parent);
  }

  @SeededTest
  void emptyDiskTakesNoMatchFromTheThirdCopyBeforeItHasTheRule(long seed) {
    startCluster(seed);
    fixture.storeOnOneCopy(third, List.of(fixture.createWrite(ID, null, MATCH)));
    assertThat(fixture.saveOrder()).isEmpty();
    first.eraseDisk();
    first.start();
    network.heal();
    network.block(second.id, third.id);
    network.delayMessagesUnless(rejectCalls(PULL, first, second), Duration.ofSeconds(1));
    network.setFilter(rejectCalls(FETCH, second, first));
    fixture.scheduler.runUntil(first::hasRecovered);

    network.isolate(second.id);

    assertThat(fixture.readRevisions(first, ID)).isEmpty();
  }

  @SeededTest
  void remountedDirectoryFormsNoQuorumForAMatchThatTheThirdCopyHoldsToo(long seed) {
    startCluster(seed);
    Revision parent = fixture.saveWrite(second, ID, null, OTHER);
    fixture.awaitIdleCopies();
    network.holdMessagesUnless(
        (_, targetId, message) -> targetId != third.id || !Messages.isProposal(message));
    network.blockOneWay(first.id, second.id);
    network.blockOneWay(first.id, third.id);
    fixture.startEdit(second, fixture.createWrite(ID, parent, MATCH));
    fixture.runForSeconds(1);
    fixture.restartNode(second);
    List<Revision> match = fixture.listStoredRevisions(first, ID);
    first.unmountDirectory();
    first.start();
    network.heal();
    fixture.awaitIdleCopies();
    network.blockOneWay(third.id, first.id);
    network.blockOneWay(third.id, second.id);
    network.releaseHeldMessages();
    fixture.runForSeconds(1);
    assertThat(fixture.listStoredRevisions(third, ID)).isEqualTo(match).doesNotContain(parent);
    assertThat(fixture.saveOrder()).isEmpty();
    first.remountDirectory();
    first.start();
    network.heal();
    network.block(second.id, third.id);
    network.setFilter(rejectCalls(FETCH, second, first));
    fixture.scheduler.runUntil(first::hasRecovered);

    network.isolate(second.id);

    assertThat(fixture.readRevisions(first, ID)).containsExactly(parent);
    fixture.assertConvergesTo(ID, parent);
    fixture.scheduler.runFor(ClusterConfig.ERASURE_DEADLINE);
    assertThat(fixture.cluster.nodes).noneMatch(node -> node.disk.containsText("qzerased"));
  }

  @SeededTest
  void preCopiedMatchIsNotConfirmedByTheTargetOfAMove(long seed) {
    startCluster(seed);
    SimulatedNode target = fixture.spare;
    Revision parent = fixture.storeUnsavedMatch(third, ID);
    network.setFilter(
        (sourceId, targetId, message) ->
            sourceId == target.id
                || rejectCalls(FETCH, null, third).isDelivered(sourceId, targetId, message));
    network.holdMessagesUnless(rejectCalls(PULL, target, second));
    network.heal();
    NodeInfo added = new NodeInfo(target.id, "", "target", 1, false);
    fixture.cluster.metadata.submit(
        new MetadataCommand.ChangeNodes(List.of(added), List.of(first.id), false));
    fixture.runForSeconds(10);
    assertThat(fixture.listStoredRevisions(target, ID)).hasSize(1).doesNotContain(parent);
    assertThat(fixture.saveOrder()).isEmpty();

    network.setFilter(
        (sourceId, targetId, message) ->
            targetId == second.id
                || rejectCalls(FETCH, null, null).isDelivered(sourceId, targetId, message));
    network.releaseHeldMessages();
    fixture.scheduler.runUntil(() -> !target.getCopies().isEmpty());
    fixture.runForSeconds(10);

    assertThat(fixture.scheduler.await(fixture.startQuery(third, ID))).isNull();
    fixture.assertConvergesTo(ID, parent);
  }

  @SeededTest
  void queryDoesNotReturnALeafThatItsConfirmationDrops(long seed) {
    Revision parent = saveOrderWithoutThird(seed);
    network.setFilter(rejectCalls(PULL, null, third));
    reconnectNode(third);
    fixture.runForSeconds(1);
    assertThat(fixture.listStoredRevisions(third, ID)).hasSize(1).doesNotContain(parent);

    assertThat(fixture.scheduler.await(fixture.startQuery(third, ID))).isNull();
    assertThat(fixture.scheduler.await(fixture.startQuery(third, ID))).containsExactly(parent);
  }

  /** The first copy answers a pull before Prepare gives it the parent of the pending leaf. */
  @SeededTest
  void roundFromBeforeTheDecisionPassesNoBarrier(long seed) {
    startCluster(seed);
    network.isolate(first.id);
    Revision parent = fixture.saveWrite(second, ID, null, OTHER);
    fixture.storeOnOneCopy(third, List.of(fixture.createWrite(ID, parent, MATCH)));
    network.isolate(second.id);
    Rule rule = fixture.createRule(MATCH);
    fixture.storeRule(rule, first, second, third);
    network.heal();
    network.isolate(second.id);
    fixture.runForSeconds(10);
    assertThat(fixture.listStoredRevisions(first, ID)).doesNotContain(parent);
    network.holdMessagesUnless(
        (sourceId, targetId, message) ->
            sourceId != first.id || targetId != third.id || Messages.isRequest(message));
    Barrier barrier = third.getWorkers().getFirst().getReplication().getBarrier();
    CompletableFuture<Long> documentCount =
        third.call(
            () -> barrier.await(List.of(fixture.shard)).thenApply(_ -> countDocuments(third)));
    fixture.scheduler.runUntil(network::hasHeldMessages);
    reconnectNode(second);
    network.block(second.id, third.id);
    fixture.runForSeconds(1);
    assertThat(fixture.listStoredRevisions(first, ID)).contains(parent);
    fixture.storeRule(rule.withPhase(RulePhase.ENFORCED), first, second, third);

    network.releaseHeldMessages();

    assertThat(fixture.scheduler.await(documentCount)).isEqualTo(1);
  }

  @SeededTest
  void pendingLeafStopsOnlyTheQueriesThatCanReachIt(long seed) {
    startCluster(seed);
    Revision unrelated = fixture.saveWrite(second, "unrelated", null, OTHER);
    Revision parent = fixture.storeUnsavedMatch(third, ID);
    Rule rule = fixture.createRule(MATCH);
    fixture.storeRule(rule, first, second);
    network.heal();
    fixture.awaitIdleCopies();

    assertThat(fixture.scheduler.await(fixture.startQuery(first, ID))).isNull();
    assertThat(fixture.scheduler.await(fixture.startQuery(first, "unrelated")))
        .containsExactly(unrelated);
    assertThat(getStatusOfListing(false)).isEqualTo(503);
    assertThat(getStatusOfListing(true)).isEqualTo(200);

    fixture.storeRule(rule.withPhase(RulePhase.ENFORCED), first, second);
    assertThat(getStatusOfListing(false)).isEqualTo(200);
    fixture.assertConvergesTo(ID, parent);
  }

  private int getStatusOfListing(boolean isLocal) {
    IdRange range = new IdRange(null, true, null, true, false, isLocal);
    return fixture.scheduler.await(
        first
            .call(
                () ->
                    first
                        .getQueries()
                        .openRange(fixture.cluster.getDatabase(), range, 0, 10, false)
                        .readBatch())
            .handle(
                (_, failure) ->
                    failure == null
                        ? 200
                        : ((DatabaseException) DatabaseException.unwrap(failure)).getStatus()));
  }

  private void startCluster(long seed) {
    fixture = new RuleSyncFixture(seed);
    network = fixture.network;
    first = fixture.first;
    second = fixture.second;
    third = fixture.third;
  }

  /** The isolated third copy holds an unsaved match, whose parent this returns. */
  private Revision saveOrderWithoutThird(long seed) {
    startCluster(seed);
    Revision parent = fixture.storeUnsavedMatch(third, ID);
    assertThat(fixture.saveOrder()).isEmpty();
    return parent;
  }

  /** Ends all partitions, and fails the calls that those of {@code node} have lost. */
  private void reconnectNode(SimulatedNode node) {
    network.heal();
    Stream.of(first, second, third)
        .filter(peer -> peer != node)
        .forEach(peer -> network.disconnect(node.id, peer.id));
  }

  private static long countDocuments(SimulatedNode node) {
    return Scenario.getCopy(node).store().getStatistics().documentCount();
  }
}
