package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's disk writes a small fraction of what the clients send. */
class DiskBandwidthTest {
  private static final int BODY_BYTES = 1000;
  private static final int WRITES_PER_SECOND = 100;
  private static final int DISK_BYTES_PER_SECOND = 30_000;
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;
  private static final Content CONTENT =
      new Content(
          false, ("{\"a\":\"" + "x".repeat(BODY_BYTES) + "\"}").getBytes(UTF_8), new byte[0]);

  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private long syncedSequence;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void othersKeepTheirLatencyAndTheBacklogStaysBounded(long seed) {
    startCluster(seed);
    SimulatedNode slowNode = cluster.nodes.getLast();
    ShardStore slowCopy = Scenario.getCopy(slowNode).store();
    scheduler.await(writeAndRead(slowNode, "first"));
    scheduler.runFor(Duration.ofSeconds(2));
    syncedSequence = slowCopy.getUpdateSequence();
    slowNode.getProcess().limitWriteRate(slowNode.disk::getWrittenBytes, DISK_BYTES_PER_SECOND);

    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    long maxUnsyncedCount = 0;
    for (int index = 0; index < 30 * WRITES_PER_SECOND; index++) {
      latencies.add(writeAndRead(cluster.nodes.get(index % 2), "document" + index));
      scheduler.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
      long sequence = slowCopy.getUpdateSequence();
      slowCopy.awaitSync().thenRun(() -> syncedSequence = sequence);
      maxUnsyncedCount = Math.max(maxUnsyncedCount, sequence - syncedSequence);
    }
    assertThat(maxUnsyncedCount).isLessThan(5 * WRITES_PER_SECOND);
    assertThat(latencies.stream().map(scheduler::await).max(Duration::compareTo).orElseThrow())
        .isLessThan(Duration.ofMillis(100));

    slowNode.getProcess().limitWriteRate(slowNode.disk::getWrittenBytes, Long.MAX_VALUE);
    scheduler.runFor(Duration.ofSeconds(30));
    assertThat(cluster.findDivergence()).isNull();
  }

  /** The limits are the durations under the admission rule of 0.5.0, plus a tenth. */
  @Test
  void largeWriteWaitsOnlyForItsOwnSpaceAndThatOfItsCompaction() {
    scheduler = new Scheduler(1);
    Worker.Config worker =
        new Worker.Config(StoreConfig.DEFAULT, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(3, 1, 1, 4, WriteRouting.LOCAL_COPY, worker), null);
    scheduler.runFor(Duration.ofSeconds(3));
    cluster.nodes.forEach(
        node -> node.getProcess().limitWriteRate(node.disk::getWrittenBytes, 2_000_000));
    Content content = SuppressionFixture.createContent("{\"a\":\"" + "x".repeat(4_000_000) + "\"}");
    SimulatedNode node = cluster.nodes.getFirst();

    Duration firstDuration = scheduler.await(writeAndRead(node, "first", content));
    scheduler.runFor(Duration.ofSeconds(40));
    Duration secondDuration = scheduler.await(writeAndRead(node, "second", content));

    assertThat(firstDuration).isLessThan(Duration.ofMillis(9700));
    assertThat(secondDuration).isLessThan(Duration.ofMillis(2800));
  }

  private CompletableFuture<Duration> writeAndRead(SimulatedNode node, String name) {
    return writeAndRead(node, name, CONTENT);
  }

  private CompletableFuture<Duration> writeAndRead(
      SimulatedNode node, String name, Content content) {
    byte[] id = name.getBytes(UTF_8);
    long startNanos = scheduler.getNanos();
    return node.call(
        () ->
            node.getDocuments()
                .edit(cluster.getDatabase(), new Edit.Update(id, null, content))
                .thenCompose(_ -> node.getDocuments().read(cluster.getDatabase(), id, false))
                .thenApply(_ -> Duration.ofNanos(scheduler.getNanos() - startNanos)));
  }

  private void startCluster(long seed) {
    StoreConfig defaults = StoreConfig.DEFAULT;
    StoreConfig store =
        new StoreConfig(
            64 << 10,
            64 << 10,
            defaults.commitIntervalNanos(),
            defaults.maintenancePeriodNanos(),
            defaults.snapshotIntervalBytes(),
            0,
            MAX_UNSYNCED_BYTES,
            defaults.compactionBytesPerSecond(),
            defaults.registryFlushCount());
    Worker.Config worker = new Worker.Config(store, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    scheduler = new Scheduler(seed);
    cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(3, 1, 1, 4, WriteRouting.LOCAL_COPY, worker), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }
}
