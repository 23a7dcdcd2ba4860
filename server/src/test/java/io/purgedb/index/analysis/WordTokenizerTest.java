package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WordTokenizerTest {
  private static final int[] CODE_POINTS =
      "abcxyzAZ09   .@[`{_\"\\äÄßжЖµİ×\u0301漢ア😀".codePoints().toArray();

  /** An escaped character always takes the general path. */
  @Test
  void literalAndEscapedTextHaveTheSameWords() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 10_000; round++) {
      StringBuilder text = new StringBuilder();
      int alphabetSize = random.nextInt(1, CODE_POINTS.length + 1);
      for (int count = random.nextInt(200); count > 0; count--) {
        text.appendCodePoint(
            random.nextInt(30) == 0
                ? random.nextInt(' ', 0x900)
                : CODE_POINTS[random.nextInt(alphabetSize)]);
      }
      String escaped =
          text.chars()
              .mapToObj(unit -> "\\u" + HexFormat.of().toHexDigits((char) unit))
              .collect(Collectors.joining());
      String literal = new String(JsonStrings.encodeContent(text.toString()), UTF_8);
      String suffix = ",\"next\":12345678901234567890}".substring(0, random.nextInt(29));

      assertThat(listWords(literal + suffix, random.nextInt(1, 40)))
          .as(literal)
          .isEqualTo(listWords(escaped + '"', Integer.MAX_VALUE));
    }
  }

  @Test
  void canonicalEquivalentsHaveTheSameWords() {
    List<String> contexts =
        List.of("%s", "a%sb", "漢%s\u0323", " %s\u0301 x", "x".repeat(253) + "%sx");
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      String character = Character.toString(codePoint);
      if (Normalizer.isNormalized(character, Normalizer.Form.NFD)) {
        continue;
      }
      for (String context : contexts) {
        String text = context.formatted(character) + '"';
        assertThat(listWords(text, 100))
            .as("U+%X in %s", codePoint, context)
            .isEqualTo(listWords(Normalizer.normalize(text, Normalizer.Form.NFD), 100))
            .isEqualTo(listWords(Normalizer.normalize(text, Normalizer.Form.NFC), 100));
      }
    }
    assertThat(listWords("か\u3099\"", 100)).doesNotContainAnyElementsOf(listWords("か\"", 100));
  }

  private static List<String> listWords(String content, int termLimit) {
    byte[] json = content.getBytes(UTF_8);
    List<String> words = new ArrayList<>();
    for (int offset = 0; json[offset] != '"'; ) {
      TermList terms = new TermList();
      offset = WordTokenizer.tokenizeWords(json, offset, 7, terms, termLimit);
      assertThat(terms.count).isLessThanOrEqualTo(termLimit);
      terms.expandWords();
      for (int index = 0; index < terms.count; index++) {
        words.add(
            new String(terms.content.bytes, terms.getOffset(index), terms.getLength(index), UTF_8));
      }
    }
    return words;
  }
}
