package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Lends copies of a part's live bits to reads on other threads. A returned copy is brought up to
 * date and lent again, so a read costs the removals since the previous one instead of the part's
 * size. Only the event loop may use it. See journal/search-threads.md.
 */
public final class LiveSnapshots {
  private static final int MAX_RETAINED_COUNT = 4;

  /** The live bits as of one call of {@link #acquireSnapshot}, until it is released. */
  public static final class Snapshot {
    public final long[] bits;
    private final IntArrayList laterRemovals = new IntArrayList();
    private int readerCount;

    private Snapshot(long[] bits) {
      this.bits = bits;
    }

    public void releaseSnapshot() {
      readerCount--;
    }
  }

  private final List<Snapshot> snapshots = new ArrayList<>(0);

  /** Returns a snapshot that equals {@code liveBits}. */
  public Snapshot acquireSnapshot(long[] liveBits) {
    Snapshot selected = null;
    for (Snapshot snapshot : snapshots) {
      if (snapshot.laterRemovals.isEmpty() || (selected == null && snapshot.readerCount == 0)) {
        selected = snapshot;
      }
    }
    if (selected == null) {
      selected = new Snapshot(liveBits.clone());
      if (snapshots.size() < MAX_RETAINED_COUNT) {
        snapshots.add(selected);
      }
    }
    for (int index = 0; index < selected.laterRemovals.size(); index++) {
      Bitmaps.clearBit(selected.bits, selected.laterRemovals.getInt(index));
    }
    selected.laterRemovals.clear();
    selected.readerCount++;
    return selected;
  }

  /** Records that the bit of document {@code number} was cleared. */
  public void recordRemoval(int number) {
    for (int index = snapshots.size() - 1; index >= 0; index--) {
      Snapshot snapshot = snapshots.get(index);
      snapshot.laterRemovals.add(number);
      // Beyond one removal for each cache line, a new copy is cheaper.
      if (snapshot.laterRemovals.size() > snapshot.bits.length / 8) {
        snapshots.remove(index);
      }
    }
  }

  /** Must follow any other change of the live bits. */
  public void discardSnapshots() {
    snapshots.clear();
  }
}
