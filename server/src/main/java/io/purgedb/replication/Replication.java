package io.purgedb.replication;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.MetadataService;
import io.purgedb.index.feed.SegmentPeers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.ShardId;
import io.purgedb.replication.bulk.RecordReceiver;
import io.purgedb.replication.bulk.RecordSender;
import io.purgedb.replication.bulk.ReplicatedSegmentPeers;
import io.purgedb.replication.chunk.ChunkClient;
import io.purgedb.replication.chunk.ChunkMaintenance;
import io.purgedb.replication.chunk.ChunkReplica;
import io.purgedb.replication.copy.ContentStamps;
import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.CopyUpdate;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.RetryPolicy;
import io.purgedb.replication.copy.RollbackWitnesses;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.StampNegotiation;
import io.purgedb.replication.copy.WitnessDirectory;
import io.purgedb.replication.quorum.ContentRepair;
import io.purgedb.replication.quorum.DocumentReader;
import io.purgedb.replication.quorum.EditAdmission;
import io.purgedb.replication.quorum.EditGate;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.replication.quorum.ProposalLocks;
import io.purgedb.replication.quorum.PurgeQueue;
import io.purgedb.replication.quorum.QuorumReplica;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.replication.rule.RuleReplica;
import io.purgedb.replication.sync.AntiEntropy;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.replication.sync.BarrierService;
import io.purgedb.replication.sync.ChangeConfirmation;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.replication.sync.CheckpointExpiry;
import io.purgedb.replication.sync.ConfirmationReplica;
import io.purgedb.replication.sync.CopyRecovery;
import io.purgedb.replication.sync.DiscardGuard;
import io.purgedb.replication.sync.MoveDriver;
import io.purgedb.replication.sync.NoticePoller;
import io.purgedb.replication.sync.NoticeSource;
import io.purgedb.replication.sync.PrepareReplica;
import io.purgedb.replication.sync.RecoveryRelay;
import io.purgedb.replication.sync.RedundancyMonitor;
import io.purgedb.replication.sync.SyncDelayMonitor;
import io.purgedb.replication.sync.SyncProbe;
import io.purgedb.replication.sync.SyncSource;
import io.purgedb.replication.sync.SyncTarget;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point to the replication of one worker. Create and use it on the worker's loop. */
public final class Replication implements ChangeCursors {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replication.class);
  private static final String NO_METADATA = "The node has no current cluster metadata.";

  private static final long DRAIN_POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A new process takes its peers for reachable until a connection attempt has failed. */
  private static final long PEER_DISCOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Until the horizon is known, the copy of a new database needs both peers. After this time since
   * its start, the node counts as available without one, because it serves all other copies.
   */
  private static final long HORIZON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long startNanos;
  private final QuorumContext context;
  private final Store store;
  private final MetadataService metadataService;
  private final LocalCopies copies;
  private final DocumentReader reader;
  private final CopyWriter writer;
  private final ChunkClient chunkClient;
  private final ChunkMaintenance chunkMaintenance;
  private final EditGate editGate;
  private final PurgeQueue purgeQueue;
  private final RestoreProtocol restoreProtocol;
  private final SyncDelayMonitor syncDelay;
  private final RedundancyMonitor redundancy;
  private final int maxCatchUpRate;
  private final RecordReceiver recordReceiver;
  private final AntiEntropy antiEntropy;
  private final CopyRecovery recovery;
  private final BarrierService barrier;
  private final RollbackWitnesses witnesses;
  private final ChangeConfirmation changeConfirmation;
  private final SyncProbe syncProbe;
  private final MoveDriver moveDriver;
  private final CheckpointExpiry expiry;
  private final EditAdmission.Services admissionServices;
  private Consumer<CopyUpdate> copiesListener = _ -> {};
  private long appliedVersion;
  private boolean isReadingHorizon;
  private boolean isStopping;

  public Replication(
      EventLoop loop,
      Rpc rpc,
      Store store,
      MetadataService metadataService,
      int workerIndex,
      int workerCount,
      ReplicationConfig config) {
    long periodNanos = config.syncPeriod().toNanos();
    this.startNanos = loop.getNanos();
    this.store = store;
    this.metadataService = metadataService;
    context =
        new QuorumContext(
            loop,
            rpc,
            new RetryPolicy(loop, config, this::isShardDropped),
            () -> metadataService.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7));
    copies = new LocalCopies(loop, rpc, store, workerIndex, workerCount);
    reader = new DocumentReader(context, copies);
    ContentStamps stamps = new ContentStamps(loop, store);
    StampNegotiation stampNegotiation = new StampNegotiation(rpc, stamps);
    writer = new CopyWriter(store, context, stampNegotiation);
    stampNegotiation.registerMethods(copies, writer);
    chunkClient = new ChunkClient(context);
    editGate = new EditGate(loop);
    this.purgeQueue = new PurgeQueue(loop, this::startAdmission);
    restoreProtocol = new RestoreProtocol(context, store, copies, writer, editGate);
    syncDelay = new SyncDelayMonitor(loop, store);
    maxCatchUpRate = config.maxCatchUpRate();
    recordReceiver =
        new RecordReceiver(
            rpc,
            writer,
            config,
            () -> metadataService.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7));
    SyncTarget target = new SyncTarget(context, writer, recordReceiver, config);
    antiEntropy = new AntiEntropy(context, copies, target, syncDelay, periodNanos);
    redundancy = new RedundancyMonitor(loop.getTaskScheduler(), antiEntropy, copies);
    loop.scheduleRepeatedly(periodNanos, redundancy::takeSample);
    witnesses =
        new RollbackWitnesses(
            loop, rpc, store, metadataService, copies, writer.unwitnessedPurges, periodNanos);
    recovery =
        new CopyRecovery(context, copies, witnesses, antiEntropy, this::recreateCopy, periodNanos);
    moveDriver = new MoveDriver(context, store, metadataService, copies, target);
    loop.scheduleRepeatedly(periodNanos, moveDriver::checkMoves);
    NoticePoller notices = new NoticePoller(context, writer, target);
    NoticeSource.registerMethods(rpc, copies);
    barrier = new BarrierService(context, copies, target, antiEntropy, notices);
    loop.scheduleRepeatedly(periodNanos, new RecoveryRelay(context, copies, barrier)::startRelays);
    changeConfirmation = new ChangeConfirmation(context, copies, notices);
    syncProbe = new SyncProbe(context, copies, target, antiEntropy);
    expiry = new CheckpointExpiry(loop, copies, config.expiry());
    ProposalLocks locks = new ProposalLocks(loop);

    admissionServices = new EditAdmission.Services(context, writer, locks, stamps);
    new QuorumReplica(context, copies, writer, locks, stamps, editGate).registerMethods(rpc);
    new SyncSource(loop, store, copies, writer, syncDelay, antiEntropy).registerMethods(rpc);
    new RecordSender(loop, copies).registerMethods(rpc);
    new PrepareReplica(copies, writer, barrier).registerMethods(rpc);
    new ConfirmationReplica(context, copies, writer).registerMethods(rpc);
    new ChunkReplica(copies, writer).registerMethods(rpc);
    loop.scheduleRepeatedly(
        periodNanos,
        new RuleReplica(context, copies, writer, barrier, editGate)::mergePendingLeaves);
    chunkMaintenance = new ChunkMaintenance(context, copies, writer.getChunkFetcher());
    loop.runAs(
        WorkClass.MAINTENANCE,
        () ->
            loop.scheduleRepeatedly(ChunkMaintenance.PERIOD_NANOS, chunkMaintenance::checkCopies));
    rpc.register(EditProtocol.EDIT, this::admitEdit);
    store.setDamageListener(this::handleDamage);
    store.setDiscardPolicy(new DiscardGuard(context, copies));
    loop.scheduleRepeatedly(periodNanos, this::readHorizon);
    loop.scheduleRepeatedly(periodNanos, this::updateFences);
  }

  /** Starts to follow the metadata. {@code listener} runs after the copies match a new state. */
  public void start(@Nullable WitnessDirectory witnessDirectory, Consumer<CopyUpdate> listener) {
    copiesListener = listener;
    if (witnessDirectory != null) {
      witnesses.setDirectory(witnessDirectory);
    }
    applyMetadata(metadataService.getCurrent());
    metadataService.addListener(
        _ -> context.loop().execute(() -> applyMetadata(metadataService.getCurrent())));
    readHorizon();
  }

  public QuorumContext getContext() {
    return context;
  }

  public ChunkClient getChunkClient() {
    return chunkClient;
  }

  public RestoreProtocol getRestoreProtocol() {
    return restoreProtocol;
  }

  public RollbackWitnesses getWitnesses() {
    return witnesses;
  }

  public SyncProbe getSyncProbe() {
    return syncProbe;
  }

  public RecordReceiver getRecordReceiver() {
    return recordReceiver;
  }

  public SegmentPeers createSegmentPeers() {
    return new ReplicatedSegmentPeers(context, copies);
  }

  public CheckpointExpiry getExpiry() {
    return expiry;
  }

  public MoveDriver getMoveDriver() {
    return moveDriver;
  }

  public Barrier getBarrier() {
    return barrier;
  }

  /** See {@link BarrierService#awaitNotices}. */
  public Barrier getQueryBarrier() {
    return barrier::awaitNotices;
  }

  public ChangeConfirmation getChangeConfirmation() {
    return changeConfirmation;
  }

  /** Returns those of {@code shards} whose local copy is serving. */
  public List<ShardId> selectServingShards(List<ShardId> shards) {
    return listServingCopies(shards).stream().map(ShardCopy::getShard).toList();
  }

  private List<ShardCopy> listServingCopies(List<ShardId> shards) {
    return shards.stream()
        .map(copies::findCopy)
        .filter(Objects::nonNull)
        .filter(ShardCopy::isServing)
        .toList();
  }

  /** Returns the placement of a shard of this worker, or throws a {@link DatabaseException}. */
  public ReplicaSet getReplicaSet(ShardId shard) {
    ReplicaSet replicaSet = copies.findReplicaSet(shard);
    if (replicaSet == null) {
      applyMetadata(metadataService.getCurrent());
      replicaSet = copies.findReplicaSet(shard);
    }
    if (replicaSet != null) {
      return replicaSet;
    }
    throw isShardDropped(shard)
        ? DatabaseException.createDatabaseNotFound()
        : Refusals.createCopyUnavailable(NO_METADATA);
  }

  private boolean isShardDropped(ShardId shard) {
    return shard.databaseId() <= appliedVersion && copies.findReplicaSet(shard) == null;
  }

  /** Thread-safe. */
  public ClusterMetadata getMetadata() {
    return metadataService.getCurrent();
  }

  public DocumentReader getReader() {
    return reader;
  }

  /** Returns a state that is durable on a quorum and reflects every edit saved before the call. */
  public CompletableFuture<Document> read(
      ReplicaSet replicaSet, DocumentKey key, byte[] id, boolean needsFullHistory) {

    return reader.readDocument(replicaSet, key, id, needsFullHistory);
  }

  /** Returns the copies that the placement names; incoming and outgoing ones are left out. */
  public List<CopyStatus> getCopyStatuses() {
    return listHolderStatuses(copies.getCopies().stream());
  }

  public List<CopyStatus> getCopyStatuses(Collection<ShardId> shards) {
    return listHolderStatuses(shards.stream().map(copies::findCopy).filter(Objects::nonNull));
  }

  private static List<CopyStatus> listHolderStatuses(Stream<ShardCopy> candidates) {
    return candidates
        .filter(copy -> copy.role.getKind() == CopyRole.Kind.HOLDER)
        .map(ShardCopy::getStatus)
        .toList();
  }

  /** {@code listener} runs now if a copy is recovering, and whenever one starts to. */
  public void setRecoveryListener(Runnable listener) {
    copies.activity.setRecoveryListener(listener);
  }

  /**
   * {@code listener} runs for each change of a local copy's documents or service state, before its
   * sync. It must not call the copy.
   */
  public void setChangeListener(Consumer<ShardId> listener) {
    copies.activity.setChangeListener(listener);
  }

  /** Returns the shards whose copies may be out of service, behind, or retaining purge records. */
  public List<ShardId> listBusyShards() {
    return copies.activity.listBusyCopies().stream().map(ShardCopy::getShard).toList();
  }

  public @Nullable ShardCopy findCopy(ShardId shard) {
    return copies.findCopy(shard);
  }

  public @Nullable CopyRules findRules(ShardId shard) {
    ShardCopy copy = copies.findCopy(shard);
    return copy == null ? null : copy.rules;
  }

  public @Nullable CopyStatus findCopyStatus(ShardId shard) {
    ShardCopy copy = copies.findCopy(shard);
    return copy == null ? null : copy.getStatus();
  }

  /** Returns the number of this worker's shards with fewer than two reachable copies. */
  public int countShardsWithoutQuorum() {
    return copies.countShardsWithoutQuorum();
  }

  /** See {@link RedundancyMonitor}. Thread-safe. */
  public boolean isDegraded() {
    return redundancy.isDegraded();
  }

  /** Returns whether two reachable peers of each local copy serve. */
  public boolean hasIntactPeers() {
    return appliedVersion > 0
        && context.loop().getNanos() - startNanos >= PEER_DISCOVERY_NANOS
        && antiEntropy.hasReachedAllPeers()
        && copies.hasReachablePeerPairs()
        && copies.activity.listBusyCopies().stream()
            // A copy pulls, and so learns the state of its peers, only once it has read its rules.
            .filter(copy -> copy.rules.isLoaded())
            .allMatch(
                copy ->
                    copy.links.stream()
                            .filter(
                                link ->
                                    link.isPeerIntact()
                                        && context.rpc().isReachable(link.getNodeId()))
                            .count()
                        >= 2);
  }

  /** Returns why a local copy refuses service or a shard has no quorum, if that is so. */
  public Optional<String> findUnavailabilityReason(boolean ignoresLostQuorums) {
    return appliedVersion == 0
        ? Optional.of(NO_METADATA)
        : copies
            .findUnavailabilityReason(ignoresLostQuorums)
            .or(syncDelay::findSlowDiskReason)
            .or(this::findUnknownHorizonReason);
  }

  /** Returns how long a change has recently waited for the local disk. */
  public long getSyncDelayNanos() {
    return syncDelay.getAverageNanos();
  }

  private Optional<String> findUnknownHorizonReason() {
    return copies.hasHorizon() || context.loop().getNanos() - startNanos >= HORIZON_TIMEOUT_NANOS
        ? Optional.empty()
        : Optional.of(NO_METADATA);
  }

  /** See {@link CopyRecovery#acceptLosses}. */
  public CompletableFuture<Integer> acceptLosses(Set<ShardId> shards) {
    int copyCount = recovery.acceptLosses(shards);
    return store.awaitSync().thenApply(_ -> copyCount);
  }

  /** Returns the limit of catch-up, in documents per second. */
  public double getCatchUpRate() {
    return maxCatchUpRate;
  }

  /** Expires a checkpoint durably, or throws a {@link DatabaseException} that says why not. */
  public CompletableFuture<Void> expireCheckpoint(ShardId shard, String consumer) {
    expiry.expire(getCopy(shard), consumer);
    return store.awaitSync();
  }

  /**
   * Declines new edits, which their coordinators then take to another copy, and completes when the
   * admitted ones have their verdicts.
   */
  public CompletableFuture<Void> drainEdits() {
    isStopping = true;
    return context
        .loop()
        .delay(DRAIN_POLL_PERIOD_NANOS)
        .thenCompose(
            _ ->
                editGate.hasPendingEdits()
                    ? drainEdits()
                    : CompletableFuture.completedFuture(null));
  }

  /** See {@link ContentRepair#repairContent}. */
  public CompletableFuture<Void> repairContent(ShardId shard, DocumentKey key) {
    return new ContentRepair(context, writer).repairContent(getCopy(shard), key);
  }

  /** See {@link ChunkMaintenance#eraseUnusedChunks}. */
  public CompletableFuture<Void> eraseUnusedChunks(ShardId shard) {
    return chunkMaintenance.eraseUnusedChunks(getCopy(shard));
  }

  /** Returns whether the local copy still holds chunks of a purge that it has applied. */
  public boolean hasDeferredChunkErasure(ShardId shard) {
    return getCopy(shard).chunks.hasDeferredErasure();
  }

  /** See {@link CopyRecovery#declareLost}. Call {@link MetadataService#declareLost} first. */
  public CompletableFuture<Integer> declareLost(int nodeId) {
    updateFences();
    int releasedCount = recovery.declareLost(nodeId);
    return store.awaitSync().thenApply(_ -> releasedCount);
  }

  @Override
  public long[] getPeerCursors(ShardId shard) {
    ShardCopy copy = getCopy(shard);
    long[] cursors = new long[copy.links.size() + 1];
    cursors[copy.getCopyIndex()] = copy.store.getUpdateSequence();
    copy.links.forEach(
        link ->
            cursors[link.peerIndex] =
                copy.refetches.isOutstanding(link) ? 0 : link.getUpdateCursor());
    return cursors;
  }

  /**
   * Returns, for each copy index, the purge sequence of that copy through which the local copy has
   * applied its purges. The local copy's own element is its purge sequence.
   */
  public long[] getPeerPurgeCursors(ShardId shard) {
    ShardCopy copy = getCopy(shard);
    long[] cursors = new long[copy.links.size() + 1];
    cursors[copy.getCopyIndex()] = copy.store.getPurgeLog().getSequence();
    copy.links.forEach(
        link -> cursors[link.peerIndex] = link.isReseeding() ? 0 : link.getPurgeCursor());
    return cursors;
  }

  /**
   * Returns whether a peer has durably applied the local purge records through {@code sequence}.
   */
  public boolean isPurgeReplicated(ShardId shard, long sequence) {
    ShardCopy copy = getCopy(shard);
    return copy.links.isEmpty()
        || copy.links.stream().anyMatch(link -> link.getAcknowledgedPurgeSequence() >= sequence);
  }

  /**
   * Returns whether the local copy, whose full disk fails each barrier, has every purge that was
   * saved before {@code startNanos}.
   */
  public boolean hasAppliedPurgesOnFullDisk(ShardId shard, long startNanos) {
    ShardCopy copy = copies.findCopy(shard);
    return copy != null
        && copy.isServing()
        && copy.links.stream().anyMatch(link -> link.rounds.hasFullDiskRoundAfter(startNanos));
  }

  /** Returns the purge sequence after the local copy's last reseed, whose records may lack ids. */
  public long getReseededPurgeSequence(ShardId shard) {
    return getCopy(shard).reseed.getLastPurgeSequence();
  }

  /** Returns the latest known incarnation of each copy index, or none without a local copy. */
  public List<Integer> getIncarnations(ShardId shard) {
    ShardCopy copy = copies.findCopy(shard);
    return copy == null ? List.of() : Arrays.stream(copy.getVote().incarnations()).boxed().toList();
  }

  @Override
  public long clampSequence(ShardId shard, long sequence) {
    return getCopy(shard).clampSequence(sequence);
  }

  private ShardCopy getCopy(ShardId shard) {
    ShardCopy copy = copies.findCopy(shard);
    if (copy == null) {
      throw copies.createRefusal(shard);
    }
    return copy;
  }

  private CompletableFuture<EditProtocol.Response> admitEdit(EditProtocol.Request request) {
    if (isStopping) {
      throw Refusals.createCopyUnavailable(
          "Node " + context.rpc().getLocalNodeId() + " is stopping.");
    }
    return request.edit() instanceof Edit.Purge purge
        ? purgeQueue.submitPurge(request, purge)
        : startAdmission(request);
  }

  private CompletableFuture<EditProtocol.Response> startAdmission(EditProtocol.Request request) {
    editGate.checkWritable(request.shard().databaseId());
    ShardCopy copy = copies.getServingCopy(request.shard());
    CompletableFuture<EditProtocol.Response> response =
        new EditAdmission(admissionServices, getReplicaSet(request.shard()), copy, request).start();
    editGate.trackEdit(request.shard().databaseId(), response);
    return response;
  }

  private void applyMetadata(ClusterMetadata metadata) {
    if (metadata.version() > appliedVersion) {
      updateCopies(metadata);
    }
  }

  private void recreateCopy(ShardCopy copy) {
    copies.dropCopy(copy.getShard());
    updateCopies(metadataService.getCurrent());
  }

  private void updateFences() {
    Set<Integer> nodeIds = new TreeSet<>(metadataService.listFencedNodeIds());
    nodeIds.addAll(metadataService.listDivergedNodeIds());
    context.rpc().setFencedNodeIds(nodeIds);
  }

  private void updateCopies(ClusterMetadata metadata) {
    updateFences();
    reader.setReadMode(ClusterSettings.read(metadata).readMode());
    CopyUpdate update = copies.applyMetadata(metadata);
    if (update != null) {
      appliedVersion = metadata.version();
      editGate.applyMetadata(metadata);
      writer.forgetFormerStates();
      antiEntropy.updateLinks(update);
      witnesses.applyMetadata();
      recovery.requestIncarnations();
      copiesListener.accept(update);
    }
  }

  private void readHorizon() {
    if (copies.hasHorizon() || isReadingHorizon) {
      return;
    }
    isReadingHorizon = true;
    long continuityId = store.getContinuityId();
    metadataService
        .readLatest()
        .whenCompleteAsync(
            (metadata, failure) -> {
              isReadingHorizon = false;
              if (failure == null && continuityId == store.getContinuityId()) {
                copies.setHorizon(metadata.version());
              }
            },
            context.loop());
  }

  private void handleDamage(ShardStore damaged) {
    LOGGER.error("The copy of shard {} lost records and left service", damaged.getShard());
    writer.forgetFormerStates();
    ShardCopy copy = copies.findCopy(damaged.getShard());
    if (copy != null) {
      copy.startRecovery();
    }
  }
}
