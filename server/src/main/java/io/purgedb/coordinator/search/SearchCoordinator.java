package io.purgedb.coordinator.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.fanout.AnswerMemory;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.find.RowSpool;
import io.purgedb.coordinator.find.SupersededRowFilter;
import io.purgedb.coordinator.search.RankedHitCursor.RankedHit;
import io.purgedb.index.analysis.Highlighter;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.ScoreWeights;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.index.search.TextSearch;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.SearchProtocol;
import io.purgedb.shard.SearchProtocol.Page;
import io.purgedb.shard.SearchProtocol.Row;
import io.purgedb.shard.ShardQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One page of a text query, ranked with the statistics of all searched shards.
 *
 * <p>In the first round each worker ranks with its own statistics, and loads the hits that it
 * expects to be on the page. The coordinator scores the rows again with the summed statistics. A
 * further round asks only the shards that may have left out a better row, have not loaded a needed
 * one, or have counted too few. Keys spread documents evenly, so that is rare. The workers of a
 * large cluster load far more hits than the page has, which still costs less than a second round;
 * see journal/search-threads.md.
 *
 * <p>The index includes the documents whose reads a legal hold blocks. Under such a hold, a search
 * therefore counts only the matches that it has loaded, and ranks with constant statistics.
 */
public final class SearchCoordinator {
  /** Up to this many matches, the count is always exact. */
  static final int MIN_EXACT_COUNT = 1000;

  /** A third round needs hits that change between the search of their index and their load. */
  private static final int MAX_ROUND_COUNT = 16;

  /** Replaces {@link #MIN_EXACT_COUNT} under a hold that blocks reads. */
  private static final int MAX_LOADED_COUNT = 100;

  private static final int MAX_BATCH_ROW_COUNT = 1024;

  private record RankedRow(SortOrder.Position position, Row row, int pageIndex) {}

  private record Ranking(long totalCount, boolean isCountExact, List<RankedRow> rows) {}

  private final FanOut fanOut;
  private final SupersededRowFilter supersededRows;
  private final @Nullable RowSpool spool;
  private final DatabaseInfo database;
  private final long indexId;
  private final boolean isFormerIndex;
  private final TextAnalyzer analyzer;
  private final SearchOptions options;
  private final @Nullable Bookmark bookmark;
  private final String queryText;
  private final Query query;
  private final SortOrder order;
  private final FacetCounts.Request facets;
  private final SortOrder.@Nullable Position startPosition;
  private final boolean mayBlockReads;
  private final List<Page> pages = new ArrayList<>();
  private final AnswerMemory pageMemory = new AnswerMemory();
  private @Nullable ScoreWeights weights;
  private boolean needsExactCount;
  private int roundCount;

  /** The arguments of the running {@link #rankRows}. */
  private SortOrder.@Nullable Position after;

  private int rowLimit;

  /** Throws status 400 if {@code options} or {@code bookmark} do not fit {@code index}. */
  public SearchCoordinator(
      FanOut fanOut,
      SupersededRowFilter supersededRows,
      @Nullable RowSpool spool,
      DatabaseInfo database,
      IndexDefinition index,
      SearchOptions options,
      @Nullable Bookmark bookmark) {
    this.fanOut = fanOut;
    this.supersededRows = supersededRows;
    this.spool = spool;
    this.database = database;
    this.indexId = index.id();
    isFormerIndex = !index.isCurrent();
    this.analyzer = new TextAnalyzer(index);
    this.options = options;
    this.bookmark = bookmark;
    queryText = QueryTexts.composeQuery(options, index, analyzer);
    query = Query.parse(queryText, analyzer);
    order = options.resolveOrder(analyzer.getValueFields());
    facets = options.resolveFacets(analyzer.getValueFields());
    mayBlockReads = database.getHolds().mayBlockReadsIn(options.partition());
    if (!facets.isEmpty() && mayBlockReads) {
      throw DatabaseException.createForbidden(
          "A legal hold blocks reads, and `counts` and `ranges` cannot omit its documents. Use `_aggregate`.");
    }
    SearchBookmark start =
        bookmark == null ? null : SearchBookmark.decode(bookmark, indexId, query, order);
    startPosition = start == null ? null : start.position();
    weights = start == null ? null : start.weights();
    needsExactCount =
        options.limit() == 0 || !facets.isEmpty() || !order.equals(SortOrder.RELEVANCE);
  }

  public CompletableFuture<SearchHits> run() {
    return (mayBlockReads ? rankReadableRows() : rankRows(startPosition, options.limit()))
        .thenApply(this::createResult)
        .whenComplete(
            (_, _) -> {
              pages.clear();
              pageMemory.releaseReservation();
            });
  }

