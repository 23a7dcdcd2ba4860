package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Edits that overlap, or that a bypassed copy runs late. */
class ConcurrentEditTest {
  @SeededTest
  void exactlyOneOfSeveralConcurrentUpdatesIsSaved(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    for (int round = 0; round < 10; round++) {
      List<CompletableFuture<EditRequest>> responses = new ArrayList<>();
      for (SimulatedNode node : scenario.simulation.cluster.nodes) {
        responses.add(scenario.client.sendEdit(node, scenario.createUpdate(ID, revision)));
      }
      List<EditRequest> requests = responses.stream().map(scenario.scheduler::await).toList();
      assertThat(requests)
          .extracting(request -> request.status)
          .containsExactlyInAnyOrder(201, 409, 409);
      revision =
          requests.stream().filter(request -> request.status == 201).findAny().get().revision;
    }
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void lateCreateDoesNotRestoreAPurgedDocument(long seed) {
    Scenario scenario = createForwardingScenario(seed);
    scenario.first.getProcess().pause();
    scenario.saveEdit(scenario.second, createPurge(scenario.saveUpdate(scenario.second, null)));
    scenario.first.getProcess().resume();
    scenario.runForSeconds(3);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void conflictAfterABypassIsAnsweredWithoutRetries(long seed) {
    Scenario scenario = createForwardingScenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.second, null);
    KnownRevision child = scenario.saveUpdate(scenario.second, parent);
    scenario.awaitEqualCopies();
    scenario.first.getProcess().pause();
    CompletableFuture<EditRequest> update =
        scenario.client.sendEdit(scenario.second, scenario.createUpdate(ID, parent));
    // Retries would last until the request timeout of 2 simulated seconds.
    scenario.runForSeconds(1);
    assertThat(update).isCompletedWithValueMatching(request -> request.status == 503);
    scenario.first.getProcess().resume();
    scenario.assertConvergesTo(child);
  }

  @SeededTest
  void latePurgeDoesNotEraseARecreatedDocument(long seed) {
    Scenario scenario = createForwardingScenario(seed);
    scenario.saveUpdate(scenario.second, null);
    scenario.first.getProcess().pause();
    scenario.saveEdit(scenario.second, new Edit.PurgeAll(ID.getBytes(UTF_8)));
    KnownRevision recreated = scenario.saveUpdate(scenario.second, null);
    scenario.first.getProcess().resume();
    scenario.runForSeconds(3);
    scenario.assertConvergesTo(recreated);
  }

  @SeededTest
  void purgeOfAllRevisionsCoversAnUnsavedEditOnACutOffCopy(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision unsaved = storeOnThirdOnly(scenario, scenario.createUpdate(ID, parent)).revision;
    assertThat(hasMarker(scenario.third, unsaved)).isTrue();
    scenario.saveEdit(scenario.first, new Edit.PurgeAll(ID.getBytes(UTF_8)));
    scenario.assertConvergesTo();
  }

  @SeededTest
  void purgeOfARevisionThatTheQuorumLacksCoversItsAncestors(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision unsaved = storeOnThirdOnly(scenario, scenario.createUpdate(ID, parent)).revision;
    scenario.saveEdit(scenario.first, createPurge(unsaved));
    scenario.assertConvergesTo();
  }

  @SeededTest
  void repeatedPurgeIsDurableOnTwoCopies(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    storeOnThirdOnly(scenario, createPurge(revision));
    scenario.network.heal();
    scenario.saveEdit(scenario.third, createPurge(revision));
    scenario.third.eraseDisk();
    scenario.startNode(scenario.third);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void purgePromisesNoRemainingLeafWhileItsWatermarkMayStillArrive(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode first = scenario.first;
    KnownRevision revision = scenario.saveUpdate(first, null);
    scenario.runForSeconds(2);
    // Only the paused copy receives the proposal, which names every leaf.
    scenario.third.getProcess().pause();
    scenario.network.blockOneWay(first.id, scenario.second.id);
    CompletableFuture<EditRequest> purge = scenario.client.sendEdit(first, createPurge(revision));
    scenario.scheduler.runFor(Duration.ofMillis(200));
    scenario.network.holdMessagesUnless(
        (sourceId, _, message) -> sourceId != first.id || !Scenario.isRequest(message));
    scenario.network.heal();
    scenario.network.disconnect(first.id, scenario.second.id);
    // No proposal or repair may bring the branch to the paused copy ahead of the watermark.
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.second, scenario.createBranch(null));
    scenario.network.releaseHeldMessages();
    assertThat(scenario.scheduler.await(purge).status).isEqualTo(503);
    scenario.third.getProcess().resume();
    scenario.runForSeconds(2);
    scenario.network.heal();
    scenario.assertConvergesTo();
  }

  @SeededTest
  void staleCopyDoesNotTakeAnEarlierPurgeForItsOwn(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode stale = scenario.third;
    Edit purge = new Edit.PurgeAll(ID.getBytes(UTF_8));
    // The stale copy can answer requests, but cannot pull what it lacks.
    scenario.network.isolate(stale.id);
    scenario.saveUpdate(scenario.first, null);
    scenario.saveEdit(scenario.first, purge);
    scenario.saveUpdate(scenario.first, null);
    scenario.network.holdMessagesUnless((sourceId, _, _) -> sourceId != stale.id);
    scenario.network.heal();
    scenario.first.getProcess().pause();
    CompletableFuture<EditRequest> response = scenario.client.sendEdit(stale, purge);
    scenario.scheduler.runFor(Duration.ofMillis(1));
    scenario.network.releaseHeldMessages();
    assertThat(scenario.scheduler.await(response).status).isEqualTo(201);
    scenario.first.getProcess().resume();
    scenario.runForSeconds(2);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void staleCopyDoesNotListALeafThatAnEarlierPurgeRemoved(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode stale = scenario.third;
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    scenario.network.isolate(stale.id);
    scenario.saveEdit(scenario.first, createPurge(scenario.saveUpdate(scenario.first, parent)));
    scenario.network.holdMessagesUnless((sourceId, _, _) -> sourceId != stale.id);
    scenario.network.heal();
    scenario.first.getProcess().pause();

    // The stale copy proposes to remove the parent, and never learns the paused copy's answer.
    CompletableFuture<EditResult> response =
        stale.call(
            () ->
                stale
                    .getDocuments()
                    .edit(scenario.simulation.cluster.getDatabase(), createPurge(parent)));
    scenario.scheduler.runFor(Duration.ofMillis(1));
    scenario.network.releaseHeldMessages();

    assertThat(scenario.scheduler.await(response)).isEqualTo(new EditResult(List.of(), List.of()));
  }

  @SeededTest
  void lateWatermarkSparesALaterUpdateOfThePurgedLeaf(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    storeOnThirdOnly(scenario, createPurge(parent));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, parent));
  }

