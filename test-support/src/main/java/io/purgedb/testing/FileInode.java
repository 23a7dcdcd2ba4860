package io.purgedb.testing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The content of a simulated file, with the durable content of every unsynced sector. */
final class FileInode implements Inode {
  private static final int SECTOR_SIZE_BYTES = 512;

  private final TreeMap<Integer, byte[]> durableSectors = new TreeMap<>();

  /** The durable content of the sectors that a failed sync left clean in the page cache. */
  private final TreeMap<Integer, byte[]> unwrittenSectors = new TreeMap<>();

  /** The offsets of the bytes that were written since their last sync. */
  private final BitSet unsyncedOffsets = new BitSet();

  /** A whole number of sectors. Bytes beyond {@code sizeBytes} are zero. */
  private byte[] content = new byte[0];

  /** The offsets whose reads fail until they are written. */
  final BitSet unreadableOffsets = new BitSet();

  private int sizeBytes;
  private int durableSizeBytes;

  int getSize() {
    return sizeBytes;
  }

  byte[] getBytes() {
    return Arrays.copyOf(content, sizeBytes);
  }

  boolean isReadable(int offset, int lengthBytes) {
    int next = unreadableOffsets.nextSetBit(offset);
    return next < 0 || next >= offset + lengthBytes;
  }

  void read(ByteBuffer target, int offset) {
    if (target.hasRemaining()) {
      target.put(content, offset, target.remaining());
    }
  }

  void write(ByteBuffer source, int offset, int lengthBytes) {
    if (lengthBytes > 0) {
      prepareChange(offset, offset + lengthBytes);
      unsyncedOffsets.set(offset, offset + lengthBytes);
      unreadableOffsets.clear(offset, offset + lengthBytes);
      source.get(content, offset, lengthBytes);
      sizeBytes = Math.max(sizeBytes, offset + lengthBytes);
    }
  }

  void truncate(int newSizeBytes) {
    int endOffset = Math.max(newSizeBytes, sizeBytes);
    prepareChange(Math.min(newSizeBytes, sizeBytes), endOffset);
    Arrays.fill(content, newSizeBytes, endOffset, (byte) 0);
    sizeBytes = newSizeBytes;
  }

  void sync() {
    durableSectors.clear();
    unsyncedOffsets.clear();
    durableSizeBytes = sizeBytes;
  }

  /** Makes the sectors of a range durable, and the size if the range extends the file. */
  void syncRange(int startOffset, int endOffset) {
    getUnsyncedSectors(startOffset, endOffset).clear();
    unsyncedOffsets.clear(startOffset, endOffset);
    durableSizeBytes = Math.max(durableSizeBytes, endOffset);
  }

  /** Marks the sectors of a range as clean, although about half of them were not written. */
  void failSync(RandomGenerator random, int startOffset, int endOffset) {
    getUnsyncedSectors(startOffset, endOffset)
        .forEach(
            (sector, bytes) -> {
              if (random.nextBoolean()) {
                unwrittenSectors.put(sector, bytes);
              }
            });
    syncRange(startOffset, endOffset);
  }

  /** Replaces the clean sectors by their durable content. */
  void dropCleanSectors() {
    copySectors(unwrittenSectors, content);
    unwrittenSectors.clear();
  }

  /**
   * Durably fills one random block that has an unsynced byte with zeros or random bytes.
   *
   * @return false if there is no such block
   */
  boolean tearBlock(RandomGenerator random, int blockBytes) {
    int[] blocks =
        unsyncedOffsets.stream()
            .filter(offset -> offset < sizeBytes)
            .map(offset -> offset / blockBytes)
            .distinct()
            .toArray();
    if (blocks.length == 0) {
      return false;
    }
    int startOffset = blocks[random.nextInt(blocks.length)] * blockBytes;
    boolean isZeroed = random.nextBoolean();
    for (int offset = startOffset;
        offset < Math.min(sizeBytes, startOffset + blockBytes);
        offset++) {
      content[offset] = isZeroed ? 0 : (byte) random.nextInt();
      byte[] durableSector = durableSectors.get(offset / SECTOR_SIZE_BYTES);
      if (durableSector != null) {
        durableSector[offset % SECTOR_SIZE_BYTES] = content[offset];
      }
    }
    return true;
  }

  void flipBit(int offset, int bitIndex) {
    content[offset] ^= (byte) (1 << bitIndex);
  }

  /** Keeps each unsynced sector, and the unsynced size, with probability {@code keepRate}. */
  void losePower(RandomGenerator random, double keepRate) {
    dropCleanSectors();
    for (Map.Entry<Integer, byte[]> sector : durableSectors.entrySet()) {
      if (random.nextDouble() >= keepRate) {
        int offset = sector.getKey() * SECTOR_SIZE_BYTES;
        System.arraycopy(sector.getValue(), 0, content, offset, SECTOR_SIZE_BYTES);
      }
    }
    if (random.nextDouble() >= keepRate) {
      boolean isPartial = keepRate > 0 && sizeBytes > durableSizeBytes;
      sizeBytes = isPartial ? random.nextInt(durableSizeBytes, sizeBytes) : durableSizeBytes;
    }
    Arrays.fill(content, sizeBytes, content.length, (byte) 0);
    sync();
  }

  /** Returns the content as of the last sync. */
  byte[] getSyncedBytes() {
    byte[] synced =
        durableSectors.isEmpty() && unwrittenSectors.isEmpty() ? content : content.clone();
    copySectors(durableSectors, synced);
    copySectors(unwrittenSectors, synced);
    return Arrays.copyOf(synced, durableSizeBytes);
  }

  @Override
  public FileInode copy() {
    FileInode copy = new FileInode();
    copy.content = content.clone();
    copy.sizeBytes = sizeBytes;
    copy.durableSizeBytes = sizeBytes;
    return copy;
  }

  private Map<Integer, byte[]> getUnsyncedSectors(int startOffset, int endOffset) {
    return durableSectors.subMap(
        startOffset / SECTOR_SIZE_BYTES, Math.ceilDiv(endOffset, SECTOR_SIZE_BYTES));
  }

  private static void copySectors(Map<Integer, byte[]> sectors, byte[] target) {
    sectors.forEach(
        (sector, bytes) ->
            System.arraycopy(bytes, 0, target, sector * SECTOR_SIZE_BYTES, bytes.length));
  }

  /** Grows the content to {@code endOffset} and saves the durable sectors of the range. */
  private void prepareChange(int startOffset, int endOffset) {
    int endSector = Math.ceilDiv(endOffset, SECTOR_SIZE_BYTES);
    if (endOffset > content.length) {
      content = Arrays.copyOf(content, Math.max(2 * content.length, endSector * SECTOR_SIZE_BYTES));
    }
    for (int sector = startOffset / SECTOR_SIZE_BYTES; sector < endSector; sector++) {
      int offset = sector * SECTOR_SIZE_BYTES;
      durableSectors.computeIfAbsent(sector, unwrittenSectors::remove);
      durableSectors.computeIfAbsent(
          sector, _ -> Arrays.copyOfRange(content, offset, offset + SECTOR_SIZE_BYTES));
    }
  }
}
