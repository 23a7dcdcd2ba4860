package io.purgedb.index;

import io.purgedb.runtime.EventLoop;
import java.io.IOException;

/** Reads on the event loop, from the page cache only and within a budget for each task. */
final class CachedRegionReader implements RegionReader {
  /** The read must be repeated in an offloaded task. */
  static final class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    WouldBlockException() {
      super("the region is not cached or exceeds the task's budget", null, false, false);
    }
  }

  private static final int TASK_BUDGET_BYTES = 1 << 20;

  /** The cost of a system call, in bytes of postings that take as long to process. */
  private static final int READ_COST_BYTES = 2048;

  private static final int MAX_REGION_BYTES = 512 << 10;

  private final EventLoop loop;

  private int usedBytes;

  CachedRegionReader(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public byte[] read(Segment segment, long offset, int length) throws IOException {
    int regionLength = length + Integer.BYTES;
    if (regionLength > MAX_REGION_BYTES || usedBytes + regionLength > TASK_BUDGET_BYTES) {
      throw new WouldBlockException();
    }
    if (usedBytes == 0) {
      loop.execute(() -> usedBytes = 0);
    }
    usedBytes += regionLength + READ_COST_BYTES;
    byte[] region = new byte[length + Bytes.PADDING];
    if (!segment.file.tryReadCached(region, regionLength, offset)) {
      throw new WouldBlockException();
    }
    return RegionReader.verifyRegion(segment.path, region, offset, length);
  }
}