  @SeededTest
  void lateWatermarkSparesADocumentThatIsCreatedAfterTheRetry(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision purged =
        scenario.saveUpdate(scenario.first, scenario.saveUpdate(scenario.first, null));
    storeOnThirdOnly(scenario, createPurge(purged));
    scenario.saveEdit(scenario.first, createPurge(purged));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, null));
  }

  @SeededTest
  void lateWatermarkRemovesOnlyConflictsOfNoHigherGeneration(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision purged = scenario.saveUpdate(scenario.first, null);
    storeOnThirdOnly(scenario, createPurge(purged));
    scenario.saveEdit(scenario.first, scenario.createBranch(null));
    KnownRevision root = scenario.saveEdit(scenario.first, scenario.createBranch(null));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, root));
  }

  /** The third copy stores {@code edit}, but its responses are lost. It ends up isolated. */
  private static EditRequest storeOnThirdOnly(Scenario scenario, Edit edit) {
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.second.id);
    scenario.network.blockOneWay(scenario.third.id, scenario.first.id);
    EditRequest request = scenario.sendEdit(scenario.first, edit);
    assertThat(request.status).isEqualTo(503);
    assertThat(getCopy(scenario.third).getDigests())
        .isNotEqualTo(getCopy(scenario.first).getDigests());
    scenario.network.heal();
    scenario.network.isolate(scenario.third.id);
    return request;
  }

  private static Scenario createForwardingScenario(long seed) {
    return new Scenario(
        seed,
        random ->
            new ClusterConfig(
                3,
                1,
                1,
                4,
                WriteRouting.FIRST_COPY,
                ClusterConfig.createSingleShard(random).worker()));
  }
}
