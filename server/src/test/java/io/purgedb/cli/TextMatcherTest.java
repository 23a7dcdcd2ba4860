package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TextMatcherTest {
  @Test
  void findsTextsAsStoredAndInJsonEscapes() {
    String stored = "Zo\\u00EB \\ud83d\\ude00 a\\/b \\\"$1\\\" \\x \\u12 \\ud800";
    List<String> patterns = List.of("Zoë 😀", "", "a/b \"$1\"", "\\u00EB", "absent", "a/b", "a/b");

    assertThat(findPatterns(patterns.stream().map(TextMatcherTest::encodeText).toList(), stored))
        .containsExactly(0, 2, 3, 5, 6);
  }

  @Test
  void agreesWithASearchForEachPatternInBinaryData() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] bytes = new byte[70_000];
    random.nextBytes(bytes);
    String text = new String(bytes, ISO_8859_1).replace('\\', '\0');
    List<String> patterns =
        IntStream.range(0, 3000)
            .mapToObj(
                index ->
                    text.substring(index, index + (index == 0 ? 60_000 : 1 + random.nextInt(9)))
                        + (index % 2 == 0 ? "" : "x"))
            .toList();

    assertThat(findPatterns(patterns, text))
        .containsExactly(
            IntStream.range(0, patterns.size())
                .filter(index -> text.contains(patterns.get(index)))
                .toArray());
  }

  private static int[] findPatterns(List<String> patterns, String text) {
    BitSet matches = new BitSet();
    new TextMatcher(patterns).findPatterns(text, matches);
    return matches.stream().toArray();
  }

  private static String encodeText(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }
}
