package io.purgedb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomSimulationTest {
  @ParameterizedTest
  @CsvSource({"DOCUMENTS, 300", "ORDERS, 100", "HOLDS, 30", "TRANSFERS, 40"})
  void invariantsHoldAndEveryEventOccursInABatchOfSeeds(WorkloadKind workload, int seedCount) {
    SeedBatch batch = new SeedBatch(workload, 1, (_, _) -> {});
    batch.runSeeds(1, seedCount, Math.min(6, Runtime.getRuntime().availableProcessors()));
    batch
        .getFailures()
        .forEach(
            (seed, failure) -> {
              throw new AssertionError(
                  "Replay with: " + workload.formatReplayCommand(seed), failure);
            });
    assertThat(batch.getPassedCount()).isEqualTo(seedCount);
    assertThat(batch.listMissingEvents()).isEmpty();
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
