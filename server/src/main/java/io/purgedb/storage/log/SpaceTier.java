package io.purgedb.storage.log;

/**
 * The users of the ready segments on a full disk, by falling priority. Each leaves the space that
 * the earlier ones need to free more.
 */
public enum SpaceTier {
  /** Leaves space for the commits of the eraser and of checkpoints. */
  COMPACTION(0.125),

  /** Leaves space for a round of compaction, which copies a segment before it frees one. */
  PURGES(1.5),

  /** Small records that an erasure, a revocation or a read depends on. Leaves space for purges. */
  PRIORITY_RECORDS(1.75);

  /** The ready space that must remain, in units of the largest segment. */
  final double minReadySegmentCount;

  SpaceTier(double minReadySegmentCount) {
    this.minReadySegmentCount = minReadySegmentCount;
  }
}
