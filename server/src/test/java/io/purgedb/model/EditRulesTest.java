package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.ID;
import static io.purgedb.model.Documents.REVS_LIMIT;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.createContent;
import static io.purgedb.model.Documents.createPurge;
import static io.purgedb.model.Documents.createReplicate;
import static io.purgedb.model.Documents.createRevision;
import static io.purgedb.model.Documents.createUpdate;
import static io.purgedb.model.Documents.getLeafRevisions;
import static io.purgedb.model.Documents.getWinningRevision;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.purgedb.testing.KnownBugs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EditRulesTest {
  private final Document created = applyEdits(ABSENT, createUpdate(null, 1));
  private final Revision root = getWinningRevision(created);
  private final Document updated = applyEdits(created, createUpdate(root, 2));
  private final Revision tip = getWinningRevision(updated);
  private final Revision sibling = createRevision(2, 7);
  private final Document conflicted = applyEdits(updated, createReplicate(sibling, root));
  private final Document purged = applyEdits(updated, createPurge(tip));

  @Test
  void refusesUpdateOfAnythingButALeaf() {
    assertRefused(updated, createUpdate(root, 3), 409);
    assertRefused(updated, createUpdate(null, 3), 409);
    assertRefused(ABSENT, createUpdate(root, 3), 409);
    assertRefused(purged, createUpdate(tip, 3), 409);
  }

  @Test
  void createExtendsATombstone() {
    Document deleted = applyEdits(updated, new Edit.Update(ID, tip, Content.TOMBSTONE));
    Document recreated = applyEdits(deleted, createUpdate(null, 1));
    assertThat(recreated.leaves()).hasSize(1);
    assertThat(recreated.getWinner().getAncestor(1)).isEqualTo(getWinningRevision(deleted));
    assertThat(deleted.computeRemovalDigest()).isNotEqualTo(updated.computeRemovalDigest());
  }

  @Test
  void liveLeafWinsOverALongerDeletedBranch() {
    Document document = applyEdits(conflicted, new Edit.Update(ID, tip, Content.TOMBSTONE));
    assertThat(getWinningRevision(document)).isEqualTo(sibling);
  }

  @Test
  void retryYieldsTheSameRevisionAndRecreationANewOne() {
    assertThat(getWinningRevision(applyEdits(ABSENT, createUpdate(null, 1)))).isEqualTo(root);
    Document recreated = applyEdits(purged, createUpdate(null, 1));
    assertThat(getWinningRevision(recreated)).isNotEqualTo(root);
    assertThat(getLeafRevisions(recreated.merge(updated))).isEqualTo(getLeafRevisions(recreated));
  }

  @Test
  void rehashesARootThatIsCoveredExactly() {
    Document recreated = applyEdits(ABSENT, createPurge(root), createUpdate(null, 1));
    assertThat(getLeafRevisions(recreated)).hasSize(1).doesNotContain(root);
  }

  @Test
  void findsTheRevisionOfAnEarlierAttempt() {
    Document later = applyEdits(updated, createUpdate(tip, 3));
    assertThat(EditRules.findStoredRevision(later, createUpdate(null, 1), 0)).isEqualTo(root);
    assertThat(EditRules.findStoredRevision(later, createUpdate(root, 2), 0)).isEqualTo(tip);
    assertThat(EditRules.findStoredRevision(later, createUpdate(root, 9), 0)).isNull();
    assertThat(EditRules.findStoredRevision(purged, createUpdate(null, 1), 0)).isNull();
  }

  @Test
  void purgeOfEveryLeafLeavesOnlyAWatermark() {
    assertThat(purged.leaves()).isEmpty();
    assertThat(purged.id()).isEmpty();
    assertThat(purged.covers().getExactCount()).isZero();
    assertThat(purged.merge(created).leaves()).isEmpty();
  }

  @Test
  void purgeOfOneLeafReportsTheRemainingOneAndCoversItsAncestors() {
    Verdict verdict = EditRules.evaluate(conflicted, createPurge(tip), REVS_LIMIT);
    assertThat(((Verdict.Admitted) verdict).result())
        .isEqualTo(new EditResult(List.of(tip), List.of(sibling)));
    Document next = applyEdits(conflicted, createPurge(tip));
    assertThat(getLeafRevisions(next)).containsExactly(sibling);
    assertThat(created.merge(next.toRegistryEntry()).leaves()).isEmpty();
    assertThat(EditRules.evaluate(next, createPurge(tip), REVS_LIMIT))
        .isEqualTo(new Verdict.Unchanged(new EditResult(List.of(), List.of(sibling))));
  }

  @Test
  void removingARevisionThatTheQuorumLackedSparesItsAncestors() {
    Document withPurge = applyEdits(created, createPurge(tip));
    Document holder = updated.merge(withPurge.toRegistryEntry());
    assertThat(holder.leaves()).isEmpty();
    assertThat(getLeafRevisions(withPurge.merge(holder))).containsExactly(root);
    assertThat(getLeafRevisions(withPurge.merge(updated))).containsExactly(root);
  }

  @Test
  void unsavedPurgeOfAnUnknownRevisionDoesNotExposeItsAncestors() {
    Document firstPhase = Documents.applyMutation(created, createPurge(tip), REVS_LIMIT);
    assertRefused(firstPhase, createReplicate(tip, root), 403);
    Document merged = updated.merge(firstPhase);
    assertThat(getLeafRevisions(merged)).containsExactly(tip);
    assertThat(applyEdits(merged, createPurge(tip)).merge(created).leaves()).isEmpty();
  }

  @Test
  void refusesAHistoryThatEndsAboveAPurgedRevision() {
    Edit shortHistory = createReplicate(createRevision(4, 1), createRevision(3, 1));
    Document document = applyEdits(conflicted, createPurge(tip));
    assertRefused(document, shortHistory, 403);
    assertRefused(conflicted.applyCovers(new Covers(0, List.of(tip))), shortHistory, 403);
    assertThat(applyEdits(conflicted, shortHistory).leaves()).hasSize(3);
    assertThat(applyEdits(document, createReplicate(createRevision(1, 1))).leaves()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void longerHistoryJoinsTheLeavesThatItNames(int newestGeneration) {
    Document split = applyEdits(ABSENT, createChain(1, 1), createChain(5, 4));

    Document joined = applyEdits(split, createChain(newestGeneration, 1));

    int leafGeneration = Math.max(5, newestGeneration);
    assertThat(getLeafRevisions(joined)).containsExactly(createRevision(leafGeneration, 1));
    assertThat(joined.getWinner().getPath(REVS_LIMIT)).hasSize(leafGeneration);
    assertThat(joined.merge(split).computeDigest()).isEqualTo(joined.computeDigest());
    assertThat(Documents.applyEdit(split, createChain(newestGeneration, 1), 1).leaves()).hasSize(1);
  }

  @Test
  void refusesALongerHistoryThatReachesAPurgedSubtree() {
    Covers covers = applyEdits(ABSENT, createPurge(createRevision(2, 1))).covers();
    assertRefused(
        applyEdits(ABSENT, createChain(5, 4)).applyCovers(covers), createChain(6, 1), 403);
  }

  @Test
  void joinedHistoryAdmitsNoOtherDescendantOfAPurgedLeaf() {
    Revision purgedLeaf = createRevision(2, 1);
    Document joined =
        applyEdits(
            ABSENT,
            createChain(2, 1),
            createChain(5, 4),
            createPurge(purgedLeaf),
            createChain(6, 1));
    assertRefused(
        joined, createReplicate(createRevision(4, 2), createRevision(3, 1), purgedLeaf), 403);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void joinedAncestorsDoNotTakeTheFenceNumberOfALaterLeaf(int newestGeneration) {
    Document document = Documents.toLegacyLeaves(applyEdits(ABSENT, createChain(2, 1)));
    for (Edit edit : List.of(createChain(5, 4), createChain(newestGeneration, 1))) {
      document = applyEdits(document, edit).merge(document);
    }
    assertThat(document.computeSupersessionNumber(createRevision(1, 1))).isZero();
    assertThat(document.computeSupersessionNumber(createRevision(4, 1)))
        .isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void completedPurgeOfANonLeafBlocksNoEditOfAnOlderState() {
    Document purgedLater = applyEdits(updated, createUpdate(tip, 3), createPurge(root));
    Document restored = updated.merge(purgedLater.toRegistryEntry());
    assertThat(UnresolvedPurges.blocksEdit(restored, createUpdate(tip, 4))).isFalse();
  }

  @Test
  void acceptsABranchOfAStemmedAncestorOfTheRemainingLeaf() {
    int revsLimit = 5;
    Document pulled =
        Documents.updateWinner(applyEdits(conflicted, createPurge(tip)), 30, revsLimit);
    Document current = Documents.updateWinner(pulled, 200, revsLimit);
    List<Revision> path = pulled.getWinner().getPath(revsLimit);
    path.addFirst(createRevision(path.getFirst().generation() + 1, 1));

    Document stored =
        DocumentCodec.readDocument(
            Unpooled.wrappedBuffer(Documents.encodeDocument(current)), current.key());

    assertThat(applyEdits(stored, createReplicate(path.toArray(Revision[]::new))).leaves())
        .hasSize(2);
    assertRefused(stored, createChain(33, 28), 403);
  }

  @Test
  void acceptsAStemmedBranchWhoseHistoryIncludesTheAncestorOfAPurgedConflict() {
    int revsLimit = 5;
    Document current =
        Documents.updateWinner(applyEdits(conflicted, createPurge(tip)), 200, revsLimit);

    Verdict verdict =
        EditRules.evaluate(
            current, createReplicate(createRevision(3, 1), sibling, root), revsLimit);

    assertThat(verdict).isInstanceOf(Verdict.Admitted.class);
    assertRefused(current, createReplicate(createRevision(3, 1), tip, root), 403);
    assertRefused(current, createReplicate(root), 403);
    assertRefused(
        applyEdits(current, createPurge(sibling)),
        createReplicate(createRevision(3, 1), sibling, root),
        403);
  }

  @Test
  void acceptsABranchOfAnAncestorThatWasStemmedBeforeTheConflictWasPurged() {
    Revision conflict = createRevision(3, 7);
    Document branched =
        applyEdits(Documents.updateWinner(updated, 2, 5), createReplicate(conflict, sibling, root));
    Document current = applyEdits(Documents.updateWinner(branched, 200, 5), createPurge(conflict));

    assertThat(applyEdits(current, createReplicate(createRevision(2, 8), root)).leaves())
        .hasSize(2);
    assertRefused(current, createReplicate(createRevision(3, 8), sibling, root), 403);
  }

  @Test
  void stemmedBranchOfARecreatedDocumentInheritsItsEpoch() {
    Document pulled = Documents.updateWinner(applyEdits(purged, createUpdate(null, 1)), 30, 5);
    List<Revision> path = pulled.getWinner().getPath(5);
    path.addFirst(createRevision(path.getFirst().generation() + 1, 1));
    Edit edit = createReplicate(path.toArray(Revision[]::new));
    Document current = Documents.updateWinner(pulled, 200, 5);

    assertThat(applyEdits(current, edit).leaves()).map(Leaf::epoch).containsExactly(1, 1);
    assertRefused(current, createReplicate(createRevision(3, 1), tip, root), 403);
    assertRefused(applyEdits(current, new Edit.PurgeAll(ID), createUpdate(null, 1)), edit, 403);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAStemmedAncestorOfAPurgedRevision(boolean isRecreated) {
    Document pulled =
        Documents.updateWinner(
            isRecreated ? applyEdits(purged, createUpdate(null, 1)) : created, 31, 5);
    Document current = Documents.updateWinner(pulled, 200, 5);
    Edit replay = createReplicate(pulled.getWinner().getPath(5).toArray(Revision[]::new));

    assertRefused(
        applyEdits(current, createPurge(current.getWinner().getAncestor(1))), replay, 403);
  }

  @Test
  void acceptsAShortHistoryOfARecreatedDocument() {
    Document recreated = applyEdits(purged, createUpdate(null, 1));

    Verdict verdict = EditRules.evaluate(recreated, createChain(6, 4), REVS_LIMIT);

    KnownBugs.expectFailure("L9", () -> assertThat(verdict).isInstanceOf(Verdict.Admitted.class));
  }

  @Test
  void retainedRegistryAcceptsTheExportOfARecreatedDocument() {
    Document recreated = applyEdits(purged, createUpdate(null, 1));
    Edit line =
        new Edit.Replicate(
            ID, List.of(getWinningRevision(recreated)), recreated.getWinner().content());

    Verdict verdict = EditRules.evaluate(recreated.toRegistryEntry(), line, REVS_LIMIT);

    KnownBugs.expectFailure("N12", () -> assertThat(verdict).isInstanceOf(Verdict.Admitted.class));
  }

  @Test
  void acceptsAReplicatedChildOfALeafWhosePurgeWasAbandoned() {
    Document merged = updated.merge(Documents.applyMutation(created, createPurge(tip), REVS_LIMIT));
    Edit child = createReplicate(createRevision(3, 1), tip, root);
    assertThat(UnresolvedPurges.blocksEdit(merged, child)).isTrue();

    Document abandoned = merged.applyCovers(UnresolvedPurges.computeMarkers(merged));

    assertThat(UnresolvedPurges.blocksEdit(abandoned, child)).isFalse();
    assertThat(EditRules.evaluate(abandoned, child, REVS_LIMIT))
        .isInstanceOf(Verdict.Admitted.class);
  }

  /** Expected to fail: a descendant of the purged document can have the same short history. */
  @Test
  void expectedFailureAcceptsAShortHistoryOfARecreatedDocument() {
    Verdict verdict =
        EditRules.evaluate(
            applyEdits(purged, createUpdate(null, 1)), createChain(6, 4), REVS_LIMIT);
    assertThatThrownBy(() -> assertThat(verdict).isInstanceOf(Verdict.Admitted.class))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void historyIsStemmedAlthoughEachReplicatedWriteRepeatsIt() {
    Document document = ABSENT;
    for (int generation = 1; generation <= 100; generation++) {
      document = Documents.applyEdit(document, createChain(generation, 1), 5);
    }
    assertThat(document.getWinner().getAncestorCount()).isBetween(5, 10);
  }

  @Test
  void issuesNoRevisionAboveTheHighestGeneration() {
    Revision highest = createRevision(Revision.MAX_GENERATION, 1);
    assertRefused(applyEdits(ABSENT, createReplicate(highest)), createUpdate(highest, 1), 400);
  }

  @Test
  void purgeAllCoversRevisionsThatTheQuorumLacks() {
    Document recreated = Documents.updateWinner(purged, 5, REVS_LIMIT);
    assertThat(applyEdits(ABSENT, new Edit.PurgeAll(ID)).merge(updated).leaves()).isEmpty();
    assertThat(applyEdits(purged, new Edit.PurgeAll(ID)).merge(recreated).leaves()).isEmpty();
  }

  @Test
  void refusesReplicationOfAPurgedRevisionItsAncestorAndItsChild() {
    for (Document document : List.of(purged, applyEdits(purged, createUpdate(null, 1)))) {
      assertRefused(document, createReplicate(tip, root), 403);
      assertRefused(document, createReplicate(root), 403);
      assertRefused(document, createReplicate(createRevision(3, 1), tip, root), 403);
      assertRefused(document, createReplicate(createRevision(900, 1)), 403);
    }
  }

  @Test
  void refusesReplicationOnlyOfTheCoveredBranch() {
    Document document = applyEdits(conflicted, createPurge(tip));
    assertRefused(document, createReplicate(createRevision(3, 1), tip, root), 403);
    Revision branch = createRevision(2, 8);
    assertThat(getLeafRevisions(applyEdits(document, createReplicate(branch, root))))
        .containsExactly(branch, sibling);
  }

  @Test
  void replicatedRevisionInheritsTheEpochOfItsTree() {
    Document recreated = applyEdits(purged, createUpdate(null, 1));
    Edit edit = createReplicate(createRevision(2, 1), getWinningRevision(recreated));
    assertThat(applyEdits(recreated, edit).leaves()).extracting(Leaf::epoch).containsExactly(1);
  }

  @Test
  void replicationOfAKnownAncestorChangesNothing() {
    assertThat(EditRules.evaluate(updated, createReplicate(root), REVS_LIMIT))
        .isInstanceOf(Verdict.Unchanged.class);
  }

  @Test
  void refusesAReplicatedRevisionOnceTheHistoriesApproachTheMessageLimit() {
    int ancestorCount = 99_999;
    Archive archive = Archive.create(1, new long[2 * ancestorCount]);
    List<Leaf> leaves = new ArrayList<>();
    for (int index = 1; index <= 200; index++) {
      Revision revision = createRevision(ancestorCount + 1, index);
      leaves.add(new Leaf(revision, 0, index, new long[0], archive, createContent(index)));
    }
    Document large = Document.create(ABSENT.key(), ID, leaves, Covers.NONE, 200, 0);
    Document smaller =
        Document.create(ABSENT.key(), ID, leaves.subList(0, 160), Covers.NONE, 200, 0);
    Edit conflict = createReplicate(createRevision(1, 1));

    assertRefused(large, conflict, 413);
    assertThat(EditRules.evaluate(smaller, conflict, REVS_LIMIT))
        .isInstanceOf(Verdict.Admitted.class);
    assertThat(EditRules.evaluate(large, createUpdate(getWinningRevision(large), 1), REVS_LIMIT))
        .isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void refusesALeafBeyondTheLimit() {
    Document document = ABSENT;
    for (int index = 0; index < EditRules.MAX_LEAF_COUNT; index++) {
      document = applyEdits(document, createReplicate(createRevision(1, index)));
    }
    assertRefused(document, createReplicate(createRevision(1, -1)), 413);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 40})
  void stemmedAncestorReturnsNeitherAsAConflictNorAfterAPurge(int revsLimit) {
    Document hot = Documents.updateWinner(updated, 200, revsLimit);
    Revision hotTip = getWinningRevision(hot);
    assertThat(hot.getWinner().contains(tip)).isFalse();
    assertThat(hot.getWinner().getAncestorCount()).isBetween(revsLimit, revsLimit + 32);
    assertThat(getLeafRevisions(hot.merge(updated))).containsExactly(hotTip);
    Revision branch = createRevision(1, 1);
    Document tipPurged = applyEdits(hot, createReplicate(branch), createPurge(hotTip));
    assertThat(getLeafRevisions(tipPurged.merge(updated))).containsExactly(branch);
    Document whollyPurged = applyEdits(tipPurged, createPurge(branch));
    assertThat(whollyPurged.toRegistryEntry().merge(updated).leaves()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 30, Integer.MAX_VALUE})
  void highestRevsLimitsKeepTheWholeHistory(int revsLimit) {
    assertThat(Documents.updateWinner(created, 100, revsLimit).getWinner().getAncestorCount())
        .isEqualTo(100);
  }

  @Test
  void parsesItsOwnRevisionFormat() {
    assertThat(Revision.parse(tip.toString())).isEqualTo(tip);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1-",
        "-0123456789abcdef0123456789abcdef",
        "0-0123456789abcdef0123456789abcdef",
        "99999999999-0123456789abcdef0123456789abcdef"
      })
  void rejectsAMalformedRevision(String text) {
    assertThatThrownBy(() -> Revision.parse(text)).isInstanceOf(DatabaseException.class);
  }

  private static Edit createChain(int newestGeneration, int oldestGeneration) {
    Revision[] path = new Revision[newestGeneration - oldestGeneration + 1];
    Arrays.setAll(path, index -> createRevision(newestGeneration - index, 1));
    return createReplicate(path);
  }

  static void assertRefused(Document document, Edit edit, int expectedStatus) {
    assertThat(EditRules.evaluate(document, edit, REVS_LIMIT))
        .isInstanceOfSatisfying(
            Verdict.Refused.class,
            refused -> assertThat(refused.error().getStatus()).isEqualTo(expectedStatus));
  }
}
