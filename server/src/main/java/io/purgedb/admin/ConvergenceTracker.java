package io.purgedb.admin;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Derives one worker's {@link Convergence} from periodic samples of its copies. */
final class ConvergenceTracker {
  private record Sample(long nanos, long pendingCount) {}

  private static final int WINDOW_SAMPLE_COUNT = 20;
  private static final double NANOS_PER_SECOND = 1e9;

  /** The latest samples of the running catch-up; empty if none runs. */
  private final ArrayDeque<Sample> window = new ArrayDeque<>();

  private long startNanos;
  private @Nullable Double lastDurationSeconds;

  /** Records the start of a catch-up, which may end before the next sample. */
  void startCatchUp(long nowNanos) {
    if (window.isEmpty()) {
      addSample(nowNanos, false, 0);
    }
  }

  void addSample(long nowNanos, boolean isServing, long pendingCount) {
    if (isServing && (pendingCount == 0 || window.isEmpty())) {
      if (!window.isEmpty()) {
        lastDurationSeconds = toSeconds(nowNanos - startNanos);
        window.clear();
      }
      return;
    }
    if (window.isEmpty()) {
      startNanos = nowNanos;
    } else if (window.size() == WINDOW_SAMPLE_COUNT) {
      window.removeFirst();
    }
    window.add(new Sample(nowNanos, pendingCount));
  }

  Convergence getConvergence(double rateLimit) {
    if (window.isEmpty()) {
      return new Convergence(null, 0, 0, Math.round(rateLimit), null, lastDurationSeconds);
    }
    Sample latest = window.getLast();
    // The backlog first rises, as each peer reports its part.
    Sample peak = Collections.max(window, Comparator.comparingLong(Sample::pendingCount));
    long decline = peak.pendingCount() - latest.pendingCount();
    double rate = decline * NANOS_PER_SECOND / Math.max(1, latest.nanos() - peak.nanos());
    boolean isDeclining = decline > 0 && latest.pendingCount() > 0;
    return new Convergence(
        toSeconds(latest.nanos() - startNanos),
        latest.pendingCount(),
        Math.round(rate),
        Math.round(rateLimit),
        isDeclining ? Double.valueOf(Math.ceil(latest.pendingCount() / rate)) : null,
        lastDurationSeconds);
  }

  private static double toSeconds(long nanos) {
    return Math.round(nanos / NANOS_PER_SECOND * 10) / 10.0;
  }
}
