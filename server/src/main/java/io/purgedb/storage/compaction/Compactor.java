package io.purgedb.storage.compaction;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.UnreadableRecords;
import io.purgedb.storage.log.CompactionReserve;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.SegmentRange;
import io.purgedb.storage.log.SpaceTier;
import io.purgedb.storage.state.ShardActivity;
import io.purgedb.storage.state.StateRecords;
import io.purgedb.storage.state.StoreState;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reclaims space by copying live records to the end of the log. A round covers the first segments
 * and then moves the start past them, or it covers a later segment and then strips it to its
 * headers. Either way, a record's header outlives those of the records that it supersedes. Commits
 * overwrite the freed bytes; only the end of a requested rewrite wipes them.
 */
public final class Compactor {
  private static final int MIN_RECORD_BYTES = 28;

  /** A ratio of the size of the log alone to the live bytes. */
  private static final double FULL_DISK_RATIO = 1.05;

  /** Bounds the headers that a replay reads, and the chains that the eraser follows. */
  private static final int MAX_POSITIONS_PER_STORED_BYTE = 3;

  /** A step scans this many positions of a stripped segment in the time for one of another. */
  private static final int STRIPPED_SCAN_SPEEDUP = 4;

  private static final long UNREADABLE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Moves the records that start in the range, and then strips {@code segment} or retires them. */
  private record Round(
      long startPosition, long endPosition, @Nullable SegmentRange segment, boolean isBypass) {}

  /** The store whose log is compacted. */
  public interface Owner {
    boolean isClosing();

    boolean isAwaitingStartPermit();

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
  private final RecordMover mover;
  private final CompactionBypass bypass;
  private final CompactionPacer pacer;
  private final TreeMap<Long, List<CompletableFuture<Void>>> wipeWaiters = new TreeMap<>();
  private final LongArrayFIFOQueue stepEndPositions = new LongArrayFIFOQueue();
  private long wipedPosition;

  private long nextCheckPosition;
  private boolean isRunning;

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
    this.mover = new RecordMover(loop, log, state, store);
    this.bypass = new CompactionBypass(log, state);
    this.pacer = new CompactionPacer(config, loop.getNanos(), log.getEndPosition());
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
    long copyBytes = isRunning && !reserve.isCompactionBlocked() ? files.getMaxRecordBytes() : 0;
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
    if (log.getEndPosition() >= nextCheckPosition || (isReadySpaceLow() && !mover.isOutOfSpace())) {
      nextCheckPosition = log.getEndPosition() + config.minSegmentBytes();
      startRound();
    }
  }

  /**
   * Updates the pressure, and starts a round if one is requested or the log holds too many obsolete
   * bytes.
   */
  public void startRound() {
    if (store.isClosing() || store.isAwaitingStartPermit()) {
      return;
    }
    ShardActivity.Totals totals = state.activity.computeTotals();
    long liveBytes = stateRecords.getFullCopySizeBytes() + totals.liveBytes();
    files.setMaxRecordBytes(totals.maxRecordBytes());
    // The count includes the free ordinals that cold keys have left.
    long recordCount = Math.min(totals.recordCount(), liveBytes / MIN_RECORD_BYTES);
    reserve.updateSize(
        liveBytes,
        recordCount,
        liveBytes / RecordMover.FULL_DISK_STEP_BYTES
            + recordCount / RecordMover.FULL_DISK_STEP_RECORD_COUNT);
    long sizeBytes = files.getStoredBytes(log.getEndPosition());
    long diskBytes =
        sizeBytes - 2L * config.minSegmentBytes() + files.estimateReadyBytes(log.getEndPosition());
    pacer.updatePressure(diskBytes, liveBytes);
    pacer.updateWriteRate(loop.getNanos(), log.getEndPosition() - mover.getCopiedBytes());
    boolean isOversized =
        files.hasFreeSpace()
            ? pacer.isInBurst()
            : sizeBytes - config.minSegmentBytes() / 2
                > liveBytes * (isReadySpaceLow() ? 1 : FULL_DISK_RATIO);
    if (isRunning || (!isOversized && !isRewriting())) {
      return;
    }
    isRunning = true;
    mover.beginRound(isRewriting());
    handleStepFailure(
        prepareRound(selectRound(isOversized))
            .thenAccept(round -> scheduleStep(round, round.startPosition, 0)));
  }

  private SegmentSelector.Selection selectRound(boolean isOversized) {
    long endPosition = log.getSyncedPosition();
    boolean isTooLong =
        endPosition - files.getStartPosition()
            > MAX_POSITIONS_PER_STORED_BYTE * files.getStoredBytes(endPosition);
    return needsLogOrder() || (isTooLong && pacer.hasLowPressure())
        ? new SegmentSelector.Prefix(isOversized ? Long.MAX_VALUE : state.compactionTarget)
        : SegmentSelector.selectRound(
            files.listSegments(endPosition), state.liveBytes, endPosition);
  }

  /** See {@link RecordMover#reportInvalidRecord}. */
  public void reportInvalidRecord(LogRecord record) {
    mover.reportInvalidRecord(record);
  }

  /** A header file needs free space, and a rewrite must remove the headers too. */
  private boolean needsLogOrder() {
    return isRewriting() || !files.hasFreeSpace();
  }

