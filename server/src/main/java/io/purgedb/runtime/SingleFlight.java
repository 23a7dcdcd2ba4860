package io.purgedb.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most one operation for each key at a time, and shares its result. A request gets only the
 * result of an operation that started after it did, so a shared read is as current as its own. Use
 * it on one event loop.
 */
public final class SingleFlight<K, V> {
  private record Operation<V>(Consumer<CompletableFuture<V>> action, CompletableFuture<V> result) {}

  private record Entry<V>(long sequence, Operation<V> running, @Nullable Operation<V> next) {}

  private final Map<K, Entry<V>> entriesByKey = new HashMap<>();
  private long sequence;

  /** Returns the number of operations that have started. A request reads it when it starts. */
  public long getSequence() {
    return sequence;
  }

  /**
   * Returns the result of an operation for {@code key} that starts after {@code requestSequence}.
   *
   * @param action completes its argument; it runs only if no other operation qualifies
   */
  public CompletableFuture<V> joinOperation(
      K key, long requestSequence, Consumer<CompletableFuture<V>> action) {
    Entry<V> entry = entriesByKey.get(key);
    if (entry != null && entry.sequence() > requestSequence) {
      return entry.running().result();
    }
    if (entry != null && entry.next() != null) {
      return entry.next().result();
    }
    Operation<V> operation = new Operation<>(action, new CompletableFuture<>());
    if (entry == null) {
      startOperation(key, operation);
    } else {
      entriesByKey.put(key, new Entry<>(entry.sequence(), entry.running(), operation));
    }
    return operation.result();
  }

  /** Returns the result of an operation for {@code key} that starts no earlier than this call. */
  public CompletableFuture<V> joinNextOperation(K key, Supplier<CompletableFuture<V>> action) {
    return joinOperation(
        key,
        sequence,
        result ->
            action
                .get()
                .whenComplete(
                    (value, failure) -> {
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(failure);
                      }
                    }));
  }

  private void startOperation(K key, Operation<V> operation) {
    entriesByKey.put(key, new Entry<>(++sequence, operation, null));
    operation
        .result()
        .whenComplete(
            (_, _) -> {
              Operation<V> next = entriesByKey.remove(key).next();
              if (next != null) {
                startOperation(key, next);
              }
            });
    try {
      operation.action().accept(operation.result());
    } catch (RuntimeException defect) {
      operation.result().completeExceptionally(defect);
    }
  }
}
