package io.purgedb.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.CpuBudget.AccountId;
import io.purgedb.runtime.scheduler.CpuBudget.Purpose;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node of 8 cores has 12 slots. Its main tenant sends 1,600 requests a second. */
class CpuBudgetTest {
  private static final long MAIN_TENANT_ID = encodeTenant("application", "clinic1");
  private static final AccountId HEAVY = createAccountId(encodeTenant("application", "clinic2"));
  private static final AccountId LIGHT = createAccountId(encodeTenant("auditor", null));
  private static final Duration TASK_DURATION = Duration.ofMillis(100);
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("node").createLoop();
  private final CpuBudget budget = new CpuBudget(loop::getNanos, 8);
  private int samplesPerPeriod = 10;
  private long loopDelayNanos;

  @BeforeEach
  void startPeriods() {
    loop.scheduleRepeatedly(
        PERIOD.toNanos(),
        () -> {
          for (int index = 0; index < samplesPerPeriod; index++) {
            budget.recordSampledRequest(MAIN_TENANT_ID);
          }
          budget.finishPeriod(loopDelayNanos);
        });
  }

  @Test
  void tenantUsesAllSlotsWhileTheLoopsArePunctual() {
    assertThat(measureRate(() -> submitTask(HEAVY))).isBetween(115, 121);
  }

  @Test
  void tenantUsesAnEighthOfTheCoresWhileTheLoopsAreLateAndAllSlotsAfterwards() {
    loopDelayNanos = 2 * CpuBudget.MAX_LOOP_DELAY_NANOS;
    assertThat(measureRate(() -> submitTask(HEAVY))).isBetween(9, 11);

    loopDelayNanos = 0;
    scheduler.runFor(Duration.ofSeconds(4));

    assertThat(budget.getSpareFraction()).isEqualTo(1);
  }

  @Test
  void tenantThatSendsMostRequestsIsNotPaced() {
    loopDelayNanos = 2 * CpuBudget.MAX_LOOP_DELAY_NANOS;
    AccountId wholeDatabase = createAccountId(encodeTenant("application", null));

    assertThat(measureRate(() -> submitTask(wholeDatabase))).isBetween(115, 121);
  }

  @Test
  void lateLoopsOfAnIdleNodePaceNothing() {
    loopDelayNanos = 2 * CpuBudget.MAX_LOOP_DELAY_NANOS;
    samplesPerPeriod = 0;

    assertThat(measureRate(() -> submitTask(HEAVY))).isBetween(115, 121);
  }

  @Test
  void knownCostsArePacedLikeMeasuredOnes() {
    loopDelayNanos = 2 * CpuBudget.MAX_LOOP_DELAY_NANOS;
    scheduler.runFor(Duration.ofSeconds(2));

    assertThat(measureRate(() -> budget.awaitBalance(HEAVY, TASK_DURATION.toNanos(), loop)))
        .isBetween(9, 11);
  }

  @Test
  void occasionalTaskDoesNotWaitBehindAnotherTenant() {
    loopDelayNanos = 2 * CpuBudget.MAX_LOOP_DELAY_NANOS;
    measureRate(() -> submitTask(HEAVY));
    long startNanos = loop.getNanos();

    scheduler.await(submitTask(LIGHT));

    assertThat(loop.getNanos() - startNanos).isLessThan(TASK_DURATION.toNanos() * 11 / 10);
  }

  @Test
  void tenantsShareTheSlotsEquallyWhateverTheirConcurrency() {
    for (int index = 0; index < 500; index++) {
      repeatTask(() -> submitTask(HEAVY), new AtomicInteger());
    }

    assertThat(measureRate(() -> submitTask(LIGHT))).isBetween(55, 65);
  }

  @Test
  void failedTaskReleasesItsSlot() {
    for (int index = 0; index < 100; index++) {
      CompletableFuture<?> result =
          budget.submitTask(
              HEAVY,
              false,
              loop,
              () -> {
                throw DatabaseException.createBadRequest("invalid");
              });

      assertThat(result).isCompletedExceptionally();
    }
  }

  @Test
  void fullQueueRefusesOnlyItsTenant() {
    while (budget.getWaitingCount() < CpuBudget.MAX_WAITING_COUNT) {
      submitTask(HEAVY);
    }

    assertThat(DatabaseException.hasStatus(submitTask(HEAVY).exceptionNow(), 503)).isTrue();
    assertThat(submitTask(LIGHT)).isNotDone();
  }

  /** Returns the tasks that 48 clients finish in a second, after the pacing has settled. */
  private int measureRate(Supplier<CompletableFuture<?>> startTask) {
    AtomicInteger finishedCount = new AtomicInteger();
    for (int index = 0; index < 48; index++) {
      repeatTask(startTask, finishedCount);
    }
    scheduler.runFor(Duration.ofSeconds(10));
    finishedCount.set(0);
    scheduler.runFor(Duration.ofSeconds(10));
    return finishedCount.get() / 10;
  }

  private void repeatTask(Supplier<CompletableFuture<?>> startTask, AtomicInteger finishedCount) {
    startTask
        .get()
        .thenRunAsync(
            () -> {
              finishedCount.incrementAndGet();
              repeatTask(startTask, finishedCount);
            },
            loop);
  }

  private CompletableFuture<Void> submitTask(AccountId accountId) {
    return budget.submitTask(accountId, false, loop, () -> loop.delay(TASK_DURATION.toNanos()));
  }

  private static AccountId createAccountId(long tenantId) {
    return new AccountId(Purpose.QUERY, tenantId);
  }

  private static long encodeTenant(String userName, String partition) {
    return TenantIds.encodeTenant(7, new Tenant(userName, "patients", partition));
  }
}
