package io.purgedb.erasure;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardSplit;
import io.purgedb.rule.RuleTarget;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Purges the targets of a selector order and enforces its rule, or cancels that if {@code outcome}
 * has no rule.
 *
 * @param targetProduct as in {@link OrderRequest}, with {@code targets}
 * @param targets in Base64: the key, the epoch and the generation of each
 * @param targetsHash if not null, {@code targets} is empty, and this names it in the {@link
 *     OrderRecords}
 */
record Decision(
    String orderId,
    OrderRecord.Outcome outcome,
    @Nullable BigInteger targetProduct,
    String targets,
    @Nullable DocumentKey targetsHash) {
  private static final int TARGET_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  /** Returns the decision of an order without a match. */
  static Decision createEmpty(OrderRequest request, DigestKey key) {
    return new Decision(
        request.order().getId(), request.computeOutcome(key), request.targetProduct(), "", null);
  }

  /**
   * Counts a document that is already a target once. Takes about 20 microseconds for each match.
   */
  Decision withMatches(List<RulePreparer.Match> matches, DigestKey key) {
    List<RuleTarget> allTargets = decodeTargets();
    Set<DocumentKey> countedKeys =
        allTargets.stream().map(RuleTarget::key).collect(Collectors.toSet());
    List<String> newIds =
        matches.stream()
            .filter(match -> !countedKeys.contains(match.target().key()))
            .map(RulePreparer.Match::id)
            .toList();
    matches.forEach(match -> allTargets.add(match.target()));
    BigInteger product = targetProduct == null ? null : key.multiplyIds(targetProduct, newIds);
    return new Decision(
        orderId,
        outcome.withAllPurged(newIds.size(), product == null ? null : key.digestTargets(product)),
        product,
        encodeTargets(allTargets.stream().distinct().toList()),
        null);
  }

  /** Adds {@code matches} as deferred targets that the outcome does not count. */
  Decision withSparedMatches(List<RulePreparer.Match> matches) {
    List<RuleTarget> allTargets = decodeTargets();
    matches.forEach(match -> allTargets.add(match.target().toDeferredTarget()));
    return withTargets(encodeTargets(allTargets.stream().distinct().toList()), null);
  }

  Decision withError(String reason, boolean cancelsRule) {
    return new Decision(
        orderId, outcome.withError(reason, cancelsRule), targetProduct, targets, targetsHash);
  }

  Decision withTargets(String newTargets, @Nullable DocumentKey newHash) {
    return new Decision(orderId, outcome, targetProduct, newTargets, newHash);
  }

  /**
   * Returns the decision for a database after {@code split}, whose shards have its covers and
   * rules. One deferred target remains, so that Apply processes those that the rules list.
   */
  Decision toAppliedDecision(ShardSplit split) {
    return withTargets(
        encodeTargets(
            decodeTargets().stream()
                .filter(RuleTarget::isDeferred)
                .limit(1)
                .map(
                    target ->
                        new RuleTarget(
                            target.ruleId(),
                            split.listNewKeys(target.key()).getFirst(),
                            target.epoch(),
                            target.generation()))
                .toList()),
        null);
  }

  List<RuleTarget> decodeTargets() {
    RuleId ruleId = RuleId.parseId(orderId);
    ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(targets));
    List<RuleTarget> decoded = new ArrayList<>();
    while (buffer.hasRemaining()) {
      DocumentKey key = new DocumentKey(buffer.getLong(), buffer.getLong());
      decoded.add(new RuleTarget(ruleId, key, buffer.getInt(), buffer.getInt()));
    }
    return decoded;
  }

  private static String encodeTargets(List<RuleTarget> targets) {
    ByteBuffer buffer = ByteBuffer.allocate(TARGET_BYTES * targets.size());
    for (RuleTarget target : targets) {
      buffer.putLong(target.key().high()).putLong(target.key().low());
      buffer.putInt(target.epoch()).putInt(target.generation());
    }
    return Base64.getEncoder().encodeToString(buffer.array());
  }
}
