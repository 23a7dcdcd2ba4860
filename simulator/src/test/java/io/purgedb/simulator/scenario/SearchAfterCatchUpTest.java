package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.shard.SearchProtocol;
import io.purgedb.simulator.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SearchAfterCatchUpTest {
  private final Scenario scenario = new Scenario(1, SearchAfterCatchUpTest::createConfig);

  @Test
  void peerAnswersUntilTheFirstCopyHasIndexedItsCatchUp() {
    scenario.network.isolate(scenario.first.id);
    for (int index = 0; index < 600; index++) {
      scenario.saveEdit(scenario.second, scenario.createUpdate("other" + index + "zq", null));
    }
    scenario.network.heal();
    scenario.scheduler.runUntil(
        () -> Scenario.getCopy(scenario.first).store().getStatistics().documentCount() > 600);
    scenario.scheduler.runUntil(
        () -> Scenario.getState(scenario.first) == CopyStatus.State.SERVING);

    assertThat(listCalledNodeIds()).isNotEmpty();
    scenario.runForSeconds(10);
    assertThat(listCalledNodeIds()).isEmpty();
  }

  /** With the default limits, the catch-up ends before the background indexing starts. */
  private static ClusterConfig createConfig(RandomGenerator random) {
    ClusterConfig base = ClusterConfig.createSingleShard(random);
    Worker.Config worker =
        new Worker.Config(base.worker().store(), ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    return new ClusterConfig(3, 1, 1, base.revsLimit(), WriteRouting.LOCAL_COPY, worker);
  }

  /** Searches through the first node, and returns the other nodes that it asks. */
  private List<Integer> listCalledNodeIds() {
    List<Integer> nodeIds = new ArrayList<>();
    scenario.network.setFilter(
        (_, targetId, message) ->
            Scenario.getMethodId(message) != SearchProtocol.METHOD.method().id()
                || nodeIds.add(targetId));
    assertThat(scenario.scheduler.await(scenario.client.searchAll(scenario.first))).isTrue();
    return nodeIds;
  }
}
