package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.simulator.cluster.SimulatedNode;
import java.util.List;

/** Databases that are created while the metadata names the stores of two empty mount points. */
class NewDatabaseRecoveryTest {
  private Scenario scenario;
  private List<SimulatedNode> unmountedNodes;

  @SeededTest
  void databaseCreatedAfterBothMountPointsStoppedServesAfterTheRemount(long seed) {
    startOnMountPoints(seed);
    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    createDatabase();
    startNodes();

    assertThat(scenario.simulation.cluster.nodes).allMatch(SimulatedNode::isUp);
  }

  @SeededTest
  void databaseCreatedOnBothMountPointsRefusesServiceAfterTheRemount(long seed) {
    startOnMountPoints(seed);
    createDatabase();
    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    startNodes();

    assertThat(unmountedNodes).noneMatch(SimulatedNode::isUp);
  }

  private void startOnMountPoints(long seed) {
    scenario = new Scenario(seed);
    unmountedNodes = List.of(scenario.first, scenario.second);
    scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    unmountedNodes.forEach(SimulatedNode::unmountDirectory);
    startNodes();
  }

  private void createDatabase() {
    scenario.simulation.cluster.metadata.createDatabase("visits", 1);
    scenario.runForSeconds(2);
  }

  private void startNodes() {
    unmountedNodes.forEach(scenario::startNode);
    scenario.runForSeconds(8);
  }
}
