package io.purgedb.storage.table;

import io.purgedb.storage.ShardStore.ChangeVisitor;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The ordinals in the order of their latest update sequence, at about 7 bytes each. A removal marks
 * its entry, and a block is rewritten once a quarter of it is marked.
 */
public final class ChangeList {
  private static final int BLOCK_CAPACITY = 1024;
  private static final int REMOVED = -1;

  /** The bits of a sequence that fit in a positive long beside an ordinal. */
  private static final long SUFFIX_MASK = Integer.MAX_VALUE;

  /** An entry is an ordinal and the distance of its sequence from the block's base sequence. */
  private static final class Block {
    char[] distances = {};
    int[] ordinals = {};
    int entryCount;
    int liveCount;
    long lastDistance;

    void setCapacity(int capacity) {
      distances = Arrays.copyOf(distances, capacity);
      ordinals = Arrays.copyOf(ordinals, capacity);
    }

    void add(long distance, int ordinal) {
      if (entryCount == ordinals.length) {
        setCapacity(Math.clamp(entryCount * 2L, 16, BLOCK_CAPACITY));
      }
      distances[entryCount] = (char) distance;
      ordinals[entryCount++] = ordinal;
      liveCount++;
      lastDistance = distance;
    }

    /** Returns the index of the first entry whose distance is at least {@code distance}. */
    int findIndex(long distance) {
      if (distance > Character.MAX_VALUE) {
        return entryCount;
      }
      // Interpolation is exact in a block without gaps, and saves most cache misses in the others.
      char bound = (char) Math.max(0, distance);
      int low = (int) Math.min(entryCount, (long) bound * entryCount / (lastDistance + 1));
      int high = low;
      for (int step = 1; low > 0 && distances[low - 1] >= bound; step *= 2) {
        high = low - 1;
        low = Math.max(0, low - step);
      }
      for (int step = 1; high < entryCount && distances[high] < bound; step *= 2) {
        low = high + 1;
        high = Math.min(entryCount, high + step);
      }
      int index = Arrays.binarySearch(distances, low, high, bound);
      return index >= 0 ? index : -index - 1;
    }

    void addLiveEntries(Block source, long extraDistance) {
      for (int index = 0; index < source.entryCount; index++) {
        if (source.ordinals[index] != REMOVED) {
          add(source.distances[index] + extraDistance, source.ordinals[index]);
        }
      }
    }
  }

  private final List<Block> blocks = new ArrayList<>();
  private final LongArrayList baseSequences = new LongArrayList();

  /** Lists the entries of {@code keys}, including those with the absent state. */
  public static ChangeList build(KeyTable keys) {
    // A sort of single longs is vectorized, and takes one pass if few documents were updated.
    Long2ObjectSortedMap<LongArrayList> entriesByPrefix = new Long2ObjectRBTreeMap<>();
    for (int ordinal = 0; ordinal < keys.getOrdinalCount(); ordinal++) {
      if (!keys.isFree(ordinal)) {
        long sequence = keys.getSequence(ordinal);
        entriesByPrefix
            .computeIfAbsent(sequence & ~SUFFIX_MASK, _ -> new LongArrayList())
            .add(((sequence & SUFFIX_MASK) << Integer.SIZE) | ordinal);
      }
    }
    ChangeList changes = new ChangeList();
    for (long prefix : entriesByPrefix.keySet()) {
      LongArrayList entries = entriesByPrefix.get(prefix);
      Arrays.sort(entries.elements(), 0, entries.size());
      entries.forEach(entry -> changes.add(prefix | (entry >>> Integer.SIZE), (int) entry));
    }
    return changes;
  }

  /** Adds a change whose {@code sequence} exceeds all earlier ones. */
  public void add(long sequence, int ordinal) {
    if (!blocks.isEmpty() && blocks.getLast().entryCount == BLOCK_CAPACITY) {
      rewriteIfSparse(blocks.size() - 1);
    }
    int lastIndex = blocks.size() - 1;
    if (lastIndex < 0
        || blocks.get(lastIndex).entryCount == BLOCK_CAPACITY
        || sequence - baseSequences.getLong(lastIndex) > Character.MAX_VALUE) {
      blocks.add(new Block());
      baseSequences.add(sequence);
      lastIndex++;
    }
    blocks.get(lastIndex).add(sequence - baseSequences.getLong(lastIndex), ordinal);
  }

