package io.purgedb.index.feed;

import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when, and in which work class, one copy's index reads its next batch. Without queries it
 * reads rarely, so that one batch covers all the updates of a frequently updated document. It
 * shares such batches with the copy's other feeders ({@link CopyFeeders}).
 */
final class BatchScheduler {
  private static final int MAX_LOADED_BYTES = 16 << 20;
  private static final int MAX_CONSECUTIVE_BATCH_COUNT = 512;
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_OFFER_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STALL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Documents for the next batch. {@code taken} completes once they are used or discarded. */
  private record Offer(
      SharedDocuments documents, long offeredAtNanos, CompletableFuture<Void> taken) {}

  private final IndexResources resources;
  private final IndexFeeder feeder;
  private final IndexMember member;
  private final CopyFeeders siblings;
  private final SegmentImporter importer;
  private final BatchDeferral deferral;
  private final BatchRunner runner;
  private @Nullable Offer offer;
  private boolean isFeeding;
  private boolean hasBulkWrites;

  /** The end of the running batch, once its read has started. */
  private long readSequence;

  /** Completes when the latest batch, or its next slice, starts. */
  private CompletableFuture<Void> batchStart = CompletableFuture.completedFuture(null);

  /** Whether background batches are queued or running, and whether another one should follow. */
  private boolean isQueued;

  private boolean isBatchRequested;

  /** Whether the running background batches were queued for so long that the worker is behind. */
  private boolean isLate;

  /** A call of {@link #removePurgedAhead} that waits for the running batch. */
  private @Nullable CompletableFuture<Void> earlyRemoval;

  BatchScheduler(
      IndexResources resources,
      IndexFeeder feeder,
      IndexMember member,
      CopyFeeders siblings,
      SegmentImporter importer) {
    this.resources = resources;
    this.feeder = feeder;
    this.member = member;
    this.siblings = siblings;
    this.importer = importer;
    deferral = new BatchDeferral(resources, member.copy, member.isQueried());
    runner =
        new BatchRunner(
            resources, feeder, member.copy, member, siblings.writtenDocuments, this::queueStart);
  }

  /**
   * Removes the documents with a purge that the scan has not reached, before the next batch. The
   * scan adds what remains of them. The result does not complete if no batch follows.
   */
  CompletableFuture<Void> removePurgedAhead() {
    earlyRemoval = earlyRemoval == null ? new CompletableFuture<>() : earlyRemoval;
    return earlyRemoval;
  }

  void pollWork(long nowNanos) {
    if (offer != null && nowNanos - offer.offeredAtNanos >= MAX_OFFER_AGE_NANOS) {
      takeOffer();
    }
    if (deferral.pollInterval(nowNanos)
        || feeder.getState() != State.READY
        || !feeder.waiters.isEmpty()
        || (needsBatch() && !deferral.canDeferChanges(getSequence()))) {
      requestBatch();
    }
  }

  long startBacklog() {
    long backlogBytes = deferral.estimateExcessBytes(getSequence());
    if (backlogBytes > 0) {
      requestBatch();
    }
    return backlogBytes;
  }

  /** Lets a queued batch inherit the class of the query that has begun to wait for it. */
  void requestBatchForQuery(long nowNanos) {
    if (member.isQueried()) {
      // While queries keep the index current, no background batch gets ahead of them.
      deferral.restartInterval(nowNanos);
    }
    requestBatch();
    CompletableFuture<Void> start = batchStart;
    if (!start.isDone() && resources.loop.shouldYield()) {
      resources.loop.execute(() -> start.complete(null));
    } else {
      start.complete(null);
    }
  }

  /** Requests a batch for bulk writes, which another thread analyzes. It starts in a later task. */
  void requestBulkBatch() {
    if (feeder.getState() == State.READY) {
      hasBulkWrites = true;
      requestBatch();
    }
  }

