package io.purgedb.cluster.load;

import static io.purgedb.cluster.load.LoadReport.FULL_WEIGHT;
import static io.purgedb.cluster.load.LoadReport.MIN_WEIGHT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.load.LoadReport.Resource;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import io.purgedb.transport.QueryQueueMeter;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the monitors of a cluster of three zones on the simulated clock and network. */
class LoadMonitorTest {
  private static final Duration DETECTION_TIME = ofSeconds(2);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final List<TestNode> nodes = new ArrayList<>();
  private InMemoryMetadataService metadata = new InMemoryMetadataService(1);

  private final class TestNode {
    final SimulatedProcess process;
    final LoadMonitor monitor;
    Duration syncDelay = ofMillis(3);

    /** The process is paused for this long in each {@link #pausePeriod}. */
    Duration pauseTime = Duration.ZERO;

    Duration pausePeriod = ofMillis(20);

    TestNode(int nodeId) {
      process = scheduler.createProcess("node" + nodeId);
      SimulatedEventLoop loop = process.createLoop();
      Rpc rpc = new Rpc(loop, network.createEndpoint(nodeId, 0, loop));
      monitor = new LoadMonitor(loop, rpc, metadata::getCurrent);
      monitor.startReports(
          List.of(
              new WorkerProbe(
                  process.createLoop(), new QueryQueueMeter(), () -> syncDelay.toNanos())),
          () -> 0,
          () -> false);
      runPausePeriod();
    }

    private void runPausePeriod() {
      if (pauseTime.isPositive()) {
        process.pause();
        scheduler.schedule(pauseTime.toNanos(), process::resume);
      }
      scheduler.schedule(pausePeriod.toNanos(), this::runPausePeriod);
    }

    void setPauses(int pauseMillis, int periodMillis) {
      pauseTime = ofMillis(pauseMillis);
      pausePeriod = ofMillis(periodMillis);
    }

    LoadReport getReport() {
      return requireNonNull(monitor.getCurrent().findLocalReport());
    }

