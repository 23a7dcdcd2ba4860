package io.purgedb.replication.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PinnedBytesLimitTest {
  @Test
  void copiesThatFitTogetherHaveNoLimit() {
    assertThat(PinnedBytesLimit.computeLimit(100, new long[] {90, 0, 10}))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void largeCopiesDivideWhatTheSmallOnesLeave() {
    assertThat(PinnedBytesLimit.computeLimit(100, new long[] {500, 0, 10, 46})).isEqualTo(45);
  }
}
