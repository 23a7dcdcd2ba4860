package io.purgedb.coordinator.changes;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.changes.ChangeFeed.Wakeup;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.SummaryEvaluator.ShardSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells the waiting feeds of one node when to read again. All feeds of a database share one poll of
 * its shards' heads, so an idle feed sends nothing and a write does no extra work. Thread-safe: the
 * state belongs to one event loop.
 */
public final class ChangeWatcher {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The polls of all databases together are at least this far apart on average. */
  private static final long POLL_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Bounds the queries that one write causes at once. The feeds that waited longest go first. */
  private static final int MAX_WAKEUP_COUNT = 128;

  private static final int MAX_FAILURE_COUNT = 3;

  private final EventLoop loop;
  private final MetadataService metadata;
  private final Function<DatabaseInfo, CompletableFuture<List<ShardSummary>>> readSummaries;
  private final Map<Long, DatabaseWatch> watchesByDatabaseId = new HashMap<>();

  public ChangeWatcher(
      EventLoop loop,
      MetadataService metadata,
      Function<DatabaseInfo, CompletableFuture<List<ShardSummary>>> readSummaries) {
    this.loop = loop;
    this.metadata = metadata;
    this.readSummaries = readSummaries;
  }

  /** Completes once the head of one of {@code shards} is after its element of {@code positions}. */
  CompletableFuture<Wakeup> awaitChanges(
      DatabaseInfo database, ShardPosition[] positions, BitSet shards) {
    Waiter waiter = new Waiter(positions, shards);
    loop.execute(
        () ->
            watchesByDatabaseId
                .computeIfAbsent(database.id(), _ -> startWatch(database))
                .waiters
                .add(waiter));
    return waiter.result;
  }

  private DatabaseWatch startWatch(DatabaseInfo database) {
    DatabaseWatch watch = new DatabaseWatch(database);
    watch.schedulePoll();
    return watch;
  }

  private static final class Waiter {
    final ShardPosition[] positions;
    final BitSet shards;
    final CompletableFuture<Wakeup> result = new CompletableFuture<>();

    /** Whether no head of the previous poll was after its position. */
    boolean wasCurrent;

    Waiter(ShardPosition[] positions, BitSet shards) {
      this.positions = positions;
      this.shards = shards;
    }

    /** A saved change is at or before the head of any copy that has passed a barrier. */
    BitSet findLaggingShards(List<ShardSummary> summaries) {
      BitSet lagging = new BitSet(0);
      for (ShardSummary summary : summaries) {
        ShardPosition head = summary.head();
        if (shards.get(summary.shard())
            && positions[summary.shard()].getSequence(head.issuer()) < head.getIssuerSequence()) {
          lagging.set(summary.shard());
        }
      }
      return lagging;
    }
  }

  private final class DatabaseWatch {
    final List<Waiter> waiters = new ArrayList<>();
    private final ShardPosition[] heads;
    private DatabaseInfo database;
    private long lastWakeupNanos = loop.getNanos();
    private int failureCount;

    DatabaseWatch(DatabaseInfo database) {
      this.database = database;
      this.heads = new ShardPosition[database.getShardCount()];
      Arrays.fill(heads, ShardPosition.INITIAL);
    }

    void schedulePoll() {
      long idleNanos = loop.getNanos() - lastWakeupNanos;
      long intervalNanos =
          Math.clamp(idleNanos / 8, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS);
      loop.schedule(
          Math.max(intervalNanos, watchesByDatabaseId.size() * POLL_SPACING_NANOS),
          this::pollHeads);
    }

    private void pollHeads() {
      waiters.removeIf(waiter -> waiter.result.isDone());
      DatabaseInfo current = metadata.getCurrent().databases().get(database.name());
      if (current == null || current.id() != database.id()) {
        failWaiters(DatabaseException.createDatabaseNotFound());
      } else {
        database = current;
      }
      if (waiters.isEmpty()) {
        watchesByDatabaseId.remove(database.id());
        return;
      }
      readSummaries.apply(database).whenCompleteAsync(this::finishPoll, loop);
    }

    private void finishPoll(List<ShardSummary> summaries, @Nullable Throwable failure) {
      failureCount = failure == null ? 0 : failureCount + 1;
      if (failure == null) {
        wakeWaiters(summaries);
      } else if (failureCount >= MAX_FAILURE_COUNT) {
        failWaiters(failure);
      }
      schedulePoll();
    }

    private void wakeWaiters(List<ShardSummary> summaries) {
      List<ShardSummary> changed = new ArrayList<>();
      for (ShardSummary summary : summaries) {
        ShardPosition previous = heads[summary.shard()];
        heads[summary.shard()] = summary.head();
        if (previous.issuer() != summary.head().issuer()
            || previous.getIssuerSequence() != summary.head().getIssuerSequence()) {
          changed.add(summary);
        }
      }
      int wakeupCount = 0;
      for (Waiter waiter : waiters) {
        if (wakeupCount == MAX_WAKEUP_COUNT) {
          waiter.wasCurrent = false;
          continue;
        }
        BitSet lagging = waiter.findLaggingShards(waiter.wasCurrent ? changed : summaries);
        waiter.wasCurrent = lagging.isEmpty();
        if (!lagging.isEmpty() && waiter.result.complete(new Wakeup(database, lagging))) {
          wakeupCount++;
          lastWakeupNanos = loop.getNanos();
        }
      }
    }

    private void failWaiters(Throwable failure) {
      waiters.forEach(waiter -> waiter.result.completeExceptionally(failure));
      waiters.clear();
    }
  }
}
