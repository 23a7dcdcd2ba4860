package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One segment whose dictionary and lists are in the cache. */
class SearchCacheTest {
  private static final int DOCUMENT_COUNT = 600;

  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(DOCUMENT_COUNT, 4096, 100_000, 1 << 20));

  @BeforeEach
  void fillCache() {
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      fixture.write("id" + number, number == 7 ? "aaronson chest pain" : "chest pain");
    }
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    fixture.waitUntilIdle();
    for (int count = 0; count < 2; count++) {
      assertCounts(1, DOCUMENT_COUNT);
    }
    assertThat(fixture.manager.getCacheSizeBytes()).isPositive();
  }

  private void assertCounts(int nameCount, int phraseCount) {
    assertThat(fixture.countHits("aaronson")).isEqualTo(nameCount);
    assertThat(fixture.countHits("chest-pain")).isEqualTo(phraseCount);
  }

  @Test
  void repeatedSearchReadsNoFile() {
    long readBytes = fixture.indexDisk.getReadBytes();

    assertCounts(1, DOCUMENT_COUNT);

    assertThat(fixture.indexDisk.getReadBytes()).isEqualTo(readBytes);
  }

  @Test
  void cachedListsOmitAPurgedDocumentAndTheErasurePassDropsThem() {
    fixture.purge("id7");
    assertCounts(0, DOCUMENT_COUNT - 1);

    fixture.await(fixture.compactIndexes());

    assertThat(fixture.manager.getCacheSizeBytes()).isZero();
    assertCounts(0, DOCUMENT_COUNT - 1);
  }

  @Test
  void droppedIndexLeavesNothingInTheCache() {
    fixture.setDefinitions(List.of());
    fixture.waitUntilIdle();

    assertThat(fixture.manager.getCacheSizeBytes()).isZero();
  }
}
