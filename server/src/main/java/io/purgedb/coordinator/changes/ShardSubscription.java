package io.purgedb.coordinator.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed.Wakeup;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.ChangesEvaluator;
import io.purgedb.shard.ChangesEvaluator.Change;
import io.purgedb.shard.ChangesEvaluator.ShardChanges;
import io.purgedb.shard.ChangesEvaluator.ShardRange;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads each change of one shard once, and passes it to the waiting feeds of its partition. A feed
 * that cannot take the rows is woken, and reads them itself. No row outlives its batch, because a
 * purge could outdate it.
 *
 * <p>A feed is <em>current</em> if it has seen the changes of its partition through the position of
 * this subscription. Every feed in {@link PartitionState#waiters} is.
 */
final class ShardSubscription extends Subscription<ShardChanges> {
  /** All nodes prefer the same copy, so that no row repeats for a client that changes its node. */
  static final int PREFERRED_COPY = 0;

  private static final int MAX_BATCH_SIZE = 1024;

  /** Beyond this backlog the subscription skips to the head, and each feed reads for itself. */
  private static final int MAX_PENDING_COUNT = 16 * MAX_BATCH_SIZE;

  private static final int MAX_IDLE_PARTITION_COUNT = 4096;

  /** Feeds render passed rows without a memory reservation, so their size is bounded here. */
  private static final int MAX_FEED_BYTES = 16 << 10;

  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final int BYTES_PER_LEAF = 128;

  /**
   * A feed at the end of a pass.
   *
   * @param seenVersion the feed has seen the batches with at most this version
   * @param maxRowCount the rows that it can take at once
   */
  record Reader(
      Partition partition,
      ShardPosition position,
      long seenVersion,
      boolean includesBodies,
      long maxRowCount) {
    private boolean hasSeenBoth(
        @Nullable VersionedPosition start, @Nullable VersionedPosition lastChange) {
      return start != null
          && hasSeen(start)
          && (lastChange == null || lastChange.version <= start.version || hasSeen(lastChange));
    }

    private boolean hasSeen(VersionedPosition end) {
      return seenVersion >= end.version || position.includes(end.position);
    }
  }

  private record VersionedPosition(long version, ShardPosition position) {}

  /** {@code readCount} is the number of reads that had started before the wait. */
  private record Waiter(Reader reader, long readCount, CompletableFuture<Wakeup> result) {}

  private static final class PartitionState {
    List<Waiter> waiters = new ArrayList<>(0);

    /** The last change of the partition. */
    @Nullable VersionedPosition lastChange;
  }

  private final int shard;
  private final BitSet shards = new BitSet(0);
  private final Map<String, PartitionState> partitions = new HashMap<>();

  /** The feeds that arrived while there was no {@link #start}. */
  private final List<Waiter> uncheckedWaiters = new ArrayList<>();

  /** From here on, one copy has reported all changes, and {@link #partitions} records them. */
  private @Nullable VersionedPosition start;

  /**
   * The {@link #start} of the previous copy, which reported through {@link #formerEndVersion}. The
   * clients of a failed node return with its tokens.
   */
  private @Nullable VersionedPosition formerStart;

  private long formerEndVersion;

  /** Null if the next read is that of the head. */
  private @Nullable ShardPosition position;

  private long version;
  private long readCount;
  private long remainingBatchBytes;
  private boolean needsBodies;
  private boolean readsBodies;

  ShardSubscription(ChangeWatcher watcher, EventLoop loop, DatabaseInfo database, int shard) {
    super(watcher, loop, database);
    this.shard = shard;
    shards.set(shard);
  }

  synchronized boolean isCurrent(Reader reader) {
    PartitionState state = partitions.get(reader.partition.name());
    VersionedPosition lastChange = state == null ? null : state.lastChange;
    return reader.hasSeenBoth(start, lastChange)
        || ((lastChange == null || lastChange.version <= formerEndVersion)
            && reader.hasSeenBoth(formerStart, lastChange));
  }

  boolean tryAddWaiter(Reader reader, CompletableFuture<Wakeup> result) {
    return tryRegister(() -> addWaiter(new Waiter(reader, readCount, result)));
  }

  private void addWaiter(Waiter waiter) {
    needsBodies |= waiter.reader.includesBodies;
    if (start == null) {
      uncheckedWaiters.add(waiter);
    } else if (isCurrent(waiter.reader)) {
      getState(waiter.reader.partition.name()).waiters.add(waiter);
    } else {
      wakeFeed(waiter, null);
    }
  }

  @Override
  CompletableFuture<ShardChanges> startRead() {
    readCount++;
    readsBodies = needsBodies;
    if (position == null) {
      return watcher
          .readHead(getDatabase(), shards)
          .thenApply(head -> createResult(List.of(), head));
    }
    ChangesEvaluator.Parameters parameters =
        new ChangesEvaluator.Parameters(
            List.of(new ShardRange(shard, position, MAX_BATCH_SIZE, MAX_BATCH_SIZE, null)),
            readsBodies,
            ChangeFilter.NONE,
            false);
    return watcher
        .getFanOut()
        .run(
            new ShardQuery<>(
                getDatabase(),
                ChangesEvaluator.METHOD,
                shards,
                _ -> parameters,
                _ -> PREFERRED_COPY))
        .thenApply(answers -> answers.getFirst().result().getFirst());
  }

  @Override
  boolean applyResult(ShardChanges batch) {
    version = watcher.incrementVersion();
    VersionedPosition end = new VersionedPosition(version, batch.end());
    if (start != null
        && position != null
        && (position.issuer() != batch.end().issuer() || !batch.end().includes(position))) {
      formerStart = start;
      formerEndVersion = version - 1;
      start = null;
    }
    position = batch.end();
    remainingBatchBytes = MAX_BATCH_BYTES;
    groupByPartition(batch.changes())
        .forEach(
            (name, changes) -> {
              PartitionState state = getState(name);
              state.lastChange =
                  new VersionedPosition(
                      version,
                      batch.end().advanceTo(batch.end().issuer(), changes.getLast().sequence()));
              List<Waiter> waiters = state.waiters;
              state.waiters = new ArrayList<>(waiters.size());
              waiters.forEach(waiter -> passChanges(state, waiter, changes, batch));
            });
    if (batch.pendingCount() > MAX_PENDING_COUNT) {
      position = null;
      discardHistory();
    } else if (start == null && batch.isComplete()) {
      start = end;
      takeUncheckedWaiters().forEach(this::addWaiter);
    }
    return !batch.changes().isEmpty() || !batch.isComplete();
  }

  private void passChanges(
      PartitionState state, Waiter waiter, List<Change> changes, ShardChanges batch) {
    Reader reader = waiter.reader;
    List<Change> unseen = new ArrayList<>(changes.size());
    long sizeBytes = 0;
    for (Change change : changes) {
      if (!reader.position.includesChange(batch.end().issuer(), change.sequence())) {
        unseen.add(change);
        sizeBytes += estimateRowBytes(change.document(), reader.includesBodies);
      }
    }
    if (unseen.isEmpty()) {
      state.waiters.add(waiter);
      return;
    }
    // A read that started before the wait may lack a change or purge that preceded the request.
    boolean canPass =
        waiter.readCount < readCount
            && batch.isComplete()
            && (readsBodies || !reader.includesBodies)
            && unseen.size() <= reader.maxRowCount
            && sizeBytes <= Math.min(MAX_FEED_BYTES, remainingBatchBytes);
    remainingBatchBytes -= canPass ? sizeBytes : 0;
    wakeFeed(waiter, canPass ? createResult(unseen, batch.end()) : null);
  }

  /** A row may include its attachments, whose buffers need a reservation. */
  private static long estimateRowBytes(Document document, boolean includesBody) {
    long sizeBytes = document.id().length + (long) BYTES_PER_LEAF * document.leaves().size();
    if (!includesBody) {
      return sizeBytes;
    }
    return document.leaves().getFirst().content().hasAttachments()
        ? Integer.MAX_VALUE
        : sizeBytes + document.getContentSizeBytes();
  }

  private void wakeFeed(Waiter waiter, @Nullable ShardChanges changes) {
    waiter.result.complete(new Wakeup(getDatabase(), shards, version, changes));
  }

  @Override
  CompletableFuture<?> awaitChange() {
    ShardPosition head = Objects.requireNonNull(position);
    return watcher.awaitCopyChange(getDatabase(), shards, _ -> head);
  }

  @Override
  boolean removeCancelledWaiters() {
    uncheckedWaiters.removeIf(waiter -> waiter.result.isDone());
    needsBodies = uncheckedWaiters.stream().anyMatch(waiter -> waiter.reader.includesBodies);
    int idleCount = 0;
    for (PartitionState state : partitions.values()) {
      state.waiters.removeIf(waiter -> waiter.result.isDone());
      needsBodies =
          needsBodies || state.waiters.stream().anyMatch(waiter -> waiter.reader.includesBodies);
      idleCount += state.waiters.isEmpty() ? 1 : 0;
    }
    boolean hasWaiters = idleCount < partitions.size() || !uncheckedWaiters.isEmpty();
    if (idleCount > MAX_IDLE_PARTITION_COUNT) {
      partitions.values().removeIf(state -> state.waiters.isEmpty());
      start = null;
      formerStart = null;
    }
    return hasWaiters;
  }

  @Override
  void failWaiters(Throwable failure) {
    discardHistory();
    takeUncheckedWaiters().forEach(waiter -> waiter.result.completeExceptionally(failure));
  }

  @Override
  void wakeAfterHoldChange() {
    discardHistory();
    takeUncheckedWaiters()
        .forEach(waiter -> waiter.result.complete(new Wakeup(getDatabase(), shards)));
  }

  private void discardHistory() {
    start = null;
    formerStart = null;
    partitions.values().forEach(state -> uncheckedWaiters.addAll(state.waiters));
    partitions.clear();
  }

  private List<Waiter> takeUncheckedWaiters() {
    List<Waiter> waiters = List.copyOf(uncheckedWaiters);
    uncheckedWaiters.clear();
    return waiters;
  }

  private PartitionState getState(String partitionName) {
    return partitions.computeIfAbsent(partitionName, _ -> new PartitionState());
  }

  private ShardChanges createResult(List<Change> changes, ShardPosition end) {
    return new ShardChanges(shard, changes, end, 0, changes.size(), true, null);
  }

  /** Design documents get the empty name, which no feed has. */
  private static Map<String, List<Change>> groupByPartition(List<Change> changes) {
    return changes.stream()
        .collect(
            Collectors.groupingBy(
                change -> {
                  byte[] id = change.document().id();
                  return new String(id, 0, Partition.findNameLength(id), UTF_8);
                }));
  }
}
