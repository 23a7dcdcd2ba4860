package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ClusterSettings;
import io.purgedb.shard.SearchHits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchBatchingTest {
  private static final int NODE_COUNT = 6;
  private static final int DOCUMENT_COUNT = 40;

  private final QueryCluster cluster = new QueryCluster(NODE_COUNT, 8);

  @Test
  void batchedSearchesOmitEveryDocumentThatWasPurgedBeforeThem() {
    cluster.await(
        cluster.metadata.submit(
            ClusterSettings.createCommand(
                cluster.metadata.getCurrent(), "search_batching", "\"on\"")));
    cluster.write("_design/search", "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}");
    List<String> ids = QueryCluster.createIds("patient", DOCUMENT_COUNT);
    cluster.write(ids, "{\"note\":\"asthma\"}");
    List<CompletableFuture<Void>> checks = new ArrayList<>();

    for (int purgedCount = 1; purgedCount < DOCUMENT_COUNT; purgedCount++) {
      cluster.purge(List.of(ids.get(purgedCount - 1)));
      int liveCount = DOCUMENT_COUNT - purgedCount;
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        checks.add(
            startSearch(nodeId)
                .thenAccept(hits -> assertThat(hits.totalCount()).isBetween(1L, (long) liveCount)));
        cluster.scheduler.runFor(Duration.ofNanos(100_000));
      }
    }

    checks.forEach(cluster::await);
    assertThat(cluster.await(startSearch(0)).totalCount()).isOne();
  }

  private CompletableFuture<SearchHits> startSearch(int nodeId) {
    return cluster
        .getQueries(nodeId)
        .search(cluster.getDatabase(), "_design/search", "text", "asthma", 5, null);
  }
}
