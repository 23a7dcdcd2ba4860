package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.scenario.ScenarioCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each command of {@code bin/scenario} at a small size. */
class ScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"faults --rounds=1 --seed=1"})
  void scenarioPasses(String arguments) {
    assertThat(ScenarioCommand.runCommand((arguments + " --heap-megabytes=1024").split(" ", -1)))
        .isZero();
  }
}