  void requestBatch() {
    if (!needsBatch()) {
      return;
    }
    if (!feeder.waiters.isEmpty()) {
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
            return runBackgroundBatches(
                feeder.getState() == State.READY ? MAX_CONSECUTIVE_BATCH_COUNT : 1);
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
    return feeder.isBuildingContent() && !importer.isDue() && !siblings.leadsBuilds(feeder);
  }

  private long getSequence() {
    return feeder.getPosition().updateSequence();
  }

  long getReadSequence() {
    return Math.max(readSequence, getSequence());
  }

  boolean acceptsOffer() {
    return offer == null
        && !feeder.waiters.hasQuery()
        && !importer.isDue()
        && !importer.isRunning();
  }

  /** Returns when it takes its offer, if that ends at {@code endSequence}; otherwise null. */
  @Nullable CompletableFuture<Void> findOffer(long endSequence) {
    return offer != null && offer.documents.endSequence == endSequence ? offer.taken : null;
  }

  private void offerBatch(BatchRunner.Read read) {
    List<IndexFeeder> followers =
        siblings.listFollowers(feeder, getSequence(), read.reader().getEndSequence());
    if (!followers.isEmpty()) {
      SharedDocuments documents = new SharedDocuments(read.reader(), read.isOffloaded());
      read.batch().whenComplete((batch, _) -> documents.finishLoad(batch));
      WorkClass workClass = selectWorkClass();
      followers.forEach(follower -> follower.batches.receiveOffer(documents, workClass));
    }
  }

  /** Starts a batch in {@code workClass}, so that the feeder that waits for it is not demoted. */
  private void receiveOffer(SharedDocuments documents, WorkClass workClass) {
    long nowNanos = resources.loop.getNanos();
    offer = new Offer(documents, nowNanos, new CompletableFuture<>());
    deferral.restartInterval(nowNanos);
    documents.loaded.thenRun(
        () -> {
          if (!isFeeding && !importer.isRunning()) {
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
    return feeder.isOpen() && !isFeeding && !importer.isRunning() && feeder.hasChanges();
  }

  /** A query that begins to wait lends its class to the batch or slice that awaits the result. */
  private CompletableFuture<Void> queueStart() {
    batchStart = resources.queueTask(selectWorkClass());
    return batchStart;
  }

  /** Feeds one batch in its turn. The future never fails. */
  private CompletableFuture<Void> startBatch() {
    isFeeding = true;
    return feeder.handleOutcome(
        queueStart()
            .thenCompose(_ -> feedBatch())
            .whenComplete(
                (ignored, failure) -> {
                  isFeeding = false;
                  readSequence = 0;
                  if (failure != null) {
                    takeOffer();
                    feeder.waiters.failAll(feeder.createUnavailable("cannot read its copy"));
                  } else if (offer != null) {
                    startBatch();
                  } else if (!feeder.waiters.isEmpty()
                      || feeder.hasIncompleteBatch()
                      || hasBulkWrites
                      || feeder.getState() != State.READY) {
                    // After a complete batch, new changes wait for a query or for the next poll.
                    requestBatch();
                  }
                }));
  }

  /**
   * Writes cause the batches, so those that a query waits for do not use the share of the queries.
   * A backlog that keeps growing gets a higher class than the bulk writes that cause it.
   */
  private WorkClass selectWorkClass() {
    if (feeder.waiters.hasQuery()) {
      return WorkClass.BACKLOG;
    }
    boolean hasBacklog = feeder.getState() == State.READY && feeder.hasIncompleteBatch();
    return hasBacklog && (isLate || deferral.isFarBehind(getSequence()))
        ? WorkClass.QUERY
        : hasBulkWrites ? WorkClass.BULK : WorkClass.MAINTENANCE;
  }

  private CompletableFuture<Void> feedBatch() {
    if (!feeder.checkValidity()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> removal = earlyRemoval;
    if (removal != null) {
      earlyRemoval = null;
      return runner.removePurgedAfter(getSequence()).thenRun(() -> removal.complete(null));
    }
    if (member.isStalled() || resources.loadedBatchBytes > MAX_LOADED_BYTES) {
      return resources.loop.delay(STALL_RETRY_NANOS);
    }
    if (importer.isDue()) {
      takeOffer();
      // An import takes seconds, so it does not count against the limit of background batches.
      feeder.handleOutcome(importer.importSegment()).thenRun(this::requestBatch);
      return CompletableFuture.completedFuture(null);
    }
    if (offer != null && !offer.documents.loaded.isDone()) {
      return offer.documents.loaded;
    }
    CompletableFuture<Void> laggingOffer =
        offer != null || feeder.waiters.hasQuery() ? null : siblings.findOffer(getSequence());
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
    BatchRunner.Read read = runner.startRead(shared, hasBulkWrites && !feeder.waiters.hasQuery());
    hasBulkWrites &= !read.reader().isComplete();
    readSequence = read.reader().getEndSequence();
    if (shared == null && !feeder.waiters.hasQuery()) {
      offerBatch(read);
    }
    return runner.applyRead(read);
  }

  void close() {
    takeOffer();
  }
}
