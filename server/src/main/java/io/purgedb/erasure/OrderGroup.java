package io.purgedb.erasure;

import io.purgedb.model.RuleId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Orders that were saved before the first audit request that names them.
 *
 * @param number never reused within a session
 * @param includesSuperseded whether they have selectors, whose superseded matches must leave the
 *     files too
 * @param selectorOrders null if they are too many to name, or if one has no rule or no covers that
 *     name it
 */
record OrderGroup(
    long number, boolean includesSuperseded, @Nullable List<SelectorOrder> selectorOrders) {
  /** {@code shards} is null if every shard has the rule. */
  record SelectorOrder(String id, @Nullable List<Integer> shards) {}

  private static final int MAX_NAMED_ORDER_COUNT = 4096;

  static OrderGroup createGroup(
      long number, boolean includesSuperseded, List<OrderRecord.Submission> orders) {
    if (orders.stream().anyMatch(OrderRecord.Submission::isLegacy)
        || (includesSuperseded && orders.size() > MAX_NAMED_ORDER_COUNT)) {
      return new OrderGroup(number, includesSuperseded, null);
    }
    return new OrderGroup(
        number,
        includesSuperseded,
        includesSuperseded
            ? orders.stream()
                .map(
                    order ->
                        new SelectorOrder(
                            order.id(),
                            order.partition() == null ? null : order.partition().listShards()))
                .toList()
            : List.of());
  }

  /** Returns the selector rules of the group in one shard, or null if they are unknown. */
  @Nullable List<RuleId> findRuleIds(int shardIndex) {
    return selectorOrders == null
        ? null
        : selectorOrders.stream()
            .filter(order -> order.shards == null || order.shards.contains(shardIndex))
            .map(order -> RuleId.parseId(order.id))
            .toList();
  }
}
