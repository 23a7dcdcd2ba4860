package io.purgedb.index.feed;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.feed.SegmentProtocol.OpenRequest;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.TransferLimits;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one copy's index takes the documents that arrived by record transfer as a peer's
 * segment. The feeder then scans the same changes, and indexes only those that the segment lacks,
 * so a failed import costs only time. See journal/segment-transfer.md.
 */
final class SegmentImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentImporter.class);
  private static final long RECORD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final IndexResources resources;
  private final TransferLimits limits;
  private final IndexFeeder feeder;
  private final IndexMember member;
  private final ShardStore copy;
  private final OpenRequest request;
  private final @Nullable SegmentPeers peers;

  /** The changes up to it have had their import, successful or not. */
  private long attemptedSequence;

  private boolean isRunning;

  SegmentImporter(
      IndexResources resources,
      IndexFeeder feeder,
      IndexMember member,
      long indexId,
      Analyzer analyzer,
      @Nullable SegmentPeers peers) {
    this.resources = resources;
    this.limits = resources.transferLimits;
    this.feeder = feeder;
    this.member = member;
    this.copy = member.copy;
    this.peers = peers;
    request =
        new OpenRequest(
            copy.getShard(), indexId, analyzer.getTermVersion(), Segment.getVersion(analyzer));
  }

  /** The feeder must take no batch meanwhile. */
  boolean isRunning() {
    return isRunning;
  }

  /** A rebuild trusts no peer, because the defect that caused it may have come from there. */
  boolean isDue() {
    long sequence = member.position.updateSequence();
    return peers != null
        && sequence >= attemptedSequence
        && sequence < peers.getTransferredSequence(copy)
        && feeder.getState() != State.REBUILDING
        && (countChanges() >= limits.minDocumentCount() || shouldAwaitRecords());
  }

  private long countChanges() {
    return copy.estimateChangeCount(member.position.updateSequence());
  }

  /** Each import makes its source read its segments, so one large import beats several. */
  private boolean shouldAwaitRecords() {
    return Objects.requireNonNull(peers).isReceivingRecords(copy)
        && countChanges() < limits.maxDocumentCount()
        && feeder.waiters.isEmpty()
        && feeder.isOpen();
  }

  /**
   * Waits for the further records and for its turn, and then tries the peers. The result completes
   * within {@link TransferLimits#maxDurationNanos} and the installation, as erasure passes wait for
   * it.
   */
  CompletableFuture<Void> importSegment() {
    isRunning = true;
    long deadlineNanos = resources.loop.getNanos() + limits.maxDurationNanos();
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<Void> result =
        turn.thenCompose(_ -> resources.queueTask(WorkClass.CATCH_UP))
            .thenCompose(_ -> tryNextSource(listSourceNodeIds(), deadlineNanos))
            .whenComplete((_, _) -> isRunning = false);
    resources.loop.schedule(limits.maxDurationNanos(), () -> turn.complete(null));
    awaitRecords(deadlineNanos - limits.maxDurationNanos() / 2)
        .thenRun(
            () ->
                resources.imports.submitTask(
                    () -> {
                      turn.complete(null);
                      return result;
                    }));
    return result;
  }

  private CompletableFuture<Void> awaitRecords(long deadlineNanos) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    pollRecords(deadlineNanos, result);
    return result;
  }

  private void pollRecords(long deadlineNanos, CompletableFuture<Void> result) {
    if (shouldAwaitRecords() && resources.loop.getNanos() - deadlineNanos < 0) {
      resources.loop.schedule(
          WorkClass.CATCH_UP, RECORD_POLL_NANOS, () -> pollRecords(deadlineNanos, result));
    } else {
      result.complete(null);
    }
  }

  /** The peers take turns, and none is asked for a few changes. */
  private List<Integer> listSourceNodeIds() {
    if (countChanges() < limits.minDocumentCount()) {
      return List.of();
    }
    List<Integer> nodeIds = new ArrayList<>(Objects.requireNonNull(peers).listSourceNodeIds(copy));
    Collections.rotate(nodeIds, resources.importCount++);
    return nodeIds;
  }

  private CompletableFuture<Void> tryNextSource(List<Integer> nodeIds, long deadlineNanos) {
    attemptedSequence = copy.getUpdateSequence();
    if (nodeIds.isEmpty() || !feeder.checkValidity()) {
      return CompletableFuture.completedFuture(null);
    }
    SegmentFetch fetch =
        new SegmentFetch(
            resources,
            feeder,
            member,
            Objects.requireNonNull(peers).getRpc(),
            nodeIds.getFirst(),
            request,
            deadlineNanos);
    return fetch
        .start()
        .thenAccept(
            documentCount -> {
              attemptedSequence = fetch.getScannedSequence();
              resources.importedDocumentCount += documentCount;
            })
        .exceptionallyCompose(
            failure -> {
              Throwable cause = DatabaseException.unwrap(failure);
              if (!(cause instanceof IOException || cause instanceof DatabaseException)) {
                return CompletableFuture.failedFuture(cause);
              }
              LOGGER.info(
                  "Index {} of shard {} got no segment from node {}: {}",
                  request.indexId(),
                  request.shard(),
                  nodeIds.getFirst(),
                  cause.getMessage());
              return tryNextSource(nodeIds.subList(1, nodeIds.size()), deadlineNanos);
            });
  }
}
