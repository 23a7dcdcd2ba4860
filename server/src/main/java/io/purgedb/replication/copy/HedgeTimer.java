package io.purgedb.replication.copy;

import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Notifies operations that exceed a high percentile of the observed latency, and bounds the share
 * of operations that hedge. One timer serves all of them, because a timer for each request would
 * cost more than the request.
 */
public final class HedgeTimer {
  /** An operation that can turn to another copy. */
  public interface Operation {
    boolean isFinished();

    /** Runs once for each {@link #watch}, unless the operation finishes within the hedge delay. */
    void onHedgeDelay();
  }

  private record Entry(Operation operation, long startNanos) {}

  static final int MAX_HEDGE_BURST_COUNT = 512;
  static final int OPERATIONS_PER_HEDGE = 8;

  /** Ticks are at multiples of this period, so that the timers of a loop share their wake-ups. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final double DELAY_QUANTILE = 0.95;

  /**
   * Applies above the target delay. A lower quantile would exhaust the budget, and the slowest
   * operations would then be no likelier to hedge than the others.
   */
  private static final double MIN_DELAY_QUANTILE = 0.9;

  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The relative step of the stochastic approximation of {@link #DELAY_QUANTILE}. */
  private static final double DELAY_STEP = 1.0 / 128;

  private final EventLoop loop;
  private final long targetDelayNanos;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long delayNanos = MIN_DELAY_NANOS;

  /** Each finished operation adds a token, and a hedge takes {@link #OPERATIONS_PER_HEDGE}. */
  private int tokenCount = MAX_HEDGE_BURST_COUNT * OPERATIONS_PER_HEDGE;

  private boolean isTickScheduled;

  HedgeTimer(EventLoop loop, long targetDelayNanos) {
    this.loop = loop;
    this.targetDelayNanos = targetDelayNanos;
  }

  public void watch(Operation operation, long nowNanos) {
    entries.add(new Entry(operation, nowNanos));
    if (!isTickScheduled) {
      isTickScheduled = true;
      scheduleTick(nowNanos, delayNanos);
    }
  }

  /** Adapts the delay to a finished operation, and adds to the budget. */
  public void recordLatency(long latencyNanos) {
    double quantile = delayNanos > targetDelayNanos ? MIN_DELAY_QUANTILE : DELAY_QUANTILE;
    double direction = latencyNanos > delayNanos ? quantile : quantile - 1;
    long stepNanos = (long) (direction * DELAY_STEP * delayNanos);
    delayNanos = Math.clamp(delayNanos + stepNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    tokenCount = Math.min(tokenCount + 1, MAX_HEDGE_BURST_COUNT * OPERATIONS_PER_HEDGE);
  }

  /** Returns whether the budget allows a hedge. Without it, hedges would amplify an overload. */
  public boolean tryAcquireHedge() {
    if (tokenCount < OPERATIONS_PER_HEDGE) {
      return false;
    }
    tokenCount -= OPERATIONS_PER_HEDGE;
    return true;
  }

  private void scheduleTick(long nowNanos, long minDelayNanos) {
    long tickNanos = Math.ceilDiv(nowNanos + minDelayNanos, TICK_NANOS) * TICK_NANOS;
    loop.schedule(Math.max(0, tickNanos - loop.getNanos()), this::handleTick);
  }

  private void handleTick() {
    long nowNanos = loop.getNanos();
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      boolean isFinished = entry.operation().isFinished();
      long remainingNanos = delayNanos - (nowNanos - entry.startNanos());
      if (!isFinished && remainingNanos > 0) {
        scheduleTick(nowNanos, remainingNanos);
        return;
      }
      entries.remove();
      if (!isFinished) {
        entry.operation().onHedgeDelay();
      }
    }
    isTickScheduled = false;
  }
}
