package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexDefinition.Role;
import io.purgedb.cluster.MetadataCommand.AdvanceIndexReplacement;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replaced index answers until its successor is built, on simulated nodes with faults. */
class IndexReplacementTest {
  private static final int NODE_COUNT = 3;
  private static final Duration ERASURE_DEADLINE = Duration.ofSeconds(20);
  private static final String DESIGN_ID = "_design/app";
  private static final String DESIGN =
      """
      {"language":"query","nouveau":{"text":{"fields":[%s]}},
       "views":{"timeline":{"map":{"fields":{%s}}}}}""";
  private static final String OLD_DESIGN = DESIGN.formatted("\"note\"", "\"date\":\"asc\"");
  private static final String NEW_DESIGN =
      DESIGN.formatted("\"note\",\"ward\"", "\"date\":\"asc\",\"ward\":\"asc\"");
  private static final String BODY = "{\"note\":\"asthma\",\"ward\":\"north\",\"date\":1}";
  private static final String SORTED_FIND =
      "{\"selector\":{\"date\":1},\"sort\":[\"date\"],\"limit\":10000,\"fields\":[\"_id\"]}";

  private final Set<String> liveIds = new HashSet<>();
  private QueryCluster cluster;
  private SimulatedClient client;

  /** No query waits for a build, and an edit of the design document does not either. */
  private void startLongReplacement() {
    IndexConfig defaults = IndexConfig.DEFAULT;
    startCluster(
        new IndexConfig(
            ERASURE_DEADLINE.toNanos(),
            defaults.pollIntervalNanos(),
            defaults.commitIntervalNanos(),
            defaults.batchIntervalNanos(),
            defaults.bufferBudgetBytes(),
            40,
            2,
            0,
            2,
            defaults.blockSizeBytes(),
            0,
            defaults.maxOpenFileCount()));
    cluster.write("c:secret", "{\"note\":\"qx7351982467\",\"date\":\"qx7351982467\"}");
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    delayBuilds(0, 1, 2);
    cluster.write(DESIGN_ID, NEW_DESIGN);
    assertThat(countIndexes(Role.FORMER)).isEqualTo(2);
  }

  private void startCluster(IndexConfig config) {
    Worker.Config defaults = Worker.Config.DEFAULT;
    cluster =
        new QueryCluster(
            NODE_COUNT,
            2,
            true,
            new Worker.Config(defaults.store(), defaults.replication(), config));
    connectClient(0);
    cluster.write(DESIGN_ID, OLD_DESIGN);
    liveIds.addAll(QueryCluster.createIds("c:", 600));
    cluster.write(liveIds.stream().sorted().toList(), BODY);
  }

