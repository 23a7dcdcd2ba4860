package io.purgedb.index;

import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the documents that a worker's indexes read between two polls of its sockets. An event loop
 * runs all queued tasks before it polls, so many copies that catch up together would delay reads.
 * Indexes that are far behind also get as much time as the loop spent on other work, or a bulk load
 * would outrun them.
 */
final class BatchPacer {
  private static final long DOCUMENT_COST_NANOS = 10_000;
  private static final int MAX_BACKLOG_ALLOWANCE = 2048;

  private final EventLoop loop;
  private final int maxDocumentCount;

  /** Each index has at most one entry in these queues. */
  private final ArrayDeque<CompletableFuture<Void>> urgentTurns = new ArrayDeque<>();

  private final ArrayDeque<CompletableFuture<Void>> backgroundTurns = new ArrayDeque<>();
  private int documentCount;
  private int backlogAllowance;
  private boolean isDrainPending;
  private boolean prefersBackground;

  BatchPacer(EventLoop loop, int maxDocumentCount) {
    this.loop = loop;
    this.maxDocumentCount = maxDocumentCount;
  }

  /** Runs {@code task} after the loop's next poll for I/O, which a timer waits for. */
  static void runAfterPoll(EventLoop loop, Runnable task) {
    loop.schedule(1, task);
  }

  /** Completes in a later task, when a batch may be read. */
  CompletableFuture<Void> awaitTurn(boolean isUrgent) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    (isUrgent ? urgentTurns : backgroundTurns).add(turn);
    if (!isDrainPending) {
      isDrainPending = true;
      loop.execute(this::drainTurns);
    }
    return turn;
  }

  void countDocuments(int count, boolean isBacklog) {
    int allowedCount = isBacklog ? Math.min(count, backlogAllowance) : 0;
    backlogAllowance -= allowedCount;
    documentCount += count - allowedCount;
  }

  private void drainTurns() {
    while (documentCount < maxDocumentCount) {
      // Every other interval prefers background batches, so that queries cannot starve them.
      boolean isBackground =
          urgentTurns.isEmpty() || (prefersBackground && !backgroundTurns.isEmpty());
      CompletableFuture<Void> turn = (isBackground ? backgroundTurns : urgentTurns).poll();
      if (turn == null) {
        isDrainPending = false;
        return;
      }
      documentCount++;
      turn.complete(null);
    }
    long pauseStartNanos = loop.getNanos();
    runAfterPoll(
        loop,
        () -> {
          documentCount = 0;
          long pauseNanos = loop.getNanos() - pauseStartNanos;
          backlogAllowance = Math.clamp(pauseNanos / DOCUMENT_COST_NANOS, 0, MAX_BACKLOG_ALLOWANCE);
          prefersBackground = !prefersBackground;
          drainTurns();
        });
  }
}
