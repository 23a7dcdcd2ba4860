package io.purgedb.runtime.scheduler;

import static io.purgedb.runtime.scheduler.TaskScheduler.QUANTUM_NANOS;
import static io.purgedb.runtime.scheduler.WorkClass.CATCH_UP;
import static io.purgedb.runtime.scheduler.WorkClass.CONTROL;
import static io.purgedb.runtime.scheduler.WorkClass.QUERY;
import static io.purgedb.runtime.scheduler.WorkClass.READ;
import static io.purgedb.runtime.scheduler.WorkClass.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -5000 * MILLISECOND;
  private final TaskScheduler scheduler = new TaskScheduler(() -> nowNanos);

  @Test
  void dividesTimeByWeightWhateverTheLengthOfTheTasks() {
    repeatTask(WRITE, 10_000);
    repeatTask(CATCH_UP, 2 * MILLISECOND);
    runFor(2000);

    assertThat(
            (double) scheduler.getStatistics(WRITE).runNanos()
                / scheduler.getStatistics(CATCH_UP).runNanos())
        .isCloseTo((double) WRITE.weight / CATCH_UP.weight, withinPercentage(5));
  }

  @Test
  void classCanTakeTheWeightOfAnother() {
    scheduler.setWeight(CATCH_UP, WRITE);
    repeatTask(WRITE, QUANTUM_NANOS);
    repeatTask(CATCH_UP, QUANTUM_NANOS);
    runFor(2000);

    assertThat(scheduler.getStatistics(CATCH_UP).runNanos())
        .isCloseTo(1000 * MILLISECOND, withinPercentage(5));
  }

  @Test
  void givesAnIdleLoopToTheLowestClass() {
    repeatTask(CATCH_UP, QUANTUM_NANOS);
    runFor(100);

    assertThat(scheduler.getStatistics(CATCH_UP).runNanos()).isEqualTo(100 * MILLISECOND);
  }

  @Test
  void runsAReadBeforeABacklogOfOtherClasses() {
    addRequests(WRITE, 1000);
    repeatTask(QUERY, QUANTUM_NANOS);
    for (int index = 0; index < 100; index++) {
      scheduler.addTask(READ, () -> nowNanos += 20_000);
      runFor(3);
    }

    assertThat(scheduler.getStatistics(READ).taskCount()).isEqualTo(100);
    assertThat(scheduler.getStatistics(READ).queueDelayNanos() / 100).isLessThan(QUANTUM_NANOS);
  }

  @Test
  void shedsTheLowestClassFirstAndStopsOnceTheQueueDrains() {
    addRequests(WRITE, 1500);
    for (int index = 0; index < 150; index++) {
      runFor(10);
      addRequests(WRITE, 20);
    }
    assertThat(listOverloadedClasses()).containsExactly(QUERY);
    addRequests(WRITE, 5000);
    runFor(1500);
    assertThat(listOverloadedClasses()).containsExactly(WRITE, QUERY);
    runFor(5000);
    assertThat(listOverloadedClasses()).isEmpty();
  }

  @Test
  void finishesStartedRequestsAheadOfABacklogOfNewOnes() {
    List<Long> durations = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      scheduler.addRequest(WRITE, () -> addSteps(5, nowNanos, durations));
    }
    runFor(1000);

    assertThat(durations).hasSize(2000).allMatch(nanos -> nanos < 10 * MILLISECOND);
  }

  @Test
  void startsNewRequestsBesideALongQueueOfStartedWork() {
    for (int index = 0; index < 3200; index++) {
      repeatTask(WRITE, 10_000);
    }
    List<Long> startTimes = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      scheduler.addRequest(WRITE, () -> startTimes.add(nowNanos));
    }
    runFor(200);

    assertThat(startTimes).hasSize(500);
  }

  @Test
  void sharesAClassBetweenLongTasksAndNewRequests() {
    for (int index = 0; index < 64; index++) {
      repeatTask(WRITE, QUANTUM_NANOS);
    }
    List<Long> durations = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      scheduler.addRequest(WRITE, () -> addSteps(4, nowNanos, durations));
    }
    runFor(1000);

    assertThat(durations).hasSizeBetween(3000, 9000);
  }

  @Test
  void shedsNothingAfterOneStall() {
    addRequests(WRITE, 100);
    scheduler.addTask(CONTROL, () -> nowNanos += 5000 * MILLISECOND);
    while (scheduler.hasTasks()) {
      scheduler.runTasks(0);
      assertThat(listOverloadedClasses()).isEmpty();
    }
  }

  @Test
  void chargesNestedWorkToItsOwnClass() {
    List<WorkClass> classes = new ArrayList<>();
    scheduler.addTask(
        WRITE,
        () -> {
          scheduler.runAs(
              QUERY,
              () -> {
                nowNanos += 700;
                classes.add(WorkClass.getCurrent());
              });
          nowNanos += 300;
          classes.add(WorkClass.getCurrent());
        });
    scheduler.runTasks(0);

    assertThat(classes).containsExactly(QUERY, WRITE);
    assertThat(scheduler.getStatistics(QUERY).runNanos()).isEqualTo(700);
    assertThat(scheduler.getStatistics(WRITE).runNanos()).isEqualTo(300);
  }

  private List<WorkClass> listOverloadedClasses() {
    return Stream.of(CONTROL, READ, WRITE, QUERY).filter(scheduler::isOverloaded).toList();
  }

  private void addRequests(WorkClass workClass, int count) {
    for (int index = 0; index < count; index++) {
      scheduler.addRequest(workClass, () -> nowNanos += QUANTUM_NANOS);
    }
  }

  /** Queues {@code stepCount} steps of 20 us in sequence, and then records their duration. */
  private void addSteps(int stepCount, long startNanos, List<Long> durations) {
    if (stepCount == 0) {
      durations.add(nowNanos - startNanos);
      return;
    }
    scheduler.addTask(
        WRITE,
        () -> {
          nowNanos += 20_000;
          addSteps(stepCount - 1, startNanos, durations);
        });
  }

  private void repeatTask(WorkClass workClass, long costNanos) {
    scheduler.addTask(
        workClass,
        () -> {
          nowNanos += costNanos;
          repeatTask(workClass, costNanos);
        });
  }

  private void runFor(long millis) {
    long endNanos = nowNanos + millis * MILLISECOND;
    while (nowNanos < endNanos && scheduler.hasTasks()) {
      scheduler.runTasks(0);
    }
  }
}
