package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.REVS_LIMIT;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.createPurge;
import static io.purgedb.model.Documents.createReplicate;
import static io.purgedb.model.Documents.createRevision;
import static io.purgedb.model.Documents.getLeafRevisions;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.users.UserDeletions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cases of a merge that the simulator's database does not reach. */
final class HandoverMergeTest {
  private static final HandoverMerge.Decision UNDECIDED = new HandoverMerge.Decision(false, false);

  /** Both databases have changed the document, and neither has a rule or a hold. */
  private record NoConstraints(boolean isUnchanged) implements HandoverConstraints {
    @Override
    public List<RuleId> findViolatedRules(byte[] id, Leaf leaf) {
      return List.of();
    }

    @Override
    public RulePhase findPhase(RuleId ruleId) {
      return null;
    }

    @Override
    public boolean isSelectorOrder(RuleId ruleId) {
      return false;
    }

    @Override
    public boolean hasFormerHold(Document state) {
      return false;
    }

    @Override
    public boolean hasOwnHold(Document state) {
      return false;
    }
  }

  @Test
  void purgeOfAUsersWinningLeafDeletesTheOtherDatabasesConflict() {
    Revision winner = createRevision(1, 9);
    Document common =
        applyEdits(ABSENT, createReplicate(winner), createReplicate(createRevision(1, 1)));
    Document stored = applyEdits(common, createReplicate(createRevision(1, 2)));

    HandoverMerge merge = mergeStates(stored, applyEdits(common, createPurge(winner)), UNDECIDED);
    Document ended =
        merge.applyToSurvivors(
            merge.state(),
            stored,
            (before, after) -> UserDeletions.applyRestoredPurges(before, after, REVS_LIMIT));

    assertThat(getLeafRevisions(merge.state()))
        .containsExactly(createRevision(1, 2), createRevision(1, 1));
    assertThat(ended.leaves()).hasSize(2).allMatch(Leaf::isDeleted);
  }

  @Test
  void conflictsBeyondTheLimitOfADocumentAreUnresolved() {
    Document stored = createRoots(0, EditRules.MAX_LEAF_COUNT);
    Document incoming = createRoots(EditRules.MAX_LEAF_COUNT, EditRules.MAX_LEAF_COUNT + 1);

    assertThat(mergeStates(stored, incoming, new HandoverMerge.Decision(true, false)).findCause())
        .isEqualTo(LeafOutcome.Unresolved.TOO_LARGE);
    HandoverMerge dropped = mergeStates(stored, incoming, new HandoverMerge.Decision(false, true));
    assertThat(getLeafRevisions(dropped.state())).isEqualTo(getLeafRevisions(stored));
    assertThat(mergeStates(dropped.state(), incoming, UNDECIDED).findCause()).isNull();
  }

  private static Document createRoots(int startHash, int endHash) {
    return applyEdits(
        ABSENT,
        IntStream.range(startHash, endHash)
            .mapToObj(
                hash ->
                    new Edit.Replicate(
                        Documents.ID,
                        List.of(createRevision(1, hash)),
                        Documents.createContent(hash)))
            .toArray(Edit[]::new));
  }

  private static HandoverMerge mergeStates(
      Document stored, Document incoming, HandoverMerge.Decision decision) {
    return HandoverMerge.mergeStates(
        Timelines.exportState(stored, 2),
        Timelines.exportState(incoming, 3),
        new NoConstraints(false),
        decision);
  }
}
