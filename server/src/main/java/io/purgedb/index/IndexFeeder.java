package io.purgedb.index;

import io.purgedb.index.IndexConsumer.Batch;
import io.purgedb.index.IndexConsumer.Commit;
import io.purgedb.index.IndexConsumer.Position;
import io.purgedb.index.IndexStatus.State;
import io.purgedb.model.DatabaseException;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one {@link IndexConsumer} current: it feeds it synced changes, commits it, advances its
 * purge checkpoint and starts its erasure.
 *
 * <p>States: {@code OPENING} becomes {@code READY} with a built commit, and otherwise {@code
 * BUILDING}. That and {@code REBUILDING} become {@code READY} with the first complete batch. An
 * invalid index is closed, and its replacement starts as {@code REBUILDING}.
 */
final class IndexFeeder {
  private record Waiter(
      long updateSequence, boolean isQuery, long startNanos, CompletableFuture<Void> future) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexFeeder.class);
  private static final int MAX_WAITER_COUNT = 10_000;
  private static final int MAX_COLD_LOAD_COUNT = 32;
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long STALL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final IndexResources resources;
  private final ShardStore copy;
  private final IndexConsumer consumer;
  private final IndexCheckpoint checkpoint;
  private final Consumer<String> invalidationListener;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final TaskLimiter commitLock = new TaskLimiter(1);
  private State state;
  private Position position = new Position(0, 0);

  /** The index reflects the copy as of this update sequence. */
  private long completeSequence = -1;

  private int maxColdLoadCount = 1;
  private boolean isOpen;
  private boolean isClosed;
  private boolean isFeeding;
  private boolean isQueued;
  private boolean hasUnbuiltCommit;
  private long nextCommitNanos;
  private long nextErasureNanos;

  /** {@code invalidationListener} receives the reason for a rebuild, and must close this feeder. */
  IndexFeeder(
      IndexResources resources,
      ShardStore copy,
      long indexId,
      IndexConsumer consumer,
      boolean isRebuild,
      Consumer<String> invalidationListener) {
    this.resources = resources;
    this.copy = copy;
    this.consumer = consumer;
    this.checkpoint = new IndexCheckpoint(copy, indexId);
    this.invalidationListener = invalidationListener;
    this.state = isRebuild ? State.REBUILDING : State.OPENING;
  }

  void open() {
    if (!isClosed) {
      handleOutcome(consumer.open(checkpoint::isValid).thenAccept(this::finishOpen));
    }
  }

  private void finishOpen(Optional<Commit> commit) {
    if (!checkValidity()) {
      return;
    }
    if (commit.isPresent()) {
      position = commit.get().position();
      hasUnbuiltCommit = !commit.get().origin().isBuilt();
      state = hasUnbuiltCommit ? State.BUILDING : State.READY;
    } else {
      state =
          state == State.REBUILDING || checkpoint.isExpired() ? State.REBUILDING : State.BUILDING;
      position = new Position(0, checkpoint.register());
      consumer.startBuild(position);
    }
    isOpen = true;
    // The age of the purges in the files is unknown, so the first erasure is early.
    nextErasureNanos = drawTime(0, resources.config.erasureDeadlineNanos() / 10);
    nextCommitNanos = drawTime(0, resources.config.commitIntervalNanos());
    if (!acceptsQueries()) {
      failQueries(0, createRefusal());
    }
    requestBatch();
  }

  /**
   * Completes when the index reflects the copy's state as of the call, and that state is synced.
   * The index may be queried in the dependent stage.
   *
   * @param isQuery whether to fail with 503 instead of waiting long
   */
  CompletableFuture<Void> awaitCurrent(boolean isQuery) {
    if (!checkValidity() || (isQuery && !acceptsQueries())) {
      return CompletableFuture.failedFuture(createRefusal());
    }
    long updateSequence = copy.getUpdateSequence();
    if (updateSequence <= completeSequence) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiters.size() >= MAX_WAITER_COUNT) {
      return CompletableFuture.failedFuture(
          createUnavailable("has " + MAX_WAITER_COUNT + " waiting requests"));
    }
    CompletableFuture<Void> future = new CompletableFuture<>();
    waiters.add(new Waiter(updateSequence, isQuery, resources.loop.getNanos(), future));
    requestBatch();
    return future;
  }

  /** Starts the background work that is due. */
  void pollWork(long nowNanos) {
    if (!checkValidity()) {
      return;
    }
    if (!waiters.isEmpty()) {
      failQueries(QUERY_TIMEOUT_NANOS, createUnavailable("is too far behind"));
    }
    if (!isOpen || isClosed) {
      return;
    }
    requestBatch();
    IndexConfig config = resources.config;
    if (nowNanos - nextErasureNanos >= 0) {
      nextErasureNanos =
          drawTime(config.erasureDeadlineNanos() / 2, config.erasureDeadlineNanos() / 6);
      handleOutcome(erasePurged());
    }
    if (nowNanos - nextCommitNanos >= 0 && commitLock.isIdle()) {
      nextCommitNanos = nowNanos + config.commitIntervalNanos();
      handleOutcome(commitIfChanged());
    }
  }

  /** Completes when no file holds data that was purged before the call. */
  CompletableFuture<Void> erasePurged() {
    return awaitCurrent(false)
        .thenCompose(ignored -> consumer.expungePurged())
        .thenCompose(ignored -> commitIfChanged());
  }

  private CompletableFuture<Void> commitIfChanged() {
    return commitLock.submitTask(
        () -> {
          if (!checkValidity()) {
            return CompletableFuture.failedFuture(createRefusal());
          }
          boolean isBuilt = state == State.READY;
          if (!consumer.needsCommit()
              && !checkpoint.isBehind(position.purgeSequence())
              && !(hasUnbuiltCommit && isBuilt)) {
            return CompletableFuture.completedFuture(null);
          }
          return consumer
              .commit(checkpoint.recordOrigin(isBuilt), copy.awaitSync())
              .thenAccept(
                  committed -> {
                    hasUnbuiltCommit = !isBuilt;
                    if (checkValidity()) {
                      checkpoint.advanceTo(committed.purgeSequence());
                    }
                  });
        });
  }

  private void requestBatch() {
    if (!needsBatch()) {
      return;
    }
    if (!waiters.isEmpty()) {
      startBatch();
    } else if (!isQueued) {
      isQueued = true;
      resources.backgroundBatches.submitTask(
          () -> {
            isQueued = false;
            return needsBatch() ? startBatch() : CompletableFuture.completedFuture(null);
          });
    }
  }

  private boolean needsBatch() {
    return isOpen && !isClosed && !isFeeding && copy.getUpdateSequence() > completeSequence;
  }

  /** Feeds one batch, starting in a task of its own. The future never fails. */
  private CompletableFuture<Void> startBatch() {
    isFeeding = true;
    return handleOutcome(
        CompletableFuture.completedFuture(true)
            .thenComposeAsync(ignored -> feedBatch(), resources.loop)
            .whenComplete(
                (ignored, failure) -> {
                  isFeeding = false;
                  if (failure != null) {
                    failWaiters(createUnavailable("cannot read its copy"));
                  } else if (!waiters.isEmpty()
                      || completeSequence < position.updateSequence()
                      || state != State.READY) {
                    // After a complete batch, new changes wait for a query or for the next poll.
                    requestBatch();
                  }
                }));
  }

  private CompletableFuture<Void> feedBatch() {
    if (!checkValidity()) {
      return CompletableFuture.completedFuture(null);
    }
    if (consumer.isStalled()) {
      return resources.loop.delay(STALL_RETRY_NANOS);
    }
    BatchReader reader = new BatchReader(copy, consumer, resources.config.maxBatchDocumentCount());
    return reader
        .readBatch(position, maxColdLoadCount)
        .thenCompose(batch -> awaitSync().thenCompose(ignored -> applyBatch(batch, reader)));
  }

  /** One sync completes the futures of many indexes, so each continues in a task of its own. */
  private CompletableFuture<Void> awaitSync() {
    CompletableFuture<Void> sync =
        checkValidity() ? copy.awaitSync() : CompletableFuture.completedFuture(null);
    return sync.isDone() ? sync : sync.thenRunAsync(() -> {}, resources.loop);
  }

  private CompletableFuture<Void> applyBatch(Batch batch, BatchReader reader) {
    if (!checkValidity()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!batch.documents().isEmpty()) {
      long meanBytes = 1 + batch.sizeBytes() / batch.documents().size();
      maxColdLoadCount =
          Math.clamp(BatchReader.MAX_BATCH_BYTES / meanBytes, 1, MAX_COLD_LOAD_COUNT);
    }
    return consumer
        .applyBatch(batch)
        .thenRun(
            () -> {
              position = batch.position();
              if (reader.isComplete() && checkValidity()) {
                state = State.READY;
                completeSequence = position.updateSequence();
                while (!waiters.isEmpty()
                    && waiters.element().updateSequence() <= completeSequence) {
                  waiters.remove().future().complete(null);
                }
              }
            });
  }

  /** Returns whether the index may be used, and has it rebuilt if the copy has voided it. */
  boolean checkValidity() {
    if (!isClosed && !checkpoint.hasSameIntegrity()) {
      invalidationListener.accept("the copy lost records");
    } else if (!isClosed && isOpen && !checkpoint.isLive()) {
      invalidationListener.accept("its purge checkpoint is expired or missing");
    }
    return !isClosed;
  }

  /** Rebuilds a corrupt index, logs other I/O errors, and stops the node on a defect. */
  void handleFailure(Throwable failure) {
    Throwable cause = DatabaseException.unwrap(failure);
    if (!(cause instanceof IOException || cause instanceof DatabaseException)) {
      resources.loop.halt(cause);
    } else if (!isClosed && cause instanceof CorruptIndexException) {
      invalidationListener.accept(String.valueOf(cause.getMessage()));
    } else if (!isClosed) {
      LOGGER.warn("{} will retry after {}", checkpoint, cause.toString());
    }
  }

  private CompletableFuture<Void> handleOutcome(CompletableFuture<Void> task) {
    CompletableFuture<Void> handled =
        task.exceptionally(
            failure -> {
              handleFailure(failure);
              return null;
            });
    resources.haltOnFailure(handled);
    return handled;
  }

  private boolean acceptsQueries() {
    return state == State.BUILDING
        ? estimatePendingCount() <= resources.config.maxAwaitedBuildCount()
        : state != State.REBUILDING;
  }

  long estimatePendingCount() {
    ShardStore.Statistics statistics = copy.getStatistics();
    return Math.min(
        copy.estimateChangeCount(position.updateSequence()),
        statistics.documentCount() + statistics.deletedCount() + statistics.registryCount());
  }

  State getState() {
    return state;
  }

  Position getPosition() {
    return position;
  }

  CompletableFuture<Void> close() {
    isClosed = true;
    CompletableFuture<Void> closed = consumer.close();
    failWaiters(createRefusal());
    return closed;
  }

  private void failWaiters(DatabaseException error) {
    List<Waiter> failed = List.copyOf(waiters);
    waiters.clear();
    failed.forEach(waiter -> waiter.future().completeExceptionally(error));
  }

  private void failQueries(long minAgeNanos, DatabaseException error) {
    long nowNanos = resources.loop.getNanos();
    List<Waiter> failed = new ArrayList<>();
    waiters.removeIf(
        waiter ->
            waiter.isQuery()
                && nowNanos - waiter.startNanos() >= minAgeNanos
                && failed.add(waiter));
    failed.forEach(waiter -> waiter.future().completeExceptionally(error));
  }

  DatabaseException createRefusal() {
    return createUnavailable(
        isClosed
            ? "was dropped or is being rebuilt"
            : (state == State.REBUILDING ? "is being rebuilt" : "is being built")
                + ", with up to "
                + estimatePendingCount()
                + " changes left");
  }

  private DatabaseException createUnavailable(String reason) {
    return DatabaseException.createUnavailable(checkpoint + " " + reason);
  }

  private long drawTime(long minDelayNanos, long spreadNanos) {
    return resources.loop.getNanos()
        + minDelayNanos
        + resources.loop.getRandom().nextLong(spreadNanos + 1);
  }
}
