package io.purgedb.coordinator.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.changes.ChangeWatcher;
import io.purgedb.coordinator.design.IndexAuditor;
import io.purgedb.coordinator.design.IndexReplacer;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.fanout.BulkThrottle;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.fanout.QueryContext;
import io.purgedb.coordinator.fanout.QueryWorker;
import io.purgedb.coordinator.find.FindReader;
import io.purgedb.coordinator.find.FindRequest;
import io.purgedb.coordinator.find.PartialIndexes;
import io.purgedb.coordinator.find.RowSpool;
import io.purgedb.coordinator.find.SupersededRowFilter;
import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.coordinator.search.CorrectingSearch;
import io.purgedb.coordinator.search.SearchCoordinator;
import io.purgedb.coordinator.search.SearchOptions;
import io.purgedb.coordinator.search.ServingIndex;
import io.purgedb.coordinator.view.ViewOptions;
import io.purgedb.coordinator.view.ViewReader;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Partition;
import io.purgedb.runtime.Futures;
import io.purgedb.script.ScriptQueue;
import io.purgedb.shard.BlockedIdsEvaluator;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.IndexInfo;
import io.purgedb.shard.IndexInfoEvaluator;
import io.purgedb.shard.PartitionSummaryEvaluator;
import io.purgedb.shard.PartitionSummaryEvaluator.PartitionSummary;
import io.purgedb.shard.PartitionToken;
import io.purgedb.shard.PurgeCandidatesEvaluator;
import io.purgedb.shard.PurgeInfo;
import io.purgedb.shard.PurgeLogEvaluator;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.StateScan;
import io.purgedb.shard.SummaryEvaluator;
import io.purgedb.shard.SummaryEvaluator.ShardSummary;
import io.purgedb.shard.VisibleSummaryEvaluator;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one node that involve many shards. Thread-safe. A result reflects every write and
 * purge that was saved before the call. Invalid input throws a {@link DatabaseException} with
 * status 400, and a future fails with status 503 if some shard has no copy that can answer.
 */
public final class QueryService {
  private final FanOut fanOut;

  private final MetadataService metadata;
  private final ChangeWatcher watcher;
  private final IndexSynchronizer synchronizer;
  private final BulkThrottle bulkThrottle;
  private final ScriptQueue scripts;

  /** Starts the periodic audit of index definitions. {@code workers} is in worker order. */
  public QueryService(
      List<QueryWorker> workers, DocumentService documents, MetadataService metadata) {
    this.fanOut = new FanOut(List.copyOf(workers));

    this.metadata = metadata;
    this.synchronizer =
        new IndexSynchronizer(
            documents,
            metadata,
            workers.getFirst().getIndexArbiter(),
            new IndexReplacer(workers.getFirst().getLoop(), fanOut, metadata));
    QueryWorker worker = workers.getFirst();
    this.scripts = worker.getScripts();
    this.bulkThrottle = new BulkThrottle(worker.getLoop(), this::hasIndexBacklog);
    this.watcher = new ChangeWatcher(fanOut, metadata);
    IndexAuditor auditor =
        new IndexAuditor(worker.getLoop(), worker.getLocalNodeId(), fanOut, metadata, synchronizer);
    worker.getLoop().execute(auditor::scheduleAudit);
  }

  private QueryService(QueryService node, QueryContext context) {
    fanOut = node.fanOut.withContext(context);
    metadata = node.metadata;
    watcher = node.watcher;
    synchronizer = node.synchronizer;
    bulkThrottle = node.bulkThrottle;
    scripts = node.scripts;
  }

  /** Returns the service for one request, whose queries end with it. */
  public QueryService withContext(QueryContext context) {
    return new QueryService(this, context);
  }

  public MetadataService getMetadata() {
    return metadata;
  }

  /**
   * Returns the service for the server's own edits, which validates and applies design documents.
   */
  public IndexSynchronizer getDocumentService() {
    return synchronizer;
  }

  public IndexSynchronizer getIndexSynchronizer() {
    return synchronizer;
  }

  public ScriptQueue getScripts() {
    return scripts;
  }

  public BulkThrottle getBulkThrottle() {
    return bulkThrottle;
  }

  public RangeReader openRange(
      DatabaseInfo database, IdRange range, long skipCount, long limit, boolean includesBodies) {
    return new RangeReader(fanOut, database, range, skipCount, limit, includesBodies);
  }

  public DocumentFetcher openFetcher(DatabaseInfo database, boolean includesBodies) {
    return new DocumentFetcher(fanOut, database, includesBodies);
  }

