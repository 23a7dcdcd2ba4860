package io.purgedb.cli;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Repeats an idempotent operation with exponential backoff, for a minute after its first failure.
 */
final class Retries {
  @FunctionalInterface
  interface Operation<T> {
    T call() throws IOException, InterruptedException;
  }

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_DELAY_MILLIS = 1000;

  private Retries() {}

  /** Retries while the node answers 503. */
  static <T> T callWithRetries(Operation<T> operation) throws IOException, InterruptedException {
    return callWithRetries(
        operation, failure -> failure instanceof ApiException error && error.getStatus() == 503);
  }

  static <T> T callWithRetries(Operation<T> operation, Predicate<IOException> isRetryable)
      throws IOException, InterruptedException {
    return callWithRetries(operation, isRetryable, System::nanoTime);
  }

  static <T> T callWithRetries(
      Operation<T> operation, Predicate<IOException> isRetryable, LongSupplier clock)
      throws IOException, InterruptedException {
    Long firstFailureNanos = null;
    for (long delayMillis = 20; ; delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
      try {
        return operation.call();
      } catch (IOException failure) {
        if (firstFailureNanos == null) {
          firstFailureNanos = clock.getAsLong();
        }
        if (!isRetryable.test(failure) || clock.getAsLong() - firstFailureNanos > TIMEOUT_NANOS) {
          throw failure;
        }
      }
      Thread.sleep(delayMillis);
    }
  }
}