  private CompletableFuture<Ranking> rankReadableRows() {
    int maxCount = Math.max(MAX_LOADED_COUNT, options.limit());
    return collectReadableRows(null, maxCount + 1, maxCount + 1, new LinkedHashMap<>())
        .thenCompose(
            counted ->
                (startPosition == null
                        ? CompletableFuture.completedFuture(counted)
                        : collectReadableRows(
                            startPosition, options.limit(), options.limit(), new LinkedHashMap<>()))
                    .thenApply(
                        rows ->
                            new Ranking(
                                Math.min(maxCount, counted.size()),
                                counted.size() <= maxCount,
                                rows.stream().limit(options.limit()).toList())));
  }

  /** Returns {@code minCount} or more readable rows after {@code start}, or else all of them. */
  private CompletableFuture<List<RankedRow>> collectReadableRows(
      SortOrder.@Nullable Position start,
      int minCount,
      int batchRowCount,
      Map<DocumentKey, RankedRow> rowsByKey) {
    return rankRows(start, batchRowCount)
        .thenCompose(
            batch -> {
              batch.rows.stream()
                  .filter(ranked -> !ranked.row.isBlocked())
                  .forEach(ranked -> rowsByKey.putIfAbsent(ranked.position.documentKey(), ranked));
              return rowsByKey.size() >= minCount || batch.rows.size() < batchRowCount
                  ? CompletableFuture.completedFuture(List.copyOf(rowsByKey.values()))
                  : collectReadableRows(
                      batch.rows.getLast().position,
                      minCount,
                      Math.min(2 * batchRowCount, MAX_BATCH_ROW_COUNT),
                      rowsByKey);
            });
  }

  private CompletableFuture<Ranking> rankRows(SortOrder.@Nullable Position start, int limit) {
    after = start;
    rowLimit = limit;
    roundCount = 0;
    return runRound(listShards(), 0);
  }

  private BitSet listShards() {
    Partition partition = options.partition();
    return partition != null
        ? ShardQuery.getShardOf(database, partition)
        : ShardQuery.getAllShards(database);
  }

  private CompletableFuture<Ranking> runRound(BitSet shards, int neededRowCount) {
    if (++roundCount > MAX_ROUND_COUNT) {
      throw DatabaseException.createUnavailable("The matching documents keep changing.");
    }
    boolean isOneReplicaSet =
        database.placement().stream().allMatch(database.placement().getFirst()::containsAll);
    int shardCount = options.partition() == null ? database.getShardCount() : 1;
    // Spare rows replace those that stop matching before they are loaded.
    int limit = rowLimit + (roundCount > 2 ? rowLimit / 4 + roundCount : 0);
    SearchRequest request =
        new SearchRequest(
            indexId,
            query,
            options.partition(),
            order,
            after,
            limit,
            weights,
            facets,
            needsExactCount
                ? SearchRequest.NO_COUNT_LIMIT
                : Math.ceilDiv(MIN_EXACT_COUNT * 3 / 2, shardCount));
    SearchProtocol.Parameters parameters =
        new SearchProtocol.Parameters(
            queryText,
            request,
            true,
            roundCount == 1 ? 1f / shardCount : 0,
            roundCount > 2 ? limit : neededRowCount);
    // On one replica set, all searches use the first copies, so the others index in large batches.
    // On several, that would take a message to every node instead of one to each set.
    int preferredCopy = isOneReplicaSet ? 0 : ShardQuery.ANY_COPY;
    return fanOut
        .run(
            new ShardQuery<>(
                database, SearchProtocol.METHOD, shards, _ -> parameters, _ -> preferredCopy),
            pageMemory)
        .thenCompose(
            answers -> {
              pages.removeIf(page -> page.shards().intersects(shards));
              answers.forEach(answer -> pages.addAll(answer.result()));
              return mergePages();
            });
  }

  private ScoreWeights.Statistics sumStatistics() {
    ScoreWeights.Statistics sum = pages.getFirst().statistics();
    for (Page page : pages.subList(1, pages.size())) {
      sum = sum.add(page.statistics());
    }
    return mayBlockReads ? sum.omitDocuments() : sum;
  }

