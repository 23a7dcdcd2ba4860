package io.purgedb.storage.log;

/**
 * The ready space for the growth of the log during one pass of compaction. A copy has a longer link
 * than its original, and each commit is padded, so a range of live records uses more space than it
 * frees.
 *
 * <p>A pass uses the reserve permanently, and a second pass over the same records does not need it.
 * So a full disk withholds the reserve only while a pass would reclaim more than its own padding.
 */
public final class CompactionReserve {
  /**
   * The last step of a round, its seal, and one more for rounds that are shorter than a segment.
   */
  private static final int COMMITS_PER_SEGMENT = 3;

  private static final int VARINT_BITS_PER_BYTE = 7;

  private final Log log;
  private final LogSegmentFiles files;
  private final int blockBytes;

  /** An upper bound of the size of the log after a pass. */
  private long maxCompactedBytes;

  private boolean isCompactionBlocked;

  CompactionReserve(Log log, LogSegmentFiles files, int blockBytes) {
    this.log = log;
    this.files = files;
    this.blockBytes = blockBytes;
  }

  /**
   * Sizes the reserve for a pass that copies {@code recordCount} records of {@code liveBytes} in
   * {@code stepCount} full steps.
   */
  public void updateSize(long liveBytes, long recordCount, long stepCount) {
    long segmentBytes = files.getLargestCapacityBytes();
    if (segmentBytes == 0) {
      return;
    }
    int linkBits =
        Long.SIZE
            - Long.numberOfLeadingZeros(
                Math.max(files.getSizeBytes(), log.getEndPosition() - files.getStartPosition()));
    long linkGrowthBytes = recordCount * (Math.ceilDiv(linkBits, VARINT_BITS_PER_BYTE) - 1);
    long paddingBytes = blockBytes * (stepCount + COMMITS_PER_SEGMENT * liveBytes / segmentBytes);
    maxCompactedBytes = liveBytes + paddingBytes + segmentBytes / 2;
    // Other records may use paddingBytes before the log exceeds maxCompactedBytes, so it counts
    // twice. SpaceTier.PURGES already leaves half a segment.
    files.setCompactionReserveBytes(
        Math.max(0, linkGrowthBytes + 2 * paddingBytes - segmentBytes / 2));
  }

  /** Records whether the latest round ended at a record for whose copy the disk had no space. */
  public void setCompactionBlocked(boolean isBlocked) {
    isCompactionBlocked = isBlocked;
  }

  public boolean isCompactionBlocked() {
    return isCompactionBlocked;
  }

  /** Returns the ready space that purges and small records leave in addition to their tier's. */
  public long getWithheldBytes() {
    return files.isDiskFull()
            && !isCompactionBlocked
            && files.getUncompactedBytes(log.getEndPosition()) > maxCompactedBytes
        ? files.getCompactionReserveBytes()
        : 0;
  }
}
