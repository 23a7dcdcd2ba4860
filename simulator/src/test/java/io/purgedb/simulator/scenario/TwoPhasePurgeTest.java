package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.getPurgeLog;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.ExactCover;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Faults before, between and during the two phases of a purge by revision. */
class TwoPhasePurgeTest {
  /** The method id of the call that stores the second phase. */
  private static final int MERGE_METHOD_ID = 2;

  @SeededTest
  void purgeOfEveryLeafCoversUnsavedEditsOnACutOffCopy(long seed) {
    Scenario scenario = new Scenario(seed);
    for (boolean isChild : List.of(true, false)) {
      KnownRevision root = scenario.saveUpdate(scenario.first, null);
      KnownRevision leaf = scenario.saveUpdate(scenario.first, root);
      Edit edit = isChild ? scenario.createUpdate(ID, leaf) : scenario.createBranch(root);
      KnownRevision unsaved = scenario.storeOnThirdOnly(edit).revision;

      scenario.saveEdit(scenario.first, createPurge(leaf));

      scenario.assertConvergesTo();
      scenario.runForSeconds(10);
      assertThat(hasMarker(scenario.third, unsaved)).isFalse();
    }
  }

  @SeededTest
  void purgeOfOneLeafCoversItsUnsavedChild(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, null);
    KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    KnownRevision unsaved = scenario.storeOnThirdOnly(scenario.createUpdate(ID, leaf)).revision;

    scenario.saveEdit(scenario.first, createPurge(leaf));

