package io.purgedb.replication;

import io.purgedb.storage.ShardStore;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the latest states of one copy. A state's digest is the XOR of the digests of all
 * its documents, so it is independent of the order and numbering of the changes. A peer that had
 * the same digest includes every change and purge through that state.
 */
final class StateDigests {
  /** One state, and the local sequences at which it was current. */
  record State(long digest, long updateSequence, long purgeSequence) {}

  /** A target sends this many digests, since it may have applied writes that the source has not. */
  static final int SENT_COUNT = 3;

  private static final int CAPACITY = 16;
  private static final int FIELD_COUNT = 3;

  private final ShardStore store;
  private final long[] ring = new long[CAPACITY * FIELD_COUNT];
  private long stateCount;
  private long integrityId;

  StateDigests(ShardStore store) {
    this.store = store;
    rebuild();
  }

  /** Records the state after a put that replaced {@code previousDigest} by {@code nextDigest}. */
  void recordPut(long previousDigest, long nextDigest) {
    if (!rebuildIfDamaged()) {
      append(ring[getOffset(0)] ^ previousDigest ^ nextDigest);
    }
  }

  /** Returns the digests of the latest states, newest first. */
  long[] getLatestDigests() {
    rebuildIfDamaged();
    long[] digests = new long[(int) Math.min(SENT_COUNT, stateCount)];
    for (int age = 0; age < digests.length; age++) {
      digests[age] = ring[getOffset(age)];
    }
    return digests;
  }

  /** Returns the latest retained state that has one of {@code digests}, or null. */
  @Nullable State findLatestState(long[] digests) {
    rebuildIfDamaged();
    for (int age = 0; age < Math.min(CAPACITY, stateCount); age++) {
      int offset = getOffset(age);
      for (long digest : digests) {
        if (ring[offset] == digest) {
          return new State(digest, ring[offset + 1], ring[offset + 2]);
        }
      }
    }
    return null;
  }

  private boolean rebuildIfDamaged() {
    boolean isDamaged = integrityId != store.getIntegrityId();
    if (isDamaged) {
      rebuild();
    }
    return isDamaged;
  }

  private void rebuild() {
    long digest = 0;
    for (int ordinal = 0; ordinal < store.getOrdinalCount(); ordinal++) {
      if (!ChunkTable.isChunk(store, ordinal)) {
        digest ^= store.getDigest(ordinal);
      }
    }
    integrityId = store.getIntegrityId();
    stateCount = 0;
    append(digest);
  }

  private void append(long digest) {
    stateCount++;
    int offset = getOffset(0);
    ring[offset] = digest;
    ring[offset + 1] = store.getUpdateSequence();
    ring[offset + 2] = store.getPurgeLog().getSequence();
  }

  private int getOffset(int age) {
    return (int) ((stateCount - 1 - age) % CAPACITY) * FIELD_COUNT;
  }
}
