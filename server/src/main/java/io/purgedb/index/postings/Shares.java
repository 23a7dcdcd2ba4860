package io.purgedb.index.postings;

/**
 * The part of BM25 that depends on a document: its <em>share</em> of a clause's weight, from 0 to
 * 1. The formula and the constants are Lucene's.
 */
public final class Shares {
  /** A clause counts at most this many times in a document. */
  private static final int MAX_FREQUENCY = 255;

  private static final float K1 = 1.2f;
  private static final float B = 0.75f;

  /** Covers the rounding errors of two shares. */
  private static final double ROUNDING_MARGIN = 1 + 1e-6;

  private Shares() {}

  /** Returns the frequency at which a document has the share 0.5. */
  public static float computeNorm(byte lengthCode, int averageLength) {
    return K1 * (1 - B) + K1 * B / averageLength * LengthCodes.decodeLength(lengthCode);
  }

  /** Returns {@link #computeNorm} for each unsigned length code. */
  public static float[] computeNorms(int averageLength) {
    float[] norms = new float[256];
    for (int code = 0; code < norms.length; code++) {
      norms[code] = computeNorm((byte) code, averageLength);
    }
    return norms;
  }

  public static float computeShare(int frequency, float norm) {
    float count = Math.min(frequency, MAX_FREQUENCY);
    return count / (count + norm);
  }

  /**
   * Bounds the share under {@code newAverageLength} of a document that has at most {@code share}
   * under {@code averageLength}. The bound is a concave function of {@code share}.
   */
  public static double scaleBound(double share, int averageLength, int newAverageLength) {
    double lengthRatio = Math.max(1, (double) newAverageLength / averageLength);
    return share * lengthRatio / (1 + (lengthRatio - 1) * share) * ROUNDING_MARGIN;
  }
}
