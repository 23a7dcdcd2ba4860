package io.purgedb.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.EventLoop;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PacedRewriteTest {
  private static final long RUN_NANOS = Duration.ofSeconds(2).toNanos();

  @Test
  void requestsShareRunsThatStartAfterThemAndTakeATenthOfTheTime() {
    Scheduler scheduler = new Scheduler(1);
    EventLoop loop = scheduler.createProcess("node").createLoop();
    List<Long> startTimes = new ArrayList<>();
    List<Long> waitTimes = new ArrayList<>();
    PacedRewrite rewrite =
        new PacedRewrite(
            loop,
            () -> 0,
            () -> {
              startTimes.add(loop.getNanos());
              return loop.delay(RUN_NANOS);
            });
    loop.scheduleRepeatedly(
        RUN_NANOS / 100,
        () -> {
          long requestNanos = loop.getNanos();
          rewrite.requestRun().thenRun(() -> waitTimes.add(startTimes.getLast() - requestNanos));
        });
    scheduler.runFor(Duration.ofNanos(100 * RUN_NANOS));
    assertThat(startTimes).hasSize(11);
    assertThat(waitTimes)
        .hasSizeGreaterThan(9000)
        .allMatch(nanos -> nanos >= 0 && nanos < 11 * RUN_NANOS);
    assertThat(waitTimes.getFirst()).isLessThan(RUN_NANOS / 10);
  }

  @ParameterizedTest
  @CsvSource({"0, 17", "8, 26", "1024, 170"})
  void pauseAfterALongRunIsBoundedByTheSizeOfTheFiles(long sizeMebibytes, long expectedSeconds) {
    Scheduler scheduler = new Scheduler(1);
    EventLoop loop = scheduler.createProcess("node").createLoop();
    List<Long> startTimes = new ArrayList<>();
    long runNanos = Duration.ofSeconds(20).toNanos();
    PacedRewrite rewrite =
        new PacedRewrite(
            loop,
            () -> sizeMebibytes << 20,
            () -> {
              startTimes.add(loop.getNanos());
              return loop.delay(runNanos);
            });

    loop.execute(() -> rewrite.requestRun().thenRun(rewrite::requestRun));
    scheduler.runFor(Duration.ofMinutes(5));

    assertThat(startTimes).hasSize(2);
    assertThat(Math.round((startTimes.getLast() - startTimes.getFirst() - runNanos) / 1e9))
        .as("seconds between the runs")
        .isEqualTo(expectedSeconds);
  }
}
