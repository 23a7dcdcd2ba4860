package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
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
  void exactlyOneConcurrentUpdateIsSavedDuringAShortPauseOfTheThirdCopy(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    for (int pauseMillis = 10; pauseMillis <= 300; pauseMillis += 5) {
      scenario.runForSeconds(1);
      scenario.third.getProcess().pause();
      List<CompletableFuture<EditRequest>> responses = new ArrayList<>();
      for (SimulatedNode node : List.of(scenario.first, scenario.second)) {
        responses.add(scenario.client.sendEdit(node, scenario.createUpdate(ID, revision)));
      }
      scenario.scheduler.runFor(Duration.ofMillis(pauseMillis));
      scenario.third.getProcess().resume();
      List<EditRequest> requests = responses.stream().map(scenario.scheduler::await).toList();
      assertThat(requests)
          .as("statuses after a pause of %d ms", pauseMillis)
          .extracting(request -> request.status)
          .containsExactlyInAnyOrder(201, 409);
      revision =
          requests.stream().filter(request -> request.status == 201).findAny().get().revision;
    }
    scenario.assertConvergesTo(revision);
  }

  @SeededTest
  void lateCreateDoesNotRestoreAPurgedDocument(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    scenario.first.getProcess().pause();
    scenario.saveEdit(scenario.second, createPurge(scenario.saveUpdate(scenario.second, null)));
    scenario.first.getProcess().resume();
    scenario.runForSeconds(3);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void conflictAfterABypassIsAnsweredWithoutRetries(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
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
    Scenario scenario = Scenario.createWithForwarding(seed);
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
    KnownRevision unsaved = scenario.storeOnThirdOnly(scenario.createUpdate(ID, parent)).revision;
    assertThat(hasMarker(scenario.third, unsaved)).isTrue();
    scenario.saveEdit(scenario.first, new Edit.PurgeAll(ID.getBytes(UTF_8)));
    scenario.assertConvergesTo();
  }

  @SeededTest
  void purgeOfARevisionThatTheQuorumLacksSparesItsRemainingParent(long seed) {
    for (int conflictUpdateCount : List.of(0, 20)) {
      Scenario scenario = new Scenario(seed);
      KnownRevision parent = scenario.saveUpdate(scenario.first, null);
      KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
      for (int index = 0; index < conflictUpdateCount; index++) {
        conflict = scenario.saveUpdate(scenario.first, conflict);
      }
      KnownRevision unsaved = scenario.storeOnThirdOnly(scenario.createUpdate(ID, parent)).revision;

      assertThat(scenario.sendEdit(scenario.first, createPurge(unsaved)).result.remaining())
          .contains(parent.revision);

      scenario.assertConvergesTo(parent, conflict);
      scenario.runForSeconds(10);
      assertThat(hasMarker(scenario.third, unsaved)).isFalse();
    }
  }

  @SeededTest
  void purgeOfOneLeafCoversTheParentThatALaggingCopyHolds(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, createPurge(scenario.saveUpdate(scenario.first, parent)));
    scenario.assertConvergesTo(conflict);
  }

  @SeededTest
  void repeatedPurgeIsDurableOnTwoCopies(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(revision));
    scenario.network.heal();
    scenario.saveEdit(scenario.third, createPurge(revision));
    scenario.third.eraseDisk();
    scenario.startNode(scenario.third);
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
}
