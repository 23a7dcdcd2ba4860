package io.purgedb.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.CompactionReserve;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.log.SegmentView;
import io.purgedb.storage.log.SpaceTier;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.PayloadCompression;
import io.purgedb.storage.state.ShardActivity;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StateRecords;
import io.purgedb.storage.state.StoreState;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.storage.table.KeyTable;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reclaims space by copying the live records at the start of the log to its end. A round covers the
 * first segments in small steps, and then moves the start past them. Because the oldest bytes
 * always go first, a record outlives every record that it supersedes. Commits overwrite the retired
 * bytes; only the end of a requested rewrite wipes them.
 */
public final class Compactor {
  /** These two limits bound the time for which a step occupies the event loop. */
  private static final int STEP_BYTES = 128 << 10;

  private static final int MAX_STEP_RECORD_COUNT = 256;

  /** On a full disk, larger steps bound the number of commits, whose padding uses ready space. */
  private static final int FULL_DISK_STEP_BYTES = 16 * STEP_BYTES;

  private static final int FULL_DISK_STEP_RECORD_COUNT = 16 * MAX_STEP_RECORD_COUNT;

  /** At the highest pressure. At the lowest, a commit holds the copies of only one step. */
  private static final int MAX_UNSYNCED_STEP_COUNT = 16;

  /** The share of the configured scan rate at the lowest pressure. */
  private static final double MIN_RATE_SHARE = 1.0 / 32;

  /** Bounds the CPU time of compression, except in a requested rewrite. */
  private static final long MAX_COMPRESSION_BYTES_PER_SECOND = 8 << 20;

  private static final int MIN_RECORD_BYTES = 28;
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int STEP_OVERREAD_BYTES = 8 << 10;

  /** Ratios of the size of all segment files to the live bytes. */
  private static final double START_RATIO = 1.78;

  private static final double UNTHROTTLED_RATIO = 1.87;

  /** A ratio of the size of the log alone to the live bytes. */
  private static final double FULL_DISK_RATIO = 1.05;

  private interface TableUpdate {
    void setLocation(long position, int sizeBytes);
  }

  /** The store whose log is compacted. */
  public interface Owner {
    boolean isClosing();

    /** Forgets whatever the copies still need from the range of the damaged {@code record}. */
    void forgetRange(LogRecord record);

    /** Forgets the live {@code record}, whose payload is damaged. */
    void forgetRecord(LogRecord record);

    /** Deletes the snapshot if its replay would start before the log. */
    CompletableFuture<Void> deleteObsoleteSnapshot();
  }

  private final EventLoop loop;
  private final StoreState state;
  private final StateRecords stateRecords;
  private final Owner store;
  private final Log log;
  private final LogSegmentFiles files;
  private final CompactionReserve reserve;
  private final StoreConfig config;
  private final TreeMap<Long, List<CompletableFuture<Void>>> wipeWaiters = new TreeMap<>();
  private final LongArrayFIFOQueue stepEndPositions = new LongArrayFIFOQueue();
  private long wipedPosition;

  private long nextCheckPosition;
  private long compressionSecond;
  private long compressionBudgetBytes = MAX_COMPRESSION_BYTES_PER_SECOND;

  private boolean isRunning;

  /** Whether the latest round ended at a live record for whose copy the disk had no space. */
  private boolean isOutOfSpace;

  /** From 0 at {@link #START_RATIO} to 1 at {@link #UNTHROTTLED_RATIO}. */
  private double pressure;

  public Compactor(
      EventLoop loop,
      Log log,
      StoreState state,
      StateRecords stateRecords,
      Owner store,
      StoreConfig config) {
    this.loop = loop;
    this.state = state;
    this.stateRecords = stateRecords;
    this.store = store;
    this.log = log;
    this.files = log.getFiles();
    this.reserve = log.getCompactionReserve();
    this.config = config;
    this.wipedPosition = files.getStartPosition();
  }

  public boolean isRunning() {
    return isRunning || isRewriting();
  }

  public boolean isRewriting() {
    return !hasWiped(state.compactionTarget);
  }

  public boolean hasWiped(long position) {
    return position <= wipedPosition;
  }

