package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScrubberTest {
  /** The delay of a pass, and time to read about 10 MiB. */
  private static final Duration UPTIME = Duration.ofMinutes(5).plusSeconds(20);

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 1 << 20);

  @Test
  void passContinuesAfterARestartAndThenBeginsAgain() {
    for (int index = 0; index < 250; index++) {
      fixture.write("id" + index, "body-" + index + "-" + "x".repeat(64_000));
      fixture.sync();
    }
    fixture.flipBitAt("body-249-".getBytes(UTF_8), 100);
    fixture.write("last", "successor");
    fixture.sync();
    long integrityId = fixture.getShard().getIntegrityId();
    fixture.scheduler.runFor(UPTIME);
    assertThat(fixture.getShard().getIntegrityId()).isEqualTo(integrityId);

    fixture.restart();
    fixture.scheduler.runFor(UPTIME);

    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(integrityId);
    long nextIntegrityId = fixture.getShard().getIntegrityId();
    fixture.flipBitAt("body-0-".getBytes(UTF_8), 100);
    fixture.scheduler.runFor(UPTIME);
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(nextIntegrityId);
  }
}
