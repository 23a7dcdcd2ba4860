package io.purgedb.storage.segment;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.BadBlocks;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogReplay;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StateRecords;
import io.purgedb.storage.state.StoreState;
import io.purgedb.storage.table.KeyTable;
import io.purgedb.storage.table.LiveByteMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rebuilds a {@link StoreState} from the snapshot, if it is usable, and the log. Blocking. */
final class StoreRecovery {
  private static final int WINDOW_BYTES = 256 << 10;

  final StoreState state;

  /** The committed ranges that hold no valid record. */
  final List<LogRecord> gaps = new ArrayList<>();

  /** The ordinals whose document needs a lost ARCHIVE or PAGE record, by shard handle. */
  final Map<Integer, BitSet> incompleteOrdinals = new HashMap<>();

  /** The start position of the snapshot that was used, or 0. */
  long snapshotPosition;

  /** Whether the log lacks records that were durable. */
  boolean hasLoss;

  boolean hasTornRecords;
  long endPosition;
  long recordCount;

  private StoreRecovery(LogSegmentFiles files) {
    long startPosition = files.getStartPosition();
    int bucketBytes = files.getMinCapacityBytes();
    state =
        new StoreState(
            new LiveByteMap(
                startPosition - (startPosition - LogSegmentFiles.FIRST_POSITION) % bucketBytes,
                bucketBytes));
  }

  /** Recovers the state; {@code syncedPosition} is the position that the marker names, or 0. */
  static StoreRecovery run(
      FileSystem fileSystem,
      Path directory,
      LogSegmentFiles files,
      long syncedPosition,
      BadBlocks badBlocks)
      throws IOException {
    files.dropUnprovenPages(syncedPosition);
    StoreRecovery recovery = readState(fileSystem, directory, files, syncedPosition);
    // An unreadable last batch looks like a torn one.
    boolean isEndProven = syncedPosition != 0 && recovery.endPosition >= syncedPosition;
    recovery.hasLoss =
        files.hasMissingSegment()
            || (!isEndProven && badBlocks.mayHideRecords())
            || !recovery.gaps.isEmpty()
            || recovery.endPosition < files.getDurablePositionAtOpen();
    if (recovery.hasLoss) {
      RegistrySalvage.listCompleteFiles(fileSystem, directory, recovery.state);
    }
    recovery.state.shards.values().forEach(recovery::removeReleasedKeys);
    return recovery;
  }

  /**
   * Reads the log again after a loss, and fills {@link #incompleteOrdinals}. Compaction may move a
   * part after its document, so the replay cannot do that.
   *
   * @param damageListener receives each record that is not intact. A lost copy or purge record can
   *     have made a stripped or erased one current again
   */
  void verifyRecords(LogSegmentFiles files, Consumer<LogRecord> damageListener) throws IOException {
    LogScanner scanner = new LogScanner(files.getView(), endPosition, WINDOW_BYTES);
    for (long position = files.getStartPosition(); position < endPosition; ) {
      LogRecord record = scanner.readRecord(position);
      position = record.endPosition();
      if (record.isIntact()) {
        checkParts(record);
      } else {
        damageListener.accept(record);
      }
    }
  }

  private static StoreRecovery readState(
      FileSystem fileSystem, Path directory, LogSegmentFiles files, long syncedPosition)
      throws IOException {
    AtomicFile snapshot = SnapshotFormat.getFile(fileSystem, directory);
    Path snapshotPath = snapshot.getPath();
    if (snapshot.recoverFile()) {
      try (FileHandle file = fileSystem.open(snapshotPath)) {
        StoreRecovery recovery = tryFromSnapshot(file, snapshotPath, files, syncedPosition);
        if (recovery != null) {
          return recovery;
        }
      }
      snapshot.eraseFile();
    }
    StoreRecovery recovery = new StoreRecovery(files);
    recovery.replayLog(files, files.getStartPosition(), syncedPosition);
    return recovery;
  }

  private static @Nullable StoreRecovery tryFromSnapshot(
      FileHandle file, Path path, LogSegmentFiles files, long syncedPosition) throws IOException {
    FileHeader header = FileHeader.read(file, path, 0);
    StoreRecovery recovery = new StoreRecovery(files);
    if (header == null
        || files.hasMissingSegment()
        || header.salt() != files.getSalt()
        || header.startPosition() < files.getStartPosition()
        || !SnapshotFormat.readBlocks(file, recovery.state)) {
      return null;
    }
    recovery.snapshotPosition = header.startPosition();
    recovery.replayLog(files, header.startPosition(), syncedPosition);
    // The snapshot's entries are consistent only with all the records that were written meanwhile.
    return recovery.gaps.isEmpty() && recovery.endPosition >= header.durablePosition()
        ? recovery
        : null;
  }

  private void replayLog(LogSegmentFiles files, long startPosition, long syncedPosition)
      throws IOException {
    LogReplay.Result result =
        LogReplay.replay(files.getView(), startPosition, syncedPosition, this::replayRecord);
    endPosition = result.endPosition();
    hasTornRecords = result.hasTornRecords();
  }

  /**
   * Frees the ordinals that were released and not reused, since a release has no record for each.
   */
  private void removeReleasedKeys(ShardState shard) {
    KeyTable keys = shard.keys;
    // Damage may have removed the records that name the latest sequences.
    shard.updateSequence = Math.max(shard.updateSequence, shard.coldSequence);
    for (int ordinal = 0; shard.coldSequence > 0 && ordinal < keys.getOrdinalCount(); ordinal++) {
      if (!keys.isFree(ordinal)
          && (keys.getFlags(ordinal) & ShardStore.HAS_LEAVES) == 0
          && keys.getSequence(ordinal) <= shard.coldSequence) {
        keys.removeEntry(ordinal);
      }
    }
    if (!gaps.isEmpty()) {
      removeDuplicateKeys(shard);
    }
  }

  /** A lost record can leave a key under its former ordinal too. The later state stays. */
  private static void removeDuplicateKeys(ShardState shard) {
    KeyTable keys = shard.keys;
    keys.buildHashTable();
    for (int ordinal = 0; ordinal < keys.getOrdinalCount(); ordinal++) {
      while (!keys.isFree(ordinal) && keys.findOrdinal(keys.getKey(ordinal)) != ordinal) {
        int other = keys.findOrdinal(keys.getKey(ordinal));
        int stale = keys.getSequence(other) < keys.getSequence(ordinal) ? other : ordinal;
        keys.removeEntry(stale);
        shard.archives.retainEntries(stale, new long[0]);
      }
    }
  }

  private void checkParts(LogRecord record) {
    if (record.type() != RecordType.DOCUMENT) {
      return;
    }
    ByteBuf metadata = record.getMetadata();
    ShardState shard = state.shards.get(Encoding.readVarInt(metadata));
    int ordinal = Encoding.readVarInt(metadata);
    if (shard != null
        && shard.keys.getPosition(ordinal) == record.position()
        && !DataRecords.hasAllParts(record, shard, ordinal)) {
      incompleteOrdinals.computeIfAbsent(shard.handle, _ -> new BitSet()).set(ordinal);
    }
  }

  private void replayRecord(LogRecord record) {
    recordCount++;
    switch (record.type()) {
      case COMMIT -> {}
      case GAP -> gaps.add(record);
      case STATE -> StateRecords.replay(record.getMetadata(), state);
      case DOCUMENT, REGISTRY, ARCHIVE, PAGE, PURGE -> {
        ByteBuf metadata = record.getMetadata();
        DataRecords.replay(record, metadata, state.getOrCreateShard(Encoding.readVarInt(metadata)));
      }
    }
  }
}
