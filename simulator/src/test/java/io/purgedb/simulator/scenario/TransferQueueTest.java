package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.node.Worker;
import io.purgedb.replication.bulk.RecordProtocol;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.stream.IntStream;

/** The order, the rate and the sources of the record transfers of one worker. */
class TransferQueueTest {
  private static final int SHARD_COUNT = 8;
  private static final int DOCUMENT_COUNT = 1600;
  private static final int MAX_RATE = 50;

  private final int[] requestCountsBySource = new int[3];
  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private SimulatedNode target;

  @SeededTest
  void shardsFinishOneAfterAnotherWithinTheRateAndFromBothSources(long seed) {
    startRebuild(seed);
    long startNanos = scheduler.getNanos();
    scheduler.runUntil(() -> target.getCopies().stream().anyMatch(SimulatedCopy::isServing));
    assertThat(RecordTransferTest.getAppendedCount(target)).isLessThan(DOCUMENT_COUNT / 2);

    scheduler.runUntil(target::hasRecovered);
    assertThat(RecordTransferTest.getAppendedCount(target)).isEqualTo(DOCUMENT_COUNT);
    assertThat(DOCUMENT_COUNT * 1e9 / (scheduler.getNanos() - startNanos))
        .isBetween(0.7 * MAX_RATE, 1.1 * MAX_RATE);
    assertThat((double) requestCountsBySource[0] / requestCountsBySource[1]).isBetween(0.75, 1.33);
  }

  @SeededTest
  void waitingCopiesApplyPurges(long seed) {
    startRebuild(seed);
    scheduler.runUntil(() -> RecordTransferTest.getAppendedCount(target) >= DOCUMENT_COUNT / 8);
    int purgeCount = 40;
    IntStream.range(0, purgeCount).forEach(index -> saveEdit(new Edit.PurgeAll(getId(index))));
    scheduler.runUntil(
        () ->
            target.getCopies().stream()
                    .mapToLong(copy -> copy.store().getStatistics().registryCount())
                    .sum()
                == purgeCount);
    assertThat(RecordTransferTest.getAppendedCount(target)).isLessThan(DOCUMENT_COUNT / 2);
  }

  private void startRebuild(long seed) {
    scheduler = new Scheduler(seed);
    Worker.Config worker = ClusterConfig.createSingleShard(scheduler.createRandom()).worker();
    ReplicationConfig replication =
        new ReplicationConfig(
            Duration.ofSeconds(2),
            Duration.ofMillis(200),
            4,
            MAX_RATE,
            worker.replication().expiry());
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                3,
                1,
                SHARD_COUNT,
                4,
                WriteRouting.LOCAL_COPY,
                new Worker.Config(worker.store(), replication, worker.index())),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    Content content = new Content(false, "{}".getBytes(UTF_8), new byte[0]);
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      saveEdit(new Edit.Update(getId(index), null, content));
    }
    scheduler.runFor(Duration.ofSeconds(3));
    cluster.network.setFilter(
        (_, sourceId, message) -> {
          if (Messages.getMethodId(message) == RecordProtocol.FETCH_RECORDS.id()) {
            requestCountsBySource[sourceId]++;
          }
          return true;
        });
    target = cluster.nodes.get(2);
    target.eraseDisk();
    target.start();
  }

  private void saveEdit(Edit edit) {
    SimulatedNode node = cluster.nodes.getFirst();
    scheduler.await(node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit)));
  }

  private static byte[] getId(int index) {
    return ("document" + index).getBytes(UTF_8);
  }
}
