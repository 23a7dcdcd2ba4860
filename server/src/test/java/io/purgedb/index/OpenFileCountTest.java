package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OpenFileCountTest {
  private static final int INDEX_COUNT = 256;

  @Test
  void expectedFailureIdleIndexesDoNotEachKeepAFileOpen() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 0, 100));
    IntStream.range(0, 8).forEach(index -> fixture.write("id" + index, "text"));

    fixture.setDefinitions(
        IntStream.range(0, INDEX_COUNT)
            .mapToObj(index -> IndexFixture.createDefinition(100L + index, "*"))
            .toList());
    fixture.scheduler.runFor(Duration.ofSeconds(10));

    int openFileCount = fixture.indexDisk.getOpenHandleCount();
    KnownBugs.expectFailure("H12", () -> assertThat(openFileCount).isLessThan(INDEX_COUNT));
  }
}
