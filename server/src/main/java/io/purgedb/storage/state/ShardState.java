package io.purgedb.storage.state;

import io.purgedb.model.ShardId;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.storage.table.KeyTable;
import io.purgedb.storage.table.LiveByteMap;
import io.purgedb.storage.table.PurgeIndex;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the log says about one shard copy. */
public final class ShardState {
  /** The number by which records name this copy. A re-created shard has a new one. */
  public final int handle;

  public final KeyTable keys;
  public final ArchiveTable archives;
  public final ArchiveTable pages;
  public final PurgeIndex purges;
  public final Map<String, PurgeCheckpoint> checkpoints = new LinkedHashMap<>();
  public final TreeMap<String, byte[]> attributes = new TreeMap<>();

  /** Null during replay until the shard's own record, which compaction may have moved, is read. */
  public @Nullable ShardId shard;

  public long integrityId;

  /** New sequences exceed this base of the current incarnation. */
  public long baseSequence;

  public long updateSequence;
  public long purgeSequence;
  public long purgeFloor;

  /** The ids of the purge records at or below it are overwritten. At most {@link #purgeFloor}. */
  public long scrubbedSequence;

  /** Every key without leaves whose update sequence is at most this one has left {@link #keys}. */
  public long coldSequence;

  /** The number of keys that have an entry in {@link #registryFiles} and none in {@link #keys}. */
  public long coldKeyCount;

  /** Oldest first. */
  public List<RegistryFile.Descriptor> registryFiles = List.of();

  /** The size when the copy became idle, or null while it is active. */
  ShardActivity.@Nullable Totals idleTotals;

  ShardState(int handle, LiveByteMap liveBytes) {
    this.handle = handle;
    keys = new KeyTable(liveBytes);
    archives = new ArchiveTable(liveBytes);
    pages = new ArchiveTable(liveBytes);
    purges = new PurgeIndex(liveBytes);
  }

  /** Returns the table of the ARCHIVE or PAGE records. */
  public ArchiveTable getTable(RecordType type) {
    return type == RecordType.PAGE ? pages : archives;
  }

  /** Returns the position of the newest record of a key, which may be a page that was moved. */
  public long getChainHead(int ordinal) {
    long position = keys.getPosition(ordinal);
    for (ArchiveTable.Entry page = pages.findFirst(ordinal); page != null; page = page.next()) {
      position = Math.max(position, page.position());
    }
    return position;
  }

  /** Returns an upper bound of the uncompressed size of a key's current record and of its pages. */
  public int getStateSizeBytes(int ordinal) {
    int sizeBytes =
        PayloadCompression.estimateLoadedBytes(keys.getSizeBytes(ordinal), keys.getFlags(ordinal));
    for (ArchiveTable.Entry page = pages.findFirst(ordinal); page != null; page = page.next()) {
      sizeBytes += page.sizeBytes();
    }
    return sizeBytes;
  }

  /** Returns an upper bound of the number of live records. */
  public long getRecordCount() {
    return keys.getOrdinalCount()
        + archives.getRecordCount()
        + pages.getRecordCount()
        + purges.getRecordCount();
  }

  /** Returns an upper bound of the size of a live record. */
  public int getMaxRecordBytes() {
    return Math.max(
        Math.max(keys.getMaxRecordBytes(), purges.getMaxRecordBytes()),
        Math.max(archives.getMaxRecordBytes(), pages.getMaxRecordBytes()));
  }

  public ShardStore.Statistics getStatistics() {
    return keys.getStatistics(
        coldKeyCount, archives.getSizeBytes() + pages.getSizeBytes() + purges.getSizeBytes());
  }
}