  private CompletableFuture<Round> prepareRound(SegmentSelector.Selection selection) {
    return switch (selection) {
      case SegmentSelector.Single(SegmentRange segment) ->
          prepareStrip(segment, /* isBypass= */ false);
      case SegmentSelector.Prefix(long maxEndPosition) -> {
        long startPosition = files.getStartPosition();
        long endPosition =
            Math.min(
                Math.max(startPosition + 1, files.getReclaimEndPosition()),
                Math.min(log.getEndPosition(), maxEndPosition));
        yield log.awaitSync(endPosition)
            .thenApply(_ -> new Round(startPosition, endPosition, null, /* isBypass= */ false));
      }
    };
  }

  private CompletableFuture<Round> prepareStrip(SegmentRange segment, boolean isBypass) {
    return mover
        .findRecordStart(segment.basePosition())
        .thenApply(position -> new Round(position, segment.endPosition(), segment, isBypass));
  }

  private CompletableFuture<Void> startBypassRound(Optional<SegmentRange> segment) {
    if (segment.isEmpty()) {
      // The next maintenance period starts another round.
      isRunning = false;
      return CompletableFuture.completedFuture(null);
    }
    mover.beginRound(/* isRewrite= */ false);
    return prepareStrip(segment.get(), /* isBypass= */ true)
        .thenAccept(round -> scheduleStep(round, round.startPosition, 0));
  }

  private void runStep(Round round, long position) {
    if (files.isClosed()) {
      return;
    }
    SegmentRange segment = round.segment;
    if (segment != null && ((needsLogOrder() && !round.isBypass) || mover.isOutOfSpace())) {
      if (round.isBypass) {
        bypass.recordBlockedSegment(segment);
      }
      startNextRound();
    } else if (mover.isOutOfSpace() && position == files.getStartPosition()) {
      reserve.setCompactionBlocked(true);
      handleStepFailure(bypass.selectSegment().thenCompose(this::startBypassRound));
    } else if (position < round.endPosition && !mover.isOutOfSpace()) {
      moveRecords(round, position);
    } else if (segment != null) {
      handleStepFailure(
          log.stripSegment(segment, round.startPosition, round.isBypass)
              .thenRun(() -> bypass.recordResult(segment))
              .thenRun(this::startNextRound));
    } else {
      retirePrefix(position);
    }
  }

  private void moveRecords(Round round, long position) {
    long startNanos = loop.getNanos();
    int speedup = files.getView().isStripped(position) ? STRIPPED_SCAN_SPEEDUP : 1;
    handleStepFailure(
        mover
            .moveRecords(position, round.endPosition)
            .thenCompose(
                nextPosition -> {
                  if (round.segment == null) {
                    files.setCompactedPosition(nextPosition);
                  }
                  long endNanos =
                      startNanos
                          + pacer.computeStepNanos(
                              (nextPosition - position) / speedup, needsLogOrder());
                  return awaitEarlierSteps()
                      .thenRun(() -> scheduleStep(round, nextPosition, endNanos - loop.getNanos()));
                }));
  }

  /** Repeats the round later if {@code step} meets an unreadable block, or else stops the node. */
  private void handleStepFailure(CompletableFuture<Void> step) {
    log.haltOnFailure(
        step.exceptionallyCompose(
            failure -> {
              if (!UnreadableRecords.isUnreadable(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              files.setCompactedPosition(files.getStartPosition());
              loop.schedule(WorkClass.MAINTENANCE, UNREADABLE_RETRY_NANOS, this::startNextRound);
              return CompletableFuture.completedFuture(null);
            }));
  }

  /** At the highest pressure, compaction competes with the writers, which slows them. */
  private void scheduleStep(Round round, long position, long delayNanos) {
    WorkClass workClass = pacer.isUnthrottled() ? WorkClass.WRITE : WorkClass.MAINTENANCE;
    Runnable step = () -> runStep(round, position);
    // A timer would allow only one step in each iteration of a busy loop.
    if (delayNanos > 0) {
      loop.schedule(workClass, delayNanos, step);
    } else {
      loop.execute(workClass, step);
    }
  }

  /** Bounds the copies that a client's commit may have to include. */
  private CompletableFuture<Void> awaitEarlierSteps() {
    stepEndPositions.enqueue(log.getEndPosition());
    long requiredPosition = LogRecord.NO_POSITION;
    double maxStepCount = files.isDiskFull() ? 0 : pacer.getMaxUnsyncedStepCount();
    if (isRewriting()) {
      long stepEndNanos = loop.getNanos();
      log.awaitSync(log.getEndPosition())
          .thenRun(() -> pacer.recordRewriteSync(loop.getNanos() - stepEndNanos));
      maxStepCount = files.isDiskFull() ? 1 : pacer.getMaxUnsyncedRewriteStepCount();
    }
    while (stepEndPositions.size() > maxStepCount) {
      requiredPosition = stepEndPositions.dequeueLong();
    }
    return log.awaitSync(requiredPosition);
  }

  private void retirePrefix(long newStartPosition) {
    reserve.setCompactionBlocked(mover.isOutOfSpace());
    bypass.resetState();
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
                  state.liveBytes.discardBefore(newStartPosition);
                  startNextRound();
                }));
  }

  private void startNextRound() {
    isRunning = false;
    completeWaiters();
    startRound();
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
