package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import org.junit.jupiter.api.Test;

class LocalHistoryTest {
  @Test
  void historyOfACheckpointStaysBounded() {
    QueryCluster cluster = new QueryCluster(3, 1);
    for (int index = 0; index < 100; index++) {
      cluster.write("_local/checkpoint", "{\"seq\":" + index + "}");
    }
    Document document =
        cluster.await(
            cluster
                .getNode(1)
                .documents()
                .read(cluster.getDatabase(), "_local/checkpoint".getBytes(UTF_8), true));
    assertThat(document.leaves()).hasSize(1);
    assertThat(document.getWinner().revision().generation()).isEqualTo(100);
    assertThat(document.getWinner().getAncestorCount()).isLessThan(10);
  }
}
