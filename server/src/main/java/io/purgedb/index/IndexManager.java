package io.purgedb.index;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.FileSystem;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes of one worker's shard copies. Each has the directory {@code <shard>-<index id>}. A
 * query fails with status 503 if this worker lacks the index or the index cannot answer now.
 */
public final class IndexManager {
  /** The index id of the id-order index that every copy has. */
  public static final long ID_INDEX = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexManager.class);

  private final IndexResources resources;
  private final Path directory;
  private final DirectoryEraser eraser;
  private final Map<ShardStore, List<ManagedIndex>> indexesByCopy = new LinkedHashMap<>();
  private boolean isStarted;
  private boolean isClosed;

  public IndexManager(EventLoop loop, FileSystem fileSystem, Path directory, IndexConfig config) {
    this.resources = new IndexResources(loop, fileSystem, config);
    this.directory = directory;
    this.eraser = new DirectoryEraser(resources);
  }

  /**
   * Opens or builds the id-order index and the text indexes of each of {@code copies}, and erases
   * all others. A copy that is no longer listed is not used again, so it may be dropped at once.
   */
  public void setCopies(Map<ShardStore, List<IndexDefinition>> copies) {
    if (isClosed) {
      return;
    }
    for (ShardStore copy : List.copyOf(indexesByCopy.keySet())) {
      if (!copies.containsKey(copy)) {
        Objects.requireNonNull(indexesByCopy.remove(copy)).forEach(ManagedIndex::dropIndex);
      }
    }
    copies.entrySet().stream()
        .sorted(Comparator.comparing(entry -> entry.getKey().getShard()))
        .forEach(entry -> setDefinitions(entry.getKey(), entry.getValue()));
    if (!isStarted) {
      isStarted = true;
      eraser.eraseUnused(
          directory, path -> listIndexes().stream().anyMatch(index -> index.path.equals(path)));
      pollIndexes();
    }
  }

  private void setDefinitions(ShardStore copy, List<IndexDefinition> definitions) {
    Map<Long, Analyzer> analyzers = new LinkedHashMap<>();
    analyzers.put(ID_INDEX, IdAnalyzer.INSTANCE);
    for (IndexDefinition definition : definitions) {
      if (definition.type() == IndexDefinition.Type.TEXT) {
        analyzers.put(definition.id(), new TextAnalyzer(definition.fields()));
      }
    }
    Set<String> keptIds =
        analyzers.keySet().stream().map(IndexCheckpoint::formatIndexId).collect(Collectors.toSet());
    List<ManagedIndex> indexes = indexesByCopy.computeIfAbsent(copy, ignored -> new ArrayList<>());
    for (ManagedIndex index : List.copyOf(indexes)) {
      if (analyzers.remove(index.indexId) == null) {
        indexes.remove(index);
        index.dropIndex();
      }
    }
    IndexCheckpoint.removeOthers(copy, keptIds);
    analyzers.forEach(
        (indexId, analyzer) -> {
          ManagedIndex index = new ManagedIndex(copy, indexId, analyzer, false);
          indexes.add(index);
          index.openIndex();
        });
  }

  /** Completes when the index reflects the copy's state as of the call, and that is synced. */
  public CompletableFuture<Void> awaitCurrent(ShardStore copy, long indexId) {
    return queryIndex(copy, indexId, index -> CompletableFuture.completedFuture(null));
  }

  /** Does {@link #awaitCurrent}, then returns up to {@code limit} hits after {@code afterKey}. */
  public CompletableFuture<SearchResult> search(
      ShardStore copy, long indexId, Query query, @Nullable DocumentKey afterKey, int limit) {
    return queryIndex(
        copy,
        indexId,
        index -> {
          long updateSequence = index.feeder.getPosition().updateSequence();
          TextSearch search = new TextSearch(copy, query, afterKey, limit, updateSequence);
          return index.finishQuery(search.searchParts(index.segments), search::createResult);
        });
  }

  /** Does {@link #awaitCurrent}, then returns the first {@code limit} ids of {@code range}. */
  public CompletableFuture<IdPage> scanIds(ShardStore copy, IdRange range, int limit) {
    return queryIndex(
        copy,
        ID_INDEX,
        index -> {
          IdScan scan = new IdScan(copy, range, limit);
          return index.finishQuery(scan.scanParts(index.segments), scan::createPage);
        });
  }

  private <T> CompletableFuture<T> queryIndex(
      ShardStore copy, long indexId, Function<ManagedIndex, CompletableFuture<T>> query) {
    ManagedIndex index = findIndex(copy, indexId);
    return index == null
        ? CompletableFuture.failedFuture(
            DatabaseException.createUnavailable(
                "this copy of shard " + copy.getShard() + " has no index " + indexId))
        : index.feeder.awaitCurrent(true).thenCompose(ignored -> query.apply(index));
  }

  /** Returns whether a text index of {@code definition} would match {@code document}. */
  public static boolean matches(IndexDefinition definition, Query query, Document document) {
    TermList terms = new TermList();
    if (!new TextAnalyzer(definition.fields()).analyze(document, terms)) {
      return false;
    }
    TextSearch.TermLookup<RuntimeException> lookup =
        term -> {
          for (int index = 0; index < terms.count; index++) {
            if (term.matchesTerm(
                terms.content.bytes, terms.offsets[index], terms.getLength(index))) {
              return DocumentSet.wrapSorted(new int[] {0}, 1);
            }
          }
          return DocumentSet.EMPTY;
        };
    return TextSearch.evaluateQuery(query, 1, lookup).countLive(new long[] {1}) == 1;
  }

  /** Completes when no index file of {@code copy} holds what was purged before the call. */
  public CompletableFuture<Void> compact(ShardStore copy) {
    return CompletableFuture.allOf(
            List.copyOf(indexesByCopy.getOrDefault(copy, List.of())).stream()
                .map(ManagedIndex::erasePurged)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(ignored -> eraser.awaitAll());
  }

  public @Nullable IndexStatus findStatus(ShardStore copy, long indexId) {
    ManagedIndex index = findIndex(copy, indexId);
    if (index == null) {
      return null;
    }
    PartSet parts = index.segments.parts;
    return new IndexStatus(
        index.feeder.getState(),
        index.feeder.estimatePendingCount(),
        index.feeder.getPosition().updateSequence(),
        index.feeder.getPosition().purgeSequence(),
        parts.countLiveDocuments(),
        parts.segments.size(),
        parts.segments.stream().mapToLong(segment -> segment.sizeBytes).sum(),
        parts.getHeapSizeBytes());
  }

  /** Stops all work and closes the files. Call it before closing the store. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    List<ManagedIndex> indexes = listIndexes();
    indexesByCopy.clear();
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    tasks.add(eraser.close());
    indexes.forEach(index -> tasks.add(index.closeIndex()));
    return CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
  }

  private void pollIndexes() {
    if (!isClosed) {
      long nowNanos = resources.loop.getNanos();
      listIndexes().forEach(index -> index.feeder.pollWork(nowNanos));
      resources.loop.schedule(resources.config.pollIntervalNanos(), this::pollIndexes);
    }
  }

  private List<ManagedIndex> listIndexes() {
    return indexesByCopy.values().stream().flatMap(List::stream).toList();
  }

  private @Nullable ManagedIndex findIndex(ShardStore copy, long indexId) {
    for (ManagedIndex index : indexesByCopy.getOrDefault(copy, List.of())) {
      if (index.indexId == indexId) {
        return index;
      }
    }
    return null;
  }

  /** One index from its opening until it is closed, dropped or replaced by a rebuild. */
  private final class ManagedIndex {
    final ShardStore copy;
    final long indexId;
    final Analyzer analyzer;
    final Path path;
    final SegmentIndex segments;
    final IndexFeeder feeder;
    private boolean isDropped;

    ManagedIndex(ShardStore copy, long indexId, Analyzer analyzer, boolean isRebuild) {
      this.copy = copy;
      this.indexId = indexId;
      this.analyzer = analyzer;
      path = directory.resolve(copy.getShard() + "-" + IndexCheckpoint.formatIndexId(indexId));
      segments = new SegmentIndex(resources, copy, analyzer, path, this::handleFailure);
      feeder = new IndexFeeder(resources, copy, indexId, segments, isRebuild, this::rebuildIndex);
    }

    void openIndex() {
      resources.haltOnFailure(eraser.awaitErasure(path).thenRun(feeder::open));
    }

    CompletableFuture<Void> closeIndex() {
      return feeder.close();
    }

    void dropIndex() {
      isDropped = true;
      eraser.eraseDirectory(path, feeder::close);
    }

    private void rebuildIndex(String reason) {
      LOGGER.warn("Rebuilding {}: {}", path, reason);
      ManagedIndex replacement = new ManagedIndex(copy, indexId, analyzer, true);
      indexesByCopy
          .getOrDefault(copy, new ArrayList<>())
          .replaceAll(index -> index.indexId == indexId ? replacement : index);
      dropIndex();
      replacement.openIndex();
    }

    private void handleFailure(Throwable failure) {
      feeder.handleFailure(failure);
    }

    /** Converts the segments' results on the event loop, while their ordinals are still valid. */
    <P, T> CompletableFuture<T> finishQuery(CompletableFuture<P> read, Function<P, T> converter) {
      if (read.isDone() && !read.isCompletedExceptionally()) {
        return read.thenApply(converter);
      }
      return read.handle(
          (partialResults, failure) -> {
            if (failure != null) {
              handleFailure(failure);
            }
            if (!feeder.checkValidity() || failure != null) {
              throw feeder.createRefusal();
            }
            return converter.apply(partialResults);
          });
    }

    /** A dropped index needs nothing more, because all its files are being erased. */
    CompletableFuture<Void> erasePurged() {
      return feeder
          .erasePurged()
          .exceptionally(
              failure -> {
                handleFailure(failure);
                if (isDropped) {
                  return null;
                }
                throw DatabaseException.unwrap(failure) instanceof IOException cause
                    ? DatabaseException.createUnavailable("cannot compact an index: " + cause)
                    : new CompletionException(DatabaseException.unwrap(failure));
              });
    }
  }
}
