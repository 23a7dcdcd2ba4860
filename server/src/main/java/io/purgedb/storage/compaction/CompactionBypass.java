package io.purgedb.storage.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.SegmentRange;
import io.purgedb.storage.log.SpaceTier;
import io.purgedb.storage.state.StoreState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses the segments to strip while a full disk has no space to copy the first record of the log.
 * They become ready space, until that record fits.
 */
final class CompactionBypass {
  /** The least share of a segment that its round must free. */
  private static final double MIN_GAIN_SHARE = 0.125;

  private final Log log;
  private final LogSegmentFiles files;
  private final StoreState state;

  /** The base positions of the segments that overlap a record without space. */
  private final LongSet blockedPositions = new LongOpenHashSet();

  /** The free space that did not hold the last header file, or 0. */
  private long insufficientFreeBytes;

  CompactionBypass(Log log, StoreState state) {
    this.log = log;
    this.files = log.getFiles();
    this.state = state;
  }

  /** Returns a segment for whose live records and header file there is space, if any. */
  CompletableFuture<Optional<SegmentRange>> selectSegment() {
    List<SegmentRange> segments = files.listSegments(log.getSyncedPosition());
    double maxLiveShare = 1 - SegmentSelector.computeHeaderShare(segments) - MIN_GAIN_SHARE;
    List<SegmentRange> candidates =
        segments.stream()
            .skip(1)
            .filter(each -> !each.isStripped() && !blockedPositions.contains(each.basePosition()))
            .filter(each -> countLiveBytes(each) <= maxLiveShare * each.storedBytes())
            .toList();
    Optional<SegmentRange> best =
        candidates.stream().min(Comparator.comparingLong(this::countLiveBytes));
    if (best.isEmpty()) {
      return completedFuture(best);
    }
    // The margin holds the padding of the round's commits.
    long copyBytes = countLiveBytes(best.get()) + best.get().storedBytes() / 8;
    long gainBytes =
        candidates.stream().mapToLong(each -> each.storedBytes() - countLiveBytes(each)).sum();
    return log.releaseSpaceForHeaders(copyBytes, gainBytes)
        .thenApply(
            _ ->
                best.filter(
                    _ ->
                        files.getFreeBytes() > insufficientFreeBytes
                            && files.hasReadySpace(
                                SpaceTier.COMPACTION, log.getEndPosition() + copyBytes)));
  }

  void recordBlockedSegment(SegmentRange segment) {
    blockedPositions.add(segment.basePosition());
  }

  /** Follows the attempt to strip {@code segment}. */
  void recordResult(SegmentRange segment) {
    insufficientFreeBytes =
        files.getView().isStripped(segment.basePosition()) ? 0 : files.getFreeBytes();
  }

  /** Follows each move of the start of the log. */
  void resetState() {
    blockedPositions.clear();
    insufficientFreeBytes = 0;
  }

  private long countLiveBytes(SegmentRange segment) {
    return state.liveBytes.countLiveBytes(segment.basePosition(), segment.endPosition());
  }
}
