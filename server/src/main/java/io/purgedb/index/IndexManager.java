package io.purgedb.index;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.index.feed.CopyFeeders;
import io.purgedb.index.feed.IndexCheckpoint;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.feed.SegmentPeers;
import io.purgedb.index.segment.DirectoryEraser;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.LocationTable;
import io.purgedb.index.segment.PartSet;
import io.purgedb.index.view.ViewScanner;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.script.ScriptQueue;
import io.purgedb.script.process.ScriptProcessPool;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, rebuilds and drops the indexes of one worker's shard copies. The copies of a database
 * share each text index, in the directory {@code <database id>-<index id>}; the first copies of
 * their shards, which searches prefer, have the suffix {@code -first}. An index in term order has
 * one copy, and the directory {@code <shard>-<index id>}.
 */
public final class IndexManager {

  /** The index id of the id-order index that every copy has. */
  public static final long ID_INDEX = IndexCheckpoint.ID_INDEX;

  /** The index id of the index with a {@link FieldAnalyzer}. */
  public static final long FIELD_INDEX = IndexCheckpoint.FIELD_INDEX;

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexManager.class);

  private final IndexResources resources;
  private final Path directory;
  private final DirectoryEraser eraser;
  private final ScriptQueue scripts;
  private final IndexTable table = new IndexTable();
  private final IndexQueries queries;
  private final IndexErasure erasure;
  private final IndexPoller poller;
  private final Map<ShardStore, List<IndexDefinition>> definitionsByCopy = new HashMap<>();
  private final Map<ShardStore, FieldAnalyzer> fieldAnalyzersByCopy = new HashMap<>();

  private @Nullable SegmentPeers peers;
  private boolean isStarted;
  private boolean isClosed;

  public IndexManager(EventLoop loop, FileSystem fileSystem, Path directory, IndexConfig config) {
    this.resources = new IndexResources(loop, fileSystem, config);
    this.directory = directory;
    this.eraser = new DirectoryEraser(resources);
    this.scripts = new ScriptQueue(loop, ScriptProcessPool.INSTANCE);
    this.queries =
        new IndexQueries(
            resources, table, new ViewScanner(resources, scripts, this::rebuildCopies));
    this.erasure = new IndexErasure(resources, table, eraser);
    this.poller = new IndexPoller(resources, table);
  }

  /** Lets the indexes exchange segments with other copies. Call it before {@link #setCopies}. */
  public void enableSegmentTransfer(SegmentPeers segmentPeers) {
    peers = segmentPeers;
    new SegmentSender(resources, table, segmentPeers).registerMethods();
  }

  /** Returns the number of documents that the indexes have taken in segments of other copies. */
  public long getImportedDocumentCount() {
    return resources.importedDocumentCount;
  }

  public IndexQueries getQueries() {
    return queries;
  }

  public IndexErasure getErasure() {
    return erasure;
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
    return table.findCopy(copy, indexId) != null;
  }

  /**
   * Drops the unfinished field indexes until the next {@link #setCopies}. On a full disk, they
   * would retain purge records forever.
   */
  public void cancelFieldIndexBuilds() {
    for (ShardStore copy : List.copyOf(table.indexesByCopy.keySet())) {
      FedCopy fed = table.findCopy(copy, FIELD_INDEX);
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
    for (ShardStore copy : List.copyOf(table.indexesByCopy.keySet())) {
      if (!copies.containsKey(copy)) {
        removeIndexes(copy);
      }
    }
    updateCopies(copies, isFirstCopy);
  }

  /** Erases the indexes of {@code copy}, which is not used again. */
  public void removeIndexes(ShardStore copy) {
    List<FedCopy> indexes = table.indexesByCopy.remove(copy);
    table.feedersByCopy.remove(copy);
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
      eraser.eraseUnused(directory, table.indexesByPath::containsKey);
      poller.start();
    }
  }

  private void setDefinitions(
      ShardStore copy, List<IndexDefinition> definitions, boolean isFirstCopy) {
    Map<Long, Analyzer> analyzers =
        IndexAnalyzers.createAnalyzers(
            copy.getShard().databaseId(), definitions, fieldAnalyzersByCopy.get(copy), scripts);
    Set<String> keptIds =
        analyzers.keySet().stream().map(IndexCheckpoint::formatIndexId).collect(Collectors.toSet());
    for (FedCopy fed :
        List.copyOf(table.indexesByCopy.computeIfAbsent(copy, _ -> new ArrayList<>()))) {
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
    ManagedIndex index = table.indexesByPath.get(path);
    if (index == null) {
      index = new ManagedIndex(resources, databaseId, indexId, analyzer, path, this::rebuildCopies);
      table.indexesByPath.put(path, index);
      resources.haltOnFailure(eraser.awaitErasure(path).thenRun(index::open));
    }
    CopyFeeders feeders = table.feedersByCopy.computeIfAbsent(copy, this::createFeeders);
    FedCopy fed = index.addCopy(copy, feeders, isFirstCopy, isRebuild);
    Objects.requireNonNull(table.indexesByCopy.get(copy)).add(fed);
    table.invalidateLookup();
    poller.markActive(index);
    fed.feeder().open();
  }

  private CopyFeeders createFeeders(ShardStore copy) {
    CopyFeeders feeders = new CopyFeeders(resources, peers);
    copy.setWriteListener(feeders);
    return feeders;
  }

  /** Removes a copy from its index, and drops the index with its last copy. */
  private void removeCopy(FedCopy fed) {
    poller.markActive(fed.index());
    table.invalidateLookup();
    queries.invalidateCatchUp();
    ManagedIndex index = fed.index();
    table.indexesByCopy.getOrDefault(fed.member().copy, new ArrayList<>()).remove(fed);
    if (index.copies.equals(List.of(fed))) {
      table.indexesByPath.remove(index.segments.getPath());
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
      if (table.indexesByCopy.containsKey(copy) && table.findCopy(copy, indexId) == null) {
        LOGGER.warn("Rebuilding index {} of shard {}: {}", indexId, copy.getShard(), reason);
        addCopy(copy, indexId, fed.index().analyzer, fed.member().isFirstCopy, true);
      }
    }
  }

  /** Returns whether bulk writes to {@code copies} should wait for their indexes to catch up. */
  public boolean hasBacklog(List<ShardStore> copies) {
    long backlogBytes = 0;
    for (ShardStore copy : copies) {
      for (FedCopy fed : table.indexesByCopy.getOrDefault(copy, List.of())) {
        backlogBytes += fed.feeder().startBacklog();
      }
    }
    return backlogBytes > resources.config.bufferBudgetBytes() / 4;
  }

  /** Returns the changes that the index with {@code checkpointName} has left to build, or 0. */
  public long countPendingBuildChanges(ShardStore copy, String checkpointName) {
    return table.indexesByCopy.getOrDefault(copy, List.of()).stream()
        .filter(fed -> fed.feeder().getState() != IndexStatus.State.READY)
        .filter(
            fed ->
                checkpointName.equals(
                    PurgeCheckpoint.INDEX_PREFIX
                        + IndexCheckpoint.formatIndexId(fed.index().indexId)))
        .mapToLong(fed -> fed.feeder().estimateBuildCount())
        .sum();
  }

  public @Nullable IndexStatus findStatus(ShardStore copy, long indexId) {
    FedCopy fed = table.findCopy(copy, indexId);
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

  /** Returns the heap size of the cached parts of the text segments. */
  public long getCacheSizeBytes() {
    return resources.getCacheSizeBytes();
  }

  /** Stops all work and closes the files. Call it before closing the store. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    poller.close();
    List<ManagedIndex> indexes = List.copyOf(table.indexesByPath.values());
    table.indexesByPath.clear();
    table.indexesByCopy.clear();
    table.feedersByCopy.clear();
    table.invalidateLookup();
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    tasks.add(eraser.close());
    indexes.forEach(index -> tasks.add(index.close()));
    return Futures.awaitAll(tasks);
  }
}
