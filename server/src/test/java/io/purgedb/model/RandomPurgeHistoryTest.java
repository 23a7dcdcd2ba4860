package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.RestoreMerge.Outcome;
import io.purgedb.testing.KnownBugs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks edits, purges and restores of random revision trees against their unstemmed history. */
final class RandomPurgeHistoryTest extends RevisionTreeFixture {
  private static final int SEED_COUNT = 2000;

  @Test
  void repeatedPurgeSilentlyDropsNoLeafOfALaterBackup() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      resetDocument(seed);
      growTree(2 + random.nextInt(seed % 2 == 0 ? 6 : 80));
      List<Revision> purged =
          Stream.generate(() -> pickElement(revisions)).limit(1 + random.nextInt(2)).toList();
      purgeRevisions(purged);
      int olderIndex = random.nextInt(backups.size());
      Document older = backups.get(olderIndex);
      if (random.nextBoolean()) {
        older = RestoreMerge.suppressLeaves(older, _ -> random.nextBoolean());
      }
      state = restoreBackup(older).state();
      Document later = pickElement(backups.subList(olderIndex, backups.size()));
      List<Revision> expected = listLeaves(restoreBackup(later).state());

      purgeRevisions(purged);

      // The history of the older backup can add ancestor covers, which affect the ambiguity.
      RestoreMerge merge = restoreBackup(later);
      if (merge.outcome() == Outcome.CLEAN || state.stemVersion() == 0) {
        assertThat(listLeaves(merge.state())).as("seed %d", seed).containsAll(expected);
      }
    }
  }

  @Test
  void noAncestorOfAPurgedRevisionIsAdmitted() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Revision purged = pickElement(listPath(createStemmedTree(seed)));
      purgeRevisions(List.of(purged));

      for (Revision ancestor : listPath(purged)) {
        if (state.findDescendant(ancestor) == null) {
          assertThat(evaluatePush(ancestor))
              .as("seed %d, ancestor %s of %s", seed, ancestor, purged)
              .isInstanceOf(Verdict.Refused.class);
        }
      }
    }
  }

  @Test
  void everyDescendantOfASparedLeafIsAdmitted() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      purgeRevisions(List.of(createStemmedTree(seed)));

      for (Revision spared : listLeaves(state)) {
        List<Revision> subtree = new ArrayList<>(List.of(spared));
        for (int editIndex = 0; editIndex < 5; editIndex++) {
          subtree.add(appendRevisions(pickElement(subtree), 1));
          assertThat(listLeaves(state)).as("seed %d", seed).contains(subtree.getLast());
        }
      }
    }
  }

  @Test
  void purgeOfAnUnknownRevisionRefusesNoConflict() {
    Revision leaf = createStemmedTree(0);
    purgeRevisions(List.of(new Revision(5000, 1, 1)));

    assertThat(evaluatePush(createChild(parents.get(leaf)))).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void laterPurgeVoidsTheMarkerOfASparedLeaf() {
    Revision root = resetDocument(0);
    Revision spared = appendRevisions(root, 1);
    purgeRevisions(List.of(appendRevisions(root, 100)));
    appendRevisions(spared, 1);
    Revision ancestor = appendRevisions(spared, 1);
    purgeRevisions(List.of(appendRevisions(ancestor, 50)));

    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void coversOfAnotherBranchHideNoStemmedAncestor() {
    assertThat(evaluatePush(purgeAdjacentHistories())).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void coversOfAnEarlierReleaseHideNoStemmedAncestor() {
    Revision ancestor = purgeAdjacentHistories();
    removeMarkers();

    Verdict verdict = evaluatePush(ancestor);

    assertThat(verdict).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void noAncestorOfSeveralPurgedBranchesIsAdmitted() {
    for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
      Revision root = resetDocument(seed);
      Revision spared = appendRevisions(root, 1);
      List<Revision> ancestors = new ArrayList<>();
      for (int purgeIndex = 0; purgeIndex < 4; purgeIndex++) {
        Revision base = spared;
        spared = appendRevisions(base, 1 + random.nextInt(3));
        Revision leaf = appendRevisions(base, 1 + random.nextInt(60));
        purgeRevisions(List.of(leaf));
        ancestors.addAll(listPath(leaf));
      }
      appendRevisions(spared, random.nextInt(3));

      assertThat(ancestors)
          .as("seed %d", seed)
          .filteredOn(ancestor -> state.findDescendant(ancestor) == null)
          .allMatch(ancestor -> evaluatePush(ancestor) instanceof Verdict.Refused);
    }
  }

  @Test
  void purgedConflictHidesNoAncestorOfAPurgedStemmedRevision() {
    Revision root = resetDocument(0);
    Revision ancestor = appendRevisions(root, 1);
    Revision stemmed = appendRevisions(ancestor, 1);
    Revision conflict = appendRevisions(root, 1);
    appendRevisions(stemmed, 60);
    purgeRevisions(List.of(stemmed, conflict));

    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stemmingOfAnotherBranchRefusesNoConflict(boolean hasPurgedBranch) {
    Revision root = resetDocument(0);
    Revision spared = appendRevisions(root, 1);
    Revision other = appendRevisions(root, 1);
    if (hasPurgedBranch) {
      purgeRevisions(List.of(appendRevisions(root, 200)));
    }
    purgeRevisions(List.of(new Revision(6, 1, 1)));
    appendRevisions(spared, 1);
    appendRevisions(other, 60);

    assertThat(evaluatePush(createChild(spared))).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void repeatedPurgeSilentlyDropsNoAncestorOfAStemmedLeaf() {
    Revision parent = resetDocument(0);
    Document older = state;
    Revision child = appendRevisions(parent, 1);
    Revision sibling = appendRevisions(parent, 3);
    Document later = state;
    purgeRevisions(List.of(parent));
    appendRevisions(sibling, 60);
    purgeRevisions(List.of(child));
    state = restoreBackup(older).state();

    purgeRevisions(List.of(parent));

    assertThat(restoreBackup(later))
        .matches(
            merge ->
                merge.outcome() == Outcome.AMBIGUOUS || merge.state().findLeaf(sibling) != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void repeatedPurgeRemovesAnUnsavedChild(int conflictGeneration) {
    Revision parent = resetDocument(0);
    Revision conflict = appendRevisions(null, conflictGeneration);
    Revision unsaved = createChild(parent);
    Document thirdCopy = ((Verdict.Admitted) evaluatePush(unsaved)).mutation().applyTo(state);
    Revision child = appendRevisions(parent, 1);

    Stream.of(parent, child, parent).forEach(revision -> purgeRevisions(List.of(revision)));

    assertThat(listLeaves(state.merge(thirdCopy))).containsExactly(conflict);
  }

  @Test
  void repeatedPurgeAfterARestoreSparesTheSiblingOfAPurgedChild() {
    Revision parent = resetDocument(0);
    Document older = state;
    Revision child = appendRevisions(parent, 1);
    Revision sibling = appendRevisions(parent, 1);
    Document later = state;
    Stream.of(parent, child).forEach(revision -> purgeRevisions(List.of(revision)));
    state = restoreBackup(older).state();

    purgeRevisions(List.of(parent));

    assertThat(listLeaves(restoreBackup(later).state())).containsExactly(sibling);
  }

  @Test
  void purgesAfterARestoreSpareAChildThatOnlyALaterBackupHolds() {
    Revision parent = resetDocument(0);
    Revision conflict = appendRevisions(null, 1);
    Revision child = appendRevisions(parent, 1);
    Document older = state;
    Revision sibling = appendRevisions(parent, 1);
    Document later = state;
    purgeRevisions(List.of(parent));
    state = restoreBackup(older).state();

    Stream.of(child, parent).forEach(revision -> purgeRevisions(List.of(revision)));

    assertThat(listLeaves(restoreBackup(later).state())).containsExactly(sibling, conflict);
  }

  @Test
  void conflictOfASparedBranchIsAdmittedAfterItIsStemmed() {
    Revision root = resetDocument(0);
    Revision spared = appendRevisions(root, 1);
    purgeRevisions(List.of(appendRevisions(root, 200)));

    assertConflictIsAdmitted(appendRevisions(spared, 60));
  }

  @Test
  void conflictOfABranchThatAnEarlierReleaseSparedIsAdmitted() {
    Revision root = resetDocument(0);
    Revision spared = appendRevisions(root, 1);
    purgeRevisions(List.of(appendRevisions(root, 200)));
    removeMarkers();

    assertConflictIsAdmitted(spared);
  }

  @Test
  void conflictInARecreatedDatabaseIsAdmitted() {
    purgeRevisions(List.of(parents.get(appendRevisions(resetDocument(0), 200))));
    state = restoreBackup(Document.createAbsent(state.key())).state();

    assertConflictIsAdmitted(createRoot());
  }

  @Test
  void equalRootInARecreatedDatabaseAdmitsNoStemmedAncestor() {
    resetDocument(0);
    Document absent = Document.createAbsent(state.key());
    state = absent;
    Revision ancestor = appendRevisions(createRoot(), 5);
    purgeRevisions(List.of(parents.get(appendRevisions(ancestor, 200))));
    state = restoreBackup(absent).state();
    createRoot();

    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void purgeOfAConflictOfASparedBranchRefusesNoOtherConflict() {
    Revision root = resetDocument(0);
    Revision spared = appendRevisions(root, 1);
    purgeRevisions(List.of(appendRevisions(root, 200)));
    appendRevisions(spared, 1);
    purgeRevisions(List.of(appendRevisions(spared, 1)));

    assertThat(evaluatePush(createChild(spared))).isInstanceOf(Verdict.Admitted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleCopyCoversNoAncestorOfASparedLeaf(boolean receivesCoversFirst) {
    Revision root = resetDocument(0);
    Revision child = appendRevisions(root, 1);
    Revision leaf = appendRevisions(child, 3);
    purgeRevisions(List.of(child));
    Document older = state;
    Revision latest = appendRevisions(leaf, 60);
    purgeRevisions(List.of(root));

    state = state.merge(receivesCoversFirst ? older.merge(state.toRegistryEntry()) : older);

    assertThat(listLeaves(state)).containsExactly(latest);
    assertThat(listLeaves(restoreBackup(older).state())).containsExactly(leaf);
  }

  @Test
  void restoreOfAStemmedHistoryAdmitsNoAncestorOfAPurgedUnknownRevision() {
    Revision root = resetDocument(0);
    Document older = state;
    Revision ancestor = appendRevisions(root, 5);
    Revision purged = appendRevisions(ancestor, 1);
    Revision conflict = appendRevisions(root, 1);
    Revision leaf = appendRevisions(purged, 60);
    Document later = state;
    state = older;
    purgeRevisions(List.of(purged));

    state = restoreBackup(later).state();

    assertThat(listLeaves(state)).containsExactly(leaf, conflict);
    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
    assertConflictIsAdmitted(conflict);
    assertConflictIsAdmitted(leaf);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void restoreOfAnUnstemmedHistoryAdmitsNoAncestorOfAPurgedStemmedRevision(
      boolean hasPurgedBranch, boolean isEarlierRelease) {
    Revision conflict = appendRevisions(resetDocument(0), 1);
    Document older = state;
    Revision ancestor = purgeStemmedRevision(hasPurgedBranch);
    if (isEarlierRelease) {
      removeGenerationMarkers();
    }

    state = restoreBackup(older, state).state();

    assertThat(listLeaves(state)).containsExactly(conflict);
    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
    assertConflictIsAdmitted(conflict);
  }

  @Test
  void restoreByAnEarlierReleaseAdmitsNoAncestorOfAPurgedStemmedRevision() {
    appendRevisions(resetDocument(0), 1);
    Document older = state;
    Revision ancestor = purgeStemmedRevision(true);
    state = restoreBackup(older, state).state();
    removeGenerationMarkers();

    Verdict verdict = evaluatePush(ancestor);

    assertThat(verdict).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void unsavedChildOfAnEarlierReleasesPurgeNeedsAPurgeOfAllRevisions() {
    Revision parent = resetDocument(0);
    Revision conflict = appendRevisions(null, 1);
    Document thirdCopy =
        ((Verdict.Admitted) evaluatePush(createChild(parent))).mutation().applyTo(state);
    Revision child = appendRevisions(parent, 1);
    Stream.of(parent, child).forEach(revision -> purgeRevisions(List.of(revision)));
    removeMarkers();

    purgeRevisions(List.of(parent));

    // The covers equal those of a database in which that child was saved, so it must remain.
    assertThat(listLeaves(state.merge(thirdCopy)))
        .containsExactly(thirdCopy.getWinner().revision(), conflict);
    assertThat(Documents.applyEdits(state, new Edit.PurgeAll(ID)).merge(thirdCopy).leaves())
        .isEmpty();
    KnownBugs.expectFailure(
        "N210", () -> assertThat(listLeaves(state.merge(thirdCopy))).containsExactly(conflict));
  }

  @Test
  void expectedFailureConflictWithAnEditOfAnEarlierReleaseIsAdmitted() {
    Revision root = resetDocument(0);
    Revision spared = appendRevisions(root, 1);
    purgeRevisions(List.of(appendRevisions(root, 200)));
    removeMarkers();
    // Without covers, the edit stores no spared ancestor, as in release 0.3.0.
    List<ExactCover> covers = state.covers().exactCovers();
    replaceCovers(List.of());
    appendRevisions(spared, 1);
    replaceCovers(covers);

    Verdict verdict = evaluatePush(createChild(spared));

    KnownBugs.expectFailure("N220", () -> assertThat(verdict).isInstanceOf(Verdict.Admitted.class));
  }

  /** Returns the parent of the purged revision, which is on a new branch of the root. */
  private Revision purgeStemmedRevision(boolean hasPurgedBranch) {
    Revision root = revisions.getFirst();
    Revision branch = appendRevisions(root, 1);
    Revision ancestor = appendRevisions(root, 2);
    Revision purged = appendRevisions(ancestor, 1);
    appendRevisions(purged, 60);
    // The covers of this branch have no gap, and end above the stem boundary.
    while (hasPurgedBranch && branch.generation() < 80) {
      branch = appendRevisions(branch, 5);
      purgeRevisions(List.of(parents.get(branch)));
    }
    purgeRevisions(List.of(purged));
    return ancestor;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderBackupIsAmbiguousOnlyIfAPurgeFoundAStemmedHistory(boolean repeatsPurge) {
    Revision root = resetDocument(0);
    Revision leaf = appendRevisions(root, 4);
    Document older = state;
    appendRevisions(leaf, 95);
    Document later = state;
    state = older;
    List<Revision> unknown = List.of(new Revision(7, 1, 1));
    purgeRevisions(unknown);
    state = restoreBackup(later).state();
    if (repeatsPurge) {
      purgeRevisions(unknown);
    }

    RestoreMerge merge = restoreBackup(older);

    assertThat(merge.outcome()).isEqualTo(repeatsPurge ? Outcome.AMBIGUOUS : Outcome.CLEAN);
    assertThat(listLeaves(merge.state())).isEqualTo(repeatsPurge ? List.of() : List.of(leaf));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundaryRefusesAConflictOnlyIfItsLeafWasStoredSinceThePurge(boolean restoresLeaf) {
    Revision root = resetDocument(0);
    Revision parent = appendRevisions(root, 3);
    Revision leaf = appendRevisions(parent, 1);
    Document older = state;
    Revision conflict = appendRevisions(root, 1);
    appendRevisions(leaf, 95);
    purgeRevisions(List.of(conflict));
    Document later = state;
    state = restoreBackup(older).state();
    purgeRevisions(List.of(new Revision(7, 1, 1)));
    if (restoresLeaf) {
      Stream.of(later, older).forEach(backup -> state = restoreBackup(backup).state());
    }

    assertThat(listLeaves(state)).containsExactly(leaf);
    assertThat(evaluatePush(createChild(parent)))
        .isInstanceOf(restoresLeaf ? Verdict.Refused.class : Verdict.Admitted.class);
  }

  @Test
  void repeatedPurgeAfterARestoreAdmitsNoAncestorOfAStemmedRevision() {
    appendRevisions(resetDocument(0), 1);
    Document older = state;
    Revision ancestor = purgeStemmedRevision(false);
    Revision purged = revisions.get(revisions.indexOf(ancestor) + 1);
    state = restoreBackup(older, state).state();

    purgeRevisions(List.of(purged));

    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreReturnsNoAncestorOfAPurgedRevision(boolean purgesStemmedRevision) {
    Revision root = resetDocument(0);
    Revision conflict = appendRevisions(root, 1);
    Document older = state;
    Revision ancestor = appendRevisions(root, 100);
    Document later = state;
    state = older;
    state = ((Verdict.Admitted) evaluatePush(ancestor)).mutation().applyTo(state);
    Revision child = appendRevisions(ancestor, 1);
    Revision leaf = appendRevisions(child, 60);
    purgeRevisions(List.of(purgesStemmedRevision ? child : leaf));
    assertThat(later.findLeaf(ancestor).version()).isGreaterThan(state.stemVersion());

    RestoreMerge merge = restoreBackup(later, state);

    assertThat(merge.outcome()).isEqualTo(Outcome.AMBIGUOUS);
    assertThat(listLeaves(merge.state())).containsExactly(conflict);
    // A copy may have stored the backup before the registry entry.
    assertThat(listLeaves(later.merge(merge.state()))).containsExactly(conflict);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void purgeInAnotherBranchOfTheBackupMakesNoRecentLeafAmbiguous(int purgeDistance) {
    Revision root = resetDocument(0);
    Revision parent = appendRevisions(root, 1);
    Revision leaf = appendRevisions(root, 100);
    Revision conflict = appendRevisions(parent, 1);
    Document backup = state;
    purgeRevisions(List.of(listPath(leaf).get(purgeDistance)));

    RestoreMerge merge = restoreBackup(backup);

    assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
    assertThat(listLeaves(merge.state())).contains(conflict);
  }

  private Revision createRoot() {
    Verdict creation = EditRules.evaluate(state, new Edit.Update(ID, null, CONTENT), REVS_LIMIT);
    state = ((Verdict.Admitted) creation).mutation().applyTo(state);
    return state.getWinner().revision();
  }

  /** Supersedes {@code leaf}, encodes and decodes the state, and pushes another child. */
  private void assertConflictIsAdmitted(Revision leaf) {
    appendRevisions(leaf, 1);
    ByteBuf buffer = Unpooled.buffer();
    DocumentCodec.writeKeyedDocument(buffer, state);
    state = DocumentCodec.readKeyedDocument(buffer);

    assertThat(evaluatePush(createChild(leaf))).isInstanceOf(Verdict.Admitted.class);
  }

  /** Returns a stemmed ancestor whose generation has only the cover of another branch. */
  private Revision purgeAdjacentHistories() {
    Revision root = resetDocument(0);
    appendRevisions(root, 1);
    Revision leaf = appendRevisions(root, 50);
    Revision ancestor = listPath(leaf).get(state.findLeaf(leaf).getAncestorCount() + 1);
    purgeRevisions(List.of(leaf, appendRevisions(root, ancestor.generation())));
    return ancestor;
  }

  /** Retains only the covers of revisions, which release 0.3.0 stored for these purges. */
  private void removeMarkers() {
    replaceCovers(
        revisions.stream()
            .map(revision -> state.covers().findExactCover(ID, revision))
            .filter(Objects::nonNull)
            .toList());
  }

  /** As {@link #removeMarkers}, but with the stem boundaries, which 0.3.0 stored as covers. */
  private void removeGenerationMarkers() {
    byte[] boundaryKey = Arrays.copyOf(ID, ID.length + 1);
    boundaryKey[ID.length] = (byte) 0xFF;
    List<ExactCover> covers = new ArrayList<>(state.covers().exactCovers());
    for (Revision revision : revisions) {
      if (state.covers().hasMarker(PurgeMarker.MarkerType.STEM_BOUNDARY, ID, revision)) {
        covers.add(ExactCover.create(boundaryKey, revision, 0, ExactCover.Kind.ANCESTOR));
      }
    }
    replaceCovers(covers);
  }

  private void replaceCovers(List<ExactCover> covers) {
    state =
        new Document(
            state.key(),
            ID,
            state.leaves(),
            LegacyCovers.upgradeCovers(Covers.createExact(covers)),
            state.version(),
            state.stemVersion());
  }
}
