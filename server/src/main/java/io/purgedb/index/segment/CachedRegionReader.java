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

  int getUsedBytes() {
    return usedBytes;
  }

  @Override
  public byte[] read(Segment segment, long offset, int length) throws IOException {
    chargeRead(length);
    return readInto(new byte[length + Bytes.PADDING], segment, offset, length);
  }

  @Override
  public byte[] readTemporary(Segment segment, long offset, int length) throws IOException {
    chargeRead(length);
    if (scratch.length < length + Bytes.PADDING) {
      scratch = new byte[2 * length + Bytes.PADDING];
    }
    return readInto(scratch, segment, offset, length);
  }

  private void chargeRead(int length) {
    if (length > BUDGET_BYTES - usedBytes) {
      throw new WouldBlockException();
    }
    usedBytes += length + READ_COST_BYTES;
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
    if (!segment.file.tryReadCached(region, length + Integer.BYTES, offset)) {
      throw new WouldBlockException();
    }
    return RegionReader.verifyRegion(segment.path, region, offset, length);
  }
}
