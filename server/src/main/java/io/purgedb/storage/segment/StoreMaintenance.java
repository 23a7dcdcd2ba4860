package io.purgedb.storage.segment;

import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.compaction.Compactor;
import io.purgedb.storage.erasure.ErasablePurgeLog;
import io.purgedb.storage.erasure.Eraser;
import io.purgedb.storage.log.LogRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Runs the erasure, compaction, snapshots and scrubbing of a {@link SegmentStore}. */
final class StoreMaintenance implements Compactor.Owner, Eraser.Owner {
  final Scrubber scrubber;
  final Eraser eraser;
  private final SegmentStore store;
  private final StoreConfig config;
  private final BadBlocks badBlocks;
  private final BooleanSupplier hasIntactPeers;

  StoreMaintenance(
      SegmentStore store,
      Path directory,
      StoreConfig config,
      BadBlocks badBlocks,
      BooleanSupplier hasIntactPeers) {
    this.store = store;
    this.config = config;
    this.badBlocks = badBlocks;
    this.hasIntactPeers = hasIntactPeers;
    this.scrubber = new Scrubber(store, directory);
    this.eraser = new Eraser(store.loop, store.log, this, config.maintenancePeriodNanos());
  }

  @Override
  public boolean isClosing() {
    return store.isClosing();
  }

  @Override
  public boolean isAwaitingStartPermit() {
    return store.isAwaitingStartPermit();
  }

  @Override
  public void forgetRecord(LogRecord record) {
    store.damage.forgetRecord(record);
  }

  @Override
  public void forgetRange(LogRecord record) {
    store.damage.forgetRange(record);
  }

  @Override
  public void reportDamage(long position) {
    store.damage.reportDamage(position);
  }

  @Override
  public List<ErasablePurgeLog> getPurgeLogs() {
    return store.state.activity.getActiveShardsByHandle().values().stream()
        .<ErasablePurgeLog>map(active -> store.getShard(active).getPurgeLog())
        .toList();
  }

  @Override
  public CompletableFuture<Void> awaitDamageWipe() {
    return store.compactor.awaitWipe(store.state.damagedPosition);
  }

  @Override
  public CompletableFuture<Void> deleteObsoleteSnapshot() {
    return store.snapshotter.deleteIfObsolete();
  }

  /** Compaction must pass {@code skippedPosition}, before which the cleanup left a bad block. */
  void start(long skippedPosition) {
    store.isAwaitingStartPermit = false;
    reportDamage(skippedPosition);
    store.log.start(store.compactor::checkGrowth);
    store.loop.runAs(WorkClass.MAINTENANCE, this::runMaintenance);
    scrubber.schedulePass();
  }

  private void runMaintenance() {
    if (isClosing()) {
      return;
    }
    store.log.haltOnFailure(store.log.refreshFreeSpace());
    badBlocks.setMaskingEnabled(hasIntactPeers.getAsBoolean());
    eraser.startPeriod();
    if (store.compactor.needsFreeSpace()) {
      store.snapshotter.releaseSpace();
    }
    store.plaintextRewrite.startIfDue();
    store.compactor.startRound();
    store.snapshotter.startIfDue();
    store.registries.startJob();
    store.state.activity.markIdleIf(
        active ->
            store.getShard(active).getPurgeLog().isScrubbed()
                && !store.registries.hasDueJob(store.getShard(active)));
    store.loop.schedule(config.maintenancePeriodNanos(), this::runMaintenance);
  }
}
