package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.erasure.ErasureService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Timelines;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.StateScan;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads the states and rules of a database in the form in which they leave it. Thread-safe. */
public final class StateReader {
  /** Receives a page of one shard, and returns whether the scan of that shard continues. */
  @FunctionalInterface
  public interface PageVisitor {
    CompletableFuture<Boolean> visitPage(int shardIndex, List<Document> states);
  }

  /** One copy of a shard, or {@link ShardQuery#ANY_COPY}. */
  public record Source(DatabaseInfo database, int shardIndex, int copyIndex) {}

  private static final int MAX_CONCURRENT_SCAN_COUNT = 8;

  /** A shard starts again, possibly on another copy, after this many failed reads of one page. */
  private static final int MAX_CURSOR_FAILURE_COUNT = 3;

  private final EventLoop loop;
  private final QueryService queries;

  StateReader(EventLoop loop, QueryService queries) {
    this.loop = loop;
    this.queries = queries;
  }

  public static List<Source> listShards(DatabaseInfo database) {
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
  public CompletableFuture<Boolean> scanSources(
      List<Source> sources, StateScan.Scope scope, PageVisitor visitor) {
    return mapSources(
            sources,
            MAX_CONCURRENT_SCAN_COUNT,
            source -> new ShardScan(source, scope, ShardPosition.INITIAL, visitor).startScan())
        .thenApply(isComplete -> !isComplete.contains(false));
  }

  /** Visits the states that changed after {@code since}, and returns the next scan's position. */
  public CompletableFuture<ShardPosition> scanChanges(
      Source source,
      StateScan.Scope scope,
      ShardPosition since,
      Function<List<Document>, CompletableFuture<?>> visitor) {
    ShardScan scan =
        new ShardScan(
            source, scope, since, (_, states) -> visitor.apply(states).thenApply(_ -> true));
    return scan.startScan().thenApply(_ -> scan.cursor.head());
  }

  /**
   * Returns the position after the saved changes of each shard, preferably from {@code copyIndex}.
   */
  public CompletableFuture<List<ShardPosition>> readHeads(DatabaseInfo database, int copyIndex) {
    return queries.readHeads(
        queries.getMetadata().getCurrent().getCurrentState(database), copyIndex);
  }

  /** As {@link #readHeads}, with the own sequence of every copy that answers. */
  public CompletableFuture<List<ShardPosition>> readHeadsOfAllCopies(DatabaseInfo database) {
    return readHeadsByCopy(database)
        .thenApply(
            headsByCopy ->
                IntStream.range(0, database.getShardCount())
                    .mapToObj(
                        shardIndex ->
                            headsByCopy.stream()
                                .map(heads -> heads.get(shardIndex))
                                .reduce(
                                    (known, head) ->
                                        known.advanceTo(head.issuer(), head.getIssuerSequence()))
                                .orElseThrow())
                    .toList());
  }

  private CompletableFuture<List<List<ShardPosition>>> readHeadsByCopy(DatabaseInfo database) {
    return Futures.collectAll(
        IntStream.range(0, database.placement().getFirst().size())
            .mapToObj(copyIndex -> readHeads(database, copyIndex))
            .toList());
  }

  /** A copy answers a query only once a peer has its changes. Returns whether all copies did. */
  public CompletableFuture<Boolean> saveUnsavedChanges(DatabaseInfo database) {
    return readHeadsByCopy(database)
        .thenApply(
            headsByCopy ->
                IntStream.range(0, headsByCopy.size())
                    .allMatch(
                        copyIndex ->
                            headsByCopy.get(copyIndex).stream()
                                .allMatch(head -> head.issuer() == copyIndex)));
  }

  /** As {@link #saveUnsavedChanges}, but fails with status 503 unless every copy answers. */
  public CompletableFuture<Void> saveChangesOfAllCopies(DatabaseInfo database) {
    return saveUnsavedChanges(database)
        .thenAccept(
            isComplete -> {
              if (!isComplete) {
                throw DatabaseException.createUnavailable("A copy does not answer.");
              }
            });
  }

  /** Runs {@code task} on the loop. After one has failed, the queued ones do not start. */
  public <T> CompletableFuture<List<T>> mapSources(
      List<Source> sources, int maxConcurrentCount, Function<Source, CompletableFuture<T>> task) {
    TaskLimiter limiter = new TaskLimiter(maxConcurrentCount);
    CompletableFuture<T> failure = new CompletableFuture<>();
    Function<Source, CompletableFuture<T>> start =
        source ->
            failure.isDone()
                ? failure
                : task.apply(source)
                    .whenCompleteAsync(
                        (_, cause) -> {
                          if (cause != null) {
                            failure.completeExceptionally(cause);
                          }
                        },
                        loop);
    return completedFuture(sources)
        .thenComposeAsync(
            _ ->
                Futures.collectAll(
                    sources.stream()
                        .map(source -> limiter.submitTask(() -> start.apply(source)))
                        .toList()),
            loop);
  }

  /** Returns the ids of the erasure orders whose receipts are not final. */
  public CompletableFuture<List<String>> listUnfinishedOrders(DatabaseInfo database) {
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
    private final ShardPosition since;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private StateScan.Cursor cursor;
    private int failureCount;

    ShardScan(Source source, StateScan.Scope scope, ShardPosition since, PageVisitor visitor) {
      this.source = source;
      this.scope = scope;
      this.visitor = visitor;
      this.since = since;
      cursor = StateScan.Cursor.createStart(source.copyIndex());
    }

    CompletableFuture<Boolean> startScan() {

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
      return readPage(database, source.shardIndex(), new StateScan.Request(scope, cursor, since))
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
