package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.scenario.ScenarioCommand;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the commands of {@code bin/scenario} at a small size; see also {@link FaultsScenarioTest}.
 */
@Execution(ExecutionMode.CONCURRENT)
@Order(1)
@Tag("scenario")
class ScenarioTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "long-split --purges=30000 --documents=5000 --shards=8 --set=checkpoint_expiry.max_silence=8s"
            + " --set=checkpoint_expiry.check_period=500ms --set=catch_up.max_rate=2000",
        "index-crashes --kills=5 --documents=70000 --shards=1 --purge-rate=1000",
        "heal --documents=5000 --rate=1000 --warmup-seconds=2 --split-seconds=5 --heal-seconds=5 --report-only",
        "cold --documents=2000 --shards=8 --rate=500 --connections=32 --warmup-seconds=1"
            + " --max-update-seconds=1 --steady-seconds=1 --split-seconds=1 --heal-seconds=4"
            + " --report-only",
        "failover --documents=5000 --rate=1000 --warmup-seconds=2 --healthy-seconds=2 --fault-seconds=2 --report-only",
        "slow-node --documents=5000 --shards=8 --rate=1000 --connections=96 --warmup-seconds=1"
            + " --healthy-seconds=2 --fault-seconds=4 --report-only",
        "overload --documents=5000 --shards=8 --rate=1000 --connections=96 --warmup-seconds=1"
            + " --healthy-seconds=2 --fault-seconds=2 --report-only",
        "regions --documents=2000 --shards=8 --rate=500 --connections=32 --warmup-seconds=1"
            + " --lag-seconds=2 --fault-seconds=1 --report-only",
        "clinics --clinics=60 --documents=6000 --shards=4 --first-syncs=20 --feeds=120 --feeds-per-clinic=4"
            + " --write-rate=200 --read-rate=200 --phase-seconds=2 --report-only",
        "rolling-upgrade --documents=2000 --shards=8 --rate=200 --connections=32 --warmup-seconds=1 --report-only",
        "hot-document --updates=1200",
        // It has the most nodes, so it runs when the other steps of bin/test have ended.
        "topology --documents=5000 --shards=16 --rate=1000 --warmup-seconds=4 --report-only"
      })
  void scenarioPasses(String arguments) {
    assertScenarioPasses(arguments);
  }

  static void assertScenarioPasses(String arguments) {
    assertThat(ScenarioCommand.runCommand((arguments + " --heap-megabytes=1024").split(" ", -1)))
        .as("exit status of bin/scenario %s", arguments)
        .isZero();
  }
}
