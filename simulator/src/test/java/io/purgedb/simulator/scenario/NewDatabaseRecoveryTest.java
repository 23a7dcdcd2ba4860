package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.KnownBugs;
import java.util.List;

/** Databases that are created while the metadata names the stores of empty mount points. */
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
  void expectedFailureDatabaseCreatedDuringARebootOfBothMountPointsServesAfterTheRemount(
      long seed) {
    startOnMountPoints(seed);
    unmountedNodes.forEach(SimulatedNode::cutPower);
    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    createDatabase();
    startNodes();

    expectFalseLoss("N230");
  }

  @SeededTest
  void databaseCreatedOnBothMountPointsRefusesServiceAfterTheRemount(long seed) {
    startOnMountPoints(seed);
    createDatabase();
    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    startNodes();

    assertThat(unmountedNodes).noneMatch(SimulatedNode::isUp);
  }

  @SeededTest
  void databaseThatBothMountPointsRefusedServesAfterTheRemount(long seed) {
    unmountDirectories(seed);
    createDatabase();
    startNodes();
    assertThat(scenario.first.getCopies()).hasSize(2).noneMatch(SimulatedCopy::isServing);

    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    startNodes();

    assertThat(scenario.simulation.cluster.nodes).allMatch(SimulatedNode::isUp);
  }

  @SeededTest
  void expectedFailureDatabaseThatRebootedMountPointsRefusedServesAfterTheRemount(long seed) {
    unmountDirectories(seed);
    unmountedNodes.forEach(SimulatedNode::cutPower);
    createDatabase();
    startNodes();
    assertThat(scenario.first.getCopies()).hasSize(2).noneMatch(SimulatedCopy::isServing);

    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    startNodes();

    expectFalseLoss("N350");
  }

  @SeededTest
  void databaseThatRecoveredOnBothMountPointsRefusesServiceAfterTheRemount(long seed) {
    unmountDirectories(seed);
    createDatabase();
    startNodes();
    scenario.scheduler.await(scenario.third.callAdmin(admin -> admin.acceptLoss("visits", false)));
    scenario.runForSeconds(5);
    assertThat(scenario.first.getCopies()).anyMatch(SimulatedCopy::isServing);

    // Only the marker can then prove the loss.
    scenario.third.crashProcess();
    unmountedNodes.forEach(SimulatedNode::remountDirectory);
    startNodes();

    assertThat(scenario.first.getCopies()).anyMatch(copy -> copy.status().hasLostState());
  }

  @SeededTest
  void databaseCreatedBeforeARebootedStoreHasRegisteredSurvivesALostPeer(long seed) {
    scenario = new Scenario(seed);
    unmountedNodes = List.of(scenario.first);
    scenario.runForSeconds(2);
    scenario.first.unmountDirectory();
    startNodes();
    scenario.first.cutPower();
    scenario.first.remountDirectory();
    scenario.first.metadata.setRefusesCommands(true);
    startNodes();
    assertThat(scenario.first.isUp()).isTrue();

    scenario.third.crashProcess();
    createDatabase();
    scenario.first.metadata.setRefusesCommands(false);
    scenario.third.declareLost();
    scenario.runForSeconds(8);

    assertThat(scenario.first.getCopies()).hasSize(2).allMatch(SimulatedCopy::isServing);
  }

  @SeededTest
  void databaseCreatedBeforeAReplacedStoreHasRegisteredServesWhileAPeerIsDown(long seed) {
    createDatabaseBeforeRegistration(seed);
    scenario.first.metadata.setRefusesCommands(false);
    scenario.runForSeconds(8);

    assertThat(scenario.first.getCopies()).hasSize(2).allMatch(SimulatedCopy::isServing);

    scenario.startNode(scenario.third);
    scenario.runForSeconds(8);
    assertThat(scenario.simulation.cluster.nodes).allMatch(SimulatedNode::isUp);
  }

  @SeededTest
  void databaseThatServedAfterALateRegistrationIsLostOnTheFormerDirectory(long seed) {
    createDatabaseBeforeRegistration(seed);
    scenario.first.metadata.setRefusesCommands(false);
    scenario.runForSeconds(8);

    scenario.first.remountDirectory();
    startNodes();

    assertThat(scenario.first.getCopies().getLast().status().hasLostState()).isTrue();
  }

  @SeededTest
  void rebootedNodeIsUpOnceItCanHoldANewDatabase(long seed) {
    rebootWithoutMetadataGroup(seed);
    assertThat(scenario.first.isUp()).isFalse();

    scenario.first.metadata.setConnected(true);
    scenario.runForSeconds(1);
    assertThat(scenario.first.isUp()).isTrue();

    scenario.third.crashProcess();
    createDatabase();
    assertThat(scenario.first.getCopies()).hasSize(2).allMatch(SimulatedCopy::isServing);
  }

  @SeededTest
  void rebootedNodeIsUpWithoutTheMetadataGroupAfterATimeout(long seed) {
    rebootWithoutMetadataGroup(seed);
    scenario.runForSeconds(7);

    assertThat(scenario.first.isUp()).isTrue();
  }

  private void rebootWithoutMetadataGroup(long seed) {
    scenario = new Scenario(seed);
    scenario.runForSeconds(2);
    scenario.first.cutPower();
    scenario.first.metadata.setConnected(false);
    scenario.startNode(scenario.first);
    scenario.runForSeconds(4);
    assertThat(scenario.first.getCopies()).allMatch(SimulatedCopy::isServing);
  }

  /** Creates a database while the third node is down, and the first runs on a new directory. */
  private void createDatabaseBeforeRegistration(long seed) {
    scenario = new Scenario(seed);
    unmountedNodes = List.of(scenario.first);
    scenario.runForSeconds(2);
    scenario.first.unmountDirectory();
    scenario.first.metadata.setRefusesCommands(true);
    startNodes();
    assertThat(scenario.first.isUp()).isTrue();

    scenario.third.crashProcess();
    createDatabase();
    assertThat(scenario.first.getCopies().getLast().isServing()).isFalse();
  }

  /** The copy of the earlier database serves, so only that of the new one can report a loss. */
  private void expectFalseLoss(String bugId) {
    List<SimulatedCopy> copies = scenario.first.getCopies();
    assertThat(copies).hasSize(2);
    assertThat(copies.getFirst().isServing()).isTrue();
    KnownBugs.expectFailure(
        bugId, () -> assertThat(copies.getLast().status().hasLostState()).isFalse());
  }

  private void startOnMountPoints(long seed) {
    unmountDirectories(seed);
    startNodes();
  }

  private void unmountDirectories(long seed) {
    scenario = new Scenario(seed);
    unmountedNodes = List.of(scenario.first, scenario.second);
    scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    unmountedNodes.forEach(SimulatedNode::unmountDirectory);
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