  private CompletableFuture<Ranking> mergePages() {
    ScoreWeights globalWeights =
        weights != null ? weights : sumStatistics().computeWeights(query.listScoredClauses());
    weights = globalWeights;
    List<RankedRow> rows = new ArrayList<>();
    long totalCount = 0;
    boolean isCountExact = true;
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      totalCount += page.totalCount();
      isCountExact &= page.isCountExact();
      for (Row row : page.rows()) {
        rows.add(new RankedRow(row.hit().computePosition(globalWeights), row, pageIndex));
      }
    }
    rows.sort(Comparator.comparing(RankedRow::position, order));
    rows = rows.subList(0, Math.min(rows.size(), rowLimit));
    needsExactCount |= !isCountExact && totalCount <= MIN_EXACT_COUNT;
    BitSet incompleteShards = new BitSet();
    int[] rowCounts = new int[pages.size()];
    int neededRowCount = 0;
    for (RankedRow ranked : rows) {
      neededRowCount = Math.max(neededRowCount, ++rowCounts[ranked.pageIndex]);
      if (ranked.row.id() == null) {
        incompleteShards.or(pages.get(ranked.pageIndex).shards());
      }
    }
    for (Page page : pages) {
      if ((needsExactCount && !page.isCountExact()) || mayOmitRow(page, rows, globalWeights)) {
        incompleteShards.or(page.shards());
      }
    }
    return incompleteShards.isEmpty()
        ? CompletableFuture.completedFuture(new Ranking(totalCount, isCountExact, rows))
        : runRound(incompleteShards, neededRowCount + 1);
  }

  /** Returns whether a match that follows the rows of {@code page} may belong in {@code rows}. */
  private boolean mayOmitRow(Page page, List<RankedRow> rows, ScoreWeights globalWeights) {
    if (!page.hasMoreRows() || rowLimit == 0) {
      return false;
    }
    if (rows.size() < rowLimit || page.rows().isEmpty()) {
      return true;
    }
    SearchResult.Hit lastHit = page.rows().getLast().hit();
    SortOrder.Position end = rows.getLast().position;
    if (globalWeights.hasSameOrder(page.weights())) {
      return order.compare(lastHit.computePosition(globalWeights), end) < 0;
    }
    return !order.keys().getFirst().equals(SortOrder.RELEVANCE.keys().getFirst())
        || globalWeights.computeBound(page.weights(), lastHit.position().score()) >= end.score();
  }

  private SearchHits createResult(Ranking ranking) {
    List<RankedRow> rows = ranking.rows;
    ScoreWeights globalWeights = Objects.requireNonNull(weights);
    List<RankedHit> hits = new ArrayList<>(rows.size());
    for (RankedRow ranked : rows) {
      if (ranked.row.isBlocked()) {
        throw DatabaseException.createUnavailable("A legal hold changed during the search.");
      }
      hits.add(
          createHit(
              Objects.requireNonNull(ranked.row.id()),
              Objects.requireNonNull(ranked.row.revision()),
              ranked.position));
    }
    FacetCounts counts = facets.createCounts();
    pages.forEach(page -> counts.addAll(page.facets()));
    return new SearchHits(
        ranking.totalCount,
        ranking.isCountExact,
        hits.stream().map(RankedHit::hit).toList(),
        rows.isEmpty()
            ? bookmark
            : new SearchBookmark(order, globalWeights, rows.getLast().position).encode(indexId),
        options.listValueCounts(analyzer.getValueFields(), counts),
        options.listRangeCounts(counts),
        new RankedHitCursor(
            fanOut,
            order,
            hits,
            new SpooledDocuments(spool),
            document -> matchDocument(document, globalWeights),
            supersededRows,
            database,
            listShards()),
        new Highlighter(analyzer, query),
        isFormerIndex,
        List.of());
  }

  private @Nullable RankedHit matchDocument(Document document, ScoreWeights globalWeights) {
    SearchResult.Hit hit = TextSearch.matchDocument(analyzer, query, order, document);
    return hit == null
        ? null
        : createHit(
            document.id(),
            Objects.requireNonNull(document.getWinner()).revision(),
            hit.computePosition(globalWeights));
  }

  private RankedHit createHit(byte[] id, Revision revision, SortOrder.Position position) {
    List<@Nullable Object> sortValues = new ArrayList<>(order.keys().size());
    for (SortOrder.Key key : order.keys()) {
      byte[] value = position.values()[sortValues.size()];
      if (key.field() == SortOrder.SCORE) {
        sortValues.add(new SearchHits.Score(position.score()));
      } else if (value != null && analyzer.getValueFields().isNumber(key.field())) {
        sortValues.add(ValueFields.decodeNumber(value));
      } else {
        sortValues.add(value == null ? null : new String(value, UTF_8));
      }
    }
    return new RankedHit(position, new SearchHits.Hit(id, revision, sortValues));
  }
}
