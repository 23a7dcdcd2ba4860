package io.purgedb.index.feed;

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
public final class CopyFeeders {
  final @Nullable SegmentPeers peers;

  private final List<IndexFeeder> feeders = new ArrayList<>();
  private @Nullable IndexFeeder leadingBuild;

  /** With null {@code peers}, the feeders import no segment. */
  public CopyFeeders(@Nullable SegmentPeers peers) {
    this.peers = peers;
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
