package io.purgedb.coordinator.changes;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed.Wakeup;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.SummaryEvaluator.ShardSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows the heads of all shards of a database, and wakes the feeds that are behind one. */
final class DatabaseSubscription extends Subscription<List<ShardSummary>> {
  /** Bounds the queries that one write causes at once. The feeds that waited longest go first. */
  private static final int MAX_WAKEUP_COUNT = 128;

  /** A feed that waits until the head of one of {@code shards} is after its position. */
  static final class Waiter {
    final CompletableFuture<Wakeup> result = new CompletableFuture<>();
    private final ShardPosition[] positions;
    private final BitSet shards;

    /** The feed has seen the heads with at most this version. */
    private long seenVersion;

    Waiter(ShardPosition[] positions, BitSet shards, long seenVersion) {
      this.positions = positions;
      this.shards = shards;
      this.seenVersion = seenVersion;
    }
  }

  private final List<Waiter> waiters = new ArrayList<>();
  private final ShardPosition[] heads;
  private final long[] headVersions;
  private long version;

  /** Whether the next read follows without a notice. A new waiter then queues for its result. */
  private boolean isBusy;

  DatabaseSubscription(ChangeWatcher watcher, EventLoop loop, DatabaseInfo database) {
    super(watcher, loop, database);
    heads = new ShardPosition[database.getShardCount()];
    headVersions = new long[heads.length];
    Arrays.fill(heads, ShardPosition.INITIAL);
  }

  boolean tryAddWaiter(Waiter waiter) {
    return tryRegister(
        () -> {
          if (isBusy || !tryWake(waiter)) {
            waiters.add(waiter);
          }
        });
  }

  @Override
  CompletableFuture<List<ShardSummary>> startRead() {
    return watcher.readSummaries(
        getDatabase(), ShardQuery.getAllShards(getDatabase()), ShardQuery.ANY_COPY);
  }

  @Override
  boolean applyResult(List<ShardSummary> summaries) {
    long nextVersion = watcher.incrementVersion();
    for (ShardSummary summary : summaries) {
      ShardPosition previous = heads[summary.shard()];
      if (previous.issuer() != summary.head().issuer()
          || previous.getIssuerSequence() != summary.head().getIssuerSequence()) {
        heads[summary.shard()] = summary.head();
        headVersions[summary.shard()] = nextVersion;
        version = nextVersion;
      }
    }
    int wakeupCount = 0;
    for (int index = 0; index < waiters.size() && wakeupCount < MAX_WAKEUP_COUNT; index++) {
      wakeupCount += tryWake(waiters.get(index)) ? 1 : 0;
    }
    removeCancelledWaiters();
    isBusy = wakeupCount == MAX_WAKEUP_COUNT || version == nextVersion;
    return isBusy;
  }

  /** A saved change is at or before the head of any copy that has passed a barrier. */
  private boolean tryWake(Waiter waiter) {
    if (waiter.seenVersion >= version) {
      return false;
    }
    BitSet lagging = new BitSet(0);
    waiter.shards.stream()
        .filter(
            shard ->
                headVersions[shard] > waiter.seenVersion
                    && !waiter.positions[shard].includes(heads[shard]))
        .forEach(lagging::set);
    waiter.seenVersion = version;
    return !lagging.isEmpty()
        && waiter.result.complete(new Wakeup(getDatabase(), lagging, version, null));
  }

  @Override
  CompletableFuture<?> awaitChange() {
    ShardPosition[] snapshot = heads.clone();
    return watcher.awaitCopyChange(
        getDatabase(), ShardQuery.getAllShards(getDatabase()), shard -> snapshot[shard]);
  }

  @Override
  boolean removeCancelledWaiters() {
    waiters.removeIf(waiter -> waiter.result.isDone());
    return !waiters.isEmpty();
  }

  @Override
  void wakeAfterHoldChange() {
    List<Waiter> woken = List.copyOf(waiters);
    waiters.clear();
    woken.forEach(waiter -> waiter.result.complete(new Wakeup(getDatabase(), waiter.shards)));
  }

  @Override
  void failWaiters(Throwable failure) {
    List<Waiter> failed = List.copyOf(waiters);
    waiters.clear();
    failed.forEach(waiter -> waiter.result.completeExceptionally(failure));
  }
}
