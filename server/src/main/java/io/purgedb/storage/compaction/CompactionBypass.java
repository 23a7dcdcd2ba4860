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

  /**
   * The least obsolete share for which the last segment is padded. It exceeds a round's commits.
   */
  private static final double MIN_PADDING_GAIN_SHARE = 0.25;

  private final Log log;
  private final LogSegmentFiles files;
  private final StoreState state;

  /** The base positions of the segments that overlap a record without space. */
  private final LongSet blockedPositions = new LongOpenHashSet();

  /** The free space that did not hold the last header file, or 0. */
  private long insufficientFreeBytes;

  /** The obsolete bytes of the candidates that the latest selection left. */
  private long remainingGainBytes;

  CompactionBypass(Log log, StoreState state) {
    this.log = log;
    this.files = log.getFiles();
    this.state = state;
  }

  /** Returns a segment for whose live records and header file there is space, if any. */
  CompletableFuture<Optional<SegmentRange>> selectSegment() {
    return selectCompleteSegment()
        .thenCompose(
            segment ->
                segment.isEmpty() && shouldPadLastSegment()
                    ? log.padBeyond(files.getSegment(log.getEndPosition()).endPosition())
                        .thenCompose(_ -> selectCompleteSegment())
                    : completedFuture(segment));
  }

  /** Returns whether a full disk is about to refuse small order records. */
  boolean lacksOrderSpace() {
    return files.isExhausted(
        SpaceTier.PRIORITY_RECORDS, log.getEndPosition() + files.getMinCapacityBytes() / 8);
  }

  /** Returns whether the freed file may give its space to later header files. */
  boolean keepsHeaderSpace() {
    long segmentBytes = files.getLargestCapacityBytes();
    return !files.isBlockedByLargeRecord()
        || remainingGainBytes >= segmentBytes / 2
        || files.hasReadySpace(SpaceTier.PRIORITY_RECORDS, log.getEndPosition() + segmentBytes);
  }

  /** Only a complete segment can be stripped, and refused records would never complete the last. */
  private boolean shouldPadLastSegment() {
    long endPosition = log.getEndPosition();
    if (!files.isBlockedByLargeRecord()
        || !lacksOrderSpace()
        || !files.hasReadySpace(SpaceTier.COMPACTION, endPosition)) {
      return false;
    }
    SegmentRange last = files.getSegment(endPosition);
    double headerBytes =
        SegmentSelector.computeHeaderShare(files.listSegments(endPosition)) * last.storedBytes();
    return endPosition - last.basePosition() - countLiveBytes(last)
            >= MIN_PADDING_GAIN_SHARE * last.storedBytes()
        && last.basePosition() >= files.getBlockedEndPosition()
        && files.getFreeBytes() > Math.max(insufficientFreeBytes, (long) (2 * headerBytes))
        && files.hasReadySpace(SpaceTier.COMPACTION, last.endPosition() + computeCopyBytes(last));
  }

  private CompletableFuture<Optional<SegmentRange>> selectCompleteSegment() {
    List<SegmentRange> segments = files.listSegments(log.getSyncedPosition());
    double maxLiveShare = 1 - SegmentSelector.computeHeaderShare(segments) - MIN_GAIN_SHARE;
    List<SegmentRange> candidates =
        segments.stream()
            .skip(1)
            .filter(each -> each.basePosition() >= files.getBlockedEndPosition())
            .filter(each -> !each.isStripped() && !blockedPositions.contains(each.basePosition()))
            .filter(each -> countLiveBytes(each) <= maxLiveShare * each.storedBytes())
            .toList();
    Optional<SegmentRange> best =
        candidates.stream().min(Comparator.comparingLong(this::countLiveBytes));
    if (best.isEmpty()) {
      return completedFuture(best);
    }
    long copyBytes = computeCopyBytes(best.get());
    long gainBytes =
        candidates.stream().mapToLong(each -> each.storedBytes() - countLiveBytes(each)).sum();
    remainingGainBytes = gainBytes - best.get().storedBytes() + countLiveBytes(best.get());
    // The tiers leave one segment less behind a large record, which pays for the deleted one.
    boolean acceptsHalfGain =
        files.isBlockedByLargeRecord()
            && files.getFreeBytes()
                <= Math.max(insufficientFreeBytes, files.getLargestCapacityBytes() / 8);
    return log.releaseSpaceForHeaders(copyBytes, acceptsHalfGain ? 2 * gainBytes : gainBytes)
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

  /** The margin holds the padding of the round's commits. */
  private long computeCopyBytes(SegmentRange segment) {
    return countLiveBytes(segment) + segment.storedBytes() / 8;
  }

  private long countLiveBytes(SegmentRange segment) {
    return state.liveBytes.countLiveBytes(segment.basePosition(), segment.endPosition());
  }
}
