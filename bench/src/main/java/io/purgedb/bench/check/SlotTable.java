package io.purgedb.bench.check;

import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.data.RevisionId;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A growing table of 32 bytes per slot. Every field of a slot is initially zero. */
final class SlotTable {
  private static final int PAGE_SLOT_COUNT = 1 << 14;
  private static final int SLOT_WORD_COUNT = 4;

  private final AtomicReferenceArray<long[]> pages =
      new AtomicReferenceArray<>(KeySpace.SLOT_LIMIT / PAGE_SLOT_COUNT + 1);
  private final Object[] locks = new Object[4096];

  SlotTable() {
    Arrays.setAll(locks, _ -> new Object());
  }

  Object getLock(int slot) {
    return locks[slot % locks.length];
  }

  /** The caller holds {@link #getLock} while it uses the result. */
  Slot getSlot(int slot) {
    int pageIndex = slot / PAGE_SLOT_COUNT;
    if (pages.get(pageIndex) == null) {
      pages.compareAndSet(pageIndex, null, new long[PAGE_SLOT_COUNT * SLOT_WORD_COUNT]);
    }
    return new Slot(pages.get(pageIndex), slot % PAGE_SLOT_COUNT * SLOT_WORD_COUNT);
  }

  /**
   * A view of four words: incarnation (24 bits), flags (8) and generation (32); the two halves of
   * the revision hash; and the times of the last confirmed purge (32) and write (32).
   */
  record Slot(long[] words, int offset) {
    private static final int FLAG_SHIFT = 32;
    private static final int INCARNATION_SHIFT = 40;
    private static final long HIGH_HALF = -1L << 32;

    int getIncarnation() {
      return (int) (words[offset] >>> INCARNATION_SHIFT);
    }

    /** Returns 0 if no write of the current incarnation is confirmed. */
    int getGeneration() {
      return (int) words[offset];
    }

    @Nullable RevisionId getRevision() {
      int generation = getGeneration();
      return generation == 0
          ? null
          : new RevisionId(generation, words[offset + 1], words[offset + 2]);
    }

    int getWriteMillis() {
      return (int) words[offset + 3];
    }

    int getPurgeMillis() {
      return (int) (words[offset + 3] >>> 32);
    }

    boolean hasAnyFlag(int flags) {
      return (words[offset] >>> FLAG_SHIFT & flags) != 0;
    }

    void setFlags(int flags) {
      words[offset] |= (long) flags << FLAG_SHIFT;
    }

    void clearFlags(int flags) {
      words[offset] &= ~((long) flags << FLAG_SHIFT);
    }

    void setRevision(RevisionId revision, int writeMillis) {
      words[offset] = (words[offset] & HIGH_HALF) | revision.generation();
      words[offset + 1] = revision.hashHigh();
      words[offset + 2] = revision.hashLow();
      words[offset + 3] = (words[offset + 3] & HIGH_HALF) | writeMillis;
    }

    /** Also clears the flags and the revision. */
    void setIncarnation(int incarnation, int purgeMillis) {
      words[offset] = (long) incarnation << INCARNATION_SHIFT;
      words[offset + 3] = (long) purgeMillis << 32;
    }
  }
}
