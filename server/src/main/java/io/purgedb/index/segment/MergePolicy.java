package io.purgedb.index.segment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Selects the segments of the next merge. */
final class MergePolicy {
  private static final int MAX_INPUT_COUNT = 16;

  /** Segments are of similar size if their live counts differ by at most this factor. */
  private static final double MAX_SIZE_RATIO = 2.5;

  /** Up to this size, a segment of a text index may hold all of its documents. */
  static final int LARGE_DOCUMENT_COUNT = 1 << 20;

  private static final int MIN_LARGE_SEGMENT_COUNT = 4;

  private MergePolicy() {}

  /**
   * A large text index keeps several segments, so that an erasure pass writes each over the file of
   * the previous one, and an order rewrites less. See journal/index-density.md.
   */
  private static int computeMaxDocumentCount(List<Segment> segments) {
    long liveCount = 0;
    for (Segment segment : segments) {
      liveCount += segment.liveCount;
    }
    return segments.isEmpty() || !segments.getFirst().hasPositions
        ? PartSet.MAX_PART_DOCUMENT_COUNT
        : Math.clamp(
            liveCount / MIN_LARGE_SEGMENT_COUNT,
            LARGE_DOCUMENT_COUNT,
            PartSet.MAX_PART_DOCUMENT_COUNT);
  }

  /**
   * Returns, by priority: the segments that need erasure, the smallest segments up to a run of
   * {@code mergeFactor} or more of similar size, those that are mostly dead, or none.
   */
  static List<Segment> selectInputs(List<Segment> segments, int mergeFactor) {
    List<Segment> sorted = new ArrayList<>(segments);
    sorted.sort(Comparator.comparingInt(segment -> segment.liveCount));
    int maxCount = computeMaxDocumentCount(segments);
    List<Segment> inputs =
        limitInputs(maxCount, sorted.stream().filter(next -> next.needsErasure).toList());
    int mergeableCount = countMergeable(segments);
    for (int end = mergeFactor; inputs.isEmpty() && end <= mergeableCount; end++) {
      int smallestCount = Math.max(1, sorted.get(end - mergeFactor).liveCount);
      if (sorted.get(end - 1).liveCount <= smallestCount * MAX_SIZE_RATIO) {
        List<Segment> candidates =
            limitInputs(
                maxCount,
                sorted.subList(0, mergeableCount).stream()
                    .takeWhile(segment -> segment.liveCount <= smallestCount * MAX_SIZE_RATIO)
                    .toList());
        inputs = candidates.size() > 1 ? candidates : inputs;
      }
    }
    return inputs.isEmpty()
        ? limitInputs(maxCount, sorted.stream().filter(MergePolicy::isMostlyDead).toList())
        : inputs;
  }

  /**
   * Counts the segments of at most half the maximum size. Only dead documents start a merge of
   * others.
   */
  static int countMergeable(List<Segment> segments) {
    int maxCount = computeMaxDocumentCount(segments);
    int count = 0;
    for (Segment segment : segments) {
      count += segment.liveCount <= maxCount / 2 ? 1 : 0;
    }
    return count;
  }

  private static boolean isMostlyDead(Segment segment) {
    return segment.liveCount == 0 || segment.liveCount < segment.documentCount / 3;
  }

  private static List<Segment> limitInputs(int maxCount, List<Segment> candidates) {
    List<Segment> inputs = new ArrayList<>();
    int liveCount = 0;
    for (Segment segment : candidates) {
      liveCount += segment.liveCount;
      if (inputs.size() == MAX_INPUT_COUNT || (liveCount > maxCount && !inputs.isEmpty())) {
        break;
      }
      inputs.add(segment);
    }
    return inputs;
  }
}
