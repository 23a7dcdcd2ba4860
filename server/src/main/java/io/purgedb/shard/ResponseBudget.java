package io.purgedb.shard;

import io.purgedb.runtime.memory.MemoryShare.Reservation;

/**
 * Bounds the results that one call holds while its other workers still evaluate. It never waits:
 * the coordinator requests the shards of a rejected result again. Thread-safe.
 */
final class ResponseBudget {
  private static final long MAX_UNRESERVED_BYTES = 4 << 20;

  /** A message exceeds this by the result of one worker at most. */
  private static final long MAX_MESSAGE_BYTES = 16 << 20;

  private final Reservation reservation;
  private final long maxBytes;
  private long totalBytes;
  private boolean isReleased;

  ResponseBudget(Reservation reservation, boolean isLocalCall) {
    maxBytes = isLocalCall ? Long.MAX_VALUE : MAX_MESSAGE_BYTES;
    this.reservation = reservation;
  }

  /** Returns whether the call may hold a further result. The first one always fits. */
  synchronized boolean tryAddResult(long sizeBytes) {
    long newBytes = totalBytes + sizeBytes;
    boolean fits =
        totalBytes == 0
            || newBytes <= MAX_UNRESERVED_BYTES
            || (!isReleased && totalBytes < maxBytes && reservation.tryResize(newBytes));
    totalBytes = fits ? newBytes : totalBytes;
    return fits;
  }

  synchronized void releaseReservation() {
    isReleased = true;
    if (reservation.getSizeBytes() > 0) {
      reservation.release();
    }
  }
}
