package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;

/**
 * The part of a selector order that a scan needs.
 *
 * @param selector JSON text, which is hashed unless {@code isPlain}
 */
record ScanRequest(String orderId, String selector, boolean isPlain, int maxMatchCount) {
  Rule createRule(RulePhase phase) {
    byte[] json = selector.getBytes(UTF_8);
    return new Rule(
        RuleId.parseId(orderId),
        phase,
        isPlain ? new RuleSelector.Plain(json) : new RuleSelector.Hashed(json));
  }

  RulePreparer.Candidate createCandidate() {
    return new RulePreparer.Candidate(createRule(RulePhase.BLOCKED), maxMatchCount);
  }
}
