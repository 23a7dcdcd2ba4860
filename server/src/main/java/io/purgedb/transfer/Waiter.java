package io.purgedb.transfer;

import io.purgedb.model.DatabaseException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Blocks a thread on a future. The simulator runs its scheduler instead. */
@FunctionalInterface
public interface Waiter {
  Waiter BLOCKING = future -> future.exceptionally(_ -> null).get();

  /** Returns once {@code future} has succeeded or failed. */
  void waitUntilDone(CompletableFuture<?> future) throws InterruptedException, ExecutionException;

  /** Throws a {@link DatabaseException} of {@code future} as an {@link ApiException}. */
  default <T> T waitForResult(CompletableFuture<T> future)
      throws IOException, InterruptedException {
    try {
      waitUntilDone(future);
      return future.get();
    } catch (ExecutionException failure) {
      throw switch (DatabaseException.unwrap(Objects.requireNonNull(failure.getCause()))) {
        case IOException cause -> cause;
        case DatabaseException error ->
            new ApiException(error.getStatus(), error.getError(), error.getReason());
        default -> throw new IllegalStateException("a request of a transfer failed", failure);
      };
    }
  }
}
