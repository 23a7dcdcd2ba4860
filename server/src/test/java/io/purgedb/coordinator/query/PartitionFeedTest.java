package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.changes.ChangeFeed.Row;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ChangeFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The change feeds of partitions that share one shard. */
class PartitionFeedTest {
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private QueryCluster cluster = new QueryCluster(3, 1, true);

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void pagesListAndCountOnlyThePartition(int shardCount) {
    cluster = new QueryCluster(3, shardCount, true);
    List<String> ids = createIds("b:", 25);
    cluster.write(createIds("a:", 100), "{}");
    ids.forEach(id -> cluster.write(id, "{}"));
    cluster.write(createIds("b1:", 100), "{}");
    cluster.delete(ids.get(0));
    cluster.delete("a:100000");
    cluster.delete(ids.get(1));
    cluster.write(ids.get(1), "{}");
    cluster.delete(ids.get(2));
    cluster.purge(ids.subList(2, 4));
    List<String> expectedIds = Stream.concat(ids.stream().skip(4), ids.stream().limit(2)).toList();

    List<String> receivedIds = new ArrayList<>();
    String since = "0";
    for (int expectedPendingCount : new int[] {13, 3, 0}) {
      ChangeFeed feed = openFeed(expectedPendingCount % 3, "b", since, 10);
      receivedIds.addAll(getIds(readPass(feed)));
      assertThat(feed.getPendingCount()).isEqualTo(expectedPendingCount);
      since = getToken(feed);
    }

    assertThat(receivedIds).isEqualTo(expectedIds);
    ChangeFeed descending =
        openFeed(1, new ChangeFeed.Options("0", NO_LIMIT, 1, false, createFilter("b"), true));
    assertThat(getIds(readPass(descending))).isEqualTo(expectedIds.reversed());
  }

  @Test
  void smallPartitionOfALargeShardTakesOneBatch() {
    cluster.write(createIds("a:", 5000), "{}");
    cluster.write("b:1", "{}");
    ChangeFeed feed = openFeed(1, "b", "0", NO_LIMIT);

    assertThat(getIds(cluster.await(feed.readBatch()))).containsExactly("b:1");
    assertThat(feed.isFinished()).isTrue();
  }

  @Test
  void pagesOfALargePartitionBoundThePendingCountByItsSize() {
    for (int round = 0; round < 5; round++) {
      cluster.write(createIds("b:" + round, 900), "{}");
      cluster.write(createIds("a:" + round, 100), "{}");
    }
    List<String> receivedIds = new ArrayList<>();
    Set<Long> pendingCounts = new HashSet<>();
    for (String since = "0"; !pendingCounts.contains(0L); ) {
      ChangeFeed feed = openFeed(1, "b", since, 17);
      receivedIds.addAll(getIds(readPass(feed)));
      pendingCounts.add(feed.getPendingCount());
      since = getToken(feed);
    }

    assertThat(receivedIds)
        .hasSize(4500)
        .isEqualTo(getIds(readPass(openFeed(1, "b", "0", NO_LIMIT))));
    assertThat(pendingCounts).containsOnly(4500L, 0L);
  }

