package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.shard.SearchHits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowPhraseSearchTest {
  private static final int NODE_COUNT = 3;
  private static final int CANDIDATE_COUNT = 5000;

  /** Periodic scans read a few records in a second; a search reads about a hundred. */
  private static final int MAX_BACKGROUND_READ_COUNT = 10;

  private static final String PHRASE = "J45.909";

  private final QueryCluster cluster = new QueryCluster(NODE_COUNT, 1);
  private boolean isAbandoned;

  @BeforeEach
  void writeDocuments() {
    cluster.write("_design/search", "{\"nouveau\":{\"text\":{\"fields\":[\"note\"]}}}");
    cluster.write(createIds("common", CANDIDATE_COUNT), "{\"note\":\"J45.909\"}");
    cluster.write("rare", "{\"note\":\"gout\"}");
    cluster.scheduler.runFor(Duration.ofSeconds(30));
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      cluster.getFileSystem(nodeId).setCacheMissRate(1);
      cluster.getNode(nodeId).process().setMaxOffloadDelay(Duration.ofMillis(500));
    }
  }

  @Test
  void stopsOnAllCopiesWhenTheClientHasDisconnected() {
    CompletableFuture<SearchHits> search = startSearch(PHRASE);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(countReadingNodes()).isOne();

    isAbandoned = true;
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(search).isCompletedExceptionally();
    assertThat(countReadingNodes()).isZero();
  }

  @Test
  void timeoutGets503AndStopsAllCopies() {
    List<CompletableFuture<SearchHits>> searches = startPhraseSearches(8);

    for (CompletableFuture<SearchHits> search : searches) {
      DatabaseException error = cluster.awaitFailure(search);
      assertThat(error.getStatus()).isEqualTo(503);
      assertThat(error.getError()).isEqualTo("timeout");
    }
    cluster.scheduler.runFor(Duration.ofSeconds(8));
    assertThat(countReadingNodes()).isZero();
  }

  private long countReadingNodes() {
    long[] readCounts = IntStream.range(0, NODE_COUNT).mapToLong(this::getReadCount).toArray();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    return IntStream.range(0, NODE_COUNT)
        .filter(id -> getReadCount(id) > readCounts[id] + MAX_BACKGROUND_READ_COUNT)
        .count();
  }

  private long getReadCount(int nodeId) {
    return cluster.getFileSystem(nodeId).getBlockingReadCount();
  }

  private List<CompletableFuture<SearchHits>> startPhraseSearches(int count) {
    return Stream.generate(() -> startSearch(PHRASE)).limit(count).toList();
  }

  private CompletableFuture<SearchHits> startSearch(String text) {
    return cluster
        .getQueries(1)
        .search(
            cluster.getDatabase(),
            null,
            "_design/search",
            "text",
            text,
            1,
            null,
            () -> isAbandoned);
  }
}
