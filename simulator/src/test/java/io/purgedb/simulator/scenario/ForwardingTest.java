package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.createPurge;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.simulator.Simulation;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Document requests through a node that holds no copy of their shard. */
class ForwardingTest {
  /** The method ids of a quorum read, an edit and a forwarded read. */
  private static final Set<Integer> DOCUMENT_METHOD_IDS = Set.of(0, 3, 15);

  private final List<Integer> targetNodeIds = new ArrayList<>();
  private Scenario scenario;
  private SimulatedNode coordinator;
  private SimulatedNode nearest;
  private List<SimulatedNode> others;
  private KnownRevision revision;

  @SeededTest
  void readsAndWritesSendOneRequestToTheSameCopy(long seed) {
    startCluster(seed);
    for (int round = 0; round < 10; round++) {
      assertThat(scenario.readLeaves(coordinator)).containsExactly(revision);
    }
    scenario.saveUpdate(coordinator, revision);

    assertThat(targetNodeIds).hasSize(11).containsOnly(nearest.id);
  }

  @SeededTest
  void readIsHedgedBeforeItsPausedCopyCountsAsUnresponsive(long seed) {
    startCluster(seed);
    nearest.getProcess().pause();
    long startNanos = scenario.scheduler.getNanos();

    assertThat(scenario.readLeaves(coordinator)).containsExactly(revision);

    Duration simulatedLatency = Duration.ofNanos(scenario.scheduler.getNanos() - startNanos);
    assertThat(simulatedLatency).isLessThan(Duration.ofMillis(30));
  }

  @SeededTest
  void copyGetsNoReadInTheFirstSecondAfterAnOutage(long seed) {
    startCluster(seed);
    nearest.getProcess().pause();
    for (int round = 0; round < 4; round++) {
      scenario.runForSeconds(1);
      scenario.readLeaves(coordinator);
    }
    nearest.getProcess().resume();
    scenario.runForSeconds(1);
    targetNodeIds.clear();

    assertThat(scenario.readLeaves(coordinator)).containsExactly(revision);

    assertThat(targetNodeIds).isNotEmpty().doesNotContain(nearest.id);
    scenario.runForSeconds(2);
    scenario.readLeaves(coordinator);
    assertThat(targetNodeIds).contains(nearest.id);
  }

  @SeededTest
  void copyThatIsCutOffFromItsPeersReturnsNoPurgedRevision(long seed) {
    startCluster(seed);
    others.forEach(other -> scenario.network.block(nearest.id, other.id));
    scenario.saveEdit(others.getFirst(), createPurge(revision));

    assertThat(scenario.readLeaves(coordinator)).isEmpty();
    assertThat(targetNodeIds).startsWith(nearest.id);
    scenario.assertConvergesTo();
  }

  @SeededTest
  void readSucceedsIfOnlyTheCoordinatorReachesTwoCopies(long seed) {
    startCluster(seed);
    others.getFirst().crashProcess();
    scenario.network.block(nearest.id, others.getLast().id);

    for (int round = 0; round < 5; round++) {
      assertThat(scenario.readLeaves(coordinator)).containsExactly(revision);
      scenario.runForSeconds(1);
    }
  }

  @SeededTest
  void directReadTakesOneRoundTripAndReturnsNoPurgedRevisionOfTheNearestCopy(long seed) {
    startCluster(seed);
    selectDirectReads(scenario.simulation);
    scenario.runForSeconds(1);
    scenario.network.setLatency(Duration.ofMillis(2));
    long startNanos = scenario.scheduler.getNanos();
    assertThat(scenario.readLeaves(coordinator)).containsExactly(revision);
    Duration simulatedLatency = Duration.ofNanos(scenario.scheduler.getNanos() - startNanos);
    assertThat(simulatedLatency).isLessThan(Duration.ofMillis(8));

    others.forEach(other -> scenario.network.block(nearest.id, other.id));
    scenario.saveEdit(others.getFirst(), createPurge(revision));

    assertThat(scenario.readLeaves(coordinator)).isEmpty();
    scenario.assertConvergesTo();
  }

  @SeededTest
  void invariantsHoldWithDirectReadsUnderRandomFaults(long seed) {
    Simulation simulation =
        new Simulation(
            seed,
            random ->
                Stream.generate(() -> ClusterConfig.createRandom(random))
                    .filter(config -> config.nodeCount() > 3)
                    .findFirst()
                    .orElseThrow(),
            null);
    selectDirectReads(simulation);

    Simulation.runRandom(simulation, seed);
  }

  private static void selectDirectReads(Simulation simulation) {
    InMemoryMetadataService metadata = simulation.cluster.metadata;
    metadata
        .submit(ClusterSettings.createCommand(metadata.getCurrent(), "read_mode", "\"direct\""))
        .join();
  }

  private void startCluster(long seed) {
    scenario =
        new Scenario(
            seed,
            random ->
                new ClusterConfig(
                    4,
                    1,
                    1,
                    4,
                    WriteRouting.LOCAL_COPY,
                    ClusterConfig.createSingleShard(random).worker()));
    List<SimulatedNode> nodes = scenario.simulation.cluster.nodes;
    coordinator = nodes.stream().filter(node -> node.getCopies().isEmpty()).findAny().orElseThrow();
    revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    scenario.network.setFilter(
        (sourceId, targetId, message) -> {
          if (sourceId == coordinator.id
              && DOCUMENT_METHOD_IDS.contains(Scenario.getMethodId(message))) {
            targetNodeIds.add(targetId);
          }
          return true;
        });
    scenario.readLeaves(coordinator);
    nearest = nodes.get(targetNodeIds.getFirst());
    others = nodes.stream().filter(node -> node != coordinator && node != nearest).toList();
    targetNodeIds.clear();
  }
}
