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
import org.jspecify.annotations.Nullable;

/**
 * The files of a log. It keeps zero-filled segments allocated beyond the end of the log, which are
 * also the reserve for a full disk, and it wipes, recycles and deletes those before the start.
 */
public final class SegmentFiles {
  private static final long FIRST_POSITION = 4096;
  private static final int SEGMENTS_PER_LOG = 32;
  private static final int RESERVE_SEGMENT_COUNT = 3;
  private static final int ZEROS_PER_STEP_BYTES = 1 << 20;

  /** The unit in which a file system writes, and which a power loss may leave torn. */
  private static final int BLOCK_BYTES = 4096;

  /** Scales the blocks down with the segments of tests, which may be smaller than one block. */
  private static final int MIN_BLOCKS_PER_SEGMENT = 32;

  /**
   * A wiped segment is reused while fewer than this many are ready beyond the reserve. They arise
   * only when the log shrinks, so they do not raise the peak of disk use.
   */
  private static final int SURPLUS_SEGMENT_COUNT = 4;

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

  /** Counts the tasks that started between two removals of segments. */
  private static final class TaskGroup {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    int referenceCount = 1;

    void release() {
      if (--referenceCount == 0) {
        completion.complete(null);
      }
    }
  }

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final Path directory;
  private final StoreConfig config;
  private final Manifest manifest;
  private final FileHeader headerAtOpen;
  private final ArrayDeque<Segment> wipedSegments = new ArrayDeque<>();
  private SegmentView view;
  private TaskGroup tasks = new TaskGroup();
  private CompletableFuture<Void> earlierTasks = CompletableFuture.completedFuture(null);
  private @Nullable SegmentBuilder builder;
  private long startPosition;
  private long allocatedPosition;
  private long largestCapacityBytes;
  private boolean isAllocating;
  private boolean isDiskFull;
  private boolean isClosed;
  private long freeBytes;

