package io.purgedb.replication.copy;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The average response time of each node for one type of request. A node is slow relative to the
 * median node, because a busy local loop lengthens every response time.
 */
public final class ResponseTimes {
  private static final class Estimate {
    long averageNanos;
    long sampleNanos;
    long requestNanos;
  }

  /** A slow node gets one request in this period, whose response time replaces its average. */
  private static final long PROBE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MEDIAN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A node is slow if its average exceeds twice the median by this much. */
  private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final double MIN_SAMPLE_WEIGHT = 1.0 / 16;

  /** Bounds a sample by this multiple of the limit, so that one outlier marks no node as slow. */
  private static final int MAX_SAMPLE_FACTOR = 4;

  private final Int2ObjectMap<Estimate> estimatesByNode = new Int2ObjectOpenHashMap<>();
  private long limitNanos = PROBE_PERIOD_NANOS;
  private long limitUpdateNanos;

  ResponseTimes(long nowNanos) {
    limitUpdateNanos = nowNanos;
  }

  /** Returns whether a request should go to another node than {@code nodeId}. */
  boolean isSlow(int nodeId, long nowNanos) {
    Estimate estimate = estimatesByNode.get(nodeId);
    return estimate != null
        && estimate.averageNanos > limitNanos
        && nowNanos - estimate.requestNanos < PROBE_PERIOD_NANOS;
  }

  public void recordRequest(int nodeId, long nowNanos) {
    getEstimate(nodeId, nowNanos).requestNanos = nowNanos;
  }

  public void recordResponse(int nodeId, long requestNanos, long nowNanos) {
    Estimate estimate = getEstimate(nodeId, nowNanos);
    long latencyNanos = Math.min(nowNanos - requestNanos, MAX_SAMPLE_FACTOR * limitNanos);
    double weight =
        Math.clamp(
            (double) (nowNanos - estimate.sampleNanos) / PROBE_PERIOD_NANOS, MIN_SAMPLE_WEIGHT, 1);
    estimate.averageNanos += (long) (weight * (latencyNanos - estimate.averageNanos));
    estimate.sampleNanos = nowNanos;
    if (nowNanos - limitUpdateNanos >= MEDIAN_PERIOD_NANOS) {
      updateLimit(nowNanos);
    }
  }

  private Estimate getEstimate(int nodeId, long nowNanos) {
    Estimate estimate = estimatesByNode.get(nodeId);
    if (estimate == null) {
      estimate = new Estimate();
      estimate.sampleNanos = nowNanos - PROBE_PERIOD_NANOS;
      estimatesByNode.put(nodeId, estimate);
    }
    return estimate;
  }

  private void updateLimit(long nowNanos) {
    long[] averages =
        estimatesByNode.values().stream()
            .filter(estimate -> nowNanos - estimate.sampleNanos < 2 * PROBE_PERIOD_NANOS)
            .mapToLong(estimate -> estimate.averageNanos)
            .sorted()
            .toArray();
    limitNanos = 2 * averages[(averages.length - 1) / 2] + SLOW_MARGIN_NANOS;
    limitUpdateNanos = nowNanos;
  }
}
