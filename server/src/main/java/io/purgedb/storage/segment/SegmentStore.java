package io.purgedb.storage.segment;

import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.storage.AppliedMetadata;
import io.purgedb.storage.DiscardPolicy;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.compaction.Compactor;
import io.purgedb.storage.log.ContinuityHistory;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.SpaceTier;
import io.purgedb.storage.log.SyncMarker;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StateRecords;
import io.purgedb.storage.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shard copies of one worker in one directory. */
public final class SegmentStore implements Store {
  static final String LOSS_ATTRIBUTE = "loss_id";
  static final String HISTORY_ATTRIBUTE = "continuity_history";

  final EventLoop loop;
  final Log log;
  final StoreState state;
  final StateRecords stateRecords;
  final Compactor compactor;
  final Snapshotter snapshotter;
  final RegistryMaintenance registries;
  final DocumentCache documentCache;
  final StoreDamage damage;
  final StoreMaintenance maintenance;
  final PlaintextRewrite plaintextRewrite;
  private final BadBlocks badBlocks;
  final SyncMarker marker;
  private final Marker stampMarker;
  private final AppliedMetadata previouslyAppliedMetadata;
  private final Path directory;
  private final boolean hasDamagedLog;

  /** The end of the records that were replayed, or 0 if there were none. */
  private final long replayedPosition;

  private final Map<ShardId, SegmentShard> shards = new HashMap<>();
  private @Nullable List<SegmentShard> sortedShards;
  boolean isAwaitingStartPermit;
  private @Nullable CompletableFuture<Void> closure;
  private boolean isClosing;
  @Nullable String overwriteLimitation;

  /** The end of the records that the eraser may be unable to reach. */
  long unreachablePosition;

  SegmentStore(
      EventLoop loop,
      FileSystem fileSystem,
      Path directory,
      StoreConfig config,
      Log log,
      SyncMarker marker,
      Marker stampMarker,
      StoreRecovery recovery,
      BadBlocks badBlocks,
      BooleanSupplier hasIntactPeers) {
    this.loop = loop;
    this.badBlocks = badBlocks;
    this.log = log;
    this.marker = marker;
    this.stampMarker = stampMarker;
    this.previouslyAppliedMetadata = marker.getAppliedMetadata();
    this.directory = directory;
    this.state = recovery.state;
    this.hasDamagedLog = recovery.hasLoss;
    this.replayedPosition =
        recovery.endPosition > log.getFiles().getStartPosition() ? recovery.endPosition : 0;
    this.stateRecords = new StateRecords(log, state);
    this.plaintextRewrite = new PlaintextRewrite(this, replayedPosition > 0);
    this.damage = new StoreDamage(this, directory, badBlocks);
    this.maintenance = new StoreMaintenance(this, directory, config, badBlocks, hasIntactPeers);
    this.compactor = new Compactor(loop, log, state, stateRecords, maintenance, config);
    this.snapshotter = new Snapshotter(this, fileSystem, directory, config, recovery);
    this.registries = new RegistryMaintenance(this, fileSystem, directory, config);
    this.documentCache =
        new DocumentCache(
            Math.min(config.maxCacheBytes(), loop.getMemoryBudget().getMaxHeapBytes() / 100));
  }

  /** Opens a store whose copies have no peers. */
  public static Store open(
      EventLoop loop, FileSystem fileSystem, Path directory, StoreConfig config)
      throws IOException {
    return open(
        loop,
        fileSystem,
        DirectoryEncryption.openWithoutKey(fileSystem, directory),
        directory,
        config,
        () -> false);
  }

  /**
   * Opens or creates the store in {@code directory}. It blocks, and reads the clock and the random
   * source of {@code loop}, so it runs on that loop or while the loop is idle.
   *
   * @param hasIntactPeers whether peers can replace the records of an unreadable block
   */
  public static Store open(
      EventLoop loop,
      FileSystem deviceFileSystem,
      DirectoryEncryption encryption,
      Path directory,
      StoreConfig config,
      BooleanSupplier hasIntactPeers)
      throws IOException {
    return StoreStartup.openStore(
        loop, deviceFileSystem, encryption, directory, config, hasIntactPeers);
  }

