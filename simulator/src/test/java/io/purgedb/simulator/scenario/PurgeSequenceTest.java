package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.KnownBugs;
import java.util.List;
import org.junit.jupiter.api.Test;

class PurgeSequenceTest {
  private final Scenario scenario =
      new Scenario(
          1,
          random ->
              new ClusterConfig(
                  4,
                  1,
                  1,
                  1000,
                  WriteRouting.LOCAL_COPY,
                  ClusterConfig.createSingleShard(random).worker()));

  @Test
  void sequenceGrowsOnANodeWithoutACopyWhenAnotherCopyAnswers() {
    List<SimulatedNode> holders = List.of(scenario.first, scenario.second, scenario.third);
    SimulatedNode reader =
        scenario.simulation.cluster.nodes.stream()
            .filter(node -> !holders.contains(node))
            .findFirst()
            .orElseThrow();
    scenario.first.cutPower();
    scenario.startNode(scenario.first);
    scenario.network.block(reader.id, scenario.second.id);
    scenario.network.block(reader.id, scenario.third.id);
    long earlierSequence = purgeAndReadSequence(reader);
    scenario.network.heal();
    scenario.network.block(reader.id, scenario.first.id);
    long laterSequence = purgeAndReadSequence(reader);

    KnownBugs.expectFailure("N64", () -> assertThat(laterSequence).isGreaterThan(earlierSequence));
  }

  private long purgeAndReadSequence(SimulatedNode reader) {
    scenario.runForSeconds(5);
    scenario.savePurges(scenario.first, 1);
    DatabaseInfo database = scenario.simulation.cluster.getDatabase();
    return scenario
        .scheduler
        .await(reader.call(() -> reader.getQueries().readSummary(database)))
        .purgeCount();
  }
}
