package io.purgedb.cluster.load;

import static io.purgedb.cluster.load.LoadReport.FULL_WEIGHT;
import static io.purgedb.cluster.load.LoadReport.MIN_WEIGHT;

import io.purgedb.cluster.load.LoadReport.Delays;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Derives a node's weight from its delays and the reports of its peers. A slow node has the minimum
 * weight. Afterwards, and after a restart or an outage in a running cluster, the weight rises
 * linearly.
 *
 * <p>One node in five may steer, which means to have a reduced weight because it is or was slow.
 * The slowest ones do, and a node displaces another only if it is twice as slow.
 */
final class WeightController {
  static final long MIN_RAMP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The ramp doubles up to this for a node that is slow again once it has clients. */
  private static final long MAX_RAMP_NANOS = 16 * MIN_RAMP_NANOS;

  /** How long after the ramp the peers pass on connections. */
  private static final long REBALANCING_NANOS = TimeUnit.SECONDS.toNanos(40);

  /** The delay before a ramp, in which a slow node may only seem to have recovered. */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A priority is constant for this long, so that the nodes agree on their order. */
  private static final long RANKING_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final double RECOVERY_RATIO = 0.6;
  private static final int NODES_PER_STEERING_NODE = 5;
  private static final int INCUMBENT_FACTOR = 2;

  private final int localNodeId;
  private final long startNanos;
  private final ArrayDeque<Float> recentPriorities = new ArrayDeque<>();
  private float rankedRatio;
  private long rankingNanos;
  private long rampStartNanos;
  private long rampNanos = MIN_RAMP_NANOS;

  /**
   * Whether the ramp applies: the node has steered, was unavailable, or is newer than its peers.
   */
  private boolean hasRamp;

  private boolean hasSteered;
  private boolean isSteering;
  private boolean isSlow;

  WeightController(int localNodeId, long nowNanos) {
    this.localNodeId = localNodeId;
    startNanos = nowNanos;
    rampStartNanos = nowNanos;
  }

  /**
   * The inputs of one period that do not come from reports. The sustained delays are compared with
   * the peers' peaks, so a load that rises or falls on all nodes makes none of them slow.
   */
  record LocalState(
      Delays sustainedDelays,
      Delays peakDelays,
      LoadReport.QueryLoad queryLoad,
      int connectionCount,
      boolean isWarmingUp,
      boolean maySteer) {}

  /** {@code peers} has the current reports by node id, and {@code zonePeers} is part of those. */
  LoadReport createReport(
      LocalState local,
      Map<Integer, LoadReport> peers,
      Collection<Delays> zonePeers,
      long nowNanos) {
    long uptimeMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    double minSlowRatio = isSlow ? RECOVERY_RATIO : 1;
    Slowness slowness =
        local.isWarmingUp()
            ? Slowness.NONE
            : Slowness.compareDelays(
                local.sustainedDelays(),
                peers.values().stream().map(LoadReport::delays).toList(),
                zonePeers,
                minSlowRatio);
    isSlow = slowness.ratio() >= minSlowRatio;
    if (!hasSteered) {
      long peerUptimeMillis =
          Slowness.computeMedian(peers.values().stream().mapToLong(LoadReport::uptimeMillis));
      hasRamp |= TimeUnit.MILLISECONDS.toNanos(peerUptimeMillis - uptimeMillis) > MIN_RAMP_NANOS;
      rampStartNanos = local.isWarmingUp() ? nowNanos : rampStartNanos;
    }

    isSteering &= nowNanos - rampStartNanos < rampNanos;
    float priority = 0;
    if (local.maySteer() && (isSlow || isSteering)) {
      if (rankedRatio == 0 || nowNanos - rankingNanos >= RANKING_PERIOD_NANOS) {
        rankedRatio = (float) Math.max(1, slowness.ratio());
        rankingNanos = nowNanos;
      }
      priority = rankedRatio * (isSteering ? INCUMBENT_FACTOR : 1);
    } else {
      rankedRatio = 0;
    }
    float establishedPriority = recordPriority(priority, peers.size());
    float usedPriority = isSteering ? priority : establishedPriority;
    if (usedPriority == 0 || !isAmongSlowest(usedPriority, peers)) {
      if (isSteering) {
        rampStartNanos = nowNanos - rampNanos;
      }
      isSteering = false;
    } else if (isSlow) {
      restartRamp(nowNanos);
    }

    long elapsedNanos = nowNanos - rampStartNanos;
    boolean appliesRamp = hasRamp && local.maySteer();
    return new LoadReport(
        local.peakDelays(),
        local.queryLoad(),
        isSlow ? slowness.resource() : null,
        appliesRamp
            ? Math.clamp(FULL_WEIGHT * elapsedNanos / rampNanos, MIN_WEIGHT, FULL_WEIGHT)
            : FULL_WEIGHT,
        priority,
        appliesRamp && elapsedNanos > 0 && elapsedNanos < rampNanos + REBALANCING_NANOS,
        local.connectionCount(),
        uptimeMillis);
  }

  /** Starts the ramp anew, unless the whole cluster may have just started. */
  void recordUnavailability(long nowNanos) {
    hasRamp |= nowNanos - startNanos > MIN_RAMP_NANOS;
    if (nowNanos - rampStartNanos > 0) {
      rampStartNanos = nowNanos;
    }
  }

  /**
   * Returns the lowest priority that a peer may still hold for this node. A node that starts to
   * steer only by that one cannot rank above a peer which ranks itself above this node.
   */
  private float recordPriority(float priority, int peerCount) {
    recentPriorities.addLast(priority);
    while (recentPriorities.size() > LoadMonitor.computeMaxReportAgePeriods(peerCount)) {
      recentPriorities.removeFirst();
    }
    return Collections.min(recentPriorities);
  }

  private void restartRamp(long nowNanos) {
    long elapsedNanos = nowNanos - rampStartNanos;
    if (elapsedNanos > 0) {
      boolean isRelapse = hasSteered && elapsedNanos < rampNanos + MIN_RAMP_NANOS;
      rampNanos = isRelapse ? Math.min(2 * rampNanos, MAX_RAMP_NANOS) : MIN_RAMP_NANOS;
    }
    rampStartNanos = nowNanos + HOLD_NANOS;
    hasRamp = true;
    hasSteered = true;
    isSteering = true;
  }

  private boolean isAmongSlowest(float priority, Map<Integer, LoadReport> peers) {
    long slowerCount =
        peers.entrySet().stream()
            .filter(
                peer ->
                    peer.getValue().steeringPriority() > priority
                        || (peer.getValue().steeringPriority() == priority
                            && peer.getKey() < localNodeId))
            .count();
    return slowerCount < Math.max(1, (peers.size() + 1) / NODES_PER_STEERING_NODE);
  }
}
