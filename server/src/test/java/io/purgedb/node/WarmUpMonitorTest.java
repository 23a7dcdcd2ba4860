package io.purgedb.node;

import static io.purgedb.node.WarmUpMonitor.MAX_SAMPLE_COUNT;
import static io.purgedb.node.WarmUpMonitor.PERIOD_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpMonitorTest {
  private final WarmUpMonitor monitor = new WarmUpMonitor();

  @Test
  void endsForGoodWithFirstQuietPeriod() {
    monitor.addSample(2 * PERIOD_MILLIS);
    assertThat(monitor.isWarmingUp()).isTrue();

    monitor.addSample(3 * PERIOD_MILLIS - 1);
    monitor.addSample(10 * PERIOD_MILLIS);
    assertThat(monitor.isWarmingUp()).isFalse();
  }

  @Test
  void endsAtSampleLimitWhileCompilerStaysBusy() {
    for (int count = 1; count <= MAX_SAMPLE_COUNT; count++) {
      assertThat(monitor.isWarmingUp()).isTrue();
      monitor.addSample(2 * PERIOD_MILLIS * count);
    }
    assertThat(monitor.isWarmingUp()).isFalse();
  }
}
