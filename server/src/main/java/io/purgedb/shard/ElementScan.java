package io.purgedb.shard;

import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists the candidates of a selector from an index on array elements. An entry is a document key.
 */
final class ElementScan {
  /** The first candidates of the {@code copies} that share an index. */
  record Page(List<ShardStore> copies, List<DocumentLoader.Target> targets, boolean hasMore) {}

  private final IndexManager indexes;
  private final Evaluation evaluation;
  private final FindEvaluator.Parameters parameters;
  private final Query query;

  ElementScan(IndexManager indexes, Evaluation evaluation, FindEvaluator.Parameters parameters) {
    this.indexes = indexes;
    this.evaluation = evaluation;
    this.parameters = parameters;
    this.query =
        Objects.requireNonNull(
            new ElementAnalyzer(parameters.fields())
                .createQuery(parameters.selector().getCondition()));
  }

  static byte[] encodeEntry(DocumentKey key) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(key.high()).putLong(key.low()).array();
  }

  /** Returns the key that {@code range} starts after, if any. */
  static @Nullable DocumentKey findStartKey(IdRange range) {
    byte[] start = range.startId();
    if (start == null) {
      return null;
    }
    ByteBuffer entry = ByteBuffer.wrap(Arrays.copyOf(start, 2 * Long.BYTES));
    return new DocumentKey(entry.getLong(), entry.getLong());
  }

  /** Declines those of {@code copies} that cannot answer. */
  CompletableFuture<List<Page>> readPages(
      List<ShardStore> copies, @Nullable DocumentKey afterKey, int limit) {
    SearchRequest request =
        SearchRequest.createInKeyOrder(parameters.indexId(), query, afterKey, limit)
            .withPartition(parameters.partition());
    return indexes
        .getQueries()
        .search(copies, request, evaluation.getTicket())
        .thenApply(
            results -> {
              Map<Integer, ShardStore> remaining = new TreeMap<>();
              copies.forEach(copy -> remaining.put(copy.getShard().index(), copy));
              List<Page> pages = new ArrayList<>();
              for (SearchResult result : results) {
                pages.add(
                    new Page(
                        copies.stream()
                            .filter(copy -> result.coversShard(copy.getShard().index()))
                            .toList(),
                        result.hits().stream()
                            .map(
                                hit ->
                                    new DocumentLoader.Target(
                                        Objects.requireNonNull(remaining.get(hit.shard())),
                                        hit.position().documentKey()))
                            .toList(),
                        result.hits().size() == limit && result.totalHitCount() > limit));
                remaining.keySet().removeIf(result::coversShard);
              }
              remaining.values().forEach(evaluation::declineCopy);
              return pages;
            });
  }
}
