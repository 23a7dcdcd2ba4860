package io.purgedb.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryQueueMeterTest {
  private final QueryQueueMeter meter = new QueryQueueMeter();

  @Test
  void estimatesTheLatencyOfOverlappingQueriesAndFallsToZeroWithoutAny() {
    for (long millis = 0; millis < 3000; millis += 10) {
      if (millis >= 50) {
        meter.recordDeparture(MILLISECONDS.toNanos(millis));
      }
      meter.recordArrival(MILLISECONDS.toNanos(millis));
    }
    assertThat(estimateMillis(2995)).isBetween(49.0, 51.0);

    for (int count = 0; count < 5; count++) {
      meter.recordDeparture(MILLISECONDS.toNanos(3000));
    }
    assertThat(estimateMillis(6000)).isLessThan(1);
  }

  @Test
  void estimateRisesWhileNothingIsAnswered() {
    meter.recordArrival(0);
    meter.recordArrival(0);

    assertThat(estimateMillis(50)).isBetween(70.0, 100.0);
    assertThat(estimateMillis(300)).isGreaterThan(150);
  }

  private double estimateMillis(long nowMillis) {
    return meter.estimateLatencyNanos(MILLISECONDS.toNanos(nowMillis)) / 1e6;
  }
}
