package io.purgedb.storage.log;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.StoreConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of a log. It keeps written segments allocated beyond the end of the log, which are also
 * the reserve for a full disk. A segment before the start is <em>retired</em>. Its file is reused
 * without a wipe, and its records stay readable and erasable until commits overwrite them.
 */
public final class LogSegmentFiles {
  private static final long FIRST_POSITION = 4096;
  private static final int SEGMENTS_PER_LOG = 32;
  private static final int RESERVE_SEGMENT_COUNT = 3;
  private static final int ZEROS_PER_STEP_BYTES = 1 << 20;

  /** The unit in which a file system writes, and which a power loss may leave torn. */
  private static final int BLOCK_BYTES = 4096;

  /** Scales the blocks down with the segments of tests, which may be smaller than one block. */
  private static final int MIN_BLOCKS_PER_SEGMENT = 32;

  /**
   * A retired segment is reused while fewer than this many are ready beyond the reserve. They arise
   * only when the log shrinks, so they do not raise the peak of disk use.
   */
  private static final int SURPLUS_SEGMENT_COUNT = 4;

  /** A smaller segment is replaced, which costs two passes of zeros. */
  private static final int MAX_REUSE_RATIO = 8;

  /** Blocking work on the segments. */
  @FunctionalInterface
  public interface Task<T extends @Nullable Object> {
    T run(SegmentView view) throws IOException;
  }

  /** Blocking work without a result. */
  @FunctionalInterface
  public interface Action {
    void run(SegmentView view) throws IOException;
  }

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final Path directory;
  private final StoreConfig config;
  private final Manifest manifest;
  private final FileHeader headerAtOpen;
  private final boolean hasMissingSegment;
  private final OverwriteFence fence = new OverwriteFence();
  private final TaskTracker tasks = new TaskTracker();
  private final List<LogSegment> segments = new ArrayList<>();

  /** The retired segments that may hold records, whether or not their files are reused. */
  private final List<LogSegment> retiredSegments = new ArrayList<>();

  /** The retired segments that await reuse or deletion, in log order. */
  private final ArrayDeque<LogSegment> freeSegments = new ArrayDeque<>();

  private SegmentView view;
  private CompletableFuture<Void> lastWipe = CompletableFuture.completedFuture(null);
  private @Nullable LogSegmentBuilder builder;
  private long startPosition;
  private long allocatedPosition;
  private long largestCapacityBytes;
  private long maxRecordBytes;
  private long compactionReserveBytes;
  private long requestedPosition;
  private long compactedPosition;
  private boolean isAllocating;
  private boolean isDiskFull;
  private boolean isClosed;
  private long freeBytes;

  /** Opens the files in {@code directory}, or creates an empty log. Blocks. */
  public LogSegmentFiles(EventLoop loop, FileSystem fileSystem, Path directory, StoreConfig config)
      throws IOException {
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.config = config;
    fileSystem.createDirectories(directory);
    fileSystem.delete(directory.resolve(LogSegmentBuilder.TEMPORARY_NAME));
    Path manifestPath = directory.resolve(Manifest.FILE_NAME);
    manifest = new Manifest(manifestPath, fileSystem.open(manifestPath));
    FileHeader header = manifest.read();
    for (Path path : fileSystem.list(directory)) {
      if (LogSegment.isSegmentFile(path)) {
        LogSegment segment = LogSegment.open(fileSystem, path);
        segments.add(segment);
        FileHeader segmentHeader = FileHeader.read(segment.file(), path, 0);
        if (header == null && segmentHeader != null) {
          // Without a manifest, replay reports the retired start of the first segment as a gap.
          header = new FileHeader(segmentHeader.salt(), segments.getFirst().basePosition(), 0);
        }
      }
    }
    headerAtOpen =
        header != null ? header : new FileHeader(loop.getRandom().nextLong(), FIRST_POSITION, 0);
    startPosition = headerAtOpen.startPosition();
    hasMissingSegment = !hasContiguousSegments(manifest.readAllocatedPosition());
    view = new SegmentView(segments, 0, fence, headerAtOpen.salt());
    largestCapacityBytes = findLargestCapacity(segments);
    freeBytes = fileSystem.getFreeBytes(directory);
  }

