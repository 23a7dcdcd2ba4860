package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.LeaseFence;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delays the result of a command that withdraws access to a database or changes its indexes, until
 * no node can answer from an older cache. The nodes that confirm the new state must intersect every
 * quorum of {@link MetadataService#readFromQuorum} and of each shard, and older leases must expire.
 * If a node is missing, they also confirm a {@link LeaseFence}, in case its clock omits a pause.
 *
 * <p>A repeated command waits again, so its target must outlast it. A database is therefore closed
 * by one command and dropped by another, which waits for that revocation <em>before</em> its
 * commit.
 */
public final class Revocations {
  /** The prefix of the cluster properties that hold the administrator's ended sessions. */
  public static final String ADMIN_LOGOUT_PREFIX = "admin_logouts-";

  /** The margin covers different clock rates of the nodes. */
  private static final long DELAY_NANOS = MetadataService.ACCESS_LEASE.toNanos() * 51 / 50;

  /** The departed nodes whose leases are known to have expired. They get no further one. */
  private final Set<Integer> expiredNodeIds = new HashSet<>();

  private final LeaseFence fence;
  private final Supplier<CompletableFuture<Set<Integer>>> broadcastState;

  /** {@code broadcastState} calls every node, and returns those that answered. */
  Revocations(LeaseFence fence, Supplier<CompletableFuture<Set<Integer>>> broadcastState) {
    this.fence = fence;
    this.broadcastState = broadcastState;
  }

  void raiseFence(ClusterMetadata state) {
    if (state.version() > 0 && state.hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      fence.raiseTo(state.version());
    }
  }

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
    return databases.isEmpty() && !isAdminLogout(command)
        ? CompletableFuture.completedFuture(null)
        : awaitLeaseExpiry(loop, databases, previous, state, confirmedIds);
  }

  /** Returns the database that {@code command} drops, if an earlier command has closed it. */
  static @Nullable DatabaseInfo findClosedDatabase(ClusterMetadata state, MetadataCommand command) {
    DatabaseInfo target = findTarget(state, command);
    return target != null && dropsClosedDatabase(state, command, target) ? target : null;
  }

  /** As {@link #awaitEffect}, for every change of {@code databases} that {@code state} includes. */
  CompletableFuture<Void> awaitLeaseExpiry(
      EventLoop loop,
      List<DatabaseInfo> databases,
      ClusterMetadata previous,
      ClusterMetadata state,
      Set<Integer> answeredIds) {
    if (listMissingIds(databases, previous, state, answeredIds).isEmpty()) {
      // A departed node confirms nothing, and may hold a lease from before its removal.
      Set<Integer> departedIds = state.listDepartedNodeIds();
      return expiredNodeIds.containsAll(departedIds)
          ? CompletableFuture.completedFuture(null)
          : loop.delay(DELAY_NANOS).thenRun(() -> expiredNodeIds.addAll(departedIds));
    }
    raiseFence(state);
    return broadcastState
        .get()
        .thenAccept(fencedIds -> listMissingIds(databases, previous, state, fencedIds))
        .thenCombine(loop.delay(DELAY_NANOS), (_, _) -> null);
  }

  /** Returns the nodes that have not confirmed. Throws status 503 if they may form a quorum. */
  private static List<Integer> listMissingIds(
      List<DatabaseInfo> databases,
      ClusterMetadata previous,
      ClusterMetadata state,
      Set<Integer> answeredIds) {
    Set<Integer> confirmedIds = new HashSet<>(answeredIds);
    confirmedIds.removeIf(id -> UnconfirmedDeclarations.includesNode(state, id));
    List<Integer> missingIds =
        state.listRemainingNodeIds().stream().filter(id -> !confirmedIds.contains(id)).toList();
    if (!missingIds.isEmpty()
        && (state.hasVoterMajority(missingIds::contains)
            || !databases.stream()
                .allMatch(database -> isConfirmed(database, previous, state, confirmedIds)))) {
      throw DatabaseException.createUnavailable(
          "The change is committed, but the nodes %s may be in a quorum that has not confirmed it."
              .formatted(missingIds));
    }
    return missingIds;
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

  static List<DatabaseInfo> listAffectedDatabases(ClusterMetadata state, MetadataCommand command) {
    return isAdminLogout(command)
        ? List.copyOf(state.databases().values())
        : Stream.ofNullable(findTarget(state, command))
            .filter(target -> !dropsClosedDatabase(state, command, target))
            .toList();
  }

  private static boolean dropsClosedDatabase(
      ClusterMetadata state, MetadataCommand command, DatabaseInfo target) {
    return switch (command) {
      case MetadataCommand.Conditional conditional ->
          dropsClosedDatabase(state, conditional.command(), target);
      case MetadataCommand.DeleteDatabase _,
          MetadataCommand.FinishDeletion _,
          MetadataCommand.FinishRestore _ ->
          !target.getState().isServing() || RestoreRules.isClosed(state, target);
      default -> false;
    };
  }

  /** Returns whether a dropped database may have had a placement that neither state shows. */
  private static boolean mayHaveMoved(ClusterMetadata previous, ClusterMetadata state) {
    return state.version() > previous.version() + 1
        && (!previous.isTopologyStable() || !previous.nodes().equals(state.nodes()));
  }

  /** Returns the database that no node may serve as it was before {@code command}, or null. */
  private static @Nullable DatabaseInfo findTarget(ClusterMetadata state, MetadataCommand command) {
    return switch (command) {
      case MetadataCommand.Conditional conditional -> findTarget(state, conditional.command());
      case MetadataCommand.BeginDeletion(String name) ->
          NameLookup.lookUpName(state, name).database();
      case MetadataCommand.DeleteDatabase(String name) ->
          Optional.ofNullable(state.databases().get(name))
              .filter(database -> !database.getState().isStaging())
              .orElse(null);
      case MetadataCommand.FinishDeletion(long databaseId) -> state.getDatabase(databaseId);
      case MetadataCommand.FinishRestore(long stagingId) ->
          RestoreRules.findServingByKey(
              state, RestoreRules.getStagingDatabase(state, stagingId).hashKey());
      case MetadataCommand.SetDatabaseProperty set ->
          isReadUnderLease(set.name()) ? findUnlessStaging(state, set.databaseId()) : null;
      case MetadataCommand.SetRevsLimit set -> findUnlessStaging(state, set.databaseId());
      case MetadataCommand.RevokeLeases(long databaseId) -> state.getDatabase(databaseId);
      case MetadataCommand.SetIndexes set -> state.getDatabase(set.databaseId());
      case MetadataCommand.AdvanceIndexReplacement advance ->
          state.getDatabase(advance.databaseId());
      // A node that lacks a database asks the leader.
      case MetadataCommand.CreateDatabase _,
          MetadataCommand.CreateStandby _,
          MetadataCommand.BeginRestore _,
          MetadataCommand.RetainRegistry _ ->
          null;
      // The next step of the job confirms the new state, by a freeze or a revocation.
      case MetadataCommand.SetDatabaseState _, MetadataCommand.ChangeLink _ -> null;
      // Only the latest metadata refuses a consumer or completes an erasure order.
      case MetadataCommand.SetConsumer _, MetadataCommand.TrackDatabase _ -> null;
      // The copies fence a former placement, and Raft the former voters.
      case MetadataCommand.ChangeNodes _,
          MetadataCommand.AdvanceMoves _,
          MetadataCommand.SetVoters _,
          MetadataCommand.ConfirmErasure _ ->
          null;
      // A logout affects all databases.
      case MetadataCommand.SetClusterProperty _ -> null;
    };
  }

  private static @Nullable DatabaseInfo findUnlessStaging(ClusterMetadata state, long databaseId) {
    return state
        .findDatabase(databaseId)
        .filter(database -> !database.getState().isStaging())
        .orElse(null);
  }

  private static boolean isReadUnderLease(String propertyName) {
    return switch (DatabaseProperty.findByName(propertyName)) {
      case SECURITY, ACCESS_LOG, PURGED_INFOS_LIMIT, LEGAL_HOLD, REPOSITORY, DETACHED_PEER -> true;
      case LEGAL_HOLDS_VERSION,
          METADATA_LOSS,
          RELEASED_HOLD,
          ACCEPTED_LOSS,
          LOSS_AT_DEMOTION,
          ERASURE_FIELD,
          DECLARED_ERASURE_FIELDS,
          BACKUP_TIME,
          REGISTRY_EXPORT_TIME,
          CONSUMER,
          CONSUMER_MIRROR,
          INDEXES_VERSION,
          FORMER_LINK,
          PROMOTION_VERSION,
          SETTING_VERSION,
          FORMER_LOG_KEY,
          EMPTY_REGISTRY ->
          false;
      case null -> false;
    };
  }
}
