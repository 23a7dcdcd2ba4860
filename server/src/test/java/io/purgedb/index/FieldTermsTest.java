package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.model.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fuzzy terms in a field with few of the words of one segment. The searches are offloaded. */
class FieldTermsTest {
  private static final int DOCUMENT_COUNT = 300;
  private static final TextAnalyzer ANALYZER = new TextAnalyzer(IndexFixture.DEFINITION);

  private final SplittableRandom random = new SplittableRandom(1);
  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(DOCUMENT_COUNT, 4096, 100_000, 4 << 20));
  private final List<Document> documents = new ArrayList<>();

  @BeforeEach
  void writeSegment() {
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      String note = Stream.generate(this::drawWord).limit(20).collect(Collectors.joining(" "));
      String body =
          "{'name':{'given':'%s','family':'%s'},'note':'%s'}"
              .formatted(drawWord(), drawWord(), note);
      fixture.write("id" + number, IndexFixture.createContent(body.replace('\'', '"')));
      documents.add(fixture.load("id" + number));
    }
    fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    fixture.waitUntilIdle();
    fixture.indexDisk.setCacheMissRate(1);
  }

  private String drawWord() {
    StringBuilder word = new StringBuilder();
    for (int length = random.nextInt(3, 7); length > 0; length--) {
      word.append("abcdeжя".charAt(random.nextInt(7)));
    }
    return word.toString();
  }

  @Test
  void matchesEqualThoseOfEachDocumentBeforeAndAfterTheTermsAreCached() {
    List<String> fields = List.of("name.family:", "name.given:", "name:", "note:", "absent:", "");
    for (int round = 0; round < 120; round++) {
      String query = fields.get(round % fields.size()) + drawWord() + "~" + random.nextInt(1, 3);
      long expectedCount =
          documents.stream()
              .filter(document -> IndexFixture.matchesDocument(ANALYZER, query, document))
              .count();
      assertThat(fixture.countHits(query)).as(query).isEqualTo(expectedCount);
    }
  }

  @Test
  void cachedTermsReplaceTheDictionaryUntilAnErasurePassDropsThem() {
    for (int count = 0; count < 20; count++) {
      fixture.countHits("name.family:" + drawWord() + "~1");
    }
    long readBytes = fixture.indexDisk.getReadBytes();

    assertThat(fixture.countHits("name.family:abcdeabcde~2")).isZero();
    assertThat(fixture.indexDisk.getReadBytes()).isEqualTo(readBytes);

    fixture.purge("id7");
    fixture.await(fixture.compactIndexes());
    assertThat(fixture.manager.getCacheSizeBytes()).isZero();
  }
}