  public CompletableFuture<ChangeFeed> openChanges(
      DatabaseInfo database, ChangeFeed.Options options) {
    Partition partition = options.filter().partition();
    if (partition != null) {
      return openPartitionChanges(database, partition, options);
    }
    if (options.since().equals("now")) {
      return readShardSummaries(database)
          .thenApply(
              summaries ->
                  new ChangeFeed(
                      fanOut,
                      watcher,
                      database,
                      options,
                      createHeadToken(database, summaries),
                      true));
    }
    ChangeToken token = ChangeToken.parse(database, options.since());
    return CompletableFuture.completedFuture(
        new ChangeFeed(fanOut, watcher, database, options, token, false));
  }

  /** Returns one pass over {@code shards}, which advances {@code token}. */
  public ChangeFeed openShardChanges(
      DatabaseInfo database, ChangeFeed.Options options, ChangeToken token, BitSet shards) {
    ChangeFeed feed = new ChangeFeed(fanOut, watcher, database, options, token, true);
    feed.resume(new ChangeFeed.Wakeup(database, shards));
    return feed;
  }

  /** Returns a page for each shard of {@code parameters}. */
  public CompletableFuture<List<BlockedIdsEvaluator.Page>> listBlockedIds(
      DatabaseInfo database, BlockedIdsEvaluator.Parameters parameters) {
    BitSet shards = new BitSet();
    parameters.starts().forEach(start -> shards.set(start.shard()));
    return fanOut
        .run(new ShardQuery<>(database, BlockedIdsEvaluator.METHOD, shards, _ -> parameters))
        .thenApply(
            answers -> answers.stream().flatMap(answer -> answer.result().stream()).toList());
  }

  private CompletableFuture<ChangeFeed> openPartitionChanges(
      DatabaseInfo database, Partition partition, ChangeFeed.Options options) {
    boolean isAtHead = options.since().equals("now");
    CompletableFuture<PartitionToken> token =
        isAtHead
            ? readPartitionHead(database, partition)
            : CompletableFuture.completedFuture(
                PartitionToken.parse(database, partition, options.since()));
    return token.thenApply(
        start -> new ChangeFeed(fanOut, watcher, database, options, start, isAtHead));
  }

  /** Returns the token after every saved change of {@code partition}. */
  public CompletableFuture<PartitionToken> readPartitionHead(
      DatabaseInfo database, Partition partition) {
    return watcher
        .readHead(database, ShardQuery.getShardOf(database, partition))
        .thenApply(head -> new PartitionToken(database, partition, head));
  }

