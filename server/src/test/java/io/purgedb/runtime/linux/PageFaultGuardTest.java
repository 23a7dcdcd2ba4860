package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PageFaultGuardTest {
  private final AtomicLong faultCount = new AtomicLong();
  private final PageFaultGuard guard = new PageFaultGuard(faultCount::get, 0);

  @Test
  void suspendsInProportionToTheDurationOfAMajorFault() {
    guard.recordRead(0, 200_000);
    assertThat(guard.isSuspended(200_000)).isFalse();
    faultCount.incrementAndGet();
    guard.recordRead(0, 200_000);
    assertThat(guard.isSuspended(40_000_000)).isTrue();
    assertThat(guard.isSuspended(40_200_000)).isFalse();
  }

  @Test
  void ignoresSlowReadWithoutNewMajorFault() {
    guard.recordRead(0, 200_000);
    faultCount.incrementAndGet();
    guard.recordRead(0, 200_000);
    guard.recordRead(300_000_000, 305_000_000);
    assertThat(guard.isSuspended(305_000_000)).isFalse();
  }
}
