package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.Query;
import io.purgedb.selector.Selector;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeDocumentTest {
  @Test
  void largeArrayMatchesBeforeAndAfterItsFlushWithoutAWordTable() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(1000, 1024, 1000));
    List<String> fields = List.of("samples.[]");
    fixture.setDefinitions(List.of());
    fixture.setDefinitions(
        List.of(
            new IndexDefinition(
                IndexFixture.TEXT_INDEX, "_design/a", "a", IndexDefinition.Type.JSON, fields)));
    String body =
        "{\"samples\":"
            + IntStream.range(0, 3000).boxed().toList().toString().replace(" ", "")
            + "}";
    Query query =
        new ElementAnalyzer(fields)
            .createQuery(
                Selector.parseExact("{\"samples\":2999}".getBytes(StandardCharsets.UTF_8))
                    .getCondition());

    fixture.write("a", IndexFixture.createContent(body));
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));

    assertThat(fixture.getStatus(IndexFixture.TEXT_INDEX).heapSizeBytes())
        .isLessThan(9L * body.length());
    assertThat(fixture.await(fixture.startSearch(query, null, 9)).totalHitCount()).isEqualTo(1);
    fixture.waitUntilIdle();
    assertThat(fixture.getStatus(IndexFixture.TEXT_INDEX).segmentCount()).isEqualTo(1);
    assertThat(fixture.await(fixture.startSearch(query, null, 9)).totalHitCount()).isEqualTo(1);
  }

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
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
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
