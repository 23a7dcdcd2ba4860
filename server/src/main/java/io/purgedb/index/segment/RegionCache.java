package io.purgedb.index.segment;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The decrypted and verified ranges of one worker's text segments that searches read repeatedly.
 * Thread-safe, and deterministic on one thread. See journal/search-cache.md.
 *
 * <p>A range is admitted once its recent misses have cost as much as reading all of it, so the
 * cache at most doubles the reads of a working set that exceeds it. Eviction is second-chance. The
 * ranges of a segment are dropped when it is released, which precedes the erasure of its file.
 */
final class RegionCache {
  /** A read costs as much as this many more bytes. */
  static final int READ_COST_BYTES = 8192;

  /** The heap size of an {@link Entry}, its slot in the map and the header of its array. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /** No range takes more than this fraction of the capacity. */
  private static final int MIN_ENTRY_COUNT = 16;

  private static final int BYTES_PER_MISS_SLOT = 8192;

  /** An element of the circular list in eviction order. */
  private static final class Entry {
    final SegmentRanges owner;
    final long offset;
    final Object value;
    final int sizeBytes;
    boolean isReferenced;
    Entry previous = this;
    Entry next = this;

    Entry(SegmentRanges owner, long offset, Object value, int sizeBytes) {
      this.owner = owner;
      this.offset = offset;
      this.value = value;
      this.sizeBytes = sizeBytes;
    }
  }

  private final long capacityBytes;

  /**
   * By the hash of a range, 32 further bits of that hash above the cost of its misses. Another
   * range replaces the slot, so only recent misses count.
   */
  private long[] missSlots = {};

  /** The next candidate for an eviction. */
  private @Nullable Entry oldest;

  private long sizeBytes;
  private long segmentCount;

  RegionCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized SegmentRanges addSegment() {
    return new SegmentRanges(++segmentCount);
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  private void linkEntry(Entry entry) {
    if (oldest == null) {
      oldest = entry;
    } else {
      entry.next = oldest;
      entry.previous = oldest.previous;
      oldest.previous.next = entry;
      oldest.previous = entry;
    }
    sizeBytes += entry.sizeBytes;
  }

  @SuppressWarnings("ReferenceEquality")
  private void unlinkEntry(Entry entry) {
    if (entry == oldest) {
      oldest = entry.next == entry ? null : entry.next;
    }
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    sizeBytes -= entry.sizeBytes;
  }

  private void evictEntries(long maxSizeBytes) {
    for (Entry entry = oldest; entry != null && sizeBytes > maxSizeBytes; entry = oldest) {
      if (entry.isReferenced) {
        entry.isReferenced = false;
        oldest = entry.next;
      } else {
        entry.owner.entries.remove(entry.offset);
        unlinkEntry(entry);
      }
    }
  }

  /** The cached ranges of one segment, by their file offsets. Nobody may modify their arrays. */
  final class SegmentRanges {
    private final long segmentId;
    private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>(0);
    private boolean isClosed;

    private SegmentRanges(long segmentId) {
      this.segmentId = segmentId;
    }

    byte @Nullable [] findBytes(long offset) {
      return (byte[]) findValue(offset);
    }

    long @Nullable [] findWords(long offset) {
      return (long[]) findValue(offset);
    }

    @Nullable FieldTerms findTerms(long key) {
      return (FieldTerms) findValue(key);
    }

    private @Nullable Object findValue(long offset) {
      synchronized (RegionCache.this) {
        Entry entry = entries.get(offset);
        if (entry == null) {
          return null;
        }
        entry.isReferenced = true;
        return entry.value;
      }
    }

    /**
     * Records that a search is about to read {@code readBytes} of an absent range of {@code length}
     * bytes, and returns whether it should read and add the whole range instead.
     */
    boolean recordMiss(long offset, int length, long readBytes) {
      synchronized (RegionCache.this) {
        if (!acceptsLength(length)) {
          return false;
        }
        if (missSlots.length == 0) {
          missSlots = new long[Math.clamp(capacityBytes / BYTES_PER_MISS_SLOT, 256, 1 << 20)];
        }
        long hash = HashCommon.murmurHash3(HashCommon.mix(segmentId) + offset);
        int slot = Math.floorMod((int) hash, missSlots.length);
        int formerCost = (missSlots[slot] ^ hash) >>> 32 == 0 ? (int) missSlots[slot] : 0;
        boolean isAdmitted = formerCost > length;
        long cost = Math.min(Integer.MAX_VALUE, formerCost + READ_COST_BYTES + readBytes);
        missSlots[slot] = isAdmitted ? 0 : (hash & -1L << 32) | cost;
        return isAdmitted;
      }
    }

    private boolean acceptsLength(int length) {
      return !isClosed && length <= capacityBytes / MIN_ENTRY_COUNT - ENTRY_OVERHEAD_BYTES;
    }

    void addBytes(long offset, byte[] bytes) {
      addValue(offset, bytes, bytes.length);
    }

    void addWords(long offset, long[] words) {
      addValue(offset, words, words.length * Long.BYTES);
    }

    /** {@code length} is the heap size of {@code value}. */
    void addValue(long offset, Object value, int length) {
      synchronized (RegionCache.this) {
        if (acceptsLength(length) && !entries.containsKey(offset)) {
          Entry entry = new Entry(this, offset, value, length + ENTRY_OVERHEAD_BYTES);
          evictEntries(capacityBytes - entry.sizeBytes);
          entries.put(offset, entry);
          linkEntry(entry);
        }
      }
    }

    /** Drops all ranges, and refuses those that running searches add later. */
    void close() {
      synchronized (RegionCache.this) {
        isClosed = true;
        entries.values().forEach(RegionCache.this::unlinkEntry);
        entries.clear();
        entries.trim();
      }
    }
  }
}
