package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.changes.ChangeFeed.Wakeup;
import io.purgedb.model.DocumentKey;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ChangeFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds that wait, filter, or are slower than the writers. */
class LiveChangeFeedTest {
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private QueryCluster cluster = new QueryCluster(3, 4);

  @Test
  void feedEndsAndOmitsNoDocumentWhileWritersOutpaceIt() {
    cluster = new QueryCluster(3, 1);
    List<String> ids = createIds("id", 2500);
    cluster.write(ids, "{}");
    ChangeFeed feed = openFeed(2, "0", NO_LIMIT, ChangeFilter.NONE);
    Set<String> receivedIds = new HashSet<>();
    for (int batchCount = 0; !feed.isFinished(); batchCount++) {
      assertThat(batchCount).isLessThan(16);
      receivedIds.addAll(readBatch(feed));
      // In sequence order the reader would get the first ids again and again, and never the last.
      cluster.write(ids, "{\"batch\":" + batchCount + "}");
    }
    assertThat(receivedIds).hasSameSizeAs(ids);
    assertThat(readPass(openFeed(0, getToken(feed), NO_LIMIT, ChangeFilter.NONE)))
        .hasSameSizeAs(ids);
  }

  @Test
  void purgeInfosListRetainedRecordsUpToTheLimit() {
    List<String> ids = createIds("id", 10);
    cluster.write(ids, "{}");
    // The checkpoints of the crashed node retain the records.
    cluster.getNode(2).process().crash();
    cluster.purge(ids);
    QueryService queries = cluster.getQueries(1);
    assertThat(cluster.await(queries.readPurgeInfos(cluster.getDatabase(), 100)))
        .extracting(info -> new String(info.id(), UTF_8))
        .containsExactlyInAnyOrderElementsOf(ids);
    assertThat(cluster.await(queries.readPurgeInfos(cluster.getDatabase(), 3))).hasSize(3);
  }

  @Test
  void idleFeedWaitsUntilAWriteAndThenReadsOnlyItsShard() {
    cluster.write(createIds("id", 20), "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    ChangeFeed feed = openFeed(1, "now", NO_LIMIT, ChangeFilter.NONE);
    CompletableFuture<Wakeup> wait = feed.awaitChanges();
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(wait).isNotDone();

    cluster.write("later", "{}");
    assertThat(cluster.await(wait).shards().cardinality()).isOne();
    feed.resume(wait.join());
    assertThat(readPass(feed)).containsExactly("later");
  }

  @Test
  void waitingFeedSurvivesTheLossOfANodeAndOmitsAPurgedDocument() {
    cluster = new QueryCluster(5, 16);
    ChangeFeed feed = openFeed(1, "now", NO_LIMIT, ChangeFilter.NONE);
    CompletableFuture<Wakeup> wait = feed.awaitChanges();
    cluster.getNode(2).process().crash();
    List<String> ids = createIds("id", 50);
    cluster.write(ids, "{}");
    cluster.purge(ids.subList(0, 10));
    Set<String> receivedIds = new HashSet<>();
    while (receivedIds.size() < 40) {
      feed.resume(cluster.await(wait));
      receivedIds.addAll(readPass(feed));
      wait = feed.awaitChanges();
    }
    assertThat(receivedIds).containsExactlyInAnyOrderElementsOf(ids.subList(10, 50));
  }

  @Test
  void waitFailsWithoutAQuorum() {
    CompletableFuture<Wakeup> wait = openFeed(1, "now", NO_LIMIT, ChangeFilter.NONE).awaitChanges();
    cluster.network.isolate(1);
    assertThat(cluster.awaitFailure(wait).getStatus()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filteredPagesAreFullAndRepeatNoRow(boolean usesSelector) {
    List<String> ids = createIds("id", 700);
    List<String> matchingIds =
        ids.stream().filter(id -> id.endsWith("07") || id.endsWith("08")).toList();
    ids.forEach(id -> cluster.write(id, "{\"match\":" + matchingIds.contains(id) + "}"));
    List<DocumentKey> keys =
        matchingIds.stream()
            .map(id -> cluster.getDatabase().computeKey(id.getBytes(UTF_8)))
            .toList();
    ChangeFilter filter =
        usesSelector
            ? new ChangeFilter(null, Selector.parse("{\"match\":true}".getBytes(UTF_8)), false)
            : ChangeFilter.createForKeys(keys);
    List<String> receivedIds = new ArrayList<>();
    String since = "0";
    for (int expectedCount : new int[] {3, 3, 3, 3, 2, 0}) {
      ChangeFeed feed = openFeed(expectedCount % 3, since, 3, filter);
      List<String> page = readPass(feed);
      assertThat(page).hasSize(expectedCount);
      receivedIds.addAll(page);
      since = getToken(feed);
    }
    assertThat(receivedIds).containsExactlyInAnyOrderElementsOf(matchingIds);
  }

  private ChangeFeed openFeed(int nodeId, String since, long limit, ChangeFilter filter) {
    ChangeFeed.Options options = new ChangeFeed.Options(since, limit, 100, false, filter);
    return cluster.await(cluster.getQueries(nodeId).openChanges(cluster.getDatabase(), options));
  }

  private List<String> readBatch(ChangeFeed feed) {
    return cluster.await(feed.readBatch()).stream()
        .map(row -> QueryCluster.getId(row.document()))
        .toList();
  }

  private List<String> readPass(ChangeFeed feed) {
    List<String> ids = new ArrayList<>();
    while (!feed.isFinished()) {
      ids.addAll(readBatch(feed));
    }
    return ids;
  }

  private static String getToken(ChangeFeed feed) {
    return new String(feed.formatToken(), US_ASCII);
  }
}