  @Override
  public @Nullable ShardStore findShard(ShardId shard) {
    return shards.get(shard);
  }

  @Override
  public ShardStore createShard(ShardId shardId) {
    if (shards.containsKey(shardId)) {
      throw new IllegalStateException("shard " + shardId + " already exists in " + directory);
    }
    ShardState shardState = state.getOrCreateShard(state.lastHandle + 1);
    shardState.shard = shardId;
    SegmentShard shard = addShard(shardId, shardState);
    renewIntegrityId(shard);
    return shard;
  }

  @Override
  public List<ShardStore> getShards() {
    return List.copyOf(getSegmentShards());
  }

  @Override
  public CompletableFuture<Void> dropShard(ShardId shardId) {
    SegmentShard shard = shards.remove(shardId);
    if (shard == null) {
      return CompletableFuture.allOf(
          registries.awaitDeletions(), compactor.awaitWipe(state.compactionTarget));
    }
    sortedShards = null;
    shard.markDropped();
    documentCache.removeEntries();
    state.shards.remove(shard.state.handle);
    state.activity.removeShard(shard.state);
    stateRecords.appendDrop(shard.state.handle);
    unreachablePosition = log.getEndPosition();
    return CompletableFuture.allOf(registries.deleteFiles(shard), compact());
  }

  @Override
  public CompletableFuture<Void> awaitSync() {
    return log.awaitSync(log.getEndPosition());
  }

  @Override
  public long getStoreId() {
    return log.getFiles().getSalt();
  }

  @Override
  public long getContinuityId() {
    return state.continuityId;
  }

  @Override
  public boolean includesPosition(long continuityId, long logPosition) {
    return new ContinuityHistory(
            getAttribute(HISTORY_ATTRIBUTE), state.continuityId, log.getEndPosition())
        .includesPosition(continuityId, logPosition);
  }

  @Override
  public boolean hasDamagedLog() {
    return hasDamagedLog;
  }

  @Override
  public long getLossProofId(String clusterId) {
    return marker.getPreservedProofId(clusterId);
  }

  @Override
  public void markComplete(String clusterId) {
    marker.markComplete(clusterId);
  }

  @Override
  public AppliedMetadata getPreviouslyAppliedMetadata() {
    return previouslyAppliedMetadata;
  }

  @Override
  public Marker getStampMarker() {
    return stampMarker;
  }

  @Override
  public void recordAppliedMetadata(AppliedMetadata applied) {
    marker.recordAppliedMetadata(applied);
  }

  @Override
  public byte @Nullable [] getAttribute(String name) {
    return state.attributes.get(name);
  }

  @Override
  public void setAttribute(String name, byte[] value) {
    state.attributes.put(name, value);
    stateRecords.appendAttribute(StoreState.STORE_HANDLE, name, value);
  }

  @Override
  public void setDamageListener(Consumer<ShardStore> listener) {
    damage.damageListener = listener;
  }

  @Override
  public void setDiscardPolicy(DiscardPolicy policy) {
    damage.discardPolicy = policy;
  }

  @Override
  public boolean isAwaitingStartPermit() {
    return isAwaitingStartPermit;
  }

  @Override
  public boolean hasSpaceForWrites() {
    return log.getFiles().hasFreeSpace();
  }

  @Override
  public boolean hasReserveSpace(long sizeBytes) {
    return log.getFiles().hasReserveSpace(log.getEndPosition() + sizeBytes);
  }

  @Override
  public boolean hasReadySpace(long sizeBytes) {
    return log.getSpace().hasReadySpace(SpaceTier.PRIORITY_RECORDS, sizeBytes);
  }

  @Override
  public boolean hasReadySpaceForPurge(long sizeBytes) {
    return log.getSpace().hasReadySpace(SpaceTier.PURGES, sizeBytes);
  }

  @Override
  public void adjustReservedBytes(long deltaBytes) {
    log.getSpace().adjustReservedBytes(deltaBytes);
  }

  @Override
  public boolean isDiskFull() {
    return log.getFiles().isDiskFull();
  }

