package io.purgedb.runtime;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Runs the asynchronous tasks of each key one after another. Thread-safe. */
public final class KeyedQueue<K, T> {
  private final Map<K, CompletableFuture<T>> lastTasks = new ConcurrentHashMap<>();

  /** Starts {@code task} once the earlier tasks of {@code key} have succeeded or failed. */
  public CompletableFuture<T> runInSequence(K key, Supplier<CompletableFuture<T>> task) {
    // Keeps the task from starting under the lock of the map.
    CompletableFuture<Void> enqueued = new CompletableFuture<>();
    CompletableFuture<T> result =
        lastTasks.compute(
            key,
            (_, previous) ->
                (previous == null ? enqueued : CompletableFuture.allOf(previous, enqueued))
                    .handle((_, _) -> task)
                    .thenCompose(Supplier::get));
    enqueued.complete(null);
    return result.whenComplete((_, _) -> lastTasks.remove(key, result));
  }
}
