package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Records the databases of which two holders of a shard were removed or declared as lost. If those
 * still run, they renew each other's lease and miss every revocation, so none succeeds until {@link
 * FenceTimers} or the operator ends the record.
 */
public final class LostQuorums {
  /** The lost holders of a shard. */
  public record Quorum(DatabaseInfo database, int shardIndex, Set<Integer> nodeIds) {}

  /** The name of the error that only time or the operator's confirmation resolves. */
  public static final String FENCE_PENDING = "fence_pending";

  /** With a database id: the cluster property that lists those nodes. */
  private static final String PREFIX = "_lost_quorum/";

  private LostQuorums() {}

  public static boolean isFencePending(Throwable failure) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException refusal
        && refusal.getError().equals(FENCE_PENDING);
  }

  /** Returns the lost nodes that may still serve {@code database}, as a new set. */
  public static Set<Integer> listNodeIds(ClusterMetadata state, DatabaseInfo database) {
    String ids = state.properties().get(PREFIX + database.id());
    return ids == null
        ? new TreeSet<>()
        : Arrays.stream(ids.split(","))
            .map(Integer::valueOf)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Call it once the lost nodes of {@code database} are stopped, or their leases have expired. */
  public static CompletableFuture<?> removeRecord(
      MetadataService metadata, ClusterMetadata state, DatabaseInfo database) {
    String name = PREFIX + database.id();
    String ids = state.properties().get(name);
    return ids == null
        ? CompletableFuture.completedFuture(null)
        : metadata.submit(new MetadataCommand.SetClusterProperty(name, ids, null));
  }

  /** Returns the shards whose lost holders are a quorum that includes one of {@code lostIds}. */
  public static List<Quorum> findQuorums(ClusterMetadata state, Set<Integer> lostIds) {
    if (lostIds.isEmpty()) {
      return List.of();
    }
    Set<Integer> candidateIds = new TreeSet<>(state.nodes().keySet());
    candidateIds.removeIf(id -> !lostIds.contains(id) && !isLost(state, id));
    candidateIds.removeIf(id -> PendingLosses.hasLeaseEnded(state, id));
    List<Quorum> quorums = new ArrayList<>();
    for (DatabaseInfo database : state.databases().values()) {
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        Set<Integer> holderIds = listHolderIds(database, shardIndex);
        holderIds.retainAll(candidateIds);
        if (holderIds.size() > 1
            && !Collections.disjoint(holderIds, lostIds)
            && !database.getState().isStaging()) {
          quorums.add(new Quorum(database, shardIndex, holderIds));
        }
      }
    }
    return quorums;
  }

  /**
   * Returns the lost quorums that a declaration of {@code nodeId} would complete, by database name.
   * The fence of the other holder ends their leases, so the declaration can wait for that. Returns
   * none for a repeated declaration, or if the lost nodes are a majority of the voters, whose
   * leases never end.
   */
  public static Map<String, Set<Integer>> listQuorumsOfDeclaration(
      MetadataService metadata, int nodeId) {
    Set<Integer> fencedIds = metadata.listFencedNodeIds();
    ClusterMetadata state = metadata.getCurrent();
    if (fencedIds.contains(nodeId) && !PendingLosses.listNodeIds(state).contains(nodeId)) {
      return Map.of();
    }
    // The state shows whether a committed declaration is unconfirmed.
    Set<Integer> lostIds = new TreeSet<>(fencedIds);
    lostIds.removeIf(id -> LostDisks.isDeclared(state, id));
    lostIds.add(nodeId);
    Map<String, Set<Integer>> nodeIdsByDatabase = new TreeMap<>();
    for (Quorum quorum : findQuorums(state, lostIds)) {
      if (quorum.nodeIds().contains(nodeId)) {
        nodeIdsByDatabase
            .computeIfAbsent(quorum.database().name(), _ -> new TreeSet<>())
            .addAll(quorum.nodeIds());
      }
    }
    nodeIdsByDatabase
        .values()
        .removeIf(ids -> state.hasVoterMajority(id -> ids.contains(id) || fencedIds.contains(id)));
    return nodeIdsByDatabase;
  }

  /** Returns the longest {@link MetadataService#computeFenceDelay}, and fails like it. */
  public static CompletableFuture<Duration> computeMaxDelay(
      MetadataService metadata, Map<String, Set<Integer>> lostIdsByDatabase) {
    ClusterMetadata state = metadata.getCurrent();
    return Futures.collectAll(
            lostIdsByDatabase.entrySet().stream()
                .filter(entry -> state.databases().containsKey(entry.getKey()))
                .map(
                    entry ->
                        metadata.computeFenceDelay(
                            Objects.requireNonNull(state.databases().get(entry.getKey())),
                            entry.getValue()))
                .toList())
        .thenApply(delays -> delays.stream().max(Duration::compareTo).orElse(Duration.ZERO));
  }

  /** Returns the properties of {@code state} once {@code lostIds} are lost too. */
  static Map<String, String> addRecords(ClusterMetadata state, Set<Integer> lostIds) {
    Map<String, String> properties = new TreeMap<>(state.properties());
    Map<Long, Set<Integer>> nodeIdsByDatabase = new TreeMap<>();
    for (Quorum quorum : findQuorums(state, lostIds)) {
      nodeIdsByDatabase
          .computeIfAbsent(quorum.database().id(), _ -> listNodeIds(state, quorum.database()))
          .addAll(quorum.nodeIds());
    }
    nodeIdsByDatabase.forEach(
        (databaseId, nodeIds) ->
            properties.put(
                PREFIX + databaseId,
                nodeIds.stream().map(String::valueOf).collect(Collectors.joining(","))));
    return Collections.unmodifiableMap(properties);
  }

  /** Returns the placement of a shard with both ends of its move, as a new set. */
  static Set<Integer> listHolderIds(DatabaseInfo database, int shardIndex) {
    Set<Integer> holderIds = new TreeSet<>(database.placement().get(shardIndex));
    Move move = database.moves().get(shardIndex);
    if (move != null) {
      holderIds.addAll(List.of(move.sourceNodeId(), move.targetNodeId()));
    }
    return holderIds;
  }

  /** Returns whether a machine may run as {@code nodeId} whose disk the operator has given up. */
  private static boolean isLost(ClusterMetadata state, int nodeId) {
    return state.hasDeparted(nodeId)
        || PendingLosses.listNodeIds(state).contains(nodeId)
        || UnconfirmedDeclarations.includesNode(state, nodeId);
  }

  /** Fails with status 503 while lost nodes may have a lease for one of {@code databases}. */
  static CompletableFuture<Void> checkLeasesExpired(
      MetadataService metadata, Collection<DatabaseInfo> databases) {
    ClusterMetadata state = metadata.getCurrent();
    return Futures.awaitAll(
        databases.stream()
            .filter(database -> !listNodeIds(state, database).isEmpty())
            .map(database -> checkLeaseExpired(metadata, state, database))
            .toList());
  }

  private static CompletableFuture<?> checkLeaseExpired(
      MetadataService metadata, ClusterMetadata state, DatabaseInfo database) {
    Set<Integer> lostIds = listNodeIds(state, database);
    return metadata
        .computeFenceDelay(database, lostIds)
        .thenCompose(
            delay ->
                delay.isZero()
                    ? removeRecord(metadata, state, database).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false))
        .handle(
            (hasExpired, failure) -> {
              if (failure != null || !hasExpired) {
                throw new DatabaseException(
                    503,
                    FENCE_PENDING,
                    ("The change is committed, but the lost nodes %s serve `%s` without it if they still run."
                            + " Repeat the request after `purgedb accept-loss`.")
                        .formatted(lostIds, database.getPublicName()));
              }
              return true;
            });
  }
}
