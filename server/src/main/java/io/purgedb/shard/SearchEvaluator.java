package io.purgedb.shard;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.index.search.TextSearch;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.shard.SearchProtocol.Page;
import io.purgedb.shard.SearchProtocol.Parameters;
import io.purgedb.shard.SearchProtocol.Row;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Searches a text index, and loads the hits that will probably be on the merged page. */
public final class SearchEvaluator implements ShardEvaluator<Parameters, List<Page>> {
  private record IndexAnalyzer(IndexDefinition index, TextAnalyzer analyzer) {}

  /** A result loads its expected share of the hits, and this many standard deviations more. */
  private static final double LOAD_MARGIN = 3;

  /** A search indexes this many changes of a copy within a few milliseconds. */
  private static final int MAX_PENDING_CHANGE_COUNT = 256;

  /** The rows beyond the probable hits let the coordinator prove that no better one is missing. */
  private static final int MIN_SPARE_ROW_COUNT = 16;

  private final IndexManager indexes;
  private final Function<ShardId, @Nullable ShardCopy> findCopy;

  /** Consecutive searches usually name the same index. */
  private @Nullable IndexAnalyzer lastAnalyzer;

  public SearchEvaluator(IndexManager indexes, Function<ShardId, @Nullable ShardCopy> findCopy) {
    this.findCopy = findCopy;
    this.indexes = indexes;
  }

  @Override
  public CompletableFuture<List<Page>> evaluate(Evaluation evaluation, Parameters parameters) {
    for (IndexDefinition index : evaluation.getDatabase().indexes()) {
      if (index.id() == parameters.request().indexId()) {
        Search search = new Search(evaluation, getAnalyzer(index), parameters);
        List<ShardStore> copies = new ArrayList<>(evaluation.getCopies());
        copies.removeIf(copy -> defersSearches(copy, index.id(), evaluation.isFirstChoice));
        return copies.isEmpty()
            ? search.loadPages(List.of())
            : indexes
                .getQueries()
                .search(copies, search.request, evaluation.getTicket())
                .thenCompose(search::loadPages);
      }
    }
    throw DatabaseException.createUnavailable("This node does not know the index.");
  }

  private TextAnalyzer getAnalyzer(IndexDefinition index) {
    IndexAnalyzer last = lastAnalyzer;
    if (last == null || !last.index.equals(index)) {
      last = new IndexAnalyzer(index, new TextAnalyzer(index));
      lastAnalyzer = last;
    }
    return last.analyzer;
  }

