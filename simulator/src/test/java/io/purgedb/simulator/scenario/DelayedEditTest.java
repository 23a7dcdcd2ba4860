package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.getMethodId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Edits with several attempts, of which one is delayed or rests on a stale state. */
class DelayedEditTest {
  private static final Edit PURGE_ALL = new Edit.PurgeAll(ID.getBytes(UTF_8));

  @SeededTest
  void attemptsOfAPurgeOfAllRevisionsCloseOneEpoch(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    SimulatedNode coordinator = scenario.third;
    scenario.saveUpdate(coordinator, null);
    scenario.awaitEqualCopies();

    // The first copy saves the purge, and the coordinator bypasses it for lack of a response.
    holdFromNextProposal(scenario, scenario.first, coordinator);
    scenario.saveEdit(coordinator, PURGE_ALL);
    KnownRevision recreated = scenario.saveUpdate(coordinator, null);
    scenario.network.releaseHeldMessages();

    // An attempt that closes a second epoch removes this document if it is delayed.
    assertThat(recreated.epoch).isEqualTo(1);
    scenario.assertConvergesTo(recreated);
  }

  @SeededTest
  void purgeOfAllRevisionsThroughALaggingCopyClosesTheCurrentEpoch(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    SimulatedNode lagging = scenario.first;
    SimulatedNode coordinator = scenario.second;
    scenario.saveUpdate(coordinator, null);
    scenario.awaitEqualCopies();
    scenario.network.isolate(lagging.id);
    scenario.runForSeconds(1);
    scenario.saveEdit(coordinator, PURGE_ALL);
    holdFromNextProposal(scenario, scenario.third, coordinator);
    Edit.Update create = (Edit.Update) scenario.createUpdate(ID, null);
    assertThat(scenario.sendEdit(coordinator, create).status).isEqualTo(503);
    scenario.runForSeconds(3);
    assertThat(scenario.simulation.cluster.nodes)
        .filteredOn(node -> node.disk.containsText(KnownRevision.getMarker(create.content())))
        .containsExactly(scenario.third);

    // Without anti-entropy, the lagging copy still lacks the first purge when it admits the second.
    int pullMethodId = 4;
    scenario.network.setFilter((_, _, message) -> getMethodId(message) != pullMethodId);
    scenario.network.releaseHeldMessages();
    scenario.network.heal();
    scenario.runForSeconds(2);
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(coordinator, PURGE_ALL);

    scenario.network.setFilter((_, _, _) -> true);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void lateReplicatedWriteDoesNotRestoreAStemmedRevision(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    scenario.first.getProcess().pause();
    KnownRevision revision = scenario.saveEdit(scenario.second, scenario.createBranch(null));
    for (int updateCount = 0; updateCount < 20; updateCount++) {
      revision = scenario.saveUpdate(scenario.second, revision);
    }
    scenario.first.getProcess().resume();
    scenario.runForSeconds(3);
    scenario.assertConvergesTo(revision);

    scenario.assertConvergesTo(
        revision, scenario.saveEdit(scenario.second, scenario.createBranch(null)));
  }

  @SeededTest
  void bypassDoesNotAcknowledgeTheEqualRevisionOfAnotherRequest(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    SimulatedNode coordinator = scenario.second;
    KnownRevision root = scenario.saveUpdate(coordinator, null);
    KnownRevision child = scenario.saveUpdate(coordinator, root);
    KnownRevision leaf = scenario.saveUpdate(coordinator, child);
    scenario.awaitEqualCopies();
    scenario.first.getProcess().pause();

    List<CompletableFuture<Boolean>> refusals = new ArrayList<>();
    for (KnownRevision revision : List.of(root, child, leaf)) {
      refusals.add(
          coordinator
              .call(
                  () ->
                      coordinator
                          .getDocuments()
                          .edit(scenario.simulation.cluster.getDatabase(), revision.request.edit))
              .handle((_, error) -> error != null && DatabaseException.hasStatus(error, 503)));
    }

    assertThat(refusals).map(scenario.scheduler::await).containsOnly(true);
  }

  @SeededTest
  void bypassAcknowledgesTheRevisionOfItsOwnEarlierAttempt(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    KnownRevision root = scenario.saveUpdate(scenario.third, null);
    scenario.awaitEqualCopies();

    holdFromNextProposal(scenario, scenario.first, scenario.third);
    KnownRevision child = scenario.saveUpdate(scenario.third, root);

    scenario.network.releaseHeldMessages();
    scenario.assertConvergesTo(child);
  }

  /** Holds the messages from {@code source} to {@code target} once a node has sent a proposal. */
  private static void holdFromNextProposal(
      Scenario scenario, SimulatedNode source, SimulatedNode target) {
    int proposeMethodId = 1;
    AtomicInteger proposalCount = new AtomicInteger();
    scenario.network.holdMessagesUnless(
        (sourceId, targetId, message) ->
            proposalCount.addAndGet(getMethodId(message) == proposeMethodId ? 1 : 0) == 0
                || sourceId != source.id
                || targetId != target.id);
  }
}
