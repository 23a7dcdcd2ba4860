package io.purgedb.storage.segment;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.DiscardPolicy;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.state.DataRecords;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Forgets the damaged records of a {@link SegmentStore}, and reports the copies that lost one. */
final class StoreDamage {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreDamage.class);

  private final SegmentStore store;
  private final Path directory;
  private final BadBlocks badBlocks;

  Consumer<ShardStore> damageListener = _ -> {};
  @Nullable DiscardPolicy discardPolicy;

  StoreDamage(SegmentStore store, Path directory, BadBlocks badBlocks) {
    this.store = store;
    this.directory = directory;
    this.badBlocks = badBlocks;
  }

  void forgetRecord(LogRecord record) {
    ByteBuf metadata = record.getMetadata();
    SegmentShard shard =
        store.getShard(
            Objects.requireNonNull(store.state.shards.get(Encoding.readVarInt(metadata))));
    if (record.type() == RecordType.PURGE) {
      shard.getPurgeLog().reportLostRecord(DataRecords.readSequence(metadata), record);
    } else {
      shard.reportLostKey(Encoding.readVarInt(metadata), record);
    }
  }

  void forgetRange(LogRecord record) {
    reportDamagedRecord(record);
    for (SegmentShard shard : store.getSegmentShards()) {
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
    store.renewIntegrityId(shard);
    damageListener.accept(shard);
    if (discardPolicy != null && !store.isAwaitingStartPermit && badBlocks.mayHideRecords()) {
      store.log.suspendCommits(discardPolicy.awaitIntactPeers(shard));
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
            : Math.min(record.endPosition() + FileHandle.BLOCK_BYTES, store.log.getEndPosition());
    reportDamage(Math.max(record.endPosition(), blockEndPosition));
  }

  void reportDamage(long position) {
    if (position > store.state.damagedPosition) {
      store.state.damagedPosition = position;
      store.unreachablePosition = Math.max(store.unreachablePosition, position);
      store.compactor.raiseTarget(position);
    }
  }
}
