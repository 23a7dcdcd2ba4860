package io.purgedb.storage.compaction;

import io.purgedb.storage.log.SegmentRange;
import io.purgedb.storage.table.LiveByteMap;
import java.util.List;

/**
 * Chooses the round that frees the most bytes for each copied one. Freed bytes are weighted by the
 * square root of their age, because the live records of a new segment are likely to be superseded
 * soon. See journal/selective-compaction.md.
 */
final class SegmentSelector {
  /** The assumed size of a header file, relative to its segment, while the log has none. */
  private static final double DEFAULT_HEADER_SHARE = 0.05;

  sealed interface Selection {}

  /** Moves the start of the log, to at most {@code endPosition}. */
  record Prefix(long endPosition) implements Selection {}

  /** Replaces {@code segment} by its headers. */
  record Single(SegmentRange segment) implements Selection {}

  private SegmentSelector() {}

  /** {@code segments} are those of the log that end before {@code syncedPosition}. */
  static Selection selectRound(
      List<SegmentRange> segments, LiveByteMap liveBytes, long syncedPosition) {
    double headerShare = computeHeaderShare(segments);
    Selection best = new Prefix(Long.MAX_VALUE);
    double bestScore = 0;
    double prefixGain = 0;
    long prefixLiveBytes = 0;
    for (int index = 0; index < segments.size(); index++) {
      SegmentRange segment = segments.get(index);
      double weight = Math.sqrt((double) (syncedPosition - segment.basePosition()));
      long segmentLiveBytes =
          liveBytes.countLiveBytes(segment.basePosition(), segment.endPosition());
      prefixGain += weight * (segment.storedBytes() - segmentLiveBytes);
      prefixLiveBytes += segmentLiveBytes;
      double prefixScore = prefixGain / (prefixLiveBytes + 1);
      if (prefixScore > bestScore) {
        bestScore = prefixScore;
        best = new Prefix(segment.endPosition());
      }
      double score =
          weight
              * (segment.storedBytes() * (1 - headerShare) - segmentLiveBytes)
              / (segmentLiveBytes + 1);
      if (score > bestScore && index > 0 && !segment.isStripped()) {
        bestScore = score;
        best = new Single(segment);
      }
    }
    return best;
  }

  static double computeHeaderShare(List<SegmentRange> segments) {
    return segments.stream()
        .filter(SegmentRange::isStripped)
        .mapToDouble(
            each -> (double) each.storedBytes() / (each.endPosition() - each.basePosition()))
        .average()
        .orElse(DEFAULT_HEADER_SHARE);
  }
}
