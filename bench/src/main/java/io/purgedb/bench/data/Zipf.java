package io.purgedb.bench.data;

import java.util.random.RandomGenerator;

/** The Zipfian distribution with exponent 1. */
public final class Zipf {
  private Zipf() {}

  /**
   * Returns a rank in [0, {@code rankCount}) by rounding a sample of the density 1/x. The weights
   * of ranks 0 and 1 are 10% and 2% above those of the discrete distribution.
   */
  public static int sampleRank(RandomGenerator random, int rankCount) {
    double sample = 0.5 * Math.pow(2.0 * rankCount + 1, random.nextDouble());
    return Math.clamp(Math.round(sample) - 1, 0, rankCount - 1);
  }
}
