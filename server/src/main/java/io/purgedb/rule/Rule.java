package io.purgedb.rule;

import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;

/** The state of one erasure order in one shard. It never matches a design or local document. */
public record Rule(RuleId id, RulePhase phase, RuleSelector selector) {
  public Rule {
    if (phase == RulePhase.CANCELLED) {
      selector = new RuleSelector.None();
    }
  }

  public Rule withPhase(RulePhase newPhase) {
    return new Rule(id, newPhase, selector);
  }

  /** Returns the least state that includes this one and {@code other}, which has the same id. */
  public Rule mergeRule(Rule other) {
    return new Rule(
        id,
        phase.compareTo(other.phase) >= 0 ? phase : other.phase,
        selector.getKind().compareTo(other.selector.getKind()) >= 0 ? selector : other.selector);
  }
}