  private void delayBuilds(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getProcess(nodeId).setMaxOffloadDelay(Duration.ofMillis(100));
    }
  }

  private void connectClient(int nodeId) {
    RouteTable routes = new RouteTable();
    new QueryRoutes(
            cluster.getQueries(nodeId),
            cluster.createAttachmentService(nodeId),
            cluster.createPipeline(nodeId))
        .addTo(routes);
    client = new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
  }

  @Test
  void smallDatabaseSwitchesBeforeTheEditIsAcknowledged() {
    startCluster(IndexConfig.DEFAULT);
    String bookmark = sendSearch("asthma").json().get("bookmark").stringValue();

    cluster.write(DESIGN_ID, NEW_DESIGN);

    assertThat(sendSearch("ward:north").json().has("former_index")).isFalse();
    assertThat(sendSearch("ward:north").json().get("total_hits").intValue()).isEqualTo(600);
    Reply nextPage = sendSearch("asthma&bookmark=" + bookmark);
    assertThat(nextPage.json().get("hits")).hasSize(25);
    assertThat(nextPage.json().get("former_index").booleanValue()).isTrue();
    cluster.scheduler.runFor(Duration.ofSeconds(80));
    assertThat(cluster.getDatabase().indexes()).hasSize(2).allMatch(IndexDefinition::isCurrent);
    assertThat(sendSearch("asthma&bookmark=" + bookmark).status()).isEqualTo(400);
  }

  @Test
  void formerIndexAnswersOnlyWhatItCovers() {
    startLongReplacement();

    assertThat(sendSearch("asthma").json().get("former_index").booleanValue()).isTrue();
    assertThat(sendSearch("ward:north").status()).isEqualTo(503);
    assertThat(sendSearch("bed:1").status()).isEqualTo(400);
    assertThat(sendFind(SORTED_FIND).json().get("warning").stringValue()).contains("former");
    assertThat(sendFind("{\"selector\":{},\"sort\":[\"date\",\"ward\"]}").status()).isEqualTo(503);
    assertThat(sendFind("{\"selector\":{},\"sort\":[\"bed\"]}").status()).isEqualTo(400);
    assertThat(
            client
                .sendGet("/patients/_design/app/_nouveau_info/text")
                .json()
                .at("/search_index/former_index")
                .booleanValue())
        .isTrue();

    cluster.scheduler.runUntil(() -> countIndexes(Role.FORMER) == 0);

    assertThat(sendSearch("ward:north").json().get("total_hits").intValue()).isEqualTo(600);
    assertThat(sendFind("{\"selector\":{},\"sort\":[\"date\",\"ward\"]}").json().has("warning"))
        .isFalse();
  }

  @Test
  void switchWaitsForTheSlowestCopy() {
    startLongReplacement();
    List<Integer> firstCopyNodeIds =
        cluster.getDatabase().placement().stream().map(List::getFirst).toList();
    int slowNodeId =
        IntStream.range(0, NODE_COUNT)
            .filter(nodeId -> !firstCopyNodeIds.contains(nodeId))
            .findFirst()
            .orElseThrow();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      cluster
          .getProcess(nodeId)
          .setMaxOffloadDelay(Duration.ofMillis(nodeId == slowNodeId ? 400 : 0));
    }
    cluster.scheduler.runUntil(() -> countIndexes(Role.FORMER) == 0);

    long indexId =
        listIndexes(Role.CURRENT).stream()
            .filter(index -> index.name().equals("text"))
            .findFirst()
            .orElseThrow()
            .id();
    for (Worker worker : cluster.getWorkers(slowNodeId)) {
      worker
          .getParts()
          .store()
          .getShards()
          .forEach(
              copy ->
                  assertThat(worker.getIndexManager().findStatus(copy, indexId).state())
                      .hasToString("READY"));
    }
  }

  @Test
  void erasesAPurgedDocumentFromBothIndexes() {
    startLongReplacement();
    cluster.metadata.setAvailability(true, false);
    assertThat(cluster.getFileSystem(0).containsText("7351982467")).isTrue();

    cluster.purge(List.of("c:secret"));

    assertThat(sendSearch("qx7351982467").json().get("total_hits").intValue()).isZero();
    cluster.scheduler.runFor(ERASURE_DEADLINE.multipliedBy(2));
    assertThat(countIndexes(Role.FORMER)).isEqualTo(2);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      assertThat(cluster.getFileSystem(nodeId).findFilesContaining("7351982467")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalOfTheDesignDocumentErasesBothIndexes(boolean isPurge) {
    startLongReplacement();
    List<String> ids =
        cluster.getDatabase().indexes().stream().map(index -> "-" + index.id()).toList();
    assertThat(listIndexFiles(ids)).isNotEmpty();

    if (isPurge) {
      cluster.purge(List.of(DESIGN_ID));
    } else {
      cluster.delete(DESIGN_ID);
    }

    assertThat(cluster.getDatabase().indexes()).isEmpty();
    assertThat(sendSearch("asthma").status()).isEqualTo(404);
    cluster.scheduler.runFor(ERASURE_DEADLINE);
    assertThat(listIndexFiles(ids)).isEmpty();
  }

  @Test
  void purgeOfTheWinningRevisionKeepsNoIndexOfIt() {
    startCluster(IndexConfig.DEFAULT);
    byte[] id = DESIGN_ID.getBytes(UTF_8);
    List<Revision> winner = List.of(new Revision(9, 1, 1));
    cluster.await(
        cluster.startEdit(new Edit.Replicate(id, winner, QueryCluster.createContent(NEW_DESIGN))));

    cluster.await(cluster.startEdit(new Edit.Purge(id, winner)));

    assertThat(cluster.getDatabase().indexes())
        .extracting(IndexDefinition::fields)
        .containsExactlyInAnyOrder(List.of("note"), List.of("date"));
  }

  @Test
  void furtherEditsKeepTheServingIndex() {
    startLongReplacement();
    List<IndexDefinition> formerIndexes = listIndexes(Role.FORMER);
    AdvanceIndexReplacement lateStep =
        new AdvanceIndexReplacement(
            cluster.getDatabase().id(),
            formerIndexes.getFirst().id(),
            listIndexes(Role.CURRENT).getFirst().id(),
            false);

    cluster.write(DESIGN_ID, DESIGN.formatted("\"*\"", "\"ward\":\"asc\""));
    cluster.await(cluster.metadata.submit(lateStep));

    assertThat(listIndexes(Role.FORMER)).isEqualTo(formerIndexes);
    Reply scan = sendFind("{\"selector\":{\"ward\":\"north\"},\"limit\":1000}");
    assertThat(scan.json().get("docs")).hasSize(600);
    assertThat(scan.json().get("warning").stringValue()).contains("No matching index");

    cluster.write(DESIGN_ID, OLD_DESIGN);

    assertThat(cluster.getDatabase().indexes())
        .allMatch(IndexDefinition::isCurrent)
        .extracting(IndexDefinition::id)
        .isEqualTo(formerIndexes.stream().map(IndexDefinition::id).toList());
  }

  /** Node 0 takes the writes. Each query between two faults must succeed, and be exact. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void queriesStayExactThroughFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    startLongReplacement();
    int formerAnswerCount = 0;
    for (int step = 0; cluster.getDatabase().indexes().size() > 2; step++) {
      assertThat(step).as("steps until the former indexes are dropped").isLessThan(200);
      int nodeId = random.nextInt(1, NODE_COUNT);
      switch (random.nextInt(4)) {
        case 0 -> cluster.restartNode(nodeId);
        case 1 -> cluster.network.isolate(nodeId);
        case 2 -> cluster.metadata.setAvailability(true, false);
        default -> {}
      }
      cluster.scheduler.runFor(Duration.ofSeconds(2));
      String purgedId = liveIds.stream().sorted().toList().get(random.nextInt(liveIds.size()));
      cluster.purge(List.of(purgedId));
      liveIds.remove(purgedId);
      cluster.write("c:new" + step, BODY);
      liveIds.add("c:new" + step);
      connectClient(random.nextBoolean() ? 0 : NODE_COUNT - nodeId);

      Reply search = sendSearch("asthma&limit=1000");
      assertThat(listIds(search, "hits", "id")).isEqualTo(liveIds);
      assertThat(listIds(sendFind(SORTED_FIND), "docs", "_id")).isEqualTo(liveIds);
      assertThat(
              listIds(client.sendPost("/patients/_partition/c/_find", SORTED_FIND), "docs", "_id"))
          .isEqualTo(liveIds);

      formerAnswerCount += search.json().has("former_index") ? 1 : 0;
      cluster.network.heal();
      cluster.metadata.setAvailability(true, true);
      cluster.scheduler.runFor(Duration.ofSeconds(3));
    }
    assertThat(formerAnswerCount).isPositive();
    assertThat(listIds(sendSearch("ward:north&limit=1000"), "hits", "id")).isEqualTo(liveIds);
  }

  private static Set<String> listIds(Reply reply, String rowsName, String idName) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    List<String> ids = new ArrayList<>();
    reply.json().get(rowsName).forEach(row -> ids.add(row.get(idName).stringValue()));
    assertThat(ids).doesNotHaveDuplicates();
    return new HashSet<>(ids);
  }

  private List<String> listIndexFiles(List<String> pathParts) {
    return cluster.getFileSystem(0).listAllFiles().stream()
        .map(Object::toString)
        .filter(path -> pathParts.stream().anyMatch(path::contains))
        .toList();
  }

  private List<IndexDefinition> listIndexes(Role role) {
    return cluster.getDatabase().indexes().stream().filter(index -> index.role() == role).toList();
  }

  private int countIndexes(Role role) {
    return listIndexes(role).size();
  }

  private Reply sendSearch(String query) {
    return client.sendGet("/patients/_design/app/_nouveau/text?q=" + query);
  }

  private Reply sendFind(String body) {
    return client.sendPost("/patients/_find", body);
  }
}
