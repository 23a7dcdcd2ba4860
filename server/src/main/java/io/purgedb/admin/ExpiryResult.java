package io.purgedb.admin;

import java.util.List;

/** The outcome of an operator's expiry. The checkpoints on {@code unreachableNodes} are unknown. */
public record ExpiryResult(
    int expiredCount,
    int alreadyExpiredCount,
    List<Refusal> refusals,
    List<Integer> unreachableNodes) {

  /** A checkpoint that stays live. */
  public record Refusal(String database, int shard, int node, String consumer, String reason) {}

  static ExpiryResult combine(List<ExpiryResult> parts, List<Integer> unreachableNodes) {
    return new ExpiryResult(
        parts.stream().mapToInt(ExpiryResult::expiredCount).sum(),
        parts.stream().mapToInt(ExpiryResult::alreadyExpiredCount).sum(),
        parts.stream().flatMap(part -> part.refusals().stream()).toList(),
        unreachableNodes);
  }
}
