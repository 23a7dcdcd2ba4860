package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FuzzyPhraseTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(200, 4096, 100_000));

  @Test
  void unspacedTermMatchesTheTextsWithASimilarSubstring() {
    List<String> texts = Stream.generate(() -> drawText("アイウエオ", 1, 10)).limit(500).toList();
    writeTexts(texts);
    for (int round = 0; round < 100; round++) {
      String term = drawText("アイウエオ", 3, 8);
      int maxCount = random.nextInt(1, 3);

      assertThat(fixture.countHits(term + "~" + maxCount))
          .as(term + "~" + maxCount)
          .isEqualTo(texts.stream().filter(text -> countEdits(term, text) <= maxCount).count());
    }
  }

  @Test
  void adjacentWordsShareTheEdits() {
    List<List<String>> texts = Stream.generate(() -> drawWords(3)).limit(500).toList();
    writeTexts(texts.stream().map(words -> String.join(" ", words)).toList());
    for (int round = 0; round < 100; round++) {
      List<String> term = drawWords(2);
      int maxCount = random.nextInt(1, 3);

      assertThat(fixture.countHits(String.join("-", term) + "~" + maxCount))
          .as(term + "~" + maxCount)
          .isEqualTo(
              texts.stream()
                  .filter(
                      words ->
                          IntStream.of(0, 1)
                              .anyMatch(
                                  start ->
                                      RankingModel.countEdits(term.get(0), words.get(start))
                                              + RankingModel.countEdits(
                                                  term.get(1), words.get(start + 1))
                                          <= maxCount))
                  .count());
    }
  }

  /** Returns the edit distance to the closest substring of {@code text}. */
  private static int countEdits(String term, String text) {
    int minCount = term.length();
    for (int start = 0; start < text.length(); start++) {
      for (int end = start + 1; end <= text.length(); end++) {
        minCount = Math.min(minCount, RankingModel.countEdits(term, text.substring(start, end)));
      }
    }
    return minCount;
  }

  private void writeTexts(List<String> texts) {
    for (int index = 0; index < texts.size(); index++) {
      fixture.write("id" + index, texts.get(index));
    }
  }

  private List<String> drawWords(int count) {
    return Stream.generate(() -> drawText("abc", 1, 5)).limit(count).toList();
  }

  private String drawText(String letters, int minLength, int maxLength) {
    return random
        .ints(random.nextInt(minLength, maxLength), 0, letters.length())
        .mapToObj(index -> letters.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
