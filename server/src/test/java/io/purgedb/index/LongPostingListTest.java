package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.segment.IndexConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongPostingListTest {
  private static final int DOCUMENT_COUNT = 60_000;
  private static final int RARE_WORD_COUNT = 20_000;

  @Test
  void phrasesAreExactWhenTheySkipWithinPagesOfBitmaps() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(2000, 1 << 20, 1000));
    SplittableRandom random = new SplittableRandom(1);
    List<String> texts = new ArrayList<>();
    for (int number = 0; number < 2500; number++) {
      StringBuilder text = new StringBuilder();
      for (int count = random.nextInt(1, 20); count > 0; count--) {
        // Each letter is half as frequent as the previous one.
        text.append((char) ('a' + Integer.numberOfTrailingZeros(random.nextInt() | 256)))
            .append(' ');
      }
      texts.add(text.toString());
      fixture.write("d" + number, texts.getLast());
    }
    fixture.scheduler.runUntil(
        () -> fixture.getStatus(IndexFixture.TEXT_INDEX).segmentCount() == 1);

    for (char first = 'a'; first <= 'i'; first++) {
      for (char second = 'a'; second <= 'i'; second++) {
        String phrase = first + " " + second;
        assertThat(fixture.countHits('"' + phrase + '"'))
            .as(phrase)
            .isEqualTo(texts.stream().filter(text -> text.contains(phrase)).count());
      }
    }
  }

  /** The rare words cover every document, and so the first and last posting of every page. */
  @Test
  void conjunctionsAreExactOnPagesOfBitmapsAndOfDifferences() {
    IndexFixture fixture = new IndexFixture(1, IndexConfig.DEFAULT);
    fixture.storeDisk.setCacheMissRate(0);
    fixture.indexDisk.setCacheMissRate(0);
    SplittableRandom random = new SplittableRandom(1);
    Map<String, Set<Integer>> documentsByWord = new TreeMap<>();
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      List<String> words = new ArrayList<>(List.of("rare" + number % RARE_WORD_COUNT));
      if (random.nextBoolean()) {
        words.add("dense");
      }
      if (random.nextInt(27) == 0) {
        words.add("sparse");
      }
      for (String word : words) {
        documentsByWord.computeIfAbsent(word, _ -> new HashSet<>()).add(number);
      }
      fixture.write("d" + number, String.join(" ", words));
    }
    fixture.scheduler.runUntil(
        () -> fixture.getStatus(IndexFixture.TEXT_INDEX).segmentCount() == 1);

    for (int index = 0; index < RARE_WORD_COUNT; index++) {
      Set<Integer> rare = documentsByWord.get("rare" + index);
      for (String word : List.of("dense", "sparse")) {
        assertThat(fixture.countHits("rare" + index + " AND " + word))
            .isEqualTo(rare.stream().filter(documentsByWord.get(word)::contains).count());
      }
    }
  }
}
