package io.purgedb.rule;

import static io.purgedb.model.RulePhase.BLOCKED;
import static io.purgedb.model.RulePhase.CANCELLED;
import static io.purgedb.model.RulePhase.ENFORCED;
import static io.purgedb.model.RulePhase.RELEASED;
import static io.purgedb.rule.Rules.ABSENT;
import static io.purgedb.rule.Rules.HASH_KEY;
import static io.purgedb.rule.Rules.ID;
import static io.purgedb.rule.Rules.MATCH;
import static io.purgedb.rule.Rules.OTHER;
import static io.purgedb.rule.Rules.RULE_ID;
import static io.purgedb.rule.Rules.admitWrite;
import static io.purgedb.rule.Rules.createBranch;
import static io.purgedb.rule.Rules.createRuleSet;
import static io.purgedb.rule.Rules.createUpdate;
import static io.purgedb.rule.Rules.encodeJson;
import static io.purgedb.rule.Rules.getWinnerPath;
import static io.purgedb.rule.Rules.hashSelector;
import static io.purgedb.rule.Rules.updateWinner;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Exemption;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.RuleAdmission.Blocked;
import io.purgedb.rule.RuleAdmission.Forbidden;
import io.purgedb.rule.RuleAdmission.Refusal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuleAdmissionTest {
  private static final Document PARENT = updateWinner(ABSENT, OTHER);
  private static final RuleAdmission AFTER_RELEASE = new RuleAdmission(createRuleSet(RELEASED));
  private static final RuleId RESTORE_ID = RestoreRepetitions.findUnreleasedId(RULE_ID, _ -> false);

  @Test
  void matchingWriteDependsOnThePhase() {
    Mutation.AddLeaf write = createUpdate(PARENT, MATCH, 1000);

    assertThat(findRefusal(BLOCKED, PARENT, write)).isInstanceOf(Blocked.class);
    assertThat(((Forbidden) findRefusal(ENFORCED, PARENT, write)).reason())
        .contains("erasure order " + RULE_ID);
    assertThat(findRefusal(RELEASED, PARENT, write)).isNull();
    assertThat(findRefusal(CANCELLED, PARENT, write)).isNull();
  }

  @Test
  void blockedRuleRefusesEveryEditOfAMatchAndNoOther() {
    Document match = updateWinner(ABSENT, MATCH);
    Mutation purge = new Mutation.AddCovers(ID, Covers.createClosed(0, 1, RULE_ID));

    assertThat(findRefusal(BLOCKED, match, createUpdate(match, OTHER, 1000)))
        .isInstanceOf(Blocked.class);
    assertThat(new RuleAdmission(createRuleSet(BLOCKED)).findRefusal(match, purge))
        .isInstanceOf(Blocked.class);
    assertThat(findRefusal(BLOCKED, PARENT, createUpdate(PARENT, OTHER, 1000))).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectorOfAnAbsentMemberForbidsNoOrdinaryDeletion(boolean isHashed) {
    String absence = "{'patient':{'$exists':false}}";

    assertThat(findDeletionRefusal(isHashed, absence, ENFORCED, "{}")).isNull();
    assertThat(findDeletionRefusal(isHashed, absence, BLOCKED, "{}")).isInstanceOf(Blocked.class);
    assertThat(findDeletionRefusal(isHashed, absence, ENFORCED, "{'note':1}"))
        .isInstanceOf(Forbidden.class);
    for (String selector :
        List.of("{'_id':'record'}", "{'_rev':{'$exists':true}}", "{'_deleted':true}")) {
      assertThat(findDeletionRefusal(isHashed, selector, ENFORCED, "{}"))
          .isInstanceOf(Forbidden.class);
    }
  }

  /** Also checks that a merge keeps the tombstone exactly if it is admitted. */
  private static Refusal findDeletionRefusal(
      boolean isHashed, String json, RulePhase phase, String body) {
    RuleSelector selector =
        isHashed ? hashSelector(json) : new RuleSelector.Plain(encodeJson(json));
    RuleSet rules = new RuleSet(HASH_KEY, List.of(new Rule(RULE_ID, phase, selector)));
    Content content = new Content(true, encodeJson(body), new byte[0]);
    Mutation deletion =
        admitWrite(PARENT, new Edit.Update(ID, PARENT.getWinner().revision(), content), 1000);
    Document deleted = deletion.applyTo(PARENT);
    Refusal refusal = new RuleAdmission(rules).findRefusal(PARENT, deletion);
    assertThat(
            rules.mergeDocuments(PARENT, deleted).document().computeDigest()
                == deleted.computeDigest())
        .isEqualTo(refusal == null);
    return refusal;
  }

  @Test
  void targetAcceptsNoWriteUntilItsOrderIsReleased() {
    Document target = ABSENT.applyCovers(Covers.createClosed(0, 1, RULE_ID));
    Mutation.AddLeaf write = createUpdate(target, OTHER, 1000);

    assertThat(new RuleAdmission(new RuleSet(HASH_KEY, List.of())).findRefusal(target, write))
        .isInstanceOf(Forbidden.class);
    assertThat(findRefusal(ENFORCED, target, write)).isInstanceOf(Forbidden.class);
    assertThat(findRefusal(RELEASED, target, write)).isNull();
  }

  @Test
  void copyWithoutTheRulePassesAnExemptionOn() {
    Document exempt = applyAfterRelease(PARENT, createUpdate(PARENT, MATCH, 1000));

    Mutation.AddLeaf write =
        new RuleAdmission(new RuleSet(HASH_KEY, List.of()))
            .addExemptions(exempt, createUpdate(exempt, OTHER, 1000));

    assertThat(write.exemptions()).containsExactly(new Exemption(RULE_ID, 1));
  }

  @Test
  void branchMayMatchOnlyBelowARevisionThatWasALeafAfterTheRelease() {
    Document current = updateWinner(PARENT, OTHER);
    Mutation.AddLeaf push = createBranch(current, getWinnerPath(current), 2, MATCH);
    Document exempt = applyAfterRelease(current, push);

    assertThat(IntStream.rangeClosed(1, 4))
        .map(distance -> createBranch(exempt, getWinnerPath(exempt).subList(distance, 4), 1, MATCH))
        .map(branch -> findRefusal(RELEASED, exempt, branch) == null)
        .containsExactly(true, true, false, false);
  }

  @Test
  void matchThatCreatesADocumentAfterTheReleaseAdmitsASecondRoot() {
    Document exempt = applyAfterRelease(ABSENT, createUpdate(ABSENT, MATCH, 1000));

    assertThat(findRefusal(RELEASED, exempt, createBranch(exempt, List.of(), 1, MATCH))).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordinaryWriteAdmitsNoEarlierBranchWhileARestoreRepeatsTheOrder(boolean isInBackup) {
    RuleSet rules = createRepeatedRuleSet();
    RuleAdmission admission = new RuleAdmission(rules);
    Document restored = isInBackup ? PARENT : ABSENT;
    List<Revision> ancestors = isInBackup ? getWinnerPath(PARENT) : List.of();
    Document written = applyWrite(admission, restored, createUpdate(restored, MATCH, 1000));
    List<Revision> laterPath = getWinnerPath(written);
    Mutation.AddLeaf sibling = createPush(written, ancestors, OTHER);
    Document updated = applyWrite(admission, written, createUpdate(written, MATCH, 1000));
    Document current = applyWrite(admission, updated, sibling);

    assertThat(List.of(ancestors, sibling.path()))
        .map(path -> findRefusal(admission, current, createPush(current, path, MATCH)))
        .allMatch(refusal -> refusal instanceof Forbidden each && each.ruleId().equals(RESTORE_ID));
    assertThat(findRefusal(admission, current, createPush(current, laterPath, MATCH))).isNull();
    rules.mergeRule(new Rule(RESTORE_ID, RELEASED, new RuleSelector.None()));
    assertThat(findRefusal(admission, current, createPush(current, ancestors, MATCH))).isNull();
  }

  @Test
  void releasedRepetitionOfAHandoverAdmitsNoWriteThatItsOriginalForbids() {
    Mutation.AddLeaf push = createPush(ABSENT, List.of(), MATCH);

    for (RuleSet rules : List.of(createRuleSet(ENFORCED), createRepeatedRuleSet())) {
      rules.mergeRule(new Rule(RULE_ID.deriveHandoverId(), RELEASED, hashSelector(MATCH)));

      assertThat(findRefusal(new RuleAdmission(rules), ABSENT, push)).isInstanceOf(Forbidden.class);
    }
  }

  @Test
  void recreatedDeferredTargetSurvivesAnInstanceOfTheRuleWithoutThatTarget() {
    RuleSet deferring = createRuleSet(RELEASED);
    deferring.mergeRule(
        new Rule(RULE_ID, ENFORCED, new RuleSelector.None())
            .withDeferredTargets(new DeferredTargets(List.of(ABSENT.key()), true)));
    Document purged = ABSENT.applyCovers(Covers.createClosed(0, 1, RULE_ID));

    Document recreated =
        applyWrite(new RuleAdmission(deferring), purged, createUpdate(purged, MATCH, 1000));

    assertThat(createRuleSet(RELEASED).removeViolations(recreated).leaves()).hasSize(1);
  }

  /** Only its content stamp shows that a write is replicated. */
  private static Mutation.AddLeaf createPush(
      Document document, List<Revision> ancestors, String body) {
    return createBranch(document, ancestors, 1, body).withContentStamp(1);
  }

  private static RuleSet createRepeatedRuleSet() {
    RuleSet rules = createRuleSet(RELEASED);
    rules.mergeRule(new Rule(RESTORE_ID, ENFORCED, new RuleSelector.None()));
    return rules;
  }

  private static Document applyWrite(
      RuleAdmission admission, Document document, Mutation.AddLeaf write) {
    assertThat(findRefusal(admission, document, write)).isNull();
    return admission.addExemptions(document, write).applyTo(document);
  }

  private static Document applyAfterRelease(Document document, Mutation.AddLeaf write) {
    return AFTER_RELEASE.addExemptions(document, write).applyTo(document);
  }

  private static Refusal findRefusal(RulePhase phase, Document document, Mutation.AddLeaf write) {
    return findRefusal(new RuleAdmission(createRuleSet(phase)), document, write);
  }

  private static Refusal findRefusal(
      RuleAdmission admission, Document document, Mutation.AddLeaf write) {
    return admission.findRefusal(document, admission.addExemptions(document, write));
  }
}
