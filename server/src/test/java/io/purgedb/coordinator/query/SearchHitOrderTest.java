package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createContent;
import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.document.DocumentRoutes;
import io.purgedb.http.query.QueryRoutes;
import io.purgedb.testing.KnownBugs;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The {@code order} of a hit belongs to its revision, and explains its rank. */
class SearchHitOrderTest {
  private static final String PATH = "/patients/_design/search/_nouveau/text";

  private final QueryCluster cluster = new QueryCluster(3, 2);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);

  @BeforeEach
  void defineIndex() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    cluster.write(
        "_design/search",
        "{\"nouveau\":{\"text\":{\"fields\":[\"note\"],\"value_fields\":{\"n\":\"double\"}}}}");
  }

  @ParameterizedTest
  @CsvSource({"30, 60, 10, 50", "200, 20, 50, 500"})
  void aHitHasTheSortValueOfItsRevisionDuringUpdates(
      int documentCount, int lastGeneration, int smallLimit, int largeLimit) {
    List<String> ids = createIds("id", documentCount);
    cluster.write(ids, createBody("asthma", 1));
    CompletableFuture<?> updates =
        CompletableFuture.allOf(
            ids.stream()
                .map(id -> startUpdates(id, "asthma", 2, lastGeneration))
                .toArray(CompletableFuture[]::new));

    while (!updates.isDone()) {
      for (int limit : List.of(smallLimit, largeLimit)) {
        List<JsonNode> hits = search("\"n\"", limit);
        assertThat(hits)
            .hasSize(Math.min(limit, ids.size()))
            .isSortedAccordingTo(Comparator.comparingDouble(hit -> getSortValue(hit, 0)))
            .allMatch(
                hit -> hit.path("rev").asString().startsWith((int) getSortValue(hit, 0) + "-"));
      }
    }
    updates.join();
  }

  @Test
  void hitsWithTheSameReportedScoreFollowTheNextKey() {
    for (int round = 0; round < 4; round++) {
      for (int frequency = 1; frequency <= 8; frequency++) {
        for (int fillerCount = 20 * round; fillerCount < 20 * round + 20; fillerCount++) {
          String note = "asthma ".repeat(frequency) + "filler ".repeat(fillerCount);
          cluster.write(frequency + "a" + fillerCount, createBody(note, 1));
          cluster.write(frequency + "b" + fillerCount, createBody(note, 2));
        }
      }
      assertThat(search("[\"relevance\",\"n\"]", 10_000))
          .isSortedAccordingTo(
              Comparator.<JsonNode>comparingDouble(hit -> -getSortValue(hit, 0))
                  .thenComparingDouble(hit -> getSortValue(hit, 1)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"n", "relevance"})
  void hitThatMovesIntoAnotherBatchKeepsItsRank(String sort) {
    cluster.write("59", "{}");
    cluster.purge(List.of("59"));
    List<JsonNode> hits =
        searchLargeDocuments(
            sort,
            () -> {
              for (int index = 0; index < 59; index++) {
                cluster.write(Integer.toString(index), createBody("asthma", 200 - index));
              }
              cluster.write("59", createBody("asthma", -1));
            });

    assertThat(hits)
        .isSortedAccordingTo(Comparator.comparingDouble(hit -> getSortValue(hit, 0)))
        .anyMatch(hit -> hit.path("rev").asString().startsWith("2-"))
        .extracting(hit -> hit.path("id").asInt())
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 60).boxed().toList());
  }

  @Test
  void hitThatMovesIntoAnotherBatchNamesTheRevisionOfItsDocument() {
    List<JsonNode> hits =
        searchLargeDocuments("n", () -> cluster.write("59", createBody("asthma", -1)));

    assertConsistentPage(hits, 60);
  }

  @Test
  void movedHitIsOmittedOnceAHoldBlocksIt() {
    List<JsonNode> hits =
        searchLargeDocuments(
            "n",
            () -> {
              cluster.write("59", createBody("asthma", -1));
              cluster.blockReads("59");
            });

    assertConsistentPage(hits, 59);
    assertThat(hits).noneMatch(hit -> hit.path("id").asInt() == 59);
  }

  @Test
  void movedHitHasNoSortValueOfAPurgedRevision() {
    List<JsonNode> hits =
        searchLargeDocuments(
            "n",
            () -> {
              cluster.purge(List.of("59"));
              cluster.write("59", createBody("asthma", -1));
            });

    assertThat(hits)
        .hasSize(60)
        .filteredOn(hit -> hit.path("id").asInt() == 59)
        .extracting(hit -> getSortValue(hit, 0))
        .containsExactly(-1.0);
  }

  @Test
  void expectedFailurePageStaysSortedIfAMovedHitWasPurged() {
    List<JsonNode> hits =
        searchLargeDocuments(
            "n",
            () -> {
              cluster.purge(List.of("59"));
              cluster.write("59", createBody("asthma", -1));
            });

    KnownBugs.expectFailure(
        "Q18",
        () ->
            assertThat(hits)
                .isSortedAccordingTo(Comparator.comparingDouble(hit -> getSortValue(hit, 0))));
  }

  /** No leaf uses the chunks of a removed attachment, so they may be erased at any time. */
  @ParameterizedTest
  @CsvSource({"true, false, -1", "true, true, 60", "false, false, 60"})
  void movedHitNeedsNoChunkOfARemovedAttachment(
      boolean includesAttachments, boolean retainsAttachment, double expectedSortValue) {
    AttachmentService attachments = cluster.createAttachmentService(1);
    new DocumentRoutes(cluster.createPipeline(1), attachments).addTo(routes);
    String template = "{\"docs\":[{\"_id\":\"60\",\"note\":\"asthma\",%s,\"_attachments\":{%s}}]}";
    String attachment = "\"x\":{\"data\":\"%s\"}".formatted("MDEy".repeat(20));
    JsonNode created =
        client.sendPost("/patients/_bulk_docs", template.formatted("\"n\":60", attachment)).json();
    String update =
        template.formatted(
            "\"n\":-1,\"_rev\":" + created.path(0).path("rev"),
            retainsAttachment ? "\"x\":{\"stub\":true}" : "");

    List<JsonNode> hits =
        searchLargeDocuments(
            "n",
            includesAttachments,
            () ->
                assertThat(client.sendPost("/patients/_bulk_docs", update).json().path(0).has("ok"))
                    .isTrue());

    assertThat(hits)
        .hasSize(61)
        .filteredOn(hit -> hit.path("id").asInt() == 60)
        .extracting(hit -> getSortValue(hit, 0))
        .containsExactly(expectedSortValue);
  }

  /** In the last row, the size of the highlighted hits ends a batch before its last hit. */
  @ParameterizedTest
  @CsvSource({
    "30, 60, 0, false",
    "300, 12, 0, false",
    "300, 12, 2000, false",
    "70, 20, 0, true",
    "40, 20, 60000, true"
  })
  void pageIsCompleteAndSortedByItsDocumentsDuringUpdates(
      int documentCount, int lastGeneration, int paddingLength, boolean hasHighlights) {
    List<String> ids = createIds("id", documentCount);
    String note = "asthma " + "x".repeat(paddingLength);
    cluster.write(ids, createBody(note, 1));
    CompletableFuture<?> updates =
        CompletableFuture.allOf(
            ids.stream()
                .map(id -> startUpdates(id, note, 2, lastGeneration))
                .toArray(CompletableFuture[]::new));
    String body =
        "{\"q\":\"asthma\",\"sort\":\"n\",\"limit\":500%s}"
            .formatted(!hasHighlights ? "" : ",\"highlight_fields\":[\"note\"]");

    while (!updates.isDone()) {
      JsonNode result = client.sendPost(PATH + "?include_docs=true", body).json();
      assertConsistentPage(result.path("hits").valueStream().toList(), documentCount);
    }
    updates.join();
  }

  private static void assertConsistentPage(List<JsonNode> hits, int expectedCount) {
    assertThat(hits.stream().map(hit -> hit.path("id")))
        .doesNotHaveDuplicates()
        .hasSize(expectedCount);
    assertThat(hits.stream().map(hit -> getSortValue(hit, 0))).isSorted();
    for (JsonNode hit : hits) {
      assertThat(hit.path("rev")).isEqualTo(hit.path("doc").path("_rev"));
      assertThat(getSortValue(hit, 0)).isEqualTo(hit.path("doc").path("n").asDouble());
    }
  }

  private List<JsonNode> searchLargeDocuments(String sort, Runnable change) {
    return searchLargeDocuments(sort, false, change);
  }

  /** Runs {@code change} between two batches of 60 hits, whose id is their {@code n}. */
  private List<JsonNode> searchLargeDocuments(
      String sort, boolean includesAttachments, Runnable change) {
    String template = "{\"note\":\"asthma\",\"n\":%d,\"padding\":\"" + "x".repeat(200_000) + "\"}";
    for (int index = 0; index < 60; index++) {
      cluster.write(Integer.toString(index), template.formatted(index));
    }
    return client
        .sendPostWithPause(
            PATH + "?include_docs=true&attachments=" + includesAttachments,
            "{\"q\":\"asthma\",\"sort\":\"%s\",\"limit\":99}".formatted(sort),
            change)
        .json()
        .path("hits")
        .valueStream()
        .toList();
  }

  /** Gives each revision its generation as {@code n}. */
  private CompletableFuture<?> startUpdates(
      String id, String note, int generation, int lastGeneration) {
    return generation > lastGeneration
        ? CompletableFuture.completedFuture(null)
        : cluster
            .startWrite(id, createContent(createBody(note, generation)))
            .thenCompose(_ -> startUpdates(id, note, generation + 1, lastGeneration));
  }

  private List<JsonNode> search(String sort, int limit) {
    SimulatedClient.Reply reply =
        client.sendPost(PATH, "{\"q\":\"asthma\",\"sort\":%s,\"limit\":%d}".formatted(sort, limit));
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
    return reply.json().path("hits").valueStream().toList();
  }

  private static double getSortValue(JsonNode hit, int index) {
    return hit.path("order").path(index).path("value").asDouble();
  }

  private static String createBody(String note, int number) {
    return "{\"note\":\"%s\",\"n\":%d}".formatted(note, number);
  }
}
