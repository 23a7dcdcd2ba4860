package io.purgedb.cluster.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Detects a leader whose round trips are short enough for MicroRaft's heartbeat timeout, but too
 * long for the timeouts of reads and commands.
 */
final class SlowLeaderDetector {
  private static final long MIN_FAILURE_DURATION_NANOS = Duration.ofSeconds(2).toNanos();

  /** Limits the elections if every voter is slow. */
  private static final long MIN_STEP_DOWN_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  /** Covers the election of a successor, which the terms of a slow candidate would depose. */
  private static final long CANDIDACY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  /** The time of the first failed call since the last successful one. */
  private final Map<Integer, Long> firstFailureNanosByVoterId = new HashMap<>();

  private final IntPredicate isDown;
  private long lastStepDownNanos;

  SlowLeaderDetector(IntPredicate isDown, long nowNanos) {
    this.isDown = isDown;
    lastStepDownNanos = nowNanos - MIN_STEP_DOWN_INTERVAL_NANOS;
  }

  void recordSuccess(int voterId) {
    firstFailureNanosByVoterId.remove(voterId);
  }

  void recordFailure(int voterId, long nowNanos) {
    firstFailureNanosByVoterId.putIfAbsent(voterId, nowNanos);
  }

  void recordStepDown(long nowNanos) {
    lastStepDownNanos = nowNanos;
  }

  boolean canBecomeCandidate(long nowNanos) {
    return nowNanos - lastStepDownNanos >= CANDIDACY_DELAY_NANOS;
  }

  /** Returns whether the voters that respond, but too late, can elect a leader by themselves. */
  boolean shouldStepDown(int voterCount, long nowNanos) {
    long lateVoterCount =
        firstFailureNanosByVoterId.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= MIN_FAILURE_DURATION_NANOS)
            .filter(entry -> !isDown.test(entry.getKey()))
            .count();
    return lateVoterCount > voterCount / 2
        && nowNanos - lastStepDownNanos >= MIN_STEP_DOWN_INTERVAL_NANOS;
  }
}
