package io.purgedb.storage.log;

import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of segments, addressed by log position. Thread-safe. A range that no segment
 * holds reads as zeros, so a lost file appears as damage. The first segments may be retired: they
 * lie before the start of the log, and a later segment may share their file.
 */
public final class SegmentView {
  private static final int MAX_TRANSFER_BYTES = 256 << 10;
  private static final int BUCKETS_PER_SEGMENT = 4;

  private interface RangeAction {
    void apply(int segmentIndex, long fromPosition, long toPosition) throws IOException;
  }

  /** Overwrites ranges of the log and remembers which files need a sync. Not thread-safe. */
  public final class Writer {
    private final Set<FileHandle> dirtyFiles = new LinkedHashSet<>();
    private final boolean clearsBadBlocks;
    private long skippedPosition = LogRecord.NO_POSITION;

    private Writer(boolean clearsBadBlocks) {
      this.clearsBadBlocks = clearsBadBlocks;
    }

    /** Returns a position after all unreadable blocks that kept a range from being zeroed, or 0. */
    public long getSkippedPosition() {
      return skippedPosition;
    }

    /** Leaves the headers of stripped segments, and zeroes the segments that those replaced. */
    public void writeZeros(long fromPosition, long toPosition) throws IOException {
      forEachRange(
          fromPosition,
          toPosition,
          MAX_TRANSFER_BYTES,
          (index, from, to) -> {
            LogSegment segment = segments.get(index);
            if (segment.isStripped()) {
              zeroReplacedSegment(segment.basePosition(), from, to);
              return;
            }
            if (index < retiredCount) {
              zeroFreeSegment(fence, segment, from, to);
              return;
            }
            if (!segment.writeZeros(from, to, clearsBadBlocks)) {
              skippedPosition = Math.max(skippedPosition, to + FileHandle.BLOCK_BYTES);
            }
            dirtyFiles.add(segment.file());
          });
    }

    private void zeroReplacedSegment(long basePosition, long fromPosition, long toPosition)
        throws IOException {
      for (FencedSegment replaced : replacedSegments) {
        if (replaced.segment().basePosition() == basePosition) {
          zeroFreeSegment(replaced.fence(), replaced.segment(), fromPosition, toPosition);
        }
      }
    }

    /** Skips the encrypted part, whose keys were destroyed before the segment became free. */
    private void zeroFreeSegment(
        OverwriteFence segmentFence, LogSegment segment, long fromPosition, long toPosition)
        throws IOException {
      long endPosition = Math.min(toPosition, findEncryptedStart(segment));
      if (fromPosition < endPosition) {
        segmentFence.writeZeros(segment, fromPosition, endPosition);
        dirtyFiles.add(segment.file());
      }
    }

    /** Like {@link #writeZeros}, for a range that is mostly zero already. */
    void clearNonZero(long fromPosition, long toPosition) throws IOException {
      byte[] zeros = new byte[(int) Math.clamp(toPosition - fromPosition, 1, MAX_TRANSFER_BYTES)];
      forEachRange(
          fromPosition,
          toPosition,
          zeros.length,
          (index, from, to) -> {
            int length = (int) (to - from);
            if (!segments.get(index).isStripped()
                && !Arrays.equals(read(from, length), 0, length, zeros, 0, length)) {
              writeZeros(from, to);
            }
          });
    }

    public void sync() throws IOException {
      syncFiles(List.copyOf(dirtyFiles));
      dirtyFiles.clear();
    }
  }

  final List<LogSegment> segments;
  final long salt;
  final LogKeys keys;
  private final int retiredCount;
  private final List<FencedSegment> replacedSegments;
  private final OverwriteFence fence;
  private final long[] basePositions;

  /** The segment that holds the start of each equal range of positions. Replaces a search. */
  private final int[] bucketIndexes;

  private final int bucketBits;

