package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Timelines;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.StateScan;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads the states and rules of a database in the form in which they leave it. Thread-safe. */
final class StateReader {
  /** Receives a page of one shard, and returns whether the scan of that shard continues. */
  @FunctionalInterface
  interface PageVisitor {
    CompletableFuture<Boolean> visitPage(int shardIndex, List<Document> states);
  }

  /** One copy of a shard, or {@link ShardQuery#ANY_COPY}. */
  record Source(DatabaseInfo database, int shardIndex, int copyIndex) {}

  private static final int MAX_CONCURRENT_SCAN_COUNT = 8;

  /** A shard starts again, possibly on another copy, after this many failed reads of one page. */
  private static final int MAX_CURSOR_FAILURE_COUNT = 3;

  private final EventLoop loop;
  private final QueryService queries;

  StateReader(EventLoop loop, QueryService queries) {
    this.loop = loop;
    this.queries = queries;
  }

  static List<Source> listShards(DatabaseInfo database) {
    return IntStream.range(0, database.getShardCount())
        .mapToObj(index -> new Source(database, index, ShardQuery.ANY_COPY))
        .toList();
  }

  CompletableFuture<StateScan.Page> readPage(
      DatabaseInfo database, int shardIndex, StateScan.Request request) {
    long timeline = database.computeTimeline(queries.getMetadata().getCurrent().clusterId());
    return queries
        .readStates(database, shardIndex, request)
        .thenApply(
            page ->
                // The states of a staging database return to that database.
                database.getState().isStaging()
                    ? page
                    : new StateScan.Page(
                        page.cursor(),
                        page.documents().stream()
                            .map(state -> Timelines.exportState(state, timeline))
                            .toList()));
  }

  /**
   * Visits each state that was saved before the call, or a newer one, at least once. Returns
   * whether {@code visitor} stopped no scan.
   */
  CompletableFuture<Boolean> scanSources(
      List<Source> sources, StateScan.Scope scope, PageVisitor visitor) {
    TaskLimiter limiter = new TaskLimiter(MAX_CONCURRENT_SCAN_COUNT);
    // After one shard has exhausted its retries, the queued ones do not start.
    CompletableFuture<Void> failure = new CompletableFuture<>();
    return completedFuture(sources)
        .thenComposeAsync(
            _ ->
                Futures.collectAll(
                    sources.stream()
                        .map(
                            source ->
                                limiter.submitTask(
                                    new ShardScan(source, scope, visitor, failure)::startScan))
                        .toList()),
            loop)
        .thenApply(isComplete -> !isComplete.contains(false));
  }

  /** Returns the ids of the erasure orders whose receipts are not final. */
  CompletableFuture<List<String>> listUnfinishedOrders(DatabaseInfo database) {
    Set<String> orderIds = new TreeSet<>();
    return scanSources(
            listShards(database),
            StateScan.Scope.ERASURE_RECORDS,
            (_, records) -> {
              records.stream()
                  .filter(RegistryRecords::isReceipt)
                  .map(ErasureService::parseReceipt)
                  .filter(receipt -> receipt.erasedAt() == null)
                  .forEach(receipt -> orderIds.add(receipt.id()));
              return completedFuture(true);
            })
        .thenApply(_ -> List.copyOf(orderIds));
  }

  private final class ShardScan {
    private final Source source;
    private final StateScan.Scope scope;
    private final PageVisitor visitor;
    private final CompletableFuture<Void> failure;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private StateScan.Cursor cursor;
    private int failureCount;

    ShardScan(
        Source source,
        StateScan.Scope scope,
        PageVisitor visitor,
        CompletableFuture<Void> failure) {
      this.source = source;
      this.scope = scope;
      this.visitor = visitor;
      this.failure = failure;
      cursor = StateScan.Cursor.createStart(source.copyIndex());
    }

    CompletableFuture<Boolean> startScan() {
      if (failure.isDone()) {
        return CompletableFuture.failedFuture(failure.exceptionNow());
      }
      continueScan();
      return result;
    }

    private void continueScan() {
      // If a named copy fails, the caller selects other sources.
      (source.copyIndex() == ShardQuery.ANY_COPY
              ? StepRetries.callWithRetries(loop, this::visitNextPage)
              : completedFuture(source).thenCompose(_ -> visitNextPage()))
          .whenCompleteAsync(
              (continuesScan, cause) -> {
                if (cause != null) {
                  failure.completeExceptionally(cause);
                  result.completeExceptionally(cause);
                } else if (continuesScan && !cursor.isFinished()) {
                  continueScan();
                } else {
                  result.complete(continuesScan);
                }
              },
              loop);
    }

    private CompletableFuture<Boolean> visitNextPage() {
      if (failureCount++ >= MAX_CURSOR_FAILURE_COUNT) {
        cursor = StateScan.Cursor.createStart(source.copyIndex());
      }
      DatabaseInfo database = queries.getMetadata().getCurrent().getCurrentState(source.database());
      return readPage(database, source.shardIndex(), new StateScan.Request(scope, cursor))
          .thenComposeAsync(
              page -> {
                failureCount = 0;
                return visitor
                    .visitPage(source.shardIndex(), page.documents())
                    .thenApplyAsync(
                        continuesScan -> {
                          cursor = page.cursor();
                          return continuesScan;
                        },
                        loop);
              },
              loop);
    }
  }
}
