package io.purgedb.replication;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The copies and replica sets of one worker, kept equal to the placement in the metadata.
 *
 * <p>A copy that is missing from the store may start empty and serve at once only if no earlier
 * disk of this node can have held it: its database must be newer than the <em>horizon</em>, a
 * metadata version at or above all that this node saw before. The horizon is unknown after a break
 * in the store's continuity, until the metadata group reports its latest version. The store
 * attribute holds the continuity id, the horizon and the applied metadata version.
 */
final class LocalCopies {
  private static final String ATTRIBUTE = "placement";
  private static final long UNKNOWN_HORIZON = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Rpc rpc;
  private final Store store;
  private final int workerIndex;
  private final int workerCount;
  private Map<ShardId, ShardCopy> copies = new LinkedHashMap<>();
  private Map<ShardId, ReplicaSet> replicaSets = new HashMap<>();
  private long continuityId;
  private long horizon = UNKNOWN_HORIZON;
  private long appliedVersion;

  LocalCopies(EventLoop loop, Rpc rpc, Store store, int workerIndex, int workerCount) {
    this.loop = loop;
    this.rpc = rpc;
    this.store = store;
    this.workerIndex = workerIndex;
    this.workerCount = workerCount;
    byte[] saved = store.getAttribute(ATTRIBUTE);
    if (saved != null) {
      ByteBuffer buffer = ByteBuffer.wrap(saved);
      continuityId = buffer.getLong();
      horizon = buffer.getLong();
      appliedVersion = buffer.getLong();
    }
  }

  Collection<ShardCopy> getCopies() {
    return copies.values();
  }

  @Nullable ShardCopy findCopy(ShardId shard) {
    return copies.get(shard);
  }

  /** Returns the copy of {@code shard} if it may vote, or throws a definite refusal. */
  ShardCopy getServingCopy(ShardId shard) {
    ShardCopy copy = copies.get(shard);
    if (copy == null || !copy.isServing()) {
      throw createRefusal(shard);
    }
    return copy;
  }

  DatabaseException createRefusal(ShardId shard) {
    ShardCopy copy = copies.get(shard);
    String prefix = "The copy of shard " + shard + " on node " + rpc.getLocalNodeId();
    if (copy == null) {
      return Refusals.createCopyUnavailable(prefix + " does not exist.");
    }
    CopyStatus status = copy.getStatus();
    return Refusals.createCopyUnavailable(
        "%s is %s and must sync from nodes %s."
            .formatted(
                prefix, status.state().name().toLowerCase(Locale.ROOT), status.awaitedNodeIds()));
  }

  @Nullable ReplicaSet findReplicaSet(ShardId shard) {
    return replicaSets.get(shard);
  }

  Optional<String> findUnavailabilityReason() {
    for (ShardCopy copy : copies.values()) {
      if (!copy.isServing()) {
        return Optional.of(createRefusal(copy.getShard()).getReason());
      }
    }
    return replicaSets.values().stream()
        .filter(replicaSet -> !replicaSet.hasReachableQuorum())
        .findFirst()
        .map(replicaSet -> "Shard " + replicaSet.getShard() + " has no reachable quorum.");
  }

  int countShardsWithoutQuorum() {
    return (int) replicaSets.values().stream().filter(each -> !each.hasReachableQuorum()).count();
  }

  boolean hasHorizon() {
    return horizon != UNKNOWN_HORIZON && continuityId == store.getContinuityId();
  }

  /** Sets the horizon to a metadata version that was the latest after the store opened. */
  void setHorizon(long latestVersion) {
    continuityId = store.getContinuityId();
    horizon = Math.max(latestVersion, appliedVersion);
    save();
  }

  /**
   * Creates, updates and drops copies as {@code metadata} places them.
   *
   * @return false, without a change, if the store has already applied a later version
   */
  boolean applyMetadata(ClusterMetadata metadata) {
    if (metadata.version() < appliedVersion) {
      return false;
    }
    Map<ShardId, ShardCopy> nextCopies = new LinkedHashMap<>();
    Map<ShardId, ReplicaSet> nextReplicaSets = new HashMap<>();
    for (DatabaseInfo database : metadata.databases().values()) {
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        ShardId shard = new ShardId(database.id(), shardIndex);
        if (shard.getWorkerIndex(workerCount) != workerIndex) {
          continue;
        }
        List<Integer> nodeIds = database.placement().get(shardIndex);
        ShardCopy copy = null;
        if (nodeIds.contains(rpc.getLocalNodeId())) {
          copy = openCopy(database, shard, nodeIds);
          nextCopies.put(shard, copy);
        }
        nextReplicaSets.put(shard, new ReplicaSet(shard, nodeIds, copy, rpc, loop.getNanos()));
      }
    }
    for (ShardStore shardStore : List.copyOf(store.getShards())) {
      ShardId shard = shardStore.getShard();
      if (!nextCopies.containsKey(shard) && shard.databaseId() <= metadata.version()) {
        ShardCopy dropped = copies.get(shard);
        if (dropped != null) {
          dropped.close();
        }
        store.dropShard(shard);
      }
    }
    copies = nextCopies;
    replicaSets = nextReplicaSets;
    appliedVersion = metadata.version();
    horizon = Math.max(horizon, appliedVersion);
    save();
    return true;
  }

  private ShardCopy openCopy(DatabaseInfo database, ShardId shard, List<Integer> nodeIds) {
    ShardCopy copy = copies.get(shard);
    if (copy == null) {
      ShardStore existing = store.findShard(shard);
      boolean isFresh = existing == null && hasHorizon() && database.id() > horizon;
      copy =
          new ShardCopy(
              existing != null ? existing : store.createShard(shard),
              nodeIds.indexOf(rpc.getLocalNodeId()),
              nodeIds.size(),
              isFresh,
              loop.getNanos());
    }
    copy.revsLimit = database.revsLimit();
    copy.links.forEach(link -> link.nodeId = nodeIds.get(link.peerIndex));
    return copy;
  }

  private void save() {
    ByteBuffer buffer = ByteBuffer.allocate(3 * Long.BYTES);
    store.setAttribute(
        ATTRIBUTE, buffer.putLong(continuityId).putLong(horizon).putLong(appliedVersion).array());
  }
}
