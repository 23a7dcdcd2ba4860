package io.purgedb.coordinator.suppression;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Detects pauses of the process, during which requests wait unread in its sockets. Thread-safe. */
public final class PauseDetector {
  private record Pause(long startNanos, long endNanos) {}

  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time after a pause in which the node reads the requests that waited. */
  private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private volatile long lastTickNanos;
  private volatile @Nullable Pause lastPause;

  public PauseDetector(EventLoop loop) {
    this.loop = loop;
    lastTickNanos = loop.getNanos();
    loop.execute(
        WorkClass.CONTROL, () -> loop.scheduleRepeatedly(TICK_INTERVAL_NANOS, this::recordTick));
  }

  /** Returns the start of a pause that shortly preceded {@code readNanos}, or else that time. */
  long estimateEarliestArrival(long readNanos) {
    long tickNanos = lastTickNanos;
    Pause pause = lastPause;
    if (readNanos - tickNanos > MIN_PAUSE_NANOS) {
      return tickNanos;
    }
    return pause != null && readNanos - pause.endNanos < DRAIN_NANOS
        ? Math.min(readNanos, pause.startNanos)
        : readNanos;
  }

  private void recordTick() {
    long nowNanos = loop.getNanos();
    if (nowNanos - lastTickNanos > MIN_PAUSE_NANOS) {
      lastPause = new Pause(lastTickNanos, nowNanos);
    }
    lastTickNanos = nowNanos;
  }
}
