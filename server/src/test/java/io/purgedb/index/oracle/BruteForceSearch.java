package io.purgedb.index.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Evaluates a query by reading every word of every document. It shares no code with the engine. */
final class BruteForceSearch {
  private static final int MAX_FREQUENCY = 255;

  /** The statistics of BM25, with one weight for each scored clause. */
  record Weights(int averageLength, double[] inverseFrequencies) {}

  /**
   * A matching document. Those with equal {@code length} and {@code frequencies} have exactly the
   * same score.
   */
  record Match(Corpus.Entry entry, int length, int[] frequencies, double score) {}

  /**
   * The result of a text clause, by the index of each document.
   *
   * @param frequencies 0 for a document that does not match
   * @param documentFrequency the number of documents that have all its words in one field
   */
  private record Occurrences(int[] frequencies, int documentFrequency) {}

  private final List<Corpus.Entry> entries;
  private final IdentityHashMap<Expression, Occurrences> occurrences = new IdentityHashMap<>();
  private final List<Occurrences> scoredClauses = new ArrayList<>();
  private final List<Double> boosts = new ArrayList<>();
  private final Expression query;

  BruteForceSearch(Expression query, List<Corpus.Entry> entries) {
    this.query = query;
    this.entries = entries;
    scanClauses(query, true, 1);
  }

  private void scanClauses(Expression expression, boolean isScored, double boost) {
    switch (expression) {
      case Expression.Text text -> addClause(text, findOccurrences(text), isScored, boost);
      case Expression.Proximity proximity -> {
        scanClauses(proximity.exact(), isScored, boost);
        addClause(proximity, findNearOccurrences(proximity), isScored, boost);
      }
      case Expression.Boost(Expression operand, double factor) ->
          scanClauses(operand, isScored, boost * factor);
      case Expression.Fuzzy fuzzy ->
          fuzzy.distances().forEach(text -> scanClauses(text, isScored, boost));
      case Expression.Not not -> scanClauses(not.operand(), !isScored, boost);
      case Expression.Combination combination ->
          combination.operands().forEach(operand -> scanClauses(operand, isScored, boost));
      case Expression.Filter _ -> {}
    }
  }

  private void addClause(Expression clause, Occurrences found, boolean isScored, double boost) {
    occurrences.put(clause, found);
    if (isScored) {
      scoredClauses.add(found);
      boosts.add(boost);
    }
  }

  /** The elements of an array follow each other, with one position between them. */
  private Occurrences findNearOccurrences(Expression.Proximity proximity) {
    int field = proximity.exact().field();
    int[] frequencies = new int[entries.size()];
    for (int index = 0; index < frequencies.length; index++) {
      List<Corpus.Value> values = entries.get(index).values();
      List<Integer> text = new ArrayList<>();
      for (int valueIndex = 0; valueIndex < values.size(); valueIndex++) {
        Corpus.Value value = values.get(valueIndex);
        if (field == Expression.ANY_FIELD || field == value.field()) {
          Arrays.stream(value.words()).forEach(text::add);
          text.add(-1);
        }
        if (!continuesField(values, valueIndex + 1)) {
          frequencies[index] |= assignPositions(proximity, text, new ArrayList<>()) ? 1 : 0;
          text.clear();
        }
      }
    }
    return new Occurrences(frequencies, Arrays.stream(frequencies).sum());
  }

  /** Tries every position for the next word of the query after those in {@code assigned}. */
  private static boolean assignPositions(
      Expression.Proximity proximity, List<Integer> text, List<Integer> assigned) {
    int word = assigned.size();
    if (word == proximity.exact().words().size()) {
      return true;
    }
    int start = 0;
    int end = text.size();
    for (int earlier = 0; earlier < word; earlier++) {
      int expectedPosition = assigned.get(earlier) - earlier + word;
      start = Math.max(start, expectedPosition - proximity.slop());
      end = Math.min(end, expectedPosition + proximity.slop() + 1);
    }
    for (int position = start; position < end; position++) {
      if (text.get(position) >= 0
          && proximity.exact().words().get(word).get(text.get(position))
          && !assigned.contains(position)) {
        assigned.add(position);
        if (assignPositions(proximity, text, assigned)) {
          return true;
        }
        assigned.removeLast();
      }
    }
    return false;
  }

