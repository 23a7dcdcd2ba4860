package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewIndexTest {
  private static final long INDEX_ID = 9;
  private static final String MAP =
      "function (doc) { for (var row = 0; row < doc.count; row++) emit([doc.number % 5, row], doc.number); }";

  private record Body(long number, int count) {}

  private final Map<String, Body> bodiesById = new TreeMap<>();
  private IndexFixture fixture;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | 8 | _sum",
        "2 | 300 | _sum",
        "3 | 40 | function (keys, values) { return sum(values); }"
      })
  void matchesAModelThroughFlushesMergesAndCrashes(long seed, int bufferCount, String reduce) {
    openFixture(seed, bufferCount, reduce);
    Random random = new Random(seed);
    for (int step = 0; step < 1200; step++) {
      String id = "d" + random.nextInt(150);
      if (random.nextInt(6) == 0) {
        fixture.purge(id);
        bodiesById.remove(id);
      } else {
        writeDocument(id, random.nextInt(1000), random.nextInt(7));
      }
      if (step % 170 == 169) {
        fixture.await(fixture.copy.awaitSync());
        fixture.crash(random.nextBoolean());
        fixture.open();
      } else if (step % 410 == 409) {
        fixture.await(fixture.compactIndexes());
      } else if (step % 12 == 0) {
        fixture.scheduler.runFor(IndexFixture.COMMIT_INTERVAL);
        assertMatchesModel();
      }
    }
    IndexAudit audit =
        fixture.await(fixture.manager.getQueries().startAudit(fixture.copy, INDEX_ID, 0, 1000, 0));
    for (String id : bodiesById.keySet()) {
      fixture.await(
          audit.checkDocuments(
              fixture.copy.findOrdinal(IndexFixture.toKey(id)), List.of(fixture.load(id))));
    }
    assertThat(audit.getDifferenceCount() + audit.getChangedCount()).isZero();
  }

  @Test
  void erasesEveryRowOfAPurgedDocumentByTheDeadline() {
    openFixture(1, 4, "_sum");
    writeDocument("patient", 7351982467L, 9);
    writeDocument("other", 1, 9);
    fixture.waitUntilIdle();
    assertThat(fixture.indexDisk.findFilesContaining("7351982467")).isNotEmpty();

    fixture.purge("patient");
    bodiesById.remove("patient");
    assertMatchesModel();
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    fixture.crash(true);

    assertThat(fixture.indexDisk.findFilesContaining("7351982467")).isEmpty();
  }

  @Test
  void failsQueriesButNotErasureUntilTheAbortedDocumentsAreGone() {
    openFixture(1, 4, "_sum");
    writeDocument("first", 1, 10_001);
    writeDocument("second", 1, 10_001);
    writeDocument("skipped", 1, 1);
    assertThatThrownBy(() -> scanView(0))
        .hasMessageContaining("`first`")
        .hasMessageContaining("10000 rows");

    for (String id : List.of("first", "second")) {
      fixture.purge(id);
      bodiesById.remove(id);
      fixture.await(fixture.compactIndexes());
    }

    assertThatThrownBy(() -> scanView(0)).hasMessageContaining("rebuilt");
    fixture.waitUntilIdle();
    assertMatchesModel();
  }

  @Test
  void auditFindsNoDifferenceInAFailedOrSkippedDocument() {
    openFixture(1, 4, "_sum");
    writeDocument("mapped", 1, 1);
    for (String id : List.of("first", "second", "skipped")) {
      writeDocument(id, 1, 10_001);
    }
    IndexAudit audit =
        fixture.await(fixture.manager.getQueries().startAudit(fixture.copy, INDEX_ID, 0, 1000, 0));

    for (String id : List.of("skipped", "first", "second", "mapped")) {
      fixture.await(
          audit.checkDocuments(
              fixture.copy.findOrdinal(IndexFixture.toKey(id)), List.of(fixture.load(id))));
    }
    assertThat(audit.getDifferenceCount() + audit.getChangedCount()).isZero();

    DocumentKey key = IndexFixture.toKey("first");
    fixture.await(
        audit.checkDocuments(fixture.copy.findOrdinal(key), List.of(Document.createAbsent(key))));
    assertThat(audit.getDifferenceCount()).isOne();
  }

  @Test
  void repeatedFailuresOfOneDocumentCauseNoRebuild() {
    openFixture(1, 4, "_sum");
    for (int number = 0; number < 3; number++) {
      writeDocument("a", number, 10_001);
      assertThatThrownBy(() -> scanView(0)).hasMessageContaining("`a`");
    }
    writeDocument("a", 1, 1);

    assertMatchesModel();
  }

  @Test
  void rowsWithEqualLongKeysTakeLittleHeap() {
    fixture = new IndexFixture(1, IndexFixture.createConfig(40, 200, 1000));
    String map =
        "function (doc) { for (var row = 0; row < 20; row++) emit(['x'.repeat(2000), row], doc.number); }";
    ViewDefinition view = new ViewDefinition(map, Script.NO_MODULES, "_sum", true, false);
    fixture.setDefinitions(
        List.of(
            new IndexDefinition(
                INDEX_ID, "_design/a", "a", IndexDefinition.Type.VIEW, view.formatFields())));
    for (int number = 0; number < 100; number++) {
      writeDocument("d" + number, number, 0);
    }
    assertThat(scanView(0)).singleElement().asString().endsWith(" 99000");

    fixture.await(fixture.compactIndexes());
    fixture.waitUntilIdle();

    assertThat(fixture.getStatus(INDEX_ID).heapSizeBytes()).isLessThan(2000 * 100);
    assertThat(scanView(2)).hasSize(20).allMatch(row -> row.endsWith(" 4950"));
  }

  @Test
  void purgedDocumentCountsAsNoFailure() {
    openFixture(1, 4, "_sum");
    for (String id : List.of("first", "second")) {
      writeDocument(id, 1, 10_001);
      assertThatThrownBy(() -> scanView(0)).hasMessageContaining("`" + id + "`");
      fixture.purge(id);
      bodiesById.remove(id);
    }
    writeDocument("mapped", 1, 1);

    assertMatchesModel();
  }

  private void openFixture(long seed, int bufferCount, String reduce) {
    fixture = new IndexFixture(seed, IndexFixture.createConfig(bufferCount, 200, 1000));
    ViewDefinition view = new ViewDefinition(MAP, Script.NO_MODULES, reduce, true, false);
    fixture.setDefinitions(
        List.of(
            new IndexDefinition(
                INDEX_ID, "_design/a", "a", IndexDefinition.Type.VIEW, view.formatFields())));
  }

  private void writeDocument(String id, long number, int count) {
    fixture.write(
        id, IndexFixture.createContent("{\"number\":%d,\"count\":%d}".formatted(number, count)));
    bodiesById.put(id, new Body(number, count));
  }

  private void assertMatchesModel() {
    List<String> rows = new ArrayList<>();
    Map<String, Long> sums = new TreeMap<>();
    bodiesById.forEach(
        (id, body) -> {
          for (int row = 0; row < body.count; row++) {
            rows.add("[%d,%d] %s %d".formatted(body.number % 5, row, id, body.number));
            sums.merge("[" + body.number % 5 + "]", body.number, Long::sum);
          }
        });
    assertThat(scanView(ViewRequest.NO_REDUCTION)).isEqualTo(rows.stream().sorted().toList());
    assertThat(scanView(1))
        .isEqualTo(
            sums.entrySet().stream().map(sum -> sum.getKey() + "  " + sum.getValue()).toList());
  }

  private List<String> scanView(int groupLevel) {
    return fixture.await(fixture.startViewScan(INDEX_ID, groupLevel)).rows().stream()
        .map(
            row ->
                String.join(
                    " ",
                    new String(row.key(), UTF_8),
                    new String(row.id(), UTF_8),
                    new String(row.value(), UTF_8)))
        .toList();
  }
}
