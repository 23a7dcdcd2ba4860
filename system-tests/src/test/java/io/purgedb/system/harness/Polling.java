package io.purgedb.system.harness;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for conditions. The timeout detects a hang; it is not a speed requirement. */
public final class Polling {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  private Polling() {}

  /** Returns the first value of {@code supplier} that satisfies {@code condition}. */
  public static <T> T waitUntil(String description, Supplier<T> supplier, Predicate<T> condition) {
    long startNanos = System.nanoTime();
    while (true) {
      T value = supplier.get();
      if (condition.test(value)) {
        return value;
      }
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError("timeout waiting for " + description + "; last value: " + value);
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }
}
