package io.purgedb.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.scheduler.DiskScheduler.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskSchedulerTest {
  private final DiskScheduler scheduler = new DiskScheduler(() -> 0);
  private final List<WorkClass> grantedClasses = new ArrayList<>();

  @Test
  void pausesAfterBackgroundWritesOnlyWhilePointReadsNeedTheDevice() throws IOException {
    AtomicLong nanos = new AtomicLong();
    List<Long> pauses = new ArrayList<>();
    DiskScheduler paced = new DiskScheduler(nanos::get, pauses::add);

    runAs(paced, WorkClass.MAINTENANCE, Operation.WRITE_BACK, () -> nanos.addAndGet(1));
    runAs(paced, WorkClass.READ, Operation.READ, () -> nanos.addAndGet(2));
    runAs(paced, WorkClass.WRITE, Operation.WRITE_BACK, () -> nanos.addAndGet(3));
    runAs(paced, WorkClass.MAINTENANCE, Operation.WRITE_BACK, () -> nanos.addAndGet(4));
    runAs(
        paced,
        WorkClass.CATCH_UP,
        Operation.SYNC,
        () -> nanos.addAndGet(DiskScheduler.PACING_DURATION_NANOS));
    runAs(paced, WorkClass.MAINTENANCE, Operation.WRITE_BACK, () -> nanos.addAndGet(5));

    assertThat(pauses).containsExactly(4L, DiskScheduler.MAX_PAUSE_NANOS);
  }

  private static void runAs(
      DiskScheduler target, WorkClass workClass, Operation operation, DiskScheduler.DeviceCall call)
      throws IOException {
    WorkClass previous = workClass.makeCurrent();
    try {
      target.runOperation(operation, 4096, call);
    } finally {
      previous.makeCurrent();
    }
  }

  @Test
  void boundsWriteBacksInFlightWithoutDelayingCommits() throws IOException {
    requestPermits(WorkClass.MAINTENANCE);
    scheduler.runOperation(Operation.COMMIT, 4096, () -> {});
    assertThat(grantedClasses).hasSize(DiskScheduler.MAX_RUNNING_WRITE_BACK_COUNT);
    assertThat(scheduler.getStatistics().getTotals().values())
        .containsExactly(new DiskStatistics.Totals(1, 4096, 0, 0));
  }

  @Test
  void sharesPermitsByClassWeight() {
    requestPermits(WorkClass.MAINTENANCE);
    requestPermits(WorkClass.WRITE);
    while (grantedClasses.size() < 4 * (WorkClass.WRITE.weight + WorkClass.MAINTENANCE.weight)) {
      scheduler.releasePermit();
    }
    assertThat(Collections.frequency(grantedClasses, WorkClass.MAINTENANCE))
        .isBetween(4 * WorkClass.MAINTENANCE.weight - 1, 4 * WorkClass.MAINTENANCE.weight + 1);
  }

  @Test
  void failedOperationReleasesItsPermit() {
    WorkClass previousClass = WorkClass.MAINTENANCE.makeCurrent();
    try {
      assertThatThrownBy(
              () ->
                  scheduler.runOperation(
                      Operation.SYNC,
                      1,
                      () -> {
                        throw new IOException("injected");
                      }))
          .hasMessage("injected");
    } finally {
      previousClass.makeCurrent();
    }
    requestPermits(WorkClass.MAINTENANCE);
    assertThat(grantedClasses).hasSize(DiskScheduler.MAX_RUNNING_WRITE_BACK_COUNT);
  }

  private void requestPermits(WorkClass workClass) {
    for (int count = 0; count < 1000; count++) {
      scheduler
          .requestPermit(workClass, DiskScheduler.WRITE_BACK_BYTES)
          .thenRun(() -> grantedClasses.add(workClass));
    }
  }
}
