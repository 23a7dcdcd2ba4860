package io.purgedb.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.log.SegmentView;
import io.purgedb.storage.log.SpaceTier;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.PayloadCompression;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StoreState;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.storage.table.KeyTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Copies the live records of a range of the log to its end, in steps. */
final class RecordMover {
  /** These two limits bound the time for which a step occupies the event loop. */
  private static final int STEP_BYTES = 128 << 10;

  private static final int MAX_STEP_RECORD_COUNT = 256;

  /** On a full disk, larger steps bound the number of commits, whose padding uses ready space. */
  static final int FULL_DISK_STEP_BYTES = 16 * STEP_BYTES;

  static final int FULL_DISK_STEP_RECORD_COUNT = 16 * MAX_STEP_RECORD_COUNT;

  /** Bounds the CPU time of compression, except in a requested rewrite. */
  private static final long MAX_COMPRESSION_BYTES_PER_SECOND = 8 << 20;

  private static final int WINDOW_BYTES = 256 << 10;
  private static final int STEP_OVERREAD_BYTES = 8 << 10;

  private interface TableUpdate {
    void setLocation(long position, int sizeBytes);
  }

  private final EventLoop loop;
  private final Log log;
  private final LogSegmentFiles files;
  private final StoreState state;
  private final Compactor.Owner store;
  private long compressionSecond;
  private long compressionBudgetBytes = MAX_COMPRESSION_BYTES_PER_SECOND;

  private long copiedBytes;
  private boolean isRewrite;

  /** Whether the latest round ended at a live record for whose copy the disk had no space. */
  private boolean isOutOfSpace;

  RecordMover(EventLoop loop, Log log, StoreState state, Compactor.Owner store) {
    this.loop = loop;
    this.log = log;
    this.files = log.getFiles();
    this.state = state;
    this.store = store;
  }

  void beginRound(boolean isRewrite) {
    this.isRewrite = isRewrite;
    isOutOfSpace = false;
  }

  boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  /** Returns the size of the records that were moved since the store was opened. */
  long getCopiedBytes() {
    return copiedBytes;
  }

  /** Returns the start of the record that holds the synced byte at {@code position}. */
  CompletableFuture<Long> findRecordStart(long position) {
    long startPosition = files.getStartPosition();
    long limitPosition = log.getSyncedPosition();
    return files.call(
        view ->
            new LogScanner(view, limitPosition, STEP_OVERREAD_BYTES)
                .findRecordStart(position, startPosition));
  }

  /** Moves the records of one step, and returns the position at which the next step starts. */
  CompletableFuture<Long> moveRecords(long position, long roundEndPosition) {
    if (files.isDiskFull()) {
      // A cached scan would end the step at the first cache miss.
      return moveUncachedRecords(
          position,
          Math.min(roundEndPosition, position + FULL_DISK_STEP_BYTES),
          FULL_DISK_STEP_RECORD_COUNT);
    }
    long stepEndPosition = Math.min(roundEndPosition, position + STEP_BYTES);
    long cachedEndPosition = moveCachedRecords(position, stepEndPosition);
    return cachedEndPosition > position || isOutOfSpace
        ? CompletableFuture.completedFuture(cachedEndPosition)
        : moveUncachedRecords(position, stepEndPosition, MAX_STEP_RECORD_COUNT);
  }

  /** Returns the position of the first record that is left for a later step. */
  private long moveCachedRecords(long fromPosition, long toPosition) {
    long position = fromPosition;
    int recordCount = 0;
    while (position < toPosition && recordCount < MAX_STEP_RECORD_COUNT) {
      List<LogRecord> records =
          log.scanCached(position, toPosition, MAX_STEP_RECORD_COUNT - recordCount);
      if (records.isEmpty()) {
        break;
      }
      prefetchEntries(records);
      for (LogRecord record : records) {
        if (!tryMoveIfLive(record)) {
          return position;
        }
        position = record.endPosition();
      }
      recordCount += records.size();
    }
    return position;
  }

  /** Loads the key table entries of {@code records} in one loop, whose cache misses overlap. */
  private void prefetchEntries(List<LogRecord> records) {
    KeyTable[] tables = new KeyTable[records.size()];
    int[] ordinals = new int[tables.length];
    int count = 0;
    for (LogRecord record : records) {
      if (record.type() == RecordType.DOCUMENT || record.type() == RecordType.REGISTRY) {
        ByteBuf metadata = record.getMetadata();
        ShardState shard = state.shards.get(Encoding.readVarInt(metadata));
        if (shard != null) {
          tables[count] = shard.keys;
          ordinals[count++] = Encoding.readVarInt(metadata);
        }
      }
    }
    for (int index = 0; index < count; index++) {
      tables[index].prefetchEntry(ordinals[index]);
    }
  }

  private CompletableFuture<Long> moveUncachedRecords(
      long fromPosition, long toPosition, int maxCount) {
    long limitPosition = log.getSyncedPosition();
    return files
        .call(view -> readRecords(view, fromPosition, toPosition, limitPosition, maxCount))
        .thenApply(
            records -> {
              for (LogRecord record : records) {
                moveIfLive(record);
                if (isOutOfSpace) {
                  return record.position();
                }
              }
              return records.getLast().endPosition();
            });
  }

