package io.purgedb.replication.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Refuses the edits of read-only databases, and counts the admitted edits that lack a verdict. */
public final class EditGate {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Long2IntOpenHashMap pendingCountsByDatabase = new Long2IntOpenHashMap();
  private Set<Long> readOnlyIds = Set.of();
  private Set<Long> deletingIds = Set.of();
  private Map<Long, Long> frozenIdsByStagingId = Map.of();
  private long metadataVersion;

  public EditGate(EventLoop loop) {
    this.loop = loop;
  }

  public void applyMetadata(ClusterMetadata metadata) {
    readOnlyIds = RestoreRules.findReadOnlyIds(metadata);
    frozenIdsByStagingId = RestoreRules.findFrozenSurvivorIds(metadata);
    metadataVersion = metadata.version();
    deletingIds =
        metadata.databases().values().stream()
            .filter(DeletionRules::isDeleting)
            .map(DatabaseInfo::id)
            .collect(Collectors.toSet());
  }

  /** Keeps a node that missed a deletion from completing a read or a purge with this copy. */
  void checkNotDeleting(long databaseId) {
    if (!deletingIds.isEmpty() && deletingIds.contains(databaseId)) {
      throw Refusals.createCopyUnavailable("The database is being deleted.");
    }
  }

  /** Throws a definite refusal if the database is read-only. */
  public void checkWritable(long databaseId) {
    checkNotDeleting(databaseId);
    if (!readOnlyIds.isEmpty() && readOnlyIds.contains(databaseId)) {
      throw Refusals.createCopyUnavailable(
          "A restore is replacing the database. If it was interrupted, run abort-restore.");
    }
  }

  public void trackEdit(long databaseId, CompletableFuture<?> verdict) {
    pendingCountsByDatabase.addTo(databaseId, 1);
    verdict.whenComplete(
        (_, _) -> {
          if (pendingCountsByDatabase.addTo(databaseId, -1) == 1) {
            pendingCountsByDatabase.remove(databaseId);
          }
        });
  }

  public boolean hasPendingEdits() {
    return !pendingCountsByDatabase.isEmpty();
  }

  /** Throws status 503 until the rename of a staging database, whose id is its first version. */
  void checkPublished(long databaseId) {
    if (metadataVersion < databaseId || readOnlyIds.contains(databaseId)) {
      throw DatabaseException.createUnavailable(
          "A node has not yet applied the end of restore "
              + databaseId
              + ", and may still serve the replaced database.");
    }
  }

  /**
   * Completes when no edit of the frozen database can get a verdict here, or fails if one still
   * can.
   *
   * @param operationId the id of the staging database whose survivor is frozen, or of a database
   *     that is being deleted. The freeze of another restore does not count, because its abort may
   *     follow
   */
  CompletableFuture<Void> awaitFrozen(long operationId) {
    long databaseId =
        deletingIds.contains(operationId)
            ? operationId
            : frozenIdsByStagingId.getOrDefault(operationId, 0L);
    if (databaseId == 0) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("A node has not yet frozen the database."));
    }
    return pendingCountsByDatabase.containsKey(databaseId)
        ? loop.delay(POLL_PERIOD_NANOS).thenCompose(_ -> awaitFrozen(operationId))
        : completedFuture(null);
  }
}
