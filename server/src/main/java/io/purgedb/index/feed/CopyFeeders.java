package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.Document;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The feeders of one copy that read each record once for all of them. Whichever reads a background
 * batch offers its documents to those that have come as far, and reads the next one when they have
 * taken them. See journal/shared-index-reads.md.
 */
public final class CopyFeeders implements ShardStore.WriteListener {
  /**
   * Indexes that lag further read their documents back, which then costs less than retaining them.
   */
  private static final int MAX_RETAINED_BATCH_COUNT = 8;

  final @Nullable SegmentPeers peers;
  final WrittenDocuments writtenDocuments;

  private final IndexResources resources;
  private final List<IndexFeeder> feeders = new ArrayList<>();
  private @Nullable IndexFeeder leadingBuild;
  private int bulkWriteCount;

  /** The lowest position of the indexes that are ready, as of their last batch. */
  private long readySequence;

  /** With null {@code peers}, the feeders import no segment. */
  public CopyFeeders(IndexResources resources, @Nullable SegmentPeers peers) {
    this.resources = resources;
    this.peers = peers;
    writtenDocuments = new WrittenDocuments(resources);
  }

  /**
   * Takes a document that the copy has just stored. Bulk writes start a batch as soon as they fill
   * one, because they rarely update a document twice. Other writes wait for a batch so long that
   * the garbage collector would spend what their reads cost.
   */
  @Override
  public void handleWrite(long sequence, Document document) {
    if (resources.loop.getWorkClass() != WorkClass.BULK) {
      return;
    }
    int batchDocumentCount = BatchRunner.getOffloadedDocumentCount(resources.config);
    if (sequence - readySequence <= (long) MAX_RETAINED_BATCH_COUNT * batchDocumentCount) {
      writtenDocuments.offerDocument(sequence, document);
    }
    if (++bulkWriteCount >= batchDocumentCount) {
      bulkWriteCount = 0;
      feeders.forEach(feeder -> feeder.batches.requestBulkBatch());
    }
  }

  /** Lets the feeders await the end of a record transfer, which their next poll may follow. */
  @Override
  public void handleRecords() {
    feeders.forEach(feeder -> feeder.batches.requestBatch());
  }

  /** Drops the written documents that every index has passed. A build is hours behind them. */
  void releaseWrittenDocuments() {
    long sequence = Long.MAX_VALUE;
    for (IndexFeeder feeder : feeders) {
      if (feeder.getState() == IndexStatus.State.READY) {
        sequence = Math.min(sequence, feeder.getPosition().updateSequence());
      }
    }
    readySequence = sequence;
    writtenDocuments.removeThrough(sequence);
  }

  void addFeeder(IndexFeeder feeder) {
    feeders.add(feeder);
  }

  void removeFeeder(IndexFeeder feeder) {
    feeders.remove(feeder);
    leadingBuild = feeder.equals(leadingBuild) ? null : leadingBuild;
  }

  /** Returns the feeders, except {@code reader}, whose next batch starts in a range of changes. */
  List<IndexFeeder> listFollowers(IndexFeeder reader, long startSequence, long endSequence) {
    List<IndexFeeder> followers = new ArrayList<>(0);
    for (IndexFeeder feeder : feeders) {
      long sequence = feeder.batches.getReadSequence();
      if (!feeder.equals(reader)
          && sequence >= startSequence
          && sequence < endSequence
          && feeder.batches.acceptsOffer()) {
        followers.add(feeder);
      }
    }
    return followers;
  }

  /** Returns {@link BatchScheduler#findOffer} of any feeder. */
  @Nullable CompletableFuture<Void> findOffer(long endSequence) {
    for (IndexFeeder feeder : feeders) {
      CompletableFuture<Void> taken = feeder.batches.findOffer(endSequence);
      if (taken != null) {
        return taken;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code feeder} may read for its build. One build does so until it ends, and the
   * others advance only with its batches. Builds therefore finish one after another.
   */
  boolean leadsBuilds(IndexFeeder feeder) {
    return feeder.equals(findLeadingBuild());
  }

  /** Returns the changes that the leading build has left, if {@code feeder} depends on it. */
  long estimateAwaitedCount(IndexFeeder feeder) {
    IndexFeeder leader = leadingBuild;
    return leader != null
            && leader.isBuildingContent()
            && feeder.isBuildingContent()
            && !leader.equals(feeder)
        ? leader.estimatePendingCount()
        : 0;
  }

  void resumeBuilds() {
    IndexFeeder feeder = findLeadingBuild();
    if (feeder != null) {
      feeder.batches.requestBatch();
    }
  }

  /** The next is the one that is furthest behind, because it passes all the others. */
  private @Nullable IndexFeeder findLeadingBuild() {
    if (leadingBuild == null || !leadingBuild.isBuildingContent()) {
      leadingBuild =
          feeders.stream()
              .filter(IndexFeeder::isBuildingContent)
              .min(Comparator.comparingLong(feeder -> feeder.batches.getReadSequence()))
              .orElse(null);
    }
    return leadingBuild;
  }
}
