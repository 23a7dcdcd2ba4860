package io.purgedb.index.search;

import io.purgedb.index.postings.LengthCodes;
import java.util.Arrays;

/**
 * The statistics of BM25, with Lucene's formula and constants. Equal weights give a document the
 * same score on every copy.
 *
 * @param averageLength rounded as in {@link LengthCodes}, so that large shards agree on it
 * @param inverseFrequencies one for each of {@link Query#listScoredClauses}
 */
public record ScoreWeights(int averageLength, float[] inverseFrequencies) {
  /** A clause counts at most this many times in a document. */
  private static final int MAX_FREQUENCY = 255;

  /** The number of words that {@link Statistics#omitDocuments} gives as the average length. */
  private static final int ASSUMED_AVERAGE_LENGTH = 64;

  private static final float K1 = 1.2f;
  private static final float B = 0.75f;

  /** Covers the rounding errors of two scores. */
  private static final double ROUNDING_MARGIN = 1 + 1e-6;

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

    public ScoreWeights computeWeights() {
      float[] weights = new float[documentFrequencies.length];
      for (int clause = 0; clause < weights.length; clause++) {
        double frequency = documentFrequencies[clause] + 0.5;
        weights[clause] = (float) StrictMath.log1p((documentCount + 1 - frequency) / frequency);
      }
      int length = (int) Math.max(1, Math.round((double) totalLength / Math.max(1, documentCount)));
      return new ScoreWeights(LengthCodes.decodeLength(LengthCodes.encodeLength(length)), weights);
    }
  }

  /** A query without a scored clause gives every document the score 1. */
  public double computeScore(byte lengthCode, int[] frequencies) {
    double score = frequencies.length == 0 ? 1 : 0;
    for (int clause = 0; clause < frequencies.length; clause++) {
      // The product is exact, so the weight of a single clause does not affect the order.
      score +=
          (double) inverseFrequencies[clause]
              * computeShare(frequencies[clause], lengthCode, getLengthFactor());
    }
    return score;
  }

  float getLengthFactor() {
    return K1 * B / averageLength;
  }

  /** Returns the fraction of a clause's weight that a document gets. */
  static float computeShare(int frequency, byte lengthCode, float lengthFactor) {
    float count = Math.min(frequency, MAX_FREQUENCY);
    return count / (count + (K1 * (1 - B) + lengthFactor * LengthCodes.decodeLength(lengthCode)));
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
    // A higher average length raises each clause's share by a concave function of that share.
    double lengthRatio = Math.max(1, (double) averageLength / other.averageLength);
    double gain = lengthRatio / (1 + (lengthRatio - 1) * otherScore / otherSum);
    return otherScore * maxRatio * gain * ROUNDING_MARGIN;
  }
}
