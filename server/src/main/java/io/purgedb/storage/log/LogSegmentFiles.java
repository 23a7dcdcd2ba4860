package io.purgedb.storage.log;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.LogKeyFile;
import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.StoreConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The files of a log. It keeps written segments allocated beyond the end of the log, which are also
 * the reserve for a full disk. A free file of the {@link SegmentList} is reused without a wipe, and
 * its plaintext records stay readable and erasable until commits overwrite them. The keys of its
 * encrypted records are destroyed before it becomes free.
 */
public final class LogSegmentFiles {
  public static final long FIRST_POSITION = 4096;
  private static final int SEGMENTS_PER_LOG = 64;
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

  /** A larger surplus is kept too, because one burst of compaction frees about this share. */
  private static final int LOG_BYTES_PER_SURPLUS_BYTE = 12;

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
  private final TaskTracker tasks = new TaskTracker();
  private final SegmentDirectory segmentDirectory;
  private final SegmentList segments;
  private final SegmentWiper wiper;
  private final SegmentKeys keys;
  private final DirectoryEncryption encryption;
  private final List<Path> obsoletePaths = new ArrayList<>();
  private boolean isRecoveryFinished;
  private @Nullable LogSegmentBuilder builder;
  private long allocatedPosition;
  private long maxRecordBytes;
  private long compactionReserveBytes;
  private long requestedPosition;
  private long compactedPosition;
  private boolean isAllocating;
  private boolean deletesNextFreeSegment;
  private boolean isDiskFull;
  private boolean isClosed;
  private long freeBytes;

  /** Opens the files in {@code directory}, or creates an empty log. Blocks. */
  public LogSegmentFiles(
      EventLoop loop,
      FileSystem fileSystem,
      DirectoryEncryption encryption,
      Path directory,
      StoreConfig config)
      throws IOException {
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.config = config;
    this.encryption = encryption;
    fileSystem.createDirectories(directory);
    LogKeyFile keyFile = new LogKeyFile(fileSystem, directory, encryption);
    segmentDirectory = new SegmentDirectory(fileSystem, directory);
    Path manifestPath = directory.resolve(Manifest.FILE_NAME);
    manifest = new Manifest(manifestPath, fileSystem.open(manifestPath));
    FileHeader header = manifest.read();
    List<LogSegment> openSegments = segmentDirectory.openSegments(obsoletePaths);
    for (int index = 0; header == null && index < openSegments.size(); index++) {
      LogSegment segment = openSegments.get(index);
      FileHeader segmentHeader = FileHeader.read(segment.file(), segment.getPath(directory), 0);
      if (segmentHeader != null) {
        // Without a manifest, replay reports the retired start of the first segment as a gap.
        header = new FileHeader(segmentHeader.salt(), openSegments.getFirst().basePosition(), 0);
      }
    }
    headerAtOpen =
        header != null ? header : new FileHeader(loop.getRandom().nextLong(), FIRST_POSITION, 0);
    segments =
        new SegmentList(
            openSegments, headerAtOpen.salt(), keyFile.getKeys(), headerAtOpen.startPosition());
    keys = new SegmentKeys(this, segments, keyFile);
    wiper = new SegmentWiper(this, segments, segmentDirectory, tasks);
    hasMissingSegment = !segments.isContiguous(manifest.readAllocatedPosition());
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
    for (LogSegment segment : getView().segments) {
      if (segment.basePosition() < getStartPosition()
          || segment.getEndPosition() > syncedPosition) {
        segment.file().syncAndDropCache();
      }
    }
  }

  /** Returns the current segments. After start-up, blocking calls need {@link #call}. */
  public SegmentView getView() {
    return segments.getView();
  }

  public DirectoryEncryption getEncryption() {
    return encryption;
  }

  /** See {@link SegmentKeys#beginEncryption}. */
  void beginEncryption(long position) {
    keys.beginEncryption(position);
  }

  /** See {@link SegmentKeys#addMissingKeys}. */
  @Nullable CompletableFuture<Void> addMissingKeys() {
    return isClosed || !isRecoveryFinished ? null : keys.addMissingKeys();
  }

  /** Rewrites what is damaged in one of the two copies of the segments' keys. */
  public CompletableFuture<Void> repairKeyFiles() {
    return getView().keys.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : run(_ -> keys.file.repairCopies());
  }