  public CompletableFuture<PartitionSummary> readPartitionSummary(
      DatabaseInfo database, Partition partition) {
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                PartitionSummaryEvaluator.METHOD,
                ShardQuery.getShardOf(database, partition),
                _ -> partition))
        .thenApply(answers -> answers.getFirst().result().getFirst());
  }

  /** Fails with status 404 unless the design document {@code designId} defines the index. */
  public CompletableFuture<SearchHits> search(
      DatabaseInfo database,
      String designId,
      String indexName,
      String text,
      int limit,
      @Nullable Bookmark bookmark) {
    return search(
        database, designId, indexName, SearchOptions.createDefault(text, limit), bookmark, null);
  }

  /**
   * Searches one shard for the documents of a partition, or else all. The cursor of the result
   * retains documents in {@code spool}.
   */
  public CompletableFuture<SearchHits> search(
      DatabaseInfo database,
      String designId,
      String indexName,
      SearchOptions options,
      @Nullable Bookmark bookmark,
      @Nullable RowSpool spool) {
    return queryIndex(
        database,
        designId,
        indexName,
        IndexDefinition.Type.TEXT,
        options.partition() != null,
        index ->
            ServingIndex.prepareSearch(
                    metadata.getCurrent().getCurrentState(database),
                    index,
                    bookmark,
                    serving ->
                        new CorrectingSearch(
                            serving,
                            options,
                            bookmark,
                            (corrected, start) ->
                                new SearchCoordinator(
                                    fanOut,
                                    createSupersededRowFilter(),
                                    spool,
                                    database,
                                    serving,
                                    corrected,
                                    start)))
                .run());
  }

  /**
   * Returns a reader with its first page. Fails with status 404 unless {@code designId} defines the
   * view.
   */
  public CompletableFuture<ViewReader> openView(
      DatabaseInfo database,
      String designId,
      String name,
      ViewOptions options,
      LongFunction<CompletableFuture<Void>> reserveMemory) {
    return queryIndex(
        database,
        designId,
        name,
        IndexDefinition.Type.VIEW,
        options.partition() != null,
        index -> {
          ViewReader reader =
              new ViewReader(
                  fanOut, scripts, synchronizer, metadata, database, index, options, reserveMemory);
          return reader.readPage().thenApply(_ -> reader);
        });
  }

  private <T> CompletableFuture<T> queryIndex(
      DatabaseInfo database,
      String designId,
      String name,
      IndexDefinition.Type type,
      boolean isInPartition,
      Function<IndexDefinition, CompletableFuture<T>> startQuery) {
    IndexDefinition cached = IndexSynchronizer.findIndex(database, designId, name, type);
    CompletableFuture<IndexDefinition> resolved =
        isInPartition
            ? synchronizer.resolvePartitionIndex(database, designId, name, type)
            : synchronizer.resolveIndex(database, designId, name, type);
    if (cached == null) {
      return resolved.thenCompose(startQuery);
    }
    // The cached definition is almost always current, so its query runs during the quorum read.
    CompletableFuture<T> query = CompletableFuture.completedFuture(cached).thenCompose(startQuery);
    return resolved.thenCompose(index -> index.equals(cached) ? query : startQuery.apply(index));
  }

  /** Completes once the metadata has the indexes of the design document {@code designId}. */
  public CompletableFuture<?> synchronizeIndexes(DatabaseInfo database, String designId) {
    return synchronizer.confirmIndexes(database, designId);
  }

  /** Describes the text index that {@link #search} would use. */
  public CompletableFuture<IndexInfo> readIndexInfo(
      DatabaseInfo database, String designId, String indexName) {
    return synchronizer
        .resolveIndex(database, designId, indexName, IndexDefinition.Type.TEXT)
        .thenCompose(index -> readIndexInfo(database, index));
  }

  public CompletableFuture<IndexInfo> readIndexInfo(DatabaseInfo database, IndexDefinition index) {
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                IndexInfoEvaluator.METHOD,
                ShardQuery.getAllShards(database),
                _ -> index.id()))
        .thenApply(
            answers ->
                answers.stream()
                    .map(ShardQuery.Answer::result)
                    .reduce(IndexInfo.EMPTY, IndexInfo::addInfo));
  }

  /** Plans {@code request}. Fails with status 400 if no index can answer it as requested. */
  public CompletableFuture<FindReader> openFind(DatabaseInfo database, FindRequest request) {
    return PartialIndexes.applyFilter(synchronizer, database, request)
        .thenCompose(filtered -> openFindReader(database, filtered));
  }

  private SupersededRowFilter createSupersededRowFilter() {
    return new SupersededRowFilter(
        fanOut, synchronizer, metadata, new RuleMatchReader(fanOut)::readMatches);
  }

  private CompletableFuture<FindReader> openFindReader(DatabaseInfo database, FindRequest request) {
    SupersededRowFilter filter = createSupersededRowFilter();
    // The cached metadata may lack an index that was just created through another node.
    return CompletableFuture.completedFuture(database)
        .thenApply(cached -> new FindReader(fanOut, watcher, filter, cached, request))
        .exceptionallyCompose(
            _ ->
                metadata
                    .readLatest()
                    .thenApply(
                        state -> {
                          DatabaseInfo latest = state.databases().get(database.name());
                          return new FindReader(
                              fanOut,
                              watcher,
                              filter,
                              latest != null && latest.id() == database.id() ? latest : database,
                              request);
                        }));
  }

  public String computeInstanceStartTime(DatabaseInfo database) {
    return metadata.getCurrent().computeInstanceStartTime(database);
  }

  public CompletableFuture<DatabaseSummary> readSummary(DatabaseInfo database) {
    return readShardSummaries(database).thenApply(summaries -> sumSummaries(database, summaries));
  }

  /** From feature level 7, its counts omit the documents whose reads a legal hold blocks. */
  public CompletableFuture<DatabaseSummary> readVisibleSummary(DatabaseInfo database) {
    if (!database.getHolds().blocksReads()
        || !metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      return readSummary(database);
    }
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                VisibleSummaryEvaluator.METHOD,
                ShardQuery.getAllShards(database),
                _ -> new SummaryEvaluator.Parameters()))
        .thenApply(answers -> answers.stream().flatMap(answer -> answer.result().stream()).toList())
        .thenApply(summaries -> sumSummaries(database, summaries));
  }

  private static DatabaseSummary sumSummaries(DatabaseInfo database, List<ShardSummary> summaries) {
    return new DatabaseSummary(
        summaries.stream().mapToLong(ShardSummary::documentCount).sum(),
        summaries.stream().mapToLong(ShardSummary::deletedCount).sum(),
        createHeadToken(database, summaries).format(),
        DatabaseSummary.computePurgeToken(database, summaries),
        summaries.stream().mapToLong(ShardSummary::liveBytes).sum());
  }

  /** Returns up to {@code limit} of the purge records that the answering copies still retain. */
  public CompletableFuture<List<PurgeInfo>> readPurgeInfos(DatabaseInfo database, int limit) {
    return fanOut
        .run(
            new ShardQuery<>(
                database, PurgeLogEvaluator.METHOD, ShardQuery.getAllShards(database), _ -> limit))
        .thenApply(
            answers ->
                answers.stream().flatMap(answer -> answer.result().stream()).limit(limit).toList());
  }

  /** Returns a subset of {@code keys} that has every one with a saved purge. */
  public CompletableFuture<Set<DocumentKey>> selectPurgeCandidates(
      DatabaseInfo database, List<DocumentKey> keys) {
    ChangeFilter filter = ChangeFilter.createForKeys(keys);
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                PurgeCandidatesEvaluator.METHOD,
                filter.getShards(database),
                shards ->
                    Objects.requireNonNull(
                        filter.restrictTo(shards, database.getShardCount()).keys())))
        .thenApply(
            answers ->
                answers.stream()
                    .flatMap(answer -> answer.result().stream())
                    .collect(Collectors.toSet()));
  }

  /** Returns the position after the saved changes of each shard, in shard order. */
  public CompletableFuture<List<ShardPosition>> readHeads(DatabaseInfo database, int copyIndex) {
    return watcher
        .readSummaries(database, ShardQuery.getAllShards(database), copyIndex)
        .thenApply(
            summaries ->
                summaries.stream()
                    .sorted(Comparator.comparingInt(ShardSummary::shard))
                    .map(ShardSummary::head)
                    .toList());
  }

  /** Returns the next page of the stored states of one shard. */
  public CompletableFuture<StateScan.Page> readStates(
      DatabaseInfo database, int shard, StateScan.Request request) {
    BitSet shards = new BitSet();
    shards.set(shard);
    int copyIndex =
        Math.clamp(
            request.cursor().copyIndex(),
            ShardQuery.ANY_COPY,
            database.placement().get(shard).size() - 1);
    return fanOut
        .run(new ShardQuery<>(database, StateScan.METHOD, shards, _ -> request, _ -> copyIndex))
        .thenApply(answers -> answers.getFirst().result());
  }

  /** Completes once every reachable copy has started; fails with status 503 if there is none. */
  public CompletableFuture<Void> startCompaction(DatabaseInfo database) {
    return callCompactors(database, true)
        .thenAccept(
            hasStarted -> {
              if (hasStarted.contains(false)) {
                throw DatabaseException.createUnavailable("Some shards have no reachable copy.");
              }
            });
  }

  /** Returns whether a reachable copy still runs a compaction of {@link #startCompaction}. */
  public CompletableFuture<Boolean> isCompacting(DatabaseInfo database) {
    return callCompactors(database, false).thenApply(isRunning -> isRunning.contains(true));
  }

  CompletableFuture<Boolean> hasIndexBacklog(DatabaseInfo database, int copyIndex) {
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                BulkThrottle.METHOD,
                ShardQuery.getAllShards(database),
                _ -> new BulkThrottle.Parameters(),
                _ -> copyIndex))
        .thenApply(answers -> answers.stream().anyMatch(ShardQuery.Answer::result));
  }

  private CompletableFuture<List<Boolean>> callCompactors(
      DatabaseInfo database, boolean startsCompaction) {
    return Futures.collectAll(
        fanOut.mapWorkers(
            database,
            ShardQuery.getAllShards(database),
            (worker, shards) -> worker.callCompactors(database, shards, startsCompaction)));
  }

  private CompletableFuture<List<ShardSummary>> readShardSummaries(DatabaseInfo database) {
    return watcher.readSummaries(database, ShardQuery.getAllShards(database), ShardQuery.ANY_COPY);
  }

  private static ChangeToken createHeadToken(DatabaseInfo database, List<ShardSummary> summaries) {
    ShardPosition[] positions = new ShardPosition[database.getShardCount()];
    summaries.forEach(summary -> positions[summary.shard()] = summary.head());
    return new ChangeToken(database, positions);
  }
}
