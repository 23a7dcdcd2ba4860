package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.admin.VerifyResult;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import io.purgedb.storage.ReleaseBounds;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster with the default settings whose purged keys have left the memory of every copy. */
class ColdKeyTest {
  private static final int PURGE_COUNT = StoreConfig.DEFAULT.registryFlushCount() + 4;

  private final QueryCluster cluster = new QueryCluster(3, 1);
  private final ShardId shard = new ShardId(cluster.getDatabase().id(), 0);
  private final List<String> purgedIds = createIds("purged", PURGE_COUNT);
  private Revision purgedRevision;

  @BeforeEach
  void purgeDocuments() {
    cluster.write(purgedIds, "{}");
    cluster.write("kept", "{}");
    purgedRevision = cluster.revisions.get(purgedIds.getFirst());
    for (int start = 0; start < PURGE_COUNT; start += 100) {
      cluster.purge(purgedIds.subList(start, start + 100));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(2));
  }

  @Test
  void refusesAPurgedRevisionAndCreatesTheIdInTheNextEpoch() {
    releaseKeys();
    String id = purgedIds.getFirst();
    Edit replay =
        new Edit.Replicate(
            id.getBytes(UTF_8), List.of(purgedRevision), QueryCluster.createContent("{}"));
    assertThat(cluster.awaitFailure(cluster.startEdit(replay)).getStatus()).isEqualTo(403);
    cluster.write(id, "{}");
    assertThat(cluster.revisions.get(id)).isNotEqualTo(purgedRevision);
  }

