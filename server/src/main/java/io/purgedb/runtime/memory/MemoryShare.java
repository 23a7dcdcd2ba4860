package io.purgedb.runtime.memory;

import io.purgedb.runtime.scheduler.WorkClass;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The bytes that one work class may reserve in one pool. Waiting reservations are granted in FIFO
 * order. A reservation counts as at most 60% of the limit, so one of any size can be granted, and
 * small ones, which do not queue while they fit, proceed beside it. The others also wait while the
 * heap lacks headroom.
 *
 * <p>The limits of all shares exceed the heap. So once a fifth of a share is reserved, a further
 * reservation also needs capacity in the common {@link BurstLimit}. Thread-safe.
 */
public final class MemoryShare {
  /**
   * The state of a share.
   *
   * @param waitingCount the reservations that wait now
   * @param exhaustionCount the reservations that have waited or were refused
   */
  public record Statistics(
      long limitBytes, long reservedBytes, int waitingCount, long exhaustionCount) {}

  private record Waiter(
      LongSupplier getSizeBytes, Executor executor, CompletableFuture<Void> grant) {}

  private static final int MAX_RESERVATION_PERCENT = 60;
  private static final int SMALL_RESERVATION_PERCENT = 1;
  private static final int GUARANTEED_PERCENT = 20;

  private final WorkClass workClass;
  private final long limitBytes;
  private final long guaranteedBytes;
  private final BooleanSupplier hasHeapHeadroom;
  private final BurstLimit burstLimit;

  // Guarded by this.
  private final LinkedHashMap<Reservation, Waiter> waiters = new LinkedHashMap<>();
  private long reservedBytes;
  private long exhaustionCount;

  MemoryShare(
      WorkClass workClass,
      long limitBytes,
      BurstLimit burstLimit,
      BooleanSupplier hasHeapHeadroom) {
    this.burstLimit = burstLimit;
    this.hasHeapHeadroom = hasHeapHeadroom;
    this.workClass = workClass;
    this.limitBytes = limitBytes;
    this.guaranteedBytes = limitBytes * GUARANTEED_PERCENT / 100;
  }

  /** Returns a reservation of 0 bytes. */
  public Reservation createReservation() {
    return new Reservation();
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public synchronized Statistics getStatistics() {
    return new Statistics(limitBytes, reservedBytes, waiters.size(), exhaustionCount);
  }

  private long capSize(long sizeBytes) {
    return Math.min(sizeBytes, limitBytes * MAX_RESERVATION_PERCENT / 100);
  }

  /**
   * Returns the change of the bytes above the guarantee if the share grows by {@code growthBytes}.
   */
  private long computeBurstGrowth(long growthBytes) {
    return Math.clamp(reservedBytes + growthBytes, guaranteedBytes, limitBytes)
        - Math.clamp(reservedBytes, guaranteedBytes, limitBytes);
  }

  private boolean isSmall(long sizeBytes) {
    return sizeBytes <= limitBytes * SMALL_RESERVATION_PERCENT / 100;
  }

  private boolean mayAllocate(long sizeBytes) {
    return isSmall(sizeBytes) || hasHeapHeadroom.getAsBoolean();
  }

  synchronized void grantWaiters() {
    while (!waiters.isEmpty()) {
      Map.Entry<Reservation, Waiter> first = waiters.firstEntry();
      Waiter waiter = first.getValue();
      long sizeBytes = capSize(waiter.getSizeBytes().getAsLong());
      if (!first.getKey().hasCapacityFor(sizeBytes) || !mayAllocate(sizeBytes)) {
        return;
      }
      waiters.pollFirstEntry();
      first.getKey().recordSize(sizeBytes);
      WorkClass previousClass = workClass.makeCurrent();
      waiter.executor().execute(() -> waiter.grant().complete(null));
      previousClass.makeCurrent();
    }
  }

  /** The bytes of one holder. Each method takes the new total, and cancels a pending wait. */
  public final class Reservation {
    private volatile long heldBytes;

    private Reservation() {}

    public long getSizeBytes() {
      return heldBytes;
    }

    /** Changes the size to {@code sizeBytes} if that needs no wait, and returns whether it did. */
    public boolean tryResize(long sizeBytes) {
      synchronized (MemoryShare.this) {
        long cappedBytes = capSize(sizeBytes);
        // A holder goes before the waiters, which need it to finish.
        boolean skipsQueue = heldBytes > 0 || waiters.isEmpty() || isSmall(sizeBytes);
        if (cappedBytes <= heldBytes || (skipsQueue && hasCapacityFor(cappedBytes))) {
          forceResize(cappedBytes);
          return true;
        }
        exhaustionCount++;
        return false;
      }
    }

    /**
     * Returns a future that is complete, or completes in a task of {@code executor}, once the size
     * is {@code sizeBytes}. The reservation holds 0 bytes while it waits. The future of a cancelled
     * wait never completes.
     */
    public CompletableFuture<Void> awaitResize(long sizeBytes, Executor executor) {
      return awaitResize(() -> sizeBytes, executor);
    }

    /** As the other overload, for an estimate that may change during the wait. */
    public CompletableFuture<Void> awaitResize(LongSupplier getSizeBytes, Executor executor) {
      synchronized (MemoryShare.this) {
        long sizeBytes = getSizeBytes.getAsLong();
        if (mayAllocate(sizeBytes) && tryResize(sizeBytes)) {
          return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> grant = new CompletableFuture<>();
        waiters.putLast(this, new Waiter(getSizeBytes, executor, grant));
        recordSize(0);
        grantWaiters();
        return grant;
      }
    }

    /** Changes the size even above the limit, for memory that is already allocated. */
    public void forceResize(long sizeBytes) {
      synchronized (MemoryShare.this) {
        if (!waiters.isEmpty()) {
          waiters.remove(this);
        }
        recordSize(sizeBytes);
        grantWaiters();
      }
    }

    /** Changes the size to 0. The reservation may be used again. */
    public void release() {
      forceResize(0);
    }

    /** A reservation waits only beside another of its share, whose release resumes it. */
    private boolean hasCapacityFor(long sizeBytes) {
      long growthBytes = sizeBytes - heldBytes;
      return reservedBytes + growthBytes <= limitBytes
          && (reservedBytes - heldBytes < guaranteedBytes
              || burstLimit.hasCapacityFor(computeBurstGrowth(growthBytes)));
    }

    private void recordSize(long sizeBytes) {
      burstLimit.addBytes(computeBurstGrowth(sizeBytes - heldBytes));
      reservedBytes += sizeBytes - heldBytes;
      heldBytes = sizeBytes;
    }
  }
}
