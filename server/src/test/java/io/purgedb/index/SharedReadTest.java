package io.purgedb.index;

import static io.purgedb.index.IndexFixture.TEXT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.runtime.scheduler.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The indexes of a copy read each record once. There are more than the document cache holds. */
class SharedReadTest {
  private static final int DOCUMENT_COUNT = 6000;

  private final IndexFixture fixture = new IndexFixture(1, IndexConfig.DEFAULT);

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 1})
  void twentyBuildsNeedAtMostTwoScans(double cacheMissRate) {
    writeDocuments();
    fixture.storeDisk.setCacheMissRate(cacheMissRate);
    long singleBytes = measureReadBytes(() -> buildIndexes(2));

    long sharedBytes = measureReadBytes(() -> buildIndexes(22));

    assertThat(sharedBytes).isBetween(singleBytes / 2, singleBytes * 5 / 2);
  }

  @Test
  void backlogIsReadOnceForAllIndexes() {
    writeDocuments();
    fixture.storeDisk.setCacheMissRate(1);
    long singleBytes = measureReadBytes(() -> buildIndexes(2));
    buildIndexes(4);
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      fixture.write("later" + number, "common word" + number);
    }
    fixture.await(fixture.copy.awaitSync());

    long sharedBytes = measureReadBytes(this::waitUntilCurrent);

    assertThat(sharedBytes).isBetween(singleBytes / 2, singleBytes * 3 / 2);
    assertThat(fixture.countHits("common")).isEqualTo(2 * DOCUMENT_COUNT);
  }

  @Test
  void bulkWritesAreNotReadBack() {
    buildIndexes(4);
    fixture.storeDisk.setCacheMissRate(1);
    long startBytes = fixture.storeDisk.getReadBytes();

    for (int number = 0; number < 2048; number++) {
      WorkClass previous = WorkClass.BULK.makeCurrent();
      fixture.write("id" + number, "common word" + number);
      previous.makeCurrent();
      fixture.scheduler.runFor(Duration.ofNanos(200_000));
    }

    assertThat(fixture.getStatus(TEXT_INDEX + 3).pendingChangeCount()).isLessThan(512);
    assertThat(fixture.countHits("common")).isEqualTo(2048);
    assertThat(fixture.storeDisk.getReadBytes() - startBytes).isLessThan(2048);
  }

  @Test
  void laterBuildsWaitForTheOneThatHasStarted() {
    writeDocuments();
    fixture.storeDisk.setCacheMissRate(1);
    fixture.setDefinitions(createDefinitions(2));
    fixture.scheduler.runUntil(
        () -> fixture.getStatus(TEXT_INDEX + 1).pendingChangeCount() < DOCUMENT_COUNT / 2);

    fixture.setDefinitions(createDefinitions(4));
    fixture.scheduler.runUntil(() -> isReady(TEXT_INDEX + 1));

    assertThat(fixture.getStatus(TEXT_INDEX + 2).documentCount()).isZero();
    fixture.scheduler.runUntil(() -> isReady(TEXT_INDEX + 2) && isReady(TEXT_INDEX + 3));
  }

  /**
   * Each purge follows the read of a batch that has the document, at another step of its feeders.
   */
  @Test
  void documentThatIsPurgedAfterItsReadEntersNoIndex() {
    writeDocuments();
    fixture.setDefinitions(createDefinitions(4));
    int purgeCount = 0;
    while (!isReady(TEXT_INDEX + 3)) {
      long indexedCount = countIndexedDocuments();
      fixture.scheduler.runUntil(
          () -> countIndexedDocuments() != indexedCount || isReady(TEXT_INDEX + 3));
      long maxCount =
          LongStream.rangeClosed(1, 3)
              .map(offset -> fixture.getStatus(TEXT_INDEX + offset).documentCount())
              .max()
              .orElseThrow();
      if (purgeCount < 200 && maxCount > purgeCount) {
        fixture.purge("id" + (maxCount - 1));
        purgeCount++;
      }
    }

    waitUntilCurrent();
    long liveCount = fixture.copy.getStatistics().documentCount();
    assertThat(liveCount).isLessThan(DOCUMENT_COUNT - 20);
    for (long indexId = TEXT_INDEX; indexId < TEXT_INDEX + 4; indexId++) {
      assertThat(fixture.getStatus(indexId).documentCount()).isEqualTo(liveCount);
    }
  }

  private long countIndexedDocuments() {
    return LongStream.rangeClosed(1, 3)
        .map(offset -> fixture.getStatus(TEXT_INDEX + offset).documentCount())
        .sum();
  }

  private void writeDocuments() {
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      fixture.write("id" + number, "common word" + number);
    }
    waitUntilCurrent();
  }

  private void waitUntilCurrent() {
    fixture.scheduler.runUntil(
        () ->
            fixture.definitions.stream()
                .allMatch(index -> fixture.getStatus(index.id()).pendingChangeCount() == 0));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
  }

  private void buildIndexes(int totalCount) {
    fixture.setDefinitions(createDefinitions(totalCount));
    fixture.scheduler.runUntil(
        () -> fixture.definitions.stream().allMatch(index -> isReady(index.id())));
  }

  private boolean isReady(long indexId) {
    return fixture.getStatus(indexId).state() == IndexStatus.State.READY;
  }

  private static List<IndexDefinition> createDefinitions(int count) {
    return LongStream.range(TEXT_INDEX, TEXT_INDEX + count)
        .mapToObj(indexId -> IndexFixture.createDefinition(indexId, "*"))
        .toList();
  }

  private long measureReadBytes(Runnable action) {
    long startBytes = fixture.storeDisk.getReadBytes();
    action.run();
    return fixture.storeDisk.getReadBytes() - startBytes;
  }
}
