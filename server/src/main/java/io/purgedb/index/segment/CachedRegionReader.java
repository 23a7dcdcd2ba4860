package io.purgedb.index.segment;

import io.purgedb.runtime.EventLoop;

/**
 * Reads on the event loop, from the page cache only and within a budget for each search, or else
 * for each task.
 */
final class CachedRegionReader implements RegionReader {
  /** The read must be repeated in an offloaded task. */
  static final class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final boolean isCacheMiss;

    WouldBlockException(boolean isCacheMiss) {
      super("the region is not cached or exceeds the task's budget", null, false, false);
      this.isCacheMiss = isCacheMiss;
    }
  }

  /** About a millisecond, in bytes of a bitmap that take as long to read and intersect. */
  private static final int BUDGET_BYTES = 3 << 20;

  private static final int DECODING_COST_BYTES = 5;

  private final EventLoop loop;

  private int usedBytes;
  private boolean isResetQueued;

  CachedRegionReader(EventLoop loop) {
    this.loop = loop;
  }

  void resetBudget() {
    usedBytes = 0;
  }

  /** Leaves at most {@code remainingBytes} of the current budget. */
  void limitBudget(int remainingBytes) {
    chargeRead(Math.max(0, BUDGET_BYTES - usedBytes - remainingBytes));
  }

  @Override
  public void readUnverified(Segment segment, long offset, byte[] target, int length) {
    chargeRead(length + RegionCache.READ_COST_BYTES);
    if (!segment.file.tryReadCached(target, length, offset)) {
      throw new WouldBlockException(true);
    }
  }

  @Override
  public void chargeDecoding(int count) {
    chargeRead((long) count * DECODING_COST_BYTES);
  }

  private void chargeRead(long costBytes) {
    if (costBytes > BUDGET_BYTES - usedBytes) {
      throw new WouldBlockException(false);
    }
    usedBytes += (int) costBytes;
    if (!isResetQueued) {
      isResetQueued = true;
      loop.execute(
          () -> {
            isResetQueued = false;
            resetBudget();
          });
    }
  }
}