  /** Removes the change with {@code sequence}, which must be listed. */
  public void remove(long sequence) {
    int blockIndex = findBlockIndex(sequence);
    Block block = blocks.get(blockIndex);
    block.ordinals[block.findIndex(sequence - baseSequences.getLong(blockIndex))] = REMOVED;
    block.liveCount--;
    // The last block waits until it is full, or each update of a hot key would rewrite it.
    if (blockIndex < blocks.size() - 1) {
      rewriteIfSparse(blockIndex);
    }
  }

  /** Visits the changes after {@code afterSequence}; returns false if the visitor stopped. */
  public boolean scan(long afterSequence, ChangeVisitor visitor) {
    for (int blockIndex = findBlockIndex(afterSequence); blockIndex < blocks.size(); blockIndex++) {
      Block block = blocks.get(blockIndex);
      long baseSequence = baseSequences.getLong(blockIndex);
      for (int index = block.findIndex(afterSequence - baseSequence + 1);
          index < block.entryCount;
          index++) {
        int ordinal = block.ordinals[index];
        if (ordinal != REMOVED && !visitor.visit(baseSequence + block.distances[index], ordinal)) {
          return false;
        }
      }
    }
    return true;
  }

  /** As {@link #scan}, for the changes at or below {@code maxSequence}, latest first. */
  public boolean scanDescending(long maxSequence, ChangeVisitor visitor) {
    for (int blockIndex = Math.min(findBlockIndex(maxSequence), blocks.size() - 1);
        blockIndex >= 0;
        blockIndex--) {
      Block block = blocks.get(blockIndex);
      long baseSequence = baseSequences.getLong(blockIndex);
      for (int index = block.findIndex(maxSequence - baseSequence + 1) - 1; index >= 0; index--) {
        int ordinal = block.ordinals[index];
        if (ordinal != REMOVED && !visitor.visit(baseSequence + block.distances[index], ordinal)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns an upper bound of the changes after {@code afterSequence}. */
  public long estimateCount(long afterSequence) {
    if (blocks.isEmpty()) {
      return 0;
    }
    int blockIndex = findBlockIndex(afterSequence);
    Block block = blocks.get(blockIndex);
    int index = block.findIndex(afterSequence - baseSequences.getLong(blockIndex) + 1);
    return Math.min(block.liveCount, block.entryCount - index)
        + (long) (blocks.size() - blockIndex - 1) * BLOCK_CAPACITY;
  }

  /** Drops the removed entries of a block, and merges it with its predecessor if both fit. */
  private void rewriteIfSparse(int blockIndex) {
    Block block = blocks.get(blockIndex);
    if (block.liveCount * 4 >= block.entryCount * 3) {
      return;
    }
    int previousIndex = Math.max(0, blockIndex - 1);
    Block previous = blocks.get(previousIndex);
    long distance = baseSequences.getLong(blockIndex) - baseSequences.getLong(previousIndex);
    boolean isMerged =
        blockIndex > 0
            && previous.liveCount + block.liveCount <= BLOCK_CAPACITY
            && distance + block.lastDistance <= Character.MAX_VALUE;
    Block rewritten = new Block();
    rewritten.setCapacity(block.liveCount + (isMerged ? previous.liveCount : 0));
    if (isMerged) {
      rewritten.addLiveEntries(previous, 0);
      blocks.set(previousIndex, rewritten);
    } else {
      blocks.set(blockIndex, rewritten);
    }
    rewritten.addLiveEntries(block, isMerged ? distance : 0);
    if (isMerged || rewritten.liveCount == 0) {
      blocks.remove(blockIndex);
      baseSequences.removeLong(blockIndex);
    }
  }

  /** Returns the last block whose base is at most {@code sequence}, or else 0. */
  private int findBlockIndex(long sequence) {
    int index = Arrays.binarySearch(baseSequences.elements(), 0, blocks.size(), sequence);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }
}
