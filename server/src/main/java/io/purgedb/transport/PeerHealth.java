package io.purgedb.transport;

import io.purgedb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * What one loop has observed about one type of call: which nodes are slow, when a call is late, and
 * how many hedges it can afford. See journal/peer-health.md.
 *
 * <p>A node is slow relative to the median node, because a busy local loop lengthens every response
 * time. One timer serves all calls, because a timer for each would cost more than the call.
 */
public final class PeerHealth {
  /** An operation that can turn to another node. */
  public interface Watcher {
    boolean isFinished();

    /** Runs once for each {@link #watch}, unless the operation finishes within the hedge delay. */
    void onHedgeDelay();
  }

  private record Entry(Watcher watcher, long startNanos) {}

  private static final class Estimate {
    long averageNanos;
    long sampleNanos;
    long requestNanos;

    /** Until then the node counts as backlogged: it answers, but after the stall delay. */
    long backlogEndNanos;

    /** The samples above the limit since both a sample and the average were within it. */
    int lateSampleCount;
  }

  /** Exceeds every result of {@link #computeCost}. */
  public static final long UNSUITABLE_COST = 4L << Integer.SIZE;

  /** Ticks are at multiples of this period, so that the timers of a loop share their wake-ups. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final double DELAY_QUANTILE = 0.95;

  /**
   * Applies above the target delay. A lower quantile would exhaust the budget, and the slowest
   * calls would then be no likelier to hedge than the others.
   */
  private static final double MIN_DELAY_QUANTILE = 0.9;

  /** The relative step of the stochastic approximation of {@link #DELAY_QUANTILE}. */
  private static final double DELAY_STEP = 1.0 / 128;

  /** A slow node gets one request in this period, whose response time replaces its average. */
  private static final long PROBE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MEDIAN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A node is slow if its average exceeds twice the median by this much. */
  private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int MIN_LATE_SAMPLE_COUNT = 3;
  private static final double MIN_SAMPLE_WEIGHT = 1.0 / 16;

  /** Bounds a sample by this multiple of the limit, so that outliers mark no node as slow. */
  private static final int MAX_SAMPLE_FACTOR = 6;

  private final Rpc rpc;
  private final EventLoop loop;
  private final long minDelayNanos;
  private final long targetDelayNanos;
  private final long maxDelayNanos;
  private final long stallDelayNanos;
  private final int tokensPerHedge;
  private final int maxTokenCount;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Int2ObjectMap<Estimate> estimatesByNode = new Int2ObjectOpenHashMap<>();
  private long delayNanos;
  private long limitNanos = PROBE_PERIOD_NANOS;
  private long limitUpdateNanos;
  private int tokenCount;
  private boolean isTickScheduled;

  public PeerHealth(Rpc rpc, HedgePolicy policy) {
    this.rpc = rpc;
    loop = rpc.loop;
    stallDelayNanos = policy.stallDelay().toNanos();
    minDelayNanos = policy.minDelay().toNanos();
    targetDelayNanos = policy.targetDelay().toNanos();
    maxDelayNanos = policy.maxDelay().toNanos();
    tokensPerHedge = policy.callsPerHedge();
    maxTokenCount = policy.maxBurstCount() * tokensPerHedge;
    tokenCount = maxTokenCount;
    delayNanos = minDelayNanos;
    limitUpdateNanos = loop.getNanos() - MEDIAN_PERIOD_NANOS;
  }

  /** Returns whether {@code nodeId} persistently answers much later than the other nodes. */
  public boolean isSlow(int nodeId) {
    Estimate estimate = estimatesByNode.get(nodeId);
    return estimate != null
        && estimate.lateSampleCount >= MIN_LATE_SAMPLE_COUNT
        && estimate.averageNanos > limitNanos;
  }

  /** Returns whether {@code nodeId} is slow and not due for a probe. */
  public boolean isAvoided(int nodeId, long nowNanos) {
    return isSlow(nodeId)
        && nowNanos - getEstimate(nodeId, nowNanos).requestNanos < PROBE_PERIOD_NANOS;
  }

  /**
   * Orders nodes for a call: silent ones last, and avoided ones before them. Among equal nodes the
   * one that follows the local node is cheapest, so one message serves all copies.
   */
  public long computeCost(int nodeId, long nowNanos) {
    boolean isAvoided = isAvoided(nodeId, nowNanos) || rpc.hasJustReturned(nodeId, nowNanos);
    long penalty = !rpc.isResponsive(nodeId) ? 2 : isAvoided ? 1 : 0;
    return (penalty << Integer.SIZE) + Integer.toUnsignedLong(nodeId - rpc.getLocalNodeId());
  }

  public void recordRequest(int nodeId, long nowNanos) {
    getEstimate(nodeId, nowNanos).requestNanos = nowNanos;
  }

