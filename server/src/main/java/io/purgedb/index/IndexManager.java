package io.purgedb.index;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.index.analysis.IdAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.analysis.PartitionEntryAnalyzer;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.analysis.TombstoneAnalyzer;
import io.purgedb.index.feed.AuditReader;
import io.purgedb.index.feed.IndexCheckpoint;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.search.CatchUp;
import io.purgedb.index.search.GroupSearch;
import io.purgedb.index.search.IdPage;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.IdScan;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.segment.DirectoryEraser;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.LocationTable;
import io.purgedb.index.segment.PartSet;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.index.view.ViewAnalyzer;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.index.view.ViewPage;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.index.view.ViewScanner;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.rule.TermCondition;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.RoundRobin;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.script.ScriptQueue;
import io.purgedb.script.process.ScriptProcessPool;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes of one worker's shard copies. The copies of a database share each text index, in the
 * directory {@code <database id>-<index id>}; the first copies of their shards, which searches
 * prefer, have the suffix {@code -first}. An index in term order has one copy, and the directory
 * {@code <shard>-<index id>}. A query fails with status 503 if this worker lacks the index or the
 * index cannot answer now.
 */
public final class IndexManager {
  private record CopyLookup(
      List<ShardStore> copies, long indexId, List<@Nullable FedCopy> results) {}

  /** The index id of the id-order index that every copy has. */
  public static final long ID_INDEX = IndexCheckpoint.ID_INDEX;

  /** The index id of the index with a {@link FieldAnalyzer}. */
  public static final long FIELD_INDEX = IndexCheckpoint.FIELD_INDEX;

  /** Bounds the terms and the results of {@link #findCandidates}. */
  private static final int MAX_LOOKUP_COUNT = 1 << 14;

