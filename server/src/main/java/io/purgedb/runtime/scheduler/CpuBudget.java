package io.purgedb.runtime.scheduler;

import io.purgedb.model.DatabaseException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the work of one node that no {@link TaskScheduler} can bound, because it runs on other
 * threads, processes or nodes, and charges its time to a tenant. Thread-safe. See
 * journal/cpu-budget.md.
 *
 * <p>A task holds one of a few slots, which go to the account that has used the least time. While
 * the workers' queues are late, an account is also paced: it may use only a fraction of the slots'
 * time, unless its tenant sends so many of the node's requests that it mostly delays itself.
 */
public final class CpuBudget {
  /** A tenant has one account for each purpose, so a slow function delays no other purpose. */
  public enum Purpose {
    QUERY,
    MAP_FUNCTION,
    REDUCE_FUNCTION,
    FILTER_FUNCTION,
    PURGE,
    METADATA_CHANGE,
    PASSWORD_HASH
  }

  /** {@code tenantId} is one of {@link TenantIds}. */
  public record AccountId(Purpose purpose, long tenantId) {}

  /** One in this many requests should be passed to {@link #recordSampledRequest}. */
  public static final int SAMPLING_PERIOD = 16;

  /** The mean queue delay of the workers above which accounts are paced. */
  static final long MAX_LOOP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The time that a paced account can save up, so that occasional tasks never wait. */
  static final long MAX_BALANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Of the slots: an eighth of the cores. Password hashes have twice that. */
  static final double MIN_FRACTION = 1.0 / 12;

  /** For each account. The request slots of the coordinators bound the number of accounts. */
  static final int MAX_WAITING_COUNT = 50_000;

  private static final double DECREASE_FACTOR = 0.6;
  private static final double INCREASE_STEP = 0.03;
  private static final double SAMPLE_RATE_WEIGHT = 0.2;

  /** Each period. With fewer requests, a late loop delays too few to be worth any pacing. */
  private static final double MIN_SAMPLE_RATE = 1;

  private static final Comparator<Account> GRANT_ORDER =
      Comparator.<Account>comparingInt(account -> account.runningCount)
          .thenComparingLong(account -> account.virtualNanos);

  private static final class Account {
    final AccountId id;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    int runningCount;

    /** The slots that it may occupy on average. */
    double slotRate;

    long balanceNanos = MAX_BALANCE_NANOS;
    long virtualNanos;
    long lastChargeNanos;

    Account(AccountId id) {
      this.id = id;
    }
  }

  /** A waiter with a positive {@code costNanos} pays that, and takes no slot. */
  private record Waiter(
      long costNanos, WorkClass workClass, Executor executor, CompletableFuture<Account> grant) {}

  private final LongSupplier clock;
  private final int slotCount;

  // Guarded by this.
  private final Map<AccountId, Account> accountsById = new LinkedHashMap<>();
  private final Set<Account> waitingAccounts = new LinkedHashSet<>();
  private final RequestSample sample = new RequestSample();
  private int runningCount;
  private int waitingCount;
  private long virtualNanos;
  private double spareFraction = 1;
  private double sampleRate;
  private long lastSampleCount;

  /** A task also waits for the disk and for its loop, so there are more slots than cores. */
  public CpuBudget(LongSupplier clock, int coreCount) {
    this.clock = clock;
    slotCount = Math.max(3, coreCount * 3 / 2);
  }

  public static CpuBudget createForProcess() {
    return new CpuBudget(System::nanoTime, Runtime.getRuntime().availableProcessors());
  }

  /**
   * Starts {@code task} now, or later on {@code executor}, and charges the time until its future
   * completes. Fails with status 503 if too many tasks wait. {@code task} must not wait for another
   * one. An urgent task precedes the others of its account.
   */
  public <T> CompletableFuture<T> submitTask(
      AccountId id, boolean isUrgent, Executor executor, Supplier<CompletableFuture<T>> task) {
    return addWaiter(id, isUrgent, 0, executor)
        .thenCompose(
            account ->
                CompletableFuture.completedFuture(task)
                    .thenCompose(Supplier::get)
                    .whenComplete((_, _) -> releaseSlot(account)));
  }

  /**
   * Completes, now or on {@code executor}, once the account may start work whose CPU time is known
   * to be {@code costNanos}, and charges that.
   */
  public CompletableFuture<?> awaitBalance(AccountId id, long costNanos, Executor executor) {
    return addWaiter(id, false, Math.max(1, costNanos), executor);
  }

  public synchronized void recordSampledRequest(long tenantId) {
    sample.addRequest(tenantId);
  }

  /** Adjusts the pacing to the workers' mean queue delay. Call it about every 100 ms. */
  public void finishPeriod(long loopDelayNanos) {
    synchronized (this) {
      sampleRate += SAMPLE_RATE_WEIGHT * (sample.getTotalCount() - lastSampleCount - sampleRate);
      lastSampleCount = sample.getTotalCount();
      if (sampleRate < MIN_SAMPLE_RATE) {
        spareFraction = 1;
      } else if (loopDelayNanos > MAX_LOOP_DELAY_NANOS) {
        spareFraction = Math.max(MIN_FRACTION, spareFraction * DECREASE_FACTOR);
      } else {
        spareFraction = Math.min(1, spareFraction + INCREASE_STEP);
      }
      for (Account account : accountsById.values()) {
        chargeElapsedTime(account);
        account.slotRate = computeSlotRate(account.id);
      }
      accountsById.values().removeIf(CpuBudget::isUnused);
    }
    takeStarts().forEach(Runnable::run);
  }

