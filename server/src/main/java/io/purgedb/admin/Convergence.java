package io.purgedb.admin;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The catch-up of a worker or a node. It starts when a copy leaves the serving state, and ends when
 * every copy serves again and has no backlog.
 *
 * @param elapsedSeconds the duration of the running catch-up, or null if none runs
 * @param rate the recent decline of {@code pendingCount}, per second
 * @param rateLimit the limiter's current rate, in documents per second
 * @param estimatedSeconds the remaining time, or null if the backlog is not declining
 * @param lastDurationSeconds the measured duration of the last complete catch-up, or null
 */
public record Convergence(
    @Nullable Double elapsedSeconds,
    long pendingCount,
    long rate,
    long rateLimit,
    @Nullable Double estimatedSeconds,
    @Nullable Double lastDurationSeconds) {

  /** Combines workers that catch up concurrently. */
  static Convergence combine(List<Convergence> parts) {
    List<Convergence> running =
        parts.stream().filter(part -> part.elapsedSeconds() != null).toList();
    return new Convergence(
        findMaximum(parts, Convergence::elapsedSeconds),
        parts.stream().mapToLong(Convergence::pendingCount).sum(),
        parts.stream().mapToLong(Convergence::rate).sum(),
        parts.stream().mapToLong(Convergence::rateLimit).sum(),
        running.stream().anyMatch(part -> part.estimatedSeconds() == null)
            ? null
            : findMaximum(running, Convergence::estimatedSeconds),
        findMaximum(parts, Convergence::lastDurationSeconds));
  }

  private static @Nullable Double findMaximum(
      List<Convergence> parts, Function<Convergence, @Nullable Double> getter) {
    return parts.stream().map(getter).filter(Objects::nonNull).max(Double::compare).orElse(null);
  }
}
