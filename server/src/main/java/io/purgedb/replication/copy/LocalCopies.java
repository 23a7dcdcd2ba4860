package io.purgedb.replication.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseTable;
import io.purgedb.cluster.MetadataHistory;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.StoreIdentity;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.migration.LegacyStorePosition;
import io.purgedb.rule.RuleIndex;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.AppliedMetadata;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copies and replica sets of one worker, kept equal to the placement in the metadata.
 *
 * <p>A copy that is missing from the store may start empty and serve at once only if no earlier
 * disk of this node can have held it: its database must be newer than the <em>horizon</em>, a
 * metadata version at or above all that this node saw before, and no copy of its shard may have
 * moved. The horizon is unknown after a break in the store's continuity, until the metadata group
 * reports its latest version. The store attribute holds the continuity id, the horizon and the
 * applied metadata version.
 *
 * <p>A missing copy has lost state if the metadata names another store of this worker; see {@link
 * StoreIdentity}. All copies have if the {@link RollbackWitnesses} prove a rollback. Database ids
 * are unique only within one history of one cluster, so the node stops if the store has applied the
 * metadata of another, unless {@code accept-loss} has abandoned that history.
 */
public final class LocalCopies {
  private static final String ATTRIBUTE = "placement";
  private static final String CLUSTER_ATTRIBUTE = "cluster_id";
  private static final long UNKNOWN_HORIZON = Long.MAX_VALUE;
  private static final long PEER_GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Everything besides its own database on which the update of a copy depends. */
  private record SharedInput(
      Map<Integer, NodeInfo> nodes,
      boolean hasOtherStore,
      List<MetadataHistory.Timeline> timelines,
      long continuityId,
      long lossProofId,
      long otherStoreVersion) {}

  public final CopyActivity activity;

  final StoreIdentity identity;

  private final EventLoop loop;
  private final Rpc rpc;
  private final Store store;
  private final int workerIndex;
  private final int workerCount;
  private final long appliedVersionAtOpen;
  private final Map<Long, RuleIndex> ruleIndexesByDatabaseId = new HashMap<>();

  /**
   * The copies that would have been fresh if this store had been registered. Until it is, a return
   * to the registered store would not reveal that they have voted.
   */
  private final Set<ShardCopy> copiesAwaitingRegistration = new HashSet<>();

  private Map<ShardId, ShardCopy> copies = new LinkedHashMap<>();
  private Map<ShardId, ReplicaSet> replicaSets = new HashMap<>();
  private Map<List<Integer>, SequencedSet<ShardId>> shardsByNodeIds = new LinkedHashMap<>();
  private List<Integer> lostNodeIds = List.of();
  private @Nullable String clusterId;
  private long continuityId;
  private long horizon = UNKNOWN_HORIZON;
  private long appliedVersion;
  private DatabaseTable appliedDatabases = DatabaseTable.copyOf(Map.of());

  /** Null if the next update must visit every copy. */
  private @Nullable SharedInput appliedInput;

  /** The horizon that this process read, until the metadata names no other store. */
  private long otherStoreHorizon = UNKNOWN_HORIZON;

  public LocalCopies(EventLoop loop, Rpc rpc, Store store, int workerIndex, int workerCount) {
    this.loop = loop;
    this.rpc = rpc;
    this.store = store;
    this.workerIndex = workerIndex;
    this.workerCount = workerCount;
    activity = new CopyActivity(loop.getRandom());
    byte[] saved = store.getAttribute(ATTRIBUTE);
    if (saved != null) {
      ByteBuffer buffer = ByteBuffer.wrap(saved);
      continuityId = buffer.getLong();
      horizon = buffer.getLong();
      appliedVersion = buffer.getLong();
    }
    appliedVersionAtOpen = appliedVersion;
    identity =
        new StoreIdentity(
            rpc.getLocalNodeId(), workerIndex, ReplacedDirectory.computeInstanceId(store));
  }

  public Collection<ShardCopy> getCopies() {
    return copies.values();
  }