  /** Updates the average of {@code nodeId} and the hedge delay, and adds to the budget. */
  public void recordResponse(int nodeId, long latencyNanos, long nowNanos) {
    recordBacklog(nodeId, latencyNanos, stallDelayNanos);
    double quantile = delayNanos > targetDelayNanos ? MIN_DELAY_QUANTILE : DELAY_QUANTILE;
    double direction = latencyNanos > delayNanos ? quantile : quantile - 1;
    long stepNanos = (long) (direction * DELAY_STEP * delayNanos);
    delayNanos = Math.clamp(delayNanos + stepNanos, minDelayNanos, maxDelayNanos);
    tokenCount = Math.min(tokenCount + 1, maxTokenCount);

    Estimate estimate = getEstimate(nodeId, nowNanos);
    long boundedNanos = Math.min(latencyNanos, MAX_SAMPLE_FACTOR * limitNanos);
    double weight =
        Math.clamp(
            (double) (nowNanos - estimate.sampleNanos) / PROBE_PERIOD_NANOS, MIN_SAMPLE_WEIGHT, 1);
    estimate.averageNanos += (long) (weight * (boundedNanos - estimate.averageNanos));
    estimate.sampleNanos = nowNanos;
    if (nowNanos - limitUpdateNanos >= MEDIAN_PERIOD_NANOS) {
      updateLimit(nowNanos);
    }
    if (estimate.averageNanos <= limitNanos && latencyNanos <= limitNanos) {
      estimate.lateSampleCount = 0;
    } else if (latencyNanos > limitNanos && estimate.lateSampleCount < MIN_LATE_SAMPLE_COUNT) {
      estimate.lateSampleCount++;
    }
  }

  /** Marks {@code nodeId} as backlogged for one stall delay, if an answer took that long. */
  public void recordBacklog(int nodeId, long latencyNanos, long callStallDelayNanos) {
    if (latencyNanos >= callStallDelayNanos) {
      long nowNanos = loop.getNanos();
      getEstimate(nodeId, nowNanos).backlogEndNanos = nowNanos + callStallDelayNanos;
    }
  }

  /** As the other overload, with the stall delay of the policy. */
  public boolean shouldHedge(int nodeId, long ageNanos, boolean isWorthwhile) {
    return shouldHedge(nodeId, ageNanos, isWorthwhile, stallDelayNanos);
  }

  /**
   * The rule for all hedges. A call that waits for {@code nodeId} is repeated elsewhere:
   *
   * <ul>
   *   <li>always, if the node is silent;
   *   <li>always, if the call is stalled and the node has no backlog. If all nodes had one, hedges
   *       would multiply it;
   *   <li>within the budget, if the call is stalled or {@code isWorthwhile}.
   * </ul>
   *
   * @param isWorthwhile whether another node would probably answer sooner
   */
  public boolean shouldHedge(
      int nodeId, long ageNanos, boolean isWorthwhile, long callStallDelayNanos) {
    boolean isStalled = ageNanos >= callStallDelayNanos;
    return !rpc.isResponsive(nodeId)
        || (isStalled && !hasBacklog(nodeId))
        || ((isStalled || isWorthwhile) && tryAcquireHedge());
  }

  private boolean hasBacklog(int nodeId) {
    long nowNanos = loop.getNanos();
    return nowNanos - getEstimate(nodeId, nowNanos).backlogEndNanos < 0;
  }

  /** Returns whether the budget allows a hedge. Without it, hedges would amplify an overload. */
  public boolean tryAcquireHedge() {
    if (tokenCount < tokensPerHedge) {
      return false;
    }
    tokenCount -= tokensPerHedge;
    return true;
  }

  /** Notifies {@code watcher} one hedge delay after {@code nowNanos}. */
  public void watch(Watcher watcher, long nowNanos) {
    // By the next tick, finished operations would have left the processor's cache.
    while (!entries.isEmpty() && entries.peek().watcher().isFinished()) {
      entries.remove();
    }
    entries.add(new Entry(watcher, nowNanos));
    if (!isTickScheduled) {
      isTickScheduled = true;
      scheduleTick(nowNanos + delayNanos);
    }
  }

  private Estimate getEstimate(int nodeId, long nowNanos) {
    Estimate estimate = estimatesByNode.get(nodeId);
    if (estimate == null) {
      estimate = new Estimate();
      estimate.sampleNanos = nowNanos - PROBE_PERIOD_NANOS;
      estimate.backlogEndNanos = nowNanos;
      estimatesByNode.put(nodeId, estimate);
    }
    return estimate;
  }

  private void updateLimit(long nowNanos) {
    long[] averages = new long[estimatesByNode.size()];
    int count = 0;
    for (Estimate estimate : estimatesByNode.values()) {
      if (nowNanos - estimate.sampleNanos < 2 * PROBE_PERIOD_NANOS) {
        averages[count++] = estimate.averageNanos;
      }
    }
    Arrays.sort(averages, 0, count);
    limitNanos = 2 * averages[(count - 1) / 2] + SLOW_MARGIN_NANOS;
    limitUpdateNanos = nowNanos;
  }

  private void scheduleTick(long dueNanos) {
    long tickNanos = Math.ceilDiv(dueNanos, TICK_NANOS) * TICK_NANOS;
    loop.schedule(Math.max(0, tickNanos - loop.getNanos()), this::handleTick);
  }

  private void handleTick() {
    long nowNanos = loop.getNanos();
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      boolean isFinished = entry.watcher().isFinished();
      if (!isFinished && nowNanos - entry.startNanos() < delayNanos) {
        scheduleTick(entry.startNanos() + delayNanos);
        return;
      }
      entries.remove();
      if (!isFinished) {
        entry.watcher().onHedgeDelay();
      }
    }
    isTickScheduled = false;
  }
}
