package io.purgedb.storage.erasure;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.UnreadableBlockException;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.SegmentView;
import io.purgedb.storage.state.DataRecords;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Zeroes the payloads along chains of records, on offload threads. A pass sweeps the log from its
 * end in paced steps, so that it syncs each file about once and commits wait behind few of its
 * writes. What remains at the deadline is zeroed in parallel. The rest of a long chain is zeroed
 * round-robin in separate tasks, so it does not delay the other chains.
 */
public final class ChainEraser {
  public static final int MAX_FIRST_PASS_RECORD_COUNT = 32;

  public static final int RECORDS_PER_STEP = 128;

  private static final int MIN_CHAINS_PER_TASK = 512;

  /** Uncached records cost a disk read each, so several are read at a time. */
  private static final int MAX_TASK_COUNT = 4;

  private static final int LONG_CHAIN_RECORDS_PER_TASK = 4096;

  /** Chains that complete together. */
  static final class ChainGroup {
    /** Completes when the zeros of all chains are synced. */
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    final LongArrayList purgePositions = new LongArrayList();
    private final boolean startsAfterPurge;

    /** The first pass, and the long chains that are not finished. */
    private int pendingCount = 1;

    /**
     * @param startsAfterPurge whether each chain holds the records that its purge record
     *     supersedes, or else the purge record and its earlier copies
     */
    ChainGroup(boolean startsAfterPurge) {
      this.startsAfterPurge = startsAfterPurge;
    }

    private void finishPart() {
      if (--pendingCount == 0) {
        completion.complete(null);
      }
    }
  }

  /** The rest of a chain from {@code position}, after {@code zeroedCount} records of this pass. */
  private record Chain(ChainGroup group, long position, int zeroedCount) {}

  private final EventLoop loop;
  private final Eraser.Owner store;
  private final Log log;
  private final ArrayDeque<Chain> longChains = new ArrayDeque<>();
  private boolean isErasingLongChains;

  ChainEraser(EventLoop loop, Log log, Eraser.Owner store) {
    this.loop = loop;
    this.store = store;
    this.log = log;
  }

  /**
   * Completes when each chain of the sealed {@code groups} is zeroed, or queued as a long one.
   *
   * @param pacedNanos the time over which the writes are spread
   */
  CompletableFuture<Void> runFirstPass(List<ChainGroup> groups, long pacedNanos) {
    long deadlineNanos = loop.getNanos() + pacedNanos;
    int chainCount = groups.stream().mapToInt(group -> group.purgePositions.size()).sum();
    PriorityQueue<Chain> chains =
        new PriorityQueue<>(Comparator.comparingLong(Chain::position).reversed());
    return startTasks(
            chainCount, (task, index, count) -> task.findHeads(groups, index, count, chains))
        .thenAccept(tasks -> tasks.forEach(this::applyResult))
        .thenCompose(_ -> runSteps(chains, deadlineNanos))
        .thenRun(
            () -> {
              groups.forEach(ChainGroup::finishPart);
              continueLongChains();
            });
  }

  private CompletableFuture<Void> runSteps(PriorityQueue<Chain> chains, long deadlineNanos) {
    if (chains.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long startNanos = loop.getNanos();
    if (startNanos - deadlineNanos >= 0) {
      return finishTasks(
          loop.offload(
                  () -> chains.stream().sorted(Comparator.comparingLong(Chain::position)).toList())
              .thenCompose(
                  sorted ->
                      startTasks(
                          sorted.size(),
                          (task, index, count) -> task.zeroPart(sorted, index, count))));
    }
    int chainCount = chains.size();
    return startTask(task -> task.zeroNewestRecords(chains))
        .thenCompose(
            task -> {
              applyResult(task);
              // The delay is proportional to the finished chains, less one step as a margin.
              long shareNanos =
                  (deadlineNanos - startNanos)
                      * (chainCount - chains.size())
                      / (chainCount + RECORDS_PER_STEP);
              long delayNanos = startNanos + shareNanos - loop.getNanos();
              return chains.isEmpty() || store.isClosing()
                  ? runSteps(chains, startNanos)
                  : loop.delay(Math.max(0, delayNanos))
                      .thenCompose(_ -> runSteps(chains, deadlineNanos));
            });
  }

  /** Divides the work on {@code chainCount} chains among parallel tasks. */
  private CompletableFuture<List<Task>> startTasks(int chainCount, PartAction action) {
    int taskCount = Math.clamp(chainCount / MIN_CHAINS_PER_TASK, 1, MAX_TASK_COUNT);
    List<CompletableFuture<Task>> tasks = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      int partIndex = index;
      tasks.add(startTask(task -> action.run(task, partIndex, taskCount)));
    }
    return Futures.collectAll(tasks);
  }

  private void continueLongChains() {
    if (isErasingLongChains || longChains.isEmpty()) {
      return;
    }
    isErasingLongChains = true;
    List<Chain> chains = new ArrayList<>();
    while (!longChains.isEmpty()
        && chains.size() < LONG_CHAIN_RECORDS_PER_TASK / MAX_FIRST_PASS_RECORD_COUNT) {
      chains.add(longChains.remove());
    }
    log.haltOnFailure(
        finishTasks(startTask(task -> task.zeroLongChains(chains)).thenApply(List::of))
            .thenRun(
                () -> {
                  chains.forEach(chain -> chain.group.finishPart());
                  isErasingLongChains = false;
                  continueLongChains();
                }));
  }

  private CompletableFuture<Task> startTask(TaskAction action) {
    long startPosition = log.getFiles().getStartPosition();
    long limitPosition = log.getSyncedPosition();
    return log.getFiles()
        .call(
            view -> {
              Task task = new Task(view, startPosition, limitPosition);
              action.run(task);
              return task;
            });
  }

