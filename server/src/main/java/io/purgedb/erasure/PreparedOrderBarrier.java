package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits for the selector orders that may have selected their targets without a legal hold that is
 * now in effect. An order reads the holds after Prepare, so one without a rule will find the hold.
 * Thread-safe.
 */
record PreparedOrderBarrier(OrderResources resources, OrderRecords records) {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_POLL_COUNT = 100;

  /** Fails with status 503 unless those orders are saved within about 10 seconds. */
  CompletableFuture<Void> awaitOrders() {
    ReceiptFilter filter = new ReceiptFilter(null, Set.of(Receipt.State.RUNNING));
    return records
        .findOrders(null, filter, Integer.MAX_VALUE, new ArrayList<>())
        .thenCompose(this::readRules)
        .thenCompose(
            rules ->
                pollOrders(
                    rules.stream().map(rule -> rule.id().toString()).distinct().toList(),
                    MAX_POLL_COUNT));
  }

  private CompletableFuture<List<Rule>> readRules(List<OrderRecord> orders) {
    Map<Integer, List<RuleId>> idsByShard = new TreeMap<>();
    for (OrderRecord order : orders) {
      if (order.submission().kind() != Receipt.Kind.IDS) {
        for (int index : order.submission().listRuleShards()) {
          idsByShard.computeIfAbsent(index, _ -> new ArrayList<>()).add(order.getRuleId());
        }
      }
    }
    return Futures.concatenateAll(
        idsByShard.entrySet().stream()
            .map(
                entry ->
                    resources
                        .rules()
                        .readRules(
                            new ShardId(records.database().id(), entry.getKey()), entry.getValue()))
            .toList());
  }

  private CompletableFuture<Void> pollOrders(List<String> orderIds, int remainingPollCount) {
    return resources
        .mapRecords(orderIds, records::readRecord)
        .thenComposeAsync(
            orders -> {
              List<String> runningIds =
                  orders.stream().filter(OrderRecord::isRunning).map(OrderRecord::getId).toList();
              if (runningIds.isEmpty()) {
                return completedFuture(null);
              }
              if (remainingPollCount == 0) {
                throw DatabaseException.createUnavailable(
                    "The legal hold applies, but the earlier erasure order "
                        + runningIds.getFirst()
                        + " may still purge its documents. Repeat the request.");
              }
              return resources
                  .loop()
                  .delay(POLL_PERIOD_NANOS)
                  .thenCompose(_ -> pollOrders(runningIds, remainingPollCount - 1));
            },
            resources.loop());
  }
}
