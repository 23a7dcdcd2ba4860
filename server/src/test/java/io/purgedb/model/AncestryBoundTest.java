package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.RestoreMerge.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stemmed ancestors that have become leaves again, through a device or a restore. */
final class AncestryBoundTest extends RevisionTreeFixture {
  private static final int SEED_COUNT = Integer.getInteger("purgedb.modelSeeds", 500);

  private final Set<Revision> namedRevisions = new HashSet<>();

  /** The stemmed ancestors of purged revisions that a purge reported as remaining leaves. */
  private final Set<Revision> retainedLeaves = new HashSet<>();

  @Test
  void returnedAncestorAdmitsNoOtherAncestorOfAPurgedLeaf() {
    Revision returned = appendRevisions(resetDocument(0), 3);
    Revision ancestor = appendRevisions(returned, 5);
    Revision leaf = appendRevisions(ancestor, 60);
    pushRevision(returned);

    purgeRevisions(List.of(leaf));

    assertThat(evaluatePush(ancestor)).isInstanceOf(Verdict.Refused.class);
  }

  /** One state of format 4 results from both histories, and only one of them permits the push. */
  @Test
  void earlierFormatsStoreTheSameStateForAConflictAndAReturnedAncestor() {
    assertThat(encodePurgedLegacyState(false)).isEqualTo(encodePurgedLegacyState(true));
  }

  private byte[] encodePurgedLegacyState(boolean isAncestor) {
    Revision root = resetDocument(0);
    Revision remaining = createChild(root);
    Revision sibling = createChild(root);
    Revision base = isAncestor ? remaining : sibling;
    pushRevision(base);
    Revision leaf = appendRevisions(base, 60);
    pushRevision(remaining);
    purgeRevisions(List.of(leaf));
    convertToFormat4();
    return Documents.encodeDocument(state);
  }

