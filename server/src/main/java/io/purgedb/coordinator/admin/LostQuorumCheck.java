package io.purgedb.coordinator.admin;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.LostQuorums;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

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
        .thenAccept(
            delays -> {
              Duration delay = delays.stream().max(Duration::compareTo).orElse(Duration.ZERO);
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
