package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Timelines;
import io.purgedb.model.Verdict;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.StoreConfig;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The uploads of a restore use the whole write bandwidth of every disk. */
class RestoreBandwidthTest extends RestoreTestBase {
  private static final int DISK_BYTES_PER_SECOND = 300_000;
  private static final int UPLOAD_CONCURRENCY = 12;
  private static final int PURGE_COUNT = 600;
  private static final Content CONTENT =
      SuppressionFixture.createContent("{\"a\":\"" + "x".repeat(8000) + "\"}");

  private final List<CompletableFuture<?>> uploads = new ArrayList<>();
  private int documentCount;
  private boolean isUploading = true;

  @Test
  void purgesSucceedDuringARestore() {
    startSingleShardCluster();
    RestoreFixture.Backup backup = restores.takeBackup();
    for (int index = 0; index < PURGE_COUNT; index++) {
      saveDocument("purged" + index, null, "{}");
    }
    long id = restores.beginRestore(backup, false);
    restores.uploadRegistry(id, backup);
    DatabaseInfo staging =
        cluster.metadata.getCurrent().databases().values().stream()
            .filter(database -> database.id() == id)
            .findFirst()
            .orElseThrow();
    cluster.nodes.forEach(
        node ->
            node.getProcess().limitWriteRate(node.disk::getWrittenBytes, DISK_BYTES_PER_SECOND));
    for (int index = 0; index < UPLOAD_CONCURRENCY; index++) {
      uploadBatches(staging);
    }

    List<CompletableFuture<?>> purges = new ArrayList<>();
    for (int index = 0; index < PURGE_COUNT; index++) {
      SimulatedNode node = cluster.nodes.get(index % cluster.nodes.size());
      Edit purge = new Edit.PurgeAll(("purged" + index).getBytes(UTF_8));
      purges.add(node.call(() -> node.getDocuments().edit(cluster.getDatabase(), purge)));
      scheduler.runFor(Duration.ofMillis(100));
    }
    isUploading = false;
    scheduler.runUntil(() -> purges.stream().allMatch(CompletableFuture::isDone));

    assertThat(purges).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(uploads).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Uploads one batch after another while {@code isUploading}, until one fails. */
  private void uploadBatches(DatabaseInfo staging) {
    if (!isUploading) {
      return;
    }
    List<Document> batch = Stream.generate(this::createDocument).limit(10).toList();
    SimulatedNode node = cluster.nodes.getFirst();
    uploads.add(
        node.call(
                () ->
                    restores
                        .getService(node)
                        .getRestores()
                        .uploadDocuments(staging, batch, Set.of()))
            .thenRun(() -> uploadBatches(staging)));
  }

  private Document createDocument() {
    byte[] id = ("restored" + documentCount++).getBytes(UTF_8);
    Document absent =
        Document.createAbsent(DocumentKey.compute(cluster.getDatabase().hashKey(), id));
    Verdict verdict = EditRules.evaluate(absent, new Edit.Update(id, null, CONTENT), 1000);
    return Timelines.exportState(((Verdict.Admitted) verdict).mutation().applyTo(absent), 2);
  }

  private void startSingleShardCluster() {
    StoreConfig defaults = StoreConfig.DEFAULT;
    StoreConfig store =
        new StoreConfig(
            256 << 10,
            256 << 10,
            defaults.commitIntervalNanos(),
            defaults.maintenancePeriodNanos(),
            defaults.snapshotIntervalBytes(),
            0,
            4 << 20,
            defaults.compactionBytesPerSecond(),
            defaults.registryFlushCount());
    Worker.Config worker = new Worker.Config(store, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    scheduler = new Scheduler(1);
    cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(3, 1, 1, 4, WriteRouting.LOCAL_COPY, worker), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
    restores = fixture.restores;
  }
}
