package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.cluster.load.LoadReport;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.shard.SearchProtocol;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SearchAfterCatchUpTest {
  private Scenario scenario = new Scenario(1, random -> createConfig(random, 3, 1));

  @Test
  void peerAnswersUntilTheFirstCopyHasIndexedItsCatchUp() {
    catchUpCopy(scenario.first);

    assertThat(listCalledNodeIds(scenario.first)).isNotEmpty();
    scenario.runForSeconds(10);
    assertThat(listCalledNodeIds(scenario.first)).isEmpty();
  }

  @Test
  void anyCopyWithAnIndexBacklogDeclinesASearchThatHasTriedNoOther() {
    scenario = new Scenario(1, random -> createConfig(random, 6, 2));
    SimulatedNode node = scenario.third;
    LoadReport report =
        new LoadReport(
            new LoadReport.Delays(0, 0, 0), LoadReport.QueryLoad.IDLE, null, 100, 0, false, 0, 0);
    ClusterLoad load =
        new ClusterLoad(node.id, Map.of(node.id, report, scenario.first.id, report), true);
    node.getWorkers().forEach(worker -> worker.getQueryWorker().applyLoad(load));
    catchUpCopy(node);

    assertThat(listCalledNodeIds(node)).containsAnyOf(scenario.first.id, scenario.second.id);
    scenario.runForSeconds(10);
    assertThat(listCalledNodeIds(node)).doesNotContain(scenario.first.id, scenario.second.id);
  }

  private void catchUpCopy(SimulatedNode node) {
    scenario.network.isolate(node.id);
    for (int index = 0; index < 600 * scenario.simulation.cluster.config.shardCount(); index++) {
      scenario.saveEdit(scenario.second, scenario.createUpdate("other" + index + "zq", null));
    }
    scenario.network.heal();
    scenario.scheduler.runUntil(() -> countDocuments(node) == countDocuments(scenario.second));
    scenario.scheduler.runUntil(() -> Scenario.getState(node) == CopyStatus.State.SERVING);
  }

  private static long countDocuments(SimulatedNode node) {
    return Scenario.getCopy(node).store().getStatistics().documentCount();
  }

  /** With the default limits, the catch-up ends before the background indexing starts. */
  private static ClusterConfig createConfig(RandomGenerator random, int nodeCount, int shardCount) {
    ClusterConfig base = ClusterConfig.createSingleShard(random);
    Worker.Config worker =
        new Worker.Config(base.worker().store(), ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    return new ClusterConfig(
        nodeCount, 1, shardCount, base.revsLimit(), WriteRouting.LOCAL_COPY, worker);
  }

  /** Searches through {@code node}, and returns the other nodes that it asks. */
  private List<Integer> listCalledNodeIds(SimulatedNode node) {
    List<Integer> nodeIds = new ArrayList<>();
    scenario.network.setFilter(
        (_, targetId, message) ->
            Scenario.getMethodId(message) != SearchProtocol.METHOD.method().id()
                || nodeIds.add(targetId));
    assertThat(scenario.scheduler.await(scenario.client.searchAll(node))).isTrue();
    return nodeIds;
  }
}
