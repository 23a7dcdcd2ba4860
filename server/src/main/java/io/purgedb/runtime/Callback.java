package io.purgedb.runtime;

import io.purgedb.model.DatabaseException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Receives the outcome of an operation once, on the loop that started it. The steps of a point read
 * use it, because each stage of a future costs three objects and three atomic instructions. A
 * callback that throws is a defect and stops the node.
 */
public interface Callback<T> {
  void onSuccess(T value);

  void onFailure(DatabaseException error);

  static <T> Callback<T> create(Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    return new Callback<>() {
      @Override
      public void onSuccess(T value) {
        onSuccess.accept(value);
      }

      @Override
      public void onFailure(DatabaseException error) {
        onFailure.accept(error);
      }
    };
  }

  /** Returns a callback that completes {@code future}. */
  static <T> Callback<T> createForFuture(CompletableFuture<T> future) {
    return new Callback<>() {
      @Override
      public void onSuccess(T value) {
        future.complete(value);
      }

      @Override
      public void onFailure(DatabaseException error) {
        future.completeExceptionally(error);
      }
    };
  }
}
