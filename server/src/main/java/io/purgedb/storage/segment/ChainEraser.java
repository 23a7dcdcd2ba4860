package io.purgedb.storage.segment;

import io.purgedb.runtime.Futures;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.SegmentView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Zeroes the payloads along chains of records, on offload threads. The rest of a long chain is
 * zeroed round-robin in separate tasks, so it does not delay the other chains.
 */
final class ChainEraser {
  static final int MAX_FIRST_PASS_RECORD_COUNT = 32;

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

  /** The unfinished rest of a chain, from the record at {@code position}. */
  private record Chain(ChainGroup group, long position) {}

  private final SegmentStore store;
  private final Log log;
  private final ArrayDeque<Chain> longChains = new ArrayDeque<>();
  private boolean isErasingLongChains;

  ChainEraser(SegmentStore store) {
    this.store = store;
    this.log = store.log;
  }

  /** Completes when each chain of the sealed {@code groups} is zeroed, or queued as a long one. */
  CompletableFuture<Void> runFirstPass(List<ChainGroup> groups) {
    int chainCount = groups.stream().mapToInt(group -> group.purgePositions.size()).sum();
    int taskCount = Math.clamp(chainCount / MIN_CHAINS_PER_TASK, 1, MAX_TASK_COUNT);
    List<CompletableFuture<Task>> tasks = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      int partIndex = index;
      tasks.add(startTask(task -> task.zeroGroups(groups, partIndex, taskCount)));
    }
    return finishTasks(tasks)
        .thenRun(
            () -> {
              groups.forEach(ChainGroup::finishPart);
              continueLongChains();
            });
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
        finishTasks(List.of(startTask(task -> task.zeroLongChains(chains))))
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
  private CompletableFuture<Void> finishTasks(List<CompletableFuture<Task>> futures) {
    return Futures.collectAll(futures)
        .thenCompose(
            tasks ->
                log.getFiles()
                    .run(view -> view.syncWrites(tasks.stream().map(task -> task.writer).toList()))
                    .thenRun(() -> tasks.forEach(this::applyResult)));
  }

  private void applyResult(Task task) {
    if (task.brokenPosition >= log.getFiles().getStartPosition()) {
      store.reportDamage(task.brokenPosition + 1);
    }
    for (Chain chain : task.unfinishedChains) {
      chain.group.pendingCount++;
      longChains.add(chain);
    }
  }

  private interface TaskAction {
    void run(Task task) throws IOException;
  }

  /** Follows chains of records on an offload thread. */
  private static final class Task {
    final SegmentView.Writer writer;
    final List<Chain> unfinishedChains = new ArrayList<>();

    /** The highest position at which a chain had no valid header, or 0. */
    long brokenPosition = LogRecord.NO_POSITION;

    private final LogScanner scanner;
    private final long startPosition;

    Task(SegmentView view, long startPosition, long limitPosition) {
      this.scanner = LogScanner.createForHeaders(view, limitPosition);
      this.writer = view.createWriter();
      this.startPosition = startPosition;
    }

    /** Zeroes one of {@code partCount} parts of each group, in log order for cache locality. */
    void zeroGroups(List<ChainGroup> groups, int partIndex, int partCount) throws IOException {
      List<Chain> chains = new ArrayList<>();
      for (ChainGroup group : groups) {
        for (int index = partIndex; index < group.purgePositions.size(); index += partCount) {
          long position = group.purgePositions.getLong(index);
          if (group.startsAfterPurge) {
            LogRecord purge = findHeader(position);
            position =
                purge == null ? LogRecord.NO_POSITION : DataRecords.readSupersededPosition(purge);
          }
          chains.add(new Chain(group, position));
        }
      }
      chains.sort(Comparator.comparingLong(Chain::position));
      // Parallel tasks start in different files, because writes to one file exclude each other.
      Collections.rotate(chains, chains.size() / partCount * partIndex);
      for (Chain chain : chains) {
        zeroChain(chain, MAX_FIRST_PASS_RECORD_COUNT);
      }
    }

    void zeroLongChains(List<Chain> chains) throws IOException {
      for (Chain chain : chains) {
        zeroChain(chain, LONG_CHAIN_RECORDS_PER_TASK / chains.size());
      }
    }

    private void zeroChain(Chain chain, int maxRecordCount) throws IOException {
      long position = chain.position;
      for (int count = 0; count < maxRecordCount; count++) {
        LogRecord record = findHeader(position);
        if (record == null) {
          return;
        }
        writer.writeZeros(record.getPayloadPosition(), record.endPosition());
        position = record.previousPosition();
      }
      unfinishedChains.add(new Chain(chain.group, position));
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