  @Override
  public CompletableFuture<Void> awaitAllocation(long sizeBytes) {
    return log.getSpace().awaitAllocation(sizeBytes);
  }

  @Override
  public CompletableFuture<Void> verifyLogChecksums() {
    return maintenance.scrubber.verifyWholeLog();
  }

  @Override
  public int getScrubReadErrorCount() {
    return maintenance.scrubber.getReadErrorCount() + badBlocks.getBlockCount();
  }

  @Override
  public DiskUsage getDiskUsage() {
    long registryPageCount = registries.countPages();
    return new DiskUsage(
        log.getFiles().getSizeBytes() + registryPageCount * RegistryFormat.PAGE_BYTES,
        log.getFiles().getFreeBytes());
  }

  @Override
  public long getPlaintextLogBytes() {
    return plaintextRewrite.getRemainingBytes();
  }

  @Override
  public boolean isOverloaded() {
    return log.isOverloaded() || compactor.needsRemainingSpace();
  }

  @Override
  public boolean isErasureOverdue() {
    return maintenance.eraser.isOverdue();
  }

  @Override
  public CompletableFuture<Void> compact() {
    long position = log.getEndPosition();
    compactor.raiseTarget(position);
    return compactor.awaitWipe(position);
  }

  @Override
  public void rewriteReplayedRecords() {
    if (replayedPosition > unreachablePosition) {
      unreachablePosition = replayedPosition;
      compactor.raiseTarget(replayedPosition);
    }
  }

  @Override
  public boolean isRewriting() {
    return compactor.isRewriting() || !registries.awaitDeletions().isDone();
  }

  @Override
  public boolean hasUnreachableRecords() {
    return !compactor.hasWiped(unreachablePosition) || !registries.awaitDeletions().isDone();
  }

  @Override
  public boolean retainsOverwrittenData() {
    return overwriteLimitation != null;
  }

  @Override
  public boolean isCompacting() {
    return compactor.isRunning();
  }

  @Override
  public CompletableFuture<Void> close() {
    if (closure == null) {
      isClosing = true;
      CompletableFuture<Void> logClosure =
          isAwaitingStartPermit
              ? log.closeWithoutCommit()
              : snapshotter.saveBeforeClose().thenCompose(_ -> log.close());
      closure =
          logClosure
              .thenCompose(_ -> registries.closeFiles())
              .thenRun(() -> compactor.failWaiters(LogSegmentFiles.createClosedFailure()));
    }
    return closure;
  }

  /** See {@link ShardStore#getLossId}. */
  long getLossId() {
    byte[] value = getAttribute(LOSS_ATTRIBUTE);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  boolean isClosing() {
    return isClosing;
  }

  SegmentShard getShard(ShardState shardState) {
    return Objects.requireNonNull(shards.get(shardState.shard));
  }

  List<SegmentShard> getSegmentShards() {
    if (sortedShards == null) {
      sortedShards =
          shards.values().stream().sorted(Comparator.comparing(SegmentShard::getShard)).toList();
    }
    return sortedShards;
  }

  void restoreShards() {
    // A copy without its own record was dropped, or that record is lost.
    state.shards.values().removeIf(shardState -> shardState.shard == null);
    for (ShardState shardState : List.copyOf(state.shards.descendingMap().values())) {
      ShardId shardId = Objects.requireNonNull(shardState.shard);
      if (shards.containsKey(shardId)) {
        // The record that dropped this earlier creation of the shard is lost.
        state.shards.remove(shardState.handle);
      } else {
        addShard(shardId, shardState);
      }
    }
  }

  private SegmentShard addShard(ShardId shardId, ShardState shardState) {
    SegmentShard shard = new SegmentShard(this, shardState);
    shards.put(shardId, shard);
    state.activity.addShard(shardState);
    sortedShards = null;
    if (!shardState.checkpoints.containsKey(PurgeCheckpoint.ERASER)) {
      shard.getPurgeLog().saveLiveCheckpoint(PurgeCheckpoint.ERASER, 0);
    }
    return shard;
  }

  void renewIntegrityId(SegmentShard shard) {
    shard.state.integrityId = createRandomId();
    shard.saveState();
  }

  long createRandomId() {
    return loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }
}
