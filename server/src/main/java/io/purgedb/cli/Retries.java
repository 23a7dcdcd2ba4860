package io.purgedb.cli;

import io.purgedb.runtime.Backoff;
import io.purgedb.transfer.ApiException;
import io.purgedb.transfer.BlockingOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Repeats an idempotent operation with exponential backoff, for a minute after its first failure.
 */
final class Retries {

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));

  private static final long MAX_SILENT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static String lastReportedMessage = "";

  private Retries() {}

  /** Concurrent operations that wait for the same cause print it once. */
  private static synchronized void reportFailure(String message) {
    if (!message.equals(lastReportedMessage)) {
      lastReportedMessage = message;
      System.err.println("Retrying for up to a minute: " + message);
    }
  }

  /** Retries while the node answers 503. */
  static <T> T callWithRetries(BlockingOperation<T> operation)
      throws IOException, InterruptedException {
    return callWithRetries(
        operation, failure -> failure instanceof ApiException error && error.getStatus() == 503);
  }

  static <T> T callWithRetries(BlockingOperation<T> operation, Predicate<IOException> isRetryable)
      throws IOException, InterruptedException {
    return callWithRetries(operation, isRetryable, System::nanoTime);
  }

  static <T> T callWithRetries(
      BlockingOperation<T> operation, Predicate<IOException> isRetryable, LongSupplier clock)
      throws IOException, InterruptedException {
    Long firstFailureNanos = null;
    long startNanos = clock.getAsLong();
    for (long sleptNanos = 0; ; sleptNanos += BACKOFF.computeDelayNanos(sleptNanos)) {
      try {
        return operation.call();
      } catch (IOException failure) {
        if (firstFailureNanos == null) {
          firstFailureNanos = clock.getAsLong();
        }
        if (!isRetryable.test(failure) || clock.getAsLong() - firstFailureNanos > TIMEOUT_NANOS) {
          throw failure;
        }
        if (clock.getAsLong() - startNanos > MAX_SILENT_NANOS) {
          reportFailure(FailureMessages.describeFailure(failure));
        }
      }
      TimeUnit.NANOSECONDS.sleep(BACKOFF.computeDelayNanos(sleptNanos));
    }
  }
}
