package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.index.view.ViewPage;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.script.Script;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildErasureTest {
  private static final long INDEX_ID = 9;
  private static final String MARKER = "7351982467";

  /**
   * An index that loads and analyzes its backlog on other threads needs two offloaded tasks for
   * eight batches, so it lags as long with these as a view does with 600.
   */
  private static final int OFFLOADED_DOCUMENT_COUNT = 2400;

  private static final String COUNT_FUNCTION =
      "function (keys, values, rereduce) { return rereduce ? sum(values) : values.length; }";

  @Test
  void queuedQueryOfALaggingViewOmitsNoLiveDocument() {
    checkQueuedQueries(
        createView(COUNT_FUNCTION),
        600,
        400,
        fixture -> fixture.startViewScan(INDEX_ID, 0).thenApply(ViewPage::totalRowCount));
  }

  @Test
  void queuedQueryOfALaggingTextIndexOmitsNoLiveDocument() {
    checkQueuedQueries(
        IndexFixture.DEFINITION,
        OFFLOADED_DOCUMENT_COUNT,
        2000,
        fixture ->
            fixture
                .startSearch(Query.parse("first OR second"), null, 1)
                .thenApply(SearchResult::totalHitCount));
  }

  @Test
  void queuedQueryOfALaggingJsonIndexOmitsNoLiveDocument() {
    checkQueuedQueries(
        new IndexDefinition(INDEX_ID, "_design/a", "a", IndexDefinition.Type.JSON, List.of("text")),
        OFFLOADED_DOCUMENT_COUNT,
        2000,
        fixture ->
            fixture
                .manager
                .getQueries()
                .scanOrdinals(fixture.copy, INDEX_ID, IdRange.ALL)
                .thenApply(ordinals -> (long) ordinals.length));
  }

  /** Updates live documents with an earlier purge, while queries wait for their turn to read. */
  private static void checkQueuedQueries(
      IndexDefinition index,
      int documentCount,
      int queryCount,
      Function<IndexFixture, CompletableFuture<Long>> startCount) {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(40, 0, 1000));
    fixture.setDefinitions(List.of(index));
    List<String> ids =
        IntStream.range(0, documentCount).mapToObj(number -> "visit" + number).toList();
    ids.forEach(fixture::purge);
    ids.forEach(id -> fixture.write(id, "first"));
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    delayOffloadedTasks(fixture);

    // The index is current now, but only a few of these queries read it at a time.
    List<CompletableFuture<Long>> queries =
        Stream.generate(() -> startCount.apply(fixture)).limit(queryCount).toList();
    ids.forEach(id -> fixture.write(id, "second"));
    fixture.scheduler.runUntil(() -> queries.stream().allMatch(CompletableFuture::isDone));

    assertThat(queries)
        .filteredOn(query -> !query.isCompletedExceptionally())
        .extracting(CompletableFuture::resultNow)
        .containsOnly((long) ids.size());
    assertThat(queries)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allMatch(query -> DatabaseException.hasStatus(query.exceptionNow(), 503));
    fixture.scheduler.runUntil(() -> fixture.getStatus(index.id()).pendingChangeCount() == 0);
    assertThat(fixture.await(startCount.apply(fixture))).isEqualTo(ids.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingViewErasesThePurgedRowsOfALiveDocumentByTheDeadline(boolean purgesConflict) {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(40, 0, 1000));
    fixture.setDefinitions(List.of(createView("_count")));
    byte[] id = "patient".getBytes(UTF_8);
    Revision purged = Revision.parse("1-" + "f".repeat(32));
    Edit survivor =
        new Edit.Replicate(
            id, List.of(Revision.parse("1-" + "a".repeat(32))), IndexFixture.createContent("{}"));
    fixture.edit(
        "patient",
        new Edit.Replicate(
            id, List.of(purged), IndexFixture.createContent("{\"text\":" + MARKER + "}")));
    List<String> ids = IntStream.range(0, 1500).mapToObj(index -> "visit" + index).toList();
    ids.forEach(other -> fixture.write(other, "first"));
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    assertThat(fixture.indexDisk.findFilesContaining(MARKER)).isNotEmpty();
    delayOffloadedTasks(fixture);

    ids.forEach(other -> fixture.write(other, "second"));
    if (purgesConflict) {
      fixture.edit("patient", survivor);
      fixture.edit("patient", new Edit.Purge(id, List.of(purged)));
    } else {
      fixture.purge("patient");
      fixture.write("patient", "new");
    }
    assertThat(fixture.load("patient").leaves()).hasSize(1);
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);

    assertThat(fixture.getStatus(INDEX_ID).pendingChangeCount()).isPositive();
    assertThat(fixture.indexDisk.findFilesContaining(MARKER)).isEmpty();
  }

  @Test
  void laggingViewRewritesNoSegmentWithoutAPurge() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(40, 0, 1000));
    fixture.setDefinitions(List.of(createView("_count")));
    fixture.write("patient", MARKER);
    // The segment of these is too large for a merge with those of the backlog.
    IntStream.range(0, 3300).forEach(index -> fixture.write("unchanged" + index, "first"));
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    List<Path> paths = fixture.indexDisk.findFilesContaining(MARKER);
    assertThat(paths).isNotEmpty();
    delayOffloadedTasks(fixture);

    fixture.write("patient", "second");
    IntStream.range(0, 1500).forEach(index -> fixture.write("visit" + index, "first"));
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);

    assertThat(fixture.getStatus(INDEX_ID).pendingChangeCount()).isPositive();
    assertThat(fixture.indexDisk.findFilesContaining(MARKER)).isEqualTo(paths);
  }

  @Test
  void erasesThePurgedRowsByTheDeadlineWhileAViewIsBuilt() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(40, 200, 1000));
    fixture.setDefinitions(List.of());
    fixture.write("patient", MARKER);
    for (int index = 0; index < 3000; index++) {
      fixture.write("other" + index, "none");
    }
    fixture.waitUntilIdle();
    fixture.process.setMaxOffloadDelay(Duration.ofMillis(200));
    fixture.setDefinitions(List.of(createView("_count")));
    fixture.scheduler.runUntil(() -> fixture.indexDisk.containsText(MARKER));

    fixture.purge("patient");
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);

    assertThat(fixture.getStatus(INDEX_ID).state()).isEqualTo(IndexStatus.State.BUILDING);
    assertThat(fixture.indexDisk.findFilesContaining(MARKER)).isEmpty();
  }

  private static IndexDefinition createView(String reduce) {
    ViewDefinition view =
        new ViewDefinition(
            "function (doc) { emit(1, doc.text); }", Script.NO_MODULES, reduce, true, false);
    return new IndexDefinition(
        INDEX_ID, "_design/a", "a", IndexDefinition.Type.VIEW, view.formatFields());
  }

  private static void delayOffloadedTasks(IndexFixture fixture) {
    fixture.process.setOffloadInterceptor(
        (_, task) -> fixture.scheduler.schedule(Duration.ofMillis(100).toNanos(), task));
    fixture.storeDisk.setCacheMissRate(0);
  }
}
