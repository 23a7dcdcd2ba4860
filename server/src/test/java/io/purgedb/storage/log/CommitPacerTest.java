package io.purgedb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
  private static final long INTERVAL_NANOS = 2_000_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedEventLoop loop = scheduler.createProcess("node").createLoop();
  private final CommitPacer pacer = new CommitPacer(loop, INTERVAL_NANOS);

  @Test
  void neverDelaysALoneClient() {
    for (int index = 0; index < 10; index++) {
      assertThat(pacer.planCommit()).isZero();
      assertThat(pacer.getFlushNanos()).isEqualTo(loop.getNanos());
      pacer.recordCommit(1, false, 1);
    }
  }

  @Test
  void alignsRareCommitsWhileOtherLogsShareTheFlush() {
    pacer.planCommit();
    for (int index = 0; index < 10; index++) {
      pacer.recordCommit(1, false, 3);
      scheduler.runFor(Duration.ofNanos(7_300_001));
      pacer.planCommit();
      assertThat(Math.floorMod(pacer.getFlushNanos(), INTERVAL_NANOS))
          .isEqualTo(INTERVAL_NANOS / 4);
    }
  }

  @Test
  void intervalFollowsTheQueueDelayUpToABound() {
    assertThat(measureIntervalNanos(Duration.ZERO)).isEqualTo(INTERVAL_NANOS);
    assertThat(measureIntervalNanos(Duration.ofMillis(3))).isEqualTo(2 * INTERVAL_NANOS);
    assertThat(measureIntervalNanos(Duration.ofMillis(90))).isEqualTo(4 * INTERVAL_NANOS);
    assertThat(measureIntervalNanos(Duration.ZERO)).isEqualTo(INTERVAL_NANOS);
  }

  @Test
  void intervalDoublesAtAHighRateOfWrites() {
    assertThat(measureIntervalNanos(6, false)).isEqualTo(INTERVAL_NANOS);
    assertThat(measureIntervalNanos(20, false)).isEqualTo(2 * INTERVAL_NANOS);
    assertThat(measureIntervalNanos(3, true)).isEqualTo(2 * INTERVAL_NANOS);
    assertThat(measureIntervalNanos(0, true)).isEqualTo(INTERVAL_NANOS);
  }

  private long measureIntervalNanos(int recordCount, boolean exceedsPageCache) {
    for (int index = 0; index < 200; index++) {
      pacer.recordWrites(recordCount, exceedsPageCache);
    }
    return measureIntervalNanos(Duration.ZERO);
  }

  private long measureIntervalNanos(Duration queueDelay) {
    loop.setTaskCost(queueDelay);
    for (int index = 0; index < 50; index++) {
      pacer.planCommit();
      pacer.recordCommit(10, true, 3);
      scheduler.runFor(Duration.ofMillis(100));
    }
    pacer.planCommit();
    long firstFlushNanos = pacer.getFlushNanos();
    pacer.planCommit();
    return pacer.getFlushNanos() - firstFlushNanos;
  }
}
