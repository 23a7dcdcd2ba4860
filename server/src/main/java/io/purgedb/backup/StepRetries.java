package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Repeats one step of a long effect, so that a transient failure does not restart the effect. */
final class StepRetries {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private StepRetries() {}

  /** Calls {@code step} on {@code loop}, and again after status 503, for up to a minute. */
  static <T> CompletableFuture<T> callWithRetries(
      EventLoop loop, Supplier<CompletableFuture<T>> step) {
    return completedFuture(step)
        .thenComposeAsync(_ -> callUntil(loop, step, loop.getNanos() + TIMEOUT_NANOS), loop);
  }

  private static <T> CompletableFuture<T> callUntil(
      EventLoop loop, Supplier<CompletableFuture<T>> step, long deadlineNanos) {
    return completedFuture(step)
        .thenCompose(Supplier::get)
        .exceptionallyComposeAsync(
            failure ->
                DatabaseException.hasStatus(failure, 503) && loop.getNanos() - deadlineNanos < 0
                    ? loop.delay(DELAY_NANOS).thenCompose(_ -> callUntil(loop, step, deadlineNanos))
                    : CompletableFuture.failedFuture(failure),
            loop);
  }
}
