package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;

/** A worker knows when it has the load of a missing copy, so that its node can use spare cores. */
class DegradedWorkerTest {
  @SeededTest
  void workersAreDegradedFromASplitUntilAfterItsCatchUp(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.runForSeconds(15);
    assertThat(listDegradedFlags(scenario)).containsOnly(false);

    scenario.network.isolate(scenario.third.id);
    scenario.saveEdit(scenario.first, scenario.createUpdate("other1zq", null));
    scenario.runForSeconds(3);
    assertThat(listDegradedFlags(scenario)).containsOnly(true);

    scenario.network.heal();
    scenario.runForSeconds(15);
    assertThat(listDegradedFlags(scenario)).containsOnly(false);
  }

  private static List<Boolean> listDegradedFlags(Scenario scenario) {
    return Stream.of(scenario.first, scenario.second, scenario.third)
        .map(node -> node.getWorkers().getFirst().getReplication().isDegraded())
        .toList();
  }
}
