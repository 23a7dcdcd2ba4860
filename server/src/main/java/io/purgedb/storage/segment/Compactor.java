package io.purgedb.storage.segment;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.log.SegmentFiles;
import io.purgedb.storage.log.SegmentView;
import io.purgedb.storage.table.ArchiveTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reclaims space by copying the live records at the start of the log to its end. A round covers the
 * first segment in small steps, and then moves the start past it. Because the oldest bytes always
 * go first, a record outlives every record that it supersedes.
 */
final class Compactor {
  private static final int THROTTLED_STEP_BYTES = 128 << 10;
  private static final int UNTHROTTLED_STEP_BYTES = 2 << 20;

  /** Bounds the time for which a step occupies the event loop. */
  private static final int MAX_STEP_RECORD_COUNT = 2048;

  private static final int WINDOW_BYTES = 256 << 10;
  private static final int STEP_OVERREAD_BYTES = 8 << 10;

  /** Ratios of the log's size to its live bytes. */
  private static final double START_RATIO = 1.6;

  private static final double UNTHROTTLED_RATIO = 1.75;
  private static final double FULL_DISK_RATIO = 1.05;

  private final SegmentStore store;
  private final Log log;
  private final SegmentFiles files;
  private final StoreConfig config;
  private final TreeMap<Long, List<CompletableFuture<Void>>> wipeWaiters = new TreeMap<>();
  private long wipedPosition;
  private long previousStepEndPosition;
  private boolean isRunning;
  private boolean isThrottled;

  Compactor(SegmentStore store, StoreConfig config) {
    this.store = store;
    this.log = store.log;
    this.files = log.getFiles();
    this.config = config;
    this.wipedPosition = files.getStartPosition();
  }

  boolean isRunning() {
    return isRunning || store.state.compactionTarget > wipedPosition;
  }

  /** Completes when no file holds a byte of the log before {@code position}. */
  CompletableFuture<Void> awaitWipe(long position) {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    if (position <= wipedPosition) {
      waiter.complete(null);
    } else {
      wipeWaiters.computeIfAbsent(position, _ -> new ArrayList<>()).add(waiter);
    }
    return waiter;
  }

  /** Makes compaction reach {@code position}, also after a restart. */
  void raiseTarget(long position) {
    store.state.compactionTarget = Math.max(store.state.compactionTarget, position);
    store.stateRecords.appendStore();
    store.loop.execute(this::startRound);
  }

  void failWaiters(Throwable failure) {
    List<CompletableFuture<Void>> waiters =
        wipeWaiters.values().stream().flatMap(List::stream).toList();
    wipeWaiters.clear();
    waiters.forEach(waiter -> waiter.completeExceptionally(failure));
  }

  /** Starts a round if one is requested or the log holds too many obsolete bytes. */
  void startRound() {
    if (isRunning || store.isClosing()) {
      return;
    }
    long startPosition = files.getStartPosition();
    long liveBytes = store.stateRecords.getFullCopySizeBytes();
    for (ShardState shard : store.state.shards.values()) {
      liveBytes += shard.getStatistics().liveBytes();
    }
    long sizeBytes = log.getEndPosition() - startPosition - 2L * config.minSegmentBytes();
    boolean isOversized =
        sizeBytes > liveBytes * (files.hasFreeSpace() ? START_RATIO : FULL_DISK_RATIO);
    if (!isOversized && store.state.compactionTarget <= startPosition) {
      return;
    }
    isRunning = true;
    isThrottled = sizeBytes < liveBytes * UNTHROTTLED_RATIO;
    long endPosition =
        Math.min(
            Math.max(startPosition + 1, files.getFirstSegmentEnd()),
            isOversized
                ? log.getEndPosition()
                : Math.min(log.getEndPosition(), store.state.compactionTarget));
    log.haltOnFailure(
        log.awaitSync(endPosition).thenRun(() -> runStep(startPosition, endPosition)));
  }

  private void runStep(long position, long roundEndPosition) {
    if (position >= roundEndPosition) {
      finishRound(position);
      return;
    }
    long limitPosition = log.getSyncedPosition();
    long stepEndPosition =
        Math.min(
            roundEndPosition,
            position + (isThrottled ? THROTTLED_STEP_BYTES : UNTHROTTLED_STEP_BYTES));
    log.haltOnFailure(
        files
            .call(view -> readRecords(view, position, stepEndPosition, limitPosition))
            .thenCompose(
                records -> {
                  records.forEach(this::moveIfLive);
                  long nextPosition = records.getLast().endPosition();
                  return awaitBudget(nextPosition - position)
                      .thenRun(() -> runStep(nextPosition, roundEndPosition));
                }));
  }

