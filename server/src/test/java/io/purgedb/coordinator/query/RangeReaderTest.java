package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RangeReaderTest {
  private final QueryCluster cluster = new QueryCluster(5, 16);

  @Test
  void randomRangesMatchASortedList() {
    List<String> ids = createIds("id", 400);
    cluster.write(ids, "{}");
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 100; step++) {
      boolean isDescending = random.nextBoolean();
      boolean includesEnd = random.nextBoolean();
      List<String> ordered = isDescending ? ids.reversed() : ids;
      int start = random.nextInt(400);
      int end = random.nextInt(start, 400);
      int skipCount = random.nextInt(1 << random.nextInt(9));
      int limit = random.nextInt(1 << random.nextInt(10));
      IdRange range =
          new IdRange(
              ordered.get(start).getBytes(UTF_8),
              true,
              ordered.get(end).getBytes(UTF_8),
              includesEnd,
              isDescending,
              false);
      RangeReader reader = openRange(step % 5, range, skipCount, limit);
      assertThat(readIds(reader))
          .isEqualTo(
              ordered.subList(start, includesEnd ? end + 1 : end).stream()
                  .skip(skipCount)
                  .limit(limit)
                  .toList());
      assertThat(reader.getDocumentCount()).isEqualTo(400);
      assertThat(reader.getOffset()).isEqualTo(Math.min(400, start + skipCount));
    }
  }

  @Test
  void readsAndSkipsAcrossSeveralPages() {
    List<String> ids = createIds("id", 12_000);
    cluster.write(ids, "{}");
    assertThat(readIds(openRange(1, IdRange.ALL, 0, Long.MAX_VALUE))).isEqualTo(ids);
    assertThat(readIds(openRange(2, IdRange.ALL, 11_500, 3)))
        .isEqualTo(ids.subList(11_500, 11_503));
  }

  @Test
  void ordersByUtf8BytesAndHidesDeletedPurgedAndLocalDocuments() {
    cluster.write(List.of("😀", "\uff5e", "a", "B", "deleted", "purged", "_local/a"), "{}");
    cluster.delete("deleted");
    cluster.purge(List.of("purged"));
    assertThat(readIds(openRange(3, IdRange.ALL, 0, 10))).containsExactly("B", "a", "\uff5e", "😀");
    DatabaseSummary summary =
        cluster.await(cluster.getQueries(4).readSummary(cluster.getDatabase()));
    assertThat(summary.documentCount()).isEqualTo(4);
    assertThat(summary.deletedCount()).isEqualTo(1);
  }

  @Test
  void laterBatchOmitsDocumentsPurgedDuringTheStreamAndStillFillsTheLimit() {
    List<String> ids = createIds("id", 400);
    cluster.write(ids, "{}");
    RangeReader reader = openRange(1, IdRange.ALL, 0, 300);
    int firstCount = cluster.await(reader.readBatch()).size();
    assertThat(firstCount).isBetween(1, 200);
    cluster.purge(ids.subList(firstCount, firstCount + 50));
    assertThat(readIds(reader)).isEqualTo(ids.subList(firstCount + 50, 350));
  }

  @Test
  void largeDocumentsArriveInBoundedBatches() {
    List<String> ids = createIds("id", 30);
    String body = "{\"scan\":\"" + "x".repeat(400_000) + "\"}";
    ids.forEach(id -> cluster.write(id, body));
    RangeReader reader = openRange(1, IdRange.ALL, 0, Long.MAX_VALUE);
    List<Document> documents = new ArrayList<>();
    while (!reader.isFinished()) {
      List<Document> batch = cluster.await(reader.readBatch());
      assertThat(batch).hasSizeLessThanOrEqualTo(11);
      documents.addAll(batch);
    }
    assertThat(documents).map(QueryCluster::getId).isEqualTo(ids);
    assertThat(documents)
        .allMatch(document -> document.getWinner().content().body().length == body.length());
  }

  @Test
  void fetchKeepsOrderAndDuplicatesAndMarksUnknownIds() {
    cluster.write(List.of("a", "b"), "{}");
    cluster.delete("a");
    List<byte[]> ids =
        List.of("b", "absent", "a", "b").stream().map(id -> id.getBytes(UTF_8)).toList();
    List<Document> documents =
        cluster.await(
            cluster.getQueries(2).openFetcher(cluster.getDatabase(), false).fetchPrefix(ids));
    assertThat(documents).map(QueryCluster::getId).containsExactly("b", "", "a", "b");
    assertThat(documents.get(2).getWinner().isDeleted()).isTrue();
    assertThat(documents.get(0).getWinner().revision()).isEqualTo(cluster.revisions.get("b"));
  }

  @Test
  void streamSurvivesAPausedAndThenKilledNode() {
    List<String> ids = createIds("id", 600);
    cluster.write(ids, "{}");
    RangeReader reader = openRange(0, IdRange.ALL, 0, Long.MAX_VALUE);
    int rowCount = cluster.await(reader.readBatch()).size();
    cluster.getNode(1).process().pause();
    rowCount += cluster.await(reader.readBatch()).size();
    cluster.getNode(1).process().crash();
    assertThat(readIds(reader)).isNotEmpty().isEqualTo(ids.subList(rowCount, 600));
  }

  @Test
  void isolatedNodeAnswers503AndAfterTheHealReflectsWhatItMissed() {
    List<String> ids = createIds("id", 100);
    cluster.write(ids.subList(0, 60), "{}");
    cluster.network.isolate(4);
    cluster.purge(ids.subList(0, 30));
    cluster.write(ids.subList(60, 100), "{}");
    assertThat(cluster.awaitFailure(openRange(4, IdRange.ALL, 0, 100).readBatch()).getStatus())
        .isEqualTo(503);
    cluster.network.heal();
    assertThat(readIds(openRange(4, IdRange.ALL, 0, 100))).isEqualTo(ids.subList(30, 100));
  }

  private RangeReader openRange(int nodeId, IdRange range, long skipCount, long limit) {
    return cluster
        .getQueries(nodeId)
        .openRange(cluster.getDatabase(), range, skipCount, limit, true);
  }

  private List<String> readIds(RangeReader reader) {
    List<String> ids = new ArrayList<>();
    while (!reader.isFinished()) {
      cluster.await(reader.readBatch()).forEach(row -> ids.add(QueryCluster.getId(row)));
    }
    return ids;
  }
}
