package io.purgedb.cli;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Repeats an idempotent operation while the cluster answers 503. */
final class Retries {
  @FunctionalInterface
  interface Operation<T> {
    T call() throws IOException, InterruptedException;
  }

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_DELAY_MILLIS = 1000;

  private Retries() {}

  static <T> T callWithRetries(Operation<T> operation) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (long delayMillis = 20; ; delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
      try {
        return operation.call();
      } catch (ApiException error) {
        if (error.getStatus() != 503 || System.nanoTime() - startNanos > TIMEOUT_NANOS) {
          throw error;
        }
      }
      Thread.sleep(delayMillis);
    }
  }
}
