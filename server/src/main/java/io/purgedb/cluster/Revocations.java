package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delays the result of a command that withdraws access to a database or changes its indexes, until
 * no node can answer from an older cache. The nodes that confirm the new state must intersect every
 * quorum of {@link MetadataService#readFromQuorum} and of each shard, and older leases must expire.
 */
public final class Revocations {
  /** The prefix of the cluster properties that hold the administrator's ended sessions. */
  public static final String ADMIN_LOGOUT_PREFIX = "admin_logouts-";

  /** The margin covers different clock rates of the nodes. */
  private static final long DELAY_NANOS = MetadataService.ACCESS_LEASE.toNanos() * 51 / 50;

  /** The departed nodes whose leases are known to have expired. They get no further one. */
  private final Set<Integer> expiredNodeIds = new HashSet<>();

  Revocations() {}

  /**
   * Completes once {@code command} is in effect for every request, or fails with status 503.
   *
   * @param previous a state before {@code command}
   * @param state a state that includes {@code command}, and that {@code confirmedIds} have cached
   */
  CompletableFuture<Void> awaitEffect(
      EventLoop loop,
      MetadataCommand command,
      ClusterMetadata previous,
      ClusterMetadata state,
      Set<Integer> confirmedIds) {
    List<DatabaseInfo> databases = listAffectedDatabases(previous, command);
    List<Integer> missingIds =
        state.listRemainingNodeIds().stream().filter(id -> !confirmedIds.contains(id)).toList();
    if (databases.isEmpty() && !isAdminLogout(command)) {
      return CompletableFuture.completedFuture(null);
    }
    if (missingIds.isEmpty()) {
      // A departed node confirms nothing, and may hold a lease from before its removal.
      Set<Integer> departedIds = state.listDepartedNodeIds();
      return expiredNodeIds.containsAll(departedIds)
          ? CompletableFuture.completedFuture(null)
          : loop.delay(DELAY_NANOS).thenRun(() -> expiredNodeIds.addAll(departedIds));
    }
    if (state.hasVoterMajority(missingIds::contains)
        || !databases.stream()
            .allMatch(database -> isConfirmed(database, previous, state, confirmedIds))) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable(
              "The change is committed, but the nodes %s may be in a quorum that has not confirmed it."
                  .formatted(missingIds)));
    }
    return loop.delay(DELAY_NANOS);
  }

  private static boolean isConfirmed(
      DatabaseInfo database,
      ClusterMetadata previous,
      ClusterMetadata state,
      Set<Integer> confirmedIds) {
    // An unconfirmed node may have missed a cut-over, or the removal of a peer that still runs.
    DatabaseInfo latest = state.databases().get(database.name());
    if (latest == null || latest.id() != database.id()) {
      latest = MetadataRules.findDatabase(state, database.id()).orElse(null);
    }
    return database.hasMajorityOfEachPlacement(confirmedIds::contains)
        && (latest == null
            ? !mayHaveMoved(previous, state)
            : latest.hasMajorityOfEachPlacement(confirmedIds::contains));
  }

  private static boolean isAdminLogout(MetadataCommand command) {
    return command instanceof MetadataCommand.SetClusterProperty set
        && set.name().startsWith(ADMIN_LOGOUT_PREFIX);
  }

  private static List<DatabaseInfo> listAffectedDatabases(
      ClusterMetadata state, MetadataCommand command) {
    return isAdminLogout(command)
        ? List.copyOf(state.databases().values())
        : Stream.ofNullable(findAffectedDatabase(state, command)).toList();
  }

  /** Returns whether a dropped database may have had a placement that neither state shows. */
  private static boolean mayHaveMoved(ClusterMetadata previous, ClusterMetadata state) {
    return state.version() > previous.version() + 1
        && (!previous.isTopologyStable() || !previous.nodes().equals(state.nodes()));
  }

  private static @Nullable DatabaseInfo findAffectedDatabase(
      ClusterMetadata state, MetadataCommand command) {
    return switch (command) {
      case MetadataCommand.Conditional conditional ->
          findAffectedDatabase(state, conditional.command());
      case MetadataCommand.BeginDeletion(String name) ->
          state.databases().containsKey(name)
              ? state.databases().get(name)
              : DeletionRules.findDeleting(state, name);
      case MetadataCommand.DeleteDatabase(String name) ->
          Optional.ofNullable(state.databases().get(name))
              .filter(database -> !database.getState().isStaging())
              .orElse(null);
      case MetadataCommand.FinishRestore(long stagingId) ->
          RestoreRules.findServingByKey(
              state, RestoreRules.getStagingDatabase(state, stagingId).hashKey());
      case MetadataCommand.SetDatabaseProperty set
          when set.name().equals(DatabaseInfo.SECURITY_PROPERTY)
              || set.name().equals(DatabaseInfo.ACCESS_LOG_PROPERTY) ->
          MetadataRules.getDatabase(state, set.databaseId());
      case MetadataCommand.SetDatabaseProperty set when LegalHoldRules.changesHold(set) ->
          state
              .findDatabase(set.databaseId())
              .filter(database -> database.getState().isServing())
              .orElse(null);
      case MetadataCommand.RevokeLeases(long databaseId) -> state.getDatabase(databaseId);
      case MetadataCommand.SetIndexes set -> MetadataRules.getDatabase(state, set.databaseId());
      default -> null;
    };
  }
}
