package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The wait of one request for memory. It belongs to the connection's loop. */
final class MemoryWait {
  private static final long MEMORY_CHECK_PERIOD_MILLIS = 200;

  private final Future<?> timer;

  /** Passes status 503 to {@code onRefusal} after {@code timeout}, or in an overload. */
  MemoryWait(
      HttpConnection connection,
      BooleanSupplier isRequestShed,
      RequestResources resources,
      Duration timeout,
      Consumer<DatabaseException> onRefusal) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Runnable checkWait =
        () -> {
          long nowNanos = System.nanoTime();
          boolean isShed = isRequestShed.getAsBoolean();
          if (isShed || nowNanos - deadlineNanos >= 0) {
            cancelTimer();
            onRefusal.accept(
                isShed ? Failures.createOverloadError() : resources.createMemoryError());
          }
        };
    timer =
        connection
            .getLoop()
            .scheduleWithFixedDelay(
                checkWait,
                MEMORY_CHECK_PERIOD_MILLIS,
                MEMORY_CHECK_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  /** Runs {@code nextStep} unless the wait is refused or cancelled first. */
  void runAfterGrant(CompletableFuture<Void> grant, Runnable nextStep) {
    grant.thenRun(
        () -> {
          if (!timer.isDone()) {
            cancelTimer();
            nextStep.run();
          }
        });
  }

  void cancelTimer() {
    timer.cancel(false);
  }
}
