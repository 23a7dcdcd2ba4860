package io.purgedb.index.feed;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.feed.WaiterQueue.WaitListener;
import io.purgedb.index.feed.WaiterQueue.Waiter;
import io.purgedb.index.segment.CorruptIndexException;
import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.DatabaseException;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of one copy's {@link IndexConsumer}: its validity, its position, and the requests that
 * wait for it. A {@link BatchScheduler} feeds it changes, synced or not, and {@link FeederCommits}
 * advances its purge checkpoint.
 *
 * <p>States: {@code OPENING} becomes {@code READY} with a built commit, and otherwise {@code
 * BUILDING}. That and {@code REBUILDING} become {@code READY} with the first complete batch. An
 * invalid index is closed, and its replacement starts as {@code REBUILDING}.
 */
public final class IndexFeeder {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexFeeder.class);

  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  final FeederCommits commits;
  final BatchScheduler batches;
  final WaiterQueue waiters = new WaiterQueue();

  private final IndexResources resources;
  private final CopyFeeders siblings;
  private final boolean dependsOnContent;
  private final ShardStore copy;
  private final IndexConsumer consumer;
  private final IndexCheckpoint checkpoint;
  private final Consumer<String> invalidationListener;
  private State state;
  private Position position = new Position(0, 0);

  /** The index reflects the copy as of this update sequence. */
  private long completeSequence = -1;

  private boolean isOpen;
  private boolean isClosed;

  /** Is set from an early removal of a live document until the next complete batch. */
  private boolean lacksLiveDocuments;

  /** {@code invalidationListener} receives the reason for a rebuild, and must close this feeder. */
  IndexFeeder(
      IndexResources resources,
      ShardStore copy,
      long indexId,
      Analyzer analyzer,
      CopyFeeders siblings,
      IndexMember consumer,
      boolean isRebuild,
      Consumer<String> invalidationListener) {
    this.resources = resources;
    this.copy = copy;
    this.consumer = consumer;
    this.checkpoint = new IndexCheckpoint(copy, indexId, analyzer.getTermVersion());
    this.dependsOnContent = analyzer.dependsOnContent();
    // A view maps its batches far too slowly for other indexes to wait for it.
    this.siblings =
        analyzer.mapsDocuments() ? new CopyFeeders(resources, siblings.peers) : siblings;
    this.invalidationListener = invalidationListener;
    this.state = isRebuild ? State.REBUILDING : State.OPENING;
    this.commits = new FeederCommits(this, copy, consumer, checkpoint);
    SegmentImporter importer =
        new SegmentImporter(resources, this, consumer, indexId, analyzer, this.siblings.peers);
    this.batches = new BatchScheduler(resources, this, consumer, this.siblings, importer);
  }

  public void open() {
    if (!isClosed) {
      handleOutcome(consumer.open(checkpoint::validateCommit).thenAccept(this::finishOpen));
    }
  }

  private void finishOpen(Optional<Commit> commit) {
    if (!checkValidity()) {
      return;
    }
    if (commit.isPresent()) {
      position = commit.get().position();
      commits.restoreCommit(commit.get());
      state = commit.get().origin().isBuilt() ? State.READY : State.BUILDING;
    } else {
      state =
          state == State.REBUILDING || checkpoint.isExpired() ? State.REBUILDING : State.BUILDING;
      long buildId = resources.loop.getRandom().nextLong() | 1;
      position = new Position(0, checkpoint.register(buildId));
      consumer.startBuild(buildId, position);
    }
    isOpen = true;
    siblings.addFeeder(this);

    if (!acceptsQueries()) {
      waiters.failQueries(resources.loop.getNanos(), createRefusal());
    }
    batches.requestBatch();
  }

  /**
   * Completes when the index reflects the copy's state as of the call, and that state is synced.
   *
   * @param isQuery whether to fail with 503 instead of waiting long
   */
  public CompletableFuture<Void> awaitCurrent(boolean isQuery) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    awaitCurrent(
        isQuery,
        resources.loop.getNanos(),
        refusal -> {
          if (refusal == null) {
            future.complete(null);
          } else {
            future.completeExceptionally(refusal);
          }
        });
    return future.thenCompose(_ -> copy.awaitSync());
  }

  /** Does the same without the sync, which a search overlaps with its confirmation. */
  public void awaitCurrent(boolean isQuery, long nowNanos, WaitListener listener) {
    if (!checkValidity() || (isQuery && !acceptsQueries())) {
      listener.finishWait(createRefusal());
    } else if (copy.getUpdateSequence() <= completeSequence) {
      listener.finishWait(null);
    } else if (waiters.tryAdd(new Waiter(copy.getUpdateSequence(), isQuery, nowNanos, listener))) {
      if (isQuery) {
        batches.requestBatchForQuery(nowNanos);
      } else {
        batches.requestBatch();
      }
    } else {
      listener.finishWait(createUnavailable("has " + WaiterQueue.MAX_COUNT + " waiting requests"));
    }
  }

  /** Starts the background work that is due. */
  void pollWork(long nowNanos) {
    if (!checkValidity()) {
      return;
    }
    if (!waiters.isEmpty()) {
      waiters.failQueries(nowNanos - QUERY_TIMEOUT_NANOS, createUnavailable("is too far behind"));
    }
    batches.pollWork(nowNanos);
  }

  /**
   * Returns the pending bytes beyond those that may be deferred, and starts to index them. A build
   * has no backlog, since it may take hours.
   */
  public long startBacklog() {
    return state == State.READY ? batches.startBacklog() : 0;
  }

  /** Records the position after a batch. A complete batch releases the waiters. */
  void finishBatch(Position appliedPosition, boolean isComplete) {
    position = appliedPosition;
    if (isComplete && checkValidity()) {
      boolean endsBuild = isBuildingContent();
      state = State.READY;
      lacksLiveDocuments = false;
      completeSequence = position.updateSequence();
      waiters.completeThrough(completeSequence);
      if (endsBuild) {
        siblings.resumeBuilds();
      }
    }
    if (state == State.READY) {
      siblings.releaseWrittenDocuments();
    }
  }

  /** Refuses reads until the next complete batch, because a live document has left the index. */
  void suspendReads() {
    lacksLiveDocuments = true;
  }

  /** Returns whether the copy has changed since the last complete batch. */
  boolean hasChanges() {
    return copy.getUpdateSequence() > completeSequence;
  }

  /** Returns whether the last batch left some changes unread. */
  boolean hasIncompleteBatch() {
    return completeSequence < position.updateSequence();
  }

  /** A rebuild and the id index are excluded, because queries have relied on them. */
  boolean isBuildingContent() {
    return state == State.BUILDING && dependsOnContent;
  }

  boolean isOpen() {
    return isOpen && !isClosed;
  }

  /** Returns whether the index may be used, and has it rebuilt if the copy has voided it. */
  public boolean checkValidity() {
    if (checkIntegrity() && isOpen && !checkpoint.isLive()) {
      invalidationListener.accept("its purge checkpoint is expired or missing");
    }
    return !isClosed;
  }

  /** Returns whether the ordinals in the index are valid, and has it rebuilt otherwise. */
  public boolean checkIntegrity() {
    if (!isClosed && !checkpoint.hasSameIntegrity()) {
      invalidationListener.accept("the copy lost records");
    }
    return !isClosed;
  }

  /**
   * Returns whether a query that {@link #awaitCurrent} has released may start its read now. An
   * early removal may have followed that release.
   */
  public boolean canStartRead() {
    return checkIntegrity() && !lacksLiveDocuments;
  }

  /** Rebuilds a corrupt index, logs other I/O errors, and stops the node on a defect. */
  private void handleFailure(Throwable failure) {
    Throwable cause = DatabaseException.unwrap(failure);
    if (!(cause instanceof IOException || cause instanceof DatabaseException)) {
      resources.loop.halt(cause);
    } else if (!isClosed && cause instanceof CorruptIndexException) {
      invalidationListener.accept(String.valueOf(cause.getMessage()));
    } else if (!isClosed) {
      LOGGER.warn("{} will retry after {}", checkpoint, cause.toString());
    }
  }

  CompletableFuture<Void> handleOutcome(CompletableFuture<Void> task) {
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

  /** Adds the changes of a build that this one waits for, so that the result falls meanwhile. */
  public long estimateBuildCount() {
    return estimatePendingCount() + siblings.estimateAwaitedCount(this);
  }

  public long estimatePendingCount() {
    ShardStore.Statistics statistics = copy.getStatistics();
    return Math.min(
        copy.estimateChangeCount(position.updateSequence()),
        statistics.documentCount() + statistics.deletedCount() + statistics.registryCount());
  }

  public State getState() {
    return state;
  }

  public Position getPosition() {
    return position;
  }

  public void close() {
    isClosed = true;
    siblings.removeFeeder(this);
    batches.close();
    consumer.close();
    waiters.failAll(createRefusal());
  }

  public DatabaseException createRefusal() {
    if (!isClosed && state == State.READY) {
      return createUnavailable("is too far behind");
    }
    return createUnavailable(
        isClosed
            ? "was dropped or is being rebuilt"
            : (state == State.REBUILDING ? "is being rebuilt" : "is being built")
                + ", with up to "
                + estimatePendingCount()
                + " changes left");
  }

  DatabaseException createUnavailable(String reason) {
    return DatabaseException.createUnavailable(checkpoint + " " + reason);
  }
}
