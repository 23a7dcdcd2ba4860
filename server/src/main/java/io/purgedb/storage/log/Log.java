package io.purgedb.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.UnreadableRecords;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Appends records, commits them in atomic batches, and reads them back. A batch closes between two
 * tasks of the event loop, and only one is being written at a time. Each batch ends at a block
 * boundary, so a torn write of the next one cannot damage it.
 */
public final class Log {
  private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;

  /** For each work class. Leaves offload threads for its writes. */
  private static final int MAX_RUNNING_READ_COUNT = 32;

  /** For each class below {@link WorkClass#WRITE}, which must not fill the queue of the device. */
  private static final int MAX_RUNNING_SCAN_READ_COUNT = 8;

  /** A slow disk would need many seconds for the full backlog, and erasure waits for commits. */
  private static final int SLOW_DISK_BACKLOG_DIVISOR = 32;

  /**
   * Reads of a changing document wait for its commit, so the steps of a commit do not queue behind
   * writes. They still run at the expense of writes.
   */
  private static final WorkClass COMMIT_QUEUE_CLASS = WorkClass.CONTROL;

  private final EventLoop loop;
  private final LogSegmentFiles files;
  private final SyncMarker marker;
  private final StoreConfig config;

  private final Map<WorkClass, TaskLimiter> readLimiters = new EnumMap<>(WorkClass.class);
  private final CachedLogReader cachedReader;
  private final CommitPacer pacer;
  private final CommitWriter commitWriter;
  private final LogSpace space;
  private final CompactionReserve compactionReserve;
  private ByteBuf metadataBuffer = createBuffer();
  private ByteBuf payloadBuffer = createBuffer();
  private Batch openBatch = new Batch();
  private Batch closedBatch = new Batch();
  private Runnable commitListener = () -> {};
  private CompletableFuture<Void> commitPermit = CompletableFuture.completedFuture(null);
  private boolean isEncrypting;
  private long nonce;
  private boolean hasAppendedPlaintext;
  private long appendedRecordCount;
  private long syncedPosition;
  private long sealedPosition;
  private long lastLargeRecordNanos;
  private boolean isCommitPending;
  private boolean isAwaitingSpace;
  private boolean isSealRequested;
  private boolean isIdleSealScheduled;
  private boolean isFailed;

  /** Continues a replayed log at {@code endPosition}; see {@link LogSegmentFiles#planRecovery}. */
  public Log(
      EventLoop loop,
      LogSegmentFiles files,
      SyncMarker marker,
      StoreConfig config,
      long endPosition) {
    this.loop = loop;
    this.files = files;
    this.marker = marker;
    this.config = config;
    pacer = new CommitPacer(loop, config.commitIntervalNanos());
    cachedReader = new CachedLogReader(files);
    commitWriter = new CommitWriter(loop, files);
    compactionReserve = new CompactionReserve(this, files, LogSegmentFiles.getBlockBytes(config));
    space = new LogSpace(loop, this, files);
    openBatch.position = endPosition;
    syncedPosition = endPosition;
    isCommitPending = true;
  }

