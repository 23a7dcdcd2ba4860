package io.purgedb.transport;

import java.time.Duration;

/**
 * When one type of call is repeated on another node. The hedge delay follows the 95th percentile of
 * the observed latency, or the 90th above {@code targetDelay}.
 *
 * @param stallDelay the age from which a call is stalled; see {@link PeerHealth#shouldHedge}
 * @param callsPerHedge the answered calls that pay for one hedge
 * @param maxBurstCount the hedges that the budget can save up
 */
public record HedgePolicy(
    Duration minDelay,
    Duration targetDelay,
    Duration maxDelay,
    Duration stallDelay,
    int callsPerHedge,
    int maxBurstCount) {
  public static final Duration ADAPTIVE_STALL_DELAY = Duration.ofMillis(120);

  /** Returns the policy for calls about one document. */
  public static HedgePolicy createAdaptive(Duration targetDelay) {
    return new HedgePolicy(
        Duration.ofMillis(5), targetDelay, Duration.ofMillis(50), ADAPTIVE_STALL_DELAY, 8, 512);
  }

  /** Returns the policy for expensive calls, whose latency depends on the request. */
  public static HedgePolicy createFixed(Duration delay) {
    return new HedgePolicy(delay, delay, delay, Duration.ofNanos(Long.MAX_VALUE), 20, 20);
  }
}