  /** Returns the size of the blocks that no two batches share. */
  public static int getBlockBytes(StoreConfig config) {
    return Math.clamp(
        Integer.lowestOneBit(config.minSegmentBytes()) / MIN_BLOCKS_PER_SEGMENT, 1, BLOCK_BYTES);
  }

  /**
   * Makes recovery read from the device wherever a sync may have failed: before the start, and from
   * {@code syncedPosition}, which the marker names or is 0. In between only the eraser writes, and
   * it repeats unconfirmed writes, so those segments stay cached. Blocks.
   */
  public void dropUnprovenPages(long syncedPosition) throws IOException {
    for (LogSegment segment : segments) {
      if (segment.basePosition() < startPosition || segment.getEndPosition() > syncedPosition) {
        segment.file().syncAndDropCache();
      }
    }
  }

  /** Returns the current segments. After start-up, blocking calls need {@link #call}. */
  public SegmentView getView() {
    return view;
  }

  public long getSalt() {
    return view.salt;
  }

  /** Returns the position of the first record that replay reads. */
  public long getStartPosition() {
    return startPosition;
  }

  /** Returns whether a segment file was missing or truncated when the log was opened. */
  public boolean hasMissingSegment() {
    return hasMissingSegment;
  }

  private boolean hasContiguousSegments(long minEndPosition) {
    long position = startPosition;
    for (LogSegment segment : segments) {
      if (segment.basePosition() > position) {
        return false;
      }
      position = Math.max(position, segment.getEndPosition());
    }
    return position >= minEndPosition;
  }

  /** Returns a position that the log had reached before it was opened. */
  public long getDurablePositionAtOpen() {
    return headerAtOpen.durablePosition();
  }

  /**
   * Returns the end of the first segment, or of as many small ones as equal the largest in size.
   * The start must pass it to free them.
   */
  public long getReclaimEndPosition() {
    long endPosition = startPosition;
    for (LogSegment segment : segments) {
      if (endPosition > startPosition
          && segment.getEndPosition() - startPosition > largestCapacityBytes) {
        break;
      }
      endPosition = segment.getEndPosition();
    }
    return endPosition;
  }

