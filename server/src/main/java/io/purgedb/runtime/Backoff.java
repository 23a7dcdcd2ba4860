package io.purgedb.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The delay before a retry: half of the time since the operation started, within bounds. Delays
 * thus grow exponentially, and a slow failure is not repeated at once.
 */
public record Backoff(Duration minDelay, Duration maxDelay) {
  /** {@code ageNanos} is the time since the first attempt. */
  public long computeDelayNanos(long ageNanos) {
    return Math.clamp(ageNanos / 2, minDelay.toNanos(), maxDelay.toNanos());
  }

  /**
   * Repeats {@code operation} on {@code loop} while its failure satisfies {@code isRetryable}. No
   * attempt starts later than {@code timeout} after the first.
   */
  public <T> CompletableFuture<T> callWithRetries(
      EventLoop loop,
      Duration timeout,
      Predicate<Throwable> isRetryable,
      Supplier<CompletableFuture<T>> operation) {
    return runAttempt(loop, loop.getNanos(), timeout.toNanos(), isRetryable, operation);
  }

  private <T> CompletableFuture<T> runAttempt(
      EventLoop loop,
      long startNanos,
      long timeoutNanos,
      Predicate<Throwable> isRetryable,
      Supplier<CompletableFuture<T>> operation) {
    return operation
        .get()
        .exceptionallyCompose(
            failure -> {
              long ageNanos = loop.getNanos() - startNanos;
              long delayNanos = computeDelayNanos(ageNanos);
              return isRetryable.test(failure) && ageNanos + delayNanos < timeoutNanos
                  ? loop.delay(delayNanos)
                      .thenCompose(
                          _ -> runAttempt(loop, startNanos, timeoutNanos, isRetryable, operation))
                  : CompletableFuture.failedFuture(failure);
            });
  }
}
