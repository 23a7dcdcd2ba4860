package io.purgedb.bench.check;

import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;

/**
 * A request and the check of its answer. An operation must be created before its request is sent,
 * because it captures what was confirmed at that time.
 */
public record Operation(OperationKind kind, DriverRequest request, Completion completion) {
  /** Checks a response and updates the expected state. */
  @FunctionalInterface
  public interface Completion {
    void complete(DriverResponse response, Context context);
  }

  /** The receiver of a completion's effects. */
  public interface Context {
    /** Sends {@code operation} after a delay. The phase does not end before it completes. */
    void scheduleRetry(Operation operation);

    void reportWrongAnswer(String description);
  }

  /** Returns this operation, repeated after each failure until it gets an answer. */
  public Operation withRetries() {
    return withRetries(kind);
  }

  Operation withRetries(OperationKind attemptKind) {
    return new Operation(
        attemptKind,
        request,
        (response, context) -> {
          if (response instanceof DriverResponse.Failed) {
            context.scheduleRetry(withRetries(OperationKind.RETRY));
          } else {
            completion.complete(response, context);
          }
        });
  }
}
