package io.purgedb.storage.segment;

import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.SegmentView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites payloads in place. A round truncates the purge logs, then zeroes the superseded
 * records of each new purge (<em>erasure</em>) and the ids of the discarded purge records
 * (<em>scrubbing</em>). Progress is saved only after the zeros are synced, so a crash repeats work.
 */
final class Eraser {
  private static final int MAX_PURGES_PER_ROUND = 1 << 16;
  private static final int MIN_PURGES_PER_SHARD = 256;
  private static final int MIN_CHAINS_PER_TASK = 512;

  /** Uncached records cost a disk read each, so several are read at a time. */
  private static final int MAX_TASK_COUNT = 4;

  private static final int HEADER_READ_BYTES = 128;

  private final SegmentStore store;
  private final Log log;
  private boolean isRunning;

  Eraser(SegmentStore store) {
    this.store = store;
    this.log = store.log;
  }

  void startRound() {
    if (isRunning || store.isClosing()) {
      return;
    }
    isRunning = true;
    log.haltOnFailure(
        truncatePurgeLogs()
            .thenCompose(_ -> overwriteRecords())
            .thenAccept(
                hasBacklog -> {
                  isRunning = false;
                  if (hasBacklog) {
                    store.loop.execute(this::startRound);
                  }
                }));
  }

  private CompletableFuture<Void> truncatePurgeLogs() {
    List<Runnable> truncations = new ArrayList<>();
    for (SegmentShard shard : store.getSegmentShards()) {
      SegmentPurgeLog purgeLog = shard.getPurgeLog();
      long bound = purgeLog.computeTruncationBound();
      if (bound > purgeLog.getFloor()) {
        truncations.add(() -> purgeLog.truncate(bound));
      }
    }
    return store.awaitSync().thenRun(() -> truncations.forEach(Runnable::run));
  }

  /** Processes a bounded number of purge records, and returns whether more remain. */
  private CompletableFuture<Boolean> overwriteRecords() {
    List<SegmentShard> shards = store.getSegmentShards();
    int maxCount =
        Math.max(MIN_PURGES_PER_SHARD, MAX_PURGES_PER_ROUND / Math.max(1, shards.size()));
    LongArrayList newPurges = new LongArrayList();
    LongArrayList discardedPurges = new LongArrayList();
    List<Runnable> completions = new ArrayList<>();
    boolean hasBacklog = false;
    for (SegmentShard shard : shards) {
      ShardState state = shard.state;
      SegmentPurgeLog purgeLog = shard.getPurgeLog();
      if (purgeLog.erasureCursor < state.purgeSequence) {
        long sequence =
            state.purges.scan(
                purgeLog.erasureCursor,
                state.purgeSequence,
                maxCount,
                (_, position, _) -> newPurges.add(position));
        purgeLog.erasureCursor = sequence;
        completions.add(() -> purgeLog.saveLiveCheckpoint(PurgeCheckpoint.ERASER, sequence));
        hasBacklog |= sequence < state.purgeSequence;
      }
      if (purgeLog.scrubCursor < state.purgeFloor) {
        long sequence =
            state.purges.scan(
                purgeLog.scrubCursor,
                state.purgeFloor,
                maxCount,
                (_, position, _) -> discardedPurges.add(position));
        purgeLog.scrubCursor = sequence;
        completions.add(() -> purgeLog.finishScrub(sequence));
        hasBacklog |= sequence < state.purgeFloor;
      }
    }
    if (completions.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    boolean result = hasBacklog;
    return log.awaitSeal(log.getEndPosition())
        .thenCompose(_ -> runTasks(newPurges, discardedPurges))
        .thenApply(
            _ -> {
              // Records before the start or behind damage were skipped; compaction wipes them.
              long skippedPosition =
                  Math.max(log.getFiles().getStartPosition(), store.state.damagedPosition);
              log.haltOnFailure(
                  store
                      .compactor
                      .awaitWipe(skippedPosition)
                      .thenRun(() -> completions.forEach(Runnable::run)));
              return result;
            });
  }

  private CompletableFuture<Void> runTasks(LongList newPurges, LongList discardedPurges) {
    int taskCount =
        Math.clamp(
            (newPurges.size() + discardedPurges.size()) / MIN_CHAINS_PER_TASK, 1, MAX_TASK_COUNT);
    long startPosition = log.getFiles().getStartPosition();
    long limitPosition = log.getSyncedPosition();
    CompletableFuture<?>[] tasks = new CompletableFuture<?>[taskCount];
    for (int index = 0; index < taskCount; index++) {
      LongList erasures = getPart(newPurges, index, taskCount);
      LongList scrubs = getPart(discardedPurges, index, taskCount);
      tasks[index] =
          log.getFiles()
              .call(view -> new Task(view, startPosition, limitPosition).run(erasures, scrubs))
              .thenAccept(
                  brokenPosition -> {
                    if (brokenPosition >= log.getFiles().getStartPosition()) {
                      store.reportDamage(brokenPosition + 1);
                    }
                  });
    }
    return CompletableFuture.allOf(tasks);
  }

  private static LongList getPart(LongList positions, int partIndex, int partCount) {
    return positions.subList(
        positions.size() * partIndex / partCount, positions.size() * (partIndex + 1) / partCount);
  }

  /** Follows chains of records on an offload thread. */
  private static final class Task {
    private final LogScanner scanner;
    private final SegmentView.Writer writer;
    private final long startPosition;
    private long brokenPosition = LogRecord.NO_POSITION;

    Task(SegmentView view, long startPosition, long limitPosition) {
      this.scanner = new LogScanner(view, limitPosition, HEADER_READ_BYTES);
      this.writer = view.createWriter();
      this.startPosition = startPosition;
    }

    /** Returns the highest position at which a chain had no valid header, or 0. */
    long run(LongList newPurges, LongList discardedPurges) throws IOException {
      for (int index = 0; index < newPurges.size(); index++) {
        LogRecord purge = findHeader(newPurges.getLong(index));
        if (purge != null) {
          zeroChain(DataRecords.readSupersededPosition(purge));
        }
      }
      for (int index = 0; index < discardedPurges.size(); index++) {
        zeroChain(discardedPurges.getLong(index));
      }
      writer.sync();
      return brokenPosition;
    }

    private void zeroChain(long headPosition) throws IOException {
      for (LogRecord record = findHeader(headPosition);
          record != null;
          record = findHeader(record.previousPosition())) {
        writer.writeZeros(record.getPayloadPosition(), record.endPosition());
      }
    }

    private @Nullable LogRecord findHeader(long position) throws IOException {
      if (position < startPosition) {
        return null;
      }
      LogRecord record = scanner.findHeader(position);
      if (record == null) {
        brokenPosition = Math.max(brokenPosition, position);
      }
      return record;
    }
  }
}
