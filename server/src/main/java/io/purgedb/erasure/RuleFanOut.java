package io.purgedb.erasure;

import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Bounds the selector bytes that one step of an order has in flight. Sent to every shard at once, a
 * large selector would queue for longer than the timeout of its calls, in each attempt.
 */
final class RuleFanOut {
  private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

  private RuleFanOut() {}

  /**
   * Returns the results of {@code call} for {@code shards}, in their order. Each call sends up to
   * {@code selectorBytes} to the copies of its shard.
   */
  static <S, R> CompletableFuture<List<R>> callShards(
      List<S> shards, long selectorBytes, Function<S, CompletableFuture<R>> call) {
    int groupSize =
        Math.clamp(MAX_IN_FLIGHT_BYTES / Math.max(1, selectorBytes), 1, Math.max(1, shards.size()));
    List<R> results = new ArrayList<>();
    return Futures.runInSequence(
            shards.stream().gather(Gatherers.windowFixed(groupSize)).toList(),
            group ->
                Futures.collectAll(group.stream().map(call).toList()).thenAccept(results::addAll))
        .thenApply(_ -> results);
  }
}
