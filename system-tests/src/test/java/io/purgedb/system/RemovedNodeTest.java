package io.purgedb.system;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RemovedNodeTest {
  @Test
  void voterThatWasRemovedAsLostErasesTheMetadataOnceItRuns(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (TestCluster cluster = TestCluster.startCluster(directory, 4)) {
      TestNode member = cluster.getNode(0);
      TestNode lost = cluster.getNode(2);
      String databaseName = TestDatabase.createDatabase(cluster).getName();
      Polling.waitUntil(
          "a file with the database's name",
          () -> findDataFiles(lost, databaseName),
          paths -> !paths.isEmpty());
      lost.killProcess();
      Polling.waitUntil(
          "the removal",
          () ->
              member.sendRequest(
                  "POST", "/_cluster/nodes", Map.of("remove", List.of(2), "lost", true)),
          reply -> reply.status() == 202 || reply.status() == 404);
      Polling.waitUntil(
          "a stable topology",
          () -> member.sendRequest("GET", "/_cluster/nodes", null),
          reply -> reply.status() == 200 && reply.body().get("stable").asBoolean());

      lost.startProcess();

      Polling.waitUntil(
          "no file with the database's name",
          () -> findDataFiles(lost, databaseName),
          List::isEmpty);
    }
  }

  private static List<Path> findDataFiles(TestNode node, String text) {
    return node.getFiles().findFilesContaining(text).stream()
        .filter(path -> path.toString().contains("data/"))
        .toList();
  }
}
