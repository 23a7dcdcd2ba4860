package io.purgedb.coordinator.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.RuleMatchEvaluator;
import io.purgedb.shard.RuleMatchEvaluator.Match;
import io.purgedb.shard.RuleMatchEvaluator.Probe;
import io.purgedb.shard.ShardQuery;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Asks the shards which leaves of a device the erasure orders affect. Thread-safe. */
public record RuleMatchReader(FanOut fanOut) {
  /** Returns the matches of {@code probes} by key. */
  public CompletableFuture<Map<DocumentKey, List<Match>>> readMatches(
      DatabaseInfo database, List<Probe> probes) {
    if (probes.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    BitSet probedShards = new BitSet();
    probes.forEach(probe -> probedShards.set(database.getShard(probe.key()).index()));
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                RuleMatchEvaluator.METHOD,
                probedShards,
                shards ->
                    probes.stream()
                        .filter(probe -> shards.get(database.getShard(probe.key()).index()))
                        .toList()))
        .thenApply(
            answers ->
                answers.stream()
                    .flatMap(answer -> answer.result().stream())
                    .collect(Collectors.groupingBy(Match::key)));
  }
}
