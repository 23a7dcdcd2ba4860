package io.purgedb.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.text.Normalizer;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class DocumentGeneratorTest {
  private final KeySpace keySpace = new KeySpace(3, 1500);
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
    assertThat(new KeySpace(4, 1500).parseId(text)).isNull();
    assertThat(text).isBetween(keySpace.formatLowerBound(123), keySpace.formatLowerBound(124));
  }

  private String generateBody(int slot, int generation) {
    ByteBuf body = Unpooled.buffer();
    generator.writeBody(body, new DocumentId(slot, 0), generation);
    return body.toString(UTF_8);
  }
}
