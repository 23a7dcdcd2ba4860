package io.purgedb.index.segment;

import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Divides one kind of index work into event loop tasks of about {@code maxDocumentCount} documents.
 * Usually one such task is queued at a time, behind the loop's other work. Work that is behind gets
 * as many tasks as take the time that the last one waited, or a busy loop would outrun it.
 */
public final class BatchPacer {
  private static final long DOCUMENT_COST_NANOS = 15_000;
  private static final int MAX_TASK_COUNT = 32;

  /** While urgent work waits, background work uses one of this many of its tasks. */
  private static final int YIELD_PERIOD = 8;

  /**
   * Bounds the tasks that are queued together, because every later task of a read waits for all.
   */
  private static final long MAX_SERIES_NANOS = 800_000;

  private final EventLoop loop;
  private final int maxDocumentCount;
  private final boolean isUrgent;
  private final @Nullable BatchPacer urgentPacer;

  /** Each index, and each running query, has at most one entry. */
  private final ArrayDeque<CompletableFuture<Void>> turns = new ArrayDeque<>();

  /** The work since the start of the last task. */
  private int documentCount;

  private boolean hasBacklog;
  private int yieldCount;
  private int queuedTaskCount;
  private long queuedAtNanos;
  private long waitNanos;
  private long spentNanos;

  /**
   * Urgent work, which a query awaits, starts in the current task if that has had little, and is
   * behind whenever it has to wait. Other work also waits for a poll for I/O between its tasks.
   *
   * @param urgentPacer the pacer that this one yields to, or null for the urgent one
   */
  BatchPacer(EventLoop loop, int maxDocumentCount, @Nullable BatchPacer urgentPacer) {
    this.loop = loop;
    this.maxDocumentCount = maxDocumentCount;
    this.isUrgent = urgentPacer == null;
    this.urgentPacer = urgentPacer;
  }

  /** Runs {@code task} after the loop's next poll for I/O, which a timer waits for. */
  static void runAfterPoll(EventLoop loop, Runnable task) {
    loop.schedule(1, task);
  }

  /** Completes when the next step may run. */
  public CompletableFuture<Void> awaitTurn() {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    if (isUrgent && turns.isEmpty() && documentCount < maxDocumentCount) {
      documentCount++;
      turn.complete(null);
    } else {
      turns.add(turn);
    }
    if (queuedTaskCount == 0) {
      queueTasks(1);
    }
    return turn;
  }

  /** Returns the limit of a batch in the current turn. An urgent one should not need a second. */
  public int getBatchLimit() {
    return isUrgent
        ? maxDocumentCount
        : Math.max(Math.ceilDiv(maxDocumentCount, 4), maxDocumentCount + 1 - documentCount);
  }

  /** Adds the work of the current turn. */
  public void countDocuments(int count, boolean isBacklog) {
    documentCount += count;
    hasBacklog |= isBacklog;
  }

  private void queueTasks(int count) {
    queuedTaskCount = count;
    queuedAtNanos = loop.getNanos();
    waitNanos = -1;
    spentNanos = 0;
    for (int index = 0; index < count; index++) {
      if (isUrgent) {
        loop.execute(this::runTurns);
      } else {
        runAfterPoll(loop, this::runTurns);
      }
    }
  }

  private void runTurns() {
    long startNanos = loop.getNanos();
    waitNanos = waitNanos < 0 ? startNanos - queuedAtNanos : waitNanos;
    documentCount = 0;
    boolean isYielding = urgentPacer != null && !urgentPacer.turns.isEmpty();
    yieldCount = isYielding ? (yieldCount + 1) % YIELD_PERIOD : 0;
    while (yieldCount == 0
        && spentNanos < MAX_SERIES_NANOS
        && documentCount < maxDocumentCount
        && !turns.isEmpty()) {
      documentCount++;
      turns.remove().complete(null);
    }
    spentNanos += loop.getNanos() - startNanos;
    if (--queuedTaskCount == 0 && (documentCount > 0 || !turns.isEmpty())) {
      boolean isBehind = !turns.isEmpty() && !isYielding && (isUrgent || hasBacklog);
      hasBacklog = false;
      long taskNanos = DOCUMENT_COST_NANOS * maxDocumentCount;
      queueTasks(isBehind ? Math.clamp(waitNanos / taskNanos, 1, MAX_TASK_COUNT) : 1);
    }
  }
}
