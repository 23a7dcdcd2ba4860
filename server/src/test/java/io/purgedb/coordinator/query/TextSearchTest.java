package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createContent;
import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexReplacements;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.SearchHits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextSearchTest {
  private static final String DESIGN_ID = "_design/search";
  private static final String NOTE_INDEX = "{\"nouveau\":{\"text\":{\"fields\":[\"note\"]}}}";
  private static final String CITY_INDEX = "{\"nouveau\":{\"text\":{\"fields\":[\"city\"]}}}";

  private final QueryCluster cluster = new QueryCluster(5, 16);

  @Test
  void everyNodeReturnsTheExactCountAndTheFirstHitsInKeyOrder() {
    cluster.write(DESIGN_ID, NOTE_INDEX);
    for (int count : List.of(0, 1, 7, 40, 600)) {
      String term = "term" + count;
      List<String> ids = new ArrayList<>(createIds(term, count));
      cluster.write(ids, "{\"note\":\"" + term + "\"}");
      ids.sort(Comparator.comparing(id -> cluster.getDatabase().computeKey(id.getBytes(UTF_8))));
      for (int limit : List.of(0, 1, 10, 25, 1000)) {
        for (int nodeId = 0; nodeId < 5; nodeId++) {
          SearchHits result = cluster.await(startSearch(nodeId, term, limit));
          assertThat(result.totalCount()).isEqualTo(count);
          assertThat(getIds(result)).isEqualTo(ids.subList(0, Math.min(limit, count)));
          assertThat(result.hits())
              .allMatch(
                  hit -> hit.revision().equals(cluster.revisions.get(new String(hit.id(), UTF_8))));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a\\\\.b    | {"a":{"b":"miss"},"a.b":"hit","c":"miss"}
          x.a\\\\.b  | {"x":[{},{"a\\u002eb":[{"c":"hit"}]},"miss"]}
          \\\\$x     | {"x":"miss","$x":"hit"}
          l.100.t    | {"l":[PREFIX{"u":"miss","t":"hit"},{"t":"miss"}],"t":"miss"}
          l.100      | {"l":[PREFIX["hit"],"miss"]}
          l.100      | {"l":[[PREFIX"miss"],{"100":"hit"}]}
          l.100.100  | {"e":[],"l":[PREFIX[PREFIX"hit","miss"]]}
          x.l.100    | {"x":[{"l":["miss"]},{"l":[PREFIX"hit"]}]}
          m.2024     | {"m":{"2023":"miss","2024":"hit"}}
          m.00100    | {"m":[PREFIX"miss",{"00100":"hit"}]}
          a..b       | {"a":{"":{"b":"hit"},"b":"miss"}}
          """)
  void fieldSelectsExactlyTheValuesAtItsPath(String field, String body) {
    cluster.write(DESIGN_ID, NOTE_INDEX.replace("note", field));
    cluster.write("id", body.replace("PREFIX", "{\"t\":\"miss\"},".repeat(100)));

    assertThat(cluster.await(startSearch(0, "hit", 0)).totalCount()).isEqualTo(1);
    assertThat(cluster.await(startSearch(0, "miss", 0)).totalCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"name.family,false", "2024.a,false", "a..b,false", "l.100.t,true", "a\\.b,true"})
  void onlyAnArrayIndexOrEscapeSequenceChangesTheTermVersion(String field, boolean isChanged) {
    long plainVersion = new TextAnalyzer(List.of("*")).getTermVersion();

    assertThat(new TextAnalyzer(List.of(field)).getTermVersion() != plainVersion)
        .isEqualTo(isChanged);
    assertThat(new TextAnalyzer(List.of(field, "*")).getTermVersion()).isEqualTo(plainVersion);
  }

  @Test
  void nodeThatMissedPurgesAndWritesReflectsThemAtOnce() {
    cluster.write(DESIGN_ID, NOTE_INDEX);
    List<String> ids = createIds("id", 80);
    cluster.write(ids.subList(0, 50), "{\"note\":\"asthma\"}");
    assertThat(cluster.await(startSearch(4, "asthma", 0)).totalCount()).isEqualTo(50);
    cluster.network.isolate(4);
    cluster.purge(ids.subList(0, 40));
    cluster.write(ids.subList(50, 80), "{\"note\":\"asthma\"}");
    cluster.network.heal();
    SearchHits result = cluster.await(startSearch(4, "asthma", 100));
    assertThat(result.totalCount()).isEqualTo(40);
    assertThat(getIds(result)).containsExactlyInAnyOrderElementsOf(ids.subList(40, 80));
  }

  @Test
  void hitIsNeverARevisionThatDoesNotMatchDuringConcurrentUpdates() {
    cluster.write(DESIGN_ID, NOTE_INDEX);
    List<String> ids = createIds("id", 30);
    Set<Revision> matchingRevisions = new HashSet<>();
    List<CompletableFuture<SearchHits>> searches = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      String body = step % 2 == 0 ? "{\"note\":\"asthma\"}" : "{\"note\":\"healthy\"}";
      CompletableFuture<List<Revision>> writes =
          Futures.collectAll(
              ids.stream().map(id -> cluster.startWrite(id, createContent(body))).toList());
      while (!writes.isDone()) {
        searches.add(startSearch(searches.size() % 5, "asthma", 10));
        cluster.scheduler.runFor(Duration.ofMillis(1));
      }
      matchingRevisions.addAll(step % 2 == 0 ? writes.join() : List.of());
    }
    List<SearchHits> results = cluster.await(Futures.collectAll(searches));
    assertThat(results).anyMatch(result -> !result.hits().isEmpty());
    for (SearchHits result : results) {
      assertThat(result.hits())
          .hasSize((int) Math.min(10, result.totalCount()))
          .allMatch(hit -> matchingRevisions.contains(hit.revision()));
    }
  }

  @Test
  void definitionsFollowUpdateDeletionAndPurgeOfTheDesignDocument() {
    cluster.write("a", "{\"note\":\"asthma\",\"city\":\"Berlin\"}");
    cluster.write(DESIGN_ID, NOTE_INDEX);
    assertThat(getIds(cluster.await(startSearch(1, "asthma", 5)))).containsExactly("a");
    cluster.write(DESIGN_ID, CITY_INDEX);
    assertThat(IndexReplacements.listServing(cluster.getDatabase().indexes()))
        .extracting(IndexDefinition::fields)
        .containsExactly(List.of("city"));
    assertThat(getIds(cluster.await(startSearch(2, "asthma", 5)))).isEmpty();
    assertThat(getIds(cluster.await(startSearch(2, "berlin", 5)))).containsExactly("a");
    cluster.scheduler.runFor(Duration.ofSeconds(80));
    assertThat(getFields()).containsExactly(List.of("city"));
    cluster.delete(DESIGN_ID);
    assertThat(getFields()).isEmpty();
    assertThat(cluster.awaitFailure(startSearch(3, "berlin", 5)).getStatus()).isEqualTo(404);
    cluster.write(DESIGN_ID, NOTE_INDEX);
    assertThat(getFields()).containsExactly(List.of("note"));
    cluster.purge(List.of(DESIGN_ID));
    assertThat(getFields()).isEmpty();
  }

  @Test
  void concurrentDesignDocumentsAllGetTheirIndexes() {
    cluster.write(createIds("_design/", 10), NOTE_INDEX);
    assertThat(getFields()).hasSize(10);
  }

  @Test
  void searchRepairsALostMetadataUpdate() {
    cluster.write("a", "{\"note\":\"asthma\",\"city\":\"Berlin\"}");
    cluster.write(DESIGN_ID, NOTE_INDEX);
    editWithoutMetadata(
        new Edit.Update(
            DESIGN_ID.getBytes(UTF_8),
            cluster.revisions.get(DESIGN_ID),
            createContent(CITY_INDEX)));
    assertThat(getIds(cluster.await(startSearch(1, "berlin", 5)))).containsExactly("a");
  }

  @Test
  void auditRepairsLostMetadataUpdatesAfterTheCoordinatorDies() {
    cluster.write("_design/old", NOTE_INDEX);
    editWithoutMetadata(new Edit.PurgeAll("_design/old".getBytes(UTF_8)));
    editWithoutMetadata(
        new Edit.Update(DESIGN_ID.getBytes(UTF_8), null, createContent(CITY_INDEX)));
    cluster.getNode(0).process().crash();
    assertThat(getFields()).containsExactly(List.of("note"));
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    assertThat(getFields()).containsExactly(List.of("city"));
  }

  @Test
  void malformedDefinitionIsRefusedUnlessItIsReplicated() {
    byte[] id = DESIGN_ID.getBytes(UTF_8);
    for (String indexes :
        List.of(
            "[]",
            "{\"text\":{}}",
            "{\"text\":{\"fields\":[]}}",
            "{\"text\":{\"fields\":[1]}}",
            "{\"text\":{\"fields\":[\"" + "x".repeat(20_000) + "\"]}}")) {
      DatabaseException error =
          cluster.awaitFailure(
              cluster.startWrite(DESIGN_ID, createContent("{\"nouveau\":" + indexes + "}")));
      assertThat(error.getError()).isEqualTo("invalid_design_doc");
    }
    String body = "{\"nouveau\":{\"script\":{\"index\":\"f\"},\"text\":{\"fields\":[\"*\"]}}}";
    cluster.await(
        cluster.startEdit(
            new Edit.Replicate(id, List.of(new Revision(1, 2, 3)), createContent(body))));
    assertThat(getFields()).containsExactly(List.of("*"));
  }

  private void editWithoutMetadata(Edit edit) {
    cluster.await(cluster.getNode(0).documents().edit(cluster.getDatabase(), edit));
  }

  private List<List<String>> getFields() {
    return cluster.getDatabase().indexes().stream().map(IndexDefinition::fields).toList();
  }

  private CompletableFuture<SearchHits> startSearch(int nodeId, String text, int limit) {
    return cluster
        .getQueries(nodeId)
        .search(cluster.getDatabase(), DESIGN_ID, "text", text, limit, null);
  }

  private static List<String> getIds(SearchHits result) {
    return result.hits().stream().map(hit -> new String(hit.id(), UTF_8)).toList();
  }
}
