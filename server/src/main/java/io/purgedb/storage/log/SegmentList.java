package io.purgedb.storage.log;

import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.io.FileHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a log by their state. It accesses no file.
 *
 * <p>A segment before the start of the log is <em>retired</em>. One whose range a {@link
 * HeaderFile} has taken over is <em>replaced</em>. The files of both are <em>free</em> until they
 * are reused or deleted, which happens in the order in which they became free. So the commits that
 * overwrite a retired segment have overwritten every replaced segment before it.
 */
final class SegmentList {
  /** The fence of all retired segments. Each replaced one has its own. */
  final OverwriteFence retiredFence = new OverwriteFence();

  private final long salt;
  private final List<LogSegment> segments;

  /** These two lists have those that may hold records, whether or not their files are reused. */
  private final List<LogSegment> retiredSegments = new ArrayList<>();

  private final List<FencedSegment> replacedSegments = new ArrayList<>();
  private final ArrayDeque<FencedSegment> freeSegments = new ArrayDeque<>();

  /** The stripped segments that no link reaches any more, until their files are erased. */
  private final List<LogSegment> unreachableSegments = new ArrayList<>();

  /** A key that is destroyed in the files stays here while tasks may read its segment. */
  private LogKeys keys;

  private SegmentView view;
  private long startPosition;
  private long largestCapacityBytes;
  private long strippedBytes;
  private long sizeBytes;

  SegmentList(List<LogSegment> segments, long salt, LogKeys keys, long startPosition) {
    this.segments = new ArrayList<>(segments);
    this.salt = salt;
    this.keys = keys;
    this.startPosition = startPosition;
    view = new SegmentView(segments, 0, List.of(), retiredFence, salt, keys);
  }

  SegmentView getView() {
    return view;
  }

  long getStartPosition() {
    return startPosition;
  }

  /** Ignores stripped segments. */
  long getLargestCapacityBytes() {
    return largestCapacityBytes;
  }

  /** Returns the number of positions from the start that take no space in a file. */
  long getStrippedBytes() {
    return strippedBytes;
  }

  /** Returns the size of the segments that are neither retired nor replaced. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the segments that are not retired, and end before {@code endPosition}. */
  List<SegmentRange> listRanges(long endPosition) {
    return segments.stream()
        .takeWhile(segment -> segment.getEndPosition() < endPosition)
        .map(LogSegment::toRange)
        .toList();
  }

  /** See {@link LogSegmentFiles#getReclaimEndPosition}. */
  long getReclaimEndPosition() {
    long endPosition = startPosition;
    long reclaimedBytes = 0;
    for (LogSegment segment : segments) {
      long addedBytes = segment.isStripped() ? 0 : segment.getEndPosition() - endPosition;
      if (reclaimedBytes > 0 && reclaimedBytes + addedBytes > largestCapacityBytes) {
        break;
      }
      reclaimedBytes += addedBytes;
      endPosition = segment.getEndPosition();
    }
    return endPosition;
  }

  /** Returns the reusable bytes that are free or before {@code position}, at most one segment. */
  long getReclaimableBytes(long position) {
    long totalBytes = 0;
    for (FencedSegment free : freeSegments) {
      totalBytes += free.segment().capacityBytes();
    }
    for (LogSegment segment : segments) {
      if (segment.basePosition() >= position) {
        break;
      }
      if (!segment.isStripped()) {
        totalBytes += Math.min(segment.capacityBytes(), position - segment.basePosition());
      }
    }
    return Math.min(totalBytes, largestCapacityBytes);
  }

  /** Returns the space that the log takes from its start to {@code position}. */
  long getStoredBytesBefore(long position) {
    long totalBytes = 0;
    for (LogSegment segment : segments) {
      long fromPosition = Math.max(startPosition, segment.basePosition());
      if (fromPosition >= position) {
        break;
      }
      totalBytes +=
          Math.min(
              segment.getStoredBytes(),
              Math.min(position, segment.getEndPosition()) - fromPosition);
    }
    return totalBytes;
  }

  boolean isContiguous(long minEndPosition) {
    long position = startPosition;
    for (LogSegment segment : segments) {
      if (segment.basePosition() > position) {
        return false;
      }
      position = Math.max(position, segment.getEndPosition());
    }
    return position >= minEndPosition;
  }

  void updateKeys(UnaryOperator<LogKeys> change) {
    keys = change.apply(keys);
    rebuildView();
  }