  /** Completes when no file holds a byte of the log before {@code position}. */
  public CompletableFuture<Void> awaitWipe(long position) {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    if (hasWiped(position)) {
      waiter.complete(null);
    } else {
      wipeWaiters.computeIfAbsent(position, _ -> new ArrayList<>()).add(waiter);
    }
    return waiter;
  }

  /** Makes compaction reach {@code position}, also after a restart. */
  public void raiseTarget(long position) {
    state.compactionTarget = Math.max(state.compactionTarget, position);
    stateRecords.appendStore();
    loop.execute(this::startRound);
  }

  public void failWaiters(Throwable failure) {
    List<CompletableFuture<Void>> waiters =
        wipeWaiters.values().stream().flatMap(List::stream).toList();
    wipeWaiters.clear();
    waiters.forEach(waiter -> waiter.completeExceptionally(failure));
  }

  /** Returns whether the disk is full and only the space that compaction needs is left. */
  public boolean needsRemainingSpace() {
    // If no round can run, only further purges can free space.
    long copyBytes = isRunning ? files.getMaxRecordBytes() : 0;
    return files.isExhausted(
        SpaceTier.PURGES, log.getEndPosition() + copyBytes + reserve.getWithheldBytes());
  }

  /** Returns whether a purge lacks the space to rewrite the largest record, and no round runs. */
  public boolean needsFreeSpace() {
    return !isRunning
        && files.isExhausted(SpaceTier.PURGES, log.getEndPosition() + files.getRewriteBytes());
  }

  /** Returns whether a full disk is about to refuse the lowest {@link SpaceTier}. */
  private boolean isReadySpaceLow() {
    return files.isExhausted(
        SpaceTier.PRIORITY_RECORDS,
        log.getEndPosition()
            + files.getRewriteBytes()
            + reserve.getWithheldBytes()
            + config.minSegmentBytes() / 8);
  }

  /** Runs after each commit, because a maintenance period of writes may exceed the margin. */
  public void checkGrowth() {
    if (log.getEndPosition() >= nextCheckPosition || (isReadySpaceLow() && !isOutOfSpace)) {
      nextCheckPosition = log.getEndPosition() + config.minSegmentBytes();
      startRound();
    }
  }

  /**
   * Updates the pressure, and starts a round if one is requested or the log holds too many obsolete
   * bytes.
   */
  public void startRound() {
    if (store.isClosing()) {
      return;
    }
    long startPosition = files.getStartPosition();
    ShardActivity.Totals totals = state.activity.computeTotals();
    long liveBytes = stateRecords.getFullCopySizeBytes() + totals.liveBytes();
    files.setMaxRecordBytes(totals.maxRecordBytes());
    // The count includes the free ordinals that cold keys have left.
    long recordCount = Math.min(totals.recordCount(), liveBytes / MIN_RECORD_BYTES);
    reserve.updateSize(
        liveBytes,
        recordCount,
        liveBytes / FULL_DISK_STEP_BYTES + recordCount / FULL_DISK_STEP_RECORD_COUNT);
    long sizeBytes = log.getEndPosition() - startPosition;
    long diskBytes =
        sizeBytes - 2L * config.minSegmentBytes() + files.estimateReadyBytes(log.getEndPosition());
    boolean isOversized =
        files.hasFreeSpace()
            ? diskBytes > liveBytes * START_RATIO
            : sizeBytes - config.minSegmentBytes() / 2
                > liveBytes * (isReadySpaceLow() ? 1 : FULL_DISK_RATIO);
    pressure =
        Math.clamp(
            ((double) diskBytes / Math.max(1, liveBytes) - START_RATIO)
                / (UNTHROTTLED_RATIO - START_RATIO),
            0,
            1);
    if (isRunning || (!isOversized && !isRewriting())) {
      return;
    }
    isRunning = true;
    isOutOfSpace = false;
    long endPosition =
        Math.min(
            Math.max(startPosition + 1, files.getReclaimEndPosition()),
            isOversized
                ? log.getEndPosition()
                : Math.min(log.getEndPosition(), state.compactionTarget));
    log.haltOnFailure(
        log.awaitSync(endPosition).thenRun(() -> scheduleStep(startPosition, endPosition, 0)));
  }

