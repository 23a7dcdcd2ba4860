package io.purgedb.index.search;

import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Skips the documents of one part that cannot reach a threshold. It decodes the frequencies of a
 * whole window of documents at once, which for long lists is several times faster than cursors.
 */
final class ScoreFilter {
  static final int WINDOW_LENGTH = 2048;

  /** With fewer candidates, the filter's own cursors and arrays cost more than they save. */
  private static final int MIN_CANDIDATE_COUNT = 512;

  private static final int MAX_POSTINGS_PER_CANDIDATE = 12;

  private final PartMatches part;
  private final ScoreWeights weights;

  /** For each scored clause, lists whose frequencies add up to at least that of the clause. */
  private final List<List<PostingCursor>> cursors = new ArrayList<>();

  /** By document number, relative to the window. */
  private final int[] frequencies = new int[WINDOW_LENGTH];

  private final double[] scores = new double[WINDOW_LENGTH];

  private ScoreFilter(PartMatches part, ScoreWeights weights) throws IOException {
    this.part = part;
    this.weights = weights;
    for (ClauseMatches clause : part.scoredMatches) {
      cursors.add(new ArrayList<>());
      for (TermPostings postings : clause.listRarestPostings()) {
        cursors.getLast().add(postings.openCursor());
      }
    }
  }

  /** Returns null unless a filter is faster for {@code part}. */
  static @Nullable ScoreFilter tryCreate(PartMatches part, ScoreWeights weights)
      throws IOException {
    long candidateCount = part.getPossibleMatches().getSize();
    if (candidateCount < MIN_CANDIDATE_COUNT) {
      return null;
    }
    long postingCount = 0;
    for (ClauseMatches clause : part.scoredMatches) {
      for (TermPostings postings : clause.listRarestPostings()) {
        postingCount += postings.estimateCount();
      }
    }
    return postingCount <= MAX_POSTINGS_PER_CANDIDATE * candidateCount * part.scoredMatches.length
        ? new ScoreFilter(part, weights)
        : null;
  }

  /**
   * Keeps those of the first {@code count} {@code numbers} that may precede or equal {@code
   * threshold}, and returns their count. The numbers ascend, also across calls, and span at most
   * {@link #WINDOW_LENGTH}.
   */
  int retainCompetitive(int[] numbers, int count, SortOrder.Position threshold) throws IOException {
    Arrays.fill(scores, 0, count, cursors.isEmpty() ? 1 : 0);
    int start = numbers[0];
    int end = numbers[count - 1] + 1;
    for (int clause = 0; clause < cursors.size(); clause++) {
      Arrays.fill(frequencies, 0, end - start, cursors.get(clause).isEmpty() ? 1 : 0);
      for (PostingCursor cursor : cursors.get(clause)) {
        cursor.addFrequencies(start, end, frequencies);
      }
      addScores(weights.inverseFrequencies()[clause], numbers, count);
    }
    double minScore = threshold.score();
    long maxPrefix = threshold.documentKey().high() >>> 48;
    char[] keyPrefixes = part.keyPrefixes;
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      if (scores[index] >= minScore
          && (scores[index] > minScore || keyPrefixes[numbers[index]] <= maxPrefix)) {
        numbers[keptCount++] = numbers[index];
      }
    }
    return keptCount;
  }

  private void addScores(double weight, int[] numbers, int count) {
    byte[] lengthCodes = part.lengthCodes;
    float lengthFactor = weights.getLengthFactor();
    int start = numbers[0];
    for (int index = 0; index < count; index++) {
      int number = numbers[index];
      scores[index] +=
          weight
              * ScoreWeights.computeShare(
                  frequencies[number - start], lengthCodes[number], lengthFactor);
    }
  }
}
