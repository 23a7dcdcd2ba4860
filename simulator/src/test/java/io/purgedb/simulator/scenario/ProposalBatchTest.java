package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.runtime.Futures;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Edits that start in one iteration of a worker's loop. */
class ProposalBatchTest {
  private final Scheduler scheduler = new Scheduler(1);
  private SimulatedCluster cluster;
  private int callCount;

  @BeforeEach
  void startCluster() {
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(3, 1, 1, base.revsLimit(), WriteRouting.LOCAL_COPY, base.worker()),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    cluster.network.setFilter(
        (_, _, message) -> {
          callCount += Messages.isProposal(message) ? 1 : 0;
          return true;
        });
  }

  @Test
  void smallEditsShareOneCallToEachPeer() {
    assertThat(saveDocuments(10, "{}")).hasSize(10);

    assertThat(callCount).isEqualTo(2);
  }

  @Test
  void largeEditsHaveSeparateCalls() {
    assertThat(saveDocuments(2, "{\"notes\":\"" + "x".repeat(40_000) + "\"}")).hasSize(2);

    assertThat(callCount).isEqualTo(4);
  }

  private List<EditResult> saveDocuments(int documentCount, String body) {
    SimulatedNode node = cluster.nodes.getFirst();
    return scheduler.await(
        node.call(
            () ->
                Futures.collectAll(
                    IntStream.range(0, documentCount)
                        .mapToObj(
                            index ->
                                new Edit.Update(
                                    ("document" + index).getBytes(UTF_8),
                                    null,
                                    createContent(body)))
                        .map(edit -> node.getDocuments().edit(cluster.getDatabase(), edit))
                        .toList())));
  }
}
