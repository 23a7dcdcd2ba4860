package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrentPurgeTest {
  @Test
  void concurrentPurgesOfAllConflictsSucceed() {
    assertThat(purgeConflicts(48)).containsOnly(201);
  }

  @Test
  void purgesWhoseTotalDurationExceedsTheRequestTimeoutSucceed() {
    assertThat(purgeConflicts(96)).containsOnly(201);
  }

  private static List<Integer> purgeConflicts(int leafCount) {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> nodes = List.of(scenario.first, scenario.second, scenario.third);
    KnownRevision root = scenario.saveUpdate(scenario.first, null);
    List<KnownRevision> leaves = new ArrayList<>();
    for (int index = 0; index < leafCount; index++) {
      leaves.add(scenario.saveEdit(scenario.first, scenario.createBranch(root)));
    }
    scenario.awaitEqualCopies();
    nodes.forEach(node -> node.getProcess().setMaxOffloadDelay(Duration.ofMillis(20)));

    List<CompletableFuture<EditRequest>> purges = new ArrayList<>();
    for (int index = 0; index < leafCount; index++) {
      purges.add(
          scenario.client.sendEdit(
              nodes.get(index % nodes.size()), Scenario.createPurge(leaves.get(index))));
    }

    return purges.stream().map(purge -> scenario.scheduler.await(purge).status).toList();
  }
}
