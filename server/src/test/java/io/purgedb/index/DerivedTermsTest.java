package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.LanguageOptions;
import io.purgedb.cluster.LanguageOptions.PathAnalyzer;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stems and phonetic codes are patient text, which erasure and audits must reach. */
class DerivedTermsTest {
  private static final long INDEX_ID = IndexFixture.TEXT_INDEX;
  private static final IndexDefinition INDEX =
      IndexFixture.createDefinition(INDEX_ID, "*")
          .withLanguage(
              new LanguageOptions(
                  "english", List.of(new PathAnalyzer("name", "phonetic")), List.of()));

  /** The parts of the stem and the code that follow any prefix shared with another term. */
  private static final List<String> DERIVED_TEXTS = List.of("ebrotomi", "RTMPRKR");

  /** The longer document exceeds a chunk of terms in each field, and takes a document buffer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void auditsAndErasesThem(int fillerCount) {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 200, 1000));
    fixture.setDefinitions(List.of());
    fixture.setDefinitions(List.of(INDEX));
    String filler = "filler ".repeat(fillerCount);
    String body = "{\"name\":[\"%s Wurtemberger\",\"7 Ann\"],\"note\":\"%s vertebrotomies\"}";
    fixture.write("patient", IndexFixture.createContent(body.formatted(filler, filler)));
    for (int number = 0; number < 20; number++) {
      fixture.write("other" + number, "none");
    }
    fixture.waitUntilIdle();
    fixture.await(fixture.compactIndexes());
    assertThat(countHits(fixture, "name:Wuerttemburger AND vertebrotomy")).isEqualTo(1);
    assertThat(DERIVED_TEXTS).allMatch(fixture.indexDisk::containsText);
    assertThat(fixture.countAuditDifferences(INDEX_ID, List.of(fixture.load("patient")))).isZero();
    assertThat(
            fixture.countAuditDifferences(
                INDEX_ID,
                List.of(
                    IndexFixture.replaceContent(
                        fixture.load("patient"),
                        body.formatted(filler, filler).replace("Ann", "Bob")))))
        .isEqualTo(1);

    fixture.purge("patient");

    assertThat(countHits(fixture, "name:Wuerttemburger OR vertebrotomy")).isZero();
    fixture.scheduler.runFor(IndexFixture.ERASURE_DEADLINE);
    assertThat(DERIVED_TEXTS).noneMatch(fixture.indexDisk::containsText);
  }

  private static long countHits(IndexFixture fixture, String text) {
    Query query = Query.parse(text, new TextAnalyzer(INDEX));
    return fixture.await(fixture.startSearch(query, null, 1)).totalHitCount();
  }
}
