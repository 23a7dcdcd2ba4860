package io.purgedb.transport;

/**
 * Estimates how long a new query stays on one worker, from its arrival to its answer. By Little's
 * law that is the time that all queries were pending, divided by their number. Unlike the latency
 * of past answers, it rises while nothing is answered. A copy that declines queries has a short
 * latency, so the share of the shards that it answers is estimated too.
 */
public final class QueryQueueMeter {
  private static final double TIME_CONSTANT_NANOS = 100e6;
  private static final double SHARE_TIME_CONSTANT_NANOS = 300e6;

  private int pendingCount;
  private long lastUpdateNanos;

  // Both decay exponentially, and are as of lastUpdateNanos.
  private double pendingNanos;
  private double finishedCount;

  // Both decay exponentially, and are as of lastResponseNanos.
  private double responseCount;
  private double declinedCount;
  private long lastResponseNanos;

  /** {@code declinedShare} is the fraction of the requested shards that the response lacks. */
  public void recordResponse(double declinedShare, long nowNanos) {
    double decay = computeShareDecay(nowNanos);
    responseCount = responseCount * decay + 1;
    declinedCount = declinedCount * decay + declinedShare;
    lastResponseNanos = nowNanos;
  }

  /** The estimate rises to 1 without queries. */
  public double estimateAnsweredShare(long nowNanos) {
    double decay = computeShareDecay(nowNanos);
    return 1 - declinedCount * decay / Math.max(1, responseCount * decay);
  }

  private double computeShareDecay(long nowNanos) {
    return StrictMath.exp(
        -Math.abs((double) (nowNanos - lastResponseNanos)) / SHARE_TIME_CONSTANT_NANOS);
  }

  void recordArrival(long nowNanos) {
    advanceTo(nowNanos);
    pendingCount++;
  }

  void recordDeparture(long nowNanos) {
    advanceTo(nowNanos);
    pendingCount--;
    finishedCount++;
  }

  /** The estimate falls to 0 without queries, so an avoided node gets some again. */
  public long estimateLatencyNanos(long nowNanos) {
    advanceTo(nowNanos);
    return (long) (pendingNanos / Math.max(1, finishedCount));
  }

  private void advanceTo(long nowNanos) {
    double decay =
        StrictMath.exp(-Math.abs((double) (nowNanos - lastUpdateNanos)) / TIME_CONSTANT_NANOS);
    pendingNanos = pendingNanos * decay + pendingCount * TIME_CONSTANT_NANOS * (1 - decay);
    finishedCount *= decay;
    lastUpdateNanos = nowNanos;
  }
}
