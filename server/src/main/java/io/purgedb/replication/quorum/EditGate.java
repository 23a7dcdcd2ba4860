package io.purgedb.replication.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.rule.HoldSet;
import io.purgedb.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Refuses the edits of read-only databases, and counts the admitted edits that lack a verdict. */
public final class EditGate {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final PromotedRewrites rewrites = new PromotedRewrites();

  private final EventLoop loop;
  private final Long2IntOpenHashMap pendingCountsByDatabase = new Long2IntOpenHashMap();
  private Set<Long> readOnlyIds = Set.of();
  private Set<Long> deletingIds = Set.of();
  private Map<Long, DatabaseLifecycle> hiddenLifecyclesById = Map.of();
  private Map<Long, DatabaseInfo> linkedDatabasesById = Map.of();
  private long metadataVersion;

  public EditGate(EventLoop loop) {
    this.loop = loop;
  }

  public void applyMetadata(ClusterMetadata metadata) {
    readOnlyIds = RestoreRules.findReadOnlyIds(metadata);
    hiddenLifecyclesById =
        metadata.databases().listHidden().stream()
            .filter(database -> !database.getState().isServing())
            .collect(Collectors.toMap(DatabaseInfo::id, DatabaseInfo::lifecycle));
    metadataVersion = metadata.version();
    linkedDatabasesById =
        LinkRules.listLinkedDatabases(metadata).stream()
            .collect(Collectors.toMap(DatabaseInfo::id, database -> database));
    rewrites.setPromotedIds(
        linkedDatabasesById.values().stream()
            .filter(
                database ->
                    LinkRules.hasPhase(
                        database, phase -> phase == LinkPhase.PROMOTING || phase.acceptsHandover()))
            .map(DatabaseInfo::id)
            .collect(Collectors.toSet()));
    deletingIds =
        metadata.databases().listHidden().stream()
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
          linkedDatabasesById.containsKey(databaseId)
              ? "The standby of the database is being promoted."
              : "A restore is replacing the database.");
    }
  }

  /**
   * Keeps a delayed request of a restore or deletion from changing a database that serves.
   *
   * @param keepsDocument whether the request re-creates a document, which must precede the merge of
   *     the final registry
   */
  void checkAcceptsStates(long databaseId, boolean keepsDocument) {
    DatabaseState state =
        hiddenLifecyclesById.getOrDefault(databaseId, DatabaseLifecycle.CREATED).state();
    boolean isAccepted =
        state instanceof DatabaseState.Staging staging
            ? !keepsDocument || staging.phase().acceptsDocuments()
            : state instanceof DatabaseState.Retained;
    if (!isAccepted) {
      throw Refusals.createCopyUnavailable("No restore or deletion is filling the database.");
    }
  }

  /** Returns whether the database has never served, and a restore or deletion is filling it. */
  boolean isFilling(long databaseId) {
    DatabaseState state =
        hiddenLifecyclesById.getOrDefault(databaseId, DatabaseLifecycle.CREATED).state();
    return state instanceof DatabaseState.Staging || state instanceof DatabaseState.Retained;
  }

  void checkAcceptsStream(long databaseId) {
    DatabaseState state =
        hiddenLifecyclesById.getOrDefault(databaseId, DatabaseLifecycle.CREATED).state();
    if (!(state instanceof DatabaseState.Staging staging && staging.phase().isReshard())) {
      checkLinkPhase(databaseId, LinkPhase::acceptsStream);
    }
  }

  /** Keeps a delayed request of the peer cluster from changing a database in another phase. */
  void checkLinkPhase(long databaseId, Predicate<LinkPhase> isExpected) {
    DatabaseInfo database = linkedDatabasesById.get(databaseId);
    if (database == null || !LinkRules.hasPhase(database, isExpected)) {
      throw Refusals.createCopyUnavailable("The database accepts no state of the peer cluster.");
    }
  }

  /** Returns the legal holds of a database that {@link #checkLinkPhase} accepts. */
  HoldSet getLinkedHolds(long databaseId) {
    DatabaseInfo database = linkedDatabasesById.get(databaseId);
    return database == null ? HoldSet.NONE : database.getHolds();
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
   * @param operationId the id of the staging database that replaces the frozen one, or of a
   *     database that is being deleted, or the state version of a linked one. The freeze of another
   *     restore does not count, because its abort may follow
   */
  CompletableFuture<Void> awaitFrozen(long operationId) {
    for (DatabaseInfo linked : linkedDatabasesById.values()) {
      if (linked.lifecycle().stateVersion() == operationId && readOnlyIds.contains(linked.id())) {
        return awaitVerdicts(operationId, linked.id());
      }
    }
    DatabaseLifecycle lifecycle =
        hiddenLifecyclesById.getOrDefault(operationId, DatabaseLifecycle.CREATED);
    if (!deletingIds.contains(operationId) && !lifecycle.freezesReplacedDatabase()) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("A node has not yet frozen the database."));
    }
    return awaitVerdicts(operationId, lifecycle.replacedId());
  }

  private CompletableFuture<Void> awaitVerdicts(long operationId, long frozenId) {
    return pendingCountsByDatabase.containsKey(operationId)
            || pendingCountsByDatabase.containsKey(frozenId)
        ? loop.delay(POLL_PERIOD_NANOS).thenCompose(_ -> awaitFrozen(operationId))
        : completedFuture(null);
  }
}
