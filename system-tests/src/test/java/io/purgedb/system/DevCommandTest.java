package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DevCommandTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void stopsNodesOnSigtermAndKeepsDataForNextRun(
      int nodeCount, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (TestCluster cluster = TestCluster.startCluster(directory, nodeCount)) {
      TestDatabase database = TestDatabase.createDatabase(cluster);
      List<TestDocument> documents = database.createDocuments(cluster.getNode(0), "patient", 8);
      database.purgeDocuments(cluster.getNode(0), documents.subList(0, 4));

      cluster.stopDev();
      assertThat(cluster.getNodes()).noneMatch(TestNode::isRunning);

      cluster.startDev();
      database.assertContent(cluster.getNodes());
    }
  }
}
