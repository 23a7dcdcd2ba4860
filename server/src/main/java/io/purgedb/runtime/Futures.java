package io.purgedb.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combinators for futures that complete on one event loop. */
public final class Futures {
  private Futures() {}

  /** Completes once all of {@code futures} have, and fails if any of them failed. */
  public static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]));
  }

  /** Returns the values of {@code futures} in order once all have completed, or a failure. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return awaitAll(futures)
        .thenApply(
            _ -> {
              List<T> values = new ArrayList<>(futures.size());
              futures.forEach(future -> values.add(future.resultNow()));
              return values;
            });
  }

  /** Returns the concatenated values of {@code futures} in order, or a failure. */
  public static <T> CompletableFuture<List<T>> concatenateAll(
      List<CompletableFuture<List<T>>> futures) {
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
}