  /** Opens the files in {@code directory}, or creates an empty log. Blocks. */
  public SegmentFiles(EventLoop loop, FileSystem fileSystem, Path directory, StoreConfig config)
      throws IOException {
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.config = config;
    fileSystem.createDirectories(directory);
    fileSystem.delete(directory.resolve(SegmentBuilder.TEMPORARY_NAME));
    Path manifestPath = directory.resolve(Manifest.FILE_NAME);
    manifest = new Manifest(manifestPath, fileSystem.open(manifestPath));
    FileHeader header = manifest.read();
    List<Segment> segments = new ArrayList<>();
    for (Path path : fileSystem.list(directory)) {
      if (Segment.isSegmentFile(path)) {
        Segment segment = Segment.open(fileSystem, path);
        segments.add(segment);
        FileHeader segmentHeader = FileHeader.read(segment.file(), path, 0);
        if (header == null && segmentHeader != null) {
          // Without a manifest, replay reports the wiped start of the first segment as a gap.
          header = new FileHeader(segmentHeader.salt(), segments.getFirst().basePosition(), 0);
        }
      }
    }
    headerAtOpen =
        header != null ? header : new FileHeader(loop.getRandom().nextLong(), FIRST_POSITION, 0);
    startPosition = headerAtOpen.startPosition();
    view = new SegmentView(segments, headerAtOpen.salt());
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
    for (Segment segment : view.segments) {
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

  /** Returns the position of the first record. Earlier bytes are zero, or about to be. */
  public long getStartPosition() {
    return startPosition;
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
    for (Segment segment : view.segments) {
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
    return view.segments.isEmpty()
        ? 0
        : allocatedPosition - view.segments.getFirst().basePosition();
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  /**
   * Returns the size of the ready segments that must exist beyond a log that ends at {@code
   * endPosition}, not counting their minimum size.
   */
  public long estimateReadyBytes(long endPosition) {
    return (RESERVE_SEGMENT_COUNT + 1) * (computeCapacity(endPosition) - config.minSegmentBytes());
  }

  public boolean hasFreeSpace() {
    return !isDiskFull && freeBytes >= config.minFreeBytes();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Runs {@code task} on another thread. No segment of its view is reused or closed meanwhile. */
  public <T> CompletableFuture<T> call(Task<T> task) {
    if (isClosed) {
      return CompletableFuture.failedFuture(createClosedFailure());
    }
    SegmentView taskView = view;
    TaskGroup group = tasks;
    group.referenceCount++;
    return loop.offload(() -> task.run(taskView)).whenComplete((_, _) -> group.release());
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
   * Durably moves the start of the log to the record at {@code newStartPosition}, and overwrites
   * everything before it. One call at a time.
   */
  CompletableFuture<Void> advanceStart(long newStartPosition, long durablePosition) {
    long oldStartPosition = startPosition;
    FileHeader header = new FileHeader(view.salt, newStartPosition, durablePosition);
    return run(_ -> manifest.write(header))
        .thenCompose(
            _ -> {
              startPosition = newStartPosition;
              return run(
                  taskView -> {
                    SegmentView.Writer writer = taskView.createWriter();
                    writer.writeZeros(oldStartPosition, newStartPosition);
                    writer.sync();
                  });
            })
        .thenCompose(_ -> removeWipedSegments());
  }

  /** Zeroes what lies outside the recovered log, and makes all files durable. Blocks. */
  void finishRecovery(long endPosition) throws IOException {
    fileSystem.syncDirectory(directory);
    // The manifest proves the replayed end, which no later batch does yet.
    manifest.write(
        new FileHeader(
            view.salt, startPosition, Math.max(endPosition, getDurablePositionAtOpen())));
    SegmentView.Writer writer = view.createWriter();
    writer.clearNonZero(0, startPosition);
    writer.clearNonZero(endPosition, view.getEndPosition());
    for (Segment segment : view.segments) {
      segment.file().sync();
    }
    deleteDetachedSegments(endPosition);
    removeWipedSegments();
  }

  /** Deletes the unused segments that a lost or truncated file separates from the log's end. */
  private void deleteDetachedSegments(long endPosition) throws IOException {
    allocatedPosition = endPosition;
    List<Segment> retained = new ArrayList<>();
    for (Segment segment : view.segments) {
      if (segment.basePosition() <= allocatedPosition && segment.capacityBytes() > 0) {
        allocatedPosition = Math.max(allocatedPosition, segment.getEndPosition());
        retained.add(segment);
      } else {
        segment.delete(fileSystem, directory);
        fileSystem.syncDirectory(directory);
      }
    }
    setSegments(retained);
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

  /** Returns whether the disk is full and only the space that compaction needs is left. */
  boolean isReserveExhausted(long endPosition) {
    return isDiskFull && getAllocatedPosition() - endPosition < largestCapacityBytes * 3 / 2;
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
    long basePosition = getAllocatedPosition();
    long surplusBytes =
        basePosition
            - endPosition
            - RESERVE_SEGMENT_COUNT * Math.max(capacityBytes, largestCapacityBytes);
    Segment wiped = wipedSegments.poll();
    CompletableFuture<Void> step;
    if (wiped != null) {
      boolean isReusable =
          (wiped.capacityBytes() <= capacityBytes && wiped.capacityBytes() >= capacityBytes / 2)
              ? surplusBytes < SURPLUS_SEGMENT_COUNT * capacityBytes
              : surplusBytes < 0 && isDiskFull;
      step =
          isReusable
              ? call(_ -> wiped.recycle(fileSystem, directory, basePosition))
                  .thenAccept(this::addSegment)
              : run(_ -> wiped.delete(fileSystem, directory));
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
    SegmentBuilder current =
        builder != null
            ? builder
            : new SegmentBuilder(fileSystem, directory, view.salt, capacityBytes);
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
    return call(_ -> Optional.ofNullable(current.fillZeros(dueBytes, basePosition)))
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
    return awaitRunningTasks()
        .thenCompose(_ -> loop.delay(0))
        .thenCompose(
            _ -> {
              List<Segment> segments = new ArrayList<>(view.segments);
              segments.addAll(wipedSegments);
              SegmentBuilder unfinished = builder;
              return loop.offload(
                  () -> {
                    for (Segment segment : segments) {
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
      builder = null;
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.failedFuture(failure);
  }

  private void addSegment(Segment segment) {
    List<Segment> segments = new ArrayList<>(view.segments);
    segments.add(segment);
    setSegments(segments);
    allocatedPosition = segment.getEndPosition();
  }

  private void setSegments(List<Segment> segments) {
    view = new SegmentView(segments, view.salt);
    largestCapacityBytes = findLargestCapacity(segments);
  }

  private CompletableFuture<Void> removeWipedSegments() {
    List<Segment> wiped =
        view.segments.stream().takeWhile(each -> each.getEndPosition() <= startPosition).toList();
    setSegments(view.segments.subList(wiped.size(), view.segments.size()));
    return awaitRunningTasks().thenRun(() -> wipedSegments.addAll(wiped));
  }

  private CompletableFuture<Void> awaitRunningTasks() {
    TaskGroup group = tasks;
    tasks = new TaskGroup();
    group.release();
    earlierTasks = CompletableFuture.allOf(earlierTasks, group.completion);
    return earlierTasks;
  }

  private static long findLargestCapacity(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::capacityBytes).max().orElse(0);
  }
}
