package io.purgedb.shard;

import io.purgedb.model.DocumentKey;
import java.util.concurrent.CompletableFuture;

/** The answering side of one {@link ShardMethod}, on the copies of one worker. */
public interface ShardEvaluator<Q, R> {
  /**
   * Returns the result for the copies of {@code evaluation} only, although {@code parameters} may
   * name more shards. It may read unsynced state. A failure with status 503 declines every shard.
   */
  CompletableFuture<R> evaluate(Evaluation evaluation, Q parameters);

  /**
   * Returns whether the result may reflect only saved changes, so that the loss of a disk cannot
   * undo it.
   */
  default boolean requiresSavedState(Q parameters) {
    return false;
  }

  /**
   * Returns whether the result depends on leaves that an erasure rule can match. A copy then
   * declines while a key that {@link #readsKey} accepts has a pending leaf.
   */
  default boolean readsSelectableLeaves(Q parameters) {
    return requiresSavedState(parameters);
  }

  /**
   * Returns whether the caller receives the documents whose reads a hold blocks, and omits them.
   */
  default boolean readsBlockedDocuments() {
    return false;
  }

  /** Returns false if the result does not depend on {@code key}. */
  default boolean readsKey(Q parameters, DocumentKey key) {
    return true;
  }

  /** Returns whether a request may wait in a {@link QueryBatcher}. */
  default boolean isBatched(Q parameters) {
    return false;
  }
}
