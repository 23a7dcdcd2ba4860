package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random documents and queries, and their BM25 scores computed from the words themselves. */
public final class RankingModel {
  /** The words of the fields {@code title} and {@code note}, and the number {@code age}. */
  public record Entry(String id, List<List<String>> fields, int age) {
    public String createBody() {
      return "{\"title\":\"%s\",\"age\":%d,\"note\":\"%s\"}"
          .formatted(String.join(" ", fields.get(0)), age, String.join(" ", fields.get(1)));
    }

    /** The term of a partition takes one position. */
    int getLength() {
      return roundLength(fields.get(0).size() + fields.get(1).size() + (id.contains(":") ? 1 : 0));
    }

    int countOccurrences(List<String> phrase) {
      int count = 0;
      for (List<String> words : fields) {
        count +=
            phrase.stream()
                .mapToInt(word -> Collections.frequency(words, word))
                .min()
                .orElseThrow();
      }
      return count;
    }

    boolean hasPhrase(List<String> phrase) {
      return fields.stream().anyMatch(words -> Collections.indexOfSubList(words, phrase) >= 0);
    }
  }

  /** A conjunction or disjunction of phrases, for the documents up to {@code maxAge}. */
  public record Search(List<List<String>> phrases, boolean needsAll, int maxAge) {
    public String createText() {
      String text =
          phrases.stream()
              .map(phrase -> "\"" + String.join(" ", phrase) + "\"")
              .collect(Collectors.joining(needsAll ? " AND " : " OR "));
      return maxAge == Integer.MAX_VALUE ? text : "(" + text + ") AND age:[* TO " + maxAge + "]";
    }
  }

  private final SplittableRandom random;

  public RankingModel(SplittableRandom random) {
    this.random = random;
  }

  private static int roundLength(long length) {
    return (int) (length & -Math.max(1, Long.highestOneBit(length) >> 4));
  }

  public Entry drawEntry(String id) {
    int length = random.nextInt(random.nextInt(20) == 0 ? 700 : 30);
    return new Entry(
        id, List.of(drawWords(random.nextInt(3)), drawWords(length)), random.nextInt(-20, 100));
  }

  public Search drawSearch() {
    return new Search(
        Stream.generate(() -> drawWords(random.nextInt(3) > 0 ? 1 : random.nextInt(2, 4)))
            .limit(random.nextInt(1, 4))
            .toList(),
        random.nextBoolean(),
        random.nextInt(4) == 0 ? random.nextInt(100) : Integer.MAX_VALUE);
  }

  private List<String> drawWords(int count) {
    return random
        .doubles(count)
        .mapToObj(value -> "w" + (int) Math.pow(500, value * value))
        .toList();
  }

  /** Returns the score of each match by its id. */
  public static Map<String, Double> computeScores(Search search, Collection<Entry> entries) {
    double averageLength =
        roundLength(
            Math.max(
                1, Math.round(entries.stream().mapToInt(Entry::getLength).average().orElse(1))));
    Map<String, Double> scores = new HashMap<>();
    for (List<String> phrase : search.phrases) {
      long count = entries.stream().filter(entry -> entry.countOccurrences(phrase) > 0).count();
      double weight = Math.log(1 + (entries.size() - count + 0.5) / (count + 0.5));
      for (Entry entry : entries) {
        if (entry.age <= search.maxAge
            && entry.hasPhrase(phrase)
            && (!search.needsAll || search.phrases.stream().allMatch(entry::hasPhrase))) {
          int frequency = Math.min(255, entry.countOccurrences(phrase));
          double saturation = 1.2 * (0.25 + 0.75 * entry.getLength() / averageLength);
          scores.merge(entry.id, weight * frequency / (frequency + saturation), Double::sum);
        }
      }
    }
    return scores;
  }

  /** Checks that {@code hits}, in their order, are the {@code limit} best of {@code expected}. */
  public static void verifyHits(Map<String, Double> hits, Map<String, Double> expected, int limit) {
    List<Double> best =
        expected.values().stream().sorted(Comparator.reverseOrder()).limit(limit).toList();
    assertThat(hits).hasSameSizeAs(best);
    Iterator<Double> nextBest = best.iterator();
    hits.forEach(
        (id, score) -> {
          assertThat(score / expected.getOrDefault(id, 0.0)).isBetween(0.99999, 1.00001);
          assertThat(score / nextBest.next()).isBetween(0.99999, 1.00001);
        });
  }

  /** Counts insertions, deletions, replacements and swaps of adjacent characters. */
  public static int countEdits(String first, String second) {
    int[][] counts = new int[first.length() + 1][second.length() + 1];
    for (int row = 0; row <= first.length(); row++) {
      for (int column = 0; column <= second.length(); column++) {
        int count = row + column;
        if (row > 0 && column > 0) {
          count = 1 + Math.min(counts[row - 1][column], counts[row][column - 1]);
          boolean isEqual = first.charAt(row - 1) == second.charAt(column - 1);
          count = Math.min(count, counts[row - 1][column - 1] + (isEqual ? 0 : 1));
        }
        if (row > 1
            && column > 1
            && first.charAt(row - 1) == second.charAt(column - 2)
            && first.charAt(row - 2) == second.charAt(column - 1)) {
          count = Math.min(count, counts[row - 2][column - 2] + 1);
        }
        counts[row][column] = count;
      }
    }
    return counts[first.length()][second.length()];
  }
}
