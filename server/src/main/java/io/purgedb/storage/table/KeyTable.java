package io.purgedb.storage.table;

import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The current record of each key: {@link KeyEntries} by ordinal, and a hash table of ordinals. The
 * hash table of a large copy consists of 256 partitions that grow separately, which keeps each
 * resize short.
 *
 * <p>A removed entry's ordinal is reused, lowest first.
 *
 * <p>Recovery addresses entries by ordinal only, and then calls {@link #buildHashTable}.
 */
public final class KeyTable {
  private static final int PARTITION_BITS = 8;
  private static final float MAX_LOAD_FACTOR = 0.8f;

  /** A smaller table has one partition, which saves a cache miss in each lookup. */
  private static final int MIN_PARTITIONED_ORDINAL_COUNT = 1 << 14;

  private static final int MIN_SLOT_COUNT = 16;

  /** A partition with this many slots for each entry shrinks. */
  private static final int SPARSE_SLOTS_PER_ENTRY = 8;

  /**
   * Linear probing. A slot holds 0, or an ordinal plus 1 in the bits of {@link #getOrdinalMask} and
   * bits of the key's hash in the others, so that a probe rarely reads the entry of another key.
   */
  private int[][] partitions = {};

  /**
   * The lengths of the partitions minus 1. Reading them from here avoids a dependent cache miss.
   */
  private int[] slotMasks = {};

  private int[] partitionCounts = {};
  private int partitionMask;
  private final KeyEntries entries = new KeyEntries();
  private final LiveByteMap liveBytes;

  /** No lower ordinal is free. */
  private int lowestFreeOrdinal;

  /** Only keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedWord;

  private int leaflessCount;
  private boolean hasHashTable;
  private int ordinalCount;
  private long documentCount;
  private long deletedCount;
  private long registryCount;
  private long sizeBytes;
  private int maxRecordBytes;

  public KeyTable(LiveByteMap liveBytes) {
    this.liveBytes = liveBytes;
  }

  /**
   * Enables {@link #findOrdinal}. One pass over presized partitions is faster than growing them.
   */
  public void buildHashTable() {
    int partitionCount = ordinalCount < MIN_PARTITIONED_ORDINAL_COUNT ? 1 : 1 << PARTITION_BITS;
    partitionMask = partitionCount - 1;
    partitions = new int[partitionCount][];
    slotMasks = new int[partitionCount];
    partitionCounts = new int[partitionCount];
    for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
      if (!entries.isFree(ordinal)) {
        partitionCounts[getPartitionIndex(computeHash(ordinal))]++;
      }
    }
    for (int index = 0; index < partitionCount; index++) {
      allocatePartition(index);
    }
    for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
      if (!entries.isFree(ordinal)) {
        fillSlot(ordinal);
      }
    }
    hasHashTable = true;
  }

  /** Returns a number that exceeds every ordinal. It never decreases. */
  public int getOrdinalCount() {
    return ordinalCount;
  }

  /** Adds free ordinals until there are {@code minCount}. */
  public void ensureOrdinalCount(int minCount) {
    if (ordinalCount < minCount) {
      entries.ensureCapacity(minCount);
      ordinalCount = minCount;
    }
  }

  /** Returns whether {@code ordinal} has no entry. All its fields are then 0. */
  public boolean isFree(int ordinal) {
    return ordinal >= ordinalCount || entries.isFree(ordinal);
  }

  /** Returns the lowest free ordinal, which may equal {@link #getOrdinalCount}. */
  public int findFreeOrdinal() {
    while (!isFree(lowestFreeOrdinal)) {
      lowestFreeOrdinal = entries.findNextCandidate(lowestFreeOrdinal);
    }
    return lowestFreeOrdinal;
  }

  /** Returns the number of entries without {@link ShardStore#HAS_LEAVES}. */
  public int getLeaflessCount() {
    return leaflessCount;
  }

  /** Returns the ordinal of {@code key}, or -1. */
  public int findOrdinal(DocumentKey key) {
    long hash = computeHash(key.high(), key.low());
    int partitionIndex = getPartitionIndex(hash);
    int[] slots = partitions[partitionIndex];
    int slotMask = slotMasks[partitionIndex];
    int tag = getTag(hash, slotMask);
    int ordinalMask = getOrdinalMask(slotMask);
    for (int slot = (int) hash & slotMask; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      int ordinal = (slots[slot] & ordinalMask) - 1;
      if ((slots[slot] & ~ordinalMask) == tag
          && entries.getKeyLow(ordinal) == key.low()
          && entries.getKeyHigh(ordinal) == key.high()) {
        return ordinal;
      }
    }
    return -1;
  }

  /** Starts to load an entry into the CPU cache. The misses of consecutive calls overlap. */
  public void prefetchEntry(int ordinal) {
    if (ordinal < ordinalCount) {
      prefetchedWord += entries.getKeyHigh(ordinal) + entries.getFlags(ordinal);
    }
  }

  public DocumentKey getKey(int ordinal) {
    return new DocumentKey(entries.getKeyHigh(ordinal), entries.getKeyLow(ordinal));
  }

  public long getDigest(int ordinal) {
    return entries.getDigest(ordinal);
  }

  public long getSequence(int ordinal) {
    return entries.getSequence(ordinal);
  }

  public long getPosition(int ordinal) {
    return entries.getPosition(ordinal);
  }

  public int getSizeBytes(int ordinal) {
    return entries.getSizeBytes(ordinal);
  }

  /** Returns the size of the largest record that the table has held. */
  public int getMaxRecordBytes() {
    return maxRecordBytes;
  }

  public int getFlags(int ordinal) {
    return entries.getFlags(ordinal);
  }

  /** Returns the counts and the total size of the current records, plus the arguments. */
  public ShardStore.Statistics getStatistics(long otherRegistryCount, long otherBytes) {
    return new ShardStore.Statistics(
        documentCount, deletedCount, registryCount + otherRegistryCount, sizeBytes + otherBytes);
  }

  /**
   * Sets the entry of {@code ordinal}, which may lie beyond {@link #getOrdinalCount}. Only before
   * {@link #buildHashTable} may it replace the entry of another key.
   */
  public void setEntry(
      int ordinal,
      DocumentKey key,
      long digest,
      long sequence,
      int flags,
      long position,
      int recordSizeBytes) {
    ensureOrdinalCount(ordinal + 1);
    boolean isNew = isFree(ordinal);
    if (!isNew) {
      countFlags(getFlags(ordinal), -1);
    }
    countFlags(flags, 1);
    entries.setState(ordinal, key, digest);
    replaceRecord(ordinal, sequence, flags, position, recordSizeBytes);
    if (isNew && hasHashTable) {
      insertOrdinal(ordinal);
    }
  }

  /** Frees {@code ordinal}, which has an entry. */
  public void removeEntry(int ordinal) {
    if (hasHashTable) {
      clearSlot(ordinal);
    }
    countFlags(getFlags(ordinal), -1);
    sizeBytes -= getSizeBytes(ordinal);
    liveBytes.removeRecord(getPosition(ordinal), getSizeBytes(ordinal));
    entries.removeEntry(ordinal);
    lowestFreeOrdinal = Math.min(lowestFreeOrdinal, ordinal);
  }

  /** Points an existing entry at a copy of its record. */
  public void moveEntry(int ordinal, long position, int recordSizeBytes) {
    setRecord(ordinal, getFlags(ordinal), position, recordSizeBytes);
  }

  /** As {@link #moveEntry}. {@code flags} may differ in the bits that no statistic counts. */
  public void setRecord(int ordinal, int flags, long position, int recordSizeBytes) {
    replaceRecord(ordinal, getSequence(ordinal), flags, position, recordSizeBytes);
  }

  private void replaceRecord(
      int ordinal, long sequence, int flags, long position, int recordSizeBytes) {
    sizeBytes += recordSizeBytes - getSizeBytes(ordinal);
    maxRecordBytes = Math.max(maxRecordBytes, recordSizeBytes);
    liveBytes.removeRecord(getPosition(ordinal), getSizeBytes(ordinal));
    liveBytes.addRecord(position, recordSizeBytes);
    entries.setRecord(ordinal, sequence, flags, position, recordSizeBytes);
  }

  private void countFlags(int flags, int increment) {
    if ((flags & ShardStore.HAS_LEAVES) == 0) {
      leaflessCount += increment;
    }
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
    int partitionIndex = getPartitionIndex(computeHash(ordinal));
    boolean isFull =
        ++partitionCounts[partitionIndex] > partitions[partitionIndex].length * MAX_LOAD_FACTOR
            || ordinal >= getOrdinalMask(slotMasks[partitionIndex]);
    if (partitionMask == 0 && (isFull || ordinalCount >= MIN_PARTITIONED_ORDINAL_COUNT)) {
      buildHashTable();
      return;
    }
    if (isFull) {
      resizePartition(partitionIndex);
    }
    fillSlot(ordinal);
  }

  /** Removes the slot of {@code ordinal}, and moves the rest of its probe sequence back. */
  private void clearSlot(int ordinal) {
    long hash = computeHash(ordinal);
    int partitionIndex = getPartitionIndex(hash);
    int[] slots = partitions[partitionIndex];
    int slotMask = slotMasks[partitionIndex];
    int ordinalMask = getOrdinalMask(slotMask);
    int gap = (int) hash & slotMask;
    while ((slots[gap] & ordinalMask) != ordinal + 1) {
      gap = (gap + 1) & slotMask;
    }
    for (int slot = (gap + 1) & slotMask; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      int firstProbe = (int) computeHash((slots[slot] & ordinalMask) - 1);
      if (((slot - firstProbe) & slotMask) >= ((slot - gap) & slotMask)) {
        slots[gap] = slots[slot];
        gap = slot;
      }
    }
    slots[gap] = 0;
    if (--partitionCounts[partitionIndex] < slots.length / SPARSE_SLOTS_PER_ENTRY
        && computeSlotCount(partitionIndex) < slots.length) {
      resizePartition(partitionIndex);
    }
  }

  private void resizePartition(int partitionIndex) {
    int[] oldSlots = partitions[partitionIndex];
    int oldOrdinalMask = getOrdinalMask(slotMasks[partitionIndex]);
    allocatePartition(partitionIndex);
    for (int value : oldSlots) {
      if (value != 0) {
        fillSlot((value & oldOrdinalMask) - 1);
      }
    }
  }

  private void allocatePartition(int partitionIndex) {
    int slotCount = computeSlotCount(partitionIndex);
    partitions[partitionIndex] = new int[slotCount];
    slotMasks[partitionIndex] = slotCount - 1;
  }

  /** Returns the least size that fits the partition's count and can hold every ordinal. */
  private int computeSlotCount(int partitionIndex) {
    int slotCount = MIN_SLOT_COUNT;
    while (partitionCounts[partitionIndex] > slotCount * MAX_LOAD_FACTOR
        || ordinalCount > getOrdinalMask(slotCount - 1)) {
      slotCount *= 2;
    }
    return slotCount;
  }

  private void fillSlot(int ordinal) {
    long hash = computeHash(ordinal);
    int partitionIndex = getPartitionIndex(hash);
    int[] slots = partitions[partitionIndex];
    int slotMask = slotMasks[partitionIndex];
    int slot = (int) hash & slotMask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & slotMask;
    }
    slots[slot] = getTag(hash, slotMask) | (ordinal + 1);
  }

  /** Returns a mask that admits twice as many ordinals as 256 such partitions have slots. */
  private static int getOrdinalMask(int slotMask) {
    return (int) Math.min(Integer.MAX_VALUE, ((slotMask + 1L) << (PARTITION_BITS + 1)) - 1);
  }

  private static int getTag(long hash, int slotMask) {
    return (int) (hash >>> (Integer.SIZE - PARTITION_BITS)) & ~getOrdinalMask(slotMask);
  }

  private long computeHash(int ordinal) {
    return computeHash(entries.getKeyHigh(ordinal), entries.getKeyLow(ordinal));
  }

  private static long computeHash(long keyHigh, long keyLow) {
    return HashCommon.mix(keyHigh * 31 + keyLow);
  }

  private int getPartitionIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS)) & partitionMask;
  }
}
