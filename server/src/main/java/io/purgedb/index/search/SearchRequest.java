package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search of several copies of one database.
 *
 * @param partition if not null, no other document affects the result
 * @param after only the hits that follow it are returned, but all are counted
 * @param weights if null, each result uses the weights of its own statistics
 * @param countLimitPerShard with this many matches for each copy, a search may stop counting those
 *     that it would have to verify
 */
public record SearchRequest(
    long indexId,
    Query query,
    @Nullable Partition partition,
    SortOrder order,
    SortOrder.@Nullable Position after,
    int limit,
    @Nullable ScoreWeights weights,
    FacetCounts.Request facets,
    int countLimitPerShard) {
  public static final int NO_COUNT_LIMIT = Integer.MAX_VALUE;

  private static final int MAX_SHORT_WORD_COUNT = 16;

  /** Requests the exact count, and the first hits in key order. */
  public static SearchRequest createInKeyOrder(
      long indexId, Query query, @Nullable DocumentKey afterKey, int limit) {
    return new SearchRequest(
        indexId,
        query,
        null,
        SortOrder.DOCUMENT_KEY,
        afterKey == null ? null : new SortOrder.Position(1, new byte[0][], afterKey),
        limit,
        null,
        FacetCounts.Request.NONE,
        NO_COUNT_LIMIT);
  }

  public SearchRequest withQuery(Query newQuery) {
    return new SearchRequest(
        indexId, newQuery, partition, order, after, limit, weights, facets, countLimitPerShard);
  }

  public SearchRequest withPartition(@Nullable Partition newPartition) {
    return new SearchRequest(
        indexId, query, newPartition, order, after, limit, weights, facets, countLimitPerShard);
  }

  /** Returns whether it scans a dictionary, has many words, or reads values in all partitions. */
  boolean mayTakeLong() {
    List<TermQuery> words = query.listWords();
    for (TermQuery word : words) {
      if (!word.isExact() || word.phraseEditCount > 0 || word.slop > 0) {
        return true;
      }
    }
    return words.size() > MAX_SHORT_WORD_COUNT
        || (partition == null && (!facets.isEmpty() || order.usesValues() || query.hasRange()));
  }

  /** Returns whether only the document keys decide the order. */
  public boolean isInKeyOrder() {
    return !order.usesValues() && listScoredClauses().isEmpty();
  }

  /** Returns no clause if the request needs no score. */
  public List<Query> listScoredClauses() {
    return limit > 0 && order.usesScore() ? query.listScoredClauses() : List.of();
  }
}
