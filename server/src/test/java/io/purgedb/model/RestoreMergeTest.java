package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.RestoreMerge.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoreMergeTest {
  private static final byte[] ID = "chart".getBytes(UTF_8);
  private static final Content CONTENT = new Content(false, "{}".getBytes(UTF_8), new byte[0]);

  private Document state = Document.createAbsent(DocumentKey.compute(new byte[16], ID));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfAStemmedAncestorSparesTheLeafOfABackup(boolean isRepeated) {
    Revision root = appendRevisions(null, 1);
    Revision leaf = appendRevisions(root, 2);
    if (isRepeated) {
      purgeRevision(root);
    }
    Document backup = state;
    appendRevisions(leaf, 200);
    purgeRevision(root);

    RestoreMerge merge = mergeBackup(backup);

    assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
    assertThat(merge.state().merge(createEntry()).leaves())
        .extracting(Leaf::revision)
        .containsExactly(leaf);
  }

  @Test
  void purgeOfAStemmedAncestorAndOfItsBranchIsAmbiguous() {
    Revision root = appendRevisions(null, 1);
    Revision leaf = appendRevisions(root, 2);
    Document backup = state;
    applyEdit(new Edit.Replicate(ID, List.of(new Revision(1, 0, 0)), CONTENT));
    Revision tip = appendRevisions(leaf, 200);
    purgeRevision(root);
    purgeRevision(tip);

    assertAmbiguous(mergeBackup(backup));
  }

  @Test
  void stemBoundaryDoesNotProveThatAPurgedPathAvoidsALeaf() {
    Revision purgedRoot = appendRevisions(null, 1);
    purgeRevision(purgedRoot);
    Revision root = appendRevisions(null, 1);
    Document backup = state;
    purgeRevision(purgedRoot);
    Revision child = appendRevisions(root, 1);
    applyEdit(
        new Edit.Replicate(ID, List.of(new Revision(child.generation(), 0, 0), root), CONTENT));
    purgeRevision(appendRevisions(child, 200));

    assertAmbiguous(mergeBackup(backup));
  }

  @Test
  void newRootStartsAboveTheSuppressedTree() {
    appendRevisions(null, 2);

    state = RestoreMerge.suppressLeaves(state, _ -> true);

    assertThat(appendRevisions(null, 1).generation()).isEqualTo(3);
  }

  @Test
  void omittedLeafIsRefusedFromAReplicatorButNotFromABackup() {
    Revision leaf = appendRevisions(null, 1);
    Document backup = state;

    state = RestoreMerge.suppressLeaves(state, _ -> false);

    assertThat(EditRules.evaluate(state, new Edit.Replicate(ID, List.of(leaf), CONTENT), 10))
        .isInstanceOf(Verdict.Refused.class);
    assertThat(mergeBackup(backup).state().findLeaf(leaf)).isNotNull();
  }

  @Test
  void ancestorOfAnOmittedMatchIsRefusedFromAReplicatorButNotFromABackup() {
    Revision root = appendRevisions(null, 1);
    Document older = state;
    appendRevisions(root, 1);

    state = RestoreMerge.suppressLeaves(state, _ -> true);

    assertThat(EditRules.evaluate(state, new Edit.Replicate(ID, List.of(root), CONTENT), 10))
        .isInstanceOf(Verdict.Refused.class);
    state = mergeBackup(older).state();
    assertThat(state.findLeaf(root)).isNotNull();
    applyEdit(new Edit.Replicate(ID, List.of(new Revision(2, 0, 0), root), CONTENT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedKeepOfAnAmbiguousLeafReturnsNoRevisionThatWasPurgedSince(boolean isEdited) {
    Revision root = appendRevisions(null, 1);
    Document backup = state;
    Revision child = appendRevisions(root, 1);
    appendRevisions(child, 200);
    purgeRevision(child);
    state = mergeBackup(backup).keepDroppedLeaves();
    Revision kept = state.getWinner().revision();
    appendRevisions(kept, isEdited ? 1 : 0);

    purgeRevision(kept);

    assertThat(mergeBackup(backup).keepDroppedLeaves().leaves()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void repeatedPurgeAfterAnOlderRestoreSparesTheLeafOfALaterBackup(int stateIndex) {
    Document absent = state;
    Revision root = appendRevisions(null, 1);
    Document older = state;
    Revision leaf = appendRevisions(root, 1);
    purgeRevision(root);
    Document latest = state;
    state = List.of(absent, createEntry(), mergeBackup(older).state()).get(stateIndex);

    purgeRevision(root);

    assertThat(mergeBackup(latest).state().merge(state).findLeaf(leaf)).isNotNull();
  }

  @Test
  void ancestorOfAPurgedStemmedRevisionIsNotRestored() {
    Revision root = appendRevisions(null, 1);
    Document backup = state;
    Revision child = appendRevisions(root, 1);
    appendRevisions(child, 200);
    purgeRevision(child);

    assertAmbiguous(mergeBackup(backup));
  }

  @Test
  void purgeOfAnUnknownRevisionThatCannotBeStemmedIsNotAmbiguous() {
    Revision root = appendRevisions(null, 1);
    Document backup = state;
    appendRevisions(root, 200);
    purgeRevision(new Revision(199, 1, 1));
    purgeRevision(new Revision(5000, 1, 1));

    RestoreMerge merge = mergeBackup(backup);

    assertThat(merge.outcome()).isEqualTo(Outcome.CLEAN);
    assertThat(merge.state().findLeaf(root)).isNotNull();
  }

  private static void assertAmbiguous(RestoreMerge merge) {
    assertThat(merge.outcome()).isEqualTo(Outcome.AMBIGUOUS);
    assertThat(merge.state().leaves()).isEmpty();
  }

  private RestoreMerge mergeBackup(Document backup) {
    return Documents.restoreBackup(createEntry(), backup);
  }

  private Document createEntry() {
    return RestoreMerge.createRegistryEntry(state);
  }

  private Revision appendRevisions(Revision parent, int count) {
    Revision leaf = parent;
    for (int index = 0; index < count; index++) {
      leaf = applyEdit(new Edit.Update(ID, leaf, CONTENT)).revisions().getFirst();
    }
    return leaf;
  }

  private void purgeRevision(Revision revision) {
    Edit.Purge purge = new Edit.Purge(ID, List.of(revision));
    if (EditRules.evaluate(state, purge, 10) instanceof Verdict.Unchanged) {
      return;
    }
    applyEdit(purge);
    state = state.applyCovers(PurgeRules.computeSecondPhase(state, purge));
  }

  private EditResult applyEdit(Edit edit) {
    Verdict.Admitted admitted = (Verdict.Admitted) EditRules.evaluate(state, edit, 10);
    state = admitted.mutation().applyTo(state);
    return admitted.result();
  }
}
