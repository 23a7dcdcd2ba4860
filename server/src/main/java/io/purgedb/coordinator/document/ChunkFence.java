package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.replication.quorum.CopyPolls;
import io.purgedb.replication.quorum.EditProtocol;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fence number with which the chunks of one upload are stored. A copy refuses a lower number
 * than its own, so a match stores no chunk that the audit of its order would miss.
 */
public final class ChunkFence {
  final @Nullable Long arrivalNanos;
  final LateWriteCheck lateCheck;

  /** Null before the first chunk. Used on the worker that owns the upload's shard. */
  @Nullable EditFence current;

  /** {@code arrivalNanos} is that of the upload's {@link io.purgedb.model.Edit}. */
  public ChunkFence(@Nullable Long arrivalNanos, LateWriteCheck lateCheck) {
    this.arrivalNanos = arrivalNanos;
    this.lateCheck = lateCheck;
  }

  /**
   * Runs {@code store} with the current number, and again after each refusal that passes the check.
   */
  CompletableFuture<Void> storeChunk(
      CopyPolls polls,
      IntFunction<CompletableFuture<Optional<EditProtocol.Fenced>>> store,
      long startNanos) {
    EditFence fence = Objects.requireNonNull(current);
    return store
        .apply(fence.number())
        .thenCompose(
            refusal -> {
              if (refusal.isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              if (polls.context().loop().getNanos() - startNanos >= EditForwarding.TIMEOUT_NANOS) {
                throw DatabaseException.createUnavailable(
                    "The upload timed out during an erasure order.");
              }
              return fence
                  .renewNumber(refusal.get(), polls)
                  .thenCompose(
                      renewed -> {
                        current = renewed;
                        return storeChunk(polls, store, startNanos);
                      });
            });
  }
}
