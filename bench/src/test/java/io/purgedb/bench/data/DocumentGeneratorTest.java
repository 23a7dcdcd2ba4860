package io.purgedb.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.Character.UnicodeScript;
import java.text.Normalizer;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DocumentGeneratorTest {
  private final KeySpace keySpace = new KeySpace(DataSet.PLAIN, 3, 1500, false);
  private final DocumentGenerator generator = new DocumentGenerator(keySpace);

  @Test
  void bodiesHaveRequestedMeanSizeAndLongTail() {
    IntSummaryStatistics sizes =
        IntStream.range(0, 20_000)
            .map(slot -> generateBody(slot, 1).getBytes(UTF_8).length)
            .summaryStatistics();

    assertThat(sizes.getAverage()).isBetween(1470.0, 1530.0);
    assertThat(sizes.getMax()).isGreaterThan(15_000);
  }

  @Test
  void bodiesHaveAbout150WordsWithNonAsciiLetters() {
    String notes =
        String.join(
            " ",
            IntStream.range(0, 5_000)
                .mapToObj(slot -> JsonMapper.shared().readTree(generateBody(slot, 1)))
                .map(body -> body.get("notes").asString())
                .toList());

    assertThat(notes.split(" ", -1).length / 5_000).isBetween(140, 160);
    assertThat(notes).contains("é", "ж");
  }

  @Test
  void clinicalBodiesHaveRequestedMeanSizeAndEveryScript() {
    DocumentGenerator clinical =
        new DocumentGenerator(new KeySpace(DataSet.CLINICAL, 3, 1500, false));
    List<String> bodies =
        IntStream.range(0, 20_000)
            .mapToObj(slot -> clinical.formatBody(new DocumentId(slot, 0), 1))
            .toList();

    assertThat(
            bodies.stream().mapToInt(body -> body.getBytes(UTF_8).length).average().orElseThrow())
        .isBetween(1470.0, 1530.0);
    assertThat(
            String.join("", bodies.subList(0, 200)).chars().mapToObj(UnicodeScript::of).distinct())
        .contains(
            UnicodeScript.HAN, UnicodeScript.KATAKANA, UnicodeScript.THAI, UnicodeScript.ARABIC);
    JsonNode body = JsonMapper.shared().readTree(bodies.getFirst());
    assertThat(body.at("/name").asString()).matches("\\p{L}+ \\p{L}+-\\p{L}+");
    assertThat(body.at("/born").asString()).matches("\\d{4}-\\d\\d-\\d\\d");
    assertThat(body.at("/codes/2").asString()).matches("[A-Z]\\d\\d\\.\\d");
  }

  @Test
  void bodyDependsOnlyOnIdAndGeneration() {
    assertThat(generateBody(5, 2))
        .isEqualTo(generateBody(5, 2))
        .isNotEqualTo(generateBody(5, 3))
        .isNotEqualTo(generateBody(6, 2));
  }

  @Test
  void wordsAreDistinctAfterAccentFolding() {
    assertThat(
            IntStream.range(0, Vocabulary.WORD_COUNT)
                .mapToObj(Vocabulary::getWord)
                .map(
                    word ->
                        Normalizer.normalize(word, Normalizer.Form.NFD).replaceAll("\\p{M}", ""))
                .distinct()
                .count())
        .isEqualTo(Vocabulary.WORD_COUNT);
  }

  @Test
  void idsRoundTripWithinTheirKeySpaceOnly() {
    DocumentId id = new DocumentId(123, 10);
    String text = keySpace.formatId(id);

    assertThat(keySpace.parseId(text)).isEqualTo(id);
    assertThat(new KeySpace(DataSet.PLAIN, 4, 1500, false).parseId(text)).isNull();
    assertThat(text).isBetween(keySpace.formatLowerBound(123), keySpace.formatLowerBound(124));
  }

  private String generateBody(int slot, int generation) {
    return generator.formatBody(new DocumentId(slot, 0), generation);
  }
}