  public long getSalt() {
    return headerAtOpen.salt();
  }

  /** Returns the position of the first record that replay reads. */
  public long getStartPosition() {
    return segments.getStartPosition();
  }

  /** Returns whether a segment file was missing or truncated when the log was opened. */
  public boolean hasMissingSegment() {
    return hasMissingSegment;
  }

  /** Returns a position that the log had reached before it was opened. */
  public long getDurablePositionAtOpen() {
    return headerAtOpen.durablePosition();
  }

  /**
   * Returns the end of the first segment, or of as many small ones as equal the largest in size.
   * Stripped segments count as empty. The start must pass it to free them.
   */
  public long getReclaimEndPosition() {
    return segments.getReclaimEndPosition();
  }

  /** Returns the segments from the start of the log that end before {@code endPosition}. */
  public List<SegmentRange> listSegments(long endPosition) {
    return segments.listRanges(endPosition);
  }

  /** Returns the total size of the segments. */
  public long getSizeBytes() {
    return segments.getSizeBytes();
  }

  /** Returns the space that the log takes from its start to its end at {@code endPosition}. */
  public long getStoredBytes(long endPosition) {
    return endPosition - getStartPosition() - segments.getStrippedBytes();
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
    return hasFreeSpaceFor(0);
  }

  /** Returns whether the disk reserve remains after an allocation of {@code sizeBytes}. */
  boolean hasFreeSpaceFor(long sizeBytes) {
    return !isDiskFull && freeBytes - sizeBytes >= config.minFreeBytes();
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
    SegmentView taskView = getView();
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
    FileHeader header = new FileHeader(getSalt(), newStartPosition, durablePosition);
    return run(_ -> {
          manifest.write(header);
          keys.file.updateKeys(stored -> stored.removeBefore(newStartPosition));
        })
        .thenRun(() -> segments.retireBefore(newStartPosition));
  }

  /** See {@link Log#stripSegment}. {@code limitPosition} is sealed. */
  CompletableFuture<Void> stripSegment(
      long basePosition, long firstPosition, long limitPosition, boolean keepsHeaderSpace) {
    LogSegment segment = getView().getSegment(basePosition);
    FileHeader header = new FileHeader(getSalt(), getStartPosition(), limitPosition);
    return call(view -> {
          // Makes a loss of the copies evident.
          manifest.write(header);
          LogSegment result =
              segmentDirectory.stripSegment(segment, view, firstPosition, limitPosition);
          if (result.isStripped()) {
            keys.file.updateKeys(
                stored -> stored.removePayloadKeys(basePosition, segment.getEndPosition()));
          }
          return result;
        })
        .thenCompose(
            result ->
                keepsHeaderSpace
                    ? refreshFreeSpace().thenApply(_ -> result)
                    : CompletableFuture.completedFuture(result))
        .thenAccept(
            result -> {
              if (result.isStripped()) {
                deletesNextFreeSegment = keepsHeaderSpace && lacksHeaderSpace();
                segments.replaceSegment(segment, result);
              } else {
                isDiskFull = true;
              }
            });
  }

  /** See {@link Log#releaseSpaceForHeaders}. The log must be able to reach {@code endPosition}. */
  CompletableFuture<Void> releaseSpaceForHeaders(long endPosition, long maxBytes) {
    LogSegment last = getView().segments.getLast();
    // The eraser must still reach the former records of a segment with a fence.
    if (!lacksHeaderSpace()
        || isAllocating
        || keys.isAdding()
        || last.reuseFence() != null
        || last.capacityBytes() > maxBytes
        || !hasReadySpace(SpaceTier.COMPACTION, endPosition + last.capacityBytes())) {
      return CompletableFuture.completedFuture(null);
    }
    isAllocating = true;
    segments.removeLastSegment();
    allocatedPosition = last.basePosition();
    UnaryOperator<LogKeys> keyChange = current -> current.truncateAt(last.basePosition());
    segments.updateKeys(keyChange);
    return tasks
        .awaitRunningTasks()
        .thenCompose(
            _ ->
                run(
                    view -> {
                      manifest.writeAllocatedPosition(view.salt, last.basePosition());
                      keys.file.updateKeys(keyChange);
                      segmentDirectory.deleteSegments(List.of(last), _ -> true);
                      fileSystem.syncDirectory(directory);
                    }))
        .thenCompose(_ -> refreshFreeSpace())
        .thenRun(() -> isAllocating = false);
  }