  private Occurrences findOccurrences(Expression.Text text) {
    BitSet[] words = text.words().toArray(BitSet[]::new);
    int[] frequencies = new int[entries.size()];
    int[] counts = new int[words.length];
    int documentFrequency = 0;
    for (int index = 0; index < frequencies.length; index++) {
      List<Corpus.Value> values = entries.get(index).values();
      boolean hasPhrase = false;
      int frequency = 0;
      for (int valueIndex = 0; valueIndex < values.size(); valueIndex++) {
        Corpus.Value value = values.get(valueIndex);
        if (text.field() == Expression.ANY_FIELD || text.field() == value.field()) {
          hasPhrase |= countWords(value.words(), words, counts);
        }
        if (!continuesField(values, valueIndex + 1)) {
          int minCount = Integer.MAX_VALUE;
          for (int count : counts) {
            minCount = Math.min(minCount, count);
          }
          frequency += minCount;
          Arrays.fill(counts, 0);
        }
      }
      frequency = text.countsOnce() ? (hasPhrase ? 1 : 0) : Math.min(frequency, MAX_FREQUENCY);
      frequencies[index] = hasPhrase ? frequency : 0;
      documentFrequency += frequency > 0 ? 1 : 0;
    }
    return new Occurrences(frequencies, documentFrequency);
  }

  /** Adds the occurrences of each word to {@code counts}, and returns whether the phrase occurs. */
  private static boolean countWords(int[] text, BitSet[] phrase, int[] counts) {
    boolean hasPhrase = false;
    for (int start = 0; start < text.length; start++) {
      int matchedCount = 0;
      for (int index = 0; index < phrase.length; index++) {
        counts[index] += phrase[index].get(text[start]) ? 1 : 0;
        matchedCount +=
            start + index < text.length && phrase[index].get(text[start + index]) ? 1 : 0;
      }
      hasPhrase |= matchedCount == phrase.length;
    }
    return hasPhrase;
  }

  private static boolean continuesField(List<Corpus.Value> values, int index) {
    return index > 0
        && index < values.size()
        && values.get(index).field() == values.get(index - 1).field();
  }

  /** A partition, and each boundary between the elements of an array, take one position. */
  private static int computeLength(Corpus.Entry entry) {
    int length = entry.id().contains(":") ? 1 : 0;
    for (int index = 0; index < entry.values().size(); index++) {
      length += entry.values().get(index).words().length;
      length += continuesField(entry.values(), index) ? 1 : 0;
    }
    return roundLength(length);
  }

  /** Keeps five significant bits. */
  private static int roundLength(long length) {
    return (int) (length & -Math.max(1, Long.highestOneBit(length) >> 4));
  }

  Weights computeWeights() {
    double averageLength =
        entries.stream().mapToInt(BruteForceSearch::computeLength).average().orElse(1);
    return new Weights(
        roundLength(Math.max(1, Math.round(averageLength))),
        scoredClauses.stream()
            .mapToDouble(clause -> clause.documentFrequency)
            .map(count -> Math.log(1 + (entries.size() - count + 0.5) / (count + 0.5)))
            .toArray());
  }

  /** Returns the matches by their ids. */
  Map<String, Match> findMatches(Weights weights) {
    Map<String, Match> matches = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      if (matchesEntry(query, index)) {
        int length = computeLength(entries.get(index));
        double saturation = 1.2 * (0.25 + 0.75 * length / weights.averageLength);
        int[] frequencies = new int[scoredClauses.size()];
        double score = frequencies.length == 0 ? 1 : 0;
        for (int clause = 0; clause < frequencies.length; clause++) {
          int frequency = scoredClauses.get(clause).frequencies[index];
          frequencies[clause] = frequency;
          score +=
              boosts.get(clause)
                  * weights.inverseFrequencies[clause]
                  * frequency
                  / (frequency + saturation);
        }
        int scoredLength = Arrays.stream(frequencies).sum() == 0 ? 0 : length;
        matches.put(
            entries.get(index).id(),
            new Match(entries.get(index), scoredLength, frequencies, score));
      }
    }
    return matches;
  }

  private boolean matchesEntry(Expression expression, int index) {
    return switch (expression) {
      case Expression.Text _, Expression.Proximity _ ->
          occurrences.get(expression).frequencies[index] > 0;
      case Expression.Boost boost -> matchesEntry(boost.operand(), index);
      case Expression.Fuzzy fuzzy -> matchesEntry(fuzzy.distances().getLast(), index);
      case Expression.Filter filter -> filter.test().test(entries.get(index));
      case Expression.Not not -> !matchesEntry(not.operand(), index);
      case Expression.Combination(boolean needsAll, List<Expression> operands) -> {
        for (Expression operand : operands) {
          if (matchesEntry(operand, index) != needsAll) {
            yield !needsAll;
          }
        }
        yield needsAll;
      }
    };
  }
}
