package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "hot-document",
    description =
        "Updates documents far past revs_limit during a split, and purges them before and after the heal.")
final class HotDocumentScenario extends ClusterScenario {
  private static final int REVISION_LIMIT = 1_000;
  private static final int UPDATES_BEFORE_SPLIT = 3;

  private enum PurgeTime {
    DURING_SPLIT,
    AT_HEAL,
    AFTER_CATCH_UP,
    NEVER
  }

  private record HotDocument(PurgeTime purgeTime, boolean usesWildcard, List<String> revisions) {
    String getId() {
      return purgeTime + (usesWildcard ? "-wildcard" : "-named");
    }
  }

  @Option(
      names = "--updates",
      description = "Updates of each document during the split; revs_limit is 1,000.")
  private int updateCount = 20_000;

  private final List<HotDocument> documents =
      Arrays.stream(PurgeTime.values())
          .flatMap(
              time ->
                  Stream.of(false, true)
                      .map(usesWildcard -> new HotDocument(time, usesWildcard, new ArrayList<>())))
          .toList();

  @Override
  void runScenario(TestCluster cluster) {
    TestDatabase database = TestDatabase.createDatabase(cluster);
    TestNode node = cluster.getNode(0);
    updateDocuments(node, database, UPDATES_BEFORE_SPLIT);
    // The cut-off node must hold the ancestors.
    new ClusterAdmin(cluster).assertCopiesIdentical();

    cluster.getNetwork().isolateNodes(List.of(2));
    double startSeconds = getElapsedSeconds();
    updateDocuments(node, database, updateCount);
    printProgress(
        "Updated %d documents %,d times each in %.1f s"
            .formatted(documents.size(), updateCount, getElapsedSeconds() - startSeconds));
    JsonNode tip =
        node.sendUntilDefinite(
                "GET", database.getPath(documents.getFirst().getId() + "?revs=true"), null)
            .expectStatus(200);
    assertThat(tip.requiredAt("/_revisions/ids").size())
        .as("the history's length, which must no longer reach the cut-off node's leaf")
        .isLessThanOrEqualTo(REVISION_LIMIT)
        .isLessThanOrEqualTo(updateCount);

    purgeDocuments(node, database, PurgeTime.DURING_SPLIT);
    cluster.getNetwork().healLinks();
    purgeDocuments(cluster.getNode(2), database, PurgeTime.AT_HEAL);
    new ClusterAdmin(cluster).assertCopiesIdentical();
    purgeDocuments(node, database, PurgeTime.AFTER_CATCH_UP);

    for (int stoppedIndex = 0; stoppedIndex < 3; stoppedIndex++) {
      cluster.getNode(stoppedIndex).killProcess();
      assertNoAncestor(cluster.getNode(stoppedIndex + 1), database);
      assertNoAncestor(cluster.getNode(stoppedIndex + 2), database);
      cluster.restoreNodes();
    }
    new ClusterAdmin(cluster).assertCopiesIdentical();
    printProgress("No ancestor returned in any quorum, and all copies are identical");
  }

  private void updateDocuments(TestNode node, TestDatabase database, int count) {
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      for (HotDocument document : documents) {
        tasks.startTask(
            () -> {
              for (int index = 0; index < count; index++) {
                Map<String, String> body = new HashMap<>(Map.of("notes", "hot"));
                if (!document.revisions().isEmpty()) {
                  body.put("_rev", document.revisions().getLast());
                }
                document
                    .revisions()
                    .add(node.putDocument(database.getPath(document.getId()), body));
              }
            });
      }
    }
  }

  private void purgeDocuments(TestNode node, TestDatabase database, PurgeTime time) {
    Map<String, Object> body = new HashMap<>();
    documents.stream()
        .filter(document -> document.purgeTime() == time)
        .forEach(
            document ->
                body.put(
                    document.getId(),
                    document.usesWildcard() ? "*" : List.of(document.revisions().getLast())));
    new BulkClient(List.of(node.getEndpoint()), database).purgeDocuments(body);
  }

  private void assertNoAncestor(TestNode node, TestDatabase database) {
    List<String> expectedLeaves =
        documents.stream()
            .filter(document -> document.purgeTime() == PurgeTime.NEVER)
            .map(document -> document.revisions().getLast())
            .toList();
    for (String path :
        List.of(
            database.getQueryPath("hot"),
            database.getPath("_all_docs"),
            database.getPath("_changes?style=all_docs"))) {
      JsonNode body = node.sendUntilDefinite("GET", path, null).expectStatus(200);
      List<String> leaves =
          Stream.of("hits", "rows", "results")
              .flatMap(arrayName -> body.path(arrayName).valueStream())
              .filter(row -> !row.required("id").stringValue().startsWith("_design/"))
              .flatMap(row -> row.findValuesAsString("rev").stream())
              .toList();
      assertThat(leaves)
          .as("%s via %s", path, node)
          .containsExactlyInAnyOrderElementsOf(expectedLeaves);
    }
    for (HotDocument document : documents) {
      String path = database.getPath(document.getId());
      boolean isPurged = document.purgeTime() != PurgeTime.NEVER;
      node.sendUntilDefinite("GET", path, null).expectStatus(isPurged ? 404 : 200);
      for (String ancestor : document.revisions().subList(0, UPDATES_BEFORE_SPLIT)) {
        if (isPurged) {
          node.sendUntilDefinite("PUT", path + "?new_edits=false", Map.of("_rev", ancestor))
              .expectStatus(403);
        }
        node.sendUntilDefinite("GET", path + "?rev=" + ancestor, null).expectStatus(404);
      }
    }
  }
}
