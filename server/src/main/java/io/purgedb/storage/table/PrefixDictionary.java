package io.purgedb.storage.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Shortens numbers by replacing their upper bits, the prefix, with a reference-counted index. The
 * code of 0 is 0.
 */
final class PrefixDictionary {
  static final int INDEX_BITS = 16;

  private final int suffixBits;
  private final long suffixMask;
  private final Long2IntOpenHashMap indexesByPrefix = new Long2IntOpenHashMap(0);
  private final IntArrayList freeIndexes = new IntArrayList();
  private long[] prefixes = {0};
  private int[] referenceCounts = {0};
  private int latestIndex;

  PrefixDictionary(int suffixBits) {
    this.suffixBits = suffixBits;
    this.suffixMask = (1L << suffixBits) - 1;
  }

  boolean isFull() {
    return indexesByPrefix.size() == (1 << INDEX_BITS) - 1;
  }

  /** Returns a code that is valid until {@link #releaseCode}. The dictionary must not be full. */
  long acquireCode(long value) {
    long prefix = value >>> suffixBits;
    if (prefixes[latestIndex] != prefix) {
      latestIndex = indexesByPrefix.get(prefix);
      if (latestIndex == 0 && prefix != 0) {
        latestIndex = addPrefix(prefix);
      }
    }
    referenceCounts[latestIndex]++;
    return ((long) latestIndex << suffixBits) | (value & suffixMask);
  }

  long decodeValue(long code) {
    return (prefixes[(int) (code >>> suffixBits)] << suffixBits) | (code & suffixMask);
  }

  void releaseCode(long code) {
    int index = (int) (code >>> suffixBits);
    if (index != 0 && --referenceCounts[index] == 0) {
      indexesByPrefix.remove(prefixes[index]);
      freeIndexes.push(index);
      latestIndex = 0;
    }
  }

  private int addPrefix(long prefix) {
    int index = freeIndexes.isEmpty() ? indexesByPrefix.size() + 1 : freeIndexes.popInt();
    if (index == prefixes.length) {
      prefixes = Arrays.copyOf(prefixes, 2 * index);
      referenceCounts = Arrays.copyOf(referenceCounts, 2 * index);
    }
    prefixes[index] = prefix;
    indexesByPrefix.put(prefix, index);
    return index;
  }
}
