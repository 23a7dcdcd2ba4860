package io.purgedb.cluster.raft;

import io.purgedb.runtime.io.Marker;
import java.util.random.RandomGenerator;

/**
 * A random value that names a node's marker, and so one machine between two reboots. The marker
 * also holds the last voter epoch for which that machine has stored Raft state.
 */
public final class MachineToken {
  // The voter's store and the metadata cache use the fields 0 to 3 of the same marker.
  private static final int TOKEN_FIELD = 4;
  private static final int EPOCH_FIELD = 5;

  private final Marker marker;

  public MachineToken(Marker marker, RandomGenerator secureRandom) {
    this.marker = marker;
    if (getValue() == 0) {
      marker.set(TOKEN_FIELD, secureRandom.nextLong(1, Long.MAX_VALUE));
    }
  }

  public long getValue() {
    return marker.get(TOKEN_FIELD);
  }

  /**
   * Returns whether {@code token} names this machine, which has revealed nothing in {@code epoch}.
   */
  boolean permitsFirstStart(long epoch, long token) {
    return token == getValue() && marker.get(EPOCH_FIELD) < epoch;
  }

  void recordEpoch(long epoch) {
    marker.set(EPOCH_FIELD, Math.max(epoch, marker.get(EPOCH_FIELD)));
  }
}