  private void convertToFormat4() {
    state = Documents.toLegacyLeaves(state);
    state =
        new Document(
            state.key(),
            ID,
            state.leaves(),
            LegacyCovers.upgradeCovers(Covers.createExact(state.covers().exactCovers())),
            state.version(),
            state.stemVersion());
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "false,true"})
  void ancestorThatReturnedBeforeTheUpgradeAdmitsNoOther(
      boolean isPurgedBeforeUpgrade, boolean isExtendedAfterUpgrade) {
    Revision returned = appendRevisions(resetDocument(0), 3);
    Revision extension = appendRevisions(returned, 2);
    Revision leaf = appendRevisions(extension, 60);
    pushRevision(returned);
    if (isPurgedBeforeUpgrade) {
      purgeRevisions(List.of(leaf));
    }
    convertToFormat4();
    if (isExtendedAfterUpgrade) {
      pushRevision(extension);
    }
    if (!isPurgedBeforeUpgrade) {
      purgeRevisions(List.of(leaf));
    }

    assertThat(listPath(leaf))
        .noneMatch(ancestor -> evaluatePush(ancestor) instanceof Verdict.Admitted);
  }

  @Test
  void earlierConflictWithinTheRetainedHistoryStaysEditableAfterThePurgeOfItsSibling() {
    Revision base = appendRevisions(resetDocument(0), 60);
    Revision conflict = appendRevisions(base, 1);
    Revision sibling = appendRevisions(base, 5);
    convertToFormat4();
    purgeRevisions(List.of(sibling));

    assertThat(evaluatePush(createChild(conflict))).isInstanceOf(Verdict.Admitted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnedAncestorRevivesNoLeafOfALaggingCopy(boolean precedesUpgrade) {
    Revision returned = appendRevisions(resetDocument(0), 3);
    Revision ancestor = appendRevisions(returned, 5);
    Document laggingCopy = state;
    Revision leaf = appendRevisions(ancestor, 60);
    pushRevision(returned);
    if (precedesUpgrade) {
      convertToFormat4();
    }

    purgeRevisions(List.of(leaf));

    assertThat(listLeaves(state.merge(laggingCopy))).containsExactly(returned);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, REVS_LIMIT})
  void onlyAHistoryThatTheRevsLimitCutHasStemmedAncestors(int pathLength) {
    Revision child = createChild(resetDocument(0));
    Revision leaf = child;
    while (leaf.generation() < 40) {
      leaf = createChild(leaf);
    }
    Edit push = new Edit.Replicate(ID, listPath(leaf).subList(0, pathLength), CONTENT);
    state = Documents.applyEdit(state, push, REVS_LIMIT);

    purgeRevisions(List.of(leaf));

    assertThat(evaluatePush(child))
        .isInstanceOf(pathLength == 1 ? Verdict.Admitted.class : Verdict.Refused.class);
  }

  @Test
  void deviceCanDeleteAConflictWithAnUnseenFork() {
    Revision root = resetDocument(0);
    Revision leaf = appendRevisions(root, 60);
    Revision conflict = appendRevisions(root, 1);
    purgeRevisions(List.of(parents.get(leaf)));
    Edit deletion = new Edit.Replicate(ID, listPath(createChild(conflict)), Content.TOMBSTONE);

    assertThat(EditRules.evaluate(state, deletion, REVS_LIMIT))
        .isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void branchThatSpansTheStemmedGenerationsHidesNoAncestorInABackup() {
    Revision root = resetDocument(0);
    Revision retained = appendRevisions(root, 1);
    Document older = state;
    Revision ancestor = appendRevisions(root, 99);
    Revision conflict = appendRevisions(root, 150);
    Document later = state;
    state = older;
    pushRevision(ancestor);
    Revision leaf = appendRevisions(ancestor, 60);
    pushRevision(conflict);
    purgeRevisions(List.of(leaf, conflict));

    RestoreMerge merge = restoreBackup(later, state);

    assertThat(merge.outcome()).isEqualTo(Outcome.AMBIGUOUS);
    assertThat(listLeaves(merge.state())).containsExactly(retained);
    state = later.merge(merge.keepDroppedLeaves());
    assertThat(listLeaves(state)).hasSize(2).doesNotContain(ancestor);
    assertThat(evaluatePush(createChild(state.getWinner().revision())))
        .isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void noPushOrRestoreReturnsAnAncestorOfAPurgedRevision() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      resetDocument(seed);
      Set<Revision> purged = new HashSet<>();
      namedRevisions.clear();
      retainedLeaves.clear();
      for (int step = 0; step < 30 && !state.leaves().isEmpty(); step++) {
        runRandomStep(purged);

        List<Revision> added = new ArrayList<>(listLeaves(state));
        added.removeAll(retainedLeaves);
        assertThat(added).as("seed %d, step %d", seed, step).noneMatch(purged::contains);
      }
    }
  }

  private void runRandomStep(Set<Revision> purged) {
    Leaf leaf = pickElement(state.leaves());
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        Revision tip = createChild(leaf.revision());
        for (int count = random.nextInt(50); count > 0 && tryPush(tip); count--) {
          tip = createChild(tip);
        }
      }
      case 2 -> tryPush(createChild(pickElement(revisions)));
      case 3, 4, 5 -> tryPush(pickElement(revisions));
      case 6 -> {
        Revision revision = pickElement(leaf.getPath(random.nextBoolean() ? 1 : 10));
        purgeRevisions(List.of(revision));
        purged.addAll(listPath(revision));
        namedRevisions.add(revision);
        retainedLeaves.addAll(listLeaves(state).stream().filter(purged::contains).toList());
      }
      default -> restoreAndCheckLosses(pickElement(backups));
    }
    state = Documents.recodeDocument(state);
  }

  private void restoreAndCheckLosses(Document backup) {
    RestoreMerge merge = restoreBackup(backup, random.nextBoolean() ? state : null);
    state = merge.state();
    List<Revision> lost = new ArrayList<>(listLeaves(backup));
    lost.removeAll(listLeaves(state));
    merge.droppedLeaves().forEach(leaf -> lost.remove(leaf.revision()));
    for (Revision revision : lost) {
      assertThat(namedRevisions)
          .as("a purged ancestor or descendant of %s", revision)
          .anyMatch(
              named -> listPath(named).contains(revision) || listPath(revision).contains(named));
    }
  }

  /** Pushes {@code revision} with all of its history or with as much as the revs limit permits. */
  private boolean tryPush(Revision revision) {
    List<Revision> path =
        listPath(revision).stream()
            .limit(random.nextBoolean() ? REVS_LIMIT : Integer.MAX_VALUE)
            .toList();
    if (!(EditRules.evaluate(state, new Edit.Replicate(ID, path, CONTENT), REVS_LIMIT)
        instanceof Verdict.Admitted admitted)) {
      return false;
    }
    state = admitted.mutation().applyTo(state);
    revisions.add(revision);
    backups.add(state);
    return true;
  }
}