  private boolean lacksHeaderSpace() {
    return freeBytes < getLargestCapacityBytes() / 2;
  }

  SegmentWiper getWiper() {
    return wiper;
  }

  /**
   * Makes the log continue at {@code endPosition}, and changes no file.
   *
   * @param hasCleanTail see {@link SegmentView#clearOutside}
   * @return the blocking step that erases what lies outside the log and makes all files durable. It
   *     precedes {@link Log#start}, and returns {@link SegmentView.Writer#getSkippedPosition}
   */
  public Task<Long> planRecovery(long endPosition, boolean hasCleanTail) {
    SegmentView view = getView();
    List<LogSegment> detached = removeDetachedSegments(endPosition);
    long startPosition = getStartPosition();
    long allocatedEndPosition = allocatedPosition;
    segments.retiredFence.beginWipe(startPosition);
    segments.retireBefore(startPosition);
    UnaryOperator<LogKeys> keyChange = keys.planRecovery(endPosition);
    segments.updateKeys(keyChange);
    return _ -> {
      fileSystem.syncDirectory(directory);
      for (Path path : obsoletePaths) {
        FileEraser.eraseFile(fileSystem, path);
      }
      // The manifest proves the replayed end, which no later batch does yet. One more byte
      // preserves
      // the evidence of a missing segment until the next commit has recorded the loss.
      long durablePosition = hasMissingSegment ? endPosition + 1 : endPosition;
      manifest.write(
          new FileHeader(
              getSalt(), startPosition, Math.max(durablePosition, getDurablePositionAtOpen())));
      long skippedPosition = view.clearOutside(startPosition, endPosition, hasCleanTail);
      // In the other order, a crash could leave a torn first batch without any key.
      keys.file.updateKeys(keyChange);
      keys.file.reserveSlots(view.segments.size());
      for (LogSegment segment : detached) {
        segmentDirectory.deleteSegments(List.of(segment), _ -> true);
        fileSystem.syncDirectory(directory);
      }
      manifest.writeAllocatedPosition(view.salt, allocatedEndPosition);
      return skippedPosition;
    };
  }

  /** Permits allocation, after the step of {@link #planRecovery}. */
  void markRecoveryFinished() {
    isRecoveryFinished = true;
  }

  /** Removes the unused segments that a lost or truncated file separates from the log's end. */
  private List<LogSegment> removeDetachedSegments(long endPosition) {
    List<LogSegment> detached = new ArrayList<>();
    allocatedPosition = endPosition;
    for (LogSegment segment : getView().segments) {
      // No commit can continue a log whose remains end in a header file.
      boolean isUsable =
          segment.isStripped()
              ? segment.getEndPosition() <= endPosition
              : segment.capacityBytes() > 0;
      if (segment.basePosition() <= allocatedPosition && isUsable) {
        allocatedPosition = Math.max(allocatedPosition, segment.getEndPosition());
      } else {
        segments.removeDetachedSegment(segment);
        detached.add(segment);
      }
    }
    return detached;
  }

  /** Returns the position below which the log has segments, and the keys that it needs. */
  long getWritablePosition() {
    return Math.min(allocatedPosition, keys.getEndPosition());
  }

  /** Returns the position below which the log has segments. */
  long getAllocatedPosition() {
    return allocatedPosition;
  }

