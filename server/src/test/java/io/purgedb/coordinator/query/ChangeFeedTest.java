package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.changes.ChangeFeed.Row;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
  private record Page(List<Row> rows, String lastToken, long pendingCount) {
    List<String> getIds() {
      return rows.stream().map(row -> QueryCluster.getId(row.document())).toList();
    }
  }

  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final QueryCluster cluster = new QueryCluster(3, 16);

  @Test
  void pagesThroughAlternatingNodesAreFullAndRepeatNoRow() {
    List<String> ids = createIds("id", 200);
    cluster.write(ids, "{}");
    List<String> receivedIds = new ArrayList<>();
    String since = "0";
    for (int step = 0; receivedIds.size() < 200; step++) {
      int limit = 1 + step % 23;
      Page page = readPage(step % 3, since, limit);
      assertThat(page.rows()).hasSize(Math.min(limit, 200 - receivedIds.size()));
      receivedIds.addAll(page.getIds());
      assertThat(page.pendingCount()).isGreaterThanOrEqualTo(200 - receivedIds.size());
      since = page.lastToken();
    }
    assertThat(receivedIds).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(readPage(0, since, 1).rows()).isEmpty();
    assertThat(readPage(0, since, 1).pendingCount()).isZero();
  }

  @Test
  void tokenOfEachRowResumesExactlyAfterIt() {
    cluster.write(createIds("id", 60), "{}");
    Page all = readPage(0, "0", NO_LIMIT);
    for (int index = 0; index < 60; index++) {
      String token = new String(all.rows().get(index).token(), US_ASCII);
      assertThat(readPage(index % 3, token, NO_LIMIT).getIds())
          .containsExactlyInAnyOrderElementsOf(all.getIds().subList(index + 1, 60));
    }
  }

  @Test
  void onlyEveryNthRowHasAToken() {
    cluster.write(createIds("id", 2500), "{}");
    Page page = readPage(1, new ChangeFeed.Options("0", NO_LIMIT, 1000, false));
    assertThat(page.rows()).hasSize(2500).filteredOn(row -> row.token() != null).hasSize(2);
    assertThat(readPage(1, new String(page.rows().get(1999).token(), US_ASCII), NO_LIMIT).getIds())
        .containsExactlyInAnyOrderElementsOf(page.getIds().subList(2000, 2500));
  }

  @Test
  void showsTombstonesAndHidesPurgedAndLocalDocuments() {
    cluster.write(List.of("live", "deleted", "purged", "_local/a"), "{}");
    cluster.delete("deleted");
    cluster.purge(List.of("purged"));
    Page page = readPage(2, "0", 2);
    assertThat(page.getIds()).containsExactlyInAnyOrder("live", "deleted");
    assertThat(page.pendingCount()).isZero();
  }

  @Test
  void nowAndUpdateSequenceYieldOnlyLaterChanges() {
    cluster.write(createIds("old", 40), "{}");
    Page now = readPage(1, "now", NO_LIMIT);
    byte[] head =
        cluster.await(cluster.getQueries(2).readSummary(cluster.getDatabase())).changeToken();
    cluster.write("new", "{}");
    assertThat(now.rows()).isEmpty();
    assertThat(readPage(0, now.lastToken(), NO_LIMIT).getIds()).containsExactly("new");
    assertThat(readPage(0, new String(head, US_ASCII), NO_LIMIT).getIds()).containsExactly("new");
  }

  @Test
  void tokenAtTheHeadSurvivesItsIssuerWithoutRepeatingOldRows() {
    cluster.write(createIds("old", 100), "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    String token = readPage(1, "0", NO_LIMIT).lastToken();
    cluster.getNode(1).process().crash();
    List<String> newIds = createIds("new", 50);
    cluster.write(newIds, "{}");
    assertThat(readPage(2, token, NO_LIMIT).getIds()).containsExactlyInAnyOrderElementsOf(newIds);
  }

  @Test
  void tokenBeforeTheHeadSkipsNothingOnAnotherCopy() {
    List<String> ids = createIds("id", 300);
    cluster.write(ids, "{}");
    Page first = readPage(1, "0", 100);
    cluster.getNode(1).process().pause();
    List<String> receivedIds = new ArrayList<>(first.getIds());
    receivedIds.addAll(readPage(2, first.lastToken(), NO_LIMIT).getIds());
    assertThat(receivedIds).containsAll(ids);
  }

  @Test
  void fewRowsRepeatWhenTheIssuerStopsDuringABacklog() {
    List<String> ids = createIds("id", 4000);
    cluster.write(ids, "{}");
    List<String> receivedIds = new ArrayList<>();
    String since = "0";
    while (receivedIds.size() < 3000) {
      Page page = readPage(1, since, 100);
      receivedIds.addAll(page.getIds());
      since = page.lastToken();
    }
    cluster.getNode(1).process().crash();
    receivedIds.addAll(readPage(2, since, NO_LIMIT).getIds());
    assertThat(Set.copyOf(receivedIds)).isEqualTo(Set.copyOf(ids));
    assertThat(receivedIds.size()).isLessThan(4600);
  }

  @Test
  void descendingFeedReversesEachShardAndItsTokenResumesAtTheListedRows() {
    cluster.write(createIds("id", 1500), "{}");
    Collector<Row, ?, Map<Integer, List<String>>> idsByShard =
        Collectors.groupingBy(
            row -> row.document().key().getShardIndex(16),
            Collectors.mapping(row -> QueryCluster.getId(row.document()), Collectors.toList()));
    Page all =
        readPage(1, new ChangeFeed.Options("0", NO_LIMIT, 1, false, ChangeFilter.NONE, true));
    assertThat(all.rows().reversed().stream().collect(idsByShard))
        .isEqualTo(readPage(1, "0", NO_LIMIT).rows().stream().collect(idsByShard));
    Page latest = readPage(1, new ChangeFeed.Options("0", 3, 1, false, ChangeFilter.NONE, true));
    assertThat(readPage(1, latest.lastToken(), NO_LIMIT).getIds())
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(latest.getIds());
  }

  @Test
  void descendingFeedListsDocumentsThatAreUpdatedMeanwhile() {
    List<String> ids = createIds("id", 2500);
    cluster.write(ids, "{}");
    ChangeFeed feed =
        openFeed(1, new ChangeFeed.Options("0", NO_LIMIT, 1, false, ChangeFilter.NONE, true));
    List<Row> rows = new ArrayList<>();
    for (int step = 0; !feed.isFinished(); step++) {
      assertThat(step).as("batches of the feed").isLessThan(10);
      rows.addAll(cluster.await(feed.readBatch()));
      cluster.write(ids, "{\"step\":" + step + "}");
    }
    assertThat(Set.copyOf(new Page(rows, "", 0).getIds())).hasSameSizeAs(ids);
    assertThat(readPage(1, new String(feed.formatToken(), US_ASCII), NO_LIMIT).rows())
        .hasSameSizeAs(ids);
  }

  @Test
  void descendingTokenResumesAtTheListedRowsOnAnotherCopy() {
    cluster.write(createIds("id", 200), "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    Page latest = readPage(1, new ChangeFeed.Options("0", 4, 1, false, ChangeFilter.NONE, true));
    cluster.getNode(1).process().crash();
    assertThat(readPage(2, latest.lastToken(), NO_LIMIT).getIds())
        .containsAll(latest.getIds())
        .hasSizeLessThan(100);
  }

  @Test
  void purgeTokenDoesNotRepeatAfterAReboot() {
    List<String> ids = createIds("id", 101);
    cluster.write(ids, "{}");
    List<String> tokens = new ArrayList<>(List.of(readPurgeToken(1)));
    for (String id : ids.subList(1, 101)) {
      cluster.purge(List.of(id));
      tokens.add(readPurgeToken(1));
    }
    SimulatedFileSystem fileSystem = cluster.getNode(1).fileSystem();
    cluster.getNode(1).process().crash();
    fileSystem.losePower();
    cluster.startNode(1, fileSystem);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    cluster.purge(ids.subList(0, 1));
    tokens.add(readPurgeToken(1));
    assertThat(tokens).doesNotHaveDuplicates();
    cluster.write("other", "{}");
    assertThat(readPurgeToken(1)).isEqualTo(tokens.getLast());
  }

  @Test
  void tokenSkipsNothingAfterItsIssuerReturnsWithAnOldDisk() {
    cluster.write(createIds("a", 50), "{}");
    SimulatedFileSystem fileSystem = cluster.getNode(1).fileSystem();
    SimulatedFileSystem.Snapshot oldDisk = fileSystem.createSnapshot();
    for (int step = 0; step < 5; step++) {
      cluster.write(createIds("b", 50), "{\"step\":" + step + "}");
    }
    String token = readPage(1, "0", NO_LIMIT).lastToken();
    cluster.getNode(1).process().crash();
    fileSystem.crashProcess();
    fileSystem.restore(oldDisk);
    List<String> newIds = createIds("c", 50);
    cluster.write(newIds, "{}");
    cluster.startNode(1, fileSystem);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(readPage(1, token, NO_LIMIT).getIds()).containsAll(newIds);
  }

  @Test
  void documentUpdatedDuringTheStreamIsNotMissedAndAPurgedOneIsNotEmitted() {
    List<String> ids = createIds("id", 1500);
    cluster.write(ids, "{}");
    ChangeFeed feed = openFeed(1, new ChangeFeed.Options("0", NO_LIMIT, 100, false));
    List<String> unreadIds = new ArrayList<>(ids);
    cluster
        .await(feed.readBatch())
        .forEach(row -> unreadIds.remove(QueryCluster.getId(row.document())));
    cluster.purge(unreadIds.subList(0, 20));
    cluster.write(unreadIds.subList(20, 40), "{\"updated\":true}");
    assertThat(readRows(feed).getIds())
        .containsExactlyInAnyOrderElementsOf(unreadIds.subList(20, unreadIds.size()));
  }

  @Test
  void responseByteLimitLosesNoRow() {
    List<String> ids = createIds("id", 24);
    ids.forEach(id -> cluster.write(id, "{\"scan\":\"" + "x".repeat(400_000) + "\"}"));
    ChangeFeed feed = openFeed(1, new ChangeFeed.Options("0", NO_LIMIT, 1, true));
    List<Row> rows = new ArrayList<>(cluster.await(feed.readBatch()));
    assertThat(rows).hasSizeBetween(1, 6);
    rows.addAll(readRows(feed).rows());
    assertThat(new Page(rows, "", 0).getIds()).containsExactlyInAnyOrderElementsOf(ids);
  }

  private String readPurgeToken(int nodeId) {
    return cluster
        .await(cluster.getQueries(nodeId).readSummary(cluster.getDatabase()))
        .purgeToken();
  }

  private Page readPage(int nodeId, String since, long limit) {
    return readPage(nodeId, new ChangeFeed.Options(since, limit, 1, false));
  }

  private Page readPage(int nodeId, ChangeFeed.Options options) {
    return readRows(openFeed(nodeId, options));
  }

  private ChangeFeed openFeed(int nodeId, ChangeFeed.Options options) {
    return cluster.await(cluster.getQueries(nodeId).openChanges(cluster.getDatabase(), options));
  }

  private Page readRows(ChangeFeed feed) {
    List<Row> rows = new ArrayList<>();
    while (!feed.isFinished()) {
      rows.addAll(cluster.await(feed.readBatch()));
    }
    return new Page(rows, new String(feed.formatToken(), US_ASCII), feed.getPendingCount());
  }
}
