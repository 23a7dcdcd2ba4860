package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionServiceTest {
  private final QueryCluster cluster = new QueryCluster(3, 4);

  @Test
  void removesASupersededBodyFromEveryNode() {
    cluster.write("_design/search", "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}");
    cluster.write("a", "{\"note\":\"supersededmarker\"}");
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    cluster.write("a", "{\"note\":\"current\"}");
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(findMarker(nodeId)).isNotEmpty();
    }
    compactDatabase();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(findMarker(nodeId)).isEmpty();
    }
  }

  @Test
  void pausedNodeDoesNotBlockTheOthers() {
    cluster.write("a", "{\"note\":\"supersededmarker\"}");
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    cluster.write("a", "{\"note\":\"current\"}");
    cluster.getNode(2).process().pause();
    compactDatabase();
    assertThat(findMarker(0)).isEmpty();
    assertThat(findMarker(1)).isEmpty();
  }

  private void compactDatabase() {
    cluster.await(cluster.getQueries(0).startCompaction(cluster.getDatabase()));
    int pollCount = 0;
    while (cluster.await(cluster.getQueries(1).isCompacting(cluster.getDatabase()))) {
      assertThat(++pollCount).isLessThan(600);
      cluster.scheduler.runFor(Duration.ofMillis(100));
    }
  }

  private List<Path> findMarker(int nodeId) {
    return cluster.getNode(nodeId).fileSystem().findFilesContaining("supersededmarker");
  }
}
