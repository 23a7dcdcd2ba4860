package io.purgedb.index.buffer;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Assigns consecutive numbers, from 1, to the field hashes of one {@link WordBuffer}. */
final class FieldNumbers {
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
  private final LongArrayList hashes = new LongArrayList();

  int assignNumber(long fieldHash) {
    int number = findNumber(fieldHash);
    if (number == 0) {
      hashes.add(fieldHash);
      number = hashes.size();
      numbers.put(fieldHash, number);
    }
    return number;
  }

  /** Returns 0 for an unknown {@code fieldHash}. */
  int findNumber(long fieldHash) {
    return numbers.get(fieldHash);
  }

  long getHash(int number) {
    return hashes.getLong(number - 1);
  }

  int getCount() {
    return hashes.size();
  }
}
