package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.createReplay;
import static io.purgedb.simulator.scenario.Scenario.getPurgeLog;
import static io.purgedb.simulator.scenario.Scenario.getState;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Edit;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A copy that missed a purge never serves or spreads what was purged. */
class LaggingCopyTest {
  @SeededTest
  void restartedCopyNeverServesThePurgedDocument(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    scenario.runForSeconds(1);
    scenario.third.crashProcess();
    scenario.saveEdit(scenario.first, createPurge(revision));
    scenario.startNode(scenario.third);
    List<CompletableFuture<Boolean>> queries =
        List.of(
            scenario.client.followChanges(scenario.third, Long.MAX_VALUE),
            scenario.client.listDocuments(scenario.third),
            scenario.client.searchMarker(scenario.third, revision));
    queries.forEach(query -> assertThat(scenario.scheduler.await(query)).isTrue());
    scenario.assertConvergesTo();
  }

  @SeededTest
  void outdatedStatesOfReturningCopyDoNotMakeCurrentCopyCatchUp(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.block(scenario.first.id, scenario.third.id);
    List<KnownRevision> revisions = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      revisions.add(scenario.saveEdit(scenario.second, scenario.createUpdate(ID + index, null)));
    }
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.third.id);
    for (int index = 0; index < revisions.size(); index++) {
      scenario.saveEdit(scenario.second, scenario.createUpdate(ID + index, revisions.get(index)));
    }
    // A running copy remembers the digests that it replaced.
    scenario.first.crashProcess();
    scenario.startNode(scenario.first);
    scenario.runForSeconds(10);

    scenario.network.heal();
    for (int step = 0; step < 2_000; step++) {
      scenario.scheduler.runFor(Duration.ofMillis(1));
      assertThat(getState(scenario.first)).isEqualTo(CopyStatus.State.SERVING);
    }
    scenario.awaitEqualCopies();
  }

  @SeededTest
  void isolatedCopyRefusesEveryRequest(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = saveThenPurgeWithoutThird(scenario);
    SimulatedNode stale = scenario.third;
    assertThat(scenario.tryRead(stale)).isFalse();
    assertThat(scenario.scheduler.await(scenario.client.listDocuments(stale))).isFalse();
    assertThat(scenario.scheduler.await(scenario.client.searchAll(stale))).isFalse();
    assertThat(scenario.scheduler.await(scenario.client.followChanges(stale, 10))).isFalse();
    assertThat(scenario.sendEdit(stale, scenario.createUpdate(ID, revision)).status).isEqualTo(503);
    assertThat(scenario.sendEdit(stale, createPurge(revision)).status).isEqualTo(503);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void isolatedCopyRefusesQueriesAlthoughItsChangesAreConfirmed(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode stale = scenario.third;
    KnownRevision revision = scenario.saveUpdate(stale, null);
    scenario.runForSeconds(5);
    assertThat(scenario.scheduler.await(scenario.client.listDocuments(stale))).isTrue();
    scenario.network.isolate(stale.id);
    scenario.saveEdit(scenario.first, createPurge(revision));
    assertThat(scenario.scheduler.await(scenario.client.listDocuments(stale))).isFalse();
    assertThat(scenario.scheduler.await(scenario.client.searchAll(stale))).isFalse();
    assertThat(scenario.scheduler.await(scenario.client.followChanges(stale, 10))).isFalse();
    scenario.assertConvergesTo();
  }

  @SeededTest
  void editOfAPurgedRevisionIsRefusedAndStoredNowhere(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision revision = saveThenPurgeWithoutThird(scenario);
    scenario.network.heal();
    EditRequest request = scenario.sendEdit(scenario.third, scenario.createUpdate(ID, revision));
    assertThat(request.status).isEqualTo(409);
    assertThat(scenario.simulation.cluster.nodes)
        .noneMatch(node -> hasMarker(node, request.revision));
    scenario.assertConvergesTo();
  }

  @SeededTest
  void antiEntropyDoesNotSendAPurgedBody(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.second.crashProcess();
    KnownRevision revision = scenario.saveUpdate(scenario.third, null);
    scenario.third.crashProcess();
    scenario.startNode(scenario.second);
    scenario.saveEdit(scenario.second, createPurge(revision));
    scenario.runForSeconds(1);
    // A running copy remembers the digest that it replaced, and would not fetch the document.
    for (SimulatedNode node : List.of(scenario.first, scenario.second)) {
      node.crashProcess();
      scenario.startNode(node);
    }
    String marker = KnownRevision.getMarker(revision.content);
    List<Integer> senderIds = new ArrayList<>();
    scenario.network.setFilter(
        (sourceId, _, message) -> {
          if (new String(message, ISO_8859_1).contains(marker)) {
            senderIds.add(sourceId);
          }
          // The stale copy only responds, so it learns of the purge from its peers' rounds alone.
          return sourceId != scenario.third.id || !Scenario.isRequest(message);
        });
    scenario.startNode(scenario.third);
    scenario.runForSeconds(5);
    assertThat(senderIds).as("senders of the purged body").isEmpty();
    scenario.awaitEqualCopies();
    scenario.network.setFilter((_, _, _) -> true);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void delayedResponseDoesNotRestoreAPurgedRevision(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.isolate(scenario.third.id);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.network.holdMessagesContaining(KnownRevision.getMarker(revision.content));
    scenario.network.heal();
    scenario.scheduler.runUntil(scenario.network::hasHeldMessages);
    scenario.saveEdit(scenario.first, new Edit.PurgeAll(ID.getBytes(UTF_8)));
    scenario.awaitEqualCopies();
    scenario.network.releaseHeldMessages();
    scenario.runForSeconds(1);
    assertThat(hasMarker(scenario.third, revision)).as("the purged body is stored").isFalse();
    scenario.assertConvergesTo();
  }

  @SeededTest
  void parentOfAPurgedRevisionDoesNotReturn(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision unrelated = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, createPurge(scenario.saveUpdate(scenario.first, parent)));
    scenario.assertConvergesTo(unrelated);
  }

  @SeededTest
  void stemmedAncestorDoesNotReturnWhenTheTipIsPurgedDuringTheSplit(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision unrelated = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    KnownRevision root = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    scenario.saveEdit(scenario.first, createPurge(updateWithoutThird(scenario, root)));
    scenario.assertConvergesTo(unrelated);
  }

  @SeededTest
  void stemmedAncestorDoesNotReturnWhenTheTipIsPurgedAfterTheHeal(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision tip = updateWithoutThird(scenario, scenario.saveUpdate(scenario.first, null));
    scenario.assertConvergesTo(tip);
    scenario.saveEdit(scenario.third, createPurge(tip));
    scenario.assertConvergesTo();
  }

  @SeededTest
  void externalReplicatorCannotRestoreAPurgedDocument(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision tip = scenario.saveUpdate(scenario.first, parent);
    scenario.saveEdit(scenario.first, createPurge(tip));
    scenario.assertConvergesTo();
    assertThat(getPurgeLog(scenario.first).getRecordCount(0)).isZero();
    for (Edit edit : List.of(createReplay(tip), createReplay(parent), scenario.createBranch(tip))) {
      assertThat(scenario.sendEdit(scenario.third, edit).status).isEqualTo(403);
    }
    scenario.assertConvergesTo(scenario.saveUpdate(scenario.second, null));
  }

  private static KnownRevision saveThenPurgeWithoutThird(Scenario scenario) {
    KnownRevision revision = scenario.saveUpdate(scenario.third, null);
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, createPurge(revision));
    return revision;
  }

  /** Leaves a child of {@code root} on the third copy, and extends it far past the revs_limit. */
  private static KnownRevision updateWithoutThird(Scenario scenario, KnownRevision root) {
    KnownRevision tip = scenario.saveUpdate(scenario.first, root);
    scenario.awaitEqualCopies();
    scenario.network.isolate(scenario.third.id);
    for (int count = 0; count < 50; count++) {
      tip = scenario.saveUpdate(scenario.first, tip);
    }
    return tip;
  }
}