  public @Nullable ShardCopy findCopy(ShardId shard) {
    return copies.get(shard);
  }

  /** Returns the copy of {@code shard} if it may vote, or throws a definite refusal. */
  public ShardCopy getServingCopy(ShardId shard) {
    ShardCopy copy = copies.get(shard);
    if (copy == null || !copy.isServing()) {
      throw createRefusal(shard);
    }
    return copy;
  }

  public DatabaseException createRefusal(ShardId shard) {
    ShardCopy copy = copies.get(shard);
    String prefix = "The copy of shard " + shard + " on node " + rpc.getLocalNodeId();
    if (copy == null || copy.role.getKind() != CopyRole.Kind.HOLDER) {
      return Refusals.createCopyUnavailable(prefix + " does not exist.");
    }
    CopyStatus status = copy.getStatus();
    if (status.hasUnacceptedLoss()) {
      return Refusals.createCopyUnavailable(prefix + " " + CopyStatus.LOSS_REASON + ".");
    }
    return Refusals.createCopyUnavailable(
        "%s is %s and %s."
            .formatted(
                prefix, status.state().name().toLowerCase(Locale.ROOT), status.describeWait()));
  }

  public @Nullable ReplicaSet findReplicaSet(ShardId shard) {
    return replicaSets.get(shard);
  }

  /** With {@code ignoresLostQuorums}, a shard whose majority is unreachable gives no reason. */
  public Optional<String> findUnavailabilityReason(boolean ignoresLostQuorums) {
    for (ShardCopy copy : activity.listBusyCopies()) {
      // A shard that is moving here does not keep the node from serving.
      if (!copy.isServing()
          && copy.role.getKind() == CopyRole.Kind.HOLDER
          && copy.role.findIncomingMove() == null) {
        return Optional.of(createRefusal(copy.getShard()).getReason());
      }
    }
    Predicate<ShardCopy> needsPeer =
        copy -> copy.isServing() && (!ignoresLostQuorums || hasReachableQuorum(copy.getShard()));
    return streamGroupsWithoutQuorum()
        .filter(_ -> !ignoresLostQuorums)
        .findFirst()
        .map(shards -> "Shard " + shards.getFirst() + " has no reachable quorum.")
        .or(() -> findUnconfirmedCopyReason(needsPeer))
        .or(() -> findNoServingPeerReason(needsPeer));
  }

  /** The grace period covers the peers of a new database, which create their copies later. */
  private Optional<String> findNoServingPeerReason(Predicate<ShardCopy> needsPeer) {
    return activity.listBusyCopies().stream()
        .filter(copy -> needsPeer.test(copy) && !copy.links.isEmpty())
        .filter(copy -> loop.getNanos() - copy.lastServingPeerNanos > PEER_GRACE_PERIOD_NANOS)
        .filter(
            copy ->
                copy.links.stream().noneMatch(link -> link.isPeerServing() || link.isReseeding()))
        .findFirst()
        .map(copy -> "No peer of shard " + copy.getShard() + " is serving.");
  }

  private Optional<String> findUnconfirmedCopyReason(Predicate<ShardCopy> needsPeer) {
    return activity.listBusyCopies().stream()
        .filter(copy -> needsPeer.test(copy) && copy.reseed.isCheckpointStateUnknown())
        .findFirst()
        .map(copy -> "No peer of shard " + copy.getShard() + " has answered yet.");
  }

  public int countShardsWithoutQuorum() {
    return streamGroupsWithoutQuorum().mapToInt(Collection::size).sum();
  }

  private Stream<SequencedSet<ShardId>> streamGroupsWithoutQuorum() {
    return shardsByNodeIds.values().stream()
        .filter(shards -> !hasReachableQuorum(shards.getFirst()));
  }

  private boolean hasReachableQuorum(ShardId shard) {
    ReplicaSet replicaSet = findReplicaSet(shard);
    return replicaSet == null || replicaSet.hasReachableQuorum();
  }

