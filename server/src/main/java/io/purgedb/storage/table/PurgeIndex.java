package io.purgedb.storage.table;

import java.util.Map;
import java.util.TreeMap;

/**
 * The position and size of each retained purge record, at 12 bytes each. Entries may arrive in any
 * order, as they do when a compacted log is replayed.
 */
public final class PurgeIndex {
  private static final int CHUNK_BITS = 8;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  /** Receives the entries of {@link #scan}. It must not change the index. */
  @FunctionalInterface
  public interface EntryVisitor {
    void visit(long sequence, long position, int sizeBytes);
  }

  /** A number of records and their total size. */
  public record Totals(long recordCount, long sizeBytes) {}

  private static final class Chunk {
    final long[] positions = new long[1 << CHUNK_BITS];
    final int[] sizes = new int[1 << CHUNK_BITS];
    int recordCount;
    long sizeBytes;
  }

  private final TreeMap<Long, Chunk> chunks = new TreeMap<>();
  private final LiveByteMap liveBytes;
  private long recordCount;
  private long sizeBytes;
  private int maxRecordBytes;

  public PurgeIndex(LiveByteMap liveBytes) {
    this.liveBytes = liveBytes;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the largest record that the table has held. */
  public int getMaxRecordBytes() {
    return maxRecordBytes;
  }

  /** Returns the position of the record with {@code sequence}, or 0. */
  public long getPosition(long sequence) {
    Chunk chunk = chunks.get(sequence >> CHUNK_BITS);
    return chunk == null ? 0 : chunk.positions[(int) sequence & CHUNK_MASK];
  }

  public void setEntry(long sequence, long position, int recordSizeBytes) {
    Chunk chunk = chunks.computeIfAbsent(sequence >> CHUNK_BITS, _ -> new Chunk());
    int slot = (int) sequence & CHUNK_MASK;
    int addedCount = Long.signum(position) - Long.signum(chunk.positions[slot]);
    chunk.recordCount += addedCount;
    recordCount += addedCount;
    chunk.sizeBytes += recordSizeBytes - chunk.sizes[slot];
    sizeBytes += recordSizeBytes - chunk.sizes[slot];
    liveBytes.removeRecord(chunk.positions[slot], chunk.sizes[slot]);
    liveBytes.addRecord(position, recordSizeBytes);
    chunk.positions[slot] = position;
    chunk.sizes[slot] = recordSizeBytes;
    maxRecordBytes = Math.max(maxRecordBytes, recordSizeBytes);
    if (chunk.recordCount == 0) {
      chunks.remove(sequence >> CHUNK_BITS);
    }
  }

  public void removeEntry(long sequence) {
    setEntry(sequence, 0, 0);
  }

  /** Removes the entries at or below {@code sequence}. */
  public void removeThrough(long sequence) {
    Map<Long, Chunk> earlierChunks = chunks.headMap(sequence >> CHUNK_BITS);
    for (Chunk chunk : earlierChunks.values()) {
      recordCount -= chunk.recordCount;
      sizeBytes -= chunk.sizeBytes;
      for (int slot = 0; slot <= CHUNK_MASK; slot++) {
        liveBytes.removeRecord(chunk.positions[slot], chunk.sizes[slot]);
      }
    }
    earlierChunks.clear();
    for (long each = sequence & ~(long) CHUNK_MASK; each <= sequence; each++) {
      if (getPosition(each) != 0) {
        removeEntry(each);
      }
    }
  }

  /** Returns the highest sequence of an entry that is at most {@code sequence}, or 0. */
  public long findLastSequence(long sequence) {
    for (Map.Entry<Long, Chunk> entry :
        chunks.headMap(sequence >> CHUNK_BITS, true).descendingMap().entrySet()) {
      long baseSequence = entry.getKey() << CHUNK_BITS;
      for (int slot = (int) Math.min(CHUNK_MASK, sequence - baseSequence); slot >= 0; slot--) {
        if (entry.getValue().positions[slot] != 0) {
          return baseSequence + slot;
        }
      }
    }
    return 0;
  }

  /**
   * Visits, in order, up to {@code maxCount} entries after {@code afterSequence} and at or below
   * {@code throughSequence}.
   *
   * @return the sequence after which a further scan continues; {@code throughSequence} at the end
   */
  public long scan(long afterSequence, long throughSequence, int maxCount, EntryVisitor visitor) {
    int count = 0;
    for (Map.Entry<Long, Chunk> entry : chunks.tailMap(afterSequence >> CHUNK_BITS).entrySet()) {
      long baseSequence = entry.getKey() << CHUNK_BITS;
      Chunk chunk = entry.getValue();
      for (int slot = getSlotAfter(afterSequence, baseSequence); slot <= CHUNK_MASK; slot++) {
        if (baseSequence + slot > throughSequence) {
          return throughSequence;
        }
        if (chunk.positions[slot] != 0) {
          if (count++ >= maxCount) {
            return baseSequence + slot - 1;
          }
          visitor.visit(baseSequence + slot, chunk.positions[slot], chunk.sizes[slot]);
        }
      }
    }
    return throughSequence;
  }

  /** Sums the entries after {@code afterSequence}, in one step for each 256 of them. */
  public Totals computeTotals(long afterSequence) {
    long recordCount = 0;
    long totalBytes = 0;
    for (Map.Entry<Long, Chunk> entry : chunks.tailMap(afterSequence >> CHUNK_BITS).entrySet()) {
      Chunk chunk = entry.getValue();
      recordCount += chunk.recordCount;
      totalBytes += chunk.sizeBytes;
      int skippedSlotCount = getSlotAfter(afterSequence, entry.getKey() << CHUNK_BITS);
      for (int slot = 0; slot < skippedSlotCount; slot++) {
        recordCount -= Long.signum(chunk.positions[slot]);
        totalBytes -= chunk.sizes[slot];
      }
    }
    return new Totals(recordCount, totalBytes);
  }

  private static int getSlotAfter(long sequence, long baseSequence) {
    return (int) Math.max(0, sequence - baseSequence + 1);
  }
}
