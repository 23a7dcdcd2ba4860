package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.scenario.ScenarioCommand;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The known issues that show only on an otherwise idle machine. Each takes many minutes. */
@EnabledIfEnvironmentVariable(named = "PURGEDB_LOAD_TESTS", matches = "1")
class KnownLoadIssueTest {
  private static final boolean HAS_TWO_CORES = Runtime.getRuntime().availableProcessors() == 2;

  @ParameterizedTest
  @CsvSource({
    "K12, heal",
    "K12, failover",
    "K14, overload",
    "K14, slow-node",
    "K14, limits --cases=large-unread-gets"
  })
  void expectedFailureScenarioMeetsItsLatencyLimits(String bugId, String arguments) {
    assumeTrue(!HAS_TWO_CORES);
    expectScenarioFailure(bugId, arguments);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "topology --documents=5000 --shards=16 --rate=1000 --warmup-seconds=4 --report-only",
        "faults --rounds=1 --seed=1 --moves --rewrites --rate=100 --documents=1000"
      })
  void expectedFailureScenarioPassesOnTwoCores(String arguments) {
    assumeTrue(HAS_TWO_CORES);
    expectScenarioFailure("K13", arguments + " --heap-megabytes=1024");
  }

  private static void expectScenarioFailure(String bugId, String arguments) {
    int exitStatus = ScenarioCommand.runCommand(arguments.split(" ", -1));
    assertThat(exitStatus).as("exit status of a scenario that shows %s", bugId).isNotZero();
  }
}
