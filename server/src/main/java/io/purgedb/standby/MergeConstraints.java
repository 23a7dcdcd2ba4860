package io.purgedb.standby;

import io.purgedb.model.Document;
import io.purgedb.model.HandoverConstraints;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code formerHoldNames} names those of {@code holds} that the former primary has too. */
record MergeConstraints(
    boolean isUnchanged, RuleSet rules, HoldSet holds, Set<String> formerHoldNames)
    implements HandoverConstraints {
  @Override
  public List<RuleId> findViolatedRules(byte[] id, Leaf leaf) {
    return rules.findViolatedRules(id, leaf);
  }

  @Override
  public @Nullable RulePhase findPhase(RuleId ruleId) {
    return rules.findPhase(ruleId);
  }

  @Override
  public boolean isSelectorOrder(RuleId ruleId) {
    Rule rule = rules.findRule(ruleId);
    return rule != null && !(rule.selector() instanceof RuleSelector.None);
  }

  @Override
  public boolean hasFormerHold(Document state) {
    return holds.findHoldNames(state).stream().anyMatch(formerHoldNames::contains);
  }

  @Override
  public boolean hasOwnHold(Document state) {
    return !formerHoldNames.containsAll(holds.findHoldNames(state));
  }
}
