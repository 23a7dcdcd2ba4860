package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.createReplicate;
import static io.purgedb.model.Documents.createRevision;
import static io.purgedb.model.Documents.createUpdate;
import static io.purgedb.model.Documents.getLeafRevisions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.ClusterModel.Defect;
import io.purgedb.model.RestoreMerge.Outcome;
import io.purgedb.testing.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimelinesTest {
  private static final int SEED_COUNT = Integer.getInteger("purgedb.modelSeeds", 5000);
  private static final Edit PURGE = new Edit.PurgeAll(Documents.ID);
  private static final Edit CREATE = createUpdate(null, 1);

  @Test
  void purgeRemovesEveryEarlierLifeAndDropsALaterOneOnlyWithAReport() {
    runSchedules(Defect.NONE);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void modelDetectsEachDefect(Defect defect) {
    assertThatThrownBy(() -> runSchedules(defect)).isInstanceOf(AssertionError.class);
  }

  @Test
  void purgeOnTheOwnTimelineTakesNoMoreBytesThanInFormatFour() {
    Document purged = applyEdits(ABSENT, CREATE, PURGE);

    assertThat(Documents.encodeDocument(purged))
        .hasSameSizeAs(Documents.encodeDocument(Timelines.toLegacyState(purged)));
  }

  @Test
  void keptLeavesAreNewRootsWithTheSameContentAndRank() {
    Document source =
        Documents.updateWinner(
            applyEdits(ABSENT, CREATE, createReplicate(createRevision(1, 7))), 3, 1000);
    Document entry = Timelines.exportState(applyEdits(ABSENT, PURGE), 3);
    RestoreMerge merge = Documents.restoreBackup(entry, Timelines.exportState(source, 2));

    Document kept = entry.merge(merge.keepDroppedLeaves());

    assertThat(merge.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(kept.leaves())
        .map(Leaf::content)
        .isEqualTo(source.leaves().stream().map(Leaf::content).toList());
    assertThat(getLeafRevisions(kept)).doesNotContainAnyElementsOf(getLeafRevisions(source));
    EditRulesTest.assertRefused(kept, createReplicate(source.getWinner().revision()), 403);
    assertThat(getLeafRevisions(Documents.restoreBackup(kept, entry).state()))
        .isEqualTo(getLeafRevisions(kept));
    Document repeated =
        Documents.restoreBackup(kept, Timelines.exportState(source, 2)).keepDroppedLeaves();
    assertThat(getLeafRevisions(kept.merge(repeated))).isEqualTo(getLeafRevisions(kept));
  }

  @Test
  void purgeAppliesToACreationBetweenThePhasesOfAnotherClustersPurge() {
    Document created = applyEdits(ABSENT, CREATE);
    Document firstPhase =
        Documents.applyMutation(
            created, Documents.createPurge(created.getWinner().revision()), 1000);

    RestoreMerge merge = mergeClusters(applyEdits(ABSENT, PURGE), applyEdits(firstPhase, CREATE));

    assertThat(merge.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(merge.state().leaves()).isEmpty();
  }

  @Test
  void purgeInAStagingDatabaseAppliesToALaterLoadedLife() {
    Document backup = Timelines.exportState(applyEdits(ABSENT, PURGE, CREATE), 2);

    assertThat(Documents.restoreBackup(applyEdits(ABSENT, PURGE), backup).state().leaves())
        .isEmpty();
  }

  @Test
  void purgesAfterTheUpgradeOfTwoClustersDoNotCollide() {
    Document upgraded = Timelines.toLegacyState(applyEdits(ABSENT, CREATE, PURGE));

    RestoreMerge merge =
        mergeClusters(applyEdits(upgraded, PURGE), applyEdits(upgraded, PURGE, CREATE));

    assertThat(merge.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(mergeClusters(upgraded, applyEdits(upgraded, CREATE)).state().leaves()).hasSize(1);
  }

  @Test
  void purgesBeforeTheUpgradeOfTwoClustersDoNotCollide() {
    Document created = applyEdits(ABSENT, CREATE);
    Document erased = Timelines.toLegacyState(applyEdits(created, PURGE));
    Document recreated = Timelines.toLegacyState(applyEdits(created, PURGE, CREATE));

    Document backup = Documents.toLegacyLeaves(recreated);
    Document entry = LegacyCollisions.separatePurge(erased, backup);

    RestoreMerge merge = mergeClusters(entry, LegacyCollisions.separateCreation(entry, backup));

    assertThat(merge.state().leaves()).isEmpty();
    assertThat(merge.outcome()).isEqualTo(Outcome.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void purgeOfARestoredTreeIsNoConflictWithTheCopyThatADeviceResent(int editCount) {
    Document created = applyEdits(ABSENT, CREATE);
    Verdict.Admitted push =
        (Verdict.Admitted)
            EditRules.evaluate(ABSENT, createReplicate(created.getWinner().revision()), 1000);
    Document resent = ((Mutation.AddLeaf) push.mutation()).withContentStamp(1).applyTo(ABSENT);
    Document restored = Documents.updateWinner(Timelines.exportState(created, 5), editCount, 1000);

    for (Edit purge : List.of(PURGE, Documents.createPurge(restored.getWinner().revision()))) {
      Document purged = applyEdits(restored, purge);

      assertThat(mergeClusters(purged, resent).keepDroppedLeaves().leaves()).isEmpty();
      assertThat(mergeClusters(purged, applyEdits(ABSENT, createUpdate(null, 9))).outcome())
          .isEqualTo(Outcome.CONFLICT);
    }
    Document selected =
        restored.applyCovers(
            Timelines.addRemovedRoots(
                Covers.createClosed(0, 1 + editCount, new RuleId(1, 1)), restored, 0, true));
    RestoreMerge merge = mergeClusters(selected, resent);
    assertThat(merge.state().leaves()).isEmpty();
    assertThat(merge.droppedLeaves()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfAReplicatedRevisionIsNoConflictWithAStemmedBackup(boolean isBackupReplicated) {
    // The marker lacks one bit of the root's hash, so the roots must have both of its values.
    for (int value = 0; value < 16; value++) {
      Document created = applyEdits(ABSENT, createUpdate(null, value));
      Verdict.Admitted push =
          (Verdict.Admitted)
              EditRules.evaluate(ABSENT, createReplicate(created.getWinner().revision()), 1000);
      Document pushed = ((Mutation.AddLeaf) push.mutation()).withContentStamp(1).applyTo(ABSENT);
      Document purged = applyEdits(pushed, PURGE);
      Document unrelated = applyEdits(ABSENT, createUpdate(null, -1));

      RestoreMerge merge =
          mergeClusters(
              purged, Documents.updateWinner(isBackupReplicated ? pushed : created, 200, 5));

      assertThat(merge.state().leaves()).isEmpty();
      assertThat(merge.droppedLeaves()).isEmpty();
      assertThat(mergeClusters(purged, Documents.updateWinner(unrelated, 200, 5)).outcome())
          .isEqualTo(Outcome.CONFLICT);
    }
  }

  /** A leaf has one marker, so the hash of a creation token excludes that of the root. */
  @Test
  void expectedFailurePurgeOfAReplicatedRevisionIsNoConflictWithAStemmedBackupThatHasAToken() {
    int creationHash = TreeMarkers.hashCreationToken(Documents.ID, "token");
    Document created =
        applyEdits(
            ABSENT,
            new Edit.Update(
                Documents.ID, null, createUpdate(null, 1).content(), null, creationHash));
    Verdict.Admitted push =
        (Verdict.Admitted)
            EditRules.evaluate(ABSENT, createReplicate(created.getWinner().revision()), 1000, true);
    Document pushed = ((Mutation.AddLeaf) push.mutation()).withContentStamp(1).applyTo(ABSENT);
    Document purged = applyEdits(pushed, PURGE);
    assertThat(mergeClusters(purged, created).droppedLeaves()).isEmpty();

    RestoreMerge merge = mergeClusters(purged, Documents.updateWinner(created, 200, 5));

    assertThat(merge.state().leaves()).isEmpty();
    KnownBugs.expectFailure("N410", () -> assertThat(merge.droppedLeaves()).isEmpty());
  }

  @Test
  void documentFromBeforeTheUpgradeIsAConflictOnlyIfNoPurgeFoundIt() {
    Document upgraded = Documents.toLegacyLeaves(applyEdits(ABSENT, CREATE));

    RestoreMerge merge = mergeClusters(applyEdits(upgraded, PURGE), upgraded);

    assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
    assertThat(merge.state().leaves()).isEmpty();
    assertThat(mergeClusters(applyEdits(ABSENT, PURGE), upgraded).outcome())
        .isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void purgeOfAReplicatedRevisionIsNoConflictWithItsBackup() {
    Document backup = applyEdits(ABSENT, CREATE);
    Revision revision = backup.getWinner().revision();
    Verdict.Admitted push =
        (Verdict.Admitted) EditRules.evaluate(ABSENT, createReplicate(revision), 1000);
    Document pushed = ((Mutation.AddLeaf) push.mutation()).withContentStamp(1).applyTo(ABSENT);

    for (Edit purge : List.of(PURGE, new Edit.Purge(backup.id(), List.of(revision)))) {
      RestoreMerge merge = mergeClusters(applyEdits(pushed, purge), backup);

      assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
      assertThat(merge.keepDroppedLeaves().leaves()).isEmpty();
    }
    Document unrelated = applyEdits(ABSENT, createReplicate(new Revision(1, 7, 7)));
    assertThat(mergeClusters(applyEdits(pushed, PURGE), unrelated).outcome())
        .isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void foreignTreePurgedBesideAnotherRootIsNoConflictAfterTheIdIsPurged() {
    Document backup = Timelines.exportState(applyEdits(ABSENT, CREATE), 2);
    Document purged =
        applyEdits(
            backup,
            createReplicate(createRevision(1, 7)),
            Documents.createPurge(backup.getWinner().revision()),
            PURGE);

    RestoreMerge merge = Documents.restoreBackup(Timelines.exportState(purged, 3), backup);

    assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
    assertThat(merge.keepDroppedLeaves().leaves()).isEmpty();
  }

  @Test
  void ownTreePurgedBesideAForeignOneIsNoConflictAfterAnotherTimelinePurgesTheId() {
    Document own = applyEdits(ABSENT, CREATE);
    Document foreign = Timelines.exportState(applyEdits(ABSENT, createUpdate(null, 2)), 4);
    Document remaining =
        applyEdits(own.merge(foreign), Documents.createPurge(own.getWinner().revision()));
    Document purged = applyEdits(Timelines.exportState(remaining, 2), PURGE);

    RestoreMerge merge = mergeClusters(purged, own);

    assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
    assertThat(merge.keepDroppedLeaves().leaves()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void keepOmitsABranchThatWasPurgedBesideASibling(int laterEditCount) {
    Document backup = createSiblings();
    Document source = Documents.updateWinner(backup, laterEditCount, 1000);
    Document purged = applyEdits(source, Documents.createPurge(source.getWinner().revision()));

    RestoreMerge merge = mergeClusters(purgeIdOnAnotherTimeline(purged), backup);

    assertThat(merge.droppedLeaves()).map(Leaf::revision).isEqualTo(getLeafRevisions(purged));
  }

  @Test
  void keepOmitsAPurgedRevisionButNotItsRetainedDescendant() {
    Document backup = applyEdits(ABSENT, CREATE);
    Document purged =
        applyEdits(
            Documents.updateWinner(backup, 1, 1000),
            Documents.createPurge(backup.getWinner().revision()));
    Document entry = purgeIdOnAnotherTimeline(purged);

    assertThat(mergeClusters(entry, backup).droppedLeaves()).isEmpty();
    assertThat(mergeClusters(entry, purged).droppedLeaves()).hasSize(1);
  }

  @Test
  void keepOmitsARevisionThatAnotherTimelinePurgedWithoutHoldingIt() {
    Document backup = createSiblings();
    Document entry =
        applyEdits(ABSENT, Documents.createPurge(backup.getWinner().revision()), CREATE, PURGE);

    assertThat(mergeClusters(entry, backup).droppedLeaves())
        .map(Leaf::revision)
        .containsExactly(backup.leaves().getLast().revision());
  }

  @Test
  void repeatedKeepReturnsNoDocumentThatWasPurgedSince() {
    Document older = applyEdits(ABSENT, CREATE);
    Document backup = Documents.updateWinner(older, 2, 1000);
    Document kept = mergeClusters(applyEdits(ABSENT, PURGE), backup).keepDroppedLeaves();
    Document edited = Documents.updateWinner(kept, 1, 1000);

    for (Edit purge : List.of(PURGE, Documents.createPurge(edited.getWinner().revision()))) {
      Document entry = Timelines.exportState(applyEdits(edited, purge), 4);

      assertThat(List.of(backup, older))
          .map(state -> Documents.restoreBackup(entry, Timelines.exportState(state, 2)))
          .allSatisfy(merge -> assertThat(merge.keepDroppedLeaves().leaves()).isEmpty());
    }
  }

  @Test
  void repeatedKeepReturnsOnlyTheConflictThatWasNotPurgedSince() {
    Document backup = createSiblings();
    Document kept = mergeClusters(applyEdits(ABSENT, PURGE), backup).keepDroppedLeaves();
    Document purged = applyEdits(kept, Documents.createPurge(kept.getWinner().revision()));

    RestoreMerge merge =
        Documents.restoreBackup(
            Timelines.exportState(RestoreMerge.createRegistryEntry(purged), 4),
            Timelines.exportState(backup, 2));

    assertThat(merge.keepDroppedLeaves().leaves())
        .map(Leaf::content)
        .containsExactly(backup.leaves().getLast().content());
  }

  @Test
  void keepOmitsTheCommonAncestorOfKeptAndPurgedConflicts() {
    Document purged = applyEdits(keepBackup(createSiblings()), PURGE);

    assertThat(restoreAfterKeep(purged, applyEdits(ABSENT, CREATE)).leaves()).isEmpty();
  }

  @Test
  void keepOmitsADocumentThatWasKeptTwiceAndPurgedSince() {
    Document backup = applyEdits(ABSENT, CREATE);
    Document first = Timelines.exportState(keepBackup(backup), 5);
    Document entry = Timelines.exportState(RestoreMerge.createRegistryEntry(first), 5);
    Document purged =
        applyEdits(
            Documents.restoreBackup(entry, Timelines.exportState(backup, 2)).keepDroppedLeaves(),
            PURGE);

    assertThat(restoreAfterKeep(purged, first).leaves()).isEmpty();
  }

  @Test
  void keepOmitsAKeptAndPurgedDocumentWhoseBackupsShareNoRevision() {
    Document older = applyEdits(ABSENT, CREATE);
    Document stemmed = Documents.updateWinner(older, 200, 5);
    assertThat(stemmed.findDescendant(older.getWinner().revision())).isNull();

    assertThat(restoreAfterKeep(applyEdits(keepBackup(stemmed), PURGE), older).leaves()).isEmpty();
    assertThat(restoreAfterKeep(applyEdits(keepBackup(older), PURGE), stemmed).leaves()).isEmpty();
  }

  @Test
  void purgeOfAKeptRootThatSparesItsEditSparesALaterBackup() {
    Document backup = applyEdits(ABSENT, CREATE);
    Document later = Documents.updateWinner(backup, 1, 1000);
    Document kept = keepBackup(backup);
    Document purged =
        applyEdits(
            Documents.updateWinner(kept, 1, 1000),
            Documents.createPurge(kept.getWinner().revision()));

    assertThat(restoreAfterKeep(purged, backup).leaves()).isEmpty();
    assertThat(restoreAfterKeep(purged, later).leaves()).hasSize(1);
  }

  @Test
  void purgeOfOneOfTwoStoredCopiesOfAKeptLeafSparesTheOther() {
    Document backup = applyEdits(ABSENT, CREATE);
    Leaf leaf = Timelines.exportState(backup, 2).getWinner();
    Document first = keepBackup(backup);
    Document both = KeptRoots.keepLeaf(first, Documents.ID, 9, leaf);
    Document purged = applyEdits(both, Documents.createPurge(both.getWinner().revision()));

    assertThat(getLeafRevisions(restoreAfterKeep(purged, first)))
        .isEqualTo(getLeafRevisions(first));
  }

  @Test
  void purgeOfAKeptLeafSparesASiblingThatWasRestoredUnderItsOwnRevision() {
    Document backup = Timelines.exportState(createSiblings(), 2);
    Leaf sibling = backup.leaves().getLast();
    Document restored = backup.withLeaves(new ArrayList<>(List.of(sibling)));
    Document kept = KeptRoots.keepLeaf(restored, Documents.ID, 9, backup.getWinner());
    Document purged = applyEdits(kept, Documents.createPurge(kept.getWinner().revision()));
    Document entry =
        applyEdits(Timelines.exportState(RestoreMerge.createRegistryEntry(purged), 3), PURGE);

    assertThat(restoreAfterKeep(entry, backup).leaves())
        .map(Leaf::content)
        .containsExactly(sibling.content());
  }

  @Test
  void keepOmitsAKeptAndPurgedRevisionThatADeviceCopiedToAnotherTimeline() {
    Document created = applyEdits(ABSENT, CREATE);
    Verdict.Admitted push =
        (Verdict.Admitted)
            EditRules.evaluate(ABSENT, createReplicate(created.getWinner().revision()), 1000);
    Document pushed =
        Timelines.exportState(
            ((Mutation.AddLeaf) push.mutation()).withContentStamp(1).applyTo(ABSENT), 5);

    assertThat(restoreAfterKeep(applyEdits(keepBackup(created), PURGE), pushed).leaves()).isEmpty();
    assertThat(restoreAfterKeep(applyEdits(keepBackup(pushed), PURGE), created).leaves()).isEmpty();
  }

  @Test
  void keepOmitsAStemmedAncestorOfAKeptLeafThatWasPurgedBesideASibling() {
    Document siblings = createSiblings();
    Document backup = siblings;
    for (Leaf branch : siblings.leaves()) {
      Revision tip = branch.revision();
      for (int value = 0; value < 200; value++) {
        Document next = Documents.applyEdit(backup, createUpdate(tip, value), 5);
        List<Revision> added = new ArrayList<>(getLeafRevisions(next));
        added.removeAll(getLeafRevisions(backup));
        tip = added.getFirst();
        backup = next;
      }
    }
    assertThat(backup.findDescendant(siblings.getWinner().revision())).isNull();
    Document kept = keepBackup(backup);
    Document purged = applyEdits(kept, Documents.createPurge(kept.getWinner().revision()));

    List<Leaf> restored = restoreAfterKeep(purged, siblings).leaves();

    // One sibling is an ancestor of the purged leaf, and the other of the remaining one.
    assertThat(restored).isNotEmpty();
    KnownBugs.expectFailure("D260", () -> assertThat(restored).hasSize(1));
  }

  @Test
  void repeatedKeepOmitsAPurgedDocumentThatRelease050Kept() {
    Document backup = applyEdits(ABSENT, CREATE);
    RestoreMerge merge = mergeClusters(applyEdits(ABSENT, PURGE), backup);
    Document kept =
        RestoreMerge.addRoot(merge.state(), Documents.ID, 2, merge.droppedLeaves().getFirst());

    List<Leaf> restored = restoreAfterKeep(applyEdits(kept, PURGE), backup).leaves();

    assertThat(restored).isEmpty();
    Document unrelated = applyEdits(ABSENT, createUpdate(null, 9));
    assertThat(restoreAfterKeep(applyEdits(kept, PURGE), unrelated).leaves()).hasSize(1);
  }

  private static Document keepBackup(Document backup) {
    return mergeClusters(applyEdits(ABSENT, PURGE), backup).keepDroppedLeaves();
  }

  private static Document restoreAfterKeep(Document state, Document backup) {
    return Documents.restoreBackup(
            Timelines.exportState(RestoreMerge.createRegistryEntry(state), 4),
            Timelines.exportState(backup, 2))
        .keepDroppedLeaves();
  }

  private static Document createSiblings() {
    Document created = applyEdits(ABSENT, CREATE);
    Revision root = created.getWinner().revision();
    return applyEdits(created, createUpdate(root, 5), createReplicate(createRevision(2, -1), root));
  }

  /** Restores a backup that lacks the document over {@code state}, then creates and purges it. */
  private static Document purgeIdOnAnotherTimeline(Document state) {
    return applyEdits(
        Timelines.exportState(RestoreMerge.createRegistryEntry(state), 2), CREATE, PURGE);
  }

  private static RestoreMerge mergeClusters(Document purged, Document source) {
    return Documents.restoreBackup(
        Timelines.exportState(purged, 3), Timelines.exportState(source, 2));
  }

  private static void runSchedules(Defect defect) {
    LongStream.range(0, SEED_COUNT).forEach(seed -> new ClusterModel(seed, defect).runSchedule());
  }
}
