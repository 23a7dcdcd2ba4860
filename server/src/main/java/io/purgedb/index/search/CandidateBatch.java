package io.purgedb.index.search;

import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.Shares;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some ascending documents of one part with partial scores. It adds one list at a time, drops the
 * documents that can no longer reach the threshold, and visits the rest, the best ones first.
 */
final class CandidateBatch {
  /** Exceeds the relative error of a share. */
  private static final double ROUNDING_ERROR = 1e-6;

  final int[] numbers = new int[PostingSink.PAGE_LENGTH];
  final double[] scores = new double[numbers.length];

  private final int[] frequencies = new int[numbers.length];
  private final float[] norms;
  private final int limit;
  private final Supplier<SortOrder.@Nullable Position> getThreshold;

  CandidateBatch(
      int averageLength, int limit, Supplier<SortOrder.@Nullable Position> getThreshold) {
    this.norms = Shares.computeNorms(averageLength);
    this.limit = limit;
    this.getThreshold = getThreshold;
  }

  /** Returns the score below which a document is no hit. */
  double getMinScore() {
    SortOrder.Position threshold = getThreshold.get();
    return threshold == null ? 0 : threshold.score();
  }

  /** Loads the first postings of {@code list} in a range, and counts them. */
  int readPostings(ScoredList list, int start, int end) throws IOException {
    return list.readPostings(start, end, numbers, frequencies);
  }

  /**
   * Scores the loaded postings that may have {@code minShare}, drops the others, and counts them.
   */
  int scorePostings(RankedPart part, ScoredList list, int count, double minShare) {
    byte[] lengthCodes = part.lengthCodes;
    // This form of the condition needs no division.
    double lowerShare = Math.min(1, minShare) * (1 - ROUNDING_ERROR);
    float minRatio = (float) (lowerShare / (1 - lowerShare));
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      float norm = norms[lengthCodes[numbers[index]] & 0xFF];
      if (frequencies[index] >= minRatio * norm) {
        numbers[keptCount] = numbers[index];
        scores[keptCount++] = list.weight * Shares.computeShare(frequencies[index], norm);
      }
    }
    return keptCount;
  }

  private void addScores(byte[] lengthCodes, double weight, int count) {
    for (int index = 0; index < count; index++) {
      float norm = norms[lengthCodes[numbers[index]] & 0xFF];
      scores[index] += weight * Shares.computeShare(frequencies[index], norm);
    }
  }

  /** Scores the next documents of {@code part} by probes, and returns the number after them. */
  int scanDocuments(RankedPart part, int start) throws IOException {
    int count = part.documents.listMembers(start, PostingCursor.END, numbers);
    int end = count == numbers.length ? numbers[count - 1] + 1 : PostingCursor.END;
    SortOrder.Position threshold = getThreshold.get();
    if (!part.hasScores && threshold != null) {
      count = retainKeyPrefixes(part.keyPrefixes, count, threshold.documentKey().high() >>> 48);
    }
    Arrays.fill(scores, 0, count, part.hasScores ? 0 : 1);
    visitBest(part, addLists(part, count, 0, -1));
    return end;
  }

  private int retainKeyPrefixes(char[] keyPrefixes, int count, long maxPrefix) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      if (keyPrefixes[numbers[index]] <= maxPrefix) {
        numbers[keptCount++] = numbers[index];
      }
    }
    return keptCount;
  }

  /**
   * Visits those of the first {@code count} documents that may match and be hits. Their scores lack
   * the lists from {@code startIndex} on, except the one at {@code addedIndex}.
   */
  void visitCompetitive(RankedPart part, int count, int startIndex, int addedIndex)
      throws IOException {
    int keptCount =
        retainCompetitive(part, count, part.lists.getRemainingScore(startIndex, addedIndex));
    keptCount = part.documents.retainMembers(numbers, scores, keptCount);
    visitBest(part, addLists(part, keptCount, startIndex, addedIndex));
  }

  private int addLists(RankedPart part, int count, int startIndex, int addedIndex)
      throws IOException {
    ScoredLists lists = part.lists;
    int keptCount = count;
    for (int index = startIndex; index < lists.lists.size() && keptCount > 0; index++) {
      if (index != addedIndex) {
        ScoredList list = lists.lists.get(index);
        list.readFrequencies(numbers, keptCount, frequencies);
        addScores(part.lengthCodes, list.weight, keptCount);
        keptCount =
            retainCompetitive(part, keptCount, lists.getRemainingScore(index + 1, addedIndex));
      }
    }
    return keptCount;
  }

  /** Keeps the documents that may precede or equal the threshold with {@code remainingScore}. */
  private int retainCompetitive(RankedPart part, int count, double remainingScore) {
    SortOrder.Position threshold = getThreshold.get();
    if (threshold == null) {
      return count;
    }
    double minScore = threshold.score();
    double margin = part.lists.margin;
    long maxPrefix = threshold.documentKey().high() >>> 48;
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      double bound = (scores[index] + remainingScore) * margin;
      int number = numbers[index];
      numbers[keptCount] = number;
      scores[keptCount] = scores[index];
      // A branch on the order would often be mispredicted, but equality is rare.
      keptCount += (int) (Double.doubleToRawLongBits(minScore - bound) >>> 63);
      if (bound == minScore && part.keyPrefixes[number] <= maxPrefix) {
        keptCount++;
      }
    }
    return keptCount;
  }

  /** Visits groups of doubling size by descending score, because the first may exclude the rest. */
  private void visitBest(RankedPart part, int count) throws IOException {
    int remainingCount = retainCompetitive(part, count, 0);
    // The best documents often fail a verification, and each group reads the positions again.
    long firstGroupSize = part.needsVerification ? numbers.length : limit;
    for (long groupSize = firstGroupSize; remainingCount > 0; groupSize *= 2) {
      double minScore = 0;
      if (remainingCount > 2 * groupSize) {
        double[] sorted = Arrays.copyOf(scores, remainingCount);
        Arrays.sort(sorted);
        minScore = sorted[remainingCount - (int) groupSize];
      }
      int keptCount = 0;
      for (int index = 0; index < remainingCount; index++) {
        if (scores[index] < minScore) {
          numbers[keptCount] = numbers[index];
          scores[keptCount++] = scores[index];
        } else if (scores[index] * part.lists.margin >= getMinScore()) {
          part.visitDocument(numbers[index]);
        }
      }
      remainingCount = retainCompetitive(part, keptCount, 0);
    }
  }
}
