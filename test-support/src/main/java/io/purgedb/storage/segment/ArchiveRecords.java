package io.purgedb.storage.segment;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.storage.Store;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogDamage;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** The archive records that the current state of one key references. */
public final class ArchiveRecords {
  private final Log log;
  private final List<ArchiveTable.Entry> entries;

  public ArchiveRecords(Store store, ShardId shardId, DocumentKey key) {
    log = ((SegmentStore) store).log;
    SegmentShard shard = (SegmentShard) store.findShard(shardId);
    int ordinal = shard == null ? -1 : shard.findOrdinal(key);
    entries = shard == null || ordinal < 0 ? List.of() : shard.state.archives.getEntries(ordinal);
  }

  /** Returns whether a synced record fails its checksum. It does not change the store. */
  public boolean hasDamagedRecord() {
    return entries.stream().anyMatch(this::isDamaged);
  }

  /** Inverts one bit in the last byte of the first record, in the store at {@code directory}. */
  public void flipBit(SimulatedFileSystem disk, Path directory) {
    ArchiveTable.Entry entry = entries.getFirst();
    LogDamage.flipBit(disk, directory, log, entry.position() + entry.sizeBytes() - 1);
  }

  private boolean isDamaged(ArchiveTable.Entry entry) {
    long endPosition = entry.position() + entry.sizeBytes();
    LogScanner scanner = new LogScanner(log.getFiles().getView(), endPosition, entry.sizeBytes());
    try {
      return endPosition <= log.getSyncedPosition()
          && !scanner.readRecord(entry.position()).isIntact();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
