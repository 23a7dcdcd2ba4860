package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Records the databases of which two holders of a shard were removed as lost. If those still run,
 * they renew each other's lease and miss every revocation, so none succeeds until {@link
 * FenceTimers} or the operator ends the record. Needs feature level 6.
 */
public final class LostQuorums {
  /** The name of the error that only time or the operator's confirmation resolves. */
  public static final String FENCE_PENDING = "fence_pending";

  /** With a database id: the cluster property that lists those nodes. */
  private static final String PREFIX = "_lost_quorum/";

  private LostQuorums() {}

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

  /**
   * Returns the cluster properties after the nodes that {@code isLost} accepts have become lost.
   */
  static Map<String, String> addRecords(ClusterMetadata previous, Predicate<Integer> isLost) {
    Map<String, String> properties = new TreeMap<>(previous.properties());
    for (DatabaseInfo database : previous.databases().values()) {
      Set<Integer> lostIds = listNodeIds(previous, database);
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        Set<Integer> holderIds = new TreeSet<>(database.placement().get(shardIndex));
        Move move = database.moves().get(shardIndex);
        if (move != null) {
          holderIds.addAll(List.of(move.sourceNodeId(), move.targetNodeId()));
        }
        holderIds.removeIf(isLost.negate());
        if (holderIds.size() > 1 && !holderIds.stream().allMatch(previous::hasDeparted)) {
          lostIds.addAll(holderIds);
        }
      }
      if (!lostIds.isEmpty() && !database.getState().isStaging()) {
        properties.put(
            PREFIX + database.id(),
            lostIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
      }
    }
    return Collections.unmodifiableMap(properties);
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
