package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import org.jspecify.annotations.Nullable;

/**
 * The part of a selector order that a scan needs.
 *
 * @param selector JSON text, which is hashed unless {@code isPlain}
 * @param holdVersion as in {@link OrderRequest}. No node uses it, but the decoder of release 0.6.0
 *     requires it
 */
record ScanRequest(
    String orderId,
    String selector,
    boolean isPlain,
    int maxMatchCount,
    @Nullable HashedPartition partition,
    long holdVersion) {
  boolean includesShard(int shardIndex) {
    return partition == null || partition.listShards().contains(shardIndex);
  }

  Rule createRule(RulePhase phase) {
    byte[] json = selector.getBytes(UTF_8);
    return new Rule(
        RuleId.parseId(orderId),
        phase,
        isPlain ? new RuleSelector.Plain(json) : new RuleSelector.Hashed(json),
        partition == null ? Rule.ALL_PARTITIONS : partition.hash());
  }

  RulePreparer.Candidate createCandidate() {
    return new RulePreparer.Candidate(createRule(RulePhase.BLOCKED), maxMatchCount);
  }
}