    int getWeight() {
      return getReport().weight();
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 15, 20", "6, 30, 40", "12, 75, 100", "60, 300, 1000"})
  void pausedNodeHasMinimumWeightAndAllNodesKnowTheCause(
      int nodeCount, int pauseMillis, int periodMillis) {
    startCluster(nodeCount);

    nodes.get(1).setPauses(pauseMillis, periodMillis);
    scheduler.runFor(ofSeconds(3));

    assertThat(listSteeringNodeIds()).containsExactly(1);
    assertThat(nodes.get(1).getWeight()).isEqualTo(MIN_WEIGHT);
    assertThat(nodes)
        .extracting(node -> requireNonNull(node.monitor.getCurrent().reports().get(1)))
        .allMatch(report -> report.slowResource() == Resource.CPU);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void detectsSlowLinks(int nodeCount) {
    startCluster(nodeCount);

    network.delayMessagesUnless((source, _, _) -> source != 2, ofMillis(50));
    scheduler.runFor(DETECTION_TIME);

    assertThat(listSteeringNodeIds()).containsExactly(2);
    assertThat(nodes.get(2).getReport().slowResource()).isEqualTo(Resource.NETWORK);
  }

  @Test
  void distantZoneIsNotSlow() {
    startCluster(6);

    network.delayMessagesUnless(
        (source, target, _) -> (source % 3 == 2) == (target % 3 == 2), ofMillis(30));

    assertNoNodeSteersDuring(ofSeconds(10));
  }

  @Test
  void detectsSlowDiskOnlyBesideOthersThatWrite() {
    startCluster(6);
    nodes.forEach(node -> node.syncDelay = Duration.ZERO);
    scheduler.runFor(DETECTION_TIME);

    nodes.subList(0, 3).forEach(node -> node.syncDelay = ofMillis(30));
    assertNoNodeSteersDuring(ofSeconds(5));

    nodes.get(0).syncDelay = ofMillis(200);
    scheduler.runFor(DETECTION_TIME);
    assertThat(listSteeringNodeIds()).containsExactly(0);
    assertThat(nodes.get(0).getReport().slowResource()).isEqualTo(Resource.DISK);
  }

  @Test
  void singleStallChangesNoWeight() {
    startCluster(6);

    nodes.get(0).process.pause();
    scheduler.runFor(ofMillis(900));
    nodes.get(0).process.resume();

    assertNoNodeSteersDuring(ofSeconds(5));
  }

  @Test
  void overloadOfAllNodesChangesNoWeight() {
    startCluster(12);

    nodes.forEach(node -> node.setPauses(90, 100));
    assertNoNodeSteersDuring(ofSeconds(3));
    nodes.get(0).setPauses(900, 1000);

    assertNoNodeSteersDuring(ofSeconds(20));
  }

  @Test
  void onlyTheSlowestFifthSteers() {
    startCluster(12);

    IntStream.range(0, 4).forEach(nodeId -> nodes.get(nodeId).setPauses(30, 40));
    scheduler.runFor(DETECTION_TIME);
    for (int count = 0; count < 100; count++) {
      scheduler.runFor(ofMillis(100));
      assertThat(listSteeringNodeIds()).hasSize(2);
    }
    assertThat(nodes).filteredOn(node -> node.getReport().slowResource() != null).hasSize(4);

    nodes.get(11).setPauses(150, 200);
    scheduler.runFor(ofSeconds(5));
    assertThat(listSteeringNodeIds()).hasSize(2).contains(11);
  }

  @Test
  void recoveredNodeRaisesItsWeightGraduallyAndMoreSlowlyAfterRelapse() {
    startCluster(6);
    TestNode node = nodes.get(0);
    node.setPauses(30, 40);
    scheduler.runFor(ofSeconds(5));
    assertThat(node.monitor.getCurrent().hasReturningNode()).isFalse();

    node.setPauses(0, 40);
    scheduler.runFor(ofSeconds(8));
    assertThat(node.getWeight()).isBetween(40, 60);
    assertThat(nodes.get(3).monitor.getCurrent().hasReturningNode()).isTrue();

    node.setPauses(30, 40);
    scheduler.runFor(ofSeconds(5));
    node.setPauses(0, 40);
    scheduler.runFor(ofSeconds(8));
    assertThat(node.getWeight()).isBetween(20, 30);

    scheduler.runFor(ofSeconds(60));
    assertThat(listSteeringNodeIds()).isEmpty();
    assertThat(nodes.get(3).monitor.getCurrent().hasReturningNode()).isFalse();
  }

  @Test
  void weightRisesGraduallyAfterRestartAndAfterFailedHealthCheck() {
    startCluster(3);
    scheduler.runFor(ofSeconds(20));

    nodes.get(0).process.crash();
    nodes.set(0, new TestNode(0));
    nodes.get(1).monitor.recordUnavailability();
    scheduler.runFor(ofSeconds(5));
    assertThat(nodes.subList(0, 2))
        .allSatisfy(node -> assertThat(node.getWeight()).isBetween(45, 55));

    scheduler.runFor(ofSeconds(6));
    assertThat(listSteeringNodeIds()).isEmpty();
  }

  @Test
  void disabledSteeringKeepsTheWeightAndStillNamesTheCause() {
    startCluster(3);
    nodes.get(0).setPauses(30, 40);
    scheduler.runFor(DETECTION_TIME);

    metadata
        .submit(ClusterSettings.createCommand(metadata.getCurrent(), "steering", "\"off\""))
        .join();
    scheduler.runFor(ofMillis(200));

    assertThat(listSteeringNodeIds()).isEmpty();
    assertThat(nodes.get(0).getReport().slowResource()).isEqualTo(Resource.CPU);
  }

  @Test
  void onlyTheLargerSideOfPartitionReachesMajority() {
    startCluster(5);

    for (int nodeId = 2; nodeId < 5; nodeId++) {
      network.block(0, nodeId);
      network.block(1, nodeId);
    }
    scheduler.runFor(DETECTION_TIME);

    assertThat(nodes)
        .extracting(node -> node.monitor.getCurrent().reachesMajority())
        .containsExactly(false, false, true, true, true);
  }

  @Test
  void sendsNoReportAtFeatureLevel6() {
    startCluster(3);
    String property = ClusterMetadata.FEATURE_LEVEL_PROPERTY;
    String level = metadata.getCurrent().properties().get(property);
    metadata.submit(new MetadataCommand.SetClusterProperty(property, level, "6")).join();
    scheduler.runFor(ofSeconds(1));
    long messageCount = network.getMessageCount();

    scheduler.runFor(ofSeconds(5));

    assertThat(network.getMessageCount()).isEqualTo(messageCount);
  }

  private void startCluster(int nodeCount) {
    metadata = new InMemoryMetadataService(InMemoryMetadataService.createNodes(nodeCount, 3));
    IntStream.range(0, nodeCount).forEach(nodeId -> nodes.add(new TestNode(nodeId)));
    scheduler.runFor(ofMillis(200));
    assertNoNodeSteersDuring(ofSeconds(3));
  }

  private void assertNoNodeSteersDuring(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 100) {
      scheduler.runFor(ofMillis(100));
      assertThat(listSteeringNodeIds()).as("steering nodes after %d ms", millis).isEmpty();
    }
  }

  private List<Integer> listSteeringNodeIds() {
    return IntStream.range(0, nodes.size())
        .filter(nodeId -> nodes.get(nodeId).getWeight() < FULL_WEIGHT)
        .boxed()
        .toList();
  }
}
