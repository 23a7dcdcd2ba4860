package io.purgedb.coordinator.range;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.FetchEvaluator;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a long list of ids in batches of bounded size, each after a new barrier. A caller has at
 * most one fetch pending.
 */
public final class DocumentFetcher {
  private static final int FIRST_BATCH_SIZE = 128;
  private static final int MAX_BATCH_SIZE = 2048;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final FanOut fanOut;
  private final DatabaseInfo database;
  private final boolean includesBodies;

  /** Follows the number of rows that fit, because documents beyond it are loaded for nothing. */
  private int batchSize = FIRST_BATCH_SIZE;

  public DocumentFetcher(FanOut fanOut, DatabaseInfo database, boolean includesBodies) {
    this.fanOut = fanOut;
    this.database = database;
    this.includesBodies = includesBodies;
  }

  /**
   * Returns the documents of a prefix of {@code ids}, at least the first, without history. The
   * document of an unknown or purged id has no leaves.
   */
  public CompletableFuture<List<Document>> fetchPrefix(List<byte[]> ids) {
    return fetchPrefix(ids.stream());
  }

  /** As the other overload. It consumes only the ids of one batch. */
  public CompletableFuture<List<Document>> fetchPrefix(Stream<byte[]> ids) {
    int shardCount = database.getShardCount();
    List<DocumentKey> keys = ids.limit(batchSize).map(database::computeKey).toList();
    BitSet shards = new BitSet(shardCount);
    keys.forEach(key -> shards.set(key.getShardIndex(shardCount)));
    ShardQuery<FetchEvaluator.Parameters, List<Document>> query =
        new ShardQuery<>(
            database,
            FetchEvaluator.METHOD,
            shards,
            subset -> {
              List<Integer> rowIndexes =
                  IntStream.range(0, keys.size())
                      .filter(index -> subset.get(keys.get(index).getShardIndex(shardCount)))
                      .boxed()
                      .toList();
              return new FetchEvaluator.Parameters(
                  rowIndexes.stream().map(keys::get).toList(), rowIndexes, includesBodies);
            });
    return fanOut.run(query).thenApply(answers -> takePrefix(keys, answers));
  }

  private List<Document> takePrefix(List<DocumentKey> keys, List<Answer<List<Document>>> answers) {
    Map<DocumentKey, Document> documentsByKey = HashMap.newHashMap(keys.size());
    for (Answer<List<Document>> answer : answers) {
      answer.result().forEach(document -> documentsByKey.put(document.key(), document));
    }
    List<Document> documents = new ArrayList<>(keys.size());
    long sizeBytes = 0;
    for (DocumentKey key : keys) {
      if (sizeBytes >= MAX_BATCH_BYTES || !documentsByKey.containsKey(key)) {
        batchSize = documents.size();
        return documents;
      }
      documents.add(Objects.requireNonNull(documentsByKey.get(key)));
      sizeBytes += documents.getLast().getContentSizeBytes();
    }
    batchSize = Math.clamp(2L * keys.size(), batchSize, MAX_BATCH_SIZE);
    return documents;
  }
}