  @Test
  void listsTheNewHoldersOfReusedOrdinalsAfterARestart() {
    releaseKeys();
    List<String> ids = new ArrayList<>(createIds("a", 300));
    cluster.write(ids, "{}");
    ids.add("kept");
    assertThat(getCopy(0).getOrdinalCount()).isEqualTo(PURGE_COUNT + 1);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      restartNode(nodeId, cluster.getFileSystem(nodeId));
      assertThat(listIds(nodeId)).isEqualTo(ids);
    }
  }

  @Test
  void exportsEveryCoverEvenIfTheKeysBecomeColdDuringTheScan() {
    Set<DocumentKey> keys = new HashSet<>();
    StateScan.Cursor cursor = readStates(StateScan.Cursor.START, keys);
    assertThat(keys).hasSizeLessThan(PURGE_COUNT);
    releaseKeys();
    while (!cursor.isFinished()) {
      cursor = readStates(cursor, keys);
    }
    assertThat(keys).isEqualTo(Set.copyOf(purgedIds.stream().map(this::toKey).toList()));
  }

  @Test
  void exportsEveryCoverEvenIfOrdinalsAreReusedDuringTheScan() {
    Set<DocumentKey> keys = new HashSet<>();
    StateScan.Cursor cursor = readStates(StateScan.Cursor.START, keys);
    List<String> unreadIds = purgedIds.stream().filter(id -> !keys.contains(toKey(id))).toList();
    releaseKeys();
    // These take the lowest ordinals, which the scan has passed.
    cluster.write(unreadIds.subList(0, 300), "{}");
    assertThat(getCopy(0).findOrdinal(toKey(unreadIds.getFirst())))
        .isBetween(0, cursor.nextOrdinal() - 1);
    while (!cursor.isFinished()) {
      cursor = readStates(cursor, keys);
    }
    assertThat(keys).isEqualTo(Set.copyOf(purgedIds.stream().map(this::toKey).toList()));
  }

  @Test
  void incrementalScanOmitsTheColdEntryOfAnUnchangedDocument() {
    releaseKeys();
    cluster.write(purgedIds.getFirst(), "{}");
    ShardPosition since = readStates(StateScan.Cursor.START, new HashSet<>()).head();
    cluster.write("changed", "{}");

    List<Document> states = new ArrayList<>();
    for (StateScan.Cursor cursor = StateScan.Cursor.createStart(since.issuer());
        !cursor.isFinished(); ) {
      StateScan.Request request = new StateScan.Request(StateScan.Scope.ALL, cursor, since);
      StateScan.Page page =
          cluster.await(cluster.getQueries(0).readStates(cluster.getDatabase(), 0, request));
      states.addAll(page.documents());
      cursor = page.cursor();
    }

    assertThat(states).singleElement().extracting(Document::key).isEqualTo(toKey("changed"));
  }

  @Test
  void refillsAnEmptyDiskFromColdEntries() {
    releaseKeys();
    restartNode(2, cluster.createFileSystem());
    assertThat(getCopy(2).getStatistics().registryCount()).isEqualTo(PURGE_COUNT);
    checkCopiesAreIdentical();
  }

  @Test
  void repairsADamagedFileFromThePeers() {
    releaseKeys();
    SimulatedFileSystem disk = cluster.getFileSystem(1);
    Path path =
        disk.listAllFiles().stream()
            .filter(RegistryFormat::isRegistryFile)
            .findFirst()
            .orElseThrow();
    disk.flipBit(path, disk.getContentOffset(path) + 3 * RegistryFormat.PAGE_BYTES + 100);
    long integrityId = getCopy(1).getIntegrityId();
    CompletableFuture<VerifyResult> step =
        startStep(1, cluster.await(startStep(1, 0)).nextCursor());
    cluster.scheduler.runUntil(step::isDone);
    assertThat(step).isCompletedExceptionally();
    cluster.scheduler.runUntil(() -> getCopy(1).getIntegrityId() != integrityId);
    assertThat(isServing(1)).isFalse();
    cluster.scheduler.runUntil(() -> isServing(1));
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getCopy(1).getStatistics().registryCount()).isEqualTo(PURGE_COUNT);
    checkCopiesAreIdentical();
  }

  @Test
  void verificationAcceptsAKeyThatBecomesColdWhileItsPageIsRead() {
    ShardStore copy = getCopy(0);
    // The sequence of the last purge becomes the cold sequence. Its key is read last in the page.
    String lastId =
        purgedIds.stream()
            .filter(id -> copy.findOrdinal(toKey(id)) == PURGE_COUNT - 1)
            .findFirst()
            .orElseThrow();
    cluster.write(lastId, "{}");
    cluster.purge(List.of(lastId));
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    cluster.await(cluster.getQueries(0).startCompaction(cluster.getDatabase()));
    cluster.scheduler.runUntil(
        () -> ReleaseBounds.computeLowestBound(copy) == copy.getUpdateSequence());
    assertThat(copy.getColdSequence()).isZero();
    while (copy.getColdSequence() == 0) {
      assertThat(cluster.await(startStep(0, PURGE_COUNT - 2000)).differences()).isEmpty();
    }
  }

  @Test
  void movesALargeRegistryOutOfMemoryLongBeforeTheErasureDeadline() {
    cluster.network.isolate(0);
    // The first periodic pass is over after a tenth of the deadline, and the next follows half of
    // it.
    cluster.scheduler.runFor(Duration.ofMinutes(7));
    ShardStore copy = getCopy(0);
    int keyCount = 1 << 19;
    for (int index = 0; index < keyCount; index++) {
      Document absent = cluster.await(copy.load(new DocumentKey(index, index), false));
      copy.put(absent, absent.applyCovers(new Covers(1, List.of())), new byte[0]);
      if (index % 10_000 == 0) {
        cluster.await(copy.awaitSync());
      }
    }
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(copy.estimateColdCount(0)).isGreaterThan(keyCount - PURGE_COUNT);
  }

  private void releaseKeys() {
    cluster.await(cluster.getQueries(0).startCompaction(cluster.getDatabase()));
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(getCopy(nodeId).estimateColdCount(0)).isEqualTo(PURGE_COUNT);
    }
  }

  private void restartNode(int nodeId, SimulatedFileSystem nextDisk) {
    cluster.getNode(nodeId).process().crash();
    cluster.getFileSystem(nodeId).crashProcess();
    cluster.startNode(nodeId, nextDisk);
    cluster.scheduler.runUntil(() -> isServing(nodeId));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
  }

  private void checkCopiesAreIdentical() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      long checkedCount = 0;
      for (Long cursor = 0L; cursor != null; ) {
        VerifyResult result = cluster.await(startStep(nodeId, cursor));
        assertThat(result.differences()).isEmpty();
        checkedCount += result.checkedCount();
        cursor = result.nextCursor();
      }
      assertThat(checkedCount).isEqualTo(PURGE_COUNT + 1);
    }
  }

  private CompletableFuture<VerifyResult> startStep(int nodeId, long cursor) {
    return cluster.createAdminService(0).verifyCopy(cluster.getDatabase(), 0, nodeId, cursor, 0);
  }

  private StateScan.Cursor readStates(StateScan.Cursor cursor, Set<DocumentKey> keys) {
    StateScan.Request request = new StateScan.Request(StateScan.Scope.REGISTRY, cursor);
    StateScan.Page page =
        cluster.await(cluster.getQueries(0).readStates(cluster.getDatabase(), 0, request));
    page.documents().stream().map(Document::key).forEach(keys::add);
    return page.cursor();
  }

  private List<String> listIds(int nodeId) {
    return cluster
        .await(
            getWorker(nodeId)
                .getIndexManager()
                .getQueries()
                .scanIds(getCopy(nodeId), IdRange.ALL, 8192))
        .rows()
        .stream()
        .peek(row -> assertThat(row.key()).isEqualTo(cluster.getDatabase().computeKey(row.id())))
        .map(row -> new String(row.id(), UTF_8))
        .toList();
  }

  private boolean isServing(int nodeId) {
    CopyStatus status = getWorker(nodeId).getReplication().findCopyStatus(shard);
    return status != null && status.state() == CopyStatus.State.SERVING;
  }

  private Worker getWorker(int nodeId) {
    List<Worker> workers = cluster.getWorkers(nodeId);
    return workers.get(shard.getWorkerIndex(workers.size()));
  }

  private ShardStore getCopy(int nodeId) {
    return getWorker(nodeId).getStore().findShard(shard);
  }

  private DocumentKey toKey(String id) {
    return cluster.getDatabase().computeKey(id.getBytes(UTF_8));
  }
}
