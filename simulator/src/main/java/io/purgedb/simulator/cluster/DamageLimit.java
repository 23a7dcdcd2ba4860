package io.purgedb.simulator.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets at most one node at a time lose synced data for good, which is the limit of the promises.
 */
final class DamageLimit {
  private List<SimulatedNode> damagedNodes = List.of();

  /** A flipped bit may stay undetected, so afterwards no other node may lose data. */
  private boolean hasLatentDamage;

  private boolean isReserved;

  /** Returns whether {@code node} may lose data now, and if so records that it did. */
  boolean tryDamage(SimulatedNode node) {
    if (isReserved || !hasIntactNodesExcept(node)) {
      return false;
    }
    damagedNodes = List.of(node);
    return true;
  }

  void recordLatentDamage() {
    hasLatentDamage = true;
  }

  /** Forbids any other damage until {@link #release}, provided that all nodes are intact. */
  boolean tryReserve(List<SimulatedNode> nodes) {
    if (isReserved || !hasIntactNodesExcept(null)) {
      return false;
    }
    damagedNodes = nodes;
    isReserved = true;
    return true;
  }

  void release() {
    isReserved = false;
  }

  private boolean hasIntactNodesExcept(@Nullable SimulatedNode excluded) {
    return damagedNodes.stream()
        .allMatch(node -> node == excluded || (!hasLatentDamage && node.hasRecovered()));
  }
}
