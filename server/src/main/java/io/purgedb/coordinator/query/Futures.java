package io.purgedb.coordinator.query;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Helpers for lists of futures and their failures. */
public final class Futures {
  private Futures() {}

  /** Returns the results in the order of {@code futures}, or one of their failures. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
        .thenApply(
            _ -> {
              List<T> results = new ArrayList<>(futures.size());
              futures.forEach(future -> results.add(future.join()));
              return results;
            });
  }

  /** Returns the concatenated results in the order of {@code futures}, or one of their failures. */
  static <T> CompletableFuture<List<T>> concatenateAll(List<CompletableFuture<List<T>>> futures) {
    if (futures.size() == 1) {
      return futures.getFirst();
    }
    return collectAll(futures)
        .thenApply(
            lists -> {
              List<T> elements = new ArrayList<>();
              lists.forEach(elements::addAll);
              return elements;
            });
  }

  /** Rethrows {@code failure} unless it has {@code status}. */
  static void requireStatus(Throwable failure, int status) {
    if (!hasStatus(failure, status)) {
      throw new CompletionException(DatabaseException.unwrap(failure));
    }
  }

  public static boolean hasStatus(Throwable failure, int status) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException exception
        && exception.getStatus() == status;
  }
}
