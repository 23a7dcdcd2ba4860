package io.purgedb.storage.log;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Admits records to the ready segments before they are appended. On a full disk, a commit that
 * exceeded those segments would block the commits that free space.
 */
public final class LogSpace {
  private record Waiter(
      long sizeBytes, long endPosition, WorkClass workClass, CompletableFuture<Void> future) {}

  private static final int MAX_SMALL_RECORD_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Log log;
  private final LogSegmentFiles files;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long reservedBytes;
  private long waitingBytes;

  /** Whether the ready segments have had space for the largest record since the log was opened. */
  private boolean hadCopySpace;

  LogSpace(EventLoop loop, Log log, LogSegmentFiles files) {
    this.loop = loop;
    this.log = log;
    this.files = files;
  }

  /** Returns whether {@code sizeBytes} more leave the ready space that {@code tier} must. */
  public boolean hasReadySpace(SpaceTier tier, long sizeBytes) {
    hadCopySpace |=
        files.hasReadySpace(
            SpaceTier.PRIORITY_RECORDS, computeEndPosition(0, files.getMaxRecordBytes()));
    // Like a purge that leaves no leaf, a small one needs no space for the largest record.
    // Nor does an order's record, if a full disk has prevented the allocation of that space.
    boolean isExempt =
        sizeBytes <= MAX_SMALL_RECORD_BYTES
            && (tier == SpaceTier.PURGES || (!hadCopySpace && files.isDiskFull()));
    // Each tier includes a segment for a round of compaction, so its copies must not count twice.
    long reclaimableBytes = files.hasFreeSpace() ? 0 : files.getReclaimableBytes();
    long withheldBytes =
        tier == SpaceTier.PURGES || (sizeBytes <= MAX_SMALL_RECORD_BYTES && files.isDiskFull())
            ? log.getCompactionReserve().getWithheldBytes()
            : computeWriteReserveBytes(sizeBytes);
    return files.hasReadySpace(
        tier,
        computeEndPosition(sizeBytes, isExempt ? 0 : files.getMaxRecordBytes())
            + withheldBytes
            - reclaimableBytes);
  }

  /** Adds {@code deltaBytes} to the size of the admitted records that are not yet appended. */
  public void adjustReservedBytes(long deltaBytes) {
    reservedBytes += deltaBytes;
  }

  /**
   * Completes when segments for {@code sizeBytes} were allocated, or the disk is full. It reserves
   * nothing, so the caller checks {@link #hasReadySpace} again.
   */
  public CompletableFuture<Void> awaitAllocation(long sizeBytes) {
    if (files.isClosed()) {
      return CompletableFuture.failedFuture(LogSegmentFiles.createClosedFailure());
    }
    long endPosition =
        computeEndPosition(sizeBytes, files.getMaxRecordBytes())
            + computeWriteReserveBytes(sizeBytes)
            + waitingBytes;
    CompletableFuture<Void> future = new CompletableFuture<>();
    waiters.add(new Waiter(sizeBytes, endPosition, loop.getWorkClass(), future));
    waitingBytes += sizeBytes;
    files.requestAllocation(endPosition);
    log.adjustAllocation();
    return future;
  }

  long getWaitingBytes() {
    return waitingBytes;
  }

  void completeWaiters() {
    while (!waiters.isEmpty()
        && (files.isClosed()
            || files.isDiskFull()
            || files.hasReadySpace(SpaceTier.PRIORITY_RECORDS, waiters.element().endPosition))) {
      Waiter waiter = waiters.remove();
      waitingBytes -= waiter.sizeBytes;
      loop.execute(waiter.workClass, () -> waiter.future.complete(null));
    }
  }

  /**
   * Returns what a write leaves for a pass of compaction, and for a purge of the largest record. If
   * its own record becomes the largest and the disk has room, that space is allocated afterwards.
   */
  private long computeWriteReserveBytes(long sizeBytes) {
    long ownBytes = files.hasFreeSpaceFor(3 * sizeBytes) ? 0 : sizeBytes;
    return files.getCompactionReserveBytes() + Math.max(ownBytes, files.getMaxRecordBytes());
  }

  /** Includes the space in which compaction copies the largest record. */
  private long computeEndPosition(long sizeBytes, long maxRecordBytes) {
    long copyBytes = Math.max(sizeBytes, maxRecordBytes);
    return log.getEndPosition() + reservedBytes + sizeBytes + copyBytes;
  }
}
