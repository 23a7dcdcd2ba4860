package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.design.IndexReplacer;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.fanout.QueryWorker;
import io.purgedb.coordinator.search.SearchOptions;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.shard.SearchHits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged edit of a design document is in the metadata. */
final class DesignEditTest {
  private static final String DESIGN_ID = "_design/search";
  private static final String NOTE_INDEX = "{\"nouveau\":{\"text\":{\"fields\":[\"note\"]}}}";

  private final QueryCluster cluster = new QueryCluster(6, 2, true);

  @Test
  void newIndexIsNotStoredWithoutVoterMajority() {
    cluster.metadata.setAvailability(false, false);

    assertWriteFails(NOTE_INDEX, 503);
    assertNotStored();
    cluster.write("_design/without-index", "{\"title\":\"x\"}");
  }

  @Test
  void savedEditIsNotAcknowledgedUnlessItsIndexesAreCommitted() {
    cluster.metadata.setAvailability(true, false);
    assertWriteFails(NOTE_INDEX, 503);

    cluster.metadata.setAvailability(true, true);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getDatabase().indexes()).hasSize(1);
  }

  @Test
  void designDocumentAboveIndexLimitsIsNotStored() {
    String manyIndexes = createIndexBody(700);
    for (String body : List.of(manyIndexes, NOTE_INDEX.replace("text", "n".repeat(16_000)))) {
      assertWriteFails(body, 413);
      Edit replicated =
          new Edit.Replicate(
              DESIGN_ID.getBytes(UTF_8), List.of(new Revision(1, 2, 3)), createContent(body));
      assertThat(cluster.awaitFailure(cluster.startEdit(replicated)).getStatus()).isEqualTo(403);
      assertNotStored();
    }
  }

  @Test
  void batchOfManyDesignDocumentsGetsAllIndexes() {
    cluster.write(QueryCluster.createIds("_design/", 100), NOTE_INDEX);

    assertThat(cluster.getDatabase().indexes()).hasSize(100);
  }

  @Test
  void partitionSearchNeedsNoShardOfTheDesignDocument() {
    List<Integer> designNodeIds = getNodeIds(DESIGN_ID);
    String name =
        QueryCluster.createIds("c", 50).stream()
            .filter(each -> !designNodeIds.containsAll(getNodeIds(each + ":p")))
            .findFirst()
            .orElseThrow();
    cluster.write(DESIGN_ID, NOTE_INDEX);
    cluster.write(name + ":p", "{\"note\":\"asthma\"}");
    designNodeIds.forEach(cluster.network::isolate);

    SearchHits hits =
        cluster.await(
            cluster
                .getQueries(getNodeIds(name + ":p").getFirst())
                .search(
                    cluster.getDatabase(),
                    DESIGN_ID,
                    "text",
                    new SearchOptions(
                        "asthma", null, new Partition(name), 5, List.of(), List.of(), 0, List.of()),
                    null,
                    null));

    assertThat(hits.totalCount()).isEqualTo(1);
  }

  @Test
  void partitionSearchWithStaleMetadataUsesTheCurrentIndex() {
    cluster.write(DESIGN_ID, NOTE_INDEX);
    cluster.write("c:p", "{\"note\":\"asthma\"}");
    DatabaseInfo stale = cluster.getDatabase();
    cluster.write(DESIGN_ID, NOTE_INDEX.replace("note", "title"));

    SearchHits hits =
        cluster.await(
            cluster
                .getQueries(0)
                .search(
                    stale,
                    DESIGN_ID,
                    "text",
                    new SearchOptions(
                        "asthma", null, new Partition("c"), 5, List.of(), List.of(), 0, List.of()),
                    null,
                    null));

    assertThat(hits.totalCount()).isZero();
  }

  @Test
  void concurrentEditsThroughTwoNodesStoreNoDocumentAboveTheIndexLimit() {
    assertThat(countStoredConcurrentEdits(0)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void concurrentEditsStoreNoDocumentAboveTheLimitWhileOneNodeFails(int failedNodeId) {
    cluster.network.isolate(failedNodeId);

    assertThat(countStoredConcurrentEdits(failedNodeId + 1)).isEqualTo(1);
  }

  @Test
  void indexChangeWithoutAMajorityOfArbitersIsNotStored() {
    List<Integer> voterIds = cluster.metadata.getCurrent().getVoterIds();
    voterIds.subList(1, voterIds.size()).forEach(cluster.network::isolate);
    List<Edit> startedEdits = new ArrayList<>();

    CompletableFuture<?> edit =
        createStalledSynchronizer(voterIds.getFirst(), startedEdits)
            .edit(
                cluster.getDatabase(),
                new Edit.Update(DESIGN_ID.getBytes(UTF_8), null, createContent(NOTE_INDEX)));
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(startedEdits).isEmpty();
    assertThat(edit.exceptionNow()).matches(error -> DatabaseException.hasStatus(error, 503));
  }

  private long countStoredConcurrentEdits(int firstNodeId) {
    List<byte[]> ids = List.of("_design/first".getBytes(UTF_8), DESIGN_ID.getBytes(UTF_8));
    List<CompletableFuture<?>> edits = new ArrayList<>();
    for (int nodeId = 0; nodeId < ids.size(); nodeId++) {
      Edit edit = new Edit.Update(ids.get(nodeId), null, createContent(createIndexBody(130)));
      edits.add(
          cluster
              .getQueries((firstNodeId + nodeId) % 6)
              .getDocumentService()
              .edit(cluster.getDatabase(), edit));
    }
    cluster.scheduler.runUntil(() -> edits.stream().allMatch(CompletableFuture::isDone));

    assertThat(edits).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(cluster.getDatabase().indexes()).hasSize(130);
    return ids.stream()
        .map(
            id ->
                cluster.getNode(firstNodeId % 6).documents().read(cluster.getDatabase(), id, false))
        .filter(read -> !cluster.await(read).leaves().isEmpty())
        .count();
  }

  @Test
  void indexChangeSucceedsWhileTheArbiterIsCutOff() {
    int arbiterId = cluster.metadata.getCurrent().getVoterIds().getFirst();
    cluster.network.isolate(arbiterId);
    Edit edit = new Edit.Update(DESIGN_ID.getBytes(UTF_8), null, createContent(NOTE_INDEX));

    cluster.await(
        cluster
            .getQueries((arbiterId + 1) % 6)
            .getDocumentService()
            .edit(cluster.getDatabase(), edit));

    assertThat(cluster.getDatabase().indexes()).hasSize(1);
  }

  @Test
  void reservationOfAnUnfinishedEditExpires() {
    createStalledSynchronizer(1, new ArrayList<>())
        .edit(
            cluster.getDatabase(),
            new Edit.Update(
                "_design/first".getBytes(UTF_8), null, createContent(createIndexBody(130))));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertWriteFails(createIndexBody(130), 413);

    cluster.scheduler.runFor(Duration.ofSeconds(30));
    cluster.write(DESIGN_ID, createIndexBody(130));

    assertThat(cluster.getDatabase().indexes()).hasSize(130);
  }

  @Test
  void concurrentEditThatExceedsTheIndexLimitIsNotStored() {
    String body = createIndexBody(130);

    cluster.startWrite("_design/first", createContent(body));

    assertWriteFails(body, 413);
    assertNotStored();
  }

  @Test
  void editDoesNotWaitForAnEarlierIndexChange() {
    List<Edit> startedEdits = new ArrayList<>();
    IndexSynchronizer synchronizer = createStalledSynchronizer(0, startedEdits);

    for (String id : List.of("_design/first", DESIGN_ID)) {
      synchronizer.edit(
          cluster.getDatabase(),
          new Edit.Update(id.getBytes(UTF_8), null, createContent(NOTE_INDEX)));
    }

    cluster.scheduler.runFor(Duration.ofMillis(100));

    assertThat(startedEdits).hasSize(2);
  }

  @Test
  void failedEditReleasesItsIndexReservation() {
    Edit conflicting =
        new Edit.Update(
            "_design/first".getBytes(UTF_8),
            new Revision(1, 2, 3),
            createContent(createIndexBody(130)));
    assertThat(cluster.awaitFailure(cluster.startEdit(conflicting)).getStatus()).isEqualTo(409);

    cluster.write(DESIGN_ID, createIndexBody(130));

    assertThat(cluster.getDatabase().indexes()).hasSize(130);
  }

  /** Returns a synchronizer whose edits are added to {@code startedEdits}, and never finish. */
  private IndexSynchronizer createStalledSynchronizer(int nodeId, List<Edit> startedEdits) {
    QueryWorker worker = cluster.getWorkers(nodeId).getFirst().getQueryWorker();
    return new IndexSynchronizer(
        new DocumentService() {
          @Override
          public CompletableFuture<Document> read(
              DatabaseInfo database, byte[] id, boolean needsFullHistory) {
            return cluster.getNode(nodeId).documents().read(database, id, needsFullHistory);
          }

          @Override
          public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
            startedEdits.add(edit);
            return new CompletableFuture<>();
          }
        },
        cluster.metadata,
        cluster.getWorkers(nodeId).getFirst().getQueryWorker().getIndexArbiter(),
        new IndexReplacer(
            worker.getLoop(),
            new FanOut(cluster.getWorkers(nodeId).stream().map(Worker::getQueryWorker).toList()),
            cluster.metadata));
  }

  private static String createIndexBody(int indexCount) {
    return IntStream.range(0, indexCount)
        .mapToObj(index -> "\"" + index + "\":{\"fields\":[\"f\"]}")
        .collect(Collectors.joining(",", "{\"nouveau\":{", "}}"));
  }

  private List<Integer> getNodeIds(String id) {
    DatabaseInfo database = cluster.getDatabase();
    return database
        .placement()
        .get(database.getShard(database.computeKey(id.getBytes(UTF_8))).index());
  }

  private void assertWriteFails(String body, int expectedStatus) {
    assertThat(cluster.awaitFailure(cluster.startWrite(DESIGN_ID, createContent(body))).getStatus())
        .isEqualTo(expectedStatus);
  }

  private void assertNotStored() {
    assertThat(
            cluster
                .await(
                    cluster
                        .getNode(0)
                        .documents()
                        .read(cluster.getDatabase(), DESIGN_ID.getBytes(UTF_8), false))
                .leaves())
        .isEmpty();
  }
}
