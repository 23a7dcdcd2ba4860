package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Measures how long nodes that were removed or declared as lost, but still run, can get a lease.
 *
 * <p>Without a leader, a {@link LeaseRead} needs all holders of one shard, or two whose validation
 * has not expired. The first ends once one holder of each shard has cached the fence, and the
 * second {@link MetadataService#MEMBERSHIP_TIMEOUT} after its commit. A restart repeats the wait.
 */
final class FenceTimers {
  /** The margin covers different clock rates of the nodes. */
  private static final long DELAY_NANOS =
      MetadataService.MEMBERSHIP_TIMEOUT.plus(MetadataService.ACCESS_LEASE).toNanos() * 51 / 50;

  /** A further declaration or pending loss of one of the nodes is another fence. */
  private record Fence(
      long databaseId, Map<Integer, Long> declarationCounts, Map<Integer, Long> pendingLosses) {}

  private final Map<Fence, Long> startNanosByFence = new HashMap<>();

  private final EventLoop loop;
  private final MetadataService metadata;
  private final MetadataDistributor distributor;
  private final LostDisks lostDisks;

  FenceTimers(
      EventLoop loop,
      MetadataService metadata,
      MetadataDistributor distributor,
      LostDisks lostDisks) {
    this.loop = loop;
    this.metadata = metadata;
    this.distributor = distributor;
    this.lostDisks = lostDisks;
  }

  /** See {@link MetadataService#computeFenceDelay}. The first successful call starts the wait. */
  CompletableFuture<Duration> computeDelay(DatabaseInfo database, Set<Integer> lostIds) {
    Set<Integer> fencedIds = metadata.listFencedNodeIds();
    if (metadata
        .getCurrent()
        .hasVoterMajority(id -> lostIds.contains(id) || fencedIds.contains(id))) {
      throw DatabaseException.createConflict(
          "The lost nodes are a majority of the metadata voters, so they keep serving if they still run. Stop them, and add --confirm-stopped (`confirm_stopped=true`).");
    }
    return metadata
        .readLatest()
        .thenCompose(
            state -> {
              if (lostIds.stream()
                  .anyMatch(
                      id ->
                          lostDisks.hasUncommittedGeneration(state, id)
                              && !state.hasDeparted(id))) {
                throw DatabaseException.createUnavailable(
                    "The declarations of the nodes " + lostIds + " are not committed yet.");
              }
              return distributor
                  .broadcastState()
                  .thenApply(
                      confirmedIds ->
                          computeRemainingDelay(state, database, lostIds, confirmedIds));
            });
  }

  private Duration computeRemainingDelay(
      ClusterMetadata state,
      DatabaseInfo database,
      Set<Integer> lostIds,
      Set<Integer> confirmedIds) {
    long nowNanos = loop.getNanos();
    Map<Integer, Long> declarationCounts = new TreeMap<>();
    lostIds.forEach(id -> declarationCounts.put(id, LostDisks.countDeclarations(state, id)));
    Map<Integer, Long> pendingLosses = PendingLosses.parseRecords(state);
    pendingLosses.keySet().retainAll(lostIds);
    Fence fence = new Fence(database.id(), declarationCounts, pendingLosses);
    if (!startNanosByFence.containsKey(fence)) {
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        checkShardConfirmed(database, shardIndex, lostIds, confirmedIds);
      }
    }
    long startNanos = startNanosByFence.computeIfAbsent(fence, _ -> nowNanos);
    return Duration.ofNanos(Math.max(0, DELAY_NANOS - (nowNanos - startNanos)));
  }

  /**
   * The lost nodes may not know the target of a move, and the id of a lost node may have two
   * machines, so neither counts.
   */
  private static void checkShardConfirmed(
      DatabaseInfo database, int shardIndex, Set<Integer> lostIds, Set<Integer> confirmedIds) {
    Move move = database.moves().get(shardIndex);
    if (database.placement().get(shardIndex).stream()
        .filter(id -> !lostIds.contains(id) && (move == null || move.targetNodeId() != id))
        .noneMatch(confirmedIds::contains)) {
      throw DatabaseException.createUnavailable(
          ("No remaining holder of shard %d of %s answers, so the nodes %s may keep their lease."
                  + " Reconnect a holder, or stop those nodes and add --confirm-stopped.")
              .formatted(shardIndex, database.name(), lostIds));
    }
  }
}
