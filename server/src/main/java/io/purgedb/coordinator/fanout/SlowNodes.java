package io.purgedb.coordinator.fanout;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The nodes that answer queries much later than the other copies, and the budget for hedges. A node
 * becomes slow by losing to hedges. It then gets only probes, for which no query waits.
 * Thread-safe.
 */
public final class SlowNodes {
  /** A node is slow from this many consecutive losses until as many timely answers. */
  private static final int MAX_LOSS_COUNT = 3;

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int CALLS_PER_HEDGE = 20;
  private static final int MAX_HEDGE_CREDIT = 20 * CALLS_PER_HEDGE;

  private final Int2IntMap lossCounts = new Int2IntOpenHashMap();

  /** Has an entry for each slow node. */
  private final Map<Integer, Long> nextProbeNanos = new ConcurrentHashMap<>();

  private int hedgeCredit = MAX_HEDGE_CREDIT;

  boolean isSlow(int nodeId) {
    return nextProbeNanos.containsKey(nodeId);
  }

  /** Returns a slow node that the caller should probe now, or -1. */
  synchronized int acquireProbe(long nowNanos) {
    for (Map.Entry<Integer, Long> entry : nextProbeNanos.entrySet()) {
      if (nowNanos - entry.getValue() >= 0) {
        entry.setValue(nowNanos + PROBE_INTERVAL_NANOS);
        return entry.getKey();
      }
    }
    return -1;
  }

  synchronized boolean tryAcquireHedge() {
    boolean isAllowed = hedgeCredit >= CALLS_PER_HEDGE;
    hedgeCredit -= isAllowed ? CALLS_PER_HEDGE : 0;
    return isAllowed;
  }

  /** Records that other copies answered much sooner than {@code nodeId}. */
  synchronized void recordLoss(int nodeId, long nowNanos) {
    int lossCount = isSlow(nodeId) ? MAX_LOSS_COUNT : lossCounts.get(nodeId) + 1;
    lossCounts.put(nodeId, lossCount);
    if (lossCount == MAX_LOSS_COUNT) {
      nextProbeNanos.putIfAbsent(nodeId, nowNanos + PROBE_INTERVAL_NANOS);
    }
  }

  synchronized void recordTimelyAnswer(int nodeId) {
    hedgeCredit = Math.min(MAX_HEDGE_CREDIT, hedgeCredit + 1);
    int lossCount = lossCounts.remove(nodeId) - 1;
    if (lossCount > 0 && isSlow(nodeId)) {
      lossCounts.put(nodeId, lossCount);
    } else {
      nextProbeNanos.remove(nodeId);
    }
  }
}
