package io.purgedb.coordinator.changes;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.changes.ChangeFeed.Wakeup;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ChangeNotifier;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.SummaryEvaluator;
import io.purgedb.shard.SummaryEvaluator.ShardSummary;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one node: one for each database with a waiting feed, and one for each shard
 * with a waiting partition feed. Thread-safe.
 *
 * <p>Each result of a subscription gets the next <em>version</em>. It has only saved changes, so a
 * feed that starts to read at that version or later sees them, whichever copy answers.
 */
public final class ChangeWatcher {
  private final FanOut fanOut;
  private final MetadataService metadata;
  private final AtomicLong version = new AtomicLong();
  private final Map<ShardId, DatabaseSubscription> databaseSubscriptions =
      new ConcurrentHashMap<>();
  private final Map<ShardId, ShardSubscription> shardSubscriptions = new ConcurrentHashMap<>();

  public ChangeWatcher(FanOut fanOut, MetadataService metadata) {
    this.fanOut = fanOut;
    this.metadata = metadata;
  }

  /** {@code preferredCopy} is a copy index or {@link ShardQuery#ANY_COPY}. */
  public CompletableFuture<List<ShardSummary>> readSummaries(
      DatabaseInfo database, BitSet shards, int preferredCopy) {
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                SummaryEvaluator.METHOD,
                shards,
                _ -> new SummaryEvaluator.Parameters(),
                _ -> preferredCopy))
        .thenApply(
            answers -> answers.stream().flatMap(answer -> answer.result().stream()).toList());
  }

  /**
   * Returns the head of the only shard in {@code shard}, from the copy that its partition feeds
   * prefer.
   */
  public CompletableFuture<ShardPosition> readHead(DatabaseInfo database, BitSet shard) {
    return readSummaries(database, shard, ShardSubscription.PREFERRED_COPY)
        .thenApply(summaries -> summaries.getFirst().head());
  }

  FanOut getFanOut() {
    return fanOut;
  }

  long getVersion() {
    return version.get();
  }

  long incrementVersion() {
    return version.incrementAndGet();
  }

  @Nullable DatabaseInfo findCurrentDatabase(DatabaseInfo database) {
    DatabaseInfo current = metadata.getCurrent().databases().get(database.name());
    return current != null && current.id() == database.id() ? current : null;
  }

  CompletableFuture<Wakeup> awaitDatabaseChanges(
      DatabaseInfo database, DatabaseSubscription.Waiter waiter) {
    subscribe(
        databaseSubscriptions,
        database,
        0,
        loop -> new DatabaseSubscription(this, loop, database),
        subscription -> subscription.tryAddWaiter(waiter));
    return waiter.result;
  }

  CompletableFuture<Wakeup> awaitPartitionChanges(
      DatabaseInfo database, int shard, ShardSubscription.Reader reader) {
    CompletableFuture<Wakeup> result = new CompletableFuture<>();
    subscribe(
        shardSubscriptions,
        database,
        shard,
        loop -> new ShardSubscription(this, loop, database, shard),
        subscription -> subscription.tryAddWaiter(reader, result));
    return result;
  }

  /** Returns whether a subscription knows of no change that {@code reader} lacks. */
  boolean isCurrent(DatabaseInfo database, int shard, ShardSubscription.Reader reader) {
    ShardSubscription subscription = shardSubscriptions.get(new ShardId(database.id(), shard));
    return subscription != null && subscription.isCurrent(reader);
  }

  /** See {@link ChangeNotifier#awaitChange}. */
  CompletableFuture<?> awaitCopyChange(
      DatabaseInfo database, BitSet shards, IntFunction<ShardPosition> heads) {
    return CompletableFuture.anyOf(
        fanOut
            .mapWorkers(
                database,
                shards,
                (worker, workerShards) -> worker.awaitChange(database, workerShards, heads))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Applies {@code tryJoin} to a running subscription, which uses the loop of {@code shard}. */
  private <S extends Subscription<?>> void subscribe(
      Map<ShardId, S> subscriptions,
      DatabaseInfo database,
      int shard,
      Function<EventLoop, S> create,
      Predicate<S> tryJoin) {
    ShardId key = new ShardId(database.id(), shard);
    S subscription;
    do {
      subscription =
          subscriptions.computeIfAbsent(
              key,
              _ -> {
                BitSet shards = new BitSet();
                shards.set(shard);
                S created =
                    create.apply(
                        fanOut
                            .mapWorkers(database, shards, (worker, _) -> worker.getLoop())
                            .getFirst());
                created.start(() -> subscriptions.remove(key, created));
                return created;
              });
    } while (!tryJoin.test(subscription));
  }
}
