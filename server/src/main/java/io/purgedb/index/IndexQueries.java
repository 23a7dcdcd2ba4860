package io.purgedb.index;

import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.feed.AuditReader;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.search.CatchUp;
import io.purgedb.index.search.GroupSearch;
import io.purgedb.index.search.IdPage;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.IdScan;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.index.view.ViewPage;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.index.view.ViewScanner;
import io.purgedb.model.DatabaseException;
import io.purgedb.rule.TermCondition;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Searches and scans the indexes of an {@link IndexManager}. A query fails with status 503 if this
 * worker lacks the index or the index cannot answer now.
 */
public final class IndexQueries {
  /** Bounds the terms and the results of {@link #findCandidates}. */
  private static final int MAX_LOOKUP_COUNT = 1 << 14;

  private final IndexResources resources;
  private final IndexTable table;
  private final ViewScanner viewScanner;
  private @Nullable CatchUp lastCatchUp;

  IndexQueries(IndexResources resources, IndexTable table, ViewScanner viewScanner) {
    this.resources = resources;
    this.table = table;
    this.viewScanner = viewScanner;
  }

  /** Keeps later searches from sharing a catch-up that includes a removed copy. */
  void invalidateCatchUp() {
    lastCatchUp = null;
  }

  /** Completes when the index reflects the copy's state as of the call, and that is synced. */
  public CompletableFuture<Void> awaitCurrent(ShardStore copy, long indexId) {
    FedCopy fed = table.findCopy(copy, indexId);
    return fed == null ? refuseMissingIndex(copy, indexId) : fed.feeder().awaitCurrent(true);
  }

  /**
   * Does {@link #awaitCurrent} for {@code copies}, which belong to one database, and then searches
   * them together. No result covers a copy that cannot answer now.
   */
  public CompletableFuture<List<SearchResult>> search(
      List<ShardStore> copies, SearchRequest request) {
    return search(copies, request, QueryTicket.DEFAULT);
  }

  /** As the other overload, for a call that may be cancelled or may precede others. */
  public CompletableFuture<List<SearchResult>> search(
      List<ShardStore> copies, SearchRequest request, QueryTicket ticket) {
    List<@Nullable FedCopy> searched = table.findCopies(copies, request.indexId());
    long nowNanos = resources.loop.getNanos();
    if (lastCatchUp == null || !lastCatchUp.canShare(searched)) {
      lastCatchUp = new CatchUp(searched, nowNanos);
    }
    WorkClass workClass = resources.loop.getWorkClass();
    return lastCatchUp
        .getResult()
        .thenCompose(
            // An inline executor directly on the shared future would recurse for each search.
            current ->
                CompletableFuture.completedFuture(current)
                    .thenComposeAsync(
                        _ -> GroupSearch.searchCopies(current, request, ticket, resources),
                        task -> resources.loop.runAs(workClass, task)));
  }

  /**
   * Does {@link #awaitCurrent} for the field index, then returns the sorted ordinals of the
   * documents that can satisfy {@code condition}. Returns null if that index cannot tell now, or if
   * they are too many.
   */
  public CompletableFuture<@Nullable IntList> findCandidates(
      ShardStore copy, TermCondition condition) {
    FedCopy fed = table.findCopy(copy, IndexManager.FIELD_INDEX);
    Query query =
        fed == null || condition.streamTerms().skip(MAX_LOOKUP_COUNT).findAny().isPresent()
            ? null
            : ((FieldAnalyzer) fed.index().analyzer).createQuery(condition);
    if (query == null) {
      return CompletableFuture.completedFuture(null);
    }
    return search(
            List.of(copy),
            SearchRequest.createInKeyOrder(IndexManager.FIELD_INDEX, query, null, MAX_LOOKUP_COUNT))
        .thenApply(
            results ->
                results.stream()
                    .filter(
                        result ->
                            result.coversShard(copy.getShard().index())
                                && result.totalHitCount() <= MAX_LOOKUP_COUNT)
                    .map(
                        result ->
                            IntArrayList.toList(
                                result.listKeys().stream()
                                    .mapToInt(copy::findOrdinal)
                                    .filter(ordinal -> ordinal >= 0)
                                    .sorted()
                                    .distinct()))
                    .findFirst()
                    .orElse(null));
  }

