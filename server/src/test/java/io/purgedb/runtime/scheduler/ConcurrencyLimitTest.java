package io.purgedb.runtime.scheduler;

import static io.purgedb.runtime.scheduler.ConcurrencyLimit.MAX_COUNT;
import static io.purgedb.runtime.scheduler.ConcurrencyLimit.MAX_DELAY_NANOS;
import static io.purgedb.runtime.scheduler.ConcurrencyLimit.MIN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit in front of a FIFO server, in steps of 1 ms. */
class ConcurrencyLimitTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -5000 * MILLISECOND;
  private final ConcurrencyLimit limit = new ConcurrencyLimit(new AtomicInteger(), nowNanos);
  private final Queue<Long> startTimes = new ArrayDeque<>();
  private int refusalCount;
  private int successCount;
  private long maxLatencyNanos;

  @ParameterizedTest
  @ValueSource(ints = {20, 300, 7000, 50_000})
  void keepsAnOverloadedServerBusyAndItsLatencyBounded(int capacity) {
    runServer(20_000, createRate(3L * capacity), createRate(capacity));
    runServer(10_000, createRate(3L * capacity), createRate(capacity));

    assertThat(successCount).isEqualTo(10 * capacity);
    assertThat(maxLatencyNanos)
        .isLessThan(2 * MAX_DELAY_NANOS)
        .isLessThan((1000L * MAX_COUNT / capacity + 500) * MILLISECOND);

    runServer(10_000, createRate(0), createRate(capacity));
    runServer(10_000, createRate(capacity / 2), createRate(capacity));
    assertThat(refusalCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 7000})
  void refusesNothingInAClosedLoop(int capacity) {
    runServer(20_000, () -> 700 - startTimes.size(), createRate(capacity));

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingBelowTheMinimumCount() {
    runServer(200_000, () -> MIN_COUNT - startTimes.size(), createRate(1));

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNoBurstAfterAStall() {
    runServer(100, createRate(5000), createRate(4000));
    nowNanos += 3000 * MILLISECOND;
    runServer(60, createRate(50_000), createRate(7000));

    assertThat(startTimes).hasSizeGreaterThan(2 * MAX_COUNT);
    assertThat(refusalCount).isZero();
  }

  @Test
  void shedsWhileNoRequestFinishes() {
    runServer(10_000, createRate(1000), createRate(0));

    assertThat(startTimes).hasSizeLessThan(MAX_COUNT + 100);
    assertThat(limit.isShedding(nowNanos)).isTrue();
  }

  @Test
  void shedsArrivalsThatAreSecondsApart() {
    runServer(600_000, createRate(1), createRate(0));

    assertThat(startTimes).hasSizeLessThan(2 * MIN_COUNT);
  }

  @Test
  void ignoresStuckRequestsOnceALaterOneFinishes() {
    runServer(3000, createRate(1000), createRate(0));
    startTimes.clear();
    runServer(1000, createRate(1000), createRate(2000));
    runServer(10_000, createRate(1000), createRate(2000));

    assertThat(limit.getInFlightCount()).isGreaterThan(MAX_COUNT / 2);
    assertThat(refusalCount).isZero();
  }

  @Test
  void stopsSheddingSoonAfterALongOutage() {
    IntSupplier cancelExpiredRequests =
        () -> {
          while (!startTimes.isEmpty() && nowNanos - startTimes.element() > 2 * MAX_DELAY_NANOS) {
            startTimes.remove();
            limit.cancelRequest();
          }
          return 0;
        };
    runServer(600_000, createRate(1000), cancelExpiredRequests);
    assertThat(limit.isShedding(nowNanos)).isTrue();
    assertThat(startTimes).hasSizeLessThan(2 * MIN_COUNT);

    runServer(1000, createRate(1000), createRate(2000));

    assertThat(limit.isShedding(nowNanos)).isFalse();
  }

  /** Returns the number of events in the current millisecond. */
  private IntSupplier createRate(long eventsPerSecond) {
    return () -> {
      long millis = nowNanos / MILLISECOND;
      return (int)
          (Math.floorDiv((millis + 1) * eventsPerSecond, 1000)
              - Math.floorDiv(millis * eventsPerSecond, 1000));
    };
  }

  private void runServer(int durationMillis, IntSupplier arrivals, IntSupplier completions) {
    refusalCount = 0;
    successCount = 0;
    maxLatencyNanos = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECOND;
      for (int count = Math.min(completions.getAsInt(), startTimes.size()); count > 0; count--) {
        maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - startTimes.element());
        limit.finishRequest(startTimes.remove());
        successCount++;
      }
      for (int count = arrivals.getAsInt(); count > 0; count--) {
        long arrivalNanos = nowNanos - count;
        if (limit.admitRequest(arrivalNanos)) {
          limit.startRequest(arrivalNanos);
          startTimes.add(arrivalNanos);
        } else {
          refusalCount++;
        }
      }
    }
  }
}