  /** Returns whether each shard of this node has two other, reachable nodes. */
  public boolean hasReachablePeerPairs() {
    return shardsByNodeIds.keySet().stream()
        .filter(nodeIds -> nodeIds.contains(rpc.getLocalNodeId()))
        .allMatch(nodeIds -> nodeIds.stream().filter(rpc::isReachable).count() > 2);
  }

  public boolean hasHorizon() {
    return horizon != UNKNOWN_HORIZON && continuityId == store.getContinuityId();
  }

  /** Returns whether the applied metadata is at least as new as any that this node saw before. */
  public boolean hasReachedHorizon() {
    return hasHorizon() && appliedVersion >= horizon;
  }

  /** Sets the horizon to a metadata version that was the latest after the store opened. */
  public void setHorizon(long latestVersion) {
    if (latestVersion < appliedVersionAtOpen) {
      haltOnMetadataMismatch("version " + appliedVersionAtOpen, "version " + latestVersion);
      return;
    }
    continuityId = store.getContinuityId();
    horizon = Math.max(latestVersion, appliedVersion);
    otherStoreHorizon = horizon;
    copiesAwaitingRegistration.clear();
    clearLossesOfIncomingCopies(copies.values());
    save();
  }

  /**
   * Creates, updates and drops copies as {@code metadata} places them.
   *
   * @return null, without a change, if the store has already applied a later version, or belongs to
   *     another cluster or history
   */
  public @Nullable CopyUpdate applyMetadata(ClusterMetadata metadata) {
    byte[] savedClusterId = store.getAttribute(CLUSTER_ATTRIBUTE);
    if (savedClusterId != null && !new String(savedClusterId, UTF_8).equals(metadata.clusterId())) {
      haltOnMetadataMismatch(
          "cluster id " + new String(savedClusterId, UTF_8), "cluster id " + metadata.clusterId());
      return null;
    }
    if (metadata.version() < appliedVersion) {
      return null;
    }
    MetadataHistory history = metadata.getHistory();
    MetadataHistory appliedHistory = AppliedHistory.readHistory(store, appliedVersion);
    boolean isHistoryAbandoned = history.abandonsState(appliedHistory);
    long commonVersion = history.findCommonVersion(appliedHistory);
    if (isHistoryAbandoned && commonVersion != MetadataHistory.NO_COMMON_VERSION) {
      // The remaining history may have given these ids to other databases.
      dropCopies(shard -> shard.databaseId() > commonVersion);
    } else if (!history.includesState(appliedHistory)) {
      haltOnMetadataMismatch(appliedHistory.describeState(), history.describeState());
      return null;
    }
    AppliedHistory.writeHistory(store, history);
    clusterId = metadata.clusterId();
    if (savedClusterId == null) {
      store.setAttribute(CLUSTER_ATTRIBUTE, clusterId.getBytes(UTF_8));
    }
    // An abandoned history may have deleted or moved any copy.
    long otherStoreVersion =
        Math.max(
            computeOtherStoreVersion(metadata),
            isHistoryAbandoned ? history.findLastAcceptedVersion() : 0);
    boolean hasOtherStore = identity.hasOtherStore(metadata);
    if (!hasOtherStore) {
      otherStoreHorizon = UNKNOWN_HORIZON;
    }
    long lossProofId = store.getLossProofId(clusterId);
    // A store with a loss proof may never activate its new copies, so it records each separately.
    recordHeldDatabases(
        lossProofId == 0 ? metadata.version() : Math.min(otherStoreVersion, metadata.version()));
    boolean isRolledBack = LegacyStorePosition.consumeRollbackProof(store, identity, metadata);
    // Both proofs also cover damage in place, which leaves no other directory behind.
    if ((lossProofId != 0 || isRolledBack) && !store.hasDamagedLog()) {
      ReplacedDirectory.recordRollback(store);
    } else if (hasOtherStore) {
      ReplacedDirectory.recordReplacement(store);
    }
    lostNodeIds =
        metadata.nodes().values().stream()
            .filter(node -> node.state() == NodeInfo.State.LOST)
            .map(NodeInfo::id)
            .toList();
    Map<ShardId, ShardCopy> nextCopies = new LinkedHashMap<>();
    Map<ShardId, ReplicaSet> nextReplicaSets = new HashMap<>();
    Map<List<Integer>, SequencedSet<ShardId>> nextShardsByNodeIds = new LinkedHashMap<>();
    SharedInput input =
        new SharedInput(
            metadata.nodes(),
            hasOtherStore,
            metadata.timelines(),
            store.getContinuityId(),
            lossProofId,
            otherStoreVersion);
    List<String> changedNames = metadata.databases().listChangedNames(appliedDatabases);
    boolean isComplete =
        !input.equals(appliedInput)
            || !hasReachedHorizon()
            || changedNames.stream()
                .anyMatch(name -> changesPlacement(appliedDatabases.get(name), metadata));
    List<ShardCopy> droppedCopies =
        isComplete ? List.of() : dropRemovedDatabases(changedNames, metadata);
    for (String name : isComplete ? metadata.databases().keySet() : changedNames) {
      DatabaseInfo database = metadata.databases().get(name);
      if (database == null) {
        continue;
      }
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        ShardId shard = new ShardId(database.id(), shardIndex);
        if (shard.getWorkerIndex(workerCount) != workerIndex) {
          continue;
        }
        List<Integer> nodeIds = database.placement().get(shardIndex);
        ShardCopy copy = null;
        CopyRole.Assignment assignment = findAssignment(database, shardIndex);
        if (assignment != null) {
          copy =
              openCopy(database, shard, assignment, lossProofId, hasOtherStore, otherStoreVersion);
          copy.role.assign(assignment, nodeIds, rpc.getLocalNodeId());
          nextCopies.put(shard, copy);
        }
        ShardCopy heldCopy = nodeIds.contains(rpc.getLocalNodeId()) ? copy : null;
        nextShardsByNodeIds.computeIfAbsent(nodeIds, _ -> new LinkedHashSet<>()).add(shard);
        nextReplicaSets.put(
            shard,
            new ReplicaSet(shard, nodeIds, metadata.nodes(), heldCopy, rpc, loop.getNanos()));
      }
    }
    if (isComplete) {
      dropCopies(
          shard -> !nextCopies.containsKey(shard) && shard.databaseId() <= metadata.version());
      copies = nextCopies;
      replicaSets = nextReplicaSets;
      shardsByNodeIds = nextShardsByNodeIds;
      ruleIndexesByDatabaseId
          .keySet()
          .retainAll(copies.keySet().stream().map(ShardId::databaseId).collect(Collectors.toSet()));
    } else {
      copies.putAll(nextCopies);
      replicaSets.putAll(nextReplicaSets);
      nextShardsByNodeIds.forEach(
          (nodeIds, shards) ->
              shardsByNodeIds.computeIfAbsent(nodeIds, _ -> new LinkedHashSet<>()).addAll(shards));
    }
    if (isRolledBack) {
      copies.values().forEach(ShardCopy::recordLoss);
    }
    appliedInput = input;
    appliedDatabases = metadata.databases();
    appliedVersion = metadata.version();
    horizon = Math.max(horizon, appliedVersion);
    clearLossesOfIncomingCopies(nextCopies.values());
    save();
    return new CopyUpdate(metadata, nextCopies.values(), droppedCopies, isComplete);
  }

  /** Returns the dropped copies. */
  private List<ShardCopy> dropRemovedDatabases(
      List<String> changedNames, ClusterMetadata metadata) {
    List<ShardCopy> droppedCopies = new ArrayList<>();
    for (String name : changedNames) {
      DatabaseInfo removed = appliedDatabases.get(name);
      if (removed == null || metadata.databases().findById(removed.id()) != null) {
        continue;
      }

      ruleIndexesByDatabaseId.remove(removed.id());
      for (int index = 0; index < removed.getShardCount(); index++) {
        ShardId shard = new ShardId(removed.id(), index);
        replicaSets.remove(shard);
        shardsByNodeIds.computeIfPresent(
            removed.placement().get(index),
            (_, shards) -> {
              shards.remove(shard);
              return shards.isEmpty() ? null : shards;
            });
        ShardCopy copy = copies.get(shard);
        if (copy != null) {
          droppedCopies.add(copy);
          dropCopy(shard);
        }
      }
    }
    return droppedCopies;
  }

  private static boolean changesPlacement(
      @Nullable DatabaseInfo previous, ClusterMetadata metadata) {
    if (previous == null) {
      return false;
    }
    DatabaseInfo next = metadata.databases().findById(previous.id());
    return next != null
        && (!next.placement().equals(previous.placement())
            || !next.generations().equals(previous.generations())
            || !next.moves().equals(previous.moves()));
  }

  /**
   * Records in the marker that this store may hold saved changes of the databases through {@code
   * maxDatabaseId}. Call it before such a copy becomes active.
   */
  public void recordHeldDatabases(long maxDatabaseId) {
    store.recordAppliedMetadata(new AppliedMetadata(identity.storeId(), maxDatabaseId));
  }

  /**
   * Returns whether {@code metadataVersion} may hold evidence of a loss that the store has not
   * checked.
   */
  public boolean mayLackRollbackProof(long metadataVersion) {
    return metadataVersion > appliedVersion && !hasReachedHorizon();
  }

  public long getAppliedVersion() {
    return appliedVersion;
  }

  /** Returns whether the placement is current and no holder is recovering. */
  boolean isStoreComplete() {
    return clusterId != null && hasReachedHorizon() && !hasRecoveringHolder();
  }

  private boolean hasRecoveringHolder() {
    return activity.listBusyCopies().stream()
        .anyMatch(copy -> copy.isRecovering() && isHolder(copy));
  }

  private static boolean isHolder(ShardCopy copy) {
    return copy.role.getKind() == CopyRole.Kind.HOLDER;
  }

  /**
   * Calls {@link Store#markComplete} once no holder is recovering. Holders also vote below the
   * horizon. There, an empty store proves nothing, and a loss proof must remain for the copies that
   * later metadata assigns.
   */
  public void markStoreIfComplete() {
    if (clusterId == null || hasRecoveringHolder()) {
      return;
    }
    if (hasReachedHorizon()
        || (store.getLossProofId(clusterId) == 0
            && copies.values().stream().anyMatch(LocalCopies::isHolder))) {
      store.markComplete(clusterId);
    }
  }

  /** Erases the copy. The next {@link #applyMetadata} creates an empty one if it is assigned. */
  public void dropCopy(ShardId shard) {
    appliedInput = null;
    ShardCopy dropped = copies.remove(shard);
    if (dropped != null) {
      copiesAwaitingRegistration.remove(dropped);
      dropped.close();
    }
    store.dropShard(shard);
  }

  private void dropCopies(Predicate<ShardId> isDropped) {
    store.getShards().stream()
        .map(ShardStore::getShard)
        .filter(isDropped)
        .toList()
        .forEach(this::dropCopy);
  }

  /** Returns the members that the operator declared lost. */
  public List<Integer> getLostNodeIds() {
    return lostNodeIds;
  }

  /**
   * Returns a metadata version such that no other store of this worker had an active copy of a
   * later database, or 0 if none is registered.
   */
  private long computeOtherStoreVersion(ClusterMetadata metadata) {
    if (!identity.hasOtherStore(metadata)) {
      return 0;
    }
    AppliedMetadata previous = store.getPreviouslyAppliedMetadata();
    return new StoreIdentity(identity.nodeId(), workerIndex, previous.instanceId())
            .isRegistered(metadata)
        ? previous.version()
        : otherStoreHorizon;
  }

  private CopyRole.@Nullable Assignment findAssignment(DatabaseInfo database, int shardIndex) {
    int nodeId = rpc.getLocalNodeId();
    int copyIndex = database.placement().get(shardIndex).indexOf(nodeId);
    Move move = database.moves().get(shardIndex);
    CopyRole.Kind kind = CopyRole.Kind.HOLDER;
    if (copyIndex < 0) {
      if (move == null || !move.involvesNode(nodeId)) {
        return null;
      }
      kind = move.isCutOver() ? CopyRole.Kind.OUTGOING : CopyRole.Kind.INCOMING;
      copyIndex = move.copyIndex();
    }
    return new CopyRole.Assignment(
        kind,
        copyIndex,
        database.generations().get(shardIndex),
        move,
        move != null && lostNodeIds.contains(move.sourceNodeId()));
  }

  private ShardCopy openCopy(
      DatabaseInfo database,
      ShardId shard,
      CopyRole.Assignment assignment,
      long lossProofId,
      boolean hasOtherStore,
      long otherStoreVersion) {
    List<Integer> nodeIds = database.placement().get(shard.index());
    ShardStore stored = store.findShard(shard);
    if (stored != null && !CopyRole.isReusable(stored, assignment)) {
      dropCopy(shard);
    }
    boolean isFirstHolder =
        hasHorizon() && assignment.generation() == 0 && assignment.kind() == CopyRole.Kind.HOLDER;
    ShardCopy copy = copies.get(shard);
    if (copy == null) {
      ShardStore existing = store.findShard(shard);
      boolean hasNeverVoted =
          stored == null && isFirstHolder && database.id() > Math.max(horizon, otherStoreVersion);
      boolean isFresh = hasNeverVoted && !hasOtherStore;
      if (isFresh || stored != null) {
        recordHeldDatabases(database.id());
      }
      copy =
          new ShardCopy(
              existing != null ? existing : store.createShard(shard),
              activity,
              assignment.copyIndex(),
              nodeIds.size(),
              isFresh,
              lossProofId,
              () -> ReplacedDirectory.recordRollback(store),
              ruleIndexesByDatabaseId.computeIfAbsent(
                  database.id(), _ -> new RuleIndex(database.hashKey())),
              loop);
      if (hasNeverVoted && hasOtherStore) {
        copiesAwaitingRegistration.add(copy);
      }
      // An outgoing copy served until its cut-over.
      if (existing == null
          && (database.id() <= otherStoreVersion || assignment.kind() == CopyRole.Kind.OUTGOING)) {
        copy.recordLoss();
      }
    } else if (!hasOtherStore && copiesAwaitingRegistration.remove(copy) && isFirstHolder) {
      recordHeldDatabases(database.id());
      copy.skipUnstartedRecovery();
    }
    copy.revsLimit = database.revsLimit();
    copy.holds = database.getHolds();
    copy.holdsUsers = database.name().equals(DatabaseInfo.USER_DATABASE_NAME);

    return copy;
  }

  private void haltOnMetadataMismatch(String applied, String actual) {
    loop.halt(
        new IOException(
            ("worker %d has applied metadata with %s, but the metadata group has %s; start the node"
                    + " with the metadata directory that belongs to its data, or with an empty data_directory")
                .formatted(workerIndex, applied, actual)));
  }

  /**
   * An incoming copy has never voted, so it has lost no saved change. Below the horizon, another
   * disk of this node may have applied the cut-over and voted.
   */
  private void clearLossesOfIncomingCopies(Collection<ShardCopy> candidates) {
    if (hasReachedHorizon()) {
      candidates.stream()
          .filter(copy -> copy.role.getKind() == CopyRole.Kind.INCOMING)
          .forEach(copy -> copy.lossGuard.recordRecovery());
    }
  }

  private void save() {
    ByteBuffer buffer = ByteBuffer.allocate(3 * Long.BYTES);
    store.setAttribute(
        ATTRIBUTE, buffer.putLong(continuityId).putLong(horizon).putLong(appliedVersion).array());
  }
}
