package io.purgedb.http;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** Detects that a loop has not polled its sockets for a while. Runs on that loop. */
final class LoopStallDetector {
  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Exceeds two intervals by more than an iteration of a busy loop takes. */
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final ThreadLocal<LoopStallDetector> CURRENT = new ThreadLocal<>();

  private long lastTickNanos = System.nanoTime();

  /** The last tick can run between a stall and the next poll, so the one before it counts. */
  private long previousTickNanos = lastTickNanos;

  private LoopStallDetector() {}

  /** Returns the detector of {@code loop}, which is the current one. */
  static LoopStallDetector getDetector(EventLoop loop) {
    LoopStallDetector detector = CURRENT.get();
    if (detector == null) {
      detector = new LoopStallDetector();
      CURRENT.set(detector);
      loop.scheduleWithFixedDelay(
          detector::recordTick, TICK_INTERVAL_NANOS, TICK_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }
    return detector;
  }

  /** Returns a time before a stall that has just ended, or else {@code nowNanos}. */
  long estimatePreviousPollNanos(long nowNanos) {
    return nowNanos - previousTickNanos > MIN_STALL_NANOS ? previousTickNanos : nowNanos;
  }

  private void recordTick() {
    previousTickNanos = lastTickNanos;
    lastTickNanos = System.nanoTime();
  }
}
