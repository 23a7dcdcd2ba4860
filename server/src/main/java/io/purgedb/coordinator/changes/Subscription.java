package io.purgedb.coordinator.changes;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.UnblockedVersions;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows some shards for all waiting feeds of a node: it reads, waits until a copy that answered
 * reports a later change, and reads again. It ends once it has had no feed for some seconds.
 * Thread-safe: its monitor guards the state of the subclass too.
 */
abstract class Subscription<R> {
  /** The changes of a busy shard accumulate for this long, so that they share a barrier. */
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long CLEANUP_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_FAILURE_COUNT = 3;

  final ChangeWatcher watcher;
  private final EventLoop loop;
  private DatabaseInfo database;
  private long nextCleanupNanos;
  private int failureCount;
  private boolean wasUsed = true;
  private boolean isClosed;

  Subscription(ChangeWatcher watcher, EventLoop loop, DatabaseInfo database) {
    this.watcher = watcher;
    this.loop = loop;
    this.database = database;
  }

  /** Starts a query, whose result reflects every change that was saved before. */
  abstract CompletableFuture<R> startRead();

  /** Passes {@code result} to the feeds, and returns whether to read again without a notice. */
  abstract boolean applyResult(R result);

  /** Completes when the last result may be outdated. */
  abstract CompletableFuture<?> awaitChange();

  /** Forgets the cancelled waits, and returns whether any wait remains. */
  abstract boolean removeCancelledWaiters();

  abstract void failWaiters(Throwable failure);

  /** Wakes every feed, because the earlier results may lack documents that a hold blocked. */
  abstract void wakeAfterHoldChange();

  final DatabaseInfo getDatabase() {
    return database;
  }

  /** {@code onClose} runs under the monitor. */
  final void start(Runnable onClose) {
    loop.execute(
        WorkClass.QUERY,
        () -> {
          nextCleanupNanos = loop.getNanos() + CLEANUP_PERIOD_NANOS;
          runRead(onClose);
        });
  }

  /**
   * Runs {@code registration} under the monitor, or returns false if the subscription has ended.
   */
  final synchronized boolean tryRegister(Runnable registration) {
    if (!isClosed) {
      wasUsed = true;
      registration.run();
    }
    return !isClosed;
  }

  private synchronized void runRead(Runnable onClose) {
    DatabaseInfo current = watcher.findCurrentDatabase(database);
    if (current == null) {
      isClosed = true;
      failWaiters(DatabaseException.createDatabaseNotFound());
    } else if (loop.getNanos() - nextCleanupNanos >= 0) {
      nextCleanupNanos = loop.getNanos() + CLEANUP_PERIOD_NANOS;
      isClosed = !removeCancelledWaiters() && !wasUsed;
      wasUsed = false;
    }
    if (isClosed) {
      onClose.run();
      return;
    }
    DatabaseInfo previous = database;
    database = Objects.requireNonNull(current);
    if (previous.getHolds().getVersion() != database.getHolds().getVersion()
        && (previous.getHolds().blocksReads()
            || UnblockedVersions.getVersion(previous, null)
                != UnblockedVersions.getVersion(database, null))) {
      wakeAfterHoldChange();
    }
    startRead()
        .handleAsync(this::finishRead, loop)
        .thenCompose(Function.identity())
        .whenCompleteAsync(
            (_, defect) -> {
              if (defect != null) {
                loop.halt(defect);
              }
              runRead(onClose);
            },
            loop);
  }

  private synchronized CompletableFuture<Void> finishRead(R result, @Nullable Throwable failure) {
    failureCount = failure == null ? 0 : failureCount + 1;
    if (failure != null && failureCount >= MAX_FAILURE_COUNT) {
      failWaiters(failure);
    }
    boolean isIdle = failure == null && !applyResult(result);
    CompletableFuture<Void> pause = loop.delay(PAUSE_NANOS);
    return isIdle ? CompletableFuture.allOf(pause, awaitChange()).exceptionally(_ -> null) : pause;
  }
}
