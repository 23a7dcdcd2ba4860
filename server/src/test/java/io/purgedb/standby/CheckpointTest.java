package io.purgedb.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckpointTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1024, 2047, 2048, 2912, 100_000})
  void finishedPassSupersedesTheCheckpointsOfItsAttempts(int finishedShardCount) {
    Checkpoint interrupted = new Checkpoint(0, finishedShardCount, 0, null, List.of(), List.of());

    Checkpoint first = interrupted.finishPass(1, List.of());
    Checkpoint second = first.finishPass(2, List.of());

    assertThat(first.computeVersion()).isGreaterThan(interrupted.computeVersion());
    assertThat(second.computeVersion()).isGreaterThan(first.computeVersion());
    assertThat(first.hasFirstCopy()).isFalse();
    assertThat(second.hasFirstCopy()).isTrue();
  }
}
