package io.purgedb.runtime.memory;

import io.purgedb.runtime.scheduler.Tenant;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one work class may reserve in one pool. Waiting reservations are granted in FIFO
 * order. A reservation counts as at most 60% of the limit, so one of any size can be granted, and
 * small ones, which do not queue while they fit, proceed beside it. The others also wait while the
 * heap lacks headroom.
 *
 * <p>Each {@link Tenant} has its own queue, and the queues take turns. A tenant waits instead of
 * holding over 75% of the limit, so that another one need not wait for it.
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

  /** The reservations of one tenant, or all those without a tenant. */
  private static final class Account {
    final LinkedHashMap<Reservation, Waiter> waiters = new LinkedHashMap<>();
    final long limitBytes;
    long heldBytes;

    Account(long limitBytes) {
      this.limitBytes = limitBytes;
    }
  }

  private static final int MAX_TENANT_PERCENT = 75;
  private static final int MAX_RESERVATION_PERCENT = 60;
  private static final int SMALL_RESERVATION_PERCENT = 1;
  private static final int GUARANTEED_PERCENT = 20;

  private final WorkClass workClass;
  private final long limitBytes;
  private final long guaranteedBytes;
  private final BooleanSupplier hasHeapHeadroom;
  private final BurstLimit burstLimit;

  // Guarded by this.
  private final Map<Tenant, Account> accountsByTenant = new HashMap<>();
  private final Account commonAccount = new Account(Long.MAX_VALUE);
  private final LinkedHashSet<Account> waitingAccounts = new LinkedHashSet<>();
  private int waitingCount;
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
    return new Reservation(null);
  }

  /** Returns a reservation of 0 bytes that counts against the share of {@code tenant}. */
  public Reservation createReservation(@Nullable Tenant tenant) {
    return new Reservation(tenant);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public synchronized Statistics getStatistics() {
    return new Statistics(limitBytes, reservedBytes, waitingCount, exhaustionCount);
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

  /** Returns the next account, except {@code excluded}, whose own limit admits its first waiter. */
  private @Nullable Account findWaitingAccount(@Nullable Account excluded) {
    for (Account account : waitingAccounts) {
      long sizeBytes = capSize(account.waiters.firstEntry().getValue().getSizeBytes().getAsLong());
      if (!account.equals(excluded) && account.heldBytes + sizeBytes <= account.limitBytes) {
        return account;
      }
    }
    return null;
  }

  synchronized void grantWaiters() {
    while (waitingCount > 0) {
      Account account = findWaitingAccount(null);
      if (account == null) {
        return;
      }
      Map.Entry<Reservation, Waiter> first = account.waiters.firstEntry();
      Waiter waiter = first.getValue();
      long sizeBytes = capSize(waiter.getSizeBytes().getAsLong());
      if (!first.getKey().hasCapacityFor(sizeBytes) || !mayAllocate(sizeBytes)) {
        return;
      }
      waitingAccounts.addLast(account);
      first.getKey().recordState(sizeBytes, null);
      WorkClass previousClass = workClass.makeCurrent();
      waiter.executor().execute(() -> waiter.grant().complete(null));
      previousClass.makeCurrent();
    }
  }

  /** The bytes of one holder. Each method takes the new total, and cancels a pending wait. */
  public final class Reservation {
    private final @Nullable Tenant tenant;
    private volatile long heldBytes;

    private Reservation(@Nullable Tenant tenant) {
      this.tenant = tenant;
    }

    public long getSizeBytes() {
      return heldBytes;
    }

    /** Changes the size to {@code sizeBytes} if that needs no wait, and returns whether it did. */
    public boolean tryResize(long sizeBytes) {
      synchronized (MemoryShare.this) {
        long cappedBytes = capSize(sizeBytes);
        // A holder goes before the waiters, which need it to finish.
        boolean skipsQueue = heldBytes > 0 || isSmall(sizeBytes) || !hasPrecedingWaiter();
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
        if (mayAllocate(sizeBytes) && fitsInAccount(sizeBytes) && tryResize(sizeBytes)) {
          return CompletableFuture.completedFuture(null);
        }
        return addWaiter(getSizeBytes, executor);
      }
    }

    /** As {@link #awaitResize}, but the waiting reservations of other tenants go first. */
    public CompletableFuture<Void> yieldAndResize(LongSupplier getSizeBytes, Executor executor) {
      synchronized (MemoryShare.this) {
        return waitingCount > 0 && findWaitingAccount(findAccount()) != null
            ? addWaiter(getSizeBytes, executor)
            : awaitResize(getSizeBytes, executor);
      }
    }

    /** Changes the size even above the limit, for memory that is already allocated. */
    public void forceResize(long sizeBytes) {
      synchronized (MemoryShare.this) {
        recordState(sizeBytes, null);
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

    private @Nullable Account findAccount() {
      return tenant == null ? commonAccount : accountsByTenant.get(tenant);
    }

    private boolean hasPrecedingWaiter() {
      return waitingCount > 0
          && (waitingAccounts.contains(findAccount()) || findWaitingAccount(null) != null);
    }

    private boolean fitsInAccount(long sizeBytes) {
      Account account = findAccount();
      long growthBytes = capSize(sizeBytes) - heldBytes;
      boolean fits =
          account == null
              || growthBytes <= 0
              || account.heldBytes + growthBytes <= account.limitBytes;
      exhaustionCount += fits ? 0 : 1;
      return fits;
    }

    private CompletableFuture<Void> addWaiter(LongSupplier getSizeBytes, Executor executor) {
      CompletableFuture<Void> grant = new CompletableFuture<>();
      recordState(0, new Waiter(getSizeBytes, executor, grant));
      grantWaiters();
      return grant;
    }

    /** Replaces the size, and the pending wait by {@code waiter}. */
    private void recordState(long sizeBytes, @Nullable Waiter waiter) {
      Account account =
          tenant == null
              ? commonAccount
              : accountsByTenant.computeIfAbsent(
                  tenant, _ -> new Account(limitBytes * MAX_TENANT_PERCENT / 100));
      if (!account.waiters.isEmpty() && account.waiters.remove(this) != null) {
        waitingCount--;
        if (account.waiters.isEmpty()) {
          waitingAccounts.remove(account);
        }
      }
      if (waiter != null) {
        waitingCount++;
        account.waiters.put(this, waiter);
        waitingAccounts.add(account);
      }
      account.heldBytes += sizeBytes - heldBytes;
      if (tenant != null && account.heldBytes == 0 && account.waiters.isEmpty()) {
        accountsByTenant.remove(tenant);
      }
      burstLimit.addBytes(computeBurstGrowth(sizeBytes - heldBytes));
      reservedBytes += sizeBytes - heldBytes;
      heldBytes = sizeBytes;
    }
  }
}
