package io.purgedb.replication.copy;

import java.time.Duration;

/**
 * The limits and periods of replication.
 *
 * @param requestTimeout how long a read or edit retries before it answers 503
 * @param syncPeriod the time between anti-entropy rounds with each peer
 * @param syncBatchCount the number of changes from which the sizes of rounds and steps derive
 * @param catchUp the rate limit of catch-up
 * @param expiry when purge checkpoints expire without an operator
 */
public record ReplicationConfig(
    Duration requestTimeout,
    Duration syncPeriod,
    int syncBatchCount,
    CatchUp catchUp,
    Expiry expiry) {
  public static final ReplicationConfig DEFAULT =
      new ReplicationConfig(
          Duration.ofSeconds(10),
          Duration.ofMillis(200),
          1024,
          new CatchUp(3_000, 200_000, Duration.ofMillis(20)),
          new Expiry(Duration.ofSeconds(10), Duration.ofHours(4), 256L << 20));

  /**
   * The catch-up rate of one worker, in documents of about 2 KB per second.
   *
   * @param minRate the floor, so that catch-up always finishes
   * @param targetReadLatency the rate falls while over 1% of the reads take longer
   */
  public record CatchUp(int minRate, int maxRate, Duration targetReadLatency) {
    public CatchUp {
      if (minRate < 1 || maxRate < minRate) {
        throw new IllegalArgumentException(
            "catch-up needs 1 <= minRate <= maxRate, but they are " + minRate + " and " + maxRate);
      }
    }
  }

  /**
   * The policy that expires purge checkpoints.
   *
   * @param checkPeriod the time between checks, over which a consumer must gain on the log
   * @param maxSilence how long a checkpoint may pin records without advancing
   * @param maxPinnedBytes what one consumer may pin on one worker, divided evenly among its copies
   */
  public record Expiry(Duration checkPeriod, Duration maxSilence, long maxPinnedBytes) {}
}
