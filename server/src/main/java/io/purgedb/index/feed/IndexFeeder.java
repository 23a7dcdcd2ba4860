package io.purgedb.index.feed;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.feed.WaiterQueue.WaitListener;
import io.purgedb.index.feed.WaiterQueue.Waiter;
import io.purgedb.index.segment.CorruptIndexException;
import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexConsumer.Origin;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one {@link IndexConsumer} current: it feeds it changes, synced or not, and advances its
 * purge checkpoint after each commit. Without queries it feeds rarely, so that one batch covers all
 * the updates of a frequently updated document. It shares such batches with the copy's other
 * feeders ({@link CopyFeeders}).
 *
 * <p>States: {@code OPENING} becomes {@code READY} with a built commit, and otherwise {@code
 * BUILDING}. That and {@code REBUILDING} become {@code READY} with the first complete batch. An
 * invalid index is closed, and its replacement starts as {@code REBUILDING}.
 */
public final class IndexFeeder {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexFeeder.class);

  private static final int MAX_COLD_LOAD_COUNT = 32;
  private static final int MAX_LOADED_BYTES = 16 << 20;
  private static final int MAX_CONSECUTIVE_BATCH_COUNT = 512;

  /**
   * A batch that other threads load and analyze has this many slices of an ordinary batch's size.
   */
  private static final int OFFLOADED_SLICE_COUNT = 8;

  /** A smaller backlog is not worth the two thread handoffs, for which a query may wait. */
  private static final int MIN_OFFLOADED_BACKLOG_SLICE_COUNT = 2 * OFFLOADED_SLICE_COUNT;

  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_OFFER_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long STALL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Documents for the next batch. {@code taken} completes once they are used or discarded. */
  private record Offer(
      SharedDocuments documents, long offeredAtNanos, CompletableFuture<Void> taken) {}

  private final IndexResources resources;
  private final CopyFeeders siblings;
  private final boolean dependsOnContent;
  private final ShardStore copy;
  private final IndexConsumer consumer;
  private final IndexCheckpoint checkpoint;
  private final Consumer<String> invalidationListener;
  private final WaiterQueue waiters = new WaiterQueue();
  private final boolean isQueried;
  private final BatchDeferral deferral;
  private State state;
  private Position position = new Position(0, 0);

  /** The index reflects the copy as of this update sequence. */
  private long completeSequence = -1;

  /** The end of the running batch, once its read has started. */
  private long readSequence;

  private @Nullable Offer offer;

  private int maxColdLoadCount = 1;
  private boolean isOpen;
  private boolean isClosed;
  private boolean isFeeding;

  /** Completes when the latest batch starts. */
  private CompletableFuture<Void> batchStart = CompletableFuture.completedFuture(null);

  /** Whether background batches are queued or running, and whether another one should follow. */
  private boolean isQueued;

  private boolean isBatchRequested;

  /** Whether the running background batches were queued for so long that the worker is behind. */
  private boolean isLate;

  /** A call of {@link #removePurgedAhead} that waits for the running batch. */
  private @Nullable CompletableFuture<Void> earlyRemoval;

  /** Is set from an early removal of a live document until the next complete batch. */
  private boolean lacksLiveDocuments;

  /** That of the last durable commit. */
  private @Nullable Origin committedOrigin;

  /** {@code invalidationListener} receives the reason for a rebuild, and must close this feeder. */
  IndexFeeder(
      IndexResources resources,
      ShardStore copy,
      long indexId,
      Analyzer analyzer,
      CopyFeeders siblings,
      IndexConsumer consumer,
      boolean isQueried,
      boolean isRebuild,
      Consumer<String> invalidationListener) {
    this.resources = resources;
    this.copy = copy;
    this.consumer = consumer;
    this.checkpoint = new IndexCheckpoint(copy, indexId, analyzer.getTermVersion());
    this.dependsOnContent = analyzer.dependsOnContent();
    // A view maps its batches far too slowly for other indexes to wait for it.
    this.siblings = analyzer.mapsDocuments() ? new CopyFeeders() : siblings;
    this.invalidationListener = invalidationListener;
    this.isQueried = isQueried;
    this.deferral = new BatchDeferral(resources, copy, isQueried);
    this.state = isRebuild ? State.REBUILDING : State.OPENING;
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
      committedOrigin = commit.get().origin();
      state = committedOrigin.isBuilt() ? State.READY : State.BUILDING;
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
    requestBatch();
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
      if (isQuery && isQueried) {
        // While queries keep the index current, no background batch gets ahead of them.
        deferral.restartInterval(nowNanos);
      }
      requestBatch();
      if (isQuery) {
        expediteBatch();
      }
    } else {
      listener.finishWait(createUnavailable("has " + WaiterQueue.MAX_COUNT + " waiting requests"));
    }
  }

  /**
   * Removes the documents with a purge that the scan has not reached, before the next batch. The
   * scan adds what remains of them. The result does not complete if no batch follows.
   */
  CompletableFuture<Void> removePurgedAhead() {
    earlyRemoval = earlyRemoval == null ? new CompletableFuture<>() : earlyRemoval;
    return earlyRemoval;
  }

  private CompletableFuture<Void> removePurgedAfter(long sequence) {
    PurgeScan scan = PurgeScan.scanChanges(copy, consumer, sequence);
    lacksLiveDocuments |= scan.includesLive();
    return consumer
        .applyBatch(
            new Batch(scan.ordinals(), IntList.of(), LongList.of(), List.of(), 0, position, null))
        .thenCompose(
            _ ->
                scan.isComplete()
                    ? CompletableFuture.completedFuture(null)
                    : resources
                        .queueTask(WorkClass.MAINTENANCE)
                        .thenCompose(
                            _ ->
                                checkValidity()
                                    ? removePurgedAfter(scan.lastSequence())
                                    : CompletableFuture.completedFuture(null)));
  }

  /** Starts the background work that is due. */
  void pollWork(long nowNanos) {
    if (!checkValidity()) {
      return;
    }
    if (!waiters.isEmpty()) {
      waiters.failQueries(nowNanos - QUERY_TIMEOUT_NANOS, createUnavailable("is too far behind"));
    }
    if (offer != null && nowNanos - offer.offeredAtNanos >= MAX_OFFER_AGE_NANOS) {
      takeOffer();
    }
    if (deferral.pollInterval(nowNanos)
        || state != State.READY
        || !waiters.isEmpty()
        || (needsBatch() && !deferral.canDeferChanges(position.updateSequence()))) {
      requestBatch();
    }
  }

  /**
   * Returns the pending bytes beyond those that may be deferred, and starts to index them. A build
   * has no backlog, since it may take hours.
   */
  public long startBacklog() {
    long backlogBytes =
        state == State.READY ? deferral.estimateExcessBytes(position.updateSequence()) : 0;
    if (backlogBytes > 0) {
      requestBatch();
    }
    return backlogBytes;
  }

  boolean isOpen() {
    return isOpen && !isClosed;
  }

  /** Returns whether the copy has progress that {@link #extendCommit} cannot record. */
  boolean needsManifest() {
    return committedOrigin == null
        ? checkpoint.isBehind(position.purgeSequence())
        : state == State.READY && !committedOrigin.isBuilt();
  }

  /** Commits the applied purges in the copy's log. The segments must be those of the manifest. */
  void extendCommit() {
    if (committedOrigin != null) {
      checkpoint.extendCommit(committedOrigin, position.purgeSequence());
    }
  }

  /** Returns the copy's entry for a manifest, which must wait for the copy's next sync. */
  Commit prepareCommit() {
    boolean isBuilt = state == State.READY;
    return new Commit(checkpoint.recordOrigin(isBuilt), consumer.getCommitPosition());
  }

  /** Takes the result of {@link #prepareCommit} once it is durable. */
  void finishCommit(Commit commit) {
    committedOrigin = commit.origin();
    if (checkValidity()) {
      checkpoint.advanceTo(commit.position().purgeSequence());
    }
  }

  /** Returns whether the copy has purges, but no erasure pass has yet released an ordinal. */
  boolean awaitsFirstErasure() {
    return copy.getPurgeLog().getSequence() > 0 && !checkpoint.hasReleaseBound();
  }

  /** Follows an erasure pass that began at {@code updateSequence}, and its commit. */
  void finishErasure(long updateSequence) {
    if (checkValidity()) {
      checkpoint.raiseReleaseBound(updateSequence, committedOrigin);
    }
  }

  void requestBatch() {
    if (!needsBatch()) {
      return;
    }
    if (!waiters.isEmpty()) {
      startBatch();
    } else if (isQueued) {
      isBatchRequested = true;
    } else if (!awaitsOtherBuild()) {
      isQueued = true;
      long queuedAtNanos = resources.loop.getNanos();
      resources.backgroundBatches.submitTask(
          () -> {
            isLate = resources.loop.getNanos() - queuedAtNanos > MAX_QUEUE_DELAY_NANOS;
            isBatchRequested = true;
            return runBackgroundBatches(state == State.READY ? MAX_CONSECUTIVE_BATCH_COUNT : 1);
          });
    }
  }

  /**
   * Only a complete batch advances the purge sequence. Copies that took turns batch by batch might
   * never get there under load.
   */
  private CompletableFuture<Void> runBackgroundBatches(int remainingCount) {
    boolean isRequested = isBatchRequested;
    isBatchRequested = false;
    if (isRequested && remainingCount > 0 && needsBatch() && !awaitsOtherBuild()) {
      return startBatch().thenCompose(_ -> runBackgroundBatches(remainingCount - 1));
    }
    isQueued = false;
    isLate = false;
    if (isRequested) {
      requestBatch();
    }
    return CompletableFuture.completedFuture(null);
  }

  private boolean awaitsOtherBuild() {
    return isBuildingContent() && !siblings.leadsBuilds(this);
  }

  /** A rebuild and the id index are excluded, because queries have relied on them. */
  boolean isBuildingContent() {
    return state == State.BUILDING && dependsOnContent;
  }

  long getReadSequence() {
    return Math.max(readSequence, position.updateSequence());
  }

  boolean acceptsOffer() {
    return offer == null && !waiters.hasQuery();
  }

  /** Returns when it takes its offer, if that ends at {@code endSequence}; otherwise null. */
  @Nullable CompletableFuture<Void> findOffer(long endSequence) {
    return offer != null && offer.documents.endSequence == endSequence ? offer.taken : null;
  }

  private void offerBatch(BatchReader reader, CompletableFuture<Batch> read, boolean isOffloaded) {
    List<IndexFeeder> followers =
        siblings.listFollowers(this, position.updateSequence(), reader.getEndSequence());
    if (!followers.isEmpty()) {
      SharedDocuments documents = new SharedDocuments(reader, isOffloaded);
      read.whenComplete((batch, _) -> documents.finishLoad(batch));
      WorkClass workClass = selectWorkClass();
      followers.forEach(follower -> follower.receiveOffer(documents, workClass));
    }
  }

  /** Starts a batch in {@code workClass}, so that the feeder that waits for it is not demoted. */
  private void receiveOffer(SharedDocuments documents, WorkClass workClass) {
    long nowNanos = resources.loop.getNanos();
    offer = new Offer(documents, nowNanos, new CompletableFuture<>());
    deferral.restartInterval(nowNanos);
    documents.loaded.thenRun(
        () -> {
          if (!isFeeding) {
            startBatch();
          }
          CompletableFuture<Void> start = batchStart;
          if (!start.isDone() && workClass != WorkClass.MAINTENANCE) {
            resources.queueTask(workClass).thenRun(() -> start.complete(null));
          }
        });
  }

  private @Nullable SharedDocuments takeOffer() {
    Offer taken = offer;
    offer = null;
    if (taken == null) {
      return null;
    }
    taken.taken.complete(null);
    return taken.documents;
  }

  private boolean needsBatch() {
    return isOpen && !isClosed && !isFeeding && copy.getUpdateSequence() > completeSequence;
  }

  /** Feeds one batch in its turn. The future never fails. */
  private CompletableFuture<Void> startBatch() {
    isFeeding = true;
    batchStart = resources.queueTask(selectWorkClass());
    return handleOutcome(
        batchStart
            .thenCompose(_ -> feedBatch())
            .whenComplete(
                (ignored, failure) -> {
                  isFeeding = false;
                  readSequence = 0;
                  if (failure != null) {
                    takeOffer();
                    waiters.failAll(createUnavailable("cannot read its copy"));
                  } else if (offer != null) {
                    startBatch();
                  } else if (!waiters.isEmpty()
                      || completeSequence < position.updateSequence()
                      || state != State.READY) {
                    // After a complete batch, new changes wait for a query or for the next poll.
                    requestBatch();
                  }
                }));
  }

  /** Lets a queued batch inherit the class of the query that has begun to wait for it. */
  private void expediteBatch() {
    CompletableFuture<Void> start = batchStart;
    if (!start.isDone() && resources.loop.shouldYield()) {
      resources.loop.execute(() -> start.complete(null));
    } else {
      start.complete(null);
    }
  }

  /**
   * Writes cause the batches, so those that a query waits for do not use the share of the queries.
   * A backlog that keeps growing gets a higher class than the bulk writes that cause it.
   */
  private WorkClass selectWorkClass() {
    boolean hasBacklog = state == State.READY && completeSequence < position.updateSequence();
    if (waiters.hasQuery()) {
      return WorkClass.BACKLOG;
    }
    return hasBacklog && (isLate || deferral.isFarBehind(position.updateSequence()))
        ? WorkClass.QUERY
        : WorkClass.MAINTENANCE;
  }

  private CompletableFuture<Void> feedBatch() {
    if (!checkValidity()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> removal = earlyRemoval;
    if (removal != null) {
      earlyRemoval = null;
      return removePurgedAfter(position.updateSequence()).thenRun(() -> removal.complete(null));
    }
    if (consumer.isStalled() || resources.loadedBatchBytes > MAX_LOADED_BYTES) {
      return resources.loop.delay(STALL_RETRY_NANOS);
    }
    if (offer != null && !offer.documents.loaded.isDone()) {
      return offer.documents.loaded;
    }
    CompletableFuture<Void> laggingOffer =
        offer != null || waiters.hasQuery() ? null : siblings.findOffer(position.updateSequence());
    if (laggingOffer != null) {
      // That feeder can share the next batch too, once it has taken the previous one.
      CompletableFuture<Void> start = new CompletableFuture<>();
      batchStart = start;
      laggingOffer
          .thenCompose(_ -> resources.queueTask(selectWorkClass()))
          .thenRun(() -> start.complete(null));
      return start.thenCompose(_ -> feedBatch());
    }
    SharedDocuments shared = takeOffer();
    int sliceDocumentCount = resources.config.maxBatchDocumentCount();
    boolean isOffloaded =
        shared != null
            ? shared.isOffloaded
            : consumer.canAnalyzeAhead()
                && copy.estimateChangeCount(position.updateSequence())
                    >= (long) MIN_OFFLOADED_BACKLOG_SLICE_COUNT * sliceDocumentCount;
    BatchReader reader =
        new BatchReader(
            copy, consumer, sliceDocumentCount * (isOffloaded ? OFFLOADED_SLICE_COUNT : 1), shared);
    CompletableFuture<Batch> read =
        isOffloaded
            ? reader.readBatchOffLoop(position)
            : reader.readBatch(position, maxColdLoadCount);
    readSequence = reader.getEndSequence();
    if (shared == null && !waiters.hasQuery()) {
      offerBatch(reader, read, isOffloaded);
    }
    return read.thenCompose(
        batch -> {
          resources.loadedBatchBytes += batch.sizeBytes();
          return (isOffloaded
                  ? consumer
                      .analyzeAhead(batch, sliceDocumentCount)
                      .thenCompose(slices -> applySlices(slices, reader.isComplete()))
                  : applyBatch(batch, reader.isComplete()))
              .whenComplete((_, _) -> resources.loadedBatchBytes -= batch.sizeBytes());
        });
  }

  /** Each slice waits for its turn, so a query that begins to wait lends it its class. */
  private CompletableFuture<Void> applySlices(List<Batch> slices, boolean isComplete) {
    batchStart = resources.queueTask(selectWorkClass());
    return batchStart
        .thenCompose(_ -> applyBatch(slices.getFirst(), isComplete && slices.size() == 1))
        .thenCompose(
            _ ->
                slices.size() > 1 && position.equals(slices.getFirst().position())
                    ? applySlices(slices.subList(1, slices.size()), isComplete)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> applyBatch(Batch batch, boolean isComplete) {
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
        .thenAccept(
            appliedPosition -> {
              position = appliedPosition;
              if (isComplete && position.equals(batch.position()) && checkValidity()) {
                boolean endsBuild = isBuildingContent();
                state = State.READY;
                lacksLiveDocuments = false;
                completeSequence = position.updateSequence();
                waiters.completeThrough(completeSequence);
                if (endsBuild) {
                  siblings.resumeBuilds();
                }
              }
            });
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
    takeOffer();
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

  private DatabaseException createUnavailable(String reason) {
    return DatabaseException.createUnavailable(checkpoint + " " + reason);
  }
}
