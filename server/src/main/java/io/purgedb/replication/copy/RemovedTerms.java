package io.purgedb.replication.copy;

import io.purgedb.storage.ReleaseBounds;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest terms that documents of one copy have lost, with their ordinals. It is only in memory.
 */
final class RemovedTerms {
  /** An entry is the low half of a term's key above an ordinal. */
  private static final class Page {
    final LongArrayList entries = new LongArrayList();
    long lastSequence;
  }

  private static final int PAGE_ENTRY_COUNT = 256;
  private static final int MIN_PAGE_COUNT = 16;

  private final ShardStore store;
  private final ArrayDeque<Page> pages = new ArrayDeque<>(0);

  /** The entries of the changes through this update sequence may be missing. */
  private long missingSequence;

  /** No index file has a term that was removed through this update sequence. */
  private long erasedSequence;

  RemovedTerms(ShardStore store) {
    this.store = store;
    missingSequence = store.getUpdateSequence();
  }

  /** Call it after the change. The entries take at most about one byte for each key of the copy. */
  void addEntry(long termKey, int ordinal) {
    if (pages.isEmpty() || pages.getLast().entries.size() == PAGE_ENTRY_COUNT) {
      markErased(ReleaseBounds.computeLowestBound(store));
      if (pages.size()
          >= MIN_PAGE_COUNT + store.getOrdinalCount() / (PAGE_ENTRY_COUNT * Long.BYTES)) {
        missingSequence = pages.removeFirst().lastSequence;
      }
      pages.add(new Page());
    }
    pages.getLast().entries.add(termKey << Integer.SIZE | ordinal);
    pages.getLast().lastSequence = store.getUpdateSequence();
  }

  void markErased(long updateSequence) {
    erasedSequence = Math.max(erasedSequence, updateSequence);
    while (!pages.isEmpty() && pages.getFirst().lastSequence <= erasedSequence) {
      pages.removeFirst();
    }
  }

  /**
   * Returns the ordinals under which an index file may still have one of {@code termKeys}, or null
   * if they are unknown.
   */
  @Nullable IntSet findOrdinals(LongStream termKeys) {
    markErased(ReleaseBounds.computeLowestBound(store));
    if (erasedSequence < missingSequence) {
      return null;
    }
    IntSet keyHalves = IntOpenHashSet.toSet(termKeys.mapToInt(key -> (int) key));
    return IntOpenHashSet.toSet(
        pages.stream()
            .flatMapToLong(page -> page.entries.longStream())
            .filter(entry -> keyHalves.contains((int) (entry >>> Integer.SIZE)))
            .mapToInt(entry -> (int) entry));
  }
}
