package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class OpenFileCountTest {
  private static final int INDEX_COUNT = 256;

  @Test
  void idleIndexesDoNotEachKeepAFileOpen() {
    IndexFixture fixture = createManyIndexes();

    assertThat(fixture.indexDisk.getOpenHandleCount()).isLessThan(INDEX_COUNT);
    assertThat(fixture.countHits("text")).isEqualTo(8);

    fixture.purge("id3");
    fixture.scheduler.await(fixture.compactIndexes());
    assertThat(fixture.countHits("text")).isEqualTo(7);
    assertThat(fixture.indexDisk.getOpenHandleCount()).isLessThan(INDEX_COUNT);
  }

  @Test
  void reopenAtTheDescriptorLimitRebuildsNoIndex() {
    IndexFixture fixture = createManyIndexes();
    long writtenBytes = fixture.indexDisk.getWrittenBytes();

    fixture.indexDisk.setMaxOpenHandleCount(0);
    assertThatThrownBy(() -> fixture.countHits("text")).isInstanceOf(DatabaseException.class);
    fixture.indexDisk.setMaxOpenHandleCount(Integer.MAX_VALUE);
    fixture.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(fixture.countHits("text")).isEqualTo(8);
    assertThat(fixture.indexDisk.getWrittenBytes()).isEqualTo(writtenBytes);
  }

  /** The default index is built first, so the cache has closed its files. */
  private static IndexFixture createManyIndexes() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 0, 100));
    IntStream.range(0, 8).forEach(index -> fixture.write("id" + index, "text"));

    fixture.waitUntilIdle();

    fixture.setDefinitions(
        Stream.concat(
                Stream.of(IndexFixture.DEFINITION),
                IntStream.range(0, INDEX_COUNT)
                    .mapToObj(index -> IndexFixture.createDefinition(100L + index, "*")))
            .toList());
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    return fixture;
  }
}
