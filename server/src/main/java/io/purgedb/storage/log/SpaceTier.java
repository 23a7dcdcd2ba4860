package io.purgedb.storage.log;

/**
 * The users of the ready segments on a full disk, by falling priority. Each leaves the space that
 * the earlier ones need to free more.
 */
public enum SpaceTier {
  /** Leaves space for the commits of the eraser and of checkpoints. */
  COMPACTION(0.125),

  /**
   * Leaves one segment for a round of compaction, which copies before it frees, and one for the
   * commits during a whole pass. {@link CompactionReserve} adds what a long pass needs beyond that.
   */
  PURGES(2),

  /**
   * New leaves: below the disk reserve, only those that an erasure, a revocation or a read depends
   * on. Leaves space for purges.
   */
  PRIORITY_RECORDS(2.25);

  /** The ready space that must remain, in units of the largest segment. */
  final double minReadySegmentCount;

  SpaceTier(double minReadySegmentCount) {
    this.minReadySegmentCount = minReadySegmentCount;
  }
}
