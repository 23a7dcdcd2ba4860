package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A one-node cluster refuses service after a loss of records, until an operator accepts it. */
class SoleCopyDamageTest {
  private static final String ID = "patient";

  private final QueryCluster cluster = new QueryCluster(1, 1);
  private final SimulatedFileSystem disk = cluster.getFileSystem(0);

  @BeforeEach
  void writeDocuments() {
    cluster.write(ID, "{\"note\":\"superseded\"}");
    cluster.write("other", "{}");
  }

  @Test
  void doesNotReturnASupersededRevisionAfterDamageToAHeader() {
    cluster.write(ID, "{\"note\":\"current\"}");
    cluster.write("later", "{}");
    flipLastBitOf(encodeKey());
    restartNode();
    checkRefusalUntilAccepted();
  }

  @Test
  void doesNotReturnAPurgedRevisionAfterDamageToAHeader() {
    cluster.purge(List.of(ID));
    cluster.write("later", "{}");
    flipLastBitOf(encodeKey());
    restartNode();
    checkRefusalUntilAccepted();
  }

  @Test
  void doesNotReportADocumentWithADamagedBodyAsMissing() {
    evictFromDocumentCache();
    flipLastBitOf("superseded");
    assertThat(cluster.awaitFailure(read(ID)).getStatus()).isEqualTo(503);
    checkRefusalUntilAccepted();
  }

  @Test
  void readOfTheFullHistoryDetectsDamageToACachedDocument() {
    flipLastBitOf("superseded");
    assertThat(cluster.await(read(ID)).getWinner().content().body())
        .asString(UTF_8)
        .contains("superseded");
    CompletableFuture<Document> uncachedRead =
        cluster.getNode(0).documents().read(cluster.getDatabase(), ID.getBytes(UTF_8), true);
    assertThat(cluster.awaitFailure(uncachedRead).getStatus()).isEqualTo(503);
    checkRefusalUntilAccepted();
  }

  @Test
  void doesNotServeAnEmptyCopyAfterTheLossOfItsLog() throws IOException {
    cluster.await(cluster.getQueries(0).startCompaction(cluster.getDatabase()));
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    cluster.getNode(0).process().crash();
    for (Path path : disk.listAllFiles()) {
      if (path.toString().matches(".*/store/.*\\.segment")) {
        disk.delete(path);
      }
    }
    restartNode();
    checkRefusal();
  }

  @Test
  void doesNotReturnAPurgedRevisionFromAnEarlierCopyOfTheDirectory() {
    SimulatedFileSystem.Snapshot earlier = disk.createSnapshot();
    cluster.purge(List.of(ID));
    cluster.getNode(0).process().crash();
    disk.restore(earlier);
    restartNode();
    checkRefusalUntilAccepted();
  }

  @Test
  void servesAfterAPowerLossWithoutAnOperator() {
    cluster.getNode(0).process().crash();
    disk.losePower();
    restartNode();
    assertThat(cluster.await(read(ID)).leaves()).hasSize(1);
    assertThat(cluster.await(cluster.createAdminService(0).acceptLoss(null, false)).copyCount())
        .isZero();
  }

  private void checkRefusalUntilAccepted() {
    checkRefusal();
    restartNode();
    checkRefusal();
    assertThat(cluster.await(cluster.createAdminService(0).acceptLoss(null, false)).copyCount())
        .isPositive();
    assertThat(cluster.await(read("other")).leaves()).hasSize(1);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    restartNode();
    assertThat(cluster.await(read("other")).leaves()).hasSize(1);
  }

  private void checkRefusal() {
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(cluster.awaitFailure(read(ID)).getReason()).contains("accept-loss");
    Edit create = new Edit.Update("new".getBytes(UTF_8), null, QueryCluster.createContent("{}"));
    assertThat(cluster.awaitFailure(cluster.startEdit(create)).getStatus()).isEqualTo(503);
    assertThat(
            cluster
                .awaitFailure(cluster.getQueries(0).readSummary(cluster.getDatabase()))
                .getStatus())
        .isEqualTo(503);
  }

  /** Writes a document that replaces {@link #ID} in the direct-mapped cache. */
  private void evictFromDocumentCache() {
    int suffix = 0;
    while (getCacheSlotBits("colliding" + suffix) != getCacheSlotBits(ID)) {
      suffix++;
    }
    cluster.write("colliding" + suffix, "{}");
  }

  private short getCacheSlotBits(String id) {
    return (short) cluster.getDatabase().computeKey(id.getBytes(UTF_8)).low();
  }

  private void restartNode() {
    cluster.getNode(0).process().crash();
    disk.crashProcess();
    cluster.startNode(0, disk);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
  }

  private CompletableFuture<Document> read(String id) {
    return cluster.getNode(0).documents().read(cluster.getDatabase(), id.getBytes(UTF_8), false);
  }

  private String encodeKey() {
    DocumentKey key = cluster.getDatabase().computeKey(ID.getBytes(UTF_8));
    return new String(
        ByteBuffer.allocate(16).putLong(key.high()).putLong(key.low()).array(), ISO_8859_1);
  }

  /** Damages the last occurrence of {@code pattern} in the log. */
  private void flipLastBitOf(String pattern) {
    for (Path path : disk.listAllFiles()) {
      int offset = disk.readPlaintext(path).lastIndexOf(pattern);
      if (offset >= 0 && path.toString().contains("/store/")) {
        disk.flipBit(path, offset);
        return;
      }
    }
    throw new AssertionError("no segment contains the pattern");
  }
}
