package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.SingleFlight;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Waits for the {@code leaves_only} orders of one database, whose selector may name the target of
 * another order. They purge it without an erasure audit, so no wait is circular. Use it on the loop
 * of {@code resources}, on which its futures complete. They fail with no status 503.
 */
final class PlainRequestBarrier {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final OrderResources resources;
  private final EventLoop loop;
  private final OrderRecords records;
  private final SingleFlight<Boolean, List<OrderRecord>> listings = new SingleFlight<>();
  private final Map<String, CompletableFuture<Void>> purgesByOrderId = new HashMap<>();

  PlainRequestBarrier(OrderResources resources, OrderRecords records) {
    this.resources = resources;
    this.loop = resources.loop();
    this.records = records;
  }

  /** Returns the orders whose text a file may hold. */
  CompletableFuture<List<OrderRecord>> listOrders() {
    return listings.joinNextOperation(
        true,
        () ->
            callUntilAvailable(
                () ->
                    records
                        .listPlainRequests()
                        .thenApply(
                            orders ->
                                orders.stream()
                                    .filter(order -> !(order.phase() instanceof OrderRecord.Erased))
                                    .filter(order -> !order.isHeld())
                                    .toList())));
  }

  /** Returns the shards that have stored the text of {@code order}. */
  Stream<Integer> streamShards(OrderRecord order) {
    return Stream.concat(
        Stream.of(records.getRequestShard(order.getId())),
        order.submission().listRuleShards().stream());
  }

  /** Completes once {@code order} has purged its text, which files may still hold. */
  CompletableFuture<Void> awaitPurge(OrderRecord order) {
    purgesByOrderId.values().removeIf(CompletableFuture::isDone);
    return purgesByOrderId.computeIfAbsent(order.getId(), _ -> pollOrder(order));
  }

  private CompletableFuture<Void> pollOrder(OrderRecord order) {
    CompletableFuture<Void> purge = new CompletableFuture<>();
    pollOrder(order, purge);
    return purge;
  }

  private void pollOrder(OrderRecord order, CompletableFuture<Void> purge) {
    callUntilAvailable(() -> hasText(order))
        .whenComplete(
            (hasText, failure) -> {
              if (failure != null) {
                purge.completeExceptionally(failure);
              } else if (hasText) {
                loop.schedule(POLL_PERIOD_NANOS, () -> pollOrder(order, purge));
              } else {
                purge.complete(null);
              }
            });
  }

  /** The record is much smaller than the request of a running order. */
  private CompletableFuture<Boolean> hasText(OrderRecord order) {
    return records
        .readRecord(order.getId())
        .thenCompose(
            current ->
                current.isRunning()
                    ? completedFuture(true)
                    : records
                        .findRequest(order.getId())
                        .thenCombine(
                            hasPlainSelector(order),
                            (request, hasSelector) -> request.isPresent() || hasSelector));
  }

  private CompletableFuture<Boolean> hasPlainSelector(OrderRecord order) {
    return Futures.concatenateAll(
            order.submission().listRuleShards().stream()
                .map(index -> new ShardId(records.database().id(), index))
                .map(shard -> resources.rules().readRules(shard, List.of(order.getRuleId())))
                .toList())
        .thenApply(
            rules ->
                rules.stream().anyMatch(rule -> rule.selector() instanceof RuleSelector.Plain));
  }

  /** A failure would make the caller repeat its audit. */
  private <T> CompletableFuture<T> callUntilAvailable(Supplier<CompletableFuture<T>> call) {
    return completedFuture(call)
        .thenCompose(Supplier::get)
        .exceptionallyComposeAsync(
            failure -> {
              DatabaseException.requireStatus(failure, 503);
              return loop.delay(POLL_PERIOD_NANOS)
                  .thenApply(_ -> records.getCurrentDatabase())
                  .thenCompose(_ -> callUntilAvailable(call));
            },
            loop)
        .whenCompleteAsync((_, _) -> {}, loop);
  }
}
