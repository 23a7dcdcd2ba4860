package io.purgedb.storage.segment;

import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.SegmentView;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private static final int HEADER_READ_BYTES = 128;

  /** The records that remain to be zeroed. Only the task that holds the chain changes it. */
  static final class Chain {
    /** Completes when the zeros of the whole chain are synced. */
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    private long position;
    private boolean startsAfterPurge;

    private Chain(long position, boolean startsAfterPurge) {
      this.position = position;
      this.startsAfterPurge = startsAfterPurge;
    }

    /** Returns the chain that the purge record at {@code position} supersedes. */
    static Chain createSuperseded(long position) {
      return new Chain(position, true);
    }

    /** Returns the record at {@code position} and the earlier copies of it. */
    static Chain createInclusive(long position) {
      return new Chain(position, false);
    }
  }

  private final SegmentStore store;
  private final Log log;
  private final ArrayDeque<Chain> longChains = new ArrayDeque<>();
  private boolean isErasingLongChains;

  ChainEraser(SegmentStore store) {
    this.store = store;
    this.log = store.log;
  }

  /** Completes when each of the sealed {@code chains} is zeroed, or is queued as a long chain. */
  CompletableFuture<Void> runFirstPass(List<Chain> chains) {
    int taskCount = Math.clamp(chains.size() / MIN_CHAINS_PER_TASK, 1, MAX_TASK_COUNT);
    CompletableFuture<?>[] tasks = new CompletableFuture<?>[taskCount];
    for (int index = 0; index < taskCount; index++) {
      List<Chain> part =
          chains.subList(
              chains.size() * index / taskCount, chains.size() * (index + 1) / taskCount);
      tasks[index] = runTask(part, MAX_FIRST_PASS_RECORD_COUNT);
    }
    return CompletableFuture.allOf(tasks).thenRun(this::continueLongChains);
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
        runTask(chains, LONG_CHAIN_RECORDS_PER_TASK / chains.size())
            .thenRun(
                () -> {
                  isErasingLongChains = false;
                  continueLongChains();
                }));
  }

  private CompletableFuture<Void> runTask(List<Chain> chains, int maxRecordsPerChain) {
    long startPosition = log.getFiles().getStartPosition();
    long limitPosition = log.getSyncedPosition();
    return log.getFiles()
        .call(view -> new Task(view, startPosition, limitPosition).run(chains, maxRecordsPerChain))
        .thenAccept(
            brokenPosition -> {
              if (brokenPosition >= log.getFiles().getStartPosition()) {
                store.reportDamage(brokenPosition + 1);
              }
              for (Chain chain : chains) {
                if (chain.position == LogRecord.NO_POSITION) {
                  chain.completion.complete(null);
                } else {
                  longChains.add(chain);
                }
              }
            });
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
    long run(List<Chain> chains, int maxRecordsPerChain) throws IOException {
      for (Chain chain : chains) {
        for (int count = 0;
            count < maxRecordsPerChain && chain.position != LogRecord.NO_POSITION;
            count++) {
          advanceChain(chain);
        }
      }
      writer.sync();
      return brokenPosition;
    }

    private void advanceChain(Chain chain) throws IOException {
      LogRecord record = findHeader(chain.position);
      if (record == null) {
        chain.position = LogRecord.NO_POSITION;
      } else if (chain.startsAfterPurge) {
        chain.startsAfterPurge = false;
        chain.position = DataRecords.readSupersededPosition(record);
      } else {
        writer.writeZeros(record.getPayloadPosition(), record.endPosition());
        chain.position = record.previousPosition();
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