  private static final int MIN_IDLE_POLL_COUNT = 1024;
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexManager.class);

  private final IndexResources resources;
  private final Path directory;
  private final DirectoryEraser eraser;
  private final ScriptQueue scripts;
  private final ViewScanner viewScanner;
  private final Map<Path, ManagedIndex> indexesByPath = new LinkedHashMap<>();
  private final Map<ShardStore, List<FedCopy>> indexesByCopy = new LinkedHashMap<>();
  private final Map<ShardStore, List<IndexDefinition>> definitionsByCopy = new HashMap<>();
  private final Map<ShardStore, FieldAnalyzer> fieldAnalyzersByCopy = new HashMap<>();
  private @Nullable CopyLookup lastLookup;
  private @Nullable CatchUp lastCatchUp;

  /** The new and the changing indexes, which every poll includes. */
  private Set<ManagedIndex> activeIndexes = new LinkedHashSet<>();

  private final RoundRobin<ManagedIndex> allIndexes = new RoundRobin<>(indexesByPath::values);
  private long nextIdlePollNanos;
  private boolean isStarted;
  private boolean isClosed;

  public IndexManager(EventLoop loop, FileSystem fileSystem, Path directory, IndexConfig config) {
    this.resources = new IndexResources(loop, fileSystem, config);
    this.directory = directory;
    nextIdlePollNanos = loop.getNanos();
    this.eraser = new DirectoryEraser(resources);
    this.scripts = new ScriptQueue(loop, ScriptProcessPool.INSTANCE);
    this.viewScanner = new ViewScanner(resources, scripts, this::rebuildCopies);
  }

  public ScriptQueue getScripts() {
    return scripts;
  }

  /**
   * Sets the field index that the next update of {@code copy} opens or builds. With null, it erases
   * that index.
   */
  public void setFieldAnalyzer(ShardStore copy, @Nullable FieldAnalyzer analyzer) {
    fieldAnalyzersByCopy.compute(copy, (_, _) -> analyzer);
    if (hasIndex(copy, FIELD_INDEX) != (analyzer != null)) {
      definitionsByCopy.remove(copy);
    }
  }

  public boolean hasIndex(ShardStore copy, long indexId) {
    return findCopy(copy, indexId) != null;
  }

  /**
   * Drops the unfinished field indexes until the next {@link #setCopies}. On a full disk, they
   * would retain purge records forever.
   */
  public void cancelFieldIndexBuilds() {
    for (ShardStore copy : List.copyOf(indexesByCopy.keySet())) {
      FedCopy fed = findCopy(copy, FIELD_INDEX);
      if (fed != null
          && fed.feeder().getState() != IndexStatus.State.READY
          && fed.member().isStalled()) {
        removeCopy(fed);
        copy.getPurgeLog()
            .removeCheckpoint(
                PurgeCheckpoint.INDEX_PREFIX + IndexCheckpoint.formatIndexId(FIELD_INDEX));
      }
    }
  }

  /**
   * Opens or builds the id-order index and the defined indexes of each of {@code copies}, and
   * erases all others. A copy that is no longer listed is not used again, so it may be dropped at
   * once.
   *
   * @param isFirstCopy whether a copy has index 0 in its shard's placement
   */
  public void setCopies(
      Map<ShardStore, List<IndexDefinition>> copies, Predicate<ShardStore> isFirstCopy) {
    if (isClosed) {
      return;
    }
    for (ShardStore copy : List.copyOf(indexesByCopy.keySet())) {
      if (!copies.containsKey(copy)) {
        removeIndexes(copy);
      }
    }
    updateCopies(copies, isFirstCopy);
  }

  /** Erases the indexes of {@code copy}, which is not used again. */
  public void removeIndexes(ShardStore copy) {
    List<FedCopy> indexes = indexesByCopy.remove(copy);
    if (indexes != null) {
      List.copyOf(indexes).forEach(this::removeCopy);
    }
    definitionsByCopy.remove(copy);
    fieldAnalyzersByCopy.remove(copy);
  }

  /** As {@link #setCopies}, which must have run once, but keeps the other copies. */
  public void updateCopies(
      Map<ShardStore, List<IndexDefinition>> copies, Predicate<ShardStore> isFirstCopy) {
    if (isClosed) {
      return;
    }
    copies.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(definitionsByCopy.get(entry.getKey())))
        .sorted(Comparator.comparing(entry -> entry.getKey().getShard()))
        .forEach(
            entry ->
                setDefinitions(entry.getKey(), entry.getValue(), isFirstCopy.test(entry.getKey())));
    definitionsByCopy.putAll(copies);
    if (!isStarted) {
      isStarted = true;
      eraser.eraseUnused(directory, indexesByPath::containsKey);
      resources.loop.execute(WorkClass.MAINTENANCE, this::pollIndexes);
    }
  }

  private void setDefinitions(
      ShardStore copy, List<IndexDefinition> definitions, boolean isFirstCopy) {
    Map<Long, Analyzer> analyzers = new LinkedHashMap<>();
    analyzers.put(ID_INDEX, IdAnalyzer.INSTANCE);
    FieldAnalyzer fieldAnalyzer = fieldAnalyzersByCopy.get(copy);
    if (fieldAnalyzer != null) {
      analyzers.put(FIELD_INDEX, fieldAnalyzer);
    }
    boolean isPartitioned = definitions.contains(IndexDefinition.TOMBSTONES);
    for (IndexDefinition definition : definitions) {
      if (isPartitioned && PartitionEntryAnalyzer.appliesTo(definition)) {
        analyzers.put(
            PartitionEntryAnalyzer.getIndexId(definition.id()),
            new PartitionEntryAnalyzer(definition.fields()));
      }
      analyzers.computeIfAbsent(
          definition.id(),
          _ ->
              switch (definition.type()) {
                case TEXT -> new TextAnalyzer(definition);
                case JSON, PARTIAL_JSON ->
                    ElementAnalyzer.hasElementPath(definition.fields())
                        ? new ElementAnalyzer(definition.fields())
                        : new JsonAnalyzer(definition.fields());
                case TOMBSTONES -> TombstoneAnalyzer.INSTANCE;
                case VIEW ->
                    new ViewAnalyzer(
                        ViewDefinition.parseFields(definition.fields()),
                        copy.getShard().databaseId(),
                        isPartitioned,
                        scripts);
                case VALIDATION, SCRIPT_VALIDATION -> null;
              });
    }
    Set<String> keptIds =
        analyzers.keySet().stream().map(IndexCheckpoint::formatIndexId).collect(Collectors.toSet());
    for (FedCopy fed : List.copyOf(indexesByCopy.computeIfAbsent(copy, _ -> new ArrayList<>()))) {
      if (analyzers.remove(fed.index().indexId) == null) {
        removeCopy(fed);
      }
    }
    IndexCheckpoint.removeOthers(copy, keptIds);
    analyzers.forEach((indexId, analyzer) -> addCopy(copy, indexId, analyzer, isFirstCopy, false));
  }

  private void addCopy(
      ShardStore copy, long indexId, Analyzer analyzer, boolean isFirstCopy, boolean isRebuild) {
    long databaseId = copy.getShard().databaseId();
    String owner = analyzer.isOrderedByTerm() ? copy.getShard().toString() : "" + databaseId;
    boolean isSeparate =
        isFirstCopy
            && !analyzer.isOrderedByTerm()
            && IndexCheckpoint.trySeparate(copy, indexId, isRebuild);
    Path path =
        directory.resolve(
            owner + "-" + IndexCheckpoint.formatIndexId(indexId) + (isSeparate ? "-first" : ""));
    ManagedIndex index = indexesByPath.get(path);
    if (index == null) {
      index = new ManagedIndex(resources, databaseId, indexId, analyzer, path, this::rebuildCopies);
      indexesByPath.put(path, index);
      resources.haltOnFailure(eraser.awaitErasure(path).thenRun(index::open));
    }
    FedCopy fed = index.addCopy(copy, isFirstCopy, isRebuild);
    Objects.requireNonNull(indexesByCopy.get(copy)).add(fed);
    lastLookup = null;
    activeIndexes.add(index);
    fed.feeder().open();
  }

  /** Removes a copy from its index, and drops the index with its last copy. */
  private void removeCopy(FedCopy fed) {
    activeIndexes.add(fed.index());
    lastLookup = null;
    lastCatchUp = null;
    ManagedIndex index = fed.index();
    indexesByCopy.getOrDefault(fed.member().copy, new ArrayList<>()).remove(fed);
    if (index.copies.equals(List.of(fed))) {
      indexesByPath.remove(index.segments.getPath());
      eraser.eraseDirectory(index.segments.getPath(), index::drop);
      index.copies.clear();
    } else if (index.copies.remove(fed)) {
      fed.feeder().close();
      index.scheduleEarlyErasure();
    }
  }

  private void rebuildCopies(List<FedCopy> copies, String reason) {
    copies.forEach(this::removeCopy);
    for (FedCopy fed : copies) {
      ShardStore copy = fed.member().copy;
      long indexId = fed.index().indexId;
      // The callbacks of the failed queries may have rebuilt the copy already.
      if (indexesByCopy.containsKey(copy) && findCopy(copy, indexId) == null) {
        LOGGER.warn("Rebuilding index {} of shard {}: {}", indexId, copy.getShard(), reason);
        addCopy(copy, indexId, fed.index().analyzer, fed.member().isFirstCopy, true);
      }
    }
  }

  /** Completes when the index reflects the copy's state as of the call, and that is synced. */
  public CompletableFuture<Void> awaitCurrent(ShardStore copy, long indexId) {
    FedCopy fed = findCopy(copy, indexId);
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
    List<@Nullable FedCopy> searched = findCopies(copies, request.indexId());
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
    FedCopy fed = findCopy(copy, FIELD_INDEX);
    Query query =
        fed == null || condition.streamTerms().skip(MAX_LOOKUP_COUNT).findAny().isPresent()
            ? null
            : ((FieldAnalyzer) fed.index().analyzer).createQuery(condition);
    if (query == null) {
      return CompletableFuture.completedFuture(null);
    }
    return search(
            List.of(copy),
            SearchRequest.createInKeyOrder(FIELD_INDEX, query, null, MAX_LOOKUP_COUNT))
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
    return scanEntries(copy, ID_INDEX, range, limit);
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
    FedCopy fed = findCopy(copy, request.indexId());
    return fed == null
        ? refuseMissingIndex(copy, request.indexId())
        : viewScanner.scanView(fed, request, ticket, isUnreadable);
  }

  private <P, T> CompletableFuture<T> runScan(
      ShardStore copy,
      long indexId,
      Function<SegmentIndex, CompletableFuture<P>> scan,
      Function<P, T> converter) {
    FedCopy fed = findCopy(copy, indexId);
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
    FedCopy fed = findCopy(copy, indexId);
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

  /**
   * Completes when no index file of the database holds what was purged or superseded before the
   * call. It rewrites one index at a time, to bound the extra disk space and load, and continues
   * after a failure.
   */
  public CompletableFuture<Void> compact(long databaseId) {
    return rewriteIndexes(databaseId, ManagedIndex::compact);
  }

  /**
   * As {@link #compact}, for only the segments with a removed copy or with a former state of the
   * given documents.
   */
  public CompletableFuture<Void> eraseFormerStates(
      long databaseId, Map<ShardId, IntSet> ordinalsByShard) {
    return rewriteIndexes(databaseId, index -> index.eraseFormerStates(ordinalsByShard));
  }

  private CompletableFuture<Void> rewriteIndexes(
      long databaseId, Function<ManagedIndex, CompletableFuture<Void>> rewrite) {
    List<CompletableFuture<Void>> passes = new ArrayList<>();
    TaskLimiter limiter = new TaskLimiter(1);
    for (ManagedIndex index : List.copyOf(indexesByPath.values())) {
      if (index.databaseId == databaseId) {
        passes.add(limiter.submitTask(() -> rewrite.apply(index)));
      }
    }
    return Futures.awaitAll(passes).thenCompose(_ -> eraser.awaitAll());
  }

  /** Returns how far the oldest complete erasure pass lies beyond the erasure deadline, or 0. */
  public long getErasureOverdueNanos() {
    long earliestAllowedNanos = resources.loop.getNanos() - resources.config.erasureDeadlineNanos();
    return indexesByPath.values().stream()
        .mapToLong(index -> earliestAllowedNanos - index.erasedAtNanos)
        .reduce(0, Math::max);
  }

  /** Returns whether bulk writes to {@code copies} should wait for their indexes to catch up. */
  public boolean hasBacklog(List<ShardStore> copies) {
    long backlogBytes = 0;
    for (ShardStore copy : copies) {
      for (FedCopy fed : indexesByCopy.getOrDefault(copy, List.of())) {
        backlogBytes += fed.feeder().startBacklog();
      }
    }
    return backlogBytes > resources.config.bufferBudgetBytes() / 4;
  }

  public @Nullable IndexStatus findStatus(ShardStore copy, long indexId) {
    FedCopy fed = findCopy(copy, indexId);
    if (fed == null) {
      return null;
    }
    PartSet parts = fed.index().segments.parts;
    LocationTable locations = fed.member().locations;
    int copyCount = fed.index().copies.size();
    return new IndexStatus(
        fed.feeder().getState(),
        fed.feeder().estimatePendingCount(),
        fed.feeder().getPosition().updateSequence(),
        fed.feeder().getPosition().purgeSequence(),
        locations.getCount(),
        parts.segments.size(),
        fed.index().segments.getDiskSizeBytes() / copyCount,
        parts.getHeapSizeBytes() / copyCount + locations.getHeapSizeBytes());
  }

  /** Stops all work and closes the files. Call it before closing the store. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    List<ManagedIndex> indexes = List.copyOf(indexesByPath.values());
    indexesByPath.clear();
    indexesByCopy.clear();
    lastLookup = null;
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    tasks.add(eraser.close());
    indexes.forEach(index -> tasks.add(index.close()));
    return Futures.awaitAll(tasks);
  }

  private void pollIndexes() {
    long nowNanos = resources.loop.getNanos();
    Set<ManagedIndex> indexes = activeIndexes;
    activeIndexes = new LinkedHashSet<>();
    if (nowNanos - nextIdlePollNanos >= 0) {
      IndexConfig config = resources.config;
      nextIdlePollNanos = nowNanos + config.batchIntervalNanos();
      // A pass over all indexes takes at most a sixtieth of the erasure deadline.
      long pollCount =
          Math.max(1, config.erasureDeadlineNanos() / 60 / config.batchIntervalNanos());
      indexes.addAll(
          allIndexes.takeElements(
              (int) Math.max(MIN_IDLE_POLL_COUNT, Math.ceilDiv(indexesByPath.size(), pollCount))));
    }
    pollRemaining(indexes.iterator());
  }

  private void pollRemaining(Iterator<ManagedIndex> indexes) {
    EventLoop loop = resources.loop;
    long nowNanos = loop.getNanos();
    while (!isClosed && indexes.hasNext()) {
      ManagedIndex index = indexes.next();
      if (index.pollWork(nowNanos)) {
        activeIndexes.add(index);
      }
      if (loop.shouldYield()) {
        loop.execute(() -> pollRemaining(indexes));
        return;
      }
    }
    if (!isClosed) {
      loop.schedule(resources.config.pollIntervalNanos(), this::pollIndexes);
    }
  }

  /** Consecutive searches name the same copies, so the last result is kept. */
  private List<@Nullable FedCopy> findCopies(List<ShardStore> copies, long indexId) {
    CopyLookup lookup = lastLookup;
    if (lookup == null || lookup.indexId != indexId || !lookup.copies.equals(copies)) {
      @Nullable FedCopy[] found = new FedCopy[copies.size()];
      for (int position = 0; position < found.length; position++) {
        found[position] = findCopy(copies.get(position), indexId);
      }
      lookup = new CopyLookup(new ArrayList<>(copies), indexId, Arrays.asList(found));
      lastLookup = lookup;
    }
    return lookup.results;
  }

  private @Nullable FedCopy findCopy(ShardStore copy, long indexId) {
    for (FedCopy fed : indexesByCopy.getOrDefault(copy, List.of())) {
      if (fed.index().indexId == indexId) {
        return fed;
      }
    }
    return null;
  }
}