  /** Does {@link #awaitCurrent}, then returns the first {@code limit} ids of {@code range}. */
  public CompletableFuture<IdPage> scanIds(ShardStore copy, IdRange range, int limit) {
    return scanEntries(copy, IndexManager.ID_INDEX, range, limit);
  }

  /** As {@link #scanIds}, but a JSON index has the entries of {@link JsonAnalyzer} as its ids. */
  public CompletableFuture<IdPage> scanEntries(
      ShardStore copy, long indexId, IdRange range, int limit) {
    IdScan scan = new IdScan(copy, range, limit);
    return runScan(copy, indexId, scan::scanParts, scan::createPage);
  }

  /** Does {@link #awaitCurrent}, then returns the ordinals of {@code range}, in no order. */
  public CompletableFuture<int[]> scanOrdinals(ShardStore copy, long indexId, IdRange range) {
    IdScan scan = new IdScan(copy, range, Integer.MAX_VALUE);
    return runScan(copy, indexId, scan::scanOrdinals, IntArrayList::toIntArray);
  }

  /** See {@link ViewScanner#scanView}. */
  public CompletableFuture<ViewPage> scanView(
      ShardStore copy,
      ViewRequest request,
      QueryTicket ticket,
      Function<String, CompletableFuture<Boolean>> isUnreadable) {
    FedCopy fed = table.findCopy(copy, request.indexId());
    return fed == null
        ? refuseMissingIndex(copy, request.indexId())
        : viewScanner.scanView(fed, request, ticket, isUnreadable);
  }

  private <P, T> CompletableFuture<T> runScan(
      ShardStore copy,
      long indexId,
      Function<SegmentIndex, CompletableFuture<P>> scan,
      Function<P, T> converter) {
    FedCopy fed = table.findCopy(copy, indexId);
    if (fed == null) {
      return refuseMissingIndex(copy, indexId);
    }
    return fed.feeder()
        .awaitCurrent(true)
        .thenCompose(
            _ -> finishScan(fed, resources.submitQuery(() -> startScan(fed, scan)), converter));
  }

  private <P> CompletableFuture<P> startScan(
      FedCopy fed, Function<SegmentIndex, CompletableFuture<P>> scan) {
    if (!fed.feeder().canStartRead()) {
      throw fed.feeder().createRefusal();
    }
    return scan.apply(fed.index().segments);
  }

  /**
   * Does {@link #awaitCurrent}, then reads all postings of the ordinals below {@code endOrdinal}.
   *
   * @param runId if not 0, the postings may come from an earlier call with the same value
   */
  public CompletableFuture<IndexAudit> startAudit(
      ShardStore copy, long indexId, int firstOrdinal, int endOrdinal, int runId) {
    FedCopy fed = table.findCopy(copy, indexId);
    if (fed == null) {
      return refuseMissingIndex(copy, indexId);
    }
    AuditReader auditReader = fed.index().auditReader;
    return fed.feeder()
        .awaitCurrent(true)
        .thenCompose(
            _ ->
                finishScan(
                    fed,
                    auditReader.startAudit(fed, firstOrdinal, endOrdinal, runId),
                    Function.identity()));
  }

  /** Converts the segments' results on the event loop, while their ordinals are still valid. */
  private static <P, T> CompletableFuture<T> finishScan(
      FedCopy fed, CompletableFuture<P> read, Function<P, T> converter) {
    return read.handle(
        (partialResults, failure) -> {
          if (failure != null) {
            fed.index().handleFailure(failure);
          }
          if (!fed.feeder().checkIntegrity() || failure != null) {
            throw fed.feeder().createRefusal();
          }
          return converter.apply(partialResults);
        });
  }

  private static <T> CompletableFuture<T> refuseMissingIndex(ShardStore copy, long indexId) {
    return CompletableFuture.failedFuture(
        DatabaseException.createUnavailable(
            "this copy of shard " + copy.getShard() + " has no index " + indexId));
  }
}
