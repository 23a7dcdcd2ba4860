package io.purgedb.index;

import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.segment.DirectoryEraser;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Rewrites the index files of an {@link IndexManager} on demand, to erase former states. */
public final class IndexErasure {
  private final IndexResources resources;
  private final IndexTable table;
  private final DirectoryEraser eraser;

  IndexErasure(IndexResources resources, IndexTable table, DirectoryEraser eraser) {
    this.resources = resources;
    this.table = table;
    this.eraser = eraser;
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

  /** Returns the size of the files that {@link #compact} may rewrite. */
  public long computeSizeBytes(long databaseId) {
    return table.indexesByPath.values().stream()
        .filter(index -> index.databaseId == databaseId)
        .mapToLong(index -> index.segments.parts.getDiskSizeBytes())
        .sum();
  }

  private CompletableFuture<Void> rewriteIndexes(
      long databaseId, Function<ManagedIndex, CompletableFuture<Void>> rewrite) {
    List<CompletableFuture<Void>> passes = new ArrayList<>();
    TaskLimiter limiter = new TaskLimiter(1);
    for (ManagedIndex index : List.copyOf(table.indexesByPath.values())) {
      if (index.databaseId == databaseId) {
        passes.add(limiter.submitTask(() -> rewrite.apply(index)));
      }
    }
    return Futures.awaitAll(passes).thenCompose(_ -> eraser.awaitAll());
  }

  /** Returns how far the oldest complete erasure pass lies beyond the erasure deadline, or 0. */
  public long getErasureOverdueNanos() {
    long earliestAllowedNanos = resources.loop.getNanos() - resources.config.erasureDeadlineNanos();
    return table.indexesByPath.values().stream()
        .mapToLong(index -> earliestAllowedNanos - index.erasedAtNanos)
        .reduce(0, Math::max);
  }
}
