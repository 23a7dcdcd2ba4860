package io.purgedb.index.segment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Selects the segments of the next merge. */
final class MergePolicy {
  private static final int MAX_INPUT_COUNT = 16;

  /** Segments are of similar size if their live counts differ by at most this factor. */
  private static final double MAX_SIZE_RATIO = 2.5;

  private MergePolicy() {}

  /**
   * Returns, by priority: the segments that need erasure, the smallest segments up to a run of
   * {@code mergeFactor} or more of similar size, those that are mostly dead, or none.
   */
  static List<Segment> selectInputs(List<Segment> segments, int mergeFactor) {
    List<Segment> sorted = new ArrayList<>(segments);
    sorted.sort(Comparator.comparingInt(segment -> segment.liveCount));
    List<Segment> inputs = limitInputs(sorted.stream().filter(next -> next.needsErasure).toList());
    int mergeableCount = countMergeable(segments);
    for (int end = mergeFactor; inputs.isEmpty() && end <= mergeableCount; end++) {
      int smallestCount = Math.max(1, sorted.get(end - mergeFactor).liveCount);
      if (sorted.get(end - 1).liveCount <= smallestCount * MAX_SIZE_RATIO) {
        List<Segment> candidates =
            limitInputs(
                sorted.subList(0, mergeableCount).stream()
                    .takeWhile(segment -> segment.liveCount <= smallestCount * MAX_SIZE_RATIO)
                    .toList());
        inputs = candidates.size() > 1 ? candidates : inputs;
      }
    }
    return inputs.isEmpty()
        ? limitInputs(sorted.stream().filter(MergePolicy::isMostlyDead).toList())
        : inputs;
  }

  /**
   * Counts the segments of at most half the maximum size. Only dead documents start a merge of
   * others.
   */
  static int countMergeable(List<Segment> segments) {
    int count = 0;
    for (Segment segment : segments) {
      count += segment.liveCount <= PartSet.MAX_PART_DOCUMENT_COUNT / 2 ? 1 : 0;
    }
    return count;
  }

  private static boolean isMostlyDead(Segment segment) {
    return segment.liveCount == 0 || segment.liveCount < segment.documentCount / 3;
  }

  private static List<Segment> limitInputs(List<Segment> candidates) {
    List<Segment> inputs = new ArrayList<>();
    int liveCount = 0;
    for (Segment segment : candidates) {
      liveCount += segment.liveCount;
      if (inputs.size() == MAX_INPUT_COUNT || liveCount > PartSet.MAX_PART_DOCUMENT_COUNT) {
        break;
      }
      inputs.add(segment);
    }
    return inputs;
  }
}
