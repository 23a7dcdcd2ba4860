package io.purgedb.storage.segment;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.runtime.io.ReopeningFileSystem;
import io.purgedb.storage.DiscardPolicy;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.ContinuityHistory;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.SyncMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a {@link SegmentStore}: replays its log, records a loss or a rollback, and starts it. */
final class StoreStartup {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreStartup.class);
  private static final long REREAD_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final SegmentStore store;
  private final Path directory;
  private final BadBlocks badBlocks;
  private final BooleanSupplier hasIntactPeers;

  private StoreStartup(
      SegmentStore store, Path directory, BadBlocks badBlocks, BooleanSupplier hasIntactPeers) {
    this.store = store;
    this.directory = directory;
    this.badBlocks = badBlocks;
    this.hasIntactPeers = hasIntactPeers;
  }

  static SegmentStore openStore(
      EventLoop loop,
      FileSystem deviceFileSystem,
      DirectoryEncryption encryption,
      Path directory,
      StoreConfig config,
      BooleanSupplier hasIntactPeers)
      throws IOException {
    // A start that loses records to a masked block changes no file without a permit.
    BadBlocks badBlocks = new BadBlocks(/* isMaskingEnabled= */ true);
    FileSystem rawFileSystem =
        new ReopeningFileSystem(deviceFileSystem, config.maxOpenFileCount(), badBlocks);
    FileSystem fileSystem = encryption.wrapFileSystem(rawFileSystem);
    LogSegmentFiles files = new LogSegmentFiles(loop, rawFileSystem, encryption, directory, config);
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
            recovery.state.attributes.get(SegmentStore.HISTORY_ATTRIBUTE),
            recovery.state.continuityId,
            recovery.endPosition);
    if (!isCurrent) {
      // It stays invalid until the new continuity id is committed, so that the old one never
      // returns.
      marker.invalidateForLog(history, hasLoss);
    }
    LogSegmentFiles.Task<Long> logCleanup =
        files.planRecovery(
            recovery.endPosition,
            !hasLoss && !recovery.hasTornRecords && badBlocks.getBlockCount() == 0);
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
    StoreStartup startup = new StoreStartup(store, directory, badBlocks, hasIntactPeers);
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
      startup.startContinuity(hasLoss, recovery);
      if (!isNew) {
        store.setAttribute(SegmentStore.HISTORY_ATTRIBUTE, history.getBytes());
      }
    }
    store.isAwaitingStartPermit = hasLoss && badBlocks.mayHideRecords();
    long skippedPosition = store.isAwaitingStartPermit ? 0 : startup.runCleanup(cleanup);
    if (hasLoss || isRolledBack) {
      store.setAttribute(
          SegmentStore.LOSS_ATTRIBUTE,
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
            ? () -> startup.startAfterPermit(cleanup, deviceFileSystem)
            : () -> store.maintenance.start(skippedPosition));
    return store;
  }

  private long runCleanup(LogSegmentFiles.Task<Long> cleanup) throws IOException {
    try {
      return cleanup.run(store.log.getFiles().getView());
    } catch (IOException failure) {
      store.marker.invalidate();
      throw failure;
    }
  }

  private void startAfterPermit(LogSegmentFiles.Task<Long> cleanup, FileSystem device) {
    LOGGER.error(
        "The store in {} keeps its unreadable records until its peers confirm intact copies, or an operator accepts the loss",
        directory);
    DiscardPolicy discardPolicy = store.damage.discardPolicy;
    CompletableFuture<Boolean> permit =
        discardPolicy != null
            ? discardPolicy.awaitStartPermit()
            : hasIntactPeers.getAsBoolean()
                ? CompletableFuture.completedFuture(false)
                : new CompletableFuture<>();
    store.log.haltOnFailure(
        awaitPermit(permit, device)
            .thenAccept(badBlocks::permitBlocks)
            .thenCompose(_ -> store.log.getFiles().call(cleanup))
            .thenAccept(
                skippedPosition -> {
                  if (!store.isClosing()) {
                    store.maintenance.start(skippedPosition);
                  }
                }));
  }

  /** Fails if a block becomes readable meanwhile, because only a replay can recover its records. */
  private CompletableFuture<Boolean> awaitPermit(
      CompletableFuture<Boolean> permit, FileSystem device) {
    return CompletableFuture.anyOf(permit, store.loop.delay(REREAD_PERIOD_NANOS))
        .thenCompose(
            _ ->
                permit.isDone()
                    ? permit
                    : store
                        .log
                        .getFiles()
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

  /** Takes a new continuity id. After a loss of unknown records, every copy counts as damaged. */
  private void startContinuity(boolean hasLoss, StoreRecovery recovery) throws IOException {
    store.state.continuityId = store.createRandomId();
    if (hasLoss) {
      LOGGER.error(
          "The log in {} lost records: it has {} damaged ranges and ends at position {}",
          directory,
          recovery.gaps.size(),
          recovery.endPosition);
      store.state.damagedPosition = recovery.endPosition;
      store.state.compactionTarget = recovery.endPosition;
      recovery.verifyRecords(store.log.getFiles(), store.compactor::reportInvalidRecord);
    }
    store.stateRecords.appendStore();
    for (SegmentShard shard : store.getSegmentShards()) {
      if (hasLoss) {
        recovery.incompleteOrdinals.getOrDefault(shard.state.handle, new BitSet()).stream()
            .forEach(shard::forgetKey);
        store.renewIntegrityId(shard);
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
}