  private static List<LogRecord> readRecords(
      SegmentView view, long fromPosition, long toPosition, long limitPosition) throws IOException {
    LogScanner scanner =
        new LogScanner(
            view,
            limitPosition,
            (int) Math.min(WINDOW_BYTES, toPosition - fromPosition + STEP_OVERREAD_BYTES));
    List<LogRecord> records = new ArrayList<>();
    for (long position = fromPosition;
        position < toPosition && records.size() < MAX_STEP_RECORD_COUNT;
        position = records.getLast().endPosition()) {
      records.add(scanner.readRecord(position));
    }
    return records;
  }

  private void moveIfLive(LogRecord record) {
    if (record.type() == RecordType.GAP) {
      store.forgetRange(record);
      return;
    }
    if (record.type() == RecordType.COMMIT || record.type() == RecordType.STATE) {
      return;
    }
    ByteBuf metadata = record.getMetadata();
    ShardState shard = store.state.shards.get(Encoding.readVarInt(metadata));
    if (shard == null) {
      return;
    }
    if (record.type() == RecordType.PURGE) {
      movePurge(record, shard, DataRecords.readSequence(metadata));
    } else if (record.type() == RecordType.ARCHIVE) {
      moveArchive(record, shard, Encoding.readVarInt(metadata), metadata.readLong());
    } else {
      moveDocument(record, shard, Encoding.readVarInt(metadata));
    }
  }

  private void moveDocument(LogRecord record, ShardState shard, int ordinal) {
    if (shard.keys.getPosition(ordinal) != record.position()) {
      return;
    }
    if (record.isIntact()) {
      long position = appendCopy(record);
      shard.keys.moveEntry(ordinal, position, log.getSizeBytesFrom(position));
    } else {
      store.getShard(shard).reportLostKey(ordinal, record);
    }
  }

  private void moveArchive(LogRecord record, ShardState shard, int ordinal, long archiveId) {
    ArchiveTable.Entry entry = shard.archives.findEntry(ordinal, archiveId);
    if (entry == null || entry.position() != record.position()) {
      return;
    }
    if (record.isIntact()) {
      long position = appendCopy(record);
      shard.archives.setEntry(ordinal, archiveId, position, log.getSizeBytesFrom(position));
    } else {
      store.getShard(shard).reportLostKey(ordinal, record);
    }
  }

  private void movePurge(LogRecord record, ShardState shard, long sequence) {
    if (sequence <= shard.purgeFloor || shard.purges.getPosition(sequence) != record.position()) {
      return;
    }
    if (record.isIntact()) {
      long position = appendCopy(record);
      shard.purges.setEntry(sequence, position, log.getSizeBytesFrom(position));
    } else {
      store.getShard(shard).getPurgeLog().reportLostRecord(sequence, record);
    }
  }

  /** Appends a copy that links to {@code record}, which the eraser must find until it is wiped. */
  private long appendCopy(LogRecord record) {
    // A purge's registry record has neither content nor a chain, so its copy saves the link.
    boolean needsLink =
        record.type() != RecordType.REGISTRY || record.previousPosition() != LogRecord.NO_POSITION;
    return log.append(
        record.type(),
        needsLink ? record.position() : LogRecord.NO_POSITION,
        record.getMetadata(),
        record.getPayload());
  }

  /** Keeps at most two steps unsynced, and a throttled round at its scan rate. */
  private CompletableFuture<Void> awaitBudget(long scannedBytes) {
    CompletableFuture<Void> sync = log.awaitSync(previousStepEndPosition);
    previousStepEndPosition = log.getEndPosition();
    if (!isThrottled) {
      return sync;
    }
    double seconds = (double) scannedBytes / config.compactionBytesPerSecond();
    return CompletableFuture.allOf(
        sync, store.loop.delay((long) (seconds * TimeUnit.SECONDS.toNanos(1))));
  }

  private void finishRound(long newStartPosition) {
    if (store.stateRecords.getFullCopyPosition() < newStartPosition) {
      store.stateRecords.appendAll();
    }
    log.haltOnFailure(
        log.advanceStart(newStartPosition)
            .thenCompose(_ -> store.snapshotter.deleteIfObsolete())
            .thenRun(
                () -> {
                  wipedPosition = newStartPosition;
                  isRunning = false;
                  completeWaiters();
                  startRound();
                }));
  }

  private void completeWaiters() {
    for (Map.Entry<Long, List<CompletableFuture<Void>>> entry = wipeWaiters.firstEntry();
        entry != null && entry.getKey() <= wipedPosition;
        entry = wipeWaiters.firstEntry()) {
      wipeWaiters.pollFirstEntry().getValue().forEach(waiter -> waiter.complete(null));
    }
  }
}
