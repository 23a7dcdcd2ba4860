package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.erasure.Receipt;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.StoreConfig;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Clients purge at a constant rate, and the disks' bandwidth limits the eraser's writes. */
@ParameterizedClass
@MethodSource("io.purgedb.simulator.scenario.Seeds#getSeeds")
class ErasureBackpressureTest {
  private static final int BODY_BYTES = 16_000;
  private static final int PURGES_PER_SECOND = 10;
  private static final int PURGE_COUNT = 60 * PURGES_PER_SECOND;
  private static final int PURGED_BYTES_PER_SECOND = BODY_BYTES * PURGES_PER_SECOND;
  private static final Duration ERASURE_DEADLINE = Duration.ofSeconds(10);
  private static final Content CONTENT =
      new Content(
          false, ("{\"a\":\"" + "x".repeat(BODY_BYTES) + "\"}").getBytes(UTF_8), new byte[0]);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final List<CompletableFuture<EditResult>> purges = new ArrayList<>();

  ErasureBackpressureTest(long seed) {
    scheduler = new Scheduler(seed);
    Worker.Config worker =
        new Worker.Config(createStoreConfig(), ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(3, 1, 1, 4, WriteRouting.LOCAL_COPY, worker), null);
  }

  @Test
  void purgesAboveTheDiskBandwidthAreErasedWithinTheDeadline() {
    assertThat(measureMaxErasureDelay(PURGED_BYTES_PER_SECOND * 2 / 3, 3))
        .isLessThan(ERASURE_DEADLINE);
    assertThat(purges)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .allMatch(purge -> DatabaseException.hasStatus(purge.exceptionNow(), 503));
    for (int index = 0; index < PURGE_COUNT; index++) {
      if (purges.get(index).isCompletedExceptionally()) {
        scheduler.await(submitEdit(index, new Edit.PurgeAll(formatId(index))));
        scheduler.runFor(Duration.ofMillis(500));
      }
    }
    assertThat(cluster.findDivergence()).isNull();
  }

  @Test
  void purgesBelowTheDiskBandwidthAreNotRefused() {
    assertThat(measureMaxErasureDelay(PURGED_BYTES_PER_SECOND * 2, 3)).isLessThan(ERASURE_DEADLINE);
    assertThat(purges).allSatisfy(purge -> assertThat(purge).isCompleted());
  }

  @Test
  void oneSlowDiskRefusesNoPurgeAndErasesLater() {
    Duration maxDelay = measureMaxErasureDelay(PURGED_BYTES_PER_SECOND * 2 / 3, 1);

    assertThat(purges).allSatisfy(purge -> assertThat(purge).isCompleted());
    KnownBugs.expectFailure("K10", () -> assertThat(maxDelay).isLessThan(ERASURE_DEADLINE));
  }

  @Test
  void receiptWaitsForOneSlowDisk() {
    int documentCount = 20;
    String marker = "x".repeat(100);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    for (int index = 0; index < documentCount; index++) {
      scheduler.await(submitEdit(index, new Edit.Update(formatId(index), null, CONTENT)));
    }
    scheduler.runFor(Duration.ofSeconds(5));
    SimulatedNode slowNode = cluster.nodes.getFirst();
    slowNode.getProcess().limitWriteRate(slowNode.disk::getWrittenBytes, BODY_BYTES);
    // The erasure of this document occupies the slow disk for at least 30 s.
    String otherBody = "{\"b\":\"" + "y".repeat(30 * BODY_BYTES) + "\"}";
    scheduler.await(
        submitEdit(
            1,
            new Edit.Update(
                formatId(documentCount), null, SuppressionFixture.createContent(otherBody))));
    waitUntil(() -> slowNode.disk.containsText("y".repeat(100)));
    scheduler.await(submitEdit(1, new Edit.PurgeAll(formatId(documentCount))));
    waitUntil(() -> !slowNode.disk.containsText("y".repeat(100)));
    SuppressionFixture fixture = new SuppressionFixture(cluster);
    fixture.excludedNode = slowNode;

    String orderId = fixture.saveOrder("{\"a\":{\"$exists\":true}}");
    scheduler.runFor(ERASURE_DEADLINE);

    assertThat(slowNode.disk.containsText(marker)).isTrue();
    assertThat(fixture.waitForState(orderId, Receipt.State.SAVED).state())
        .isEqualTo(Receipt.State.SAVED);
    for (int index = 0; index < documentCount; index++) {
      assertThat(fixture.readDocument("document" + index).leaves()).isEmpty();
    }
    fixture.waitForState(orderId, Receipt.State.ERASED);
    assertThat(slowNode.disk.containsText(marker)).isFalse();
  }

  /** Tests {@code condition} only twice a second, because it reads every file. */
  private void waitUntil(BooleanSupplier condition) {
    for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
      assertThat(pollCount).isLessThan(600);
      scheduler.runFor(Duration.ofMillis(500));
    }
  }

  /** Returns the longest time from a purge record to the eraser's checkpoint on the first node. */
  private Duration measureMaxErasureDelay(long diskBytesPerSecond, int slowNodeCount) {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    // Most documents stay, so that no compaction competes with the eraser.
    for (int index = 0; index < 4 * PURGE_COUNT; index++) {
      scheduler.await(submitEdit(index, new Edit.Update(formatId(index), null, CONTENT)));
    }
    scheduler.runFor(Duration.ofSeconds(5));
    cluster
        .nodes
        .subList(0, slowNodeCount)
        .forEach(
            node ->
                node.getProcess().limitWriteRate(node.disk::getWrittenBytes, diskBytesPerSecond));
    PurgeLog purgeLog = Scenario.getCopy(cluster.nodes.getFirst()).store().getPurgeLog();
    TreeMap<Long, Long> appliedNanosBySequence = new TreeMap<>();
    long maxDelayNanos = 0;
    for (int index = 0; index < 2 * PURGE_COUNT; index++) {
      if (index < PURGE_COUNT) {
        purges.add(submitEdit(index, new Edit.PurgeAll(formatId(index))));
      }
      scheduler.runFor(Duration.ofSeconds(1).dividedBy(PURGES_PER_SECOND));
      appliedNanosBySequence.putIfAbsent(purgeLog.getSequence(), scheduler.getNanos());
      long erasedSequence =
          purgeLog.getCheckpoints().stream()
              .filter(checkpoint -> checkpoint.consumer().equals(PurgeCheckpoint.ERASER))
              .findFirst()
              .orElseThrow()
              .sequence();
      appliedNanosBySequence.headMap(erasedSequence, true).clear();
      if (!appliedNanosBySequence.isEmpty()) {
        long delayNanos = scheduler.getNanos() - appliedNanosBySequence.firstEntry().getValue();
        maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
      }
    }
    return Duration.ofNanos(maxDelayNanos);
  }

  private CompletableFuture<EditResult> submitEdit(int index, Edit edit) {
    SimulatedNode node = cluster.nodes.get(index % cluster.nodes.size());
    return node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
  }

  /** The zeros of a large new segment would occupy the slow disk for seconds. */
  private static StoreConfig createStoreConfig() {
    StoreConfig defaults = StoreConfig.DEFAULT;
    return new StoreConfig(
        32 << 10,
        32 << 10,
        defaults.commitIntervalNanos(),
        defaults.maintenancePeriodNanos(),
        defaults.snapshotIntervalBytes(),
        0,
        defaults.maxUnsyncedBytes(),
        defaults.compactionBytesPerSecond(),
        defaults.registryFlushCount());
  }

  private static byte[] formatId(int index) {
    return ("document" + index).getBytes(UTF_8);
  }
}
