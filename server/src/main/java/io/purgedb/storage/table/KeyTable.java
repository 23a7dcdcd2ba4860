package io.purgedb.storage.table;

import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The current record of each key: 48 bytes by ordinal, and a hash table of ordinals. The hash table
 * consists of 256 partitions that grow separately, which keeps each resize short.
 *
 * <p>Recovery addresses entries by ordinal only, and then calls {@link #buildHashTable}.
 */
public final class KeyTable {
  private static final int CHUNK_BITS = 8;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;
  private static final int PARTITION_BITS = 8;

  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 1;
  private static final int DIGEST = 2;
  private static final int SEQUENCE = 3;
  private static final int POSITION = 4;
  private static final int SIZE_AND_FLAGS = 5;
  private static final int FIELD_COUNT = 6;

  private static final float MAX_LOAD_FACTOR = 0.7f;

  /** Linear probing; a slot holds an ordinal plus 1, or 0. */
  private final int[][] partitions = new int[1 << PARTITION_BITS][];

  private final int[] partitionCounts = new int[1 << PARTITION_BITS];
  private long[][] chunks = {};
  private boolean hasHashTable;
  private int ordinalCount;
  private long documentCount;
  private long deletedCount;
  private long registryCount;
  private long sizeBytes;

  /**
   * Enables {@link #findOrdinal}. One pass over presized partitions is faster than growing them.
   */
  public void buildHashTable() {
    for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
      partitionCounts[getPartitionIndex(computeHash(ordinal))]++;
    }
    Arrays.setAll(
        partitions,
        index -> new int[HashCommon.arraySize(partitionCounts[index], MAX_LOAD_FACTOR)]);
    for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
      if (getPosition(ordinal) != 0) {
        long hash = computeHash(ordinal);
        fillSlot(partitions[getPartitionIndex(hash)], hash, ordinal);
      }
    }
    hasHashTable = true;
  }

  /** Returns the next unused ordinal. Damage can leave lower ones unused; their position is 0. */
  public int getOrdinalCount() {
    return ordinalCount;
  }

  /** Returns the ordinal of {@code key}, or -1. */
  public int findOrdinal(DocumentKey key) {
    long hash = computeHash(key.high(), key.low());
    int[] slots = partitions[getPartitionIndex(hash)];
    int mask = slots.length - 1;
    for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
      int ordinal = slots[slot] - 1;
      if (ordinal < 0
          || (getField(ordinal, KEY_LOW) == key.low()
              && getField(ordinal, KEY_HIGH) == key.high())) {
        return ordinal;
      }
    }
  }

  public DocumentKey getKey(int ordinal) {
    return new DocumentKey(getField(ordinal, KEY_HIGH), getField(ordinal, KEY_LOW));
  }

  public long getDigest(int ordinal) {
    return getField(ordinal, DIGEST);
  }

  public long getSequence(int ordinal) {
    return getField(ordinal, SEQUENCE);
  }

  public long getPosition(int ordinal) {
    return getField(ordinal, POSITION);
  }

  public int getSizeBytes(int ordinal) {
    return (int) (getField(ordinal, SIZE_AND_FLAGS) >>> 32);
  }

  public int getFlags(int ordinal) {
    return (int) getField(ordinal, SIZE_AND_FLAGS);
  }

  /** Returns the counts, and the total size of the current records plus {@code otherBytes}. */
  public ShardStore.Statistics getStatistics(long otherBytes) {
    return new ShardStore.Statistics(
        documentCount, deletedCount, registryCount, sizeBytes + otherBytes);
  }

  /** Sets the entry of {@code ordinal}, which may lie beyond {@link #getOrdinalCount}. */
  public void setEntry(
      int ordinal,
      DocumentKey key,
      long digest,
      long sequence,
      int flags,
      long position,
      int recordSizeBytes) {
    while (ordinalCount <= ordinal) {
      addOrdinal();
    }
    long[] chunk = chunks[ordinal >>> CHUNK_BITS];
    int offset = (ordinal & CHUNK_MASK) * FIELD_COUNT;
    if (chunk[offset + POSITION] == 0) {
      chunk[offset + KEY_HIGH] = key.high();
      chunk[offset + KEY_LOW] = key.low();
      if (hasHashTable) {
        insertOrdinal(ordinal);
      }
    }
    countFlags(getFlags(ordinal), -1);
    countFlags(flags, 1);
    chunk[offset + DIGEST] = digest;
    chunk[offset + SEQUENCE] = sequence;
    setRecord(ordinal, flags, position, recordSizeBytes);
  }

  /** Points an existing entry at a copy of its record. */
  public void moveEntry(int ordinal, long position, int recordSizeBytes) {
    setRecord(ordinal, getFlags(ordinal), position, recordSizeBytes);
  }

  private void setRecord(int ordinal, int flags, long position, int recordSizeBytes) {
    sizeBytes += recordSizeBytes - getSizeBytes(ordinal);
    long[] chunk = chunks[ordinal >>> CHUNK_BITS];
    int offset = (ordinal & CHUNK_MASK) * FIELD_COUNT;
    chunk[offset + POSITION] = position;
    chunk[offset + SIZE_AND_FLAGS] = (long) recordSizeBytes << 32 | flags;
  }

  private long getField(int ordinal, int field) {
    return chunks[ordinal >>> CHUNK_BITS][(ordinal & CHUNK_MASK) * FIELD_COUNT + field];
  }

  private void addOrdinal() {
    if ((ordinalCount & CHUNK_MASK) == 0) {
      int chunkIndex = ordinalCount >>> CHUNK_BITS;
      if (chunkIndex == chunks.length) {
        chunks = Arrays.copyOf(chunks, chunkIndex * 2 + 1);
      }
      chunks[chunkIndex] = new long[FIELD_COUNT << CHUNK_BITS];
    }
    ordinalCount++;
  }

  private void countFlags(int flags, int increment) {
    if ((flags & ShardStore.HAS_COVERS) != 0) {
      registryCount += increment;
    }
    if ((flags & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL)) == ShardStore.HAS_LEAVES) {
      if ((flags & ShardStore.IS_DELETED) != 0) {
        deletedCount += increment;
      } else {
        documentCount += increment;
      }
    }
  }

  private void insertOrdinal(int ordinal) {
    long hash = computeHash(ordinal);
    int partitionIndex = getPartitionIndex(hash);
    int[] oldSlots = partitions[partitionIndex];
    if (++partitionCounts[partitionIndex] > oldSlots.length * MAX_LOAD_FACTOR) {
      partitions[partitionIndex] = new int[oldSlots.length * 2];
      for (int value : oldSlots) {
        if (value != 0) {
          fillSlot(partitions[partitionIndex], computeHash(value - 1), value - 1);
        }
      }
    }
    fillSlot(partitions[partitionIndex], hash, ordinal);
  }

  private static void fillSlot(int[] slots, long hash, int ordinal) {
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = ordinal + 1;
  }

  private long computeHash(int ordinal) {
    return computeHash(getField(ordinal, KEY_HIGH), getField(ordinal, KEY_LOW));
  }

  private static long computeHash(long keyHigh, long keyLow) {
    return HashCommon.mix(keyHigh * 31 + keyLow);
  }

  private static int getPartitionIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }
}
