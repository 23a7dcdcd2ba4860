package io.purgedb.replication.copy;

import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The purges and rule changes of a worker whose rollback its {@link WitnessFile} would not yet
 * prove. A copy reports none of them before the file has a later counter.
 *
 * <p>A file that cannot take the counter delays only receipts, because a refused purge would keep
 * the document, and purges are what frees a full disk.
 */
public final class UnwitnessedPurges {
  /** The result of {@code incrementCounter} if the store may not raise its counter. */
  static final long NO_COUNTER = 0;

  /** Bounds the memory while the file's volume does not answer. It exceeds a request's timeout. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The changes that one increment of the counter follows. */
  private static final class Batch {
    final List<DocumentKey> keys = new ArrayList<>();
    final CompletableFuture<Void> witnessed = new CompletableFuture<>();
    long counter;
    long deadlineNanos;
  }

  private final EventLoop loop;
  private final Map<DocumentKey, Batch> batchesByKey = new HashMap<>();
  private final Deque<Batch> closedBatches = new ArrayDeque<>();
  private @Nullable Batch openBatch;

  /** Null while the worker has no witness file. */
  private @Nullable LongSupplier incrementCounter;

  UnwitnessedPurges(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code newIncrementCounter} returns the counter that it has started to send to the file. */
  void startTracking(LongSupplier newIncrementCounter) {
    incrementCounter = newIncrementCounter;
  }

  /** Call it in the task that changes the covers of {@code key}. */
  void addPurge(DocumentKey key) {
    Batch batch = ensureOpenBatch();
    if (batch != null) {
      batch.keys.add(key);
      batchesByKey.put(key, batch);
    }
  }

  void addRuleChange() {
    ensureOpenBatch();
  }

  /** Completes once the current state of {@code key} is synced, and its covers are witnessed. */
  public CompletableFuture<Void> awaitWitnessedSync(ShardCopy copy, DocumentKey key) {
    return awaitBatch(
        copy.store.awaitSync(key), batchesByKey.isEmpty() ? null : batchesByKey.get(key));
  }

  /** Completes once every earlier change is synced, and every purge and rule is witnessed. */
  public CompletableFuture<Void> awaitWitnessedSync(ShardCopy copy) {
    return awaitBatch(
        copy.store.awaitSync(), openBatch != null ? openBatch : closedBatches.peekLast());
  }

  /** Releases the changes up to {@code counter}, which the file has stored or refused. */
  void releaseBatches(long counter) {
    while (!closedBatches.isEmpty()
        && (closedBatches.getFirst().counter <= counter
            || loop.getNanos() - closedBatches.getFirst().deadlineNanos > 0)) {
      Batch batch = closedBatches.removeFirst();
      batch.keys.forEach(key -> batchesByKey.remove(key, batch));
      batch.witnessed.complete(null);
    }
  }

  private static CompletableFuture<Void> awaitBatch(
      CompletableFuture<Void> sync, @Nullable Batch batch) {
    return batch == null ? sync : sync.thenCompose(_ -> batch.witnessed);
  }

  private @Nullable Batch ensureOpenBatch() {
    LongSupplier increment = incrementCounter;
    if (openBatch == null && increment != null) {
      Batch batch = new Batch();
      openBatch = batch;
      loop.executeAfterIteration(loop.getWorkClass(), () -> closeBatch(batch, increment));
    }
    return openBatch;
  }

  private void closeBatch(Batch batch, LongSupplier increment) {
    openBatch = null;
    batch.counter = increment.getAsLong();
    batch.deadlineNanos = loop.getNanos() + MAX_WAIT_NANOS;
    closedBatches.addLast(batch);
    releaseBatches(NO_COUNTER);
  }
}
