package io.purgedb.rule;

import static io.purgedb.model.RulePhase.BLOCKED;
import static io.purgedb.model.RulePhase.CANCELLED;
import static io.purgedb.model.RulePhase.ENFORCED;
import static io.purgedb.rule.Rules.ABSENT;
import static io.purgedb.rule.Rules.MATCH;
import static io.purgedb.rule.Rules.OTHER;
import static io.purgedb.rule.Rules.RULE_ID;
import static io.purgedb.rule.Rules.createBranch;
import static io.purgedb.rule.Rules.createRuleSet;
import static io.purgedb.rule.Rules.createUpdate;
import static io.purgedb.rule.Rules.listRevisions;
import static io.purgedb.rule.Rules.updateWinner;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.Exemption;
import io.purgedb.model.FilteredMerge;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RuleMergeTest {
  private static final Document PARENT = updateWinner(ABSENT, OTHER);
  private static final Document CHILD = updateWinner(PARENT, MATCH);

  @ParameterizedTest
  @EnumSource(names = {"ENFORCED", "RELEASED"})
  void droppedLeafSupersedesNothing(RulePhase phase) {
    FilteredMerge own = createRuleSet(phase).mergeDocuments(CHILD, PARENT);
    FilteredMerge incoming = createRuleSet(phase).mergeDocuments(PARENT, CHILD);

    assertSameState(own.document(), PARENT);
    assertSameState(incoming.document(), PARENT);
    assertThat(List.of(own.hasDroppedLeaf(), own.needsRefetch())).containsOnly(true);
    assertThat(List.of(incoming.hasDroppedLeaf(), incoming.needsRefetch())).containsOnly(false);
  }

  @Test
  void documentThatLosesItsOnlyLeafIsAbsent() {
    Document dropped = mergeStates(ENFORCED, CHILD, ABSENT);

    assertThat(dropped.computeDigest()).isEqualTo(Document.ABSENT_DIGEST);
    assertSameState(updateWinner(dropped, OTHER), PARENT);
  }

  @Test
  void coveredLeafIsPurgedAsWithoutARule() {
    Document cover = ABSENT.applyCovers(Covers.createClosed(0, 2, RULE_ID));
    FilteredMerge result = createRuleSet(ENFORCED).mergeDocuments(CHILD, cover);

    assertSameState(result.document(), CHILD.merge(cover));
    assertSameState(
        mergeStates(BLOCKED, mergeStates(BLOCKED, CHILD, PARENT), cover), CHILD.merge(cover));
    assertThat(result.needsRefetch()).isFalse();
  }

  @Test
  void pendingLeafNeitherSupersedesNorIsSuperseded() {
    Document secondMatch = updateWinner(CHILD, MATCH);
    Document correction = updateWinner(secondMatch, OTHER);

    Document merged = mergeStates(BLOCKED, mergeStates(BLOCKED, PARENT, CHILD), secondMatch);
    Document corrected = mergeStates(BLOCKED, merged, correction);

    assertThat(merged.leaves()).map(Leaf::isPending).containsExactly(true, true, false);
    assertThat(corrected.leaves()).map(Leaf::isPending).containsExactly(false, true, true);
    assertSameState(mergeStates(BLOCKED, corrected, corrected), corrected);
    assertSameState(mergeStates(CANCELLED, merged, ABSENT), secondMatch);
    assertSameState(mergeStates(ENFORCED, corrected, ABSENT), correction);
  }

  @ParameterizedTest
  @EnumSource
  void equalRevisionsTakeTheUnionOfTheirExemptions(RulePhase phase) {
    Mutation.AddLeaf write = createUpdate(PARENT, MATCH, 1000);
    Document exempt = write.withExemptions(List.of(new Exemption(RULE_ID, 2))).applyTo(PARENT);
    Document other =
        write.withExemptions(List.of(new Exemption(new RuleId(2, 2), 2))).applyTo(PARENT);

    assertSameState(mergeStates(phase, CHILD, exempt), exempt);
    assertThat(exempt.merge(other).getWinner().exemptions()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void exemptionFromTheRepetitionOfAHandoverCountsForItsOriginal(RulePhase phase) {
    Document exempt =
        createUpdate(PARENT, MATCH, 1000)
            .withExemptions(List.of(new Exemption(RULE_ID.deriveId(0), 2)))
            .applyTo(PARENT);

    assertSameState(mergeStates(phase, PARENT, exempt), exempt);
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCKED", "ENFORCED", "RELEASED"})
  void exemptionFromTheOriginalCountsOnlyForAReleasedRepetition(RulePhase phase) {
    Document exempt =
        createUpdate(PARENT, MATCH, 1000)
            .withExemptions(List.of(new Exemption(RULE_ID, 1)))
            .applyTo(PARENT);
    Rule repetition = new Rule(RULE_ID.deriveHandoverId(), phase, Rules.hashSelector(MATCH));

    assertThat(
            new RuleSet(Rules.HASH_KEY, List.of(repetition))
                .findViolatedRules(Rules.ID, exempt.getWinner()))
        .hasSize(phase == RulePhase.RELEASED ? 0 : 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"ENFORCED", "RELEASED"})
  void exemptionCountsAcrossARepetitionOfARepetition(RulePhase lastPhase) {
    RuleId lastId = RULE_ID.deriveHandoverId().deriveHandoverId();
    RuleSet rules =
        new RuleSet(
            Rules.HASH_KEY,
            List.of(
                new Rule(RULE_ID, RulePhase.RELEASED, Rules.hashSelector(MATCH)),
                new Rule(RULE_ID.deriveHandoverId(), RulePhase.RELEASED, Rules.hashSelector(MATCH)),
                new Rule(lastId, lastPhase, Rules.hashSelector(MATCH))));
    Function<RuleId, List<RuleId>> findViolations =
        exemptId ->
            rules.findViolatedRules(
                Rules.ID,
                createUpdate(PARENT, MATCH, 1000)
                    .withExemptions(List.of(new Exemption(exemptId, 1)))
                    .applyTo(PARENT)
                    .getWinner());

    assertThat(findViolations.apply(lastId)).isEmpty();
    assertThat(findViolations.apply(RULE_ID))
        .isEqualTo(lastPhase == RulePhase.RELEASED ? List.of() : List.of(lastId));
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCKED", "ENFORCED"})
  void parentBelowTheStemVersionReturns(RulePhase phase) {
    Mutation.AddLeaf conflict = createBranch(CHILD, List.of(), 1, OTHER);
    Document saved = stemHistory(conflict.applyTo(CHILD));
    List<Revision> parentPath = conflict.path();
    assertThat(saved.findLeaf(parentPath.getFirst()).version()).isLessThan(saved.stemVersion());
    Document unsaved = createBranch(saved, parentPath, 1, MATCH).applyTo(saved);
    Document filtered = mergeStates(phase, unsaved, ABSENT);

    for (Document lagging : List.of(unsaved, filtered, mergeStates(ENFORCED, filtered, ABSENT))) {
      assertThat(listRevisions(mergeStates(ENFORCED, mergeStates(phase, lagging, saved), saved)))
          .isEqualTo(listRevisions(saved));
    }
  }

  @Test
  void leafThatWasPendingOnArrivalLeavesOnlyTheOwnStemVersion() {
    Mutation.AddLeaf conflict = createBranch(CHILD, List.of(), 1, OTHER);
    Document saved = stemHistory(conflict.applyTo(CHILD));
    Document unsaved = createBranch(saved, conflict.path(), 2, MATCH).applyTo(saved);

    Document current = mergeStates(ENFORCED, mergeStates(BLOCKED, saved, unsaved), ABSENT);
    Document lagging = mergeStates(ENFORCED, mergeStates(BLOCKED, PARENT, unsaved), ABSENT);

    assertThat(listRevisions(current.merge(PARENT))).isEqualTo(listRevisions(saved));
    assertThat(listRevisions(lagging.merge(saved))).isEqualTo(listRevisions(saved));
  }

  @Test
  void cancelledRuleReturnsNoStemmedAncestorOfAPendingLeaf() {
    Document current = updateWinner(stemHistory(PARENT), MATCH);

    Document merged = mergeStates(BLOCKED, mergeStates(BLOCKED, current, ABSENT), PARENT);

    assertSameState(mergeStates(CANCELLED, merged, ABSENT), current);
  }

  @Test
  void stemmedMatchDoesNotBecomePending() {
    Document corrected = stemHistory(CHILD);

    assertSameState(
        mergeStates(BLOCKED, mergeStates(BLOCKED, CHILD, ABSENT), corrected), corrected);
  }

  private static Document stemHistory(Document document) {
    Document result = document;
    for (int count = 0; count < 20; count++) {
      result = createUpdate(result, OTHER, 1).applyTo(result);
    }
    return result;
  }

  /** Also checks that the merge is commutative. */
  private static Document mergeStates(RulePhase phase, Document own, Document incoming) {
    Document merged = createRuleSet(phase).mergeDocuments(own, incoming).document();
    assertSameState(createRuleSet(phase).mergeDocuments(incoming, own).document(), merged);
    return merged;
  }

  private static void assertSameState(Document actual, Document expected) {
    assertThat(listRevisions(actual)).isEqualTo(listRevisions(expected));
    assertThat(actual.computeDigest()).isEqualTo(expected.computeDigest());
  }
}