    scenario.assertConvergesTo(conflict);
    scenario.runForSeconds(10);
    assertThat(hasMarker(scenario.third, unsaved)).isFalse();
  }

  @SeededTest
  void purgeOfOneLeafCoversItsUnsavedChildAlthoughTheOtherLeafIsStemmed(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, null);
    KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    for (int updateCount = 0; updateCount < 20; updateCount++) {
      conflict = scenario.saveUpdate(scenario.first, conflict);
    }
    KnownRevision unsaved = scenario.storeOnThirdOnly(scenario.createUpdate(ID, leaf)).revision;

    scenario.saveEdit(scenario.first, createPurge(leaf));

    scenario.assertConvergesTo(conflict);
    scenario.runForSeconds(10);
    assertThat(hasMarker(scenario.third, unsaved)).isFalse();
  }

  @SeededTest
  void secondPhaseSurvivesAPowerLossRightAfterTheResponse(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(scenario.createUpdate(ID, leaf));

    scenario.saveEdit(scenario.first, createPurge(leaf));
    scenario.first.eraseDisk();
    scenario.second.cutPower();
    scenario.startNode(scenario.first);
    scenario.startNode(scenario.second);

    scenario.assertConvergesTo();
  }

  @SeededTest
  void unsavedPurgeSparesALaterUpdateOfTheNamedLeaf(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(parent));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, parent));
  }

  @SeededTest
  void unsavedPurgeSparesLaterConflicts(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision root = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(scenario.saveUpdate(scenario.first, root)));

    scenario.assertConvergesTo(
        scenario.saveEdit(scenario.first, scenario.createBranch(root)),
        scenario.saveEdit(scenario.first, scenario.createBranch(null)));
  }

  @SeededTest
  void unsavedPurgeSparesADocumentThatIsCreatedAfterTheRetry(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision purged =
        scenario.saveUpdate(scenario.first, scenario.saveUpdate(scenario.first, null));
    scenario.storeOnThirdOnly(createPurge(purged));
    scenario.saveEdit(scenario.first, createPurge(purged));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, null));
    assertThat(loadCovers(scenario, scenario.third).getExactCount()).isZero();
  }

  @SeededTest
  void repeatedPurgeCompletesTheSecondPhase(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision root = scenario.saveUpdate(scenario.first, null);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, root);
    scenario.storeOnThirdOnly(scenario.createBranch(root));
    scenario.runForSeconds(3);
    scenario.storeOnOnePeer(createPurge(leaf), scenario.second, scenario.third);
    scenario.runForSeconds(3);
    assertThat(loadCovers(scenario, scenario.first).pendingEpochCount()).isEqualTo(1);

    scenario.saveEdit(scenario.first, createPurge(leaf));

    scenario.assertConvergesTo();
  }

  @SeededTest
  void repeatedPurgeRechecksTheLeavesOnTwoCopies(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode stale = scenario.third;
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(parent));
    KnownRevision child = scenario.saveUpdate(scenario.first, parent);

    // The stale copy holds the first phase and no leaf when it evaluates the repeated purge.
    scenario.network.holdMessagesUnless((sourceId, _, _) -> sourceId != stale.id);
    scenario.network.heal();
    CompletableFuture<EditRequest> response = scenario.client.sendEdit(stale, createPurge(parent));
    scenario.scheduler.runFor(Duration.ofMillis(1));
    scenario.network.releaseHeldMessages();
    scenario.scheduler.await(response);
    scenario.assertConvergesTo(child);

    EditRequest repeated = scenario.sendEdit(stale, createPurge(parent));
    assertThat(repeated.status).isEqualTo(201);
    assertThat(repeated.result.remaining()).containsExactly(child.revision);
    scenario.assertConvergesTo(child);
  }

  @SeededTest
  void documentCreatedBetweenThePhasesSurvivesTheSecond(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision purged = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(purged));
    scenario.assertConvergesTo();

    assertThat(scenario.sendEdit(scenario.first, scenario.createBranch(null)).status)
        .isEqualTo(403);
    KnownRevision created = scenario.saveUpdate(scenario.first, null);
    scenario.saveEdit(scenario.second, createPurge(purged));

    scenario.assertConvergesTo(created);
    assertThat(created.revision.generation()).isEqualTo(2);
    assertThat(loadCovers(scenario, scenario.first).pendingEpochCount()).isZero();
  }

  @SeededTest
  void purgePromisesNoRemainingLeafWhileItsWatermarkMayStillArrive(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    KnownRevision child =
        storeSecondPhaseOnFirstOnly(scenario, scenario.saveUpdate(scenario.first, null));

    assertThat(readStoredRevisions(scenario, scenario.second)).containsExactly(child.revision);
    assertThat(scenario.sendEdit(scenario.second, createPurge(child.parent)).status).isEqualTo(503);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void readReturnsNoLeafThatAnInterruptedSecondPhaseMayRemove(long seed) {
    for (int conflictCount : List.of(0, 1)) {
      Scenario scenario = Scenario.createWithForwarding(seed);
      KnownRevision parent = scenario.saveUpdate(scenario.first, null);
      KnownRevision[] conflicts = new KnownRevision[conflictCount];
      Arrays.setAll(conflicts, _ -> scenario.saveEdit(scenario.first, scenario.createBranch(null)));
      storeSecondPhaseOnFirstOnly(scenario, parent);

      assertThat(scenario.tryRead(scenario.second)).isFalse();
      assertThat(scenario.tryRead(scenario.third)).isFalse();

      scenario.assertConvergesTo(conflicts);
    }
  }

  @SeededTest
  void expectedFailureFeedListsNoLeafThatAnInterruptedSecondPhaseRemoves(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision child = storeSecondPhaseOnFirstOnly(scenario, parent);
    scenario.runForSeconds(10);
    assertThat(scenario.tryRead(scenario.third)).isFalse();

    List<Revision> listedRevisions = listFeedRevisions(scenario, scenario.third);

    scenario.assertConvergesTo();
    assertThat(listFeedRevisions(scenario, scenario.third)).isEmpty();
    KnownBugs.expectFailure(
        "L14", () -> assertThat(listedRevisions).doesNotContain(child.revision));
  }

  @SeededTest
  void feedListsASavedLeafBesideAFailedPurgeWhileACopyIsUnreachable(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(parent));
    KnownRevision child = scenario.saveUpdate(scenario.first, parent);
    scenario.network.heal();
    scenario.awaitEqualCopies();
    scenario.runForSeconds(10);

    scenario.network.isolate(scenario.first.id);
    scenario.runForSeconds(10);

    assertThat(listFeedRevisions(scenario, scenario.third)).containsExactly(child.revision);
  }

  @SeededTest
  void readReturnsALeafBesideAnInterruptedPurgeOnceEveryCopyHoldsIt(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(parent));
    KnownRevision child = scenario.saveUpdate(scenario.first, parent);
    scenario.network.heal();
    scenario.awaitEqualCopies();
    assertThat(scenario.readLeaves(scenario.second)).containsExactly(child);
    KnownRevision grandchild = scenario.saveUpdate(scenario.second, child);

    scenario.network.isolate(scenario.first.id);

    assertThat(scenario.readLeaves(scenario.second)).containsExactly(grandchild);
    scenario.assertConvergesTo(grandchild);
  }

  @SeededTest
  void noWriteIsSavedThatAnInterruptedSecondPhaseMayRemove(long seed) {
    for (int conflictCount : List.of(0, 1)) {
      Scenario scenario = Scenario.createWithForwarding(seed);
      KnownRevision parent = scenario.saveUpdate(scenario.first, null);
      KnownRevision[] conflicts = new KnownRevision[conflictCount];
      Arrays.setAll(conflicts, _ -> scenario.saveEdit(scenario.first, scenario.createBranch(null)));
      KnownRevision child = storeSecondPhaseOnFirstOnly(scenario, parent);

      for (Edit edit : List.of(scenario.createUpdate(ID, child), Scenario.createReplay(child))) {
        assertThat(scenario.sendEdit(scenario.second, edit).status).isEqualTo(503);
      }

      scenario.saveEdit(scenario.second, createPurge(child));
      scenario.assertConvergesTo(conflicts);
    }
  }

  @SeededTest
  void delayedSecondPhaseOfAnAbandonedPurgeRemovesNothing(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    KnownRevision child = scenario.storeOnThirdOnly(scenario.createUpdate(ID, parent)).revision;
    scenario.runForSeconds(10);
    // The first copy sends the second phase, and loses power before it has stored that itself.
    scenario.network.holdMessagesUnless(
        (_, _, message) -> Scenario.getMethodId(message) != MERGE_METHOD_ID);
    scenario.network.setFilter(
        (_, _, message) -> {
          if (Scenario.getMethodId(message) == MERGE_METHOD_ID) {
            scenario.scheduler.schedule(0, scenario.first::cutPower);
          }
          return true;
        });
    scenario.sendEdit(scenario.first, createPurge(parent));
    scenario.network.setFilter((_, _, _) -> true);
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.startNode(scenario.first);
    scenario.assertConvergesTo(child);
    KnownRevision grandchild = scenario.saveUpdate(scenario.second, child);

    assertThat(scenario.network.hasHeldMessages()).isTrue();
    scenario.network.releaseHeldMessages();
    scenario.runForSeconds(1);

    scenario.assertConvergesTo(grandchild);
  }

  @SeededTest
  void savedUpdateSurvivesTwoFailedPurgesAndADelayedSecondPhase(long seed) {
    Scenario scenario = Scenario.createWithForwarding(seed);
    KnownRevision parent = scenario.saveUpdate(scenario.first, null);
    List<KnownRevision> expectedLeaves = new ArrayList<>();
    // With a conflict, the second phase is a subtree cover instead of a watermark.
    if (seed % 2 == 0) {
      expectedLeaves.add(scenario.saveEdit(scenario.first, scenario.createBranch(null)));
    }
    KnownRevision child = scenario.storeOnThirdOnly(scenario.createUpdate(ID, parent)).revision;
    scenario.runForSeconds(10);
    holdSecondPhase(scenario, createPurge(parent));
    scenario.network.heal();
    scenario.simulation.checkConvergence();
    // This update abandons the first purge.
    KnownRevision leaf = scenario.saveUpdate(scenario.first, child);
    scenario.awaitEqualCopies();

    // The second copy then has no leaf that the delayed second phase would remove.
    int holderId = scenario.second.id;
    scenario.storeOnOnePeer(createPurge(leaf), scenario.second, scenario.third);
    scenario.network.setFilter(
        (sourceId, targetId, _) -> sourceId != holderId && targetId != holderId);
    scenario.network.isolate(holderId);
    scenario.runForSeconds(1);
    scenario.network.heal();
    scenario.runForSeconds(10);
    expectedLeaves.add(scenario.saveUpdate(scenario.first, leaf));
    scenario.network.releaseHeldMessages();
    scenario.runForSeconds(1);

    scenario.network.setFilter((_, _, _) -> true);
    scenario.assertConvergesTo(expectedLeaves.toArray(KnownRevision[]::new));
  }

  @SeededTest
  void concurrentPurgesOfDifferentLeavesAreAllSaved(long seed) {
    Scenario scenario = new Scenario(seed);
    List<KnownRevision> leaves = new ArrayList<>();
    for (int leafCount = 0; leafCount < 9; leafCount++) {
      leaves.add(scenario.saveEdit(scenario.first, scenario.createBranch(null)));
    }

    List<CompletableFuture<EditRequest>> responses = new ArrayList<>();
    for (KnownRevision leaf : leaves) {
      SimulatedNode node = scenario.simulation.cluster.nodes.get(responses.size() % 3);
      responses.add(scenario.client.sendEdit(node, createPurge(leaf)));
    }

    assertThat(responses)
        .map(response -> scenario.scheduler.await(response).status)
        .containsOnly(201);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void purgeIsSavedAlthoughAnotherPurgePrecedesItsSecondPhase(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, null);
    KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    KnownRevision remaining = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    scenario.awaitEqualCopies();
    // Holds the second phase, and every later message of its sender.
    scenario.network.holdMessagesUnless(
        (sourceId, _, message) ->
            sourceId != scenario.first.id
                || (Scenario.getMethodId(message) != MERGE_METHOD_ID
                    && !scenario.network.hasHeldMessages()));
    CompletableFuture<EditRequest> response =
        scenario.client.sendEdit(scenario.first, createPurge(leaf));
    scenario.scheduler.runUntil(scenario.network::hasHeldMessages);
    scenario.saveEdit(scenario.second, createPurge(scenario.saveUpdate(scenario.second, conflict)));

    scenario.network.releaseHeldMessages();

    EditRequest purge = scenario.scheduler.await(response);
    assertThat(purge.status).isEqualTo(201);
    assertThat(purge.result.revisions()).containsExactly(leaf.revision);
    assertThat(purge.result.remaining()).containsExactly(remaining.revision);
    scenario.assertConvergesTo(remaining);
  }

  @SeededTest
  void documentNeedsOnlyTwoCopiesOnceItsPurgeIsAbandoned(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, null);
    scenario.storeOnThirdOnly(createPurge(leaf));
    leaf = scenario.saveUpdate(scenario.first, leaf);
    scenario.assertConvergesTo(leaf);

    KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    scenario.network.isolate(scenario.third.id);
    for (int updateCount = 0; updateCount < 20; updateCount++) {
      leaf = scenario.saveUpdate(scenario.first, leaf);
    }
    scenario.saveEdit(scenario.first, createPurge(leaf));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, conflict));
  }

  @SeededTest
  void purgeIsAbandonedInADocumentWithAnArchiveAndASubtreeCover(long seed) {
    Scenario scenario = new Scenario(seed);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, null);
    KnownRevision conflict = scenario.saveEdit(scenario.first, scenario.createBranch(null));
    scenario.saveEdit(scenario.first, createPurge(conflict));
    for (int updateCount = 0; updateCount < 4; updateCount++) {
      leaf = scenario.saveUpdate(scenario.first, leaf);
    }
    scenario.storeOnThirdOnly(createPurge(leaf));
    leaf = scenario.saveUpdate(scenario.first, leaf);
    scenario.assertConvergesTo(leaf);

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, leaf));
  }

  @SeededTest
  void documentNeedsOnlyTwoCopiesAfterAPurgeOfANonLeaf(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.network.isolate(scenario.third.id);
    KnownRevision root = scenario.saveUpdate(scenario.first, null);
    KnownRevision parent = scenario.saveUpdate(scenario.first, root);
    KnownRevision leaf = scenario.saveUpdate(scenario.first, parent);

    scenario.saveEdit(scenario.first, createPurge(root));
    KnownRevision branch = scenario.saveEdit(scenario.first, scenario.createBranch(parent));
    scenario.saveEdit(scenario.first, createPurge(scenario.saveUpdate(scenario.first, leaf)));

    scenario.assertConvergesTo(scenario.saveUpdate(scenario.first, branch));
  }

  @SeededTest
  void secondPhaseIsLoggedOnlyIfACopyMissedTheFirst(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    // The first record of an incarnation raises the sequence to its base.
    scenario.savePurges(scenario.first, 1);
    int purgeCount = 20;
    long startSequence = getPurgeLog(scenario.first).getSequence();
    scenario.savePurges(scenario.first, purgeCount);
    long healthySequence = getPurgeLog(scenario.first).getSequence();
    scenario.network.isolate(scenario.third.id);
    scenario.savePurges(scenario.first, purgeCount);

    assertThat(healthySequence - startSequence).isLessThan(2L * purgeCount);
    assertThat(getPurgeLog(scenario.first).getSequence() - healthySequence)
        .isEqualTo(2L * purgeCount);
  }

  /**
   * Purges {@code parent} with status 503, and isolates the first copy, which alone has the second
   * phase. Returns an unsaved child of {@code parent}, on which the other two copies then agree.
   */
  private static KnownRevision storeSecondPhaseOnFirstOnly(
      Scenario scenario, KnownRevision parent) {
    KnownRevision child = scenario.storeOnThirdOnly(scenario.createUpdate(ID, parent)).revision;
    scenario.runForSeconds(10);
    scenario.network.holdMessagesUnless(
        (_, _, message) -> Scenario.getMethodId(message) != MERGE_METHOD_ID);
    CompletableFuture<EditRequest> purge =
        scenario.client.sendEdit(scenario.second, createPurge(parent));
    while (!hasSecondPhase(loadCovers(scenario, scenario.first))) {
      assertThat(purge).isNotDone();
      scenario.scheduler.runFor(Duration.ofNanos(20_000));
    }
    scenario.network.heal();
    scenario.network.isolate(scenario.first.id);
    scenario.network.releaseHeldMessages();
    assertThat(scenario.scheduler.await(purge).status).isEqualTo(503);
    return child;
  }

  /** The first copy sends the second phase of {@code purge}, and loses power before storing it. */
  private static void holdSecondPhase(Scenario scenario, Edit purge) {
    scenario.network.holdMessagesUnless(
        (_, _, message) -> {
          boolean isSecondPhase = Scenario.getMethodId(message) == MERGE_METHOD_ID;
          if (isSecondPhase) {
            scenario.scheduler.schedule(0, scenario.first::cutPower);
          }
          return !isSecondPhase;
        });
    scenario.sendEdit(scenario.first, purge);
    assertThat(scenario.network.hasHeldMessages()).isTrue();
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.startNode(scenario.first);
  }

  /** Returns the leaves on which a quorum agrees, whether or not a client may read them. */
  private static List<Revision> readStoredRevisions(Scenario scenario, SimulatedNode node) {
    Document document =
        scenario.scheduler.await(
            node.getDocuments()
                .read(scenario.simulation.cluster.getDatabase(), ID.getBytes(UTF_8), true));
    return document.leaves().stream().map(Leaf::revision).toList();
  }

  private static List<Revision> listFeedRevisions(Scenario scenario, SimulatedNode node) {
    ChangeFeed.Options options = new ChangeFeed.Options("0", 10, 1, false, ChangeFilter.NONE);
    List<ChangeFeed.Row> rows =
        scenario.scheduler.await(
            node.call(
                () ->
                    node.getQueries()
                        .openChanges(scenario.simulation.cluster.getDatabase(), options)
                        .thenCompose(ChangeFeed::readBatch)));
    return rows.stream()
        .filter(row -> Arrays.equals(row.document().id(), ID.getBytes(UTF_8)))
        .flatMap(row -> row.document().leaves().stream())
        .map(Leaf::revision)
        .toList();
  }

  private static boolean hasSecondPhase(Covers covers) {
    return covers.watermark() != 0
        || covers.exactCovers().stream().anyMatch(cover -> cover.kind() == ExactCover.Kind.SUBTREE);
  }

  private static Covers loadCovers(Scenario scenario, SimulatedNode node) {
    DocumentKey key = scenario.simulation.history.getDocument(ID).key;
    return scenario.scheduler.await(getCopy(node).store().load(key, false)).covers();
  }
}
