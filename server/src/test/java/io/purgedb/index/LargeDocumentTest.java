package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeDocumentTest {
  @Test
  void largeDocumentMatchesBeforeAndAfterItsFlushWithoutAWordTable() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(1000, 1024, 1000));
    fixture.write("a", "former");
    fixture.write("b", "w7 other");
    assertThat(fixture.countHits("former")).isEqualTo(1);
    String text =
        IntStream.range(0, 7000)
            .mapToObj(index -> "w" + index % 6000)
            .collect(Collectors.joining(" "));
    fixture.write("a", text);
    fixture.await(fixture.manager.awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    assertThat(fixture.getStatus(IndexFixture.TEXT_INDEX).heapSizeBytes())
        .isLessThan(9L * text.length());
    for (int round = 0; round < 3; round++) {
      assertThat(fixture.countHits("w7")).isEqualTo(2);
      assertThat(fixture.countHits("w5999-w0 NOT former")).isEqualTo(1);
      assertThat(fixture.countHits("former")).isZero();
      fixture.waitUntilIdle();
      if (round == 1) {
        fixture.crash(false);
        fixture.open();
      }
    }
  }
}
