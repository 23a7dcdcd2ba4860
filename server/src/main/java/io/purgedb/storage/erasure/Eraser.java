package io.purgedb.storage.erasure;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.erasure.ChainEraser.ChainGroup;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Overwrites payloads in place. A round truncates the purge logs, then zeroes the superseded
 * records of each new purge (<em>erasure</em>) and the ids of the discarded purge records
 * (<em>scrubbing</em>). Progress is saved only after the zeros are synced, so a crash repeats work.
 */
public final class Eraser {
  private static final int MAX_PURGES_PER_ROUND = 1 << 16;
  private static final int MIN_PURGES_PER_SHARD = 256;

  /**
   * A round syncs every file that it touches, so a few purges wait for more, for up to this many
   * maintenance periods. See journal/storage-speed.md.
   */
  private static final int MAX_PERIODS_PER_ROUND = 3;

  /** A round exceeds this rate only to end within {@link #MAX_PERIODS_PER_ROUND}. */
  private static final int PACED_PURGES_PER_PERIOD = 128;

  /** A backlog of this many purge records does not wait. */
  private static final int MIN_IMMEDIATE_BACKLOG = 2048;

  /** A round that exceeds its paced duration by this much is overdue: the disk limits its rate. */
  private static final long MAX_OVERRUN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After an overdue round, the unerased purges may take this long at its rate. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The limit outlasts the retries of the purges that it refused, or they would arrive at once. */
  private static final long LIMIT_DURATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long UNLIMITED_COUNT = Long.MAX_VALUE;

  /** The store whose records are erased. */
  public interface Owner {
    boolean isClosing();

    /** May omit the logs for which {@link ErasablePurgeLog#isScrubbed} is true. */
    List<ErasablePurgeLog> getPurgeLogs();

    /** Makes compaction wipe the log before {@code position}, where chains may be broken. */
    void reportDamage(long position);

    /** Completes when compaction has wiped all reported damage. */
    CompletableFuture<Void> awaitDamageWipe();
  }

  private final EventLoop loop;
  private final Owner store;
  private final Log log;
  private final ChainEraser chainEraser;
  private final long periodNanos;
  private int elapsedPeriodCount = MAX_PERIODS_PER_ROUND;
  private long lastRoundNanos;
  private boolean hadBacklog;
  private boolean isRunning;

  /** The number of purge records whose chains the running round zeroes. */
  private long roundPurgeCount;

  private long roundDeadlineNanos;
  private long maxBacklogCount = UNLIMITED_COUNT;
  private long limitEndNanos;

  public Eraser(EventLoop loop, Log log, Owner store, long periodNanos) {
    this.loop = loop;
    this.periodNanos = periodNanos;
    this.lastRoundNanos = loop.getNanos();
    this.store = store;
    this.log = log;
    this.chainEraser = new ChainEraser(loop, log, store);
  }

  /** Runs once in each maintenance period. */
  public void startPeriod() {
    if (loop.getNanos() - limitEndNanos >= 0) {
      maxBacklogCount = UNLIMITED_COUNT;
    }
    elapsedPeriodCount = Math.min(MAX_PERIODS_PER_ROUND, elapsedPeriodCount + 1);
    startRound();
  }

  /**
   * Returns whether the running round is overdue, or a recent one was and the unerased purges
   * exceed {@code maxBacklogCount}. Waits for compaction are not part of a round.
   */
  public boolean isOverdue() {
    return isRoundOverdue()
        || (maxBacklogCount != UNLIMITED_COUNT
            && roundPurgeCount + countBacklog() > maxBacklogCount);
  }

  private boolean isRoundOverdue() {
    return roundPurgeCount > 0 && loop.getNanos() - roundDeadlineNanos > 0;
  }

  private void startRound() {
    if (isRunning || store.isClosing()) {
      return;
    }
    isRunning = true;
    log.haltOnFailure(
        truncatePurgeLogs()
            .thenCompose(
                _ ->
                    isOverwriteDue()
                        ? overwriteRecords()
                        : CompletableFuture.completedFuture(false))
            .thenAccept(
                hasBacklog -> {
                  isRunning = false;
                  if (hasBacklog) {
                    // The erasure deadline outranks new writes.
                    loop.execute(WorkClass.WRITE, this::startRound);
                  }
                }));
  }

  private CompletableFuture<Void> truncatePurgeLogs() {
    List<Runnable> truncations = new ArrayList<>();
    for (ErasablePurgeLog purgeLog : store.getPurgeLogs()) {
      if (purgeLog.state.purgeFloor == purgeLog.state.purgeSequence) {
        continue;
      }
      long bound = purgeLog.computeTruncationBound();
      if (bound > purgeLog.getFloor()) {
        truncations.add(() -> purgeLog.truncate(bound));
      }
    }
    return log.awaitSync(log.getEndPosition()).thenRun(() -> truncations.forEach(Runnable::run));
  }

