package io.purgedb.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.memory.MemoryShare.Reservation;
import io.purgedb.runtime.scheduler.Tenant;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryShareTest {
  private boolean hasHeapHeadroom = true;
  private final MemoryShare share =
      new MemoryShare(WorkClass.QUERY, 100, new BurstLimit(100), () -> hasHeapHeadroom);
  private final Reservation first = share.createReservation();
  private final Reservation second = share.createReservation();
  private final Reservation third = share.createReservation();

  @Test
  void grantsWaitersInOrderAndSmallReservationsBesideOversizedOne() {
    first.forceResize(50);
    CompletableFuture<WorkClass> oversized =
        second.awaitResize(500, Runnable::run).thenApply(_ -> WorkClass.getCurrent());
    CompletableFuture<Void> next = third.awaitResize(45, Runnable::run);
    assertThat(oversized).isNotDone();
    assertThat(next).isNotDone();
    assertThat(share.createReservation().tryResize(1)).isTrue();

    first.release();
    assertThat(oversized).isCompletedWithValue(WorkClass.QUERY);
    assertThat(next).isNotDone();

    second.release();
    assertThat(next).isDone();
    assertThat(share.getStatistics()).isEqualTo(new MemoryShare.Statistics(100, 46, 0, 2));
  }

  @Test
  void tenantLeavesAQuarterOfTheShareToOthers() {
    assertThat(reserveFor("first", 40)).isDone();
    assertThat(reserveFor("first", 35)).isDone();
    assertThat(reserveFor("first", 5)).isNotDone();

    assertThat(reserveFor("second", 25)).isDone();
  }

  @Test
  void waitingTenantsTakeTurns() {
    first.forceResize(100);
    List<CompletableFuture<Void>> grants =
        Stream.of("first", "first", "first", "second").map(name -> reserveFor(name, 10)).toList();

    first.forceResize(80);

    assertThat(grants).map(CompletableFuture::isDone).containsExactly(true, false, false, true);
  }

  @Test
  void holderYieldsOnlyToAnotherTenant() {
    first.forceResize(90);
    Reservation holder = share.createReservation(new Tenant("first", "patients"));
    holder.forceResize(10);
    CompletableFuture<Void> other = reserveFor("second", 10);

    CompletableFuture<Void> renewal = holder.yieldAndResize(() -> 10, Runnable::run);

    assertThat(other).isDone();
    assertThat(renewal).isNotDone();
    first.forceResize(80);
    assertThat(renewal).isDone();
    assertThat(reserveFor("first", 10)).isNotDone();
    assertThat(holder.yieldAndResize(() -> 10, Runnable::run)).isDone();
  }

  private CompletableFuture<Void> reserveFor(String userName, long sizeBytes) {
    return share
        .createReservation(new Tenant(userName, "patients"))
        .awaitResize(sizeBytes, Runnable::run);
  }

  @Test
  void delaysOnlyLargeReservationsWhileHeapLacksHeadroom() {
    hasHeapHeadroom = false;
    CompletableFuture<Void> large = first.awaitResize(10, Runnable::run);
    assertThat(second.awaitResize(1, Runnable::run)).isDone();
    second.release();
    assertThat(large).isNotDone();

    hasHeapHeadroom = true;
    share.grantWaiters();
    assertThat(large).isDone();
  }

  @Test
  void allSharesTogetherStayBelowTheHeapAndEachGetsItsGuarantee() {
    MemoryBudget budget = new MemoryBudget(1_000_000);
    long reservedBytes = 0;
    for (MemoryPool pool : MemoryPool.values()) {
      for (WorkClass workClass : WorkClass.values()) {
        MemoryShare next = budget.getShare(pool, workClass);
        for (int count = 0; count < 100; count++) {
          next.createReservation().tryResize(next.getLimitBytes() / 100);
        }
        assertThat(next.getStatistics().reservedBytes())
            .isGreaterThanOrEqualTo(next.getLimitBytes() / 5);
        reservedBytes += next.getStatistics().reservedBytes();
      }
    }

    assertThat(reservedBytes).isLessThanOrEqualTo(550_000);
  }

  @Test
  void grantsOneReservationAtATimeWhileTheBurstLimitIsReached() {
    MemoryShare limited = new MemoryShare(WorkClass.QUERY, 100, new BurstLimit(0), () -> true);
    Reservation holder = limited.createReservation();
    assertThat(holder.awaitResize(30, Runnable::run)).isDone();
    CompletableFuture<Void> next = limited.createReservation().awaitResize(30, Runnable::run);
    assertThat(next).isNotDone();

    holder.release();

    assertThat(next).isDone();
  }

  @Test
  void cancelsWaitOnRelease() {
    first.forceResize(60);
    CompletableFuture<Void> cancelled = second.awaitResize(60, Runnable::run);
    CompletableFuture<Void> next = third.awaitResize(40, Runnable::run);

    second.release();

    assertThat(cancelled).isNotDone();
    assertThat(next).isDone();
  }

  @Test
  void avoidsDeadlockOfTwoGrowingHolders() {
    first.forceResize(50);
    second.forceResize(50);
    CompletableFuture<Void> firstGrant = first.awaitResize(80, Runnable::run);

    assertThat(second.awaitResize(80, Runnable::run)).isDone();
    second.release();
    assertThat(firstGrant).isDone();
  }

  @Test
  void keepsShareOfReadsWhenQueriesExceedTheirs() {
    MemoryBudget budget = new MemoryBudget(10_000);
    MemoryShare queries = budget.getShare(MemoryPool.RESULT, WorkClass.QUERY);
    MemoryShare reads = budget.getShare(MemoryPool.RESULT, WorkClass.READ);
    queries.createReservation().forceResize(10_000);

    assertThat(queries.createReservation().tryResize(1)).isFalse();
    assertThat(reads.createReservation().tryResize(reads.getLimitBytes())).isTrue();
  }
}
