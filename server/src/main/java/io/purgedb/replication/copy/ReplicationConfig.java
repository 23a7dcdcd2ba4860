package io.purgedb.replication.copy;

import java.time.Duration;

/**
 * The limits and periods of replication.
 *
 * @param requestTimeout how long a read or edit retries before it answers 503
 * @param syncPeriod the time between anti-entropy rounds with each peer
 * @param syncBatchCount the number of changes from which the sizes of rounds and steps derive
 * @param maxCatchUpRate the documents per second that one worker fetches at most in catch-up
 * @param expiry when purge checkpoints expire without an operator
 */
public record ReplicationConfig(
    Duration requestTimeout,
    Duration syncPeriod,
    int syncBatchCount,
    int maxCatchUpRate,
    Expiry expiry) {
  public static final ReplicationConfig DEFAULT =
      new ReplicationConfig(
          Duration.ofSeconds(10),
          Duration.ofMillis(200),
          1024,
          200_000,
          new Expiry(Duration.ofSeconds(10), Duration.ofHours(4), 256L << 20));

  /**
   * The policy that expires purge checkpoints.
   *
   * @param checkPeriod the time between checks, over which a consumer must gain on the log
   * @param maxSilence how long a checkpoint may pin records without advancing
   * @param maxPinnedBytes what all consumers may pin on one worker
   */
  public record Expiry(Duration checkPeriod, Duration maxSilence, long maxPinnedBytes) {}
}