  private boolean isOverwriteDue() {
    return elapsedPeriodCount == MAX_PERIODS_PER_ROUND || countBacklog() >= MIN_IMMEDIATE_BACKLOG;
  }

  /** Returns the number of purge records that no round has started to erase. */
  private long countBacklog() {
    long backlog = 0;
    for (ErasablePurgeLog purgeLog : store.getPurgeLogs()) {
      backlog += purgeLog.getRecordCount(purgeLog.erasureCursor);
    }
    return backlog;
  }

  /** Processes a bounded number of purge records, and returns whether more remain. */
  private CompletableFuture<Boolean> overwriteRecords() {
    List<ErasablePurgeLog> purgeLogs = store.getPurgeLogs();
    int maxCount =
        Math.max(MIN_PURGES_PER_SHARD, MAX_PURGES_PER_ROUND / Math.max(1, purgeLogs.size()));
    List<ChainGroup> groups = new ArrayList<>();
    boolean hasBacklog = false;
    for (ErasablePurgeLog purgeLog : purgeLogs) {
      ShardState state = purgeLog.state;
      if (purgeLog.erasureCursor < state.purgeSequence) {
        ChainGroup group = new ChainGroup(true);
        groups.add(group);
        long sequence =
            state.purges.scan(
                purgeLog.erasureCursor,
                state.purgeSequence,
                maxCount,
                (_, position, _) -> group.purgePositions.add(position));
        purgeLog.erasureCursor = sequence;
        roundPurgeCount += group.purgePositions.size();
        saveProgressAfter(
            group, purgeLog, () -> purgeLog.saveLiveCheckpoint(PurgeCheckpoint.ERASER, sequence));
        hasBacklog |= sequence < state.purgeSequence;
      }
      if (purgeLog.scrubCursor < state.purgeFloor) {
        ChainGroup group = new ChainGroup(false);
        groups.add(group);
        long sequence =
            state.purges.scan(
                purgeLog.scrubCursor,
                state.purgeFloor,
                maxCount,
                (_, position, _) -> group.purgePositions.add(position));
        purgeLog.scrubCursor = sequence;
        saveProgressAfter(group, purgeLog, () -> purgeLog.finishScrub(sequence));
        hasBacklog |= sequence < state.purgeFloor;
      }
    }
    if (groups.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    long pacedNanos = hasBacklog || hadBacklog ? 0 : computePacedNanos();
    lastRoundNanos = loop.getNanos();
    roundDeadlineNanos = lastRoundNanos + pacedNanos + MAX_OVERRUN_NANOS;
    hadBacklog = hasBacklog;
    // The random start keeps the rounds of the workers that share a disk apart.
    elapsedPeriodCount = hasBacklog ? MAX_PERIODS_PER_ROUND : loop.getRandom().nextInt(2);
    boolean result = hasBacklog;
    return log.awaitSeal(log.getEndPosition())
        .thenCompose(_ -> chainEraser.runFirstPass(groups, pacedNanos))
        .thenApply(_ -> finishRound() || result);
  }

  /** Returns half of the time in which the round's purges arrived, or more after a burst. */
  private long computePacedNanos() {
    long maxNanos = MAX_PERIODS_PER_ROUND * periodNanos;
    return Math.clamp(
        roundPurgeCount * periodNanos / PACED_PURGES_PER_PERIOD,
        Math.min(loop.getNanos() - lastRoundNanos, maxNanos) / 2,
        maxNanos);
  }

  /**
   * Returns whether the round was overdue, in which case the next one is immediate. While the
   * backlog is limited, each period has an unpaced round, whose duration shows the rate of the
   * disk.
   */
  private boolean finishRound() {
    boolean wasOverdue = isRoundOverdue();
    if (wasOverdue) {
      maxBacklogCount = 0;
      limitEndNanos = loop.getNanos() + LIMIT_DURATION_NANOS;
    }
    if (maxBacklogCount != UNLIMITED_COUNT) {
      long durationNanos = Math.max(1, loop.getNanos() - lastRoundNanos);
      maxBacklogCount =
          Math.max(maxBacklogCount, roundPurgeCount * MAX_BACKLOG_NANOS / durationNanos);
      elapsedPeriodCount = MAX_PERIODS_PER_ROUND;
      hadBacklog = true;
    }
    roundPurgeCount = 0;
    return wasOverdue;
  }

  /** Runs {@code saver} once {@code group} is zeroed and all earlier progress is saved. */
  private void saveProgressAfter(ChainGroup group, ErasablePurgeLog purgeLog, Runnable saver) {
    purgeLog.lastProgress =
        log.haltOnFailure(
            CompletableFuture.allOf(group.completion, purgeLog.lastProgress)
                // The chains ended at records that are being overwritten, or behind damage.
                .thenCompose(_ -> log.awaitOverwrites())
                .thenCompose(_ -> store.awaitDamageWipe())
                .thenRun(saver));
  }
}
