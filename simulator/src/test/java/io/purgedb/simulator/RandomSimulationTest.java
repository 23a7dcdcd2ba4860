package io.purgedb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RandomSimulationTest {
  @Test
  void invariantsHoldAndEveryEventOccursInABatchOfSeeds() {
    SeedBatch batch = new SeedBatch(1, (_, _) -> {});
    batch.runSeeds(1, 300, Math.min(6, Runtime.getRuntime().availableProcessors()));
    batch
        .getFailures()
        .forEach(
            (seed, failure) -> {
              throw new AssertionError(
                  "Replay with: " + SeedBatch.formatReplayCommand(seed), failure);
            });
    assertThat(batch.getPassedCount()).isEqualTo(300);
    assertThat(batch.getCoverage().getMissingEvents()).isEmpty();
  }

  @Test
  void seedDeterminesTheRunWithOrWithoutTracing() {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();
    long traceHash = Simulation.runRandom(7, firstTrace::add).scheduler.getTraceHash();
    Simulation.runRandom(7, secondTrace::add);
    assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    assertThat(Simulation.runRandom(7, null).scheduler.getTraceHash()).isEqualTo(traceHash);
    assertThat(Simulation.runRandom(8, null).scheduler.getTraceHash()).isNotEqualTo(traceHash);
  }
}
