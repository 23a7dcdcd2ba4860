package io.purgedb.admin;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.LostQuorums;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.PendingLosses;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Two holders of a shard that were removed or declared as lost may still run, and be a quorum for
 * the clients that reach them. The shard must not serve elsewhere until their leases have expired.
 */
public final class LostQuorumCheck {

  private LostQuorumCheck() {}

  /**
   * Returns the holders that were removed or declared as lost if they are a quorum, or else none.
   */
  static Set<Integer> listLostQuorum(MetadataService metadata, ShardLoss loss) {
    ClusterMetadata state = metadata.getCurrent();
    Set<Integer> fencedIds = new TreeSet<>(metadata.listFencedNodeIds());
    fencedIds.addAll(FormerDisks.listDeclaredNodeIds(state));
    DatabaseInfo database = state.databases().get(loss.database());
    Set<Integer> lostIds = new TreeSet<>(loss.lostNodes());
    Move move = database == null ? null : database.moves().get(loss.shard());
    if (move != null) {
      lostIds.add(move.sourceNodeId());
    }
    lostIds.retainAll(fencedIds);
    lostIds.removeIf(nodeId -> PendingLosses.hasLeaseEnded(state, nodeId));
    return lostIds.size() > 1 ? lostIds : Set.of();
  }

  /**
   * Returns the lost nodes that may still serve a shard of {@code losses} or one of {@code
   * databases}, by database name.
   */
  static Map<String, Set<Integer>> listLostQuorums(
      MetadataService metadata, List<ShardLoss> losses, List<DatabaseInfo> databases) {
    ClusterMetadata state = metadata.getCurrent();
    Map<String, Set<Integer>> lostIdsByDatabase = new TreeMap<>();
    databases.forEach(
        database ->
            lostIdsByDatabase.put(database.name(), LostQuorums.listNodeIds(state, database)));

    for (ShardLoss loss : losses) {
      Set<Integer> lostIds = listLostQuorum(metadata, loss);
      lostIdsByDatabase.computeIfAbsent(loss.database(), _ -> new TreeSet<>()).addAll(lostIds);
    }
    lostIdsByDatabase.values().removeIf(Set::isEmpty);
    return lostIdsByDatabase;
  }

  /** Returns the shards of {@code database}, or of all, for which a loss is pending. */
  static List<ShardLoss> listPendingLosses(ClusterMetadata state, @Nullable String database) {
    return LostQuorums.findQuorums(state, PendingLosses.listNodeIds(state)).stream()
        .filter(quorum -> database == null || database.equals(quorum.database().name()))
        .map(
            quorum ->
                new ShardLoss(
                    quorum.database().name(),
                    quorum.shardIndex(),
                    List.copyOf(quorum.nodeIds()),
                    List.of()))
        .toList();
  }

  /**
   * Completes the pending losses of {@code state} if {@link #checkFenced} succeeds, and fails
   * anyway: the copies that replace the lost ones have yet to report their losses.
   */
  static <T> CompletableFuture<T> completePendingLosses(
      MetadataService metadata, ClusterMetadata state, boolean areStopped) {
    return checkFenced(metadata, PendingLosses.listQuorums(state), areStopped)
        .thenCompose(_ -> PendingLosses.completeLosses(metadata, state))
        .thenApply(
            _ -> {
              throw new DatabaseException(
                  503,
                  LostQuorums.FENCE_PENDING,
                  ("The nodes %s are now lost, but no loss of a shard was accepted."
                          + " Repeat the request once status asks for it.")
                      .formatted(PendingLosses.listNodeIds(state)));
            });
  }

  /** {@code areStopped} is the operator's confirmation, which replaces the wait for the leases. */
  static CompletableFuture<Void> checkFenced(
      MetadataService metadata, Map<String, Set<Integer>> lostIdsByDatabase, boolean areStopped) {
    return areStopped
        ? checkStopped(metadata, lostIdsByDatabase)
        : checkLeasesExpired(metadata, lostIdsByDatabase);
  }

  /** Fails with status 409 if a lost node answers. One with a new directory is no longer fenced. */
  static CompletableFuture<Void> checkStopped(
      MetadataService metadata, Map<String, Set<Integer>> lostIdsByDatabase) {
    return Futures.awaitAll(
        lostIdsByDatabase.values().stream()
            .flatMap(Set::stream)
            .distinct()
            .filter(metadata.listFencedNodeIds()::contains)
            .map(
                nodeId ->
                    metadata
                        .probeNode(nodeId)
                        .thenAccept(
                            isRunning -> {
                              if (isRunning) {
                                throw DatabaseException.createConflict(
                                    "No loss was accepted: the lost node "
                                        + nodeId
                                        + " still responds. Stop it.");
                              }
                            }))
            .toList());
  }

  /** Fails with status 503 until the leases have expired, or with 409 if they never will. */
  static CompletableFuture<Void> checkLeasesExpired(
      MetadataService metadata, Map<String, Set<Integer>> lostIdsByDatabase) {
    return LostQuorums.computeMaxDelay(metadata, lostIdsByDatabase)
        .thenAccept(
            delay -> {
              if (delay.isPositive()) {
                throw new DatabaseException(
                    503,
                    LostQuorums.FENCE_PENDING,
                    ("No loss was accepted: if the lost nodes still run, they can serve %s for another %d s."
                            + " Repeat the request on this node after that time, or stop them and add"
                            + " --confirm-stopped (`confirm_stopped=true`).")
                        .formatted(lostIdsByDatabase.keySet(), delay.toSeconds() + 1));
              }
            });
  }
}
