package io.purgedb.replication.copy;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the operations of one worker share. */
public record QuorumContext(
    EventLoop loop, Rpc rpc, HedgeTimer hedgeTimer, RetryPolicy retryPolicy) {
  /**
   * Passes the outcome of {@code future} to one of the callbacks. Any exception other than a {@link
   * DatabaseException} from {@code future} is a defect and stops the node, where a plain stage
   * would hide it.
   */
  public <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    future.whenComplete(
        (value, failure) -> {
          try {
            if (failure == null) {
              onSuccess.accept(value);
            } else if (DatabaseException.unwrap(failure) instanceof DatabaseException error) {
              onFailure.accept(error);
            } else {
              loop.halt(failure);
            }
          } catch (RuntimeException defect) {
            loop.halt(defect);
          }
        });
  }
}