  @Test
  void firstSyncStaysWithACopyThatAnswersLate() {
    List<String> ids = createIds("b:", 50);
    cluster.write(ids, "{}");
    int issuerNodeId = cluster.getDatabase().placement().getFirst().getFirst();
    int nodeId = (issuerNodeId + 1) % 3;
    ChangeFeed firstPage = openFeed(nodeId, "b", "0", 10);
    List<Row> rows = readPass(firstPage);
    cluster.network.delayMessagesUnless(
        (source, _, message) ->
            source != issuerNodeId || !new String(message, US_ASCII).contains("b:100049"),
        Duration.ofSeconds(1));

    rows.addAll(readPass(openFeed(nodeId, "b", getToken(firstPage), NO_LIMIT)));

    assertThat(getIds(rows)).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void passOmitsNoDocumentThatIsDeletedOrRecreatedMeanwhile() {
    List<String> ids = createIds("b:", 60);
    cluster.write(ids, "{}");
    ids.forEach(id -> toggleDeletion(id, 40));

    for (int passIndex = 0; passIndex < 30; passIndex++) {
      assertThat(getIds(readPass(openFeed(1, "b", "0", NO_LIMIT)))).hasSameElementsAs(ids);
    }
  }

  @Test
  void tokensDoNotRevealOtherPartitions() {
    cluster.write("b:1", "{}");
    String token = getToken(openFeed(0, "b", "now", NO_LIMIT));
    assertThat(getToken(openFeed(0, "b", "now", NO_LIMIT))).isNotEqualTo(token);

    cluster.write(createIds("a:", 100), "{}");

    ChangeFeed feed = openFeed(1, "b", token, NO_LIMIT);
    assertThat(readPass(feed)).isEmpty();
    assertThat(getToken(feed)).isEqualTo(token);
    String otherToken = getToken(openFeed(0, "a", "now", NO_LIMIT));
    assertThat(otherToken).hasSameSizeAs(token);
    assertThat(getIds(readPass(openFeed(1, "b", otherToken, NO_LIMIT)))).containsExactly("b:1");
  }

  @Test
  void waitingFeedsGetTheRowsOfTheirPartitionWithoutAQuery() {
    List<Follower> followers = startFollowers(1, "a", "b", "b");

    cluster.write("b:1", "{\"n\":1}");
    cluster.scheduler.runFor(Duration.ofMillis(100));

    assertThat(followers)
        .extracting(follower -> getIds(follower.rows))
        .containsExactly(List.of(), List.of("b:1"), List.of("b:1"));
    assertThat(followers).allMatch(follower -> follower.queryCount == 0);
    Follower last = followers.getLast();
    assertThat(last.rows.getFirst().document().leaves().getFirst().content().body())
        .asString(UTF_8)
        .isEqualTo("{\"n\":1}");
    assertThat(readPass(openFeed(2, "b", getToken(last.feed), NO_LIMIT))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedSkipsItsFirstPassOnlyIfItsPartitionIsUnchanged(boolean losesIssuer) {
    int issuerNodeId = cluster.getDatabase().placement().getFirst().getFirst();
    int nodeId = (issuerNodeId + 1) % 3;
    startFollowers(nodeId, "c");
    Map<String, String> tokens = new HashMap<>();
    Stream.of("a", "b")
        .forEach(name -> tokens.put(name, getToken(openFeed(0, name, "now", NO_LIMIT))));
    cluster.write("b:1", "{}");
    cluster.scheduler.runFor(Duration.ofMillis(100));
    if (losesIssuer) {
      cluster.getNode(issuerNodeId).process().crash();
    }
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    tokens.forEach(
        (name, token) -> {
          ChangeFeed feed = openFeed(nodeId, name, token, NO_LIMIT);
          feed.skipPassIfCurrent();

          assertThat(feed.isFinished()).isEqualTo(name.equals("a"));
          assertThat(feed.startSkippedPass()).isEqualTo(name.equals("a"));
        });
  }

  @Test
  void feedThatStartsAfterAPurgeGetsNoRowOfAnEarlierBatch() {
    // Only the subscription sends the document to a node without a copy.
    cluster = new QueryCluster(5, 1, true);
    List<Integer> holders = cluster.getDatabase().placement().getFirst();
    int nodeId =
        IntStream.range(1, 5).filter(id -> !holders.contains(id)).findFirst().orElseThrow();
    startFollowers(nodeId, "a");
    String token = getToken(openFeed(nodeId, "b", "now", NO_LIMIT));
    cluster.network.holdMessagesUnless(
        (_, target, message) ->
            target != nodeId || !new String(message, US_ASCII).contains("b:erased"));
    cluster.write("b:erased", "{}");
    cluster.scheduler.runUntil(cluster.network::hasHeldMessages);
    cluster.purge(List.of("b:erased"));
    ChangeFeed feed = openFeed(nodeId, "b", token, NO_LIMIT);
    feed.skipPassIfCurrent();
    assertThat(feed.isFinished()).isTrue();
    Follower follower = new Follower(feed);

    cluster.network.releaseHeldMessages();
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(follower.rows).isEmpty();
    assertThat(follower.queryCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "isolation", "empty disk", "backlog"})
  void followersConvergeAfterAFaultOfThePreferredCopy(String fault) {
    int failedNodeId = cluster.getDatabase().placement().getFirst().getFirst();
    int nodeId = (failedNodeId + 1) % 3;
    List<Follower> followers = startFollowers(nodeId, "a", "b", "c");
    Map<String, Revision> revisions = new HashMap<>();
    for (int round = 0; round < 30; round++) {
      if (round == 10 && fault.equals("isolation")) {
        cluster.network.isolate(failedNodeId);
      } else if (round == 10 && !fault.equals("backlog")) {
        cluster.getNode(failedNodeId).process().crash();
      } else if (round == 20 && fault.equals("empty disk")) {
        cluster.startNode(failedNodeId, cluster.createFileSystem());
      }
      String body =
          "{\"text\":\"" + "x".repeat(round == 10 && fault.equals("backlog") ? 600_000 : 1) + "\"}";
      cluster.await(
          Futures.collectAll(
              Stream.of("a:" + round, "a:hot", "b:" + round % 7, "b:hot", "c:" + round)
                  .map(
                      id ->
                          cluster
                              .getNode(nodeId)
                              .documents()
                              .edit(
                                  cluster.getDatabase(),
                                  new Edit.Update(
                                      id.getBytes(UTF_8),
                                      revisions.get(id),
                                      QueryCluster.createContent(body)))
                              .thenAccept(
                                  result -> revisions.put(id, result.revisions().getFirst())))
                  .toList()));
      cluster.scheduler.runFor(Duration.ofMillis(round < 20 ? 7 : 500));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    Map<String, Revision> received = new HashMap<>();
    followers.stream()
        .flatMap(follower -> follower.rows.stream())
        .map(Row::document)
        .forEach(
            document ->
                received.put(
                    QueryCluster.getId(document), document.leaves().getFirst().revision()));
    assertThat(received).isEqualTo(revisions);
  }

  @Test
  void waitFailsWithoutAQuorum() {
    CompletableFuture<?> wait = openFeed(1, "b", "now", NO_LIMIT).awaitChanges();
    cluster.network.isolate(1);

    assertThat(cluster.awaitFailure(wait).getStatus()).isEqualTo(503);
  }

  /** Reads a feed continuously. */
  private final class Follower {
    final ChangeFeed feed;
    final List<Row> rows = new ArrayList<>();
    final Executor loop = cluster.scheduler.createProcess("client").createLoop();
    int queryCount;

    Follower(ChangeFeed feed) {
      this.feed = feed;
      readRows();
    }

    private void readRows() {
      queryCount += feed.isFinished() ? 0 : 1;
      (feed.isFinished()
              ? feed.awaitChanges().thenApplyAsync(feed::resume, loop)
              : feed.readBatch())
          .thenAccept(rows::addAll)
          .thenRunAsync(this::readRows, loop);
    }
  }

  /** Returns once the subscription of {@code nodeId} has started. */
  private List<Follower> startFollowers(int nodeId, String... partitions) {
    cluster.write("other:1", "{}");
    List<Follower> followers =
        Stream.of(partitions)
            .map(name -> new Follower(openFeed(nodeId, name, "now", NO_LIMIT)))
            .toList();
    cluster.scheduler.runFor(Duration.ofMillis(300));
    return followers;
  }

  private void toggleDeletion(String id, int remainingCount) {
    if (remainingCount > 0) {
      cluster
          .startWrite(
              id, remainingCount % 2 == 0 ? Content.TOMBSTONE : QueryCluster.createContent("{}"))
          .thenRun(() -> toggleDeletion(id, remainingCount - 1));
    }
  }

  private ChangeFeed openFeed(int nodeId, String partition, String since, long limit) {
    return openFeed(nodeId, new ChangeFeed.Options(since, limit, 1, true, createFilter(partition)));
  }

  private ChangeFeed openFeed(int nodeId, ChangeFeed.Options options) {
    return cluster.await(cluster.getQueries(nodeId).openChanges(cluster.getDatabase(), options));
  }

  private List<Row> readPass(ChangeFeed feed) {
    List<Row> rows = new ArrayList<>();
    while (!feed.isFinished()) {
      rows.addAll(cluster.await(feed.readBatch()));
    }
    return rows;
  }

  private static ChangeFilter createFilter(String partition) {
    return ChangeFilter.NONE.withPartition(new Partition(partition));
  }

  private static List<String> getIds(List<Row> rows) {
    return rows.stream().map(row -> QueryCluster.getId(row.document())).toList();
  }

  private static String getToken(ChangeFeed feed) {
    return new String(feed.formatToken(), US_ASCII);
  }
}
