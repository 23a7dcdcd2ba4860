package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** After a partition, the connections of a node return at different times. */
class ReconnectionTest {
  @SeededTest
  void requestsWaitForTheirQuorumOnceAnyConnectionHasReturned(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(6, 1, 2, 4, WriteRouting.LOCAL_COPY, base.worker()), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    SimulatedNode node = cluster.nodes.getFirst();
    cluster.network.isolate(node.id);
    startReads(cluster, node);
    scheduler.runFor(Duration.ofSeconds(5));
    List<CompletableFuture<?>> isolatedReads = startReads(cluster, node);
    scheduler.runFor(Duration.ofMillis(200));
    assertThat(isolatedReads).allMatch(CompletableFuture::isCompletedExceptionally);

    cluster.network.heal();
    IntStream.range(2, 6).forEach(peerId -> cluster.network.block(node.id, peerId));
    scheduler.runFor(Duration.ofMillis(100));
    List<CompletableFuture<?>> reads = startReads(cluster, node);
    scheduler.runFor(Duration.ofMillis(1300));
    cluster.network.heal();
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(reads).allMatch(read -> read.state() == Future.State.SUCCESS);
  }

  private static List<CompletableFuture<?>> startReads(
      SimulatedCluster cluster, SimulatedNode node) {
    return IntStream.range(0, 30)
        .mapToObj(index -> ("document" + index).getBytes(UTF_8))
        .<CompletableFuture<?>>map(
            id -> node.call(() -> node.getDocuments().read(cluster.getDatabase(), id, false)))
        .toList();
  }
}
