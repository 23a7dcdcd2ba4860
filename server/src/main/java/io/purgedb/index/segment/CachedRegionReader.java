package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.runtime.EventLoop;
import java.io.IOException;

/**
 * Reads on the event loop, from the page cache only and within a budget for each search, or else
 * for each task.
 */
final class CachedRegionReader implements RegionReader {
  /** The read must be repeated in an offloaded task. */
  static final class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    WouldBlockException() {
      super("the region is not cached or exceeds the task's budget", null, false, false);
    }
  }

  private static final int BUDGET_BYTES = 512 << 10;

  /** The cost of a system call, in bytes of postings that take as long to process. */
  private static final int READ_COST_BYTES = 2048;

  /**
   * A bitmap or a probed list takes this many times less time for each byte than a decoded list.
   */
  private static final int UNDECODED_COST_DIVISOR = 8;

  private final EventLoop loop;

  private byte[] scratch = new byte[0];
  private int usedBytes;
  private boolean isResetQueued;

  CachedRegionReader(EventLoop loop) {
    this.loop = loop;
  }

  void resetBudget() {
    usedBytes = 0;
  }

  @Override
  public byte[] read(Segment segment, long offset, int length) throws IOException {
    chargeRead(length + READ_COST_BYTES);
    return readInto(new byte[length + Bytes.PADDING], segment, offset, length);
  }

  @Override
  public byte[] readTemporary(Segment segment, long offset, int length, boolean isDecoded)
      throws IOException {
    chargeRead(length / (isDecoded ? 1 : UNDECODED_COST_DIVISOR) + READ_COST_BYTES);
    return readInto(reserveScratch(length), segment, offset, length);
  }

  /** As {@link #readTemporary}, for a part of a region with the CRC-32C {@code checksum}. */
  byte[] readPage(Segment segment, long offset, int length, int checksum) throws IOException {
    chargeRead(READ_COST_BYTES);
    byte[] page = reserveScratch(length);
    copyCached(page, segment, offset, length);
    RegionReader.verifyChecksum(segment.path, page, offset, length, checksum);
    return page;
  }

  private byte[] reserveScratch(int length) {
    if (scratch.length < length + Bytes.PADDING) {
      scratch = new byte[2 * length + Bytes.PADDING];
    }
    return scratch;
  }

  private void chargeRead(int costBytes) {
    if (costBytes > BUDGET_BYTES - usedBytes) {
      throw new WouldBlockException();
    }
    usedBytes += costBytes;
    if (!isResetQueued) {
      isResetQueued = true;
      loop.execute(
          () -> {
            isResetQueued = false;
            resetBudget();
          });
    }
  }

  private static byte[] readInto(byte[] region, Segment segment, long offset, int length)
      throws IOException {
    copyCached(region, segment, offset, length + Integer.BYTES);
    return RegionReader.verifyRegion(segment.path, region, offset, length);
  }

  private static void copyCached(byte[] target, Segment segment, long offset, int length) {
    if (!segment.file.tryReadCached(target, length, offset)) {
      throw new WouldBlockException();
    }
  }
}
