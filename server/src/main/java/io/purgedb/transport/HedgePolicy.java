package io.purgedb.transport;

import java.time.Duration;

/**
 * When one type of call is repeated on another node. The hedge delay follows the 95th percentile of
 * the observed latency, or the 90th above {@code targetDelay}.
 *
 * @param callsPerHedge the answered calls that pay for one hedge
 * @param maxBurstCount the hedges that the budget can save up
 */
public record HedgePolicy(
    Duration minDelay,
    Duration targetDelay,
    Duration maxDelay,
    int callsPerHedge,
    int maxBurstCount) {
  /** Returns the policy for calls about one document. */
  public static HedgePolicy createAdaptive(Duration targetDelay) {
    return new HedgePolicy(Duration.ofMillis(5), targetDelay, Duration.ofMillis(50), 8, 512);
  }

  /** Returns the policy for expensive calls, whose latency depends on the request. */
  public static HedgePolicy createFixed(Duration delay) {
    return new HedgePolicy(delay, delay, delay, 20, 20);
  }
}