  private static List<LogRecord> readRecords(
      SegmentView view, long fromPosition, long toPosition, long limitPosition, int maxCount)
      throws IOException {
    LogScanner scanner =
        new LogScanner(
            view,
            limitPosition,
            (int) Math.min(WINDOW_BYTES, toPosition - fromPosition + STEP_OVERREAD_BYTES));
    List<LogRecord> records = new ArrayList<>();
    for (long position = fromPosition;
        position < toPosition && records.size() < maxCount;
        position = records.getLast().endPosition()) {
      records.add(scanner.readRecord(position));
    }
    return records;
  }

  /** Reports {@code record}, which a blocking read found not intact, unless it is obsolete. */
  void reportInvalidRecord(LogRecord record) {
    if (record.type() == RecordType.GAP) {
      store.forgetRange(record);
    } else if (!tryMoveIfLive(record)) {
      store.forgetRecord(record);
    }
  }

  /** Moves {@code record}, which a blocking read returned, or reports its damage. */
  private void moveIfLive(LogRecord record) {
    if (record.type() == RecordType.GAP || (!tryMoveIfLive(record) && !isOutOfSpace)) {
      reportInvalidRecord(record);
    }
  }

  /**
   * Returns false, and changes nothing, if {@code record} is live and either is not intact or sets
   * {@link #isOutOfSpace}.
   */
  private boolean tryMoveIfLive(LogRecord record) {
    if (record.type() == RecordType.COMMIT || record.type() == RecordType.STATE) {
      return true;
    }
    ByteBuf metadata = record.getMetadata();
    ShardState shard = state.shards.get(Encoding.readVarInt(metadata));
    if (shard == null) {
      return true;
    }
    state.activity.markActive(shard);
    if (record.type() == RecordType.PURGE) {
      long sequence = DataRecords.readSequence(metadata);
      return sequence <= shard.purgeFloor
          || shard.purges.getPosition(sequence) != record.position()
          || tryMove(
              record,
              record.position(),
              (position, size) -> shard.purges.setEntry(sequence, position, size));
    }
    int ordinal = Encoding.readVarInt(metadata);
    if (record.type() == RecordType.PAGE
        && (shard.keys.isFree(ordinal)
            || (shard.keys.getFlags(ordinal) & ShardStore.HAS_LEAVES) == 0)) {
      // Damage may have removed the document record and left its pages in the table.
      shard.pages.retainEntries(ordinal, new long[0]);
      return true;
    }
    if (record.type() == RecordType.ARCHIVE || record.type() == RecordType.PAGE) {
      ArchiveTable table = shard.getTable(record.type());
      long id = metadata.readLong();
      ArchiveTable.Entry entry = table.findEntry(ordinal, id);
      return entry == null
          || entry.position() != record.position()
          || tryMove(
              record,
              record.type() == RecordType.PAGE ? shard.getChainHead(ordinal) : record.position(),
              (position, size) -> table.setEntry(ordinal, id, position, size));
    }
    if (shard.keys.getPosition(ordinal) != record.position()) {
      return true;
    }
    if (!tryReserveCompression(record, shard.keys.getFlags(ordinal))) {
      return tryMove(
          record,
          shard.getChainHead(ordinal),
          (position, size) -> shard.keys.moveEntry(ordinal, position, size));
    }
    if (!tryAdmitCopy(record)) {
      return false;
    }
    DataRecords.appendCompressedCopy(log, shard, ordinal, record);
    return true;
  }

  private boolean tryReserveCompression(LogRecord record, int flags) {
    if (!log.isCompressionDue()
        || record.type() != RecordType.DOCUMENT
        || !PayloadCompression.isCompressible(record.getSizeBytes(), flags)) {
      return false;
    }
    long second = TimeUnit.NANOSECONDS.toSeconds(loop.getNanos());
    if (second != compressionSecond) {
      compressionSecond = second;
      compressionBudgetBytes = MAX_COMPRESSION_BYTES_PER_SECOND;
    }
    compressionBudgetBytes -= record.getSizeBytes();
    return compressionBudgetBytes >= 0 || isRewrite;
  }

  private boolean tryMove(LogRecord record, long chainHead, TableUpdate tableUpdate) {
    if (!tryAdmitCopy(record)) {
      return false;
    }
    long position = appendCopy(record, chainHead);
    tableUpdate.setLocation(position, log.getSizeBytesFrom(position));
    return true;
  }

  /** If this returns true, the caller appends the copy of {@code record}. */
  private boolean tryAdmitCopy(LogRecord record) {
    if (!record.isIntact()) {
      return false;
    }
    // A commit that waits for space would block the commits that free it.
    long copyEndPosition = log.getEndPosition() + record.endPosition() - record.position();
    isOutOfSpace =
        !files.hasFreeSpace() && !files.hasReadySpace(SpaceTier.COMPACTION, copyEndPosition);
    if (isOutOfSpace) {
      return false;
    }
    copiedBytes += record.getSizeBytes();
    return true;
  }

  /**
   * Appends a copy that links to {@code chainHead}, through which the eraser finds {@code record}.
   */
  private long appendCopy(LogRecord record, long chainHead) {
    // A purge's registry record has neither content nor a chain, so its copy saves the link.
    boolean needsLink =
        record.type() != RecordType.REGISTRY || record.previousPosition() != LogRecord.NO_POSITION;
    return log.append(
        record.type(),
        needsLink ? chainHead : LogRecord.NO_POSITION,
        record.getMetadata(),
        record.getPayload());
  }
}