  void addSegment(LogSegment segment) {
    segments.add(segment);
    rebuildView();
  }

  void removeLastSegment() {
    segments.removeLast();
    rebuildView();
  }

  /** {@link #retireBefore} must follow. */
  void removeDetachedSegment(LogSegment segment) {
    segments.remove(segment);
  }

  void retireBefore(long newStartPosition) {
    startPosition = newStartPosition;
    while (!segments.isEmpty() && segments.getFirst().getEndPosition() <= startPosition) {
      LogSegment segment = segments.removeFirst();
      retiredSegments.add(segment);
      if (!segment.isStripped()) {
        freeSegments.add(new FencedSegment(segment, retiredFence));
      }
    }
    rebuildView();
  }

  void replaceSegment(LogSegment segment, LogSegment stripped) {
    segments.set(segments.indexOf(segment), stripped);
    FencedSegment replaced = new FencedSegment(segment, new OverwriteFence());
    replacedSegments.add(replaced);
    freeSegments.add(replaced);
    rebuildView();
  }

  @Nullable FencedSegment findFirstFreeSegment() {
    return freeSegments.peek();
  }

  void removeFirstFreeSegment() {
    freeSegments.removeFirst();
  }

  /**
   * Returns the end of the last retired, stripped segment whose file can be erased, or 0.
   *
   * @param allowsWipe whether that may need a wipe of the earlier records to which its links lead
   */
  long findErasableHeadersEnd(boolean allowsWipe) {
    long endPosition = 0;
    for (LogSegment segment : retiredSegments) {
      boolean hasPayloads =
          segment.isStripped()
              ? replacedSegments.stream()
                  .anyMatch(
                      each ->
                          each.segment().basePosition() == segment.basePosition()
                              && !each.isOverwritten())
              : segment.getEndPosition() > retiredFence.getReachablePosition();
      if (hasPayloads && !allowsWipe) {
        break;
      }
      endPosition = segment.isStripped() ? segment.getEndPosition() : endPosition;
    }
    return endPosition;
  }

  /** Records that a wipe has reached {@code endPosition}, which is at most the start. */
  void removeWipedSegments(long endPosition) {
    while (!retiredSegments.isEmpty()
        && retiredSegments.getFirst().getEndPosition() <= endPosition) {
      LogSegment segment = retiredSegments.removeFirst();
      if (segment.isStripped()) {
        unreachableSegments.add(segment);
      }
    }
    replacedSegments.removeIf(replaced -> replaced.segment().getEndPosition() <= endPosition);
    rebuildView();
  }

  void removeWipedSegment(FencedSegment replaced) {
    replacedSegments.remove(replaced);
    rebuildView();
  }

  List<LogSegment> listUnreachableSegments() {
    return List.copyOf(unreachableSegments);
  }

  void removeErasedSegments(List<LogSegment> erased) {
    unreachableSegments.removeAll(erased);
  }

  List<FileHandle> listOpenFiles() {
    return Stream.of(
            segments.stream(),
            freeSegments.stream().map(FencedSegment::segment),
            retiredSegments.stream().filter(LogSegment::isStripped),
            unreachableSegments.stream())
        .flatMap(each -> each.map(LogSegment::file))
        .toList();
  }

  private void rebuildView() {
    long reusedPosition = retiredFence.getReusedPosition();
    retiredSegments.removeIf(
        segment -> !segment.isStripped() && segment.getEndPosition() <= reusedPosition);
    replacedSegments.removeIf(FencedSegment::isOverwritten);
    List<LogSegment> allSegments = new ArrayList<>(retiredSegments);
    allSegments.addAll(segments);
    keys =
        keys.removeBefore(
            Stream.of(unreachableSegments.stream(), allSegments.stream())
                .flatMapToLong(each -> each.limit(1).mapToLong(LogSegment::basePosition))
                .min()
                .orElse(0));
    view =
        new SegmentView(
            allSegments, retiredSegments.size(), replacedSegments, retiredFence, salt, keys);
    largestCapacityBytes = 0;
    strippedBytes = 0;
    sizeBytes = 0;
    for (LogSegment segment : segments) {
      sizeBytes += segment.getStoredBytes();
      if (segment.isStripped()) {
        long rangeBytes =
            segment.getEndPosition() - Math.max(startPosition, segment.basePosition());
        strippedBytes += rangeBytes - segment.getStoredBytes();
      } else {
        largestCapacityBytes = Math.max(largestCapacityBytes, segment.capacityBytes());
      }
    }
  }
}
