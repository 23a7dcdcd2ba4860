package io.purgedb.replication.copy;

import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Notifies operations that take much longer than usual. One coarse timer serves all of them,
 * because a timer for each request would cost more than the request.
 */
public final class HedgeTimer {
  /** An operation that can turn to another copy. */
  public interface Operation {
    boolean isFinished();

    /** Runs once for each {@link #watch}, unless the operation finishes within the hedge delay. */
    void onHedgeDelay();
  }

  private record Entry(Operation operation, long startNanos) {}

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(24);
  private static final int DELAY_FACTOR = 4;
  private static final int AVERAGE_SAMPLE_COUNT = 256;

  private final EventLoop loop;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long averageLatencyNanos;
  private boolean isTickScheduled;

  public HedgeTimer(EventLoop loop) {
    this.loop = loop;
  }

  public void watch(Operation operation, long nowNanos) {
    entries.add(new Entry(operation, nowNanos));
    scheduleTick();
  }

  /** Adapts the delay, so that an overloaded cluster does not hedge every request. */
  public void recordReadLatency(long latencyNanos) {
    averageLatencyNanos +=
        (Math.min(latencyNanos, MAX_DELAY_NANOS) - averageLatencyNanos) / AVERAGE_SAMPLE_COUNT;
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      loop.schedule(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    isTickScheduled = false;
    long delayNanos =
        Math.clamp(DELAY_FACTOR * averageLatencyNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    long nowNanos = loop.getNanos();
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      boolean isFinished = entry.operation().isFinished();
      if (!isFinished && nowNanos - entry.startNanos() < delayNanos) {
        scheduleTick();
        return;
      }
      entries.remove();
      if (!isFinished) {
        entry.operation().onHedgeDelay();
      }
    }
  }
}