  private void runStep(long position, long roundEndPosition) {
    if (files.isClosed()) {
      return;
    }
    if (isOutOfSpace && position == files.getStartPosition()) {
      reserve.setCompactionBlocked(true);
      // The next maintenance period starts another round.
      isRunning = false;
      return;
    }
    if (position >= roundEndPosition || isOutOfSpace) {
      finishRound(position);
      return;
    }
    long stepStartNanos = loop.getNanos();
    CompletableFuture<Long> step = moveRecords(position, roundEndPosition);
    log.haltOnFailure(
        step.thenCompose(
            nextPosition ->
                awaitEarlierSteps()
                    .thenRun(
                        () ->
                            scheduleStep(
                                nextPosition,
                                roundEndPosition,
                                stepStartNanos
                                    + computeStepNanos(nextPosition - position)
                                    - loop.getNanos()))));
  }

  /** Moves the records of one step, and returns the position at which the next step starts. */
  private CompletableFuture<Long> moveRecords(long position, long roundEndPosition) {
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

  /** At the highest pressure, compaction competes with the writers, which slows them. */
  private void scheduleStep(long position, long roundEndPosition, long delayNanos) {
    WorkClass workClass = pressure >= 1 ? WorkClass.WRITE : WorkClass.MAINTENANCE;
    Runnable step = () -> runStep(position, roundEndPosition);
    // A timer would allow only one step in each iteration of a busy loop.
    if (delayNanos > 0) {
      loop.schedule(workClass, delayNanos, step);
    } else {
      loop.execute(workClass, step);
    }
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
  public void reportInvalidRecord(LogRecord record) {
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
    return compressionBudgetBytes >= 0 || isRewriting();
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
    files.setCompactedPosition(record.endPosition());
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

  /** Bounds the copies that a client's commit may have to include. */
  private CompletableFuture<Void> awaitEarlierSteps() {
    stepEndPositions.enqueue(log.getEndPosition());
    long requiredPosition = LogRecord.NO_POSITION;
    double maxStepCount = files.isDiskFull() ? 0 : pressure * MAX_UNSYNCED_STEP_COUNT;
    while (stepEndPositions.size() > maxStepCount + (isRewriting() ? 1 : 0)) {
      requiredPosition = stepEndPositions.dequeueLong();
    }
    return log.awaitSync(requiredPosition);
  }

  /** Returns the least duration of a step, which falls as the pressure rises. */
  private long computeStepNanos(long scannedBytes) {
    double rateShare =
        isRewriting() || !files.hasFreeSpace() ? 1 : Math.max(MIN_RATE_SHARE, pressure * pressure);
    double stepSeconds =
        pressure >= 1 ? 0 : scannedBytes / (rateShare * config.compactionBytesPerSecond());
    return (long) (stepSeconds * TimeUnit.SECONDS.toNanos(1));
  }

  private void finishRound(long newStartPosition) {
    reserve.setCompactionBlocked(isOutOfSpace);
    files.setCompactedPosition(newStartPosition);
    CompletableFuture<Void> fullCopy =
        stateRecords.getFullCopyPosition() < newStartPosition
            ? stateRecords.appendAll()
            : CompletableFuture.completedFuture(null);
    log.haltOnFailure(
        fullCopy
            .thenCompose(_ -> log.advanceStart(newStartPosition))
            .thenCompose(_ -> store.deleteObsoleteSnapshot())
            .thenCompose(_ -> wipeIfAwaited(newStartPosition))
            .thenRun(
                () -> {
                  isRunning = false;
                  completeWaiters();
                  startRound();
                }));
  }

  private CompletableFuture<Void> wipeIfAwaited(long startPosition) {
    long awaitedPosition = wipeWaiters.isEmpty() ? state.compactionTarget : wipeWaiters.firstKey();
    return hasWiped(awaitedPosition) || awaitedPosition > startPosition
        ? CompletableFuture.completedFuture(null)
        : log.wipeRetiredRange().thenRun(() -> wipedPosition = startPosition);
  }

  private void completeWaiters() {
    for (Map.Entry<Long, List<CompletableFuture<Void>>> entry = wipeWaiters.firstEntry();
        entry != null && entry.getKey() <= wipedPosition;
        entry = wipeWaiters.firstEntry()) {
      wipeWaiters.pollFirstEntry().getValue().forEach(waiter -> waiter.complete(null));
    }
  }
}
