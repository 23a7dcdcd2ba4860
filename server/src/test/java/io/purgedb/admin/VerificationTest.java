package io.purgedb.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.admin.VerifyResult.Difference;
import io.purgedb.admin.VerifyResult.Kind;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerificationTest {
  private static final int SHARD_COUNT = 4;
  private static final int FIRST_ADMIN_METHOD_ID = 64;

  private final QueryCluster cluster = new QueryCluster(3, SHARD_COUNT);
  private final AdminService admin = cluster.createAdminService(0);
  private final List<String> ids = QueryCluster.createIds("p", 300);

  private int runId;
  private boolean isQuick;

  @BeforeEach
  void writeDocuments() {
    cluster.write("_design/search", "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}");
    cluster.write(ids, "{\"note\":\"asthma asthma cough\",\"city\":\"Zürich\"}");
    cluster.write(ids.subList(0, 50), "{\"note\":\"fever\"}");
    cluster.purge(ids.subList(50, 60));
    cluster.delete(ids.get(60));
    cluster.scheduler.runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksEveryRecordOfIdenticalCopies(boolean usesDigests) {
    isQuick = usesDigests;
    List<VerifyResult> results = verifyAllCopies();
    assertThat(results.stream().mapToLong(VerifyResult::checkedCount).sum()).isEqualTo(3 * 301);
    assertThat(results).allMatch(each -> each.differences().isEmpty() && each.changingCount() == 0);
  }

  @Test
  void findsABodyThatDiffersUnderAnEqualDigest() {
    replaceDocument(1, ids.get(0), document -> replaceBody(document, "{\"note\":\"fevex\"}"));
    assertThat(findDifferences())
        .containsExactlyInAnyOrder(
            new Difference(Kind.DOCUMENTS, "node 1", 1),
            new Difference(Kind.DOCUMENTS, "node " + findSuccessor(1, ids.get(0)), 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replacesABodyThatDiffersByThatOfTheOtherTwoCopies(int nodeId) {
    String id = ids.get(0);
    replaceDocument(nodeId, id, document -> replaceBody(document, "{\"note\":\"fevex\"}"));

    assertThat(findDifferences()).isNotEmpty();
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(findDifferences()).isEmpty();
    Document repaired =
        callWithDocument(nodeId, id, (_, document) -> CompletableFuture.completedFuture(document));
    assertThat(repaired.leaves().getFirst().content().body())
        .asString()
        .isEqualTo("{\"note\":\"fever\"}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAPurgeAndADocumentThatOneCopyMissed(boolean usesDigests) {
    isQuick = usesDigests;
    cluster.network.isolate(2);
    cluster.purge(List.of(ids.get(0)));
    cluster.write("late", "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    cluster.network.setFilter((_, _, message) -> !isReplicationRequest(message));
    cluster.network.heal();
    assertThat(findDifferences())
        .containsExactlyInAnyOrder(
            new Difference(Kind.COVERS, "node 2", 1),
            new Difference(Kind.COVERS, "node " + findSuccessor(2, ids.get(0)), 1),
            new Difference(Kind.DOCUMENTS, "node 2", 1));
  }

  @Test
  void acceptsACopyThatReceivesItsChangesDuringTheCheck() {
    cluster.network.isolate(2);
    cluster.write(ids.subList(100, 120), "{\"note\":\"later\"}");
    cluster.network.setFilter((_, _, message) -> !isReplicationRequest(message));
    cluster.network.heal();
    List<CompletableFuture<VerifyResult>> steps = startAllCopies();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(steps).anyMatch(step -> !step.isDone());
    cluster.network.setFilter((_, _, _) -> true);
    assertThat(cluster.await(Futures.collectAll(steps)))
        .allMatch(each -> each.differences().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsNoDifferenceUnderConcurrentWritesAndPurges(boolean usesDigests) {
    isQuick = usesDigests;
    for (int round = 0; round < 20; round++) {
      List<CompletableFuture<VerifyResult>> steps = startAllCopies();
      cluster.write(ids.subList(100, 200), "{\"note\":\"round" + round + "\"}");
      cluster.purge(List.of(ids.get(200 + round)));
      assertThat(cluster.await(Futures.collectAll(steps)))
          .allMatch(each -> each.differences().isEmpty());
    }
  }

  @Test
  void sharesAReadOfTheIndexOnlyWithinOneRun() {
    assertThat(countOmissionsAfterAnEarlierStep(1, 1)).isPositive();
    assertThat(countOmissionsAfterAnEarlierStep(2, 3)).isZero();
    assertThat(countOmissionsAfterAnEarlierStep(0, 0)).isZero();
  }

  /**
   * Shards 0 and 2 belong to one worker, and share an index on a node with no first copy of them.
   */
  private long countOmissionsAfterAnEarlierStep(int earlierRunId, int laterRunId) {
    DatabaseInfo database = cluster.getDatabase();
    int nodeId =
        IntStream.range(0, 3)
            .filter(node -> !database.hasFirstCopyOn(0, node) && !database.hasFirstCopyOn(2, node))
            .findFirst()
            .orElseThrow();
    cluster.await(admin.verifyCopy(database, 0, nodeId, 0, earlierRunId));
    cluster.write(QueryCluster.createIds("new" + laterRunId, 40), "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    VerifyResult result = cluster.await(admin.verifyCopy(database, 2, nodeId, 0, laterRunId));
    assertThat(result.differences()).isEmpty();
    return result.changingCount();
  }

  @Test
  void checksTheKeysOfAJsonIndex() {
    cluster.write(
        "_design/search",
        "{\"language\":\"query\",\"views\":{\"city\":{\"map\":{\"fields\":{\"city\":\"asc\"}}}}}");
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(findDifferences()).isEmpty();
    assertThat(countIndexDifferences(ids.get(100), document -> document)).isZero();
    assertThat(
            countIndexDifferences(
                ids.get(100), document -> replaceBody(document, "{\"city\":\"Bern\"}")))
        .isOne();
  }

  @Test
  void findsWrongMissingAndSurplusPostings() {
    String id = ids.get(100);
    assertThat(countIndexDifferences(id, document -> document)).isZero();
    for (String body :
        List.of(
            "{\"note\":\"asthma\",\"city\":\"Zürich\"}",
            "{\"note\":\"asthma cough fever\",\"city\":\"Zürich\"}",
            "{\"city\":\"asthma cough\",\"note\":\"Zürich\"}")) {
      assertThat(countIndexDifferences(id, document -> replaceBody(document, body))).isOne();
    }
    assertThat(countIndexDifferences(id, document -> Document.createAbsent(document.key())))
        .isOne();
  }

  @Test
  void failsOnADamagedRecordOrIndexFileAndPassesAfterTheRepair() {
    verifyAllCopies();
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    for (String directory : List.of("/store/", "/indexes/")) {
      SimulatedFileSystem fileSystem = cluster.getFileSystem(1);
      Path file =
          fileSystem.findFilesContaining("fever").stream()
              .filter(path -> path.toString().contains(directory))
              .findFirst()
              .orElseThrow();
      String content = fileSystem.readPlaintext(file);
      fileSystem.flipBit(file, content.indexOf("fever"));

      CompletableFuture<List<VerifyResult>> results = Futures.collectAll(startAllCopies());
      cluster.scheduler.runUntil(results::isDone);
      assertThat(results).as(directory).isCompletedExceptionally();
      cluster.scheduler.runFor(Duration.ofSeconds(30));
      assertThat(findDifferences()).isEmpty();
      cluster.scheduler.runFor(Duration.ofSeconds(10));
    }
  }

  @Test
  void quickRunReportsACopyThatItsSharedPassFoundDamagedEvenAfterTheRepair() {
    String id = ids.get(100);
    cluster.write(id, "{\"note\":\"qzdamaged\"}");
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    SimulatedFileSystem fileSystem = cluster.getFileSystem(1);
    for (Path file : fileSystem.findFilesContaining("qzdamaged")) {
      if (file.toString().contains("/store/")) {
        String content = fileSystem.readPlaintext(file);
        fileSystem.flipBit(file, content.lastIndexOf("qzdamaged"));
      }
    }
    DatabaseInfo database = cluster.getDatabase();
    int shard = getShard(id).index();
    int otherShardOfWorker = (shard + 2) % SHARD_COUNT;
    cluster.await(admin.verifyCopyDigests(database, otherShardOfWorker, 1, 0, 100));
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(
            cluster.awaitFailure(admin.verifyCopyDigests(database, shard, 1, 0, 100)).getReason())
        .isEqualTo("The copy on node 1 is damaged.");
    isQuick = true;
    assertThat(findDifferences()).isEmpty();
  }

  @Test
  void quickStepReturnsItsOwnCursorWhileTheLogIsBeingRead() {
    DatabaseInfo database = cluster.getDatabase();
    List<Runnable> heldTasks = new ArrayList<>();
    cluster.getProcess(1).setOffloadInterceptor((_, task) -> heldTasks.add(task));
    VerifyResult result = cluster.await(admin.verifyCopyDigests(database, 0, 1, 0, 1));
    assertThat(result.checkedCount()).isZero();
    assertThat(result.nextCursor()).isZero();

    cluster.getProcess(1).setOffloadInterceptor((_, task) -> cluster.scheduler.schedule(0, task));
    heldTasks.forEach(task -> cluster.scheduler.schedule(0, task));
    result = cluster.await(admin.verifyCopyDigests(database, 0, 1, 0, 1));
    assertThat(result.checkedCount()).isPositive();
    assertThat(result.nextCursor()).isNull();
  }

  @Test
  void quickStepNeedsARunIdAndFeatureLevel7() {
    DatabaseInfo database = cluster.getDatabase();
    assertThatThrownBy(() -> admin.verifyCopyDigests(database, 0, 0, 0, 0))
        .hasMessageContaining("`run`");
    cluster.metadata.submit(
        FeatureLevelCommands.createLevelChange(cluster.metadata.getCurrent(), 6));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThatThrownBy(() -> admin.verifyCopyDigests(database, 0, 0, 0, 1))
        .hasMessageContaining("feature level 7");
  }

  @Test
  void failsWhileTheNextCopyIsUnreachable() {
    List<Integer> nodeIds = cluster.getDatabase().placement().getFirst();
    cluster.network.isolate(nodeIds.get((nodeIds.indexOf(0) + 1) % 3));
    assertThat(
            cluster.awaitFailure(admin.verifyCopy(cluster.getDatabase(), 0, 0, 0, 0)).getStatus())
        .isEqualTo(503);
  }

  @Test
  void refusesEveryStepThatNeedsADownNodeWithoutATimeout() {
    cluster.network.isolate(2);
    cluster.awaitFailure(Futures.collectAll(startAllCopies()));
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    List<CompletableFuture<VerifyResult>> steps = startAllCopies();
    cluster.scheduler.runFor(Duration.ofMillis(500));

    assertThat(steps).allMatch(CompletableFuture::isDone);
    assertThat(
            steps.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(cluster::awaitFailure))
        .hasSize(2 * SHARD_COUNT)
        .allMatch(error -> error.getError().equals("copy_unavailable"))
        .allMatch(error -> error.getReason().equals("Node 2 did not respond."));

    cluster.network.heal();
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(findDifferences()).isEmpty();
  }

  private static boolean isReplicationRequest(byte[] message) {
    return message[0] == 0 && message[1 + Long.BYTES] < FIRST_ADMIN_METHOD_ID;
  }

  private List<CompletableFuture<VerifyResult>> startAllCopies() {
    List<CompletableFuture<VerifyResult>> steps = new ArrayList<>();
    runId++;
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        steps.add(
            isQuick
                ? admin.verifyCopyDigests(cluster.getDatabase(), shard, nodeId, 0, runId)
                : admin.verifyCopy(cluster.getDatabase(), shard, nodeId, 0, runId));
      }
    }
    return steps;
  }

  private List<VerifyResult> verifyAllCopies() {
    List<VerifyResult> results = cluster.await(Futures.collectAll(startAllCopies()));
    assertThat(results).allMatch(each -> each.nextCursor() == null);
    return results;
  }

  private List<Difference> findDifferences() {
    return verifyAllCopies().stream().flatMap(each -> each.differences().stream()).toList();
  }

  private int findSuccessor(int nodeId, String id) {
    List<Integer> nodeIds = cluster.getDatabase().placement().get(getShard(id).index());
    return nodeIds.get((nodeIds.indexOf(nodeId) + 1) % 3);
  }

  private ShardId getShard(String id) {
    return cluster.getDatabase().getShard(cluster.getDatabase().computeKey(id.getBytes(UTF_8)));
  }

  private <T> T callWithDocument(
      int nodeId, String id, BiFunction<Worker, Document, CompletableFuture<T>> action) {
    List<Worker> workers = cluster.getWorkers(nodeId);
    Worker worker = workers.get(getShard(id).getWorkerIndex(workers.size()));
    DocumentKey key = cluster.getDatabase().computeKey(id.getBytes(UTF_8));
    return cluster.await(
        completedFuture(key)
            .thenComposeAsync(
                _ -> worker.getStore().findShard(getShard(id)).load(key, true), worker.getLoop())
            .thenCompose(document -> action.apply(worker, document)));
  }

  private void replaceDocument(int nodeId, String id, Function<Document, Document> change) {
    callWithDocument(
        nodeId,
        id,
        (worker, document) -> {
          worker
              .getStore()
              .findShard(getShard(id))
              .put(document, change.apply(document), document.id());
          return worker.getStore().awaitSync();
        });
  }

  /** Compares the text index with a document that is not the indexed one. */
  private long countIndexDifferences(String id, Function<Document, Document> change) {
    long indexId = cluster.getDatabase().indexes().getFirst().id();
    return callWithDocument(
        0,
        id,
        (worker, document) -> {
          ShardStore copy = worker.getStore().findShard(getShard(id));
          int ordinal = copy.findOrdinal(document.key());
          return worker
              .getIndexManager()
              .getQueries()
              .startAudit(copy, indexId, ordinal, ordinal + 1, 0)
              .thenCompose(
                  audit ->
                      audit
                          .checkDocuments(ordinal, List.of(change.apply(document)))
                          .thenApply(_ -> audit.getDifferenceCount()));
        });
  }

  private static Document replaceBody(Document document, String body) {
    Leaf leaf = document.getWinner();
    Leaf changed =
        new Leaf(
            leaf.revision(),
            leaf.epoch(),
            leaf.version(),
            leaf.recentHashes(),
            leaf.archive(),
            QueryCluster.createContent(body),
            leaf.contentStamp(),
            leaf.lineage(),
            leaf.exemptions(),
            leaf.fallbackStemVersion());
    return new Document(
        document.key(),
        document.id(),
        List.of(changed),
        document.covers(),
        document.version(),
        document.stemVersion());
  }
}
