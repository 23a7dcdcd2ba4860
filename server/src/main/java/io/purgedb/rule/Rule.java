package io.purgedb.rule;

import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;

/** The state of one erasure order in one shard. It never matches a design or local document. */
public record Rule(RuleId id, RulePhase phase, RuleSelector selector) {
  public Rule withPhase(RulePhase newPhase) {
    return new Rule(id, newPhase, selector);
  }
}
