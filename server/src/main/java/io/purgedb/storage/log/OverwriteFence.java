package io.purgedb.storage.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InterruptedIOException;

/**
 * Divides the <em>retired</em> range of a log, which lies before its start, between the commits
 * that reuse its files and the eraser. Files are reused in log order, so one position separates the
 * two. All positions are those that the bytes had before their reuse. Thread-safe.
 */
final class OverwriteFence {
  private final LongArrayList runningWritePositions = new LongArrayList();

  /** Commits own the bytes before this position. */
  private long reusedPosition;

  /** A finished or running wipe covers the bytes before this position that no commit owns. */
  private long wipeEndPosition;

  /** Returns the first position that is neither overwritten nor about to be. */
  synchronized long getReachablePosition() {
    return Math.max(reusedPosition, wipeEndPosition);
  }

  synchronized long getReusedPosition() {
    return reusedPosition;
  }

  /** Announces a wipe up to {@code endPosition}, and returns the position at which it starts. */
  synchronized long beginWipe(long endPosition) {
    long startPosition = getReachablePosition();
    wipeEndPosition = Math.max(wipeEndPosition, endPosition);
    return startPosition;
  }

  /**
   * Gives the bytes before {@code position} to a commit. Returns false while zeros are still being
   * written to them.
   */
  synchronized boolean tryReserveForCommit(long position) {
    reusedPosition = Math.max(reusedPosition, position);
    return runningWritePositions.isEmpty()
        || runningWritePositions.longStream().noneMatch(each -> each < position);
  }

  /** Blocks until {@link #tryReserveForCommit} succeeds. */
  synchronized void reserveForCommit(long position) throws InterruptedIOException {
    try {
      while (!tryReserveForCommit(position)) {
        wait();
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("interrupted before reusing log position " + position);
    }
  }

  /** Zeroes the part of a range of the retired {@code segment} that no commit owns. Blocks. */
  void writeZeros(LogSegment segment, long fromPosition, long toPosition) throws IOException {
    long startPosition;
    synchronized (this) {
      startPosition = Math.max(fromPosition, reusedPosition);
      runningWritePositions.add(startPosition);
    }
    try {
      segment.writeZeros(startPosition, toPosition);
    } finally {
      synchronized (this) {
        runningWritePositions.rem(startPosition);
        notifyAll();
      }
    }
  }
}
