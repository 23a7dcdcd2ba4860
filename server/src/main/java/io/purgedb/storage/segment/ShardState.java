package io.purgedb.storage.segment;

import io.purgedb.model.ShardId;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.storage.table.KeyTable;
import io.purgedb.storage.table.PurgeIndex;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the log says about one shard copy. */
final class ShardState {
  /** The number by which records name this copy. A re-created shard has a new one. */
  final int handle;

  final KeyTable keys = new KeyTable();
  final ArchiveTable archives = new ArchiveTable();
  final ArchiveTable pages = new ArchiveTable();
  final PurgeIndex purges = new PurgeIndex();
  final Map<String, PurgeCheckpoint> checkpoints = new LinkedHashMap<>();
  final TreeMap<String, byte[]> attributes = new TreeMap<>();

  /** Null during replay until the shard's own record, which compaction may have moved, is read. */
  @Nullable ShardId shard;

  long integrityId;

  /** New sequences exceed this base of the current incarnation. */
  long baseSequence;

  long updateSequence;
  long purgeSequence;
  long purgeFloor;

  /** The ids of the purge records at or below it are overwritten. At most {@link #purgeFloor}. */
  long scrubbedSequence;

  /** Every key without leaves whose update sequence is at most this one has left {@link #keys}. */
  long coldSequence;

  /** The number of keys that have an entry in {@link #registryFiles} and none in {@link #keys}. */
  long coldKeyCount;

  /** Oldest first. */
  List<RegistryFile.Descriptor> registryFiles = List.of();

  ShardState(int handle) {
    this.handle = handle;
  }

  /** Returns the table of the ARCHIVE or PAGE records. */
  ArchiveTable getTable(RecordType type) {
    return type == RecordType.PAGE ? pages : archives;
  }

  /** Returns the position of the newest record of a key, which may be a page that was moved. */
  long getChainHead(int ordinal) {
    long position = keys.getPosition(ordinal);
    for (ArchiveTable.Entry page = pages.findFirst(ordinal); page != null; page = page.next()) {
      position = Math.max(position, page.position());
    }
    return position;
  }

  /** Returns the size of a key's current record and of its pages. */
  int getStateSizeBytes(int ordinal) {
    int sizeBytes = keys.getSizeBytes(ordinal);
    for (ArchiveTable.Entry page = pages.findFirst(ordinal); page != null; page = page.next()) {
      sizeBytes += page.sizeBytes();
    }
    return sizeBytes;
  }

  ShardStore.Statistics getStatistics() {
    return keys.getStatistics(
        coldKeyCount, archives.getSizeBytes() + pages.getSizeBytes() + purges.getSizeBytes());
  }
}