  SegmentView(
      List<LogSegment> segments,
      int retiredCount,
      List<FencedSegment> replacedSegments,
      OverwriteFence fence,
      long salt,
      LogKeys keys) {
    this.replacedSegments = List.copyOf(replacedSegments);
    this.retiredCount = retiredCount;
    this.fence = fence;
    this.segments = List.copyOf(segments);
    this.salt = salt;
    this.keys = keys;
    this.basePositions = segments.stream().mapToLong(LogSegment::basePosition).toArray();
    long spanBytes = segments.isEmpty() ? 0 : getEndPosition() - basePositions[0];
    this.bucketIndexes = new int[BUCKETS_PER_SEGMENT * segments.size() + 1];
    this.bucketBits = Long.SIZE - Long.numberOfLeadingZeros(spanBytes / bucketIndexes.length);
    for (int bucket = 1; bucket < bucketIndexes.length; bucket++) {
      int index =
          Arrays.binarySearch(basePositions, basePositions[0] + ((long) bucket << bucketBits));
      bucketIndexes[bucket] = index >= 0 ? index : -index - 2;
    }
  }

  /** Returns the position from which {@code segment} has keys of its own, or its end. */
  long findEncryptedStart(LogSegment segment) {
    return keys.findExclusiveStart(segment.basePosition(), segment.getEndPosition());
  }

  public Writer createWriter() {
    return new Writer(/* clearsBadBlocks= */ true);
  }

  /** Returns a writer that leaves unreadable blocks, which may also hold live records. */
  public Writer createPreservingWriter() {
    return new Writer(/* clearsBadBlocks= */ false);
  }

  /**
   * Zeroes all bytes outside the range, and syncs all files. The block of {@code startPosition}
   * stays if it is unreadable, because it may hold live records.
   *
   * @param hasCleanTail whether the log is intact, and has no valid record after {@code
   *     endPosition}. The later segments are then skipped if they hold only the ciphertext of
   *     destroyed keys
   * @return see {@link Writer#getSkippedPosition}
   */
  long clearOutside(long startPosition, long endPosition, boolean hasCleanTail) throws IOException {
    int index = findIndex(startPosition);
    long blockPosition =
        index < 0
            ? startPosition
            : startPosition - segments.get(index).toOffset(startPosition) % FileHandle.BLOCK_BYTES;
    Writer writer = createWriter();
    Writer preservingWriter = createPreservingWriter();
    writer.clearNonZero(0, blockPosition);
    preservingWriter.clearNonZero(blockPosition, startPosition);
    for (LogSegment segment : segments) {
      if (!(hasCleanTail
          && segment.areFormerKeysDestroyed()
          && segment.basePosition() > endPosition)) {
        writer.clearNonZero(
            Math.max(endPosition, segment.basePosition()), segment.getEndPosition());
      }
    }
    for (LogSegment segment : segments) {
      if (!segment.isStripped()) {
        segment.file().sync();
      }
    }
    return preservingWriter.getSkippedPosition();
  }

  /**
   * Makes the writes of {@code writers}, which belong to this or earlier views, durable. A segment
   * that has left the view was wiped or reused as a whole.
   */
  public void syncWrites(List<Writer> writers) throws IOException {
    syncFiles(
        Stream.concat(segments.stream(), replacedSegments.stream().map(FencedSegment::segment))
            .map(LogSegment::file)
            .filter(file -> writers.stream().anyMatch(writer -> writer.dirtyFiles.contains(file)))
            .distinct()
            .toList());
  }

  private static void syncFiles(List<FileHandle> files) throws IOException {
    if (!files.isEmpty()) {
      files.getFirst().syncWith(files.subList(1, files.size()));
    }
  }

  /**
   * Returns the position from which records may remain in the files. It only grows, and may lie
   * inside a record. The bytes before it are gone once {@link Log#awaitOverwrites} completes.
   */
  public long getReachablePosition() {
    return fence.getReachablePosition();
  }

