package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.Shares;
import java.util.Arrays;
import java.util.List;

/**
 * The statistics of BM25, with Lucene's formula and constants. Equal weights give a document the
 * same score on every copy.
 *
 * @param averageLength rounded as in {@link LengthCodes}, so that large shards agree on it
 * @param inverseFrequencies one for each of {@link Query#listScoredClauses}
 */
public record ScoreWeights(int averageLength, float[] inverseFrequencies) {
  /** The number of words that {@link Statistics#omitDocuments} gives as the average length. */
  private static final int ASSUMED_AVERAGE_LENGTH = 64;

  /**
   * The live documents that a search covers.
   *
   * @param documentFrequencies for each scored clause, the documents that have its words
   */
  public record Statistics(long documentCount, long totalLength, long[] documentFrequencies) {
    public Statistics add(Statistics other) {
      long[] sums = documentFrequencies.clone();
      Arrays.setAll(sums, clause -> sums[clause] + other.documentFrequencies[clause]);
      return new Statistics(
          documentCount + other.documentCount, totalLength + other.totalLength, sums);
    }

    /** Returns statistics for the same clauses that depend on no document. */
    public Statistics omitDocuments() {
      return new Statistics(1, ASSUMED_AVERAGE_LENGTH, new long[documentFrequencies.length]);
    }

    /** Includes the boosts of {@code scoredClauses}. */
    public ScoreWeights computeWeights(List<Query> scoredClauses) {
      float[] weights = new float[documentFrequencies.length];
      for (int clause = 0; clause < weights.length; clause++) {
        double frequency = documentFrequencies[clause] + 0.5;
        weights[clause] = (float) StrictMath.log1p((documentCount + 1 - frequency) / frequency);
        weights[clause] *= scoredClauses.get(clause).getWords().getFirst().boost;
      }
      int length = (int) Math.max(1, Math.round((double) totalLength / Math.max(1, documentCount)));
      return new ScoreWeights(LengthCodes.decodeLength(LengthCodes.encodeLength(length)), weights);
    }
  }

  /** A query without a scored clause gives every document the score 1. */
  public double computeScore(byte lengthCode, int[] frequencies) {
    double score = frequencies.length == 0 ? 1 : 0;
    float norm = Shares.computeNorm(lengthCode, averageLength);
    for (int clause = 0; clause < frequencies.length; clause++) {
      // The product is exact, so the weight of a single clause does not affect the order.
      score += (double) inverseFrequencies[clause] * Shares.computeShare(frequencies[clause], norm);
    }
    return score;
  }

  /** Returns whether {@code other} puts any documents into the same order. */
  public boolean hasSameOrder(ScoreWeights other) {
    return inverseFrequencies.length == 0
        || (averageLength == other.averageLength
            && (inverseFrequencies.length == 1
                || Arrays.equals(inverseFrequencies, other.inverseFrequencies)));
  }

  /** Bounds the score of a document that has at most {@code otherScore} under {@code other}. */
  public double computeBound(ScoreWeights other, double otherScore) {
    double maxRatio = 0;
    double otherSum = 0;
    for (int clause = 0; clause < inverseFrequencies.length; clause++) {
      double otherWeight = other.inverseFrequencies[clause];
      maxRatio = Math.max(maxRatio, inverseFrequencies[clause] / otherWeight);
      otherSum += otherWeight;
    }
    // The bound of a share is concave, so equal shares in all clauses gain the most.
    return otherSum == 0
        ? otherScore
        : Shares.scaleBound(otherScore / otherSum, other.averageLength, averageLength)
            * otherSum
            * maxRatio;
  }
}
