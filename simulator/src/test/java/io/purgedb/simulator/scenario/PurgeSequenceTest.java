package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
  void tokenDoesNotRepeatOnANodeWithoutACopyWhenAnotherCopyAnswers() {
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
    List<String> tokens = new ArrayList<>(purgeAndReadTokens(reader));
    scenario.network.heal();
    // The counter of this copy restarts too, and repeats the values of the first.
    scenario.second.cutPower();
    scenario.startNode(scenario.second);
    scenario.network.block(reader.id, scenario.first.id);
    scenario.network.block(reader.id, scenario.third.id);
    tokens.addAll(purgeAndReadTokens(reader));

    assertThat(tokens).doesNotHaveDuplicates();
  }

  private List<String> purgeAndReadTokens(SimulatedNode reader) {
    return Stream.generate(() -> purgeAndReadToken(reader)).limit(10).toList();
  }

  private String purgeAndReadToken(SimulatedNode reader) {
    scenario.runForSeconds(5);
    scenario.savePurges(scenario.first, 1);
    DatabaseInfo database = scenario.simulation.cluster.getDatabase();
    return scenario
        .scheduler
        .await(reader.call(() -> reader.getQueries().readSummary(database)))
        .purgeToken();
  }
}
