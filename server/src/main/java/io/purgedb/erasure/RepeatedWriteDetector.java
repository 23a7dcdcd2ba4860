package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.RuleId;
import io.purgedb.rule.RefusedWrites.Count;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.RefusedWritesEvaluator;
import io.purgedb.shard.RefusedWritesEvaluator.CopyCount;
import io.purgedb.shard.ShardQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds out whether a client still repeats a write that an order refuses, which the release of that
 * order would store. Thread-safe.
 */
public record RepeatedWriteDetector(FanOut fanOut, EventLoop loop) {
  /** RxDB repeats a write every 5 seconds by default. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(7);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * Returns whether a write that was refused twice is refused again after this call. It waits while
   * such a repetition may be due.
   */
  public CompletableFuture<Boolean> detectRepetition(DatabaseInfo database, RuleId orderId) {
    return readCounts(database, orderId)
        .thenCompose(
            counts -> {
              counts.values().removeIf(count -> count.refusalCount() < 2);
              return awaitRepetition(database, orderId, counts, counts);
            });
  }

  private CompletableFuture<Boolean> awaitRepetition(
      DatabaseInfo database, RuleId orderId, Map<Long, Count> initial, Map<Long, Count> latest) {
    boolean isDue = false;
    for (Count initialCount : initial.values()) {
      Count count = latest.get(initialCount.writeHash());
      if (count != null && count.refusalCount() > initialCount.refusalCount()) {
        return completedFuture(true);
      }
      isDue |= count != null && count.ageNanos() < MAX_INTERVAL_NANOS;
    }
    return isDue
        ? completedFuture(null)
            .thenComposeAsync(_ -> loop.delay(POLL_INTERVAL_NANOS), loop)
            .thenCompose(_ -> readCounts(database, orderId))
            .thenCompose(counts -> awaitRepetition(database, orderId, initial, counts))
        : completedFuture(false);
  }

  /** Returns the sums of all copies by the hash of the write, because any copy may refuse it. */
  private CompletableFuture<Map<Long, Count>> readCounts(DatabaseInfo database, RuleId orderId) {
    int copyCount = database.placement().stream().mapToInt(List::size).max().orElse(0);
    return Futures.concatenateAll(
            IntStream.range(0, copyCount)
                .mapToObj(copyIndex -> readCopyCounts(database, orderId, copyIndex))
                .toList())
        .thenApply(
            counts ->
                counts.stream()
                    .collect(
                        Collectors.toMap(
                            Count::writeHash,
                            count -> count,
                            (first, second) ->
                                new Count(
                                    first.writeHash(),
                                    first.refusalCount() + second.refusalCount(),
                                    Math.min(first.ageNanos(), second.ageNanos())),
                            HashMap::new)));
  }

  /** Omits the answers of the copies that stand in for an unavailable one. */
  private CompletableFuture<List<Count>> readCopyCounts(
      DatabaseInfo database, RuleId orderId, int copyIndex) {
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                RefusedWritesEvaluator.METHOD,
                ShardQuery.getAllShards(database),
                _ -> orderId,
                _ -> copyIndex))
        .thenApply(
            answers ->
                answers.stream()
                    .flatMap(answer -> answer.result().stream())
                    .filter(count -> count.copyIndex() == copyIndex)
                    .map(CopyCount::count)
                    .toList());
  }
}
