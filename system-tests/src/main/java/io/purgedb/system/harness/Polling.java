package io.purgedb.system.harness;

import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Waits for conditions. The timeout detects a hang; it is not a speed requirement. A wait that
 * takes over a third of its timeout is printed.
 */
public final class Polling {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  private Polling() {}

  /** Suspends the calling thread. An interrupt ends it with an exception. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while sleeping for " + duration, exception);
    }
  }

  /** Returns the first value of {@code supplier} that satisfies {@code condition}. */
  public static <T> T waitUntil(String description, Supplier<T> supplier, Predicate<T> condition) {
    return waitUntil(description, TIMEOUT, supplier, condition);
  }

  /** Like the other overload, for work whose duration grows with the size of a scenario. */
  public static <T> T waitUntil(
      String description, Duration timeout, Supplier<T> supplier, Predicate<T> condition) {
    long startNanos = System.nanoTime();
    while (true) {
      T value = supplier.get();
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (condition.test(value)) {
        if (elapsed.compareTo(timeout.dividedBy(3)) > 0) {
          System.out.printf(
              "Slow wait: %d s of %d s for %s%n",
              elapsed.toSeconds(), timeout.toSeconds(), description);
        }
        return value;
      }
      if (elapsed.compareTo(timeout) > 0) {
        throw new AssertionError("timeout waiting for " + description + "; last value: " + value);
      }
      sleepFor(POLL_PERIOD);
    }
  }
}
