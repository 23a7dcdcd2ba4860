package io.purgedb.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndpointHealthTest {
  private static final long MILLI_NANOS = 1_000_000;

  @Test
  void ejectsEndpointWithoutSuccessfulReadAndAdmitsItAfterProbe() {
    EndpointHealth health = new EndpointHealth(3);
    health.recordReadSent(0, 0);
    health.recordReadSent(1, 0);
    health.recordReadSuccess(1);
    health.recordReadSent(0, 900 * MILLI_NANOS);
    health.ejectFailingEndpoints(900 * MILLI_NANOS);
    assertThat(health.isAdmitted(0)).isTrue();

    health.ejectFailingEndpoints(1_100 * MILLI_NANOS);
    assertThat(IntStream.range(0, 3).filter(health::isAdmitted)).containsExactly(1, 2);
    assertThat(health.isProbeDue(0, 1_100 * MILLI_NANOS)).isFalse();
    assertThat(health.isProbeDue(0, 1_200 * MILLI_NANOS)).isTrue();

    health.recordReadSuccess(0);
    health.ejectFailingEndpoints(5_000 * MILLI_NANOS);
    assertThat(health.isAdmitted(0)).isTrue();
  }
}
