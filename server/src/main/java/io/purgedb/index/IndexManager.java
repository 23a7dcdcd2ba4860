package io.purgedb.index;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.FileSystem;
import io.purgedb.storage.ShardStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The indexes of one worker's shard copies. The engine is not implemented yet. */
public final class IndexManager {
  /** The index id of the id-order index that every copy has. */
  public static final long ID_INDEX = -1;

  public IndexManager(EventLoop loop, FileSystem fileSystem, Path directory, IndexConfig config) {}

  /** Opens or builds the indexes of {@code copies}, and erases all others. */
  public void setCopies(Map<ShardStore, List<IndexDefinition>> copies) {}

  /** Completes when the index reflects the copy's state as of the call, and that is synced. */
  public CompletableFuture<Void> awaitCurrent(ShardStore copy, long indexId) {
    return createFailure();
  }

  /** Does {@link #awaitCurrent}, then returns up to {@code limit} hits after {@code afterKey}. */
  public CompletableFuture<SearchResult> search(
      ShardStore copy, long indexId, Query query, @Nullable DocumentKey afterKey, int limit) {
    return createFailure();
  }

  /** Does {@link #awaitCurrent}, then returns the first {@code limit} ids of {@code range}. */
  public CompletableFuture<IdPage> scanIds(ShardStore copy, IdRange range, int limit) {
    return createFailure();
  }

  /** Returns whether a text index of {@code definition} would match {@code document}. */
  public static boolean matches(IndexDefinition definition, Query query, Document document) {
    return false;
  }

  /** Completes when no index file of {@code copy} holds what was purged before the call. */
  public CompletableFuture<Void> compact(ShardStore copy) {
    return createFailure();
  }

  public @Nullable IndexStatus findStatus(ShardStore copy, long indexId) {
    return null;
  }

  /** Stops all work and closes the files. Call it before closing the store. */
  public CompletableFuture<Void> close() {
    return CompletableFuture.completedFuture(null);
  }

  private static <T> CompletableFuture<T> createFailure() {
    return CompletableFuture.failedFuture(
        DatabaseException.createUnavailable("indexes are not implemented"));
  }
}
