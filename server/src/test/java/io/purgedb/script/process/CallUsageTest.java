package io.purgedb.script.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CallUsageTest {
  @ParameterizedTest
  @CsvSource({
    "a nearly full heap, 2, 13, 11, true",
    "a busy machine, 4, 6, 60, false",
    "the JIT compiler, 4, 20, 1, false"
  })
  void onlyTheCollectorsCpuTimeCountsAsThrashing(
      String cause,
      long callerSeconds,
      long processSeconds,
      long collectionSeconds,
      boolean expected) {
    CallUsage usage = createUsage(50 + callerSeconds, 90 + processSeconds, 20 + collectionSeconds);

    assertThat(usage.isThrashingSince(createUsage(50, 90, 20))).as(cause).isEqualTo(expected);
  }

  private static CallUsage createUsage(
      long callerSeconds, long processSeconds, long collectionSeconds) {
    return new CallUsage(
        SECONDS.toNanos(callerSeconds),
        SECONDS.toNanos(processSeconds),
        SECONDS.toNanos(collectionSeconds));
  }
}
