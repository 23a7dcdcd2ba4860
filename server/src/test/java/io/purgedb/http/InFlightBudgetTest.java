package io.purgedb.http;

import static io.purgedb.http.CongestionDetector.ENTRY_SAMPLE_COUNT;
import static io.purgedb.http.CongestionDetector.EXIT_SAMPLE_COUNT;
import static io.purgedb.http.CongestionDetector.MAX_LATENESS_NANOS;
import static io.purgedb.http.InFlightBudget.CONGESTED_EDIT_FACTOR;
import static io.purgedb.http.InFlightBudget.MIN_CONGESTED_REQUEST_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InFlightBudgetTest {
  private static final long LATE_NANOS = MAX_LATENESS_NANOS + 1;

  private final CongestionDetector detector = new CongestionDetector();
  private final InFlightBudget budget =
      new InFlightBudget(HttpLimits.DEFAULT, List.of(new CongestionDetector(), detector));

  @Test
  void shedsDatabaseRequestsAboveLowerLimitWhileOneLoopIsCongested() {
    addSamples(ENTRY_SAMPLE_COUNT, LATE_NANOS);
    List<InFlightBudget.Reservation> admitted = reserveRequests(MIN_CONGESTED_REQUEST_COUNT);

    assertShed(() -> budget.reserveRequest(true));
    budget.reserveRequest(false).release();
    admitted.getFirst().release();
    assertThatCode(() -> budget.reserveRequest(true)).doesNotThrowAnyException();
  }

  @Test
  void admitsManySlowRequestsAfterSingleStalls() {
    for (int round = 0; round < 10; round++) {
      addSamples(ENTRY_SAMPLE_COUNT - 1, 100 * LATE_NANOS);
      addSamples(1, 0);
    }

    assertThat(reserveRequests(2 * MIN_CONGESTED_REQUEST_COUNT)).doesNotContainNull();
  }

  @Test
  void endsCongestionOnlyAfterUninterruptedPunctualSamples() {
    addSamples(ENTRY_SAMPLE_COUNT, LATE_NANOS);
    addSamples(EXIT_SAMPLE_COUNT - 1, 0);
    addSamples(1, LATE_NANOS);
    addSamples(EXIT_SAMPLE_COUNT - 1, 0);
    assertThat(detector.isCongested()).isTrue();

    addSamples(1, 0);
    assertThat(detector.isCongested()).isFalse();
  }

  @Test
  void shedsBatchesButNotSingleRequestsAboveEditLimit() {
    InFlightBudget.Reservation first = budget.reserveRequest(true);
    first.reserveEdits(CONGESTED_EDIT_FACTOR * MIN_CONGESTED_REQUEST_COUNT);
    budget.reserveRequest(true).reserveEdits(2);
    addSamples(ENTRY_SAMPLE_COUNT, LATE_NANOS);

    InFlightBudget.Reservation second = budget.reserveRequest(true);
    assertShed(() -> second.reserveEdits(2));
    first.release();
    assertThatCode(() -> second.reserveEdits(2)).doesNotThrowAnyException();
  }

  private List<InFlightBudget.Reservation> reserveRequests(int count) {
    return Stream.generate(() -> budget.reserveRequest(true)).limit(count).toList();
  }

  private void addSamples(int count, long latenessNanos) {
    for (int index = 0; index < count; index++) {
      detector.addSample(latenessNanos);
    }
  }

  private static void assertShed(Runnable reservation) {
    assertThatThrownBy(reservation::run)
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getStatus()).isEqualTo(503))
        .hasMessageContaining("overloaded");
  }
}
