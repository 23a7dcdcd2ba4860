package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.scenario.ScenarioCommand;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The known issues that show only on an otherwise idle machine. Each takes many minutes. */
@EnabledIfEnvironmentVariable(named = "PURGEDB_LOAD_TESTS", matches = "1")
class KnownLoadIssueTest {
  private static final boolean HAS_TWO_CORES = Runtime.getRuntime().availableProcessors() == 2;

  @ParameterizedTest
  @CsvSource({"cold, p99"})
  void expectedFailureScenarioMeetsItsLatencyLimits(String arguments, String expectedMessage) {
    assumeTrue(!HAS_TWO_CORES);
    expectScenarioFailure(arguments, expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "topology --documents=5000 --shards=16 --rate=1000 --warmup-seconds=4 --report-only, failed requests in the rolling restart",
    "faults --rounds=1 --seed=1 --moves --rewrites --rate=100 --documents=1000, is recovering"
  })
  void expectedFailureScenarioPassesOnTwoCores(String arguments, String expectedMessage) {
    assumeTrue(HAS_TWO_CORES);
    expectScenarioFailure(arguments + " --heap-megabytes=1024", expectedMessage);
  }

  private static void expectScenarioFailure(String arguments, String expectedMessage) {
    assertThatThrownBy(() -> ScenarioCommand.runCommand(arguments.split(" ", -1)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedMessage);
  }
}