  /** Returns the distance from {@code position} to the next block boundary of its file, or 0. */
  int computePaddingBytes(long position) {
    // The capacities of future segments are multiples of the block size.
    long fileOffset =
        position < allocatedPosition
            ? getView().getSegment(position).toOffset(position)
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

  public int getMinCapacityBytes() {
    return config.minSegmentBytes();
  }

  long getLargestCapacityBytes() {
    return segments.getLargestCapacityBytes();
  }

  /** Makes allocation proceed at least as for a log that ends at {@code endPosition}. */
  void requestAllocation(long endPosition) {
    requestedPosition = Math.max(requestedPosition, endPosition);
  }

  /** Records that compaction has copied the live records before {@code position}. */
  public void setCompactedPosition(long position) {
    compactedPosition = position;
  }

  /** Returns the space that the log takes from the position that compaction has reached. */
  long getUncompactedBytes(long endPosition) {
    return getStoredBytes(endPosition) - segments.getStoredBytesBefore(compactedPosition);
  }

  /** Returns the size of the compacted range that is not ready space yet, at most one segment. */
  long getReclaimableBytes() {
    return segments.getReclaimableBytes(compactedPosition);
  }

  public long getMaxRecordBytes() {
    return maxRecordBytes;
  }

  /**
   * Returns whether the ready segments leave what {@code tier} must, if the log grows to {@code
   * endPosition}.
   */
  public boolean hasReadySpace(SpaceTier tier, long endPosition) {
    return allocatedPosition - endPosition >= tier.minReadySegmentCount * getLargestCapacityBytes();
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
    // A write of the largest size then leaves the rewrite bytes without waiting for an allocation.
    long reserveBytes = maxRecordBytes + getRewriteBytes() + compactionReserveBytes;
    return allocatedPosition
        - Math.max(endPosition + reserveBytes, requestedPosition)
        - RESERVE_SEGMENT_COUNT * Math.max(computeCapacity(endPosition), getLargestCapacityBytes());
  }

  /** Measures the free space, and permits another allocation after one that failed. */
  CompletableFuture<Void> refreshFreeSpace() {
    return call(_ -> fileSystem.getFreeBytes(directory))
        .thenAccept(
            measuredBytes -> {
              freeBytes = measuredBytes;
              keys.permitRetry();
              isDiskFull &= measuredBytes < 2 * getLargestCapacityBytes();
            });
  }

  /**
   * Starts to create, recycle or delete one segment for a log that ends at {@code endPosition}.
   *
   * @return null if there is nothing to do now
   */
  @Nullable CompletableFuture<Void> adjustAllocation(long endPosition) {
    if (isAllocating || isClosed || !isRecoveryFinished) {
      return null;
    }
    long capacityBytes = computeCapacity(endPosition);
    long surplusBytes = computeSurplusBytes(endPosition);
    FencedSegment free = segments.findFirstFreeSegment();
    long headersEndPosition = segments.findErasableHeadersEnd(!hasFreeSpace());
    CompletableFuture<Void> step;
    if (free != null) {
      LogSegment retired = free.segment();
      // Near the disk reserve, a surplus would keep writes refused.
      long maxSurplusBytes =
          freeBytes / 2 >= config.minFreeBytes()
              ? Math.max(
                  SURPLUS_SEGMENT_COUNT * capacityBytes,
                  getStoredBytes(endPosition) / LOG_BYTES_PER_SURPLUS_BYTE)
              : 0;
      boolean isReusable =
          (retired.capacityBytes() <= capacityBytes
                  && retired.capacityBytes() >= capacityBytes / MAX_REUSE_RATIO)
              ? surplusBytes < maxSurplusBytes
              : surplusBytes < 0 && isDiskFull;
      boolean isReused = isReusable && !deletesNextFreeSegment;
      deletesNextFreeSegment = false;
      // A task with an earlier view does not know that the segment is retired.
      step =
          tasks
              .awaitRunningTasks()
              .thenCompose(_ -> isReused ? reuseSegment(free) : wiper.deleteSegment(free))
              .thenRun(segments::removeFirstFreeSegment);
    } else if (headersEndPosition > 0) {
      step = wiper.wipeBefore(headersEndPosition);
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
            : new LogSegmentBuilder(fileSystem, directory, getSalt(), capacityBytes);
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
    return call(view -> {
          keys.file.reserveSlots(view.segments.size());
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
              List<FileHandle> openFiles = segments.listOpenFiles();
              LogSegmentBuilder unfinished = builder;
              return loop.offload(
                  () -> {
                    for (FileHandle file : openFiles) {
                      file.close();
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
        Long.highestOneBit(getStoredBytes(endPosition) / SEGMENTS_PER_LOG),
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
    segments.addSegment(segment);
    allocatedPosition = segment.getEndPosition();
  }

  private CompletableFuture<Void> reuseSegment(FencedSegment free) {
    long basePosition = allocatedPosition;
    return call(view -> recordSegment(segmentDirectory.reuseSegment(free, view, basePosition)))
        .thenAccept(this::addSegment)
        // The new name may need another block of the directory. A deletion frees an entry.
        .exceptionallyCompose(
            failure ->
                DatabaseException.unwrap(failure) instanceof DiskFullException
                    ? wiper.deleteSegment(free)
                    : CompletableFuture.failedFuture(failure));
  }
}