  /** Returns the fraction of the slots that an account without any requests may use. */
  public synchronized double getSpareFraction() {
    return spareFraction;
  }

  public synchronized int getWaitingCount() {
    return waitingCount;
  }

  private CompletableFuture<Account> addWaiter(
      AccountId id, boolean isUrgent, long costNanos, Executor executor) {
    CompletableFuture<Account> grant = new CompletableFuture<>();
    synchronized (this) {
      Account account = accountsById.computeIfAbsent(id, this::createAccount);
      if (account.waiters.isEmpty()) {
        chargeElapsedTime(account);
        account.virtualNanos = Math.max(account.virtualNanos, virtualNanos);
        if (canStart(account, costNanos)) {
          startWork(account, costNanos);
          return CompletableFuture.completedFuture(account);
        }
      }
      if (account.waiters.size() >= MAX_WAITING_COUNT) {
        return CompletableFuture.failedFuture(
            DatabaseException.createUnavailable(
                MAX_WAITING_COUNT + " tasks of the tenant are waiting for CPU time."));
      }
      Waiter waiter = new Waiter(costNanos, WorkClass.getCurrent(), executor, grant);
      if (isUrgent) {
        account.waiters.addFirst(waiter);
      } else {
        account.waiters.addLast(waiter);
      }
      waitingCount++;
      waitingAccounts.add(account);
    }
    return grant;
  }

  private Account createAccount(AccountId id) {
    Account account = new Account(id);
    account.slotRate = computeSlotRate(id);
    account.lastChargeNanos = clock.getAsLong();
    return account;
  }

  private double computeSlotRate(AccountId id) {
    if (spareFraction == 1) {
      return slotCount;
    }
    double guaranteedFraction =
        id.purpose() == Purpose.PASSWORD_HASH
            ? 2 * MIN_FRACTION
            : 2 * sample.computeShare(id.tenantId());
    return slotCount * Math.clamp(guaranteedFraction, spareFraction, 1);
  }

  private boolean isPaced(Account account) {
    return account.slotRate < slotCount;
  }

  /** The first task of an account may exceed the slots, so it waits for no other account's. */
  private boolean canStart(Account account, long costNanos) {
    return account.balanceNanos > 0
        && (costNanos > 0
            || (account.runningCount < account.slotRate
                && runningCount < (account.runningCount == 0 ? 2 * slotCount : slotCount)));
  }

  private void startWork(Account account, long costNanos) {
    virtualNanos = Math.max(virtualNanos, account.virtualNanos);
    if (costNanos == 0) {
      account.runningCount++;
      runningCount++;
    } else if (isPaced(account)) {
      account.balanceNanos -= costNanos;
    }
    removeIfUnused(account);
  }

  private void chargeElapsedTime(Account account) {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = nowNanos - account.lastChargeNanos;
    account.lastChargeNanos = nowNanos;
    account.virtualNanos += elapsedNanos * account.runningCount;
    account.balanceNanos =
        isPaced(account)
            ? Math.min(
                MAX_BALANCE_NANOS,
                account.balanceNanos
                    + (long) ((double) elapsedNanos * (account.slotRate - account.runningCount)))
            : MAX_BALANCE_NANOS;
  }

  private static boolean isUnused(Account account) {
    return account.runningCount == 0
        && account.waiters.isEmpty()
        && account.balanceNanos == MAX_BALANCE_NANOS;
  }

  private void removeIfUnused(Account account) {
    if (isUnused(account)) {
      accountsById.remove(account.id);
    }
  }

  private void releaseSlot(Account account) {
    List<Runnable> starts;
    synchronized (this) {
      chargeElapsedTime(account);
      account.runningCount--;
      runningCount--;
      removeIfUnused(account);
      starts = takeStarts();
    }
    starts.forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeStarts() {
    List<Runnable> starts = new ArrayList<>();
    for (Account next = findNextAccount(); next != null; next = findNextAccount()) {
      Account account = next;
      Waiter waiter = account.waiters.remove();
      waitingCount--;
      if (account.waiters.isEmpty()) {
        waitingAccounts.remove(account);
      }
      chargeElapsedTime(account);
      startWork(account, waiter.costNanos());
      starts.add(
          () -> {
            WorkClass previousClass = waiter.workClass().makeCurrent();
            waiter.executor().execute(() -> waiter.grant().complete(account));
            previousClass.makeCurrent();
          });
    }
    return starts;
  }

  private @Nullable Account findNextAccount() {
    Account best = null;
    for (Account account : waitingAccounts) {
      if (canStart(account, account.waiters.element().costNanos())
          && (best == null || GRANT_ORDER.compare(account, best) < 0)) {
        best = account;
      }
    }
    return best;
  }
}