  /** Returns whether {@code candidate} is a record of the former range of a reused file. */
  boolean isFormerRecord(LogRecord candidate) {
    LogSegment segment = segments.get(findIndex(candidate.position()));
    return segment.isReused()
        && RecordFormat.wasWrittenAt(
            candidate, salt, segment.toFormerPosition(candidate.position()));
  }

  /** Returns the position after the last segment, or 0 if there is none. */
  public long getEndPosition() {
    return segments.isEmpty() ? 0 : segments.getLast().getEndPosition();
  }

  public boolean isStripped(long position) {
    int index = findIndex(position);
    return index >= 0 && segments.get(index).isStripped();
  }

  /** Returns the segment that holds {@code position}. */
  LogSegment getSegment(long position) {
    return segments.get(findIndex(position));
  }

  /** Returns the segment to which a commit may write the whole range without waiting, or null. */
  @Nullable LogSegment tryReserveForCommit(long position, int length) {
    LogSegment segment = segments.get(findIndex(position));
    long endPosition = position + length;
    OverwriteFence reuseFence = segment.reuseFence();
    return endPosition <= segment.getEndPosition()
            && (reuseFence == null
                || reuseFence.tryReserveForCommit(segment.toFormerPosition(endPosition)))
        ? segment
        : null;
  }

  /** Writes and syncs the start of {@code source}, through the direct buffer {@code staging}. */
  void writeDurably(long position, byte[] source, int length, ByteBuffer staging)
      throws IOException {
    forEachRange(
        position,
        position + length,
        staging.capacity(),
        (index, from, to) -> {
          LogSegment segment = segments.get(index);
          OverwriteFence reuseFence = segment.reuseFence();
          if (reuseFence != null) {
            reuseFence.reserveForCommit(segment.toFormerPosition(to));
          }
          staging.clear().put(source, (int) (from - position), (int) (to - from)).flip();
          segment.file().writeDurably(staging, segment.toOffset(from));
        });
  }

  byte[] read(long position, int length) throws IOException {
    byte[] target = new byte[length];
    forEachRange(
        position,
        position + length,
        MAX_TRANSFER_BYTES,
        (index, from, to) -> {
          LogSegment segment = segments.get(index);
          ByteBuffer range = ByteBuffer.wrap(target, (int) (from - position), (int) (to - from));
          segment.readRange(range, from);
        });
    return target;
  }

  /** Fills the start of {@code target} if the page cache holds the range. */
  boolean tryReadCached(long position, byte[] target, int length) {
    int index = findIndex(position);
    if (index < 0) {
      return false;
    }
    LogSegment segment = segments.get(index);
    int headBytes = Math.clamp(segment.getEndPosition() - position, 0, length);
    if (headBytes == 0 || !segment.tryReadCached(target, headBytes, position)) {
      return false;
    }
    if (headBytes < length) {
      byte[] tail = new byte[length - headBytes];
      if (!tryReadCached(position + headBytes, tail, tail.length)) {
        return false;
      }
      System.arraycopy(tail, 0, target, headBytes, tail.length);
    }
    return true;
  }

  /** Returns the last segment that starts at or before {@code position}, or -1. */
  private int findIndex(long position) {
    if (basePositions.length == 0 || position < basePositions[0]) {
      return -1;
    }
    long bucket = (position - basePositions[0]) >>> bucketBits;
    int index = bucketIndexes[(int) Math.min(bucket, bucketIndexes.length - 1)];
    while (index + 1 < basePositions.length && basePositions[index + 1] <= position) {
      index++;
    }
    return index;
  }

  private void forEachRange(long fromPosition, long toPosition, int maxBytes, RangeAction action)
      throws IOException {
    for (int index = Math.max(0, findIndex(fromPosition));
        index < basePositions.length && basePositions[index] < toPosition;
        index++) {
      long end = Math.min(toPosition, segments.get(index).getEndPosition());
      for (long from = Math.max(fromPosition, basePositions[index]); from < end; from += maxBytes) {
        action.apply(index, from, Math.min(end, from + maxBytes));
      }
    }
  }
}
