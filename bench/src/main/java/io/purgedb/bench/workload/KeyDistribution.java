package io.purgedb.bench.workload;

import io.purgedb.bench.data.Zipf;
import java.util.random.RandomGenerator;

/** The distribution of the slots that reads, updates and unique-term queries select. */
public enum KeyDistribution {
  ZIPFIAN,
  UNIFORM;

  /** A prime above every slot count, so multiplication by it permutes the slots. */
  private static final long SCATTER_PRIME = 2_654_435_761L;

  /**
   * Returns a slot below {@code slotCount}. Ranks below {@code initialSlotCount} are permuted, so
   * that frequently used documents were not loaded next to each other.
   */
  int sampleSlot(RandomGenerator random, int slotCount, int initialSlotCount) {
    if (this == UNIFORM) {
      return random.nextInt(slotCount);
    }
    int rank = Zipf.sampleRank(random, slotCount);
    return rank < initialSlotCount ? (int) (rank * SCATTER_PRIME % initialSlotCount) : rank;
  }
}
