package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.getPurgeLog;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Edit;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The expiry of checkpoints by {@code max_pinned_size}. */
final class PinnedBytesTest {
  private static final int MAX_PINNED_BYTES = 4096;
  private static final String PEER_CONSUMER = "peer/2";

  private final Scenario scenario = new Scenario(1, PinnedBytesTest::createConfig);

  @Test
  void idleDatabasesTakeNoShareOfTheBudget() {
    for (int index = 0; index < 8; index++) {
      scenario.simulation.cluster.metadata.createDatabase("idle" + index, 8);
    }
    scenario.runForSeconds(5);
    scenario.network.isolate(scenario.third.id);
    PurgeLog log = getPurgeLog(scenario.first);

    purgeUntilPinned(PEER_CONSUMER, MAX_PINNED_BYTES * 3 / 4);
    scenario.runForSeconds(10);
    assertThat(log.findCheckpoint(PEER_CONSUMER).isExpired()).isFalse();

    purgeUntilPinned(PEER_CONSUMER, MAX_PINNED_BYTES);
    scenario.runForSeconds(10);
    assertThat(log.findCheckpoint(PEER_CONSUMER).isExpired()).isTrue();
  }

  @Test
  void buildThatGainsOnItsCopyOutlastsTheBudget() {
    for (int index = 0; index < 1000; index++) {
      scenario.saveEdit(scenario.first, scenario.createUpdate("stored" + index + "zq", null));
    }
    scenario.runForSeconds(20);
    String consumer = createTextIndex();
    PurgeLog log = getPurgeLog(scenario.first);
    scenario.scheduler.runUntil(() -> log.findCheckpoint(consumer) != null);

    purgeUntilPinned(consumer, MAX_PINNED_BYTES);
    scenario.runForSeconds(2);
    assertThat(getIndexState(consumer)).isEqualTo(IndexStatus.State.BUILDING);
    scenario.scheduler.runUntil(() -> log.findCheckpoint(consumer).sequence() == log.getSequence());

    assertThat(getIndexState(consumer)).isEqualTo(IndexStatus.State.READY);
  }

  /** Returns the name of its checkpoint. */
  private String createTextIndex() {
    SimulatedCluster cluster = scenario.simulation.cluster;
    List<IndexDefinition> formerIndexes = cluster.getDatabase().indexes();
    Edit design =
        new Edit.Update(
            "_design/late".getBytes(UTF_8),
            null,
            SuppressionFixture.createContent("{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}"));
    scenario.scheduler.await(
        scenario.first.call(
            () -> scenario.first.getClientDocuments().edit(cluster.getDatabase(), design)));
    scenario.scheduler.runUntil(() -> !cluster.getDatabase().indexes().equals(formerIndexes));
    return PurgeCheckpoint.INDEX_PREFIX
        + cluster.getDatabase().indexes().stream()
            .mapToLong(IndexDefinition::id)
            .max()
            .orElseThrow();
  }

  private IndexStatus.State getIndexState(String consumer) {
    return Scenario.getCopy(scenario.first).findIndexStatus(consumer).state();
  }

  private void purgeUntilPinned(String consumer, long sizeBytes) {
    PurgeLog log = getPurgeLog(scenario.first);
    while (log.getSizeBytes(log.findCheckpoint(consumer).sequence()) <= sizeBytes) {
      scenario.savePurges(scenario.first, 1);
    }
  }

  private static ClusterConfig createConfig(RandomGenerator random) {
    ClusterConfig base = ClusterConfig.createSingleShard(random);
    ReplicationConfig replication =
        new ReplicationConfig(
            Duration.ofSeconds(2),
            Duration.ofMillis(200),
            16,
            100,
            new ReplicationConfig.Expiry(
                Duration.ofSeconds(1), Duration.ofHours(1), MAX_PINNED_BYTES));
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(100);
    // Each document is a batch and a segment of its own, so a build takes seconds.
    IndexConfig index =
        new IndexConfig(
            ClusterConfig.ERASURE_DEADLINE.toNanos(),
            periodNanos,
            periodNanos,
            periodNanos,
            1024,
            1,
            1,
            0,
            2,
            1024,
            0,
            1024);
    return new ClusterConfig(
        3, 1, 1, 4, base.routing(), new Worker.Config(base.worker().store(), replication, index));
  }
}
