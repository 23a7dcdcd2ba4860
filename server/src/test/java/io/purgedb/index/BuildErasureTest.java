package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.script.Script;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BuildErasureTest {
  private static final long INDEX_ID = 9;
  private static final String MARKER = "7351982467";

  @Test
  void laggingIndexKeepsLiveDocumentsWithAnEarlierPurge() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(40, 0, 1000));
    List<String> ids = IntStream.range(0, 1500).mapToObj(index -> "visit" + index).toList();
    ids.forEach(fixture::purge);
    ids.forEach(id -> fixture.write(id, "first"));
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    fixture.process.setOffloadInterceptor(
        (_, task) -> fixture.scheduler.schedule(Duration.ofMillis(100).toNanos(), task));
    fixture.storeDisk.setCacheMissRate(0);

    ids.forEach(id -> fixture.write(id, "second"));
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);

    IndexStatus status = fixture.getStatus(IndexFixture.TEXT_INDEX);
    assertThat(status.pendingChangeCount()).isPositive();
    // The running batch may have removed the former states of its own documents.
    assertThat(status.documentCount())
        .isGreaterThanOrEqualTo(ids.size() - fixture.config.maxBatchDocumentCount());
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
    ViewDefinition view =
        new ViewDefinition(
            "function (doc) { emit(1, doc.text); }", Script.NO_MODULES, "_count", true, false);
    fixture.setDefinitions(
        List.of(
            new IndexDefinition(
                INDEX_ID, "_design/a", "a", IndexDefinition.Type.VIEW, view.formatFields())));
    fixture.scheduler.runUntil(() -> fixture.indexDisk.containsText(MARKER));

    fixture.purge("patient");
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);

    assertThat(fixture.getStatus(INDEX_ID).state()).isEqualTo(IndexStatus.State.BUILDING);
    assertThat(fixture.indexDisk.findFilesContaining(MARKER)).isEmpty();
  }
}