  /** Returns the total capacity of the segments. */
  public long getSizeBytes() {
    return segments.isEmpty() ? 0 : allocatedPosition - segments.getFirst().basePosition();
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  /**
   * Returns the size of the ready segments that must exist beyond a log that ends at {@code
   * endPosition}, not counting their minimum size.
   */
  public long estimateReadyBytes(long endPosition) {
    return (RESERVE_SEGMENT_COUNT + 1) * (computeCapacity(endPosition) - config.minSegmentBytes())
        + compactionReserveBytes;
  }

  public boolean hasFreeSpace() {
    return !isDiskFull && freeBytes >= config.minFreeBytes();
  }

  /** Returns whether the latest allocation failed, and no space was freed since. */
  public boolean isDiskFull() {
    return isDiskFull;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Runs {@code task} on another thread. No segment of its view is reused or closed meanwhile. */
  public <T> CompletableFuture<T> call(Task<T> task) {
    SegmentView taskView = view;
    return startTask(() -> loop.offload(() -> task.run(taskView)));
  }

  /** Starts asynchronous work. No segment of the current view is reused or closed meanwhile. */
  <T> CompletableFuture<T> startTask(Supplier<CompletableFuture<T>> task) {
    return isClosed
        ? CompletableFuture.failedFuture(createClosedFailure())
        : tasks.trackTask(task.get());
  }

  /** Like {@link #call}, without a result. */
  public CompletableFuture<Void> run(Action action) {
    return call(taskView -> {
          action.run(taskView);
          return true;
        })
        .thenAccept(_ -> {});
  }

  /**
   * Durably moves the start of the log to the record at {@code newStartPosition}. One call at a
   * time.
   */
  CompletableFuture<Void> advanceStart(long newStartPosition, long durablePosition) {
    FileHeader header = new FileHeader(view.salt, newStartPosition, durablePosition);
    return run(_ -> manifest.write(header))
        .thenRun(
            () -> {
              startPosition = newStartPosition;
              retireSegments();
            });
  }

  /** Durably zeroes what no commit has reused before {@code endPosition}, at most the start. */
  CompletableFuture<Void> wipeBefore(long endPosition) {
    long fromPosition = fence.beginWipe(endPosition);
    Action wipe =
        taskView -> {
          SegmentView.Writer writer = taskView.createWriter();
          writer.writeZeros(fromPosition, endPosition);
          writer.sync();
        };
    lastWipe =
        lastWipe
            .thenCompose(_ -> run(wipe))
            .thenRun(
                () -> {
                  retiredSegments.removeIf(segment -> segment.getEndPosition() <= endPosition);
                  rebuildView();
                });
    return lastWipe;
  }

  CompletableFuture<Void> awaitWipes() {
    return lastWipe;
  }

  /** Zeroes what lies outside the recovered log, and makes all files durable. Blocks. */
  void finishRecovery(long endPosition) throws IOException {
    fileSystem.syncDirectory(directory);
    // The manifest proves the replayed end, which no later batch does yet. One more byte preserves
    // the evidence of a missing segment until the next commit has recorded the loss.
    long durablePosition = hasMissingSegment ? endPosition + 1 : endPosition;
    manifest.write(
        new FileHeader(
            view.salt, startPosition, Math.max(durablePosition, getDurablePositionAtOpen())));
    SegmentView.Writer writer = view.createWriter();
    writer.clearNonZero(0, startPosition);
    writer.clearNonZero(endPosition, view.getEndPosition());
    for (LogSegment segment : segments) {
      segment.file().sync();
    }
    deleteDetachedSegments(endPosition);
    manifest.writeAllocatedPosition(view.salt, allocatedPosition);
    fence.beginWipe(startPosition);
    retireSegments();
  }

  /** Deletes the unused segments that a lost or truncated file separates from the log's end. */
  private void deleteDetachedSegments(long endPosition) throws IOException {
    allocatedPosition = endPosition;
    for (LogSegment segment : List.copyOf(segments)) {
      if (segment.basePosition() <= allocatedPosition && segment.capacityBytes() > 0) {
        allocatedPosition = Math.max(allocatedPosition, segment.getEndPosition());
      } else {
        segments.remove(segment);
        segment.delete(fileSystem, directory);
        fileSystem.syncDirectory(directory);
      }
    }
  }

  /** Returns the position below which the log can be written. */
  long getAllocatedPosition() {
    return allocatedPosition;
  }

  /** Returns the distance from {@code position} to the next block boundary of its file, or 0. */
  int computePaddingBytes(long position) {
    // The capacities of future segments are multiples of the block size.
    long fileOffset =
        position < allocatedPosition
            ? view.getFileOffset(position)
            : position - allocatedPosition + FileHeader.SIZE_BYTES;
    return Math.floorMod(-fileOffset, getBlockBytes(config));
  }

  /** Sets the size of the largest live record; see {@link #getRewriteBytes}. */
  public void setMaxRecordBytes(long sizeBytes) {
    maxRecordBytes = sizeBytes;
  }

  /** Returns the ready space in which a purge and compaction each rewrite the largest record. */
  public long getRewriteBytes() {
    return 2 * maxRecordBytes;
  }

  /** Keeps {@code sizeBytes} more allocated; see {@link CompactionReserve}. */
  void setCompactionReserveBytes(long sizeBytes) {
    compactionReserveBytes = sizeBytes;
  }

  long getCompactionReserveBytes() {
    return compactionReserveBytes;
  }

  long getLargestCapacityBytes() {
    return largestCapacityBytes;
  }

  /** Makes allocation proceed at least as for a log that ends at {@code endPosition}. */
  void requestAllocation(long endPosition) {
    requestedPosition = Math.max(requestedPosition, endPosition);
  }

  /** Records that compaction has copied the live records before {@code position}. */
  public void setCompactedPosition(long position) {
    compactedPosition = position;
  }

  long getCompactedPosition() {
    return Math.max(startPosition, compactedPosition);
  }

  /** Returns the size of the compacted range that is not ready space yet, at most one segment. */
  long getReclaimableBytes() {
    long basePosition =
        freeSegments.isEmpty()
            ? allocatedPosition - getSizeBytes()
            : freeSegments.getFirst().basePosition();
    return Math.clamp(compactedPosition - basePosition, 0, largestCapacityBytes);
  }

  public long getMaxRecordBytes() {
    return maxRecordBytes;
  }

  /**
   * Returns whether the ready segments leave what {@code tier} must, if the log grows to {@code
   * endPosition}.
   */
  public boolean hasReadySpace(SpaceTier tier, long endPosition) {
    return allocatedPosition - endPosition >= tier.minReadySegmentCount * largestCapacityBytes;
  }

  /** Returns whether {@link #hasReadySpace} is false, and no segment can be allocated. */
  public boolean isExhausted(SpaceTier tier, long endPosition) {
    return isDiskFull && !hasReadySpace(tier, endPosition);
  }

  /**
   * Returns whether a log that grows to {@code endPosition} leaves the free space that the rewrites
   * of indexes need: half of the disk reserve, or of its default if that is less.
   */
  public boolean hasReserveSpace(long endPosition) {
    long missingBytes = Math.max(0, -computeSurplusBytes(endPosition));
    return !isDiskFull
        && freeBytes - missingBytes
            >= Math.min(config.minFreeBytes(), StoreConfig.DEFAULT.minFreeBytes()) / 2;
  }

  /** Returns the ready bytes beyond those that a log that ends at {@code endPosition} needs. */
  private long computeSurplusBytes(long endPosition) {
    return allocatedPosition
        - Math.max(endPosition + getRewriteBytes() + compactionReserveBytes, requestedPosition)
        - RESERVE_SEGMENT_COUNT * Math.max(computeCapacity(endPosition), largestCapacityBytes);
  }

  /** Measures the free space, and permits another allocation after one that failed. */
  CompletableFuture<Void> refreshFreeSpace() {
    return call(_ -> fileSystem.getFreeBytes(directory))
        .thenAccept(
            measuredBytes -> {
              freeBytes = measuredBytes;
              isDiskFull &= measuredBytes < 2 * largestCapacityBytes;
            });
  }

  /**
   * Starts to create, recycle or delete one segment for a log that ends at {@code endPosition}.
   *
   * @return null if there is nothing to do now
   */
  @Nullable CompletableFuture<Void> adjustAllocation(long endPosition) {
    if (isAllocating || isClosed) {
      return null;
    }
    long capacityBytes = computeCapacity(endPosition);
    long surplusBytes = computeSurplusBytes(endPosition);
    LogSegment retired = freeSegments.peek();
    CompletableFuture<Void> step;
    if (retired != null) {
      // Near the disk reserve, a surplus would keep writes refused.
      long maxSurplusBytes =
          freeBytes / 2 >= config.minFreeBytes() ? SURPLUS_SEGMENT_COUNT * capacityBytes : 0;
      boolean isReusable =
          (retired.capacityBytes() <= capacityBytes
                  && retired.capacityBytes() >= capacityBytes / MAX_REUSE_RATIO)
              ? surplusBytes < maxSurplusBytes
              : surplusBytes < 0 && isDiskFull;
      // A task with an earlier view does not know that the segment is retired.
      step =
          tasks
              .awaitRunningTasks()
              .thenCompose(_ -> isReusable ? reuseSegment(retired) : deleteSegment(retired))
              .thenRun(freeSegments::removeFirst);
    } else {
      step = continueSegment(capacityBytes, surplusBytes);
      if (step == null) {
        return null;
      }
    }
    isAllocating = true;
    return step.thenRun(() -> isAllocating = false);
  }

  /**
   * Starts a step of a new segment, or returns null if none is due. The zeros keep pace with the
   * log, because commits would wait for the disk behind a whole segment of them.
   *
   * @param surplusBytes the ready bytes beyond the reserve; the segment is complete when they are 0
   */
  private @Nullable CompletableFuture<Void> continueSegment(long capacityBytes, long surplusBytes) {
    LogSegmentBuilder current =
        builder != null
            ? builder
            : new LogSegmentBuilder(fileSystem, directory, view.salt, capacityBytes);
    if (current.getCapacityBytes() > capacityBytes) {
      builder = null;
      return run(_ -> current.deleteFile());
    }
    long dueBytes = current.getCapacityBytes() - current.getFilledBytes() - surplusBytes;
    long stepBytes = Math.min(ZEROS_PER_STEP_BYTES, current.getCapacityBytes() / 2);
    if (isDiskFull || (surplusBytes >= 0 && dueBytes <= stepBytes)) {
      return null;
    }
    builder = current;
    long basePosition = allocatedPosition;
    return call(_ -> {
          LogSegment segment = current.fillZeros(dueBytes, basePosition);
          return Optional.ofNullable(segment == null ? null : recordSegment(segment));
        })
        .thenCompose(
            segment -> {
              if (segment.isEmpty()) {
                return CompletableFuture.<Void>completedFuture(null);
              }
              builder = null;
              addSegment(segment.get());
              return refreshFreeSpace();
            })
        .exceptionallyCompose(this::recordDiskFull);
  }

  /** Refuses new tasks, waits for the running ones, and closes the files. */
  CompletableFuture<Void> close() {
    isClosed = true;
    return tasks
        .awaitRunningTasks()
        .thenCompose(_ -> loop.delay(0))
        .thenCompose(
            _ -> {
              List<LogSegment> openSegments = new ArrayList<>(segments);
              openSegments.addAll(freeSegments);
              LogSegmentBuilder unfinished = builder;
              return loop.offload(
                  () -> {
                    for (LogSegment segment : openSegments) {
                      segment.file().close();
                    }
                    if (unfinished != null) {
                      unfinished.deleteFile();
                    }
                    manifest.file().close();
                    return true;
                  });
            })
        .thenAccept(_ -> {});
  }

  public static DatabaseException createClosedFailure() {
    return DatabaseException.createUnavailable("The store is closed.");
  }

  private long computeCapacity(long endPosition) {
    return Math.clamp(
        Long.highestOneBit((endPosition - startPosition) / SEGMENTS_PER_LOG),
        config.minSegmentBytes(),
        config.maxSegmentBytes());
  }

  private CompletableFuture<Void> recordDiskFull(Throwable failure) {
    if (DatabaseException.unwrap(failure) instanceof DiskFullException) {
      isDiskFull = true;
      requestedPosition = 0;
      builder = null;
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.failedFuture(failure);
  }

  /**
   * Names {@code segment} in the manifest before its first commit, so its loss is evident. Blocks.
   */
  private LogSegment recordSegment(LogSegment segment) throws IOException {
    manifest.writeAllocatedPosition(headerAtOpen.salt(), segment.getEndPosition());
    return segment;
  }

  private void addSegment(LogSegment segment) {
    segments.add(segment);
    rebuildView();
    allocatedPosition = segment.getEndPosition();
  }

  private CompletableFuture<Void> reuseSegment(LogSegment segment) {
    long basePosition = allocatedPosition;
    return call(taskView ->
            recordSegment(segment.recycle(fileSystem, directory, taskView.salt, basePosition)))
        .thenAccept(this::addSegment);
  }

  /** The wipe includes all earlier records, to which the links through {@code segment} lead. */
  private CompletableFuture<Void> deleteSegment(LogSegment segment) {
    return wipeBefore(segment.getEndPosition())
        .thenCompose(_ -> tasks.awaitRunningTasks())
        .thenCompose(_ -> run(_ -> segment.delete(fileSystem, directory)));
  }

  private void retireSegments() {
    while (!segments.isEmpty() && segments.getFirst().getEndPosition() <= startPosition) {
      retiredSegments.add(segments.getFirst());
      freeSegments.add(segments.removeFirst());
    }
    rebuildView();
  }

  private void rebuildView() {
    long reusedPosition = fence.getReusedPosition();
    retiredSegments.removeIf(segment -> segment.getEndPosition() <= reusedPosition);
    List<LogSegment> allSegments = new ArrayList<>(retiredSegments);
    allSegments.addAll(segments);
    view = new SegmentView(allSegments, retiredSegments.size(), fence, view.salt);
    largestCapacityBytes = findLargestCapacity(segments);
  }

  private static long findLargestCapacity(List<LogSegment> segments) {
    return segments.stream().mapToLong(LogSegment::capacityBytes).max().orElse(0);
  }
}