  /** Creates a growable heap buffer that needs no release. */
  public static ByteBuf createBuffer() {
    return new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 256, Integer.MAX_VALUE);
  }

  /**
   * Starts committing. Until then, the log does not use its event loop.
   *
   * @param listener runs after each commit
   */
  public void start(Runnable listener) {
    commitListener = listener;
    files.markRecoveryFinished();
    isCommitPending = false;
    adjustAllocation();
    scheduleCommit();
  }

  public LogSegmentFiles getFiles() {
    return files;
  }

  public LogSpace getSpace() {
    return space;
  }

  public CompactionReserve getCompactionReserve() {
    return compactionReserve;
  }

  public long getEndPosition() {
    return openBatch.getEndPosition();
  }

  /** Returns the size of the last record, which starts at {@code position}. */
  public int getSizeBytesFrom(long position) {
    return (int) (getEndPosition() - position);
  }

  /** Returns the number of records that were appended since the log was opened. */
  public long getAppendedRecordCount() {
    return appendedRecordCount;
  }

  public long getSyncedPosition() {
    return syncedPosition;
  }

  /** Returns whether the log is so large that new document records should be compressed. */
  public boolean isCompressionDue() {
    return files.getStoredBytes(getEndPosition()) >= config.compressionThresholdBytes();
  }

  public boolean isOverloaded() {
    return getEndPosition() + space.getWaitingBytes() - syncedPosition > config.maxUnsyncedBytes()
        || (openBatch.buffer.writerIndex() > config.maxUnsyncedBytes() / SLOW_DISK_BACKLOG_DIVISOR
            && pacer.isCommitOverdue());
  }

  /** Returns the shared, cleared buffer for the metadata of the next record. */
  public ByteBuf beginMetadata() {
    metadataBuffer = clearBuffer(metadataBuffer);
    return metadataBuffer;
  }

  /** Returns the shared, cleared buffer for the payload of the next record. */
  public ByteBuf beginPayload() {
    payloadBuffer = clearBuffer(payloadBuffer);
    return payloadBuffer;
  }

  /** Appends a record and returns its position. It ends at {@link #getEndPosition}. */
  public long append(RecordType type, long previousPosition, ByteBuf metadata, ByteBuf payload) {
    long position = getEndPosition();
    if (payload.readableBytes() > MAX_RETAINED_BUFFER_BYTES / 4) {
      lastLargeRecordNanos = loop.getNanos();
    }
    ByteBuf buffer = openBatch.buffer;
    if (buffer.writableBytes() < payload.readableBytes()) {
      // Without the margin, the header and the commit record would cause a second copy.
      buffer.ensureWritable(Math.max(buffer.capacity(), payload.readableBytes() / 16 * 17));
    }
    // The padding of a commit record stays zero, which a header file omits.
    boolean isEncrypted = type != RecordType.COMMIT && startEncryptionIfDue();
    RecordFormat.writeRecord(
        buffer,
        files.getSalt(),
        position,
        type,
        previousPosition,
        metadata,
        payload,
        isEncrypted,
        nonce);
    hasAppendedPlaintext |= !isEncrypted && type != RecordType.COMMIT && type != RecordType.STATE;
    openBatch.recordCount++;
    if (loop.getWorkClass() != WorkClass.MAINTENANCE) {
      openBatch.foregroundRecordCount++;
    }
    appendedRecordCount++;
    scheduleCommit();
    return position;
  }

  /** Returns whether the next record is encrypted. */
  private boolean startEncryptionIfDue() {
    DirectoryEncryption encryption = files.getEncryption();
    if (!isEncrypting && encryption.isEncrypting()) {
      isEncrypting = true;
      nonce = encryption.createLogNonce();
      files.beginEncryption(getEndPosition());
    }
    return isEncrypting;
  }

  /** Returns whether a record of a document was appended in plaintext since the log was opened. */
  public boolean hasAppendedPlaintext() {
    return hasAppendedPlaintext;
  }

  /** Completes when the bytes before {@code position} are durable and the marker covers them. */
  public CompletableFuture<Void> awaitSync(long position) {
    if (position <= syncedPosition) {
      // While a batch's waiters are being completed, a new one must not overtake them.
      return closedBatch.waiters.isEmpty()
              || position <= sealedPosition
              || closedBatch.getEndPosition() > syncedPosition
          ? CompletableFuture.completedFuture(null)
          : closedBatch.addWaiter();
    }
    if (files.isClosed()) {
      return CompletableFuture.failedFuture(LogSegmentFiles.createClosedFailure());
    }
    return (position <= openBatch.position ? closedBatch : openBatch).addWaiter();
  }

  /**
   * Completes when the bytes before {@code position} lie in batches that have a synced successor.
   * Only then may they be overwritten, because replay verifies the payloads of the last batch.
   */
  public CompletableFuture<Void> awaitSeal(long position) {
    return awaitSync(position)
        .thenCompose(
            _ -> {
              if (position <= sealedPosition) {
                return CompletableFuture.completedFuture(null);
              }
              isSealRequested = true;
              scheduleCommit();
              return awaitSync(getEndPosition() + 1);
            });
  }

  /**
   * Reads a record from memory or the page cache.
   *
   * @return null if the read needs {@link #readAll}. The result is valid until the next call on
   *     this log.
   */
  public @Nullable LogRecord tryRead(long position, int sizeBytes) {
    if (position >= syncedPosition) {
      Batch batch = position >= openBatch.position ? openBatch : closedBatch;
      return RecordFormat.parseIntact(
          batch.buffer.array(),
          (int) (position - batch.position),
          sizeBytes,
          position,
          files.getSalt(),
          batch.isEncrypted ? files.getView().keys : null);
    }
    return cachedReader.tryRead(position, sizeBytes);
  }

  /**
   * Returns up to {@code maxCount} records from {@code position}, as far as one read from the page
   * cache reaches. Their payloads are unverified, and their bytes are valid until the next scan.
   *
   * @param toPosition a synced position at or before which all returned records end
   */
  public List<LogRecord> scanCached(long position, long toPosition, int maxCount) {
    return cachedReader.scanRecords(position, toPosition, maxCount);
  }

  /**
   * Reads records, the uncached ones in one offloaded task. A record that is not intact yields a
   * gap; the caller decides whether it was moved or erased meanwhile, or is damaged.
   */
  public CompletableFuture<List<LogRecord>> readAll(long[] positions, int[] sizes) {
    return readAndDecode(positions, sizes, records -> records);
  }

  /** As {@link #readAll}, followed by {@code decoder} on the thread that has read the records. */
  public <T> CompletableFuture<T> readAndDecode(
      long[] positions, int[] sizes, Function<List<LogRecord>, T> decoder) {
    LogRecord[] records = new LogRecord[positions.length];
    boolean isComplete = true;
    for (int index = 0; index < positions.length; index++) {
      LogRecord record =
          isComplete || positions[index] >= syncedPosition
              ? tryRead(positions[index], sizes[index])
              : null;
      if (record == null) {
        isComplete = false;
      } else {
        records[index] = record.copy();
      }
    }
    if (isComplete) {
      return CompletableFuture.completedFuture(decoder.apply(Arrays.asList(records)));
    }
    return readLimiters
        .computeIfAbsent(loop.getWorkClass(), Log::createReadLimiter)
        .submitTask(
            () -> files.call(view -> decoder.apply(readMissing(view, positions, sizes, records))))
        .exceptionallyCompose(this::handleReadFailure);
  }

  /** Fails only the read that met an unreadable block, and stops the node on any other failure. */
  public <T> CompletableFuture<T> handleReadFailure(Throwable failure) {
    return UnreadableRecords.isUnreadable(failure)
        ? CompletableFuture.failedFuture(UnreadableRecords.createFailure())
        : haltOnFailure(CompletableFuture.failedFuture(failure));
  }

  private static TaskLimiter createReadLimiter(WorkClass workClass) {
    return new TaskLimiter(
        workClass.compareTo(WorkClass.WRITE) <= 0
            ? MAX_RUNNING_READ_COUNT
            : MAX_RUNNING_SCAN_READ_COUNT);
  }

  /** Replaces the null elements of {@code records}. Blocks. */
  private static List<LogRecord> readMissing(
      SegmentView view, long[] positions, int[] sizes, LogRecord[] records) throws IOException {
    for (int index = 0; index < positions.length; index++) {
      if (records[index] == null) {
        byte[] bytes = view.read(positions[index], sizes[index]);
        records[index] =
            RecordFormat.parseIntact(
                bytes, 0, bytes.length, positions[index], view.salt, view.keys);
      }
    }
    return Arrays.asList(records);
  }

  /** Durably retires the log before the record at {@code newStartPosition}. */
  public CompletableFuture<Void> advanceStart(long newStartPosition) {
    long durablePosition = getEndPosition();
    return awaitSeal(durablePosition)
        .thenCompose(_ -> files.advanceStart(newStartPosition, durablePosition))
        .thenRun(this::adjustAllocation);
  }

  /**
   * Durably replaces {@code segment}, which no live record overlaps, by the headers of its records.
   * A full disk leaves it unchanged. It must not overlap another call, or {@link #advanceStart}.
   *
   * @param firstPosition the start of the record that holds the first byte of {@code segment}
   * @param keepsHeaderSpace whether to delete the freed file if the next header file needs its
   *     space
   */
  public CompletableFuture<Void> stripSegment(
      SegmentRange segment, long firstPosition, boolean keepsHeaderSpace) {
    long durablePosition = getEndPosition();
    return awaitSeal(durablePosition)
        .thenCompose(
            _ ->
                files.stripSegment(
                    segment.basePosition(), firstPosition, durablePosition, keepsHeaderSpace))
        .thenRun(this::adjustAllocation);
  }

  /**
   * Deletes a ready segment of at most {@code maxBytes} if the free space may not hold a header
   * file, and the others hold {@code copyBytes} more.
   */
  public CompletableFuture<Void> releaseSpaceForHeaders(long copyBytes, long maxBytes) {
    return files
        .releaseSpaceForHeaders(getEndPosition() + copyBytes, maxBytes)
        .thenRun(this::adjustAllocation);
  }

  /** Completes when no file holds a byte of the log before its current start. */
  public CompletableFuture<Void> wipeRetiredRange() {
    return files
        .getWiper()
        .wipeBefore(files.getStartPosition())
        .thenCompose(_ -> awaitOverwrites());
  }

  /** Completes when the bytes before {@link SegmentView#getReachablePosition} are durably gone. */
  public CompletableFuture<Void> awaitOverwrites() {
    return files
        .getWiper()
        .awaitWipes()
        .thenCompose(_ -> awaitSync(isAwaitingSpace ? syncedPosition : openBatch.position));
  }

  /** Measures the free disk space, and resumes allocation if a full disk had stopped it. */
  public CompletableFuture<Void> refreshFreeSpace() {
    return files.refreshFreeSpace().thenRun(this::adjustAllocation);
  }

  /** Stops the node if {@code future} fails, unless the reason is that the log was closed. */
  public <T> CompletableFuture<T> haltOnFailure(CompletableFuture<T> future) {
    return future.whenComplete(
        (_, failure) -> {
          if (failure == null || isFailed) {
            return;
          }
          Throwable cause = DatabaseException.unwrap(failure);
          if (!(files.isClosed() && cause instanceof DatabaseException)) {
            // After a failed sync, the page cache may hold bytes that the disk lacks.
            isFailed = true;
            marker.invalidate();
            loop.halt(cause);
          }
        });
  }

  /**
   * Commits neither the open batch nor a later one before {@code permit} completes. If it fails,
   * the node stops, and those records are gone.
   */
  public void suspendCommits(CompletableFuture<Void> permit) {
    commitPermit = CompletableFuture.allOf(commitPermit, haltOnFailure(permit));
  }

  /** Seals the records appended so far and closes the files. Later waiters fail. */
  public CompletableFuture<Void> close() {
    return awaitSeal(getEndPosition()).thenCompose(_ -> closeWithoutCommit());
  }

  /** Closes the files, and fails the waiters of the uncommitted records. */
  public CompletableFuture<Void> closeWithoutCommit() {
    return files
        .close()
        .thenRun(
            () -> {
              space.completeWaiters();
              for (Batch batch : List.of(closedBatch, openBatch)) {
                while (!batch.waiters.isEmpty()) {
                  batch
                      .waiters
                      .remove()
                      .future()
                      .completeExceptionally(LogSegmentFiles.createClosedFailure());
                }
              }
            });
  }

  private void scheduleCommit() {
    if (isCommitPending || (openBatch.recordCount == 0 && !isSealRequested)) {
      return;
    }
    isCommitPending = true;
    Runnable commit = () -> loop.runAs(WorkClass.WRITE, this::closeBatch);
    long delayNanos = pacer.planCommit();
    if (delayNanos > 0) {
      loop.schedule(COMMIT_QUEUE_CLASS, delayNanos, commit);
    } else {
      loop.execute(COMMIT_QUEUE_CLASS, commit);
    }
  }

  private void closeBatch() {
    if (commitPermit.state() != Future.State.SUCCESS) {
      commitPermit.thenRun(() -> loop.execute(WorkClass.WRITE, this::closeBatch));
      return;
    }
    ByteBuf metadata = beginMetadata();
    Encoding.writeVarLong(metadata, openBatch.buffer.writerIndex());
    padToBlockBoundary(metadata);
    append(RecordType.COMMIT, LogRecord.NO_POSITION, metadata, Unpooled.EMPTY_BUFFER);
    Batch batch = openBatch;
    openBatch = closedBatch;
    openBatch.reset(batch.getEndPosition(), this::clearBuffer);
    closedBatch = batch;
    isSealRequested = false;
    isAwaitingSpace = true;
    adjustAllocation();
  }

  /** Extends the {@code metadata} of the next record, which has no payload, with zeros. */
  private void padToBlockBoundary(ByteBuf metadata) {
    while (true) {
      int paddingBytes =
          files.computePaddingBytes(
              getEndPosition() + RecordFormat.computeUnlinkedHeaderBytes(metadata.readableBytes()));
      if (paddingBytes == 0) {
        return;
      }
      // The last byte is added separately, because the size field may grow by one byte.
      metadata.writeZero(Math.max(1, paddingBytes - 1));
    }
  }

  /** Keeps segments allocated ahead, and writes the closed batch once they can hold it. */
  void adjustAllocation() {
    if (isAwaitingSpace && closedBatch.getEndPosition() <= files.getWritablePosition()) {
      isAwaitingSpace = false;
      loop.runAs(COMMIT_QUEUE_CLASS, this::writeClosedBatch);
    }
    space.completeWaiters();
    // In the class of a commit's steps, the zeros of a segment would bypass the disk queue.
    loop.runAs(WorkClass.WRITE, this::startAllocationStep);
  }

  private void startAllocationStep() {
    continueAllocationAfter(files.addMissingKeys());
    continueAllocationAfter(files.adjustAllocation(getEndPosition()));
  }

  private void continueAllocationAfter(@Nullable CompletableFuture<Void> step) {
    if (step != null) {
      haltOnFailure(step.thenRun(this::adjustAllocation));
    }
  }

  private void writeClosedBatch() {
    if (isEncrypting) {
      closedBatch.encryptRecords(files.getView());
    }
    haltOnFailure(
        commitWriter
            .writeBatch(closedBatch, pacer.getFlushNanos())
            .thenAccept(groupSize -> loop.runAs(WorkClass.WRITE, () -> finishCommit(groupSize))));
  }

  private void finishCommit(int groupSize) {
    if (isFailed) {
      return;
    }
    sealedPosition = closedBatch.position;
    syncedPosition = closedBatch.getEndPosition();
    marker.setSyncedPosition(syncedPosition);
    pacer.recordWrites(
        openBatch.foregroundRecordCount > 0 ? closedBatch.foregroundRecordCount : 0,
        isCompressionDue());
    pacer.recordCommit(closedBatch.recordCount - 1, openBatch.recordCount > 0, groupSize);
    while (!closedBatch.waiters.isEmpty()) {
      loop.runAs(
          closedBatch.waiters.element().workClass(), closedBatch::completeWaitersOfFirstClass);
    }
    isCommitPending = false;
    scheduleCommit();
    scheduleIdleSeal();
    commitListener.run();
  }

  /**
   * Gives the last batch of an idle log a successor. Without one and without the marker, replay
   * could not tell later damage to that batch from a torn write.
   */
  private void scheduleIdleSeal() {
    if (isIdleSealScheduled) {
      return;
    }
    isIdleSealScheduled = true;
    loop.schedule(
        config.maintenancePeriodNanos(),
        () -> {
          isIdleSealScheduled = false;
          if (!isCommitPending && closedBatch.recordCount > 1) {
            isSealRequested = true;
            scheduleCommit();
          } else if (!isCommitPending) {
            payloadBuffer = clearBuffer(payloadBuffer);
            closedBatch.reset(syncedPosition, this::clearBuffer);
            openBatch.reset(syncedPosition, this::clearBuffer);
          }
        });
  }

  /**
   * Large buffers are kept while large records arrive, because their allocation stalls the loop.
   */
  private ByteBuf clearBuffer(ByteBuf buffer) {
    return buffer.capacity() > MAX_RETAINED_BUFFER_BYTES
            && loop.getNanos() - lastLargeRecordNanos >= config.maintenancePeriodNanos()
        ? createBuffer()
        : buffer.clear();
  }
}
