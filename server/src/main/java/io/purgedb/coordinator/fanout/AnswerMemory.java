package io.purgedb.coordinator.fanout;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare.Reservation;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reservation for the large answers of a query, or of several in sequence. Their size is
 * unknown until they arrive, because each worker adds a document or a table of counts of any size.
 * So a query whose answers do not fit discards them, waits, and runs again.
 */
public final class AnswerMemory {
  /** The reservation of a batch covers the answers of ordinary documents. */
  private static final int MAX_UNRESERVED_BYTES = 4 << 20;

  private volatile @Nullable Reservation reservation;

  /** The reserved bytes for the answers of earlier queries, which cannot be discarded. */
  private volatile long retainedBytes;

  /**
   * Returns whether the running query may keep {@code receivedBytes}, and reserves {@code
   * expectedBytes} for all of its answers if so.
   */
  boolean tryReserve(EventLoop loop, long receivedBytes, long expectedBytes) {
    if (receivedBytes <= MAX_UNRESERVED_BYTES) {
      return true;
    }
    Reservation current = getReservation(loop);
    long totalBytes = Math.max(current.getSizeBytes(), retainedBytes + expectedBytes);
    // Waiting with retained answers could deadlock.
    return current.tryResize(totalBytes) || retainedBytes > 0;
  }

  /** The size at least doubles, which bounds the repetitions of a query. */
  CompletableFuture<Void> awaitReservation(EventLoop loop, long expectedBytes) {
    Reservation current = getReservation(loop);
    return current.awaitResize(Math.max(expectedBytes, 2 * current.getSizeBytes()), loop);
  }

  void retainAnswers() {
    Reservation current = reservation;
    retainedBytes = current == null ? 0 : current.getSizeBytes();
  }

  /** Call it once no query that uses this instance is running. */
  public void releaseReservation() {
    Reservation current = reservation;
    if (current != null) {
      current.release();
    }
    retainedBytes = 0;
  }

  private Reservation getReservation(EventLoop loop) {
    Reservation current = reservation;
    if (current == null) {
      current =
          loop.getMemoryBudget()
              .getShare(MemoryPool.ANSWER, loop.getWorkClass())
              .createReservation();
      reservation = current;
    }
    return current;
  }
}