  private boolean defersSearches(ShardStore store, long indexId, boolean isFirstChoice) {
    ShardCopy copy = findCopy.apply(store.getShard());
    return copy != null
        && copy.defersSearches(
            isFirstChoice,
            () -> {
              IndexStatus status = indexes.findStatus(store, indexId);
              return status != null && status.pendingChangeCount() > MAX_PENDING_CHANGE_COUNT;
            });
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public boolean isBatched(Parameters parameters) {
    return !parameters.isLaterRound() && parameters.request().partition() == null;
  }

  private static final class Search {
    private final Evaluation evaluation;
    private final TextAnalyzer analyzer;
    private final SearchRequest request;
    private final Parameters parameters;

    Search(Evaluation evaluation, TextAnalyzer analyzer, Parameters parameters) {
      this.evaluation = evaluation;
      this.analyzer = analyzer;
      this.parameters = parameters;
      this.request =
          parameters.isLocal()
              ? parameters.request()
              : parameters.request().withQuery(Query.parse(parameters.text(), analyzer));
    }

    CompletableFuture<List<Page>> loadPages(List<SearchResult> results) {
      List<PageLoad> loads = new ArrayList<>(results.size());
      results.forEach(result -> loads.add(new PageLoad(result)));
      for (ShardStore copy : evaluation.getCopies()) {
        boolean isCovered = false;
        for (PageLoad load : loads) {
          if (load.result.coversShard(copy.getShard().index())) {
            load.shards.set(copy.getShard().index());
            isCovered = true;
          }
        }
        if (!isCovered) {
          evaluation.declineCopy(copy);
        }
      }
      List<CompletableFuture<Page>> pages = new ArrayList<>(loads.size());
      loads.forEach(load -> pages.add(load.loadPage()));
      return Futures.collectAll(pages);
    }

    private ShardStore getCopy(int shard) {
      for (ShardStore copy : evaluation.getCopies()) {
        if (copy.getShard().index() == shard) {
          return copy;
        }
      }
      throw new IllegalStateException("a hit is in shard " + shard + ", which was not searched");
    }

    private final class PageLoad {
      final SearchResult result;
      final BitSet shards = new BitSet();
      final List<Target> targets = new ArrayList<>();
      final List<Row> rows = new ArrayList<>();
      int visitedCount;
      boolean hasChangedHit;

      PageLoad(SearchResult result) {
        this.result = result;
      }

      CompletableFuture<Page> loadPage() {
        int probableCount = countProbableHits();
        for (SearchResult.Hit hit : result.hits()) {
          // The only match of a rare word is not worth another round.
          if (targets.size() < Math.max(probableCount, parameters.minLoadCount())
              || result.hits().size() == 1) {
            targets.add(new Target(getCopy(hit.shard()), hit.position().documentKey()));
          }
        }
        return evaluation
            .getLoader()
            .visitDocuments(targets, null, this::visitDocument)
            .thenApply(
                _ ->
                    createPage(
                        parameters.shardShare() == 0
                            ? request.limit()
                            : 2 * probableCount + MIN_SPARE_ROW_COUNT));
      }

      /** Returns the number of leading hits that may be on the merged page, but for rare chance. */
      private int countProbableHits() {
        if (parameters.shardShare() == 0 || !request.isInKeyOrder()) {
          double expectedCount =
              (double) parameters.shardShare() * shards.cardinality() * request.limit();
          return (int) Math.ceil(expectedCount + LOAD_MARGIN * Math.sqrt(expectedCount));
        }
        // Key order is shard order, so the matches of the lower shards of other workers come first.
        SortOrder.Position after = request.after();
        int firstShard =
            after == null
                ? 0
                : 1 + after.documentKey().getShardIndex(evaluation.getDatabase().getShardCount());
        double minCount =
            result.totalHitCount() - LOAD_MARGIN * Math.sqrt((double) result.totalHitCount());
        double countPerShard =
            request.partition() != null ? 0 : Math.max(0, minCount) / shards.cardinality();
        int count = 0;
        for (SearchResult.Hit hit : result.hits()) {
          int shard = Math.max(firstShard, hit.shard());
          int otherShardCount = shard - firstShard - shards.get(firstShard, shard).cardinality();
          if (count + otherShardCount * countPerShard >= request.limit()) {
            break;
          }
          count++;
        }
        return count;
      }

      /** Matches a document again if it has changed since the search. */
      private boolean visitDocument(Document document) {
        ShardStore copy = targets.get(visitedCount).copy();
        SearchResult.Hit hit = result.hits().get(visitedCount++);
        int ordinal = copy.findOrdinal(document.key());
        boolean isChanged =
            ordinal < 0 || copy.getUpdateSequence(ordinal) > result.updateSequences()[hit.shard()];
        SearchResult.Hit current =
            !DocumentLoader.isLive(document) ? null : isChanged ? matchAgain(hit, document) : hit;
        if (current != null) {
          hasChangedHit |= isChanged;
          rows.add(new Row(current, document.id(), document.leaves().getFirst().revision()));
        } else if (evaluation.getDatabase().getHolds().mayBlockReadsIn(request.partition())) {
          rows.add(Row.createBlocked(hit));
        }
        return true;
      }

      private SearchResult.@Nullable Hit matchAgain(SearchResult.Hit former, Document document) {
        SearchResult.Hit hit =
            TextSearch.matchDocument(analyzer, request.query(), request.order(), document);
        return hit == null
            ? null
            : new SearchResult.Hit(
                former.shard(),
                hit.computePosition(result.weights()),
                hit.lengthCode(),
                hit.frequencies());
      }

      /**
       * Restores the order of the rows. Removes those that moved before the request's start, or
       * after {@code lastHit}, beyond which the page may lack other matches.
       */
      private void sortRows(SearchResult.@Nullable Hit lastHit) {
        SortOrder order = request.order();
        SortOrder.Position start = request.after();
        SortOrder.Position end = lastHit == null ? null : lastHit.computePosition(result.weights());
        Function<Row, SortOrder.Position> getPosition =
            row -> row.hit().computePosition(result.weights());
        rows.removeIf(
            row ->
                (start != null && order.compare(getPosition.apply(row), start) <= 0)
                    || (end != null && order.compare(getPosition.apply(row), end) > 0));
        rows.sort(Comparator.comparing(getPosition, order));
      }

      private Page createPage(int maxRowCount) {
        List<SearchResult.Hit> hits =
            result.hits().subList(0, Math.min(maxRowCount, result.hits().size()));
        hits.subList(visitedCount, hits.size()).forEach(hit -> rows.add(new Row(hit, null, null)));
        boolean hasAllMatches = result.isCountExact() && result.totalHitCount() == hits.size();
        boolean hasMoreRows =
            hits.size() == Math.min(maxRowCount, request.limit()) && !hasAllMatches;
        long matchCount = result.totalHitCount() - (hits.size() - rows.size());
        if (hasChangedHit) {
          sortRows(hasMoreRows ? hits.getLast() : null);
        }
        return new Page(
            shards,
            matchCount,
            result.isCountExact(),
            result.statistics(),
            result.weights(),
            rows,
            hasMoreRows,
            result.facets());
      }
    }
  }
}
