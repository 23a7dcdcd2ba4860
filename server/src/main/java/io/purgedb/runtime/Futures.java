package io.purgedb.runtime;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Combinators for futures that complete on one event loop. */
public final class Futures {
  private Futures() {}

  /** Returns whether {@code future} has a value, so that its next step needs no stage. */
  public static boolean isSuccessful(CompletableFuture<?> future) {
    return future.isDone() && !future.isCompletedExceptionally();
  }

  /**
   * Passes the outcome of {@code future} to {@code callback}. Any exception other than a {@link
   * DatabaseException} from {@code future} is a defect and halts {@code loop}, where a plain stage
   * would hide it.
   */
  public static <T> void attachCallback(
      EventLoop loop, CompletableFuture<T> future, Callback<T> callback) {
    if (isSuccessful(future)) {
      runCallback(loop, callback, future.join(), null);
    } else {
      future.whenComplete((value, failure) -> runCallback(loop, callback, value, failure));
    }
  }

  private static <T> void runCallback(
      EventLoop loop, Callback<T> callback, T value, @Nullable Throwable failure) {
    try {
      if (failure == null) {
        callback.onSuccess(value);
      } else if (DatabaseException.unwrap(failure) instanceof DatabaseException error) {
        callback.onFailure(error);
      } else {
        loop.halt(failure);
      }
    } catch (RuntimeException defect) {
      loop.halt(defect);
    }
  }

  /** Completes once all of {@code futures} have, and fails if any of them failed. */
  public static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]));
  }

  /** Starts {@code action} for each of {@code values} once the previous one has succeeded. */
  public static <T> CompletableFuture<Void> runInSequence(
      List<T> values, Function<T, CompletableFuture<?>> action) {
    CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
    for (T value : values) {
      last = last.thenCompose(_ -> action.apply(value).thenRun(() -> {}));
    }
    return last;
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

  /**
   * Completes with true as soon as {@code requiredCount} values satisfy {@code predicate}, and
   * otherwise with false once all of {@code futures} have completed. A failure is no match.
   */
  public static <T> CompletableFuture<Boolean> awaitMatches(
      List<CompletableFuture<T>> futures, Predicate<T> predicate, int requiredCount) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicInteger missingCount = new AtomicInteger(requiredCount);
    Consumer<T> countMatch =
        value -> {
          if (predicate.test(value) && missingCount.decrementAndGet() == 0) {
            result.complete(true);
          }
        };
    awaitAll(futures.stream().map(future -> future.thenAccept(countMatch)).toList())
        .whenComplete((_, _) -> result.complete(false));
    return result;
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
