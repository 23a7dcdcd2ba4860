package io.purgedb.coordinator.search;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.Query;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.SearchCancellations;
import io.purgedb.shard.SearchEvaluator;
import io.purgedb.shard.SearchEvaluator.ShardHits;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.SearchHits.Hit;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One text query. Hits are ordered by key, and so by shard, which lets it load little more than the
 * hits that it returns.
 *
 * <p>The first round counts in every shard. Keys are uniform, so each worker can tell from its own
 * count which shards probably hold the first hits, and loads theirs. A further round asks only the
 * shards whose hits are still missing.
 */
public final class SearchCoordinator {
  /** A third round needs a hit that changes between the search of its index and its load. */
  private static final int MAX_ROUND_COUNT = 16;

  private final FanOut fanOut;
  private final DatabaseInfo database;
  private final IndexDefinition index;
  private final String text;
  private final @Nullable Partition partition;
  private final Query query;
  private final int limit;
  private final @Nullable DocumentKey afterKey;
  private final @Nullable ShardHits[] resultsByShard;
  private int roundCount;
  private long searchId;

  public SearchCoordinator(
      FanOut fanOut,
      DatabaseInfo database,
      IndexDefinition index,
      String text,
      @Nullable Partition partition,
      Query query,
      int limit,
      @Nullable Bookmark bookmark) {
    this.fanOut = fanOut;
    this.database = database;
    this.index = index;
    this.text = text;
    this.partition = partition;
    this.query = query;
    this.limit = limit;
    this.afterKey = bookmark == null ? null : bookmark.getKey(index.id());
    this.resultsByShard = new ShardHits[database.getShardCount()];
  }

  /** Stops the copies' reads of candidates, as a best effort. */
  void cancelOnAllCopies() {
    long cancelledId = searchId;
    IntStream.range(0, database.placement().getFirst().size())
        .forEach(
            copyIndex ->
                fanOut.run(
                    new ShardQuery<>(
                        database,
                        SearchCancellations.METHOD,
                        getShards(),
                        _ -> cancelledId,
                        _ -> copyIndex)));
  }

  private BitSet getShards() {
    return partition != null
        ? ShardQuery.getShardOf(database, partition)
        : ShardQuery.getAllShards(database);
  }

  /** {@code id} is the {@link SearchEvaluator.Parameters#searchId}. */
  public CompletableFuture<SearchHits> run(long id) {
    searchId = id;
    BitSet shards = getShards();
    if (partition != null) {
      int[] shardLimits = new int[shards.length()];
      shardLimits[shards.length() - 1] = limit;
      return runRound(shards, shardLimits, 0);
    }
    // The margin is two standard deviations of the number of hits in a range of keys.
    int speculationLimit = limit + (int) (2 * Math.sqrt(limit));
    int firstShard = SearchEvaluator.getFirstShard(afterKey, database.getShardCount());
    int[] hitLimits = new int[firstShard + 1];
    hitLimits[firstShard] = limit;
    return runRound(shards, hitLimits, speculationLimit);
  }

  private CompletableFuture<SearchHits> runRound(
      BitSet shards, int[] hitLimits, int speculationLimit) {
    if (++roundCount > MAX_ROUND_COUNT) {
      throw DatabaseException.createUnavailable("The matching documents keep changing.");
    }
    // On one replica set, all searches use the first copies, so the others index in large batches.
    // On several, that would take a message to every node instead of one to each set.
    int preferredCopy =
        database.placement().getFirst().containsAll(database.placement().getLast())
            ? 0
            : ShardQuery.ANY_COPY;
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                searchId == 0 ? SearchEvaluator.METHOD : SearchEvaluator.PHRASE_METHOD,
                shards,
                _ ->
                    new SearchEvaluator.Parameters(
                        index.id(),
                        text,
                        partition,
                        query,
                        afterKey,
                        hitLimits,
                        speculationLimit,
                        searchId),
                _ -> preferredCopy))
        .thenCompose(
            answers -> {
              for (int shard = shards.nextSetBit(0);
                  shard >= 0;
                  shard = shards.nextSetBit(shard + 1)) {
                resultsByShard[shard] = null;
              }
              for (Answer<List<ShardHits>> answer : answers) {
                answer.result().forEach(result -> resultsByShard[result.shard()] = result);
              }
              return collectHits();
            });
  }

  private CompletableFuture<SearchHits> collectHits() {
    List<Hit> hits = new ArrayList<>();
    BitSet incompleteShards = new BitSet();
    int[] hitLimits = new int[resultsByShard.length];
    long totalCount = 0;
    long eligibleCount = 0;
    for (ShardHits result : resultsByShard) {
      if (result == null) {
        continue;
      }
      int remainingCount = (int) Math.max(0, limit - eligibleCount);
      int neededCount = (int) Math.min(remainingCount, result.eligibleCount());
      if (result.hits().size() < neededCount) {
        incompleteShards.set(result.shard());
        hitLimits[result.shard()] = remainingCount;
      } else if (neededCount > 0) {
        hits.addAll(result.hits().subList(0, neededCount));
      }
      totalCount += result.totalCount();
      eligibleCount += result.eligibleCount();
    }
    return incompleteShards.isEmpty()
        ? CompletableFuture.completedFuture(createResult(totalCount, hits))
        : runRound(incompleteShards, Arrays.copyOf(hitLimits, incompleteShards.length()), 0);
  }

  private SearchHits createResult(long totalCount, List<Hit> hits) {
    DocumentKey lastKey = hits.isEmpty() ? afterKey : database.computeKey(hits.getLast().id());
    return new SearchHits(
        totalCount,
        hits,
        lastKey == null ? null : Bookmark.createForKey(index.id(), lastKey),
        document -> IndexManager.matches(index, query, document));
  }
}