  /** Syncs each file once, so that adjacent pages share a disk write, and queues long chains. */
  private CompletableFuture<Void> finishTasks(CompletableFuture<List<Task>> completion) {
    return completion.thenCompose(
        tasks ->
            log.getFiles()
                .run(view -> view.syncWrites(tasks.stream().map(task -> task.writer).toList()))
                .thenRun(() -> tasks.forEach(this::applyResult)));
  }

  private void applyResult(Task task) {
    if (task.brokenPosition != LogRecord.NO_POSITION) {
      store.reportDamage(task.brokenPosition + 1);
    }
    if (task.writer.getSkippedPosition() != LogRecord.NO_POSITION) {
      store.reportDamage(Math.min(task.writer.getSkippedPosition(), log.getSyncedPosition()));
    }
    for (Chain chain : task.unfinishedChains) {
      chain.group.pendingCount++;
      longChains.add(chain);
    }
  }

  private interface TaskAction {
    void run(Task task) throws IOException;
  }

  private interface PartAction {
    void run(Task task, int partIndex, int partCount) throws IOException;
  }

  /** Follows chains of records on an offload thread. */
  private static final class Task {
    final SegmentView.Writer writer;
    final List<Chain> unfinishedChains = new ArrayList<>();

    /** The highest position at which a chain had no valid header, or 0. */
    long brokenPosition = LogRecord.NO_POSITION;

    private final LogScanner scanner;
    private final SegmentView view;
    private final long startPosition;

    /** No byte remains of the records that start before this position. */
    private long clearedPosition = LogRecord.NO_POSITION + 1;

    Task(SegmentView view, long startPosition, long limitPosition) {
      this.startPosition = startPosition;
      this.scanner = LogScanner.createForHeaders(view, limitPosition);
      this.writer = view.createPreservingWriter();
      this.view = view;
    }

    /** Adds one of {@code partCount} parts of each group to {@code chains}, which tasks share. */
    void findHeads(List<ChainGroup> groups, int partIndex, int partCount, Collection<Chain> chains)
        throws IOException {
      List<Chain> heads = new ArrayList<>();
      for (ChainGroup group : groups) {
        for (int index = partIndex; index < group.purgePositions.size(); index += partCount) {
          long position = group.purgePositions.getLong(index);
          if (group.startsAfterPurge) {
            LogRecord purge = findHeader(position);
            position =
                purge == null ? LogRecord.NO_POSITION : DataRecords.readSupersededPosition(purge);
          }
          if (position >= clearedPosition) {
            heads.add(new Chain(group, position, 0));
          }
        }
      }
      synchronized (chains) {
        chains.addAll(heads);
      }
    }

    /** Zeroes and syncs one step's records. A link leads backward, so the sweep never returns. */
    void zeroNewestRecords(PriorityQueue<Chain> chains) throws IOException {
      for (int count = 0; count < RECORDS_PER_STEP && !chains.isEmpty(); count++) {
        Chain rest = zeroChain(chains.remove(), 1);
        if (rest != null) {
          (rest.zeroedCount < MAX_FIRST_PASS_RECORD_COUNT ? chains : unfinishedChains).add(rest);
        }
      }
      writer.sync();
    }

    /**
     * Zeroes one of {@code partCount} ranges of the log, because writes to a file exclude each
     * other.
     */
    void zeroPart(List<Chain> sorted, int partIndex, int partCount) throws IOException {

      int size = sorted.size();
      for (Chain chain :
          sorted.subList(size * partIndex / partCount, size * (partIndex + 1) / partCount)) {
        zeroOrDefer(chain, MAX_FIRST_PASS_RECORD_COUNT - chain.zeroedCount);
      }
    }

    void zeroLongChains(List<Chain> chains) throws IOException {
      for (Chain chain : chains) {
        zeroOrDefer(chain, LONG_CHAIN_RECORDS_PER_TASK / chains.size());
      }
    }

    private void zeroOrDefer(Chain chain, int maxRecordCount) throws IOException {
      Chain rest = zeroChain(chain, maxRecordCount);
      if (rest != null) {
        unfinishedChains.add(rest);
      }
    }

    /** Returns the rest of {@code chain} after {@code maxRecordCount}, or null if there is none. */
    private @Nullable Chain zeroChain(Chain chain, int maxRecordCount) throws IOException {
      long position = chain.position;
      for (int count = 0; count < maxRecordCount; count++) {
        LogRecord record = findHeader(position);
        if (record == null) {
          return null;
        }
        writer.writeZeros(record.getPayloadPosition(), record.endPosition());
        position = record.previousPosition();
      }
      return position < clearedPosition
          ? null
          : new Chain(chain.group, position, chain.zeroedCount + maxRecordCount);
    }

    /** An unreadable block breaks the chain as damage does, which discards no record. */
    private @Nullable LogRecord findHeader(long position) throws IOException {
      try {
        return position < clearedPosition ? null : readHeader(position);
      } catch (UnreadableBlockException _) {
        brokenPosition = Math.max(brokenPosition, Math.max(position, startPosition));
        return null;
      }
    }

    private @Nullable LogRecord readHeader(long position) throws IOException {
      LogRecord record =
          position < view.getReachablePosition() ? null : scanner.findHeader(position);
      // A commit or a wipe may have reached the record during the read.
      long reachablePosition = view.getReachablePosition();
      if (position < reachablePosition) {
        // The oldest record may have lost its header and kept a part of its payload.
        writer.writeZeros(
            reachablePosition, Math.min(startPosition, scanner.findNextRecord(reachablePosition)));
        clearedPosition = reachablePosition;
        return null;
      }
      if (record == null) {
        brokenPosition = Math.max(brokenPosition, position);
      }
      return record;
    }
  }
}
