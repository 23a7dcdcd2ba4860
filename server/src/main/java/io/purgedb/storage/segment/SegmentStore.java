package io.purgedb.storage.segment;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.runtime.io.ReopeningFileSystem;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.AppliedMetadata;
import io.purgedb.storage.DiscardPolicy;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.compaction.Compactor;
import io.purgedb.storage.erasure.ErasablePurgeLog;
import io.purgedb.storage.erasure.Eraser;
import io.purgedb.storage.log.ContinuityHistory;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.log.SpaceTier;
import io.purgedb.storage.log.SyncMarker;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StateRecords;
import io.purgedb.storage.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shard copies of one worker in one directory. */
public final class SegmentStore implements Store, Compactor.Owner, Eraser.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStore.class);
  private static final long REREAD_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final String LOSS_ATTRIBUTE = "loss_id";
  private static final String HISTORY_ATTRIBUTE = "continuity_history";

  final EventLoop loop;
  final Log log;
  final StoreState state;
  final StateRecords stateRecords;
  final Compactor compactor;
  final Snapshotter snapshotter;
  final RegistryMaintenance registries;
  final DocumentCache documentCache;
  private final Scrubber scrubber;
  private final BadBlocks badBlocks;
  private final BooleanSupplier hasIntactPeers;
  private final Eraser eraser;
  private final SyncMarker marker;
  private final Marker stampMarker;
  private final AppliedMetadata previouslyAppliedMetadata;
  private final Path directory;
  private final StoreConfig config;
  private final boolean hasDamagedLog;

  /** The end of the records that were replayed, or 0 if there were none. */
  private final long replayedPosition;

  private final Map<ShardId, SegmentShard> shards = new HashMap<>();
  private @Nullable List<SegmentShard> sortedShards;
  private Consumer<ShardStore> damageListener = _ -> {};
  private @Nullable DiscardPolicy discardPolicy;
  private boolean isAwaitingStartPermit;
  private @Nullable CompletableFuture<Void> closure;
  private boolean isClosing;
  private @Nullable String overwriteLimitation;

  /** The end of the records that the eraser may be unable to reach. */
  private long unreachablePosition;

  private SegmentStore(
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
    this.hasIntactPeers = hasIntactPeers;
    this.badBlocks = badBlocks;
    this.log = log;
    this.marker = marker;
    this.stampMarker = stampMarker;
    this.previouslyAppliedMetadata = marker.getAppliedMetadata();
    this.directory = directory;
    this.config = config;
    this.state = recovery.state;
    this.hasDamagedLog = recovery.hasLoss;
    this.replayedPosition =
        recovery.endPosition > log.getFiles().getStartPosition() ? recovery.endPosition : 0;
    this.stateRecords = new StateRecords(log, state);
    this.compactor = new Compactor(loop, log, state, stateRecords, this, config);
    this.snapshotter = new Snapshotter(this, fileSystem, directory, config, recovery);
    this.registries = new RegistryMaintenance(this, fileSystem, directory, config);
    this.documentCache =
        new DocumentCache(
            Math.min(config.maxCacheBytes(), loop.getMemoryBudget().getMaxHeapBytes() / 100));
    this.scrubber = new Scrubber(this, directory);
    this.eraser = new Eraser(loop, log, this, config.maintenancePeriodNanos());
  }

  /** Opens a store whose copies have no peers. */
  public static Store open(
      EventLoop loop, FileSystem fileSystem, Path directory, StoreConfig config)
      throws IOException {
    return open(loop, fileSystem, directory, config, () -> false);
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
      Path directory,
      StoreConfig config,
      BooleanSupplier hasIntactPeers)
      throws IOException {
    // A start that loses records to a masked block changes no file without a permit.
    BadBlocks badBlocks = new BadBlocks(/* isMaskingEnabled= */ true);
    FileSystem fileSystem =
        new ReopeningFileSystem(deviceFileSystem, config.maxOpenFileCount(), badBlocks);
    LogSegmentFiles files = new LogSegmentFiles(loop, fileSystem, directory, config);
    Marker stampMarker = fileSystem.openMarker(directory.resolve("stamps"));
    SyncMarker marker = new SyncMarker(fileSystem.openMarker(directory));
    StoreRecovery recovery =
        StoreRecovery.run(fileSystem, directory, files, marker.getSyncedPosition(), badBlocks);
    boolean hasLoss = recovery.hasLoss;
    boolean isCurrent =
        !hasLoss && marker.provesCurrent(recovery.state.continuityId, recovery.endPosition);
    boolean isRolledBack = marker.provesRollback(recovery.state.continuityId, recovery.endPosition);
    boolean isNew = recovery.state.continuityId == 0;
    ContinuityHistory history =
        new ContinuityHistory(
            recovery.state.attributes.get(HISTORY_ATTRIBUTE),
            recovery.state.continuityId,
            recovery.endPosition);
    if (!isCurrent) {
      // It stays invalid until the new continuity id is committed, so that the old one never
      // returns.
      marker.invalidateForLog(history, hasLoss);
    }
    LogSegmentFiles.Task<Long> logCleanup = files.planRecovery(recovery.endPosition);
    Log log = new Log(loop, files, marker, config, recovery.endPosition);
    SegmentStore store =
        new SegmentStore(
            loop,
            fileSystem,
            directory,
            config,
            log,
            marker,
            stampMarker,
            recovery,
            badBlocks,
            hasIntactPeers);
    store.restoreShards();
    List<Path> unlistedPaths = store.registries.openFiles();
    LogSegmentFiles.Task<Long> cleanup =
        view -> {
          long skippedPosition = logCleanup.run(view);
          for (Path path : unlistedPaths) {
            FileEraser.eraseFile(fileSystem, path);
          }
          return skippedPosition;
        };
    if (!isCurrent) {
      store.startContinuity(hasLoss, recovery);
      if (!isNew) {
        store.setAttribute(HISTORY_ATTRIBUTE, history.getBytes());
      }
    }
    store.isAwaitingStartPermit = hasLoss && badBlocks.mayHideRecords();
    long skippedPosition = store.isAwaitingStartPermit ? 0 : store.runCleanup(cleanup);
    if (hasLoss || isRolledBack) {
      store.setAttribute(
          LOSS_ATTRIBUTE,
          ByteBuffer.allocate(Long.BYTES).putLong(store.state.continuityId).array());
    }
    marker.setContinuityId(store.state.continuityId);
    if (isCurrent) {
      marker.setSyncedPosition(recovery.endPosition);
    }
    store.unreachablePosition = store.state.compactionTarget;
    if (isRolledBack) {
      store.rewriteReplayedRecords();
    }
    store.overwriteLimitation = fileSystem.findOverwriteLimitation(directory);
    if (store.retainsOverwrittenData()) {
      LOGGER.warn(
          "Overwriting does not erase data in {}: {}", directory, store.overwriteLimitation);
    }
    loop.execute(
        store.isAwaitingStartPermit
            ? () -> store.startAfterPermit(cleanup, deviceFileSystem)
            : () -> store.start(skippedPosition));
    return store;
  }

  private long runCleanup(LogSegmentFiles.Task<Long> cleanup) throws IOException {
    try {
      return cleanup.run(log.getFiles().getView());
    } catch (IOException failure) {
      marker.invalidate();
      throw failure;
    }
  }

  private void startAfterPermit(LogSegmentFiles.Task<Long> cleanup, FileSystem device) {
    LOGGER.error(
        "The store in {} keeps its unreadable records until its peers confirm intact copies, or an operator accepts the loss",
        directory);
    CompletableFuture<Boolean> permit =
        discardPolicy != null
            ? discardPolicy.awaitStartPermit()
            : hasIntactPeers.getAsBoolean()
                ? CompletableFuture.completedFuture(false)
                : new CompletableFuture<>();
    log.haltOnFailure(
        awaitPermit(permit, device)
            .thenAccept(badBlocks::permitBlocks)
            .thenCompose(_ -> log.getFiles().call(cleanup))
            .thenAccept(
                skippedPosition -> {
                  if (!isClosing) {
                    start(skippedPosition);
                  }
                }));
  }

  /** Fails if a block becomes readable meanwhile, because only a replay can recover its records. */
  private CompletableFuture<Boolean> awaitPermit(
      CompletableFuture<Boolean> permit, FileSystem device) {
    return CompletableFuture.anyOf(permit, loop.delay(REREAD_PERIOD_NANOS))
        .thenCompose(
            _ ->
                permit.isDone()
                    ? permit
                    : log.getFiles()
                        .run(
                            _ -> {
                              if (badBlocks.hasReadableBlock(device)) {
                                throw new IOException(
                                    "a block in "
                                        + directory
                                        + " is readable again; start the node to recover its records");
                              }
                            })
                        .thenCompose(_ -> awaitPermit(permit, device)));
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
    damageListener = listener;
  }

  @Override
  public void setDiscardPolicy(DiscardPolicy policy) {
    discardPolicy = policy;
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
  public int getScrubReadErrorCount() {
    return scrubber.getReadErrorCount() + badBlocks.getBlockCount();
  }

  @Override
  public DiskUsage getDiskUsage() {
    long registryPageCount = registries.countPages();
    return new DiskUsage(
        log.getFiles().getSizeBytes() + registryPageCount * RegistryFormat.PAGE_BYTES,
        log.getFiles().getFreeBytes());
  }

  @Override
  public boolean isOverloaded() {
    return log.isOverloaded() || compactor.needsRemainingSpace();
  }

  @Override
  public boolean isErasureOverdue() {
    return eraser.isOverdue();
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

  @Override
  public boolean isClosing() {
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

  @Override
  public List<ErasablePurgeLog> getPurgeLogs() {
    return state.activity.getActiveShardsByHandle().values().stream()
        .<ErasablePurgeLog>map(active -> getShard(active).getPurgeLog())
        .toList();
  }

  @Override
  public CompletableFuture<Void> awaitDamageWipe() {
    return compactor.awaitWipe(state.damagedPosition);
  }

  @Override
  public CompletableFuture<Void> deleteObsoleteSnapshot() {
    return snapshotter.deleteIfObsolete();
  }

  @Override
  public void forgetRecord(LogRecord record) {
    ByteBuf metadata = record.getMetadata();
    SegmentShard shard =
        getShard(Objects.requireNonNull(state.shards.get(Encoding.readVarInt(metadata))));
    if (record.type() == RecordType.PURGE) {
      shard.getPurgeLog().reportLostRecord(DataRecords.readSequence(metadata), record);
    } else {
      shard.reportLostKey(Encoding.readVarInt(metadata), record);
    }
  }

  @Override
  public void forgetRange(LogRecord record) {
    reportDamagedRecord(record);
    for (SegmentShard shard : getSegmentShards()) {
      if (shard.forgetRange(record.position(), record.endPosition())) {
        reportLoss(shard, record);
      }
    }
  }

  /** Voids the cursors and indexes of {@code shard}, which forgot the damaged {@code record}. */
  void reportLoss(SegmentShard shard, LogRecord record) {
    LOGGER.error(
        "Shard {} lost a record: checksum failure between log positions {} and {} in {}",
        shard.getShard(),
        record.position(),
        record.endPosition(),
        directory);
    reportDamagedRecord(record);
    reportLoss(shard);
  }

  /** Voids the cursors and indexes of {@code shard}, and takes it out of service. */
  void reportLoss(SegmentShard shard) {
    renewIntegrityId(shard);
    damageListener.accept(shard);
    if (discardPolicy != null && !isAwaitingStartPermit && badBlocks.mayHideRecords()) {
      log.suspendCommits(discardPolicy.awaitIntactPeers(shard));
    }
  }

  /**
   * The wipe of a record clears all of its last block if that is unreadable, so compaction must
   * first move or forget the later records that start in that block.
   */
  private void reportDamagedRecord(LogRecord record) {
    long blockEndPosition =
        badBlocks.getBlockCount() == 0
            ? 0
            : Math.min(record.endPosition() + FileHandle.BLOCK_BYTES, log.getEndPosition());
    reportDamage(Math.max(record.endPosition(), blockEndPosition));
  }

  @Override
  public void reportDamage(long position) {
    if (position > state.damagedPosition) {
      state.damagedPosition = position;
      unreachablePosition = Math.max(unreachablePosition, position);
      compactor.raiseTarget(position);
    }
  }

  private void restoreShards() {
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

  /** Takes a new continuity id. After a loss of unknown records, every copy counts as damaged. */
  private void startContinuity(boolean hasLoss, StoreRecovery recovery) throws IOException {
    state.continuityId = createRandomId();
    if (hasLoss) {
      LOGGER.error(
          "The log in {} lost records: it has {} damaged ranges and ends at position {}",
          directory,
          recovery.gaps.size(),
          recovery.endPosition);
      state.damagedPosition = recovery.endPosition;
      state.compactionTarget = recovery.endPosition;
      recovery.verifyRecords(log.getFiles(), compactor::reportInvalidRecord);
    }
    stateRecords.appendStore();
    for (SegmentShard shard : getSegmentShards()) {
      if (hasLoss) {
        recovery.incompleteOrdinals.getOrDefault(shard.state.handle, new BitSet()).stream()
            .forEach(shard::forgetKey);
        renewIntegrityId(shard);
        if (shard.state.coldSequence > 0) {
          // Recovery may have changed the list of files.
          shard.saveRegistry(shard.registry.getFiles());
          ColdKeyRecount.requestRecount(shard);
        }
      } else {
        shard.saveState();
      }
    }
  }

  private void renewIntegrityId(SegmentShard shard) {
    shard.state.integrityId = createRandomId();
    shard.saveState();
  }

  long createRandomId() {
    return loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  /** Compaction must pass {@code skippedPosition}, before which the cleanup left a bad block. */
  private void start(long skippedPosition) {
    isAwaitingStartPermit = false;
    reportDamage(skippedPosition);
    log.start(compactor::checkGrowth);
    loop.runAs(WorkClass.MAINTENANCE, this::runMaintenance);
    scrubber.schedulePass();
  }

  private void runMaintenance() {
    if (isClosing) {
      return;
    }
    log.haltOnFailure(log.refreshFreeSpace());
    badBlocks.setMaskingEnabled(hasIntactPeers.getAsBoolean());
    eraser.startPeriod();
    if (compactor.needsFreeSpace()) {
      snapshotter.releaseSpace();
    }
    compactor.startRound();
    snapshotter.startIfDue();
    registries.startJob();
    state.activity.markIdleIf(
        active ->
            getShard(active).getPurgeLog().isScrubbed() && !registries.hasDueJob(getShard(active)));
    loop.schedule(config.maintenancePeriodNanos(), this::runMaintenance);
  }
}
