package io.purgedb.replication;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and periodically logs how often the {@link StateDigests} of two copies match. */
final class DigestStatistics {
  private static final Logger LOGGER = LoggerFactory.getLogger(DigestStatistics.class);
  private static final int PULLS_PER_LOG_ENTRY = 5_000;

  /** The first pull of an incarnation spans a gap of sequences, which are not changes. */
  private static final long MAX_CHANGE_COUNT = 1 << 20;

  private long idlePullCount;
  private long pullCount;
  private long fullMatchCount;
  private long changeCount;
  private long skippedChangeCount;

  void recordIdlePull() {
    idlePullCount++;
  }

  void recordPull(long pendingCount, long skippedCount) {
    if (pendingCount > MAX_CHANGE_COUNT) {
      return;
    }
    changeCount += pendingCount;
    skippedChangeCount += skippedCount;
    fullMatchCount += skippedCount == pendingCount ? 1 : 0;
    if (++pullCount % PULLS_PER_LOG_ENTRY == 0) {
      LOGGER.info(
          "State digests: idle_pulls={} pulls={} full_matches={} changes={} skipped_changes={}",
          idlePullCount,
          pullCount,
          fullMatchCount,
          changeCount,
          skippedChangeCount);
    }
  }
}
